package io.kindb.cli.backup;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Finds the validated CHECK constraints that a restore would find violated. A row has satisfied its
 * check in the time zone and at the time of its write, but a restore runs in UTC, and later.
 */
final class SessionDependentChecks {
  private static final String CHECKS_QUERY =
      """
      SELECT oid, conrelid, conrelid::regclass::text, pg_get_expr(conbin, conrelid), conkey
      FROM pg_catalog.pg_constraint WHERE contype = 'c' AND contypid = 0 AND convalidated""";

  private static final String ZONED_COLUMNS_QUERY =
      "SELECT attrelid, attnum FROM pg_catalog.pg_attribute WHERE attnum > 0 AND format_type(atttypid, NULL) LIKE '% with time zone%'";

  /** The form with one argument, which reads the current date. */
  private static final String CURRENT_AGE =
      "(?<age>(?:pg_catalog\\.)?\\bage\\((?:[^(),']++|'[^']*+'|\\((?:[^()]++|\\([^()]*+\\))*+\\))*+\\))";

  private static final Pattern CURRENT_TIME =
      Pattern.compile(
          "(?i)('[^']*+'|\"[^\"]*+\")|(?<time>(?:pg_catalog\\.)?\\b(?:(?:now|(?:clock|statement|transaction)_timestamp)\\(\\)|(?:current_date|current_timestamp|localtimestamp)\\b(?:\\(\\d\\))?))|"
              + CURRENT_AGE);

  /** Matches whatever may read the clock or the time zone, apart from a column. */
  private static final Pattern TIME_EXPRESSION =
      Pattern.compile(
          "(?i)\\bnow\\(|current_(date|time)|localtime|_timestamp|timestamptz|timetz|time ?zone|\\bage\\(|date_trunc\\(|to_char\\(");

  private record Check(
      long oid, long tableOid, String tableName, String expression, List<Number> columnNumbers) {}

  private SessionDependentChecks() {}

  /** Returns their OIDs. It reads each table that has a check of a time, usually once. */
  static Set<Long> findViolatedOids(DumpSnapshotReader snapshot) throws SQLException {
    Set<ColumnId> zonedColumns =
        Set.copyOf(snapshot.queryRows(ZONED_COLUMNS_QUERY, ColumnId::readFrom));
    Map<String, List<Check>> checksByTableName =
        snapshot
            .queryRows(
                CHECKS_QUERY,
                row ->
                    new Check(
                        row.getLong(1),
                        row.getLong(2),
                        row.getString(3),
                        row.getString(4),
                        row.getArray(5) == null
                            ? List.of()
                            : List.of((Number[]) row.getArray(5).getArray())))
            .stream()
            .filter(check -> dependsOnSession(check, zonedColumns))
            .collect(Collectors.groupingBy(Check::tableName));
    var oids = new HashSet<Long>();
    for (List<Check> checks : checksByTableName.values()) {
      oids.addAll(testChecks(snapshot, checks));
    }
    return oids;
  }

  /**
   * Returns the OIDs of the violated ones among the {@code checks} of one table. A check that
   * raises a data exception, such as an overflow of the later time, would also stop a restore.
   */
  private static List<Long> testChecks(DumpSnapshotReader snapshot, List<Check> checks)
      throws SQLException {
    String query =
        checks.stream()
            .map(SessionDependentChecks::formatViolation)
            .collect(
                Collectors.joining(", ", "SELECT ARRAY[", "] FROM " + checks.getFirst().tableName));
    Optional<Boolean[]> violations =
        snapshot.tryQueryRow(query, row -> (Boolean[]) row.getArray(1).getArray());
    var oids = new ArrayList<Long>();
    for (int index = 0; index < checks.size(); index++) {
      Check check = checks.get(index);
      if (violations.isEmpty() && checks.size() > 1) {
        oids.addAll(testChecks(snapshot, List.of(check)));
      } else if (violations.isEmpty() || Boolean.TRUE.equals(violations.get()[index])) {
        oids.add(check.oid);
      }
    }
    return oids;
  }

  /** A check that names a relation may not resolve in the dump's session. */
  private static boolean dependsOnSession(Check check, Set<ColumnId> zonedColumns) {
    return !check.expression.contains("::regclass")
        && (TIME_EXPRESSION.matcher(check.expression).find()
            || check.columnNumbers.stream()
                .map(number -> new ColumnId(check.tableOid, number.intValue()))
                .anyMatch(zonedColumns::contains));
  }

  /** Tests the rows now, and after 36,500 days, which stand for the time of any restore. */
  private static String formatViolation(Check check) {
    String laterExpression =
        CURRENT_TIME
            .matcher(check.expression)
            .replaceAll(
                match -> {
                  if (match.group("age") != null) {
                    return "($0 + interval '100 years')";
                  } else if (match.group("time") == null) {
                    return "$0";
                  }
                  return match.group().equalsIgnoreCase("current_date")
                      ? "($0 + 36500)"
                      : "($0 + interval '36500 days')";
                });
    return "bool_or(NOT (%s)) OR bool_or(NOT (%s))".formatted(check.expression, laterExpression);
  }
}
