package io.kindb.sql.statistics;

import io.kindb.catalog.Schema;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A node's statistics, and the times at which they expire. They are not stored. Thread-safe. */
public final class StatisticsCache {
  private static final long MIN_LIFETIME_MILLIS = 10_000;
  private static final long SMALL_TABLE_LIFETIME_MILLIS = 300_000;
  private static final long MAX_LIFETIME_MILLIS = 3_600_000;

  /** Statistics live no longer than the table needs to double at this rate. */
  private static final double INSERTED_ROWS_PER_MILLISECOND = 10;

  /** The state of one table. */
  static final class Entry {
    private volatile @Nullable TableStatistics statistics;
    private volatile long expiryMillis = Long.MIN_VALUE;
    private long lifetimeMillis = MIN_LIFETIME_MILLIS;
    private int newestIndexId;

    @Nullable TableStatistics findStatistics() {
      return statistics;
    }

    /**
     * Returns whether the statistics have expired, to one caller, which must then call {@link
     * #recordSample}.
     */
    boolean tryBeginSample(long nowMillis) {
      if (nowMillis < expiryMillis) {
        return false;
      }
      synchronized (this) {
        if (nowMillis < expiryMillis) {
          return false;
        }
        expiryMillis = Long.MAX_VALUE;
        return true;
      }
    }

    /**
     * Makes the next sample due now, and has it replace the statistics even if it is close to them.
     */
    synchronized void expire() {
      expiryMillis = Long.MIN_VALUE;
      lifetimeMillis = 0;
    }

    /** A new index lets a sample count the values of its column. */
    synchronized void recordNewestIndex(int indexId) {
      if (indexId > newestIndexId) {
        newestIndexId = indexId;
        expire();
      }
    }

    /** A sample that changes little keeps the cached plans, and doubles the lifetime. */
    synchronized void recordSample(@Nullable TableStatistics sampled, long nowMillis) {
      TableStatistics old = statistics;
      if (lifetimeMillis > 0
          && (sampled == null ? old == null : old != null && sampled.isCloseTo(old))) {
        long doublingMillis =
            old == null ? 0 : (long) (old.rowCount() / INSERTED_ROWS_PER_MILLISECOND);
        lifetimeMillis =
            Math.min(
                2 * lifetimeMillis,
                Math.clamp(doublingMillis, SMALL_TABLE_LIFETIME_MILLIS, MAX_LIFETIME_MILLIS));
      } else {
        statistics = sampled;
        lifetimeMillis = Math.max(MIN_LIFETIME_MILLIS, lifetimeMillis / 2);
      }
      expiryMillis = nowMillis + lifetimeMillis;
    }
  }

  private final Map<Integer, Entry> entriesByTableId = new ConcurrentHashMap<>();

  Entry getEntry(int tableId) {
    return entriesByTableId.computeIfAbsent(tableId, _ -> new Entry());
  }

  /** Removes the entries of the tables that {@code schema} lacks, once they are the majority. */
  void evictDroppedTables(Schema schema) {
    if (entriesByTableId.size() > 2 * schema.getTables().size()) {
      entriesByTableId.keySet().removeIf(tableId -> schema.findTable(tableId) == null);
    }
  }
}
