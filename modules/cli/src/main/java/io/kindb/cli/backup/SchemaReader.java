package io.kindb.cli.backup;

import static java.util.Objects.requireNonNull;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads the schema from pg_catalog, and formats it as statements that PostgreSQL also accepts. */
final class SchemaReader {
  private static final String TABLES_QUERY =
      """
      SELECT oid, oid::regclass::text AS name FROM pg_catalog.pg_class WHERE relkind = 'r' ORDER BY 2""";

  /** Each database starts with the schema {@code public}. */
  private static final String SCHEMAS_QUERY =
      """
      SELECT 'CREATE SCHEMA ' || quote_ident(nspname) FROM pg_catalog.pg_namespace
      WHERE nspname NOT IN ('public', 'pg_catalog', 'information_schema', 'kindb') ORDER BY 1""";

  private static final String SEQUENCE_OPTIONS =
      """
      ' START WITH ' || s.seqstart || ' INCREMENT BY ' || s.seqincrement
        || ' MINVALUE ' || s.seqmin || ' MAXVALUE ' || s.seqmax || ' CACHE ' || s.seqcache""";

  /** A default that calls nextval is set later, because the sequence may be another table's. */
  private static final String COLUMNS_QUERY =
      """
      SELECT a.attrelid, a.attnum, quote_ident(a.attname) AS name,
        format_type(a.atttypid, a.atttypmod) AS type,
        CASE WHEN a.attnotnull THEN ' NOT NULL' ELSE '' END || CASE
          WHEN a.attidentity <> '' THEN ' GENERATED '
            || CASE a.attidentity WHEN 'a' THEN 'ALWAYS' ELSE 'BY DEFAULT' END
            || ' AS IDENTITY (SEQUENCE NAME ' || q.oid::regclass::text || %s || ')'
          WHEN strpos(d.adbin, 'nextval(') = 0 THEN ' DEFAULT ' || d.adbin
          ELSE '' END AS clauses
      FROM pg_catalog.pg_attribute a
      LEFT JOIN pg_catalog.pg_attrdef d ON d.adrelid = a.attrelid AND d.adnum = a.attnum
      LEFT JOIN pg_catalog.pg_depend o ON o.refobjid = a.attrelid AND o.refobjsubid = a.attnum
      LEFT JOIN pg_catalog.pg_sequence s ON s.seqrelid = o.objid
      LEFT JOIN pg_catalog.pg_class q ON q.oid = o.objid
      WHERE a.attnum > 0 ORDER BY a.attnum"""
          .formatted(SEQUENCE_OPTIONS);

  private static final String ENUMS_QUERY =
      """
      SELECT 'CREATE TYPE public.' || quote_ident(t.typname) || ' AS ENUM ('
        || coalesce(string_agg(quote_literal(e.enumlabel), ', ' ORDER BY e.enumsortorder), '') || ')'
      FROM pg_catalog.pg_type t LEFT JOIN pg_catalog.pg_enum e ON e.enumtypid = t.oid
      WHERE t.typtype = 'e' GROUP BY t.typname ORDER BY t.typname""";

  private static final String SEQUENCES_QUERY =
      """
      SELECT 'CREATE SEQUENCE ' || q.oid::regclass::text
        || ' AS ' || format_type(s.seqtypid, NULL) || %s
      FROM pg_catalog.pg_sequence s JOIN pg_catalog.pg_class q ON q.oid = s.seqrelid
      WHERE q.oid NOT IN (SELECT objid FROM pg_catalog.pg_depend WHERE deptype = 'i')
      ORDER BY q.relname"""
          .formatted(SEQUENCE_OPTIONS);

  private static final String SEQUENCE_OWNERS_QUERY =
      """
      SELECT 'ALTER SEQUENCE ' || q.oid::regclass::text
        || ' OWNED BY ' || t.oid::regclass::text || '.' || quote_ident(a.attname)
      FROM pg_catalog.pg_depend o
      JOIN pg_catalog.pg_class q ON q.oid = o.objid
      JOIN pg_catalog.pg_class t ON t.oid = o.refobjid
      JOIN pg_catalog.pg_attribute a ON a.attrelid = t.oid AND a.attnum = o.refobjsubid
      WHERE o.deptype = 'a' ORDER BY 1""";

  private static final String SEQUENCE_DEFAULTS_QUERY =
      """
      SELECT 'ALTER TABLE ' || t.oid::regclass::text
        || ' ALTER COLUMN ' || quote_ident(a.attname) || ' SET DEFAULT ' || d.adbin
      FROM pg_catalog.pg_attrdef d
      JOIN pg_catalog.pg_class t ON t.oid = d.adrelid
      JOIN pg_catalog.pg_attribute a ON a.attrelid = t.oid AND a.attnum = d.adnum
      WHERE a.attidentity = '' AND strpos(d.adbin, 'nextval(') > 0 ORDER BY 1""";

  private static final String INDEXES_QUERY =
      """
      SELECT pg_get_indexdef(indexrelid) FROM pg_catalog.pg_index
      WHERE indisunique = %s AND indexrelid NOT IN
        (SELECT conindid FROM pg_catalog.pg_constraint WHERE contype IN ('p', 'u'))
      ORDER BY 1""";

  /**
   * Of the keys with the same columns and parent the oldest acts, and one validated key vouches for
   * all.
   */
  private static final String REFERENCES_QUERY =
      """
      SELECT oid, conrelid, conkey, confrelid, confkey, confdeltype, confdelsetcols, validated
      FROM (SELECT *, row_number() OVER (PARTITION BY conrelid, conkey::text, confrelid, confkey::text ORDER BY oid) AS position,
          bool_or(convalidated) OVER (PARTITION BY conrelid, conkey::text, confrelid, confkey::text) AS validated
        FROM pg_catalog.pg_constraint WHERE contype = 'f') k
      WHERE position = 1 AND confdeltype IN ('c', 'n') ORDER BY oid""";

  private record TableConstraint(long tableOid, String definition) {}

  private final SnapshotReader snapshot;
  private final SequencedMap<Long, DumpTable> tablesByOid = new LinkedHashMap<>();

  SchemaReader(SnapshotReader snapshot) throws SQLException {
    this.snapshot = snapshot;
    var columnsByOid = new HashMap<Long, List<DumpTable.DumpColumn>>();
    for (var entry :
        snapshot.queryRows(COLUMNS_QUERY, row -> Map.entry(row.getLong(1), readColumn(row)))) {
      columnsByOid.computeIfAbsent(entry.getKey(), _ -> new ArrayList<>()).add(entry.getValue());
    }
    snapshot
        .queryRows(
            TABLES_QUERY,
            row ->
                new DumpTable(
                    row.getLong("oid"),
                    row.getString("name"),
                    columnsByOid.getOrDefault(row.getLong("oid"), List.of())))
        .forEach(table -> tablesByOid.put(table.oid(), table));
  }

  List<DumpTable> listTables() {
    return List.copyOf(tablesByOid.values());
  }

  List<DumpReference> listReferences() throws SQLException {
    return snapshot.queryRows(REFERENCES_QUERY, this::readReference);
  }

  /** Includes the primary keys, because they decide where KinDB stores a row. */
  List<String> listStatementsBeforeRows() throws SQLException {
    var statements = new ArrayList<>(snapshot.queryStrings(SCHEMAS_QUERY));
    statements.addAll(snapshot.queryStrings(ENUMS_QUERY));
    statements.addAll(snapshot.queryStrings(SEQUENCES_QUERY));
    List<TableConstraint> constraints =
        listConstraints("contype = 'p' OR (contype = 'c' AND convalidated)");
    tablesByOid.values().forEach(table -> statements.add(formatTable(table, constraints)));
    statements.addAll(snapshot.queryStrings(SEQUENCE_OWNERS_QUERY));
    statements.addAll(snapshot.queryStrings(SEQUENCE_DEFAULTS_QUERY));
    return statements;
  }

  /**
   * Unique keys precede the foreign keys that may reference them. Other indexes follow, so that one
   * on the columns of a foreign key shares that key's entries.
   */
  List<String> listStatementsAfterRows() throws SQLException {
    var statements =
        new ArrayList<>(formatAdditions("contype = 'u' OR (contype = 'c' AND NOT convalidated)"));
    statements.addAll(snapshot.queryStrings(INDEXES_QUERY.formatted(true)));
    statements.addAll(formatAdditions("contype = 'f'"));
    snapshot.queryStrings(INDEXES_QUERY.formatted(false)).stream()
        .map(DumpFormat::hideLocalClause)
        .forEach(statements::add);
    return statements;
  }

  private static DumpTable.DumpColumn readColumn(ResultSet row) throws SQLException {
    return new DumpTable.DumpColumn(
        row.getInt("attnum"),
        row.getString("name"),
        row.getString("type"),
        row.getString("clauses"));
  }

  private DumpReference readReference(ResultSet row) throws SQLException {
    DumpTable child = getTable(row.getLong("conrelid"));
    DumpTable parent = getTable(row.getLong("confrelid"));
    String nulledLabel = row.getString("confdelsetcols") == null ? "conkey" : "confdelsetcols";
    return new DumpReference(
        row.getLong("oid"),
        child,
        readColumnIndexes(row, "conkey", child),
        parent,
        readColumnIndexes(row, "confkey", parent),
        row.getString("confdeltype").equals("c")
            ? List.of()
            : readColumnIndexes(row, nulledLabel, child),
        row.getBoolean("validated"));
  }

  private static List<Integer> readColumnIndexes(ResultSet row, String label, DumpTable table)
      throws SQLException {
    return table.resolveColumnIndexes(
        Stream.of((Number[]) row.getArray(label).getArray()).map(Number::intValue));
  }

  private List<TableConstraint> listConstraints(String condition) throws SQLException {
    return snapshot.queryRows(
        """
      SELECT 'CONSTRAINT ' || quote_ident(conname) || ' ' || pg_get_constraintdef(oid) AS definition, conrelid
      FROM pg_catalog.pg_constraint WHERE %s ORDER BY oid"""
            .formatted(condition),
        row -> new TableConstraint(row.getLong("conrelid"), row.getString("definition")));
  }

  private List<String> formatAdditions(String condition) throws SQLException {
    return listConstraints(condition).stream()
        .map(
            constraint ->
                "ALTER TABLE %s ADD %s"
                    .formatted(getTable(constraint.tableOid()).name(), constraint.definition()))
        .toList();
  }

  private static String formatTable(DumpTable table, List<TableConstraint> constraints) {
    return Stream.concat(
            table.columns().stream()
                .map(column -> column.name() + " " + column.type() + column.clauses()),
            constraints.stream()
                .filter(constraint -> constraint.tableOid() == table.oid())
                .map(TableConstraint::definition))
        .collect(Collectors.joining(",\n  ", "CREATE TABLE " + table.name() + " (\n  ", "\n)"));
  }

  private DumpTable getTable(long oid) {
    return requireNonNull(tablesByOid.get(oid), "a constraint has no table");
  }
}
