package io.kindb.partition.leader.lock;

import io.kindb.partition.protocol.TransactionId;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/**
 * The total time for which each cascade has waited for row locks, as far as one event loop knows.
 * Steps carry it to the next level. So successive waits add up, and concurrent ones count once.
 */
public final class CascadeLockWaits {

  /** No lock breaks before the cascade has waited this long. */
  private static final long MIN_WAIT_MILLIS = 5_000;

  /** After this total, every lock breaks at once, so lock holders cannot use up the 60 s (I11). */
  private static final long MAX_WAIT_MILLIS = 15_000;

  /** From this age of a cascade on, its limit is {@link #MIN_WAIT_MILLIS}. */
  private static final long LATE_CASCADE_AGE_MILLIS = 45_000;

  private static final long RETENTION_MILLIS = 60_000;

  private record Total(long waitMillis, long updateMillis) {}

  private final LongSupplier monotonicMillis;

  /** In the order of their updates. */
  private final SequencedMap<TransactionId, Total> totalsByCascadeId = new LinkedHashMap<>();

  public CascadeLockWaits(LongSupplier monotonicMillis) {
    this.monotonicMillis = monotonicMillis;
  }

  /** Returns whether a cascade that has waited {@code waitMillis} in all removes a holder. */
  static boolean breaksLock(long waitMillis, long cascadeAgeMillis, long holderAgeMillis) {
    boolean hasMinimalWait =
        holderAgeMillis >= MIN_WAIT_MILLIS || cascadeAgeMillis >= LATE_CASCADE_AGE_MILLIS;
    return waitMillis >= (hasMinimalWait ? MIN_WAIT_MILLIS : MAX_WAIT_MILLIS);
  }

  /** Forgets the cascades that have had no step here for a while. */
  public void handleTick() {
    long minUpdateMillis = monotonicMillis.getAsLong() - RETENTION_MILLIS;
    while (!totalsByCascadeId.isEmpty()
        && totalsByCascadeId.firstEntry().getValue().updateMillis < minUpdateMillis) {
      totalsByCascadeId.pollFirstEntry();
    }
  }

  public long getWaitMillis(TransactionId cascadeId) {
    Total total = totalsByCascadeId.get(cascadeId);
    return total == null ? 0 : total.waitMillis;
  }

  /** Records that the cascade has waited for at least {@code waitMillis} in all. */
  public void recordWait(TransactionId cascadeId, long waitMillis) {
    long maxWaitMillis = Math.max(waitMillis, getWaitMillis(cascadeId));
    if (maxWaitMillis > 0) {
      totalsByCascadeId.putLast(cascadeId, new Total(maxWaitMillis, monotonicMillis.getAsLong()));
    }
  }
}
