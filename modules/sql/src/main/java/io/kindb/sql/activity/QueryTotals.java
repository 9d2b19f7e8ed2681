package io.kindb.sql.activity;

import com.dynatrace.hash4j.hashing.Hashing;
import io.kindb.catalog.DatabaseEntry;
import io.kindb.runtime.Since;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The executions of one query, successful or not, on one event loop or summed over many.
 *
 * @param recent the rates of the last 10 to 20 s
 * @param lastSqlState that of a recent failure, or empty if there was none
 */
@Since(5)
public record QueryTotals(
    Key key,
    long callCount,
    long errorCount,
    long rowCount,
    long totalMicros,
    long minMicros,
    long maxMicros,
    double totalSquaredMicros,
    Rates recent,
    String lastSqlState) {
  static final Comparator<QueryTotals> BY_TOTAL_TIME =
      Comparator.comparingLong(QueryTotals::totalMicros).reversed();
  static final Comparator<QueryTotals> BY_RECENT_TIME =
      Comparator.comparingDouble((QueryTotals totals) -> totals.recent.concurrency).reversed();
  static final Comparator<QueryTotals> BY_RECENT_ERRORS =
      Comparator.comparingDouble((QueryTotals totals) -> totals.recent.errorsPerSecond).reversed();

  /** {@code query} has no constants. */
  public record Key(int roleId, DatabaseEntry database, String query) {
    public long computeQueryId() {
      return Hashing.xxh3_64().hashCharsToLong(query);
    }
  }

  /** {@code concurrency} is the mean number of executions that were running. */
  public record Rates(double callsPerSecond, double errorsPerSecond, double concurrency) {}

  QueryTotals addTotals(QueryTotals other) {
    return new QueryTotals(
        key,
        callCount + other.callCount,
        errorCount + other.errorCount,
        rowCount + other.rowCount,
        totalMicros + other.totalMicros,
        Math.min(minMicros, other.minMicros),
        Math.max(maxMicros, other.maxMicros),
        totalSquaredMicros + other.totalSquaredMicros,
        new Rates(
            recent.callsPerSecond + other.recent.callsPerSecond,
            recent.errorsPerSecond + other.recent.errorsPerSecond,
            recent.concurrency + other.recent.concurrency),
        lastSqlState.isEmpty() || other.recent.errorsPerSecond > 0
            ? other.lastSqlState
            : lastSqlState);
  }

  /**
   * Returns the {@code limit} queries that recently took the most time, then those that failed
   * most.
   */
  static List<QueryTotals> selectRecent(Collection<QueryTotals> queries, int limit) {
    return Stream.concat(
            queries.stream()
                .filter(query -> query.recent.callsPerSecond > 0)
                .sorted(BY_RECENT_TIME)
                .limit(limit),
            queries.stream()
                .filter(query -> query.recent.errorsPerSecond > 0)
                .sorted(BY_RECENT_ERRORS)
                .limit(limit / 2))
        .distinct()
        .toList();
  }
}
