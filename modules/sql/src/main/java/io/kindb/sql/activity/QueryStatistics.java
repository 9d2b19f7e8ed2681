package io.kindb.sql.activity;

import io.kindb.catalog.SqlState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Counts the executions of each query on one event loop. */
final class QueryStatistics {
  static final int MAX_QUERY_COUNT = 500;
  private static final long INTERVAL_MICROS = 10_000_000;

  private static final class Counts {
    long callCount;
    long errorCount;
    long totalMicros;

    void addCall(long durationMicros, boolean hasFailed) {
      callCount++;
      errorCount += hasFailed ? 1 : 0;
      totalMicros += durationMicros;
    }
  }

  private static final class Entry {
    final Counts total = new Counts();
    Counts current = new Counts();
    Counts previous = new Counts();
    long intervalNumber;
    long rowCount;
    long minMicros = Long.MAX_VALUE;
    long maxMicros;
    double totalSquaredMicros;
    String lastSqlState = "";

    void advanceInterval(long nowMicros) {
      long number = nowMicros / INTERVAL_MICROS;
      if (number != intervalNumber) {
        previous = number == intervalNumber + 1 ? current : new Counts();
        current = new Counts();
        intervalNumber = number;
      }
    }

    QueryTotals computeTotals(QueryTotals.Key key, long nowMicros) {
      advanceInterval(nowMicros);
      double seconds = (double) (INTERVAL_MICROS + nowMicros % INTERVAL_MICROS) / 1e6;
      var recent =
          new QueryTotals.Rates(
              (double) (previous.callCount + current.callCount) / seconds,
              (double) (previous.errorCount + current.errorCount) / seconds,
              (double) (previous.totalMicros + current.totalMicros) / 1e6 / seconds);
      return new QueryTotals(
          key,
          total.callCount,
          total.errorCount,
          rowCount,
          total.totalMicros,
          minMicros,
          maxMicros,
          totalSquaredMicros,
          recent,
          lastSqlState);
    }
  }

  private final Map<QueryTotals.Key, Entry> entries = new LinkedHashMap<>();

  /** {@code nowMicros} is monotonic and not negative. */
  void recordQuery(
      QueryTotals.Key key, long nowMicros, long durationMicros, long rowCount, SqlState outcome) {
    Entry entry = entries.get(key);
    if (entry == null) {
      if (entries.size() == MAX_QUERY_COUNT) {
        evictEntries(nowMicros);
      }
      entry = new Entry();
      entries.put(key, entry);
    }
    boolean hasFailed = outcome != SqlState.SUCCESSFUL_COMPLETION;
    entry.advanceInterval(nowMicros);
    entry.total.addCall(durationMicros, hasFailed);
    entry.current.addCall(durationMicros, hasFailed);
    entry.rowCount += rowCount;
    entry.minMicros = Math.min(entry.minMicros, durationMicros);
    entry.maxMicros = Math.max(entry.maxMicros, durationMicros);
    entry.totalSquaredMicros += (double) durationMicros * (double) durationMicros;
    if (hasFailed) {
      entry.lastSqlState = outcome.getCode();
    }
  }

  List<QueryTotals> listTotals(long nowMicros) {
    return entries.entrySet().stream()
        .map(entry -> entry.getValue().computeTotals(entry.getKey(), nowMicros))
        .toList();
  }

  void clearEntries() {
    entries.clear();
  }

  /**
   * Removes a tenth of the entries. The half with the most total time stays, and so do those of the
   * rest with the most recent time, so one-off queries displace neither old nor new heavy ones.
   */
  private void evictEntries(long nowMicros) {
    listTotals(nowMicros).stream()
        .sorted(QueryTotals.BY_TOTAL_TIME)
        .skip(MAX_QUERY_COUNT / 2)
        .sorted(QueryTotals.BY_RECENT_TIME.reversed())
        .limit(MAX_QUERY_COUNT / 10)
        .forEach(totals -> entries.remove(totals.key()));
  }
}
