package io.kindb.cli.backup;

import io.kindb.cli.client.SqlSession;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Finds the constraints and indexes that the rows of an intact dump may violate, because they use
 * an expression whose result has been corrected since release 0.4.0. A restore computes the
 * generated columns again, so a definition that reads such a column counts too.
 */
final class UnstableDefinitions {
  /**
   * A constraint that a restore drops before the rows, and adds after them.
   *
   * @param isCheck whether {@code addition} accepts NOT VALID
   */
  record Constraint(String removal, String addition, boolean isCheck) {}

  /** {@code generation} is empty unless the column is generated. */
  private record Column(
      long tableOid, String name, long typeOid, boolean isNotNull, String generation) {}

  /** {@code ownerOid} is that of its table or domain. */
  private record Check(long ownerOid, String name, String definition) {}

  /** Text search, a negative bigint as an oid, and an offset out of range in {@code to_date}. */
  private static final Pattern CORRECTED_EXPRESSION =
      Pattern.compile(
          SessionDependentChecks.SEARCH_EXPRESSION.pattern()
              + "|(::|AS )oid\\b|(?is:to_date.*TZ[HM])");

  private static final Pattern TABLE_DEFINITION =
      Pattern.compile(
          "(?s)(?:CREATE (?:UNIQUE )?INDEX NAME ON (?=NAME )|ALTER TABLE (?=NAME ADD CONSTRAINT ))(?<table>NAME) (?:ADD CONSTRAINT NAME )?(?<body>.*)"
              .replace("NAME", BulkPlan.NAME));

  private static final Pattern PARENT_KEY =
      Pattern.compile("(?s) REFERENCES (?<table>(?:\"[^\"]*+\"|[^\\s\"(]++)++)(?<body>.*)");

  private static final Pattern TOKEN = Pattern.compile("'[^']*+'|(?:\"[^\"]*+\")++|[\\p{L}\\w$]++");

  private static final String OIDS_QUERY =
      "SELECT oid FROM pg_catalog.pg_class UNION ALL SELECT oid FROM pg_catalog.pg_type";

  private static final String OWNERS_QUERY =
      """
      SELECT oid, relnamespace, quote_ident(relname) FROM pg_catalog.pg_class WHERE relkind = 'r'
      UNION ALL SELECT oid, typnamespace, quote_ident(typname) FROM pg_catalog.pg_type WHERE typtype = 'd'""";

  private static final String QUERY_TYPES_QUERY =
      "SELECT oid FROM pg_catalog.pg_type WHERE 'pg_catalog.tsquery'::regtype IN (oid, typbasetype)";

  private static final String COLUMNS_QUERY =
      """
      SELECT attrelid, attnum, quote_ident(attname), atttypid, attnotnull, attgenerated = 's'
      FROM pg_catalog.pg_attribute WHERE attnum > 0""";

  /** KinDB cannot validate stored rows against a check that names a relation. */
  private static final String CHECKS_QUERY =
      """
      SELECT greatest(conrelid, contypid), quote_ident(conname), pg_get_constraintdef(oid)
      FROM pg_catalog.pg_constraint
      WHERE contype = 'c' AND convalidated AND pg_get_constraintdef(oid) NOT LIKE '%::regclass%'""";

  private final SqlSession session;
  private final Set<Long> preexistingOids;

  /** The tables and domains that the dump has created, with the names that it uses. */
  private final Map<Long, String> ownerNamesByOid = new HashMap<>();

  private final Map<String, Long> ownerOidsByName = new HashMap<>();
  private Map<Long, List<Column>> columnsByTableOid = Map.of();
  private Set<Long> queryTypeOids = Set.of();

  /** Must precede the dump's definitions. The objects that exist now keep their constraints. */
  UnstableDefinitions(SqlSession session) throws SQLException {
    this.session = session;
    preexistingOids = queryOids(OIDS_QUERY);
  }

  /**
   * Returns the unstable constraints that the dump has created before its rows.
   *
   * @param hasTestedChecks whether the dump has tested its checks against the stored values, with
   *     the corrected expressions, and with the clock and the session of a restore
   */
  List<Constraint> listConstraints(boolean hasTestedChecks) throws SQLException {
    readSchema();
    List<Column> recomputedColumns =
        columnsByTableOid.values().stream()
            .flatMap(List::stream)
            .filter(this::isRecomputed)
            .toList();
    var constraints = new ArrayList<Constraint>();
    for (Check check :
        session.queryRows(
            CHECKS_QUERY, row -> new Check(row.getLong(1), row.getString(2), row.getString(3)))) {
      String owner = ownerNamesByOid.get(check.ownerOid);
      boolean readsRecomputedValue =
          readsColumn(check.ownerOid, check.definition, this::isRecomputed)
              || recomputedColumns.stream().anyMatch(column -> column.typeOid == check.ownerOid);
      if (owner != null && (readsRecomputedValue || (!hasTestedChecks && isUnstable(check)))) {
        String prefix =
            (columnsByTableOid.containsKey(check.ownerOid) ? "ALTER TABLE " : "ALTER DOMAIN ")
                + owner;
        constraints.add(
            new Constraint(
                "%s DROP CONSTRAINT %s".formatted(prefix, check.name),
                "%s ADD CONSTRAINT %s %s".formatted(prefix, check.name, check.definition),
                /* isCheck= */ true));
      }
    }
    for (Column column : recomputedColumns) {
      // Only a conditional makes NULL of a corrected result.
      if (column.isNotNull && column.generation.matches("(?is).*\\b(CASE|NULLIF)\\b.*")) {
        String prefix =
            "ALTER TABLE %s ALTER COLUMN %s"
                .formatted(ownerNamesByOid.get(column.tableOid), column.name);
        constraints.add(
            new Constraint(
                prefix + " DROP NOT NULL", prefix + " SET NOT NULL", /* isCheck= */ false));
      }
    }
    return constraints;
  }

  /** Returns whether {@code sql}, which follows the rows, creates an unstable index or key. */
  boolean isUnstableDefinition(String sql) {
    Matcher definition = TABLE_DEFINITION.matcher(sql);
    if (!definition.matches()) {
      return false;
    }
    long tableOid = findOwnerOid(definition.group("table"));
    String body = definition.group("body");
    Matcher parentKey = PARENT_KEY.matcher(body);
    return readsColumn(tableOid, body, this::isRecomputed)
        || (sql.startsWith("CREATE ")
            ? isComputedIndex(body) && isCorrected(tableOid, body)
            : parentKey.find()
                && readsColumn(
                    findOwnerOid(parentKey.group("table")),
                    parentKey.group("body"),
                    this::isRecomputed));
  }

  /** The stored key of a plain column has not changed. */
  private static boolean isComputedIndex(String body) {
    return body.contains(" WHERE ") || body.indexOf('(') != body.lastIndexOf('(');
  }

  private boolean isUnstable(Check check) {
    return isCorrected(check.ownerOid, check.definition)
        || queryTypeOids.contains(check.ownerOid)
        || SessionDependentChecks.readsClockOrSession(check.definition);
  }

  private boolean isRecomputed(Column column) {
    return isCorrected(column.tableOid, column.generation);
  }

  private boolean isCorrected(long tableOid, String expression) {
    return CORRECTED_EXPRESSION.matcher(expression).find()
        || readsColumn(tableOid, expression, column -> queryTypeOids.contains(column.typeOid));
  }

  private boolean readsColumn(long tableOid, String expression, Predicate<Column> filter) {
    Set<String> tokens =
        TOKEN.matcher(expression).results().map(MatchResult::group).collect(Collectors.toSet());
    return !tokens.isEmpty()
        && columnsByTableOid.getOrDefault(tableOid, List.of()).stream()
            .anyMatch(column -> tokens.contains(column.name) && filter.test(column));
  }

  /** Returns 0 if the dump has not created {@code name}. A foreign key may omit the schema. */
  private long findOwnerOid(String name) {
    return ownerOidsByName.getOrDefault(name, ownerOidsByName.getOrDefault("public." + name, 0L));
  }

  /** No query joins, because a catalog can exceed a node's memory for such rows. */
  private void readSchema() throws SQLException {
    var schemaNamesByOid = new HashMap<Long, String>();
    session.queryRows(
        "SELECT oid, quote_ident(nspname) FROM pg_catalog.pg_namespace",
        row -> schemaNamesByOid.put(row.getLong(1), row.getString(2)) == null);
    session
        .queryRows(
            OWNERS_QUERY,
            row ->
                Map.entry(
                    row.getLong(1), schemaNamesByOid.get(row.getLong(2)) + "." + row.getString(3)))
        .stream()
        .filter(owner -> !preexistingOids.contains(owner.getKey()))
        .forEach(
            owner -> {
              ownerNamesByOid.put(owner.getKey(), owner.getValue());
              ownerOidsByName.put(owner.getValue(), owner.getKey());
            });
    queryTypeOids = queryOids(QUERY_TYPES_QUERY);
    var expressionsByColumn = new HashMap<ColumnId, String>();
    session.queryRows(
        "SELECT adrelid, adnum, adbin FROM pg_catalog.pg_attrdef",
        row -> expressionsByColumn.put(ColumnId.readFrom(row), row.getString(3)) == null);
    columnsByTableOid =
        session
            .queryRows(
                COLUMNS_QUERY,
                row ->
                    new Column(
                        row.getLong(1),
                        row.getString(3),
                        row.getLong(4),
                        row.getBoolean(5),
                        row.getBoolean(6)
                            ? expressionsByColumn.getOrDefault(ColumnId.readFrom(row), "")
                            : ""))
            .stream()
            .filter(column -> ownerNamesByOid.containsKey(column.tableOid))
            .collect(Collectors.groupingBy(Column::tableOid));
  }

  private Set<Long> queryOids(String query) throws SQLException {
    return Set.copyOf(session.queryRows(query, row -> row.getLong(1)));
  }
}
