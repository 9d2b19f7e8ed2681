package io.kindb.sql.activity;

import io.kindb.catalog.SqlState;
import io.kindb.kvclient.StatementWaits;
import io.kindb.runtime.EventLoop;
import io.kindb.sql.parser.LiteralMasker;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts the statements of one event loop's sessions, and logs the slow ones. */
public final class ActivityMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ActivityMonitor.class);

  /** A stall makes every statement slow, and the log must not add to it. */
  private static final int MAX_LINES_PER_SECOND = 20;

  /** Bounds the counts of dropped indexes. The least recently scanned index is forgotten first. */
  private static final int MAX_INDEX_COUNT = 50_000;

  private static final long MAX_SHORT_MICROS = 100_000;

  private final EventLoop loop;
  private final LongSupplier wallClockMicros;
  private final StatementStatistics statistics = new StatementStatistics();
  private final LatencyHistory history = new LatencyHistory();
  private final QueryStatistics queries = new QueryStatistics();
  private final Int2LongLinkedOpenHashMap scanCountsByIndexId = new Int2LongLinkedOpenHashMap();
  private final long startNanos;
  private int recentSlowCount;

  public ActivityMonitor(EventLoop loop, LongSupplier wallClockMicros) {
    this.wallClockMicros = wallClockMicros;
    this.loop = loop;
    startNanos = loop.getMonotonicNanos();
  }

  /** Returns a copy, which another thread may read. */
  public StatementStatistics copyStatistics() {
    return new StatementStatistics().addStatistics(statistics);
  }

  LatencyHistory getHistory() {
    return history;
  }

  long getMonotonicNanos() {
    return loop.getMonotonicNanos();
  }

  void recordStatement(StatementKind kind, long endMicros, long durationMicros) {
    statistics.getLatencies(kind).recordDuration(durationMicros);
    if (kind != StatementKind.OTHER) {
      history.recordDuration(endMicros, durationMicros);
      if (durationMicros < MAX_SHORT_MICROS) {
        loop.getScheduler().getLongReads().recordShortStatement(durationMicros);
      }
    }
  }

  void recordQuery(
      QueryTotals.Key key, long endNanos, long durationMicros, long rowCount, SqlState outcome) {
    queries.recordQuery(key, (endNanos - startNanos) / 1000, durationMicros, rowCount, outcome);
  }

  List<QueryTotals> listQueries() {
    return queries.listTotals((getMonotonicNanos() - startNanos) / 1000);
  }

  void recordIndexScan(int indexId) {
    scanCountsByIndexId.putAndMoveToLast(indexId, scanCountsByIndexId.get(indexId) + 1);
    if (scanCountsByIndexId.size() > MAX_INDEX_COUNT) {
      scanCountsByIndexId.removeFirstLong();
    }
  }

  SortedMap<Integer, Long> copyScanCounts() {
    var counts = new TreeMap<Integer, Long>();
    scanCountsByIndexId
        .int2LongEntrySet()
        .forEach(entry -> counts.put(entry.getIntKey(), entry.getLongValue()));
    return counts;
  }

  void resetQueries() {
    queries.clearEntries();
  }

  void recordError(SqlState sqlState) {
    history.recordError(wallClockMicros.getAsLong());
    statistics.addErrors(sqlState.getCode(), 1);
  }

  void logSlowStatement(
      int processId, String query, long durationMicros, SqlState outcome, StatementWaits waits) {
    if (recentSlowCount++ == 0) {
      loop.schedule(1000, this::endLogPeriod);
    }
    if (recentSlowCount <= MAX_LINES_PER_SECOND) {
      LOGGER.info(
          "slow statement: durationMillis={} processId={} {} sqlState={}: {}",
          durationMicros / 1000,
          processId,
          waits.formatSummary(),
          outcome.getCode(),
          LiteralMasker.maskLiterals(query));
    }
  }

  private void endLogPeriod() {
    if (recentSlowCount > MAX_LINES_PER_SECOND) {
      LOGGER.info(
          "{} more slow statements were not logged", recentSlowCount - MAX_LINES_PER_SECOND);
    }
    recentSlowCount = 0;
  }
}
