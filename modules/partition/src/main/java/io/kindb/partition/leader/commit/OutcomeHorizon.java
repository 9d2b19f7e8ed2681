package io.kindb.partition.leader.commit;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.TransactionId;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/** Tells the partitions of one event loop which outcomes they may forget (I5). */
public final class OutcomeHorizon {
  /**
   * How long after its start an attempt can still be executed, or its outcome be learned. A large
   * prepare on a slow link needs most of that.
   */
  private static final long MAX_RETENTION_MILLIS = 30_000;

  /**
   * The retention of a loop that has had more than {@link #MAX_RETAINED_ATTEMPT_COUNT} later
   * attempts.
   */
  static final long MIN_RETENTION_MILLIS = 5_000;

  private static final long MAX_RETAINED_ATTEMPT_COUNT = 50_000;

  /** Exceeds the longest retention, so that no outcome is left when its report is dropped. */
  private static final long REPORT_RETENTION_MILLIS = 2 * MAX_RETENTION_MILLIS;

  private record ClockSample(long monotonicMillis, long timestamp, long attemptCount) {}

  private final ArrayDeque<ClockSample> samples = new ArrayDeque<>();
  private final Map<Integer, PartitionRequest.ResolvedRange> resolvedByOrigin = new HashMap<>();
  private final long restartTimestamp;
  private long watermark;
  private long attemptCount;

  /** The last sample at which the reports of silent gateways were dropped. */
  private ClockSample reportCleanup = new ClockSample(Long.MIN_VALUE, 0, 0);

  /** {@code restartTimestamp} is that of this node's clock. */
  public OutcomeHorizon(long restartTimestamp) {
    this.restartTimestamp = restartTimestamp;
  }

  /**
   * Advances the watermark to the hybrid clock of one retention ago. Subtracting from the current
   * clock instead would expire the requests in flight whenever some node's clock jumps.
   */
  public void sampleClock(long monotonicMillis, long timestamp) {
    samples.add(new ClockSample(monotonicMillis, timestamp, attemptCount));
    if (monotonicMillis >= reportCleanup.monotonicMillis + REPORT_RETENTION_MILLIS) {
      resolvedByOrigin.values().removeIf(range -> range.end() < reportCleanup.timestamp);
      reportCleanup = samples.getLast();
    }
    while (isExpired(samples.getFirst(), monotonicMillis)) {
      watermark = samples.remove().timestamp;
    }
  }

  /** Counts an attempt that has ended. */
  void recordAttempt() {
    attemptCount++;
  }

  private boolean isExpired(ClockSample sample, long nowMillis) {
    boolean exceedsCount = attemptCount - sample.attemptCount > MAX_RETAINED_ATTEMPT_COUNT;
    return nowMillis - sample.monotonicMillis
        >= (exceedsCount ? MIN_RETENTION_MILLIS : MAX_RETENTION_MILLIS);
  }

  long getWatermark() {
    return watermark;
  }

  void recordResolved(int origin, PartitionRequest.ResolvedRange range) {
    resolvedByOrigin.put(origin, range);
  }

  /**
   * Returns whether the gateway has reported that all participants applied the outcome. No report
   * counts for an id from before this node's restart, which may have lost the evidence that the
   * gateway's disk and clock were rolled back.
   */
  boolean isResolved(TransactionId id) {
    PartitionRequest.ResolvedRange range = resolvedByOrigin.get(id.origin());
    return range != null
        && id.timestamp() > restartTimestamp
        && range.start() <= id.timestamp()
        && id.timestamp() < range.end();
  }
}
