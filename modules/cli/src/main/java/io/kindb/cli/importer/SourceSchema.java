package io.kindb.cli.importer;

import io.kindb.cli.client.CommandException;
import io.kindb.cli.client.SqlSession;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The source's catalog at one snapshot.
 *
 * @param foreignObjects those of a kind that KinDB lacks
 * @param validations the statements that validate the foreign keys, which are created NOT VALID
 */
record SourceSchema(
    List<String> definitionsBeforeTables,
    List<SourceTable> tables,
    List<TableDefinition> definitionsAfterTables,
    List<String> functions,
    List<String> views,
    List<TableDefinition> triggers,
    List<String> validations,
    List<String> foreignObjects,
    List<String> comments) {
  record TableDefinition(long tableOid, String sql) {
    static TableDefinition readDefinition(ResultSet row) throws SQLException {
      return new TableDefinition(row.getLong(1), row.getString(2));
    }
  }

  static final String COMMON_RELATIONS =
      """
      WITH schemas AS (SELECT * FROM pg_namespace WHERE nspname !~ '^pg_|^information_schema$'),
      relations AS (SELECT c.*, nspname FROM pg_class c JOIN schemas n ON n.oid = relnamespace),
      tables AS (SELECT * FROM relations WHERE relkind = 'r'),
      columns AS (SELECT a.* FROM pg_attribute a JOIN tables t ON t.oid = attrelid WHERE attnum > 0 AND NOT attisdropped),
      constraints AS (
        SELECT c.* FROM pg_constraint c JOIN tables t ON t.oid = conrelid WHERE contype NOT IN ('t', 'n')
        AND NOT EXISTS (SELECT FROM pg_constraint p WHERE p.oid = c.conparentid AND p.confrelid <> c.confrelid)),
      sequences AS (
        SELECT seqrelid, seqtypid, deptype, refobjid, refobjsubid,
          format('START %s INCREMENT %s MINVALUE %s MAXVALUE %s CACHE %s%s',
            seqstart, seqincrement, seqmin, seqmax, seqcache, CASE WHEN seqcycle THEN ' CYCLE' END) AS options
        FROM pg_sequence JOIN relations r ON r.oid = seqrelid
        LEFT JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = seqrelid AND deptype IN ('a', 'i'))
      """;

  private static final String DEFINITIONS_BEFORE_TABLES =
      """
      SELECT sql FROM (
        SELECT 1, format('CREATE SCHEMA %I', nspname) FROM schemas WHERE nspname <> 'public'
        UNION ALL SELECT 2, format('CREATE TYPE %s AS ENUM (%s)', t.oid::regtype,
          (SELECT string_agg(quote_literal(enumlabel), ', ' ORDER BY enumsortorder) FROM pg_enum WHERE enumtypid = t.oid))
        FROM pg_type t JOIN schemas n ON n.oid = typnamespace WHERE typtype = 'e'
        UNION ALL SELECT 2, concat('CREATE DOMAIN ', t.oid::regtype, ' AS ', format_type(typbasetype, typtypmod),
            ' DEFAULT ' || pg_get_expr(typdefaultbin, 0), CASE WHEN typnotnull THEN ' NOT NULL' END,
            (SELECT string_agg(format(' CONSTRAINT %I %s', conname, pg_get_constraintdef(oid)), '' ORDER BY conname)
              FROM pg_constraint WHERE contypid = t.oid AND contype = 'c'))
          FROM pg_type t JOIN schemas n ON n.oid = typnamespace WHERE typtype = 'd'
            AND NOT EXISTS (SELECT FROM pg_depend WHERE objid = t.oid AND deptype = 'e')
        UNION ALL SELECT 3, format('CREATE SEQUENCE %s AS %s %s', seqrelid::regclass, seqtypid::regtype, options)
        FROM sequences WHERE deptype IS DISTINCT FROM 'i'
      ) AS definitions (phase, sql) ORDER BY phase, sql""";

  private static final String COLUMNS =
      """
      SELECT attrelid, attnum, quote_ident(attname), format_type(atttypid, atttypmod),
        CASE typtype WHEN 'd' THEN format_type(typbasetype, typtypmod) ELSE format_type(atttypid, atttypmod) END,
        concat(CASE WHEN attnotnull THEN ' NOT NULL' END,
          ' GENERATED ' || CASE attidentity WHEN 'a' THEN 'ALWAYS' ELSE 'BY DEFAULT' END
            || ' AS IDENTITY (SEQUENCE NAME ' || seqrelid::regclass || ' ' || options || ')'),
        (SELECT ' GENERATED ALWAYS AS (' || pg_get_expr(adbin, adrelid) || CASE attgenerated WHEN 's' THEN ') STORED' ELSE ')' END
          FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum AND attgenerated <> ''),
        attname
      FROM columns JOIN pg_type t ON t.oid = atttypid
      LEFT JOIN sequences ON deptype = 'i' AND refobjid = attrelid AND refobjsubid = attnum
      ORDER BY attnum""";

  private static final String TABLES =
      """
      SELECT t.oid, nspname, relname, t.oid::regclass::text, 'CONSTRAINT ' || quote_ident(conname) || ' ' || pg_get_constraintdef(c.oid),
        CASE WHEN relpersistence <> 'p' THEN 'it is unlogged; use ALTER TABLE ... SET LOGGED'
          WHEN relreplident <> 'f' AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = t.oid AND indisvalid AND indimmediate
            AND CASE relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END)
          THEN 'it has no replica identity; add a primary key, or use ALTER TABLE ... REPLICA IDENTITY FULL'
          WHEN relreplident <> 'f' AND EXISTS (SELECT FROM pg_index JOIN columns ON attrelid = indrelid AND attnum = ANY (indkey)
              WHERE indrelid = t.oid AND attgenerated <> '' AND CASE relreplident WHEN 'd' THEN indisprimary ELSE indisreplident END)
            THEN 'its replica identity has a generated column; use ALTER TABLE ... REPLICA IDENTITY FULL'
          WHEN NOT pg_has_role(relowner, 'USAGE') THEN 'only its owner can publish it' END,
        format('table %s has relfilenode %s and replica identity %s', t.oid::regclass, relfilenode, relreplident)
      FROM tables t LEFT JOIN constraints c ON conrelid = t.oid AND contype = 'p' ORDER BY 4""";

  /**
   * Unique keys precede the foreign keys that reference them. Later indexes share those keys'
   * entries. On the way back, the source needs the old values of its own replica identity.
   */
  private static final String DEFINITIONS_AFTER_TABLES =
      """
      SELECT table_oid, sql FROM (
        SELECT 1, d.oid, adrelid, format('ALTER TABLE %s ALTER %I SET DEFAULT %s', adrelid::regclass, attname, pg_get_expr(adbin, adrelid))
        FROM pg_attrdef d JOIN columns ON attrelid = adrelid AND attnum = adnum WHERE attgenerated = ''
        UNION ALL SELECT 1, seqrelid, attrelid, format('ALTER SEQUENCE %s OWNED BY %s.%I', seqrelid::regclass, attrelid::regclass, attname)
        FROM sequences JOIN columns ON attrelid = refobjid AND attnum = refobjsubid WHERE deptype = 'a'
        UNION ALL SELECT CASE contype WHEN 'f' THEN 3 ELSE 2 END, oid, conrelid,
          format('ALTER TABLE %s ADD CONSTRAINT %I %s%s', conrelid::regclass, conname, pg_get_constraintdef(oid),
            CASE WHEN contype = 'f' AND convalidated THEN ' NOT VALID' END)
        FROM constraints WHERE contype <> 'p'
        UNION ALL SELECT 5, t.oid, t.oid, format('ALTER TABLE %s REPLICA IDENTITY FULL', t.oid::regclass) FROM tables t
        WHERE relreplident = 'f' OR EXISTS (SELECT FROM pg_index WHERE indrelid = t.oid AND indisreplident AND NOT indisprimary)
        UNION ALL SELECT CASE WHEN indisunique THEN 2 ELSE 4 END, indexrelid, indrelid, pg_get_indexdef(indexrelid)
        FROM pg_index JOIN tables t ON t.oid = indrelid
        WHERE indisvalid AND indexrelid NOT IN (SELECT conindid FROM constraints WHERE contype <> 'f')
      ) AS definitions (phase, oid, table_oid, sql) ORDER BY phase, oid""";

  private static final String FUNCTIONS =
      """
      SELECT pg_get_functiondef(p.oid) FROM pg_proc p JOIN schemas n ON n.oid = pronamespace
      WHERE prokind = 'f' AND NOT EXISTS (
        SELECT FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = p.oid AND deptype IN ('e', 'i'))
      ORDER BY p.oid""";

  /** A trigger that is enabled only for replication never fires for a client. */
  private static final String TRIGGERS =
      """
      SELECT tgrelid, concat(pg_get_triggerdef(oid),
        CASE WHEN tgenabled IN ('D', 'R') THEN format('; ALTER TABLE %s DISABLE TRIGGER %I', tgrelid::regclass, tgname) END)
      FROM pg_trigger WHERE NOT tgisinternal AND tgrelid IN (SELECT oid FROM tables) ORDER BY oid""";

  private static final String VIEWS =
      """
      SELECT concat('CREATE VIEW ', oid::regclass, ' WITH (' || array_to_string(reloptions, ', ') || ')', ' AS', rtrim(pg_get_viewdef(oid), ';'))
      FROM relations WHERE relkind = 'v' AND NOT EXISTS (SELECT FROM pg_depend WHERE objid = oid AND deptype = 'e') ORDER BY oid""";

  private static final String VALIDATIONS =
      """
      SELECT format('ALTER TABLE %s VALIDATE CONSTRAINT %I', conrelid::regclass, conname)
      FROM constraints WHERE contype = 'f' AND convalidated ORDER BY oid""";

  /**
   * An extension's own objects are omitted: each definition that uses one fails by itself. Under
   * the collations C and POSIX, 950 and 951, PostgreSQL maps the case of ASCII letters only.
   */
  private static final String FOREIGN_OBJECTS =
      """
      SELECT concat(prefix, pg_describe_object(class_oid, oid, column_number)) FROM (
        SELECT CASE relkind WHEN 'p' THEN 'partitioned ' END, tableoid, oid, 0 FROM pg_class
        WHERE relkind IN ('m', 'f', 'p', 'c') AND relnamespace IN (SELECT oid FROM schemas)
        UNION ALL SELECT NULL, tableoid, oid, 0 FROM pg_proc WHERE prokind <> 'f' AND pronamespace IN (SELECT oid FROM schemas)
        UNION ALL SELECT NULL, tableoid, oid, 0 FROM pg_trigger WHERE tgrelid IN (SELECT oid FROM relations WHERE relkind = 'v')
        UNION ALL SELECT NULL, tableoid, oid, 0 FROM pg_rewrite WHERE ev_class IN (SELECT oid FROM tables)
        UNION ALL SELECT 'row security of ', 'pg_class'::regclass, oid, 0 FROM tables WHERE relrowsecurity
        UNION ALL SELECT 'inheritance of ', 'pg_class'::regclass, oid, 0 FROM tables
        WHERE NOT relispartition AND oid IN (SELECT inhrelid FROM pg_inherits)
        UNION ALL SELECT 'collation of ', 'pg_class'::regclass, attrelid, attnum FROM columns
        WHERE attcollation IN (SELECT oid FROM pg_collation WHERE collname NOT IN ('default', 'C', 'POSIX'))
        UNION ALL SELECT 'case mapping under the collation "C" in ', class_oid, oid, 0 FROM (
          SELECT 'pg_class'::regclass::oid, indexrelid, concat(indexprs, indpred) FROM pg_index WHERE indrelid IN (SELECT oid FROM tables)
          UNION ALL SELECT tableoid, oid, conbin::text FROM pg_constraint WHERE connamespace IN (SELECT oid FROM schemas)
          UNION ALL SELECT tableoid, oid, adbin::text FROM pg_attrdef WHERE adrelid IN (SELECT oid FROM tables)
          UNION ALL SELECT 'pg_class'::regclass, ev_class, ev_action::text FROM pg_rewrite WHERE ev_class IN (SELECT oid FROM relations)
        ) AS expressions (class_oid, oid, tree)
        WHERE tree ~ (SELECT format(':(op)?funcid (%s) [^{}]*:inputcollid 95[01] ', string_agg(oid::text, '|')) FROM pg_proc
          WHERE pronamespace = 'pg_catalog'::regnamespace AND proname ~ '^(lower|upper|initcap|(text|bpchar)icn?like)$')
      ) AS objects (prefix, class_oid, oid, column_number)
      WHERE NOT EXISTS (SELECT FROM pg_depend WHERE classid = class_oid AND objid = oid AND refobjid <> oid AND deptype IN ('e', 'i'))
      ORDER BY 1""";

  /** Initdb's objects have lower OIDs. */
  private static final String COMMENTS =
      """
      SELECT format('COMMENT ON %s %s IS %L', regexp_replace(type, '^.* ', ''),
        CASE type WHEN 'domain constraint' THEN regexp_replace(identity, '^(("[^"]*")+|[^ ]+) on ', '\\1 on domain ') ELSE identity END, description)
      FROM pg_description, pg_identify_object(classoid, objoid, objsubid)
      WHERE objoid >= 16384 AND type ~ '^(schema|type|function|index|sequence|trigger|(table|view)( column)?|(table|domain) constraint)$'
        AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = classoid AND objid = objoid AND deptype = 'e')""";

  private static final int MAX_REPORTED_CHANGE_COUNT = 10;

  static SourceSchema readSchema(SqlSession source) throws SQLException {
    source.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL lock_timeout = '20s'");
    Map<Long, List<SourceTable.SourceColumn>> columnsByOid =
        source
            .queryRows(
                COMMON_RELATIONS + COLUMNS,
                row ->
                    Map.entry(
                        row.getLong(1),
                        new SourceTable.SourceColumn(
                            row.getInt(2),
                            row.getString(8),
                            row.getString(3),
                            row.getString(4),
                            row.getString(5),
                            row.getString(6),
                            row.getString(7))))
            .stream()
            .collect(
                Collectors.groupingBy(
                    Map.Entry::getKey,
                    Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
    var schema =
        new SourceSchema(
            source.queryStrings(COMMON_RELATIONS + DEFINITIONS_BEFORE_TABLES),
            source.queryRows(
                COMMON_RELATIONS + TABLES,
                row ->
                    new SourceTable(
                        row.getLong(1),
                        row.getString(2),
                        row.getString(3),
                        row.getString(4),
                        columnsByOid.getOrDefault(row.getLong(1), List.of()),
                        row.getString(5),
                        row.getString(6),
                        row.getString(7))),
            source.queryRows(
                COMMON_RELATIONS + DEFINITIONS_AFTER_TABLES, TableDefinition::readDefinition),
            source.queryStrings(COMMON_RELATIONS + FUNCTIONS),
            source.queryStrings(COMMON_RELATIONS + VIEWS),
            source.queryRows(COMMON_RELATIONS + TRIGGERS, TableDefinition::readDefinition),
            source.queryStrings(COMMON_RELATIONS + VALIDATIONS),
            source.queryStrings(COMMON_RELATIONS + FOREIGN_OBJECTS),
            source.queryStrings(COMMENTS));
    source.execute("COMMIT");
    return schema;
  }

  /** Returns one line for each fact that must not change during an import. */
  Set<String> listFacts() {
    var facts = new TreeSet<>(definitionsBeforeTables);
    for (SourceTable table : tables) {
      facts.add(
          table.formatCreation(
              column -> "%s /* attnum %d */".formatted(column.type(), column.number())));
      if (table.problem() == null) {
        facts.add(table.storageDescription());
      }
    }
    definitionsAfterTables.forEach(definition -> facts.add(definition.sql));
    facts.addAll(validations);
    facts.addAll(functions);
    facts.addAll(views);
    triggers.forEach(trigger -> facts.add(trigger.sql));
    return facts;
  }

  void checkUnchanged(Set<String> expectedFacts) {
    Set<String> facts = listFacts();
    if (!facts.equals(expectedFacts)) {
      throw new CommandException(
          "the source's schema has changed, or a table was truncated or rewritten, and logical replication carries no DDL:%s%s",
          formatDifference("before", expectedFacts, facts),
          formatDifference("now", facts, expectedFacts));
    }
  }

  private static String formatDifference(
      String label, Set<String> facts, Set<String> excludedFacts) {
    return facts.stream()
        .filter(fact -> !excludedFacts.contains(fact))
        .limit(MAX_REPORTED_CHANGE_COUNT)
        .map(fact -> "\n  " + label + ": " + fact)
        .collect(Collectors.joining());
  }
}
