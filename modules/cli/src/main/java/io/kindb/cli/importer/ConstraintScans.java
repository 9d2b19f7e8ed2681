package io.kindb.cli.importer;

import io.kindb.cli.client.SqlSession;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Checks the constraints that the stream's rows may violate, although the source has accepted them.
 * Each check scans a table.
 */
final class ConstraintScans {
  /** {@code sql} returns the text of a violating row or key, if there is one. */
  private record Check(List<String> qualifiedName, boolean runsInSource, String sql) {}

  /**
   * The result of a foreign key or a CHECK can differ if a column's type or collation was replaced,
   * or if it passes a collation to any function but the equalities of text and bpchar. A deferrable
   * key is checked in the source, whose index is in the order of the key. A foreign key is checked
   * even if it is NOT VALID, since its rows may have a parent only in the source.
   */
  private static final String CHECKS =
      """
      , converted_columns AS (
        SELECT attrelid, attnum FROM columns WHERE attrelid || '.' || attnum = ANY (?)
          OR attcollation IN (SELECT oid FROM pg_collation WHERE NOT collisdeterministic)),
      key_columns AS (
        SELECT c.oid, string_agg('c.' || quote_ident(a.attname), ', ') AS names,
          string_agg(format('c.%I = p.%s', a.attname, quote_ident(p.attname)), ' AND ') AS equalities
        FROM constraints c CROSS JOIN unnest(conkey, confkey) AS k (number, parent_number)
        JOIN pg_attribute a ON a.attrelid = conrelid AND a.attnum = number
        LEFT JOIN pg_attribute p ON p.attrelid = confrelid AND p.attnum = parent_number GROUP BY 1),
      collation_checks AS (
        SELECT oid FROM pg_constraint WHERE contype = 'c' AND convalidated
          AND regexp_replace(conbin::text, ':opfuncid (67|157|1048|1053) [^{}]*', '', 'g') ~ ':inputcollid [1-9]')
      SELECT nspname, relname, conname, runs_in_source, sql || ' LIMIT 1' FROM (
        SELECT conrelid, conname, false, format(
          'SELECT concat_ws('', '', %s) FROM %s c WHERE (%1$s) IS NOT NULL AND NOT EXISTS (SELECT FROM %3$s p WHERE %4$s)',
          names, conrelid::regclass, confrelid::regclass, equalities)
        FROM constraints JOIN key_columns USING (oid) WHERE contype = 'f' AND EXISTS (SELECT FROM converted_columns
          WHERE (attrelid = conrelid AND attnum = ANY (conkey)) OR (attrelid = confrelid AND attnum = ANY (confkey)))
        UNION ALL SELECT conrelid, conname, false, format(
          'SELECT concat_ws('', '', %s) FROM %s c WHERE NOT (%s)', names, conrelid::regclass, pg_get_expr(conbin, conrelid))
        FROM constraints JOIN key_columns USING (oid) WHERE contype = 'c' AND convalidated AND (oid IN (TABLE collation_checks)
          OR EXISTS (SELECT FROM converted_columns WHERE attrelid = conrelid AND attnum = ANY (conkey)))
        UNION ALL SELECT attrelid, conname, false, format(
          'SELECT value::text FROM (SELECT %I AS value FROM %s) c WHERE NOT (%s)', attname, attrelid::regclass, pg_get_expr(conbin, 0))
        FROM columns JOIN pg_type d ON d.oid = atttypid JOIN pg_constraint c ON contypid IN (atttypid, typbasetype)
        WHERE contypid <> 0 AND c.oid IN (TABLE collation_checks)
        UNION ALL SELECT conrelid, conname, true, format(
          'SELECT concat_ws('', '', %s) FROM ONLY %s c WHERE (%1$s) IS NOT NULL GROUP BY %1$s HAVING count(*) > 1',
          names, conrelid::regclass)
        FROM constraints JOIN key_columns USING (oid) WHERE contype = 'u' AND condeferrable
      ) AS checks (table_oid, conname, runs_in_source, sql) JOIN tables t ON t.oid = table_oid ORDER BY 1, 2, 3""";

  /**
   * The constraints that were not omitted. That of a domain is listed for each table that has it.
   */
  private static final String TARGET_CONSTRAINTS =
      """
      SELECT nspname, relname, conname FROM (
        SELECT conrelid, conname FROM pg_constraint
        UNION ALL SELECT attrelid, conname FROM pg_constraint JOIN pg_attribute ON atttypid = contypid
      ) AS names (table_oid, conname) JOIN pg_class c ON c.oid = table_oid JOIN pg_namespace n ON n.oid = relnamespace""";

  private static final int MAX_VALUE_LENGTH = 200;

  private ConstraintScans() {}

  /** Returns a line for each violated constraint. Both sides must have the same rows. */
  static List<String> listViolations(ImportSource source, SqlSession target, TargetColumns columns)
      throws SQLException {
    SqlSession session = source.getSession();
    List<Check> checks =
        session.queryRows(
            SourceSchema.COMMON_RELATIONS + CHECKS,
            row -> new Check(readQualifiedName(row), row.getBoolean(4), row.getString(5)),
            session
                .connection()
                .createArrayOf(
                    "text", columns.listConvertedColumns(source.listTables()).toArray()));
    Set<List<String>> targetNames =
        Set.copyOf(target.queryRows(TARGET_CONSTRAINTS, ConstraintScans::readQualifiedName));
    var violations = new ArrayList<String>();
    for (Check check : checks) {
      if (targetNames.contains(check.qualifiedName)) {
        findValue(check.runsInSource ? session : target, check.sql)
            .ifPresent(
                value ->
                    violations.add(
                        "(%s) violates the constraint %s"
                            .formatted(value, String.join(".", check.qualifiedName))));
      }
    }
    return violations;
  }

  private static List<String> readQualifiedName(ResultSet row) throws SQLException {
    return List.of(row.getString(1), row.getString(2), row.getString(3));
  }

  /** Uses no prepared statement, in which the operator {@code ?} would be a parameter. */
  private static Optional<String> findValue(SqlSession session, String sql) throws SQLException {
    try (Statement statement = session.connection().createStatement()) {
      statement.setEscapeProcessing(false);
      try (ResultSet rows = statement.executeQuery(sql)) {
        return rows.next()
            ? Optional.of(String.format("%." + MAX_VALUE_LENGTH + "s", rows.getString(1)))
            : Optional.empty();
      }
    }
  }
}
