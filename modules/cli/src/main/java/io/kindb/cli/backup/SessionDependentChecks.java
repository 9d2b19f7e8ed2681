package io.kindb.cli.backup;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the validated CHECK constraints of tables and domains that a restore would find violated. A
 * row has satisfied them in the session of its write, but a restore runs in another, in UTC, and
 * later. Text search also gives some results that differ from those of release 0.4.0.
 */
final class SessionDependentChecks {
  private static final String TABLE_CHECKS_QUERY =
      """
      SELECT oid, conrelid, conrelid::regclass::text, pg_get_expr(conbin, conrelid), conkey
      FROM pg_catalog.pg_constraint WHERE contype = 'c' AND contypid = 0 AND convalidated""";

  private static final String DOMAIN_CHECKS_QUERY =
      "SELECT oid, contypid, pg_get_expr(conbin, 0) FROM pg_catalog.pg_constraint WHERE contypid <> 0 AND convalidated";

  /** Precedes the OID of a domain. Only the columns of tables have domains. */
  private static final String DOMAIN_VALUES_QUERY =
      """
      SELECT concat('(SELECT ', quote_ident(attname), ' AS value FROM ', attrelid::regclass::text, ') AS domain_values')
      FROM pg_catalog.pg_attribute WHERE attnum > 0 AND atttypid =\s""";

  /** The types whose text, equality or difference's text depends on the session or the release. */
  private static final String UNSTABLE_TYPES_QUERY =
      "SELECT oid FROM pg_catalog.pg_type WHERE format_type(CASE typtype WHEN 'd' THEN typbasetype ELSE oid END, NULL) ~ ' time zone|^interval|^tsquery'";

  static final Pattern SEARCH_EXPRESSION = Pattern.compile("to_tsvector|tsquery|ts_rank");

  /** The form with one argument, which reads the current date. */
  private static final String CURRENT_AGE =
      "(?<age>(?:pg_catalog\\.)?\\bage\\((?:[^(),']++|'[^']*+'|\\((?:[^()]++|\\([^()]*+\\))*+\\))*+\\))";

  private static final Pattern CURRENT_TIME =
      Pattern.compile(
          "(?i)('[^']*+'|\"[^\"]*+\")|(?<time>(?:pg_catalog\\.)?\\b(?:(?:now|(?:clock|statement|transaction)_timestamp)\\(\\)|(?:current_date|current_timestamp|localtimestamp)\\b(?:\\(\\d\\))?))|"
              + CURRENT_AGE);

  /**
   * Matches whatever may read the clock, the time zone or the {@code IntervalStyle}, apart from a
   * column.
   */
  private static final Pattern TIME_EXPRESSION =
      Pattern.compile(
          "(?i)\\bnow\\(|current_(date|time)|localtime|_timestamp|timestamptz|timetz|time ?zone|\\bage\\(|interval|date_trunc\\(|to_char\\(");

  /** Matches what the session of a restore may lack, or have with another value. */
  private static final Pattern SESSION_VALUE =
      Pattern.compile(
          "(?i)'[^']*+'|(?<value>\\b(?:(?:current_(?:setting|database|schemas?|user)|session_user)\"?\\(|(?<!\")(?:current_(?:user|role|catalog|schema|time)|localtime|session_user|user)\\b))|\"[^\"]*+\"");

  /** Matches what may take a field of a time that repeats, such as its hour or its weekday. */
  private static final Pattern PERIODIC_FIELD =
      Pattern.compile(
          "(?i)(::|AS )time\\b|\\bto_char\\(|\\b(extract|date_part)\"?\\(\\W*+(?!(iso)?year|epoch)");

  /** {@code source} is the FROM item whose rows {@code expression} must accept. */
  private record Check(long oid, String source, String expression) {}

  private record DomainCheck(long oid, long domainOid, String expression) {}

  private SessionDependentChecks() {}

  /**
   * Returns their OIDs. It reads each table that has such a check, usually once, and once more for
   * each column whose domain has one.
   */
  static Set<Long> findViolatedOids(DumpSnapshotReader snapshot) throws SQLException {
    Set<Long> unstableTypeOids =
        Set.copyOf(snapshot.queryRows(UNSTABLE_TYPES_QUERY, row -> row.getLong(1)));
    Map<String, List<Check>> checksBySource =
        Stream.concat(
                listTableChecks(snapshot, unstableTypeOids).stream(),
                listDomainChecks(snapshot, unstableTypeOids).stream())
            .collect(Collectors.groupingBy(Check::source));
    var oids = new HashSet<Long>();
    for (List<Check> checks : checksBySource.values()) {
      oids.addAll(testChecks(snapshot, checks));
    }
    return oids;
  }

  private static List<Check> listTableChecks(
      DumpSnapshotReader snapshot, Set<Long> unstableTypeOids) throws SQLException {
    var unstableColumns = new HashSet<ColumnId>();
    snapshot.queryRows(
        "SELECT attrelid, attnum, atttypid FROM pg_catalog.pg_attribute WHERE attnum > 0",
        row ->
            unstableTypeOids.contains(row.getLong(3))
                && unstableColumns.add(ColumnId.readFrom(row)));
    var checks = new ArrayList<Check>();
    snapshot.queryRows(
        TABLE_CHECKS_QUERY,
        row -> {
          long tableOid = row.getLong(2);
          boolean readsUnstableColumn =
              row.getArray(5) != null
                  && Stream.of((Number[]) row.getArray(5).getArray())
                      .map(number -> new ColumnId(tableOid, number.intValue()))
                      .anyMatch(unstableColumns::contains);
          return dependsOnSession(row.getString(4), readsUnstableColumn)
              && checks.add(new Check(row.getLong(1), row.getString(3), row.getString(4)));
        });
    return checks;
  }

  /** Returns each check once for each column of its domain. */
  private static List<Check> listDomainChecks(
      DumpSnapshotReader snapshot, Set<Long> unstableTypeOids) throws SQLException {
    Map<Long, List<DomainCheck>> checksByDomainOid =
        snapshot
            .queryRows(
                DOMAIN_CHECKS_QUERY,
                row -> new DomainCheck(row.getLong(1), row.getLong(2), row.getString(3)))
            .stream()
            .filter(
                check ->
                    dependsOnSession(check.expression, unstableTypeOids.contains(check.domainOid)))
            .collect(Collectors.groupingBy(DomainCheck::domainOid));
    var checks = new ArrayList<Check>();
    for (var entry : checksByDomainOid.entrySet()) {
      for (String source : snapshot.queryStrings(DOMAIN_VALUES_QUERY + entry.getKey())) {
        entry
            .getValue()
            .forEach(check -> checks.add(new Check(check.oid, source, check.expression)));
      }
    }
    return checks;
  }

  /**
   * Returns the OIDs of the violated ones among the {@code checks} of one source. A check that
   * raises a data exception, such as an overflow of the later time, would also stop a restore.
   */
  private static List<Long> testChecks(DumpSnapshotReader snapshot, List<Check> checks)
      throws SQLException {
    String query =
        checks.stream()
            .map(SessionDependentChecks::formatViolation)
            .collect(
                Collectors.joining(", ", "SELECT ARRAY[", "] FROM " + checks.getFirst().source));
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

  private static boolean dependsOnSession(String expression, boolean readsUnstableColumn) {
    return readsUnstableColumn
        || TIME_EXPRESSION.matcher(expression).find()
        || SEARCH_EXPRESSION.matcher(expression).find()
        || readsSessionValue(expression);
  }

  static boolean readsClockOrSession(String expression) {
    return readsSessionValue(expression)
        || CURRENT_TIME.matcher(expression).results().anyMatch(match -> match.group(1) == null);
  }

  private static boolean readsSessionValue(String expression) {
    Matcher matcher = SESSION_VALUE.matcher(expression);
    while (matcher.find()) {
      if (matcher.group("value") != null) {
        return true;
      }
    }
    return false;
  }

  /**
   * Tests the rows now, and after 36,500 days, which stand for the time of any restore. Any row may
   * fail a check that reads the user, the database, a setting or a periodic field of the clock.
   */
  private static String formatViolation(Check check) {
    if (readsSessionValue(check.expression)
        || (readsClockOrSession(check.expression)
            && PERIODIC_FIELD.matcher(check.expression).find())) {
      return "count(*) > 0";
    }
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
