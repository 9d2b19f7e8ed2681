package io.kindb.partition.leader.commit;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.TransactionId;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/** Tells the partitions of one event loop which outcomes they may forget (I5). */
public final class OutcomeHorizon {
  /** How long a gateway can repeat a request and still learn its outcome. */
  static final long RETENTION_MILLIS = 5_000;

  /** The retention of an overloaded loop, whose requests take longer to arrive and to commit. */
  private static final long EXTENDED_RETENTION_MILLIS = 30_000;

  /** An attempt of this age, at its arrival or its end, shows an overload. */
  private static final long LATE_ATTEMPT_MILLIS = 2_000;

  /** Bounds the memory of the extended retention. */
  private static final long MAX_EXTENDED_ATTEMPT_COUNT = 50_000;

  /** Exceeds the longest retention, so that no outcome is left when its report is dropped. */
  private static final long REPORT_RETENTION_MILLIS = 2 * EXTENDED_RETENTION_MILLIS;

  private record ClockSample(long monotonicMillis, long timestamp, long attemptCount) {}

  private final ArrayDeque<ClockSample> samples = new ArrayDeque<>();
  private final Map<Integer, PartitionRequest.ResolvedRange> resolvedByOrigin = new HashMap<>();
  private final long restartTimestamp;
  private long watermark;
  private long attemptCount;

  /** The last sample at which the reports of silent gateways were dropped. */
  private ClockSample reportCleanup = new ClockSample(Long.MIN_VALUE, 0, 0);

  /** The hybrid clock of {@link #LATE_ATTEMPT_MILLIS} ago. */
  private long lateTimestamp;

  private long extensionEndMillis = Long.MIN_VALUE;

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
    for (ClockSample sample : samples.reversed()) {
      if (monotonicMillis - sample.monotonicMillis >= LATE_ATTEMPT_MILLIS) {
        lateTimestamp = sample.timestamp;
        break;
      }
    }
  }

  /** Counts an attempt that has ended, and extends the retention if it is late. */
  void recordAttempt(TransactionId id) {
    attemptCount++;
    recordRequest(id);
  }

  /** Extends the retention if a request for the attempt {@code id} is late. */
  public void recordRequest(TransactionId id) {
    if (id.timestamp() < lateTimestamp) {
      extensionEndMillis = samples.getLast().monotonicMillis + EXTENDED_RETENTION_MILLIS;
    }
  }

  private boolean isExpired(ClockSample sample, long nowMillis) {
    boolean isExtended =
        nowMillis < extensionEndMillis
            && attemptCount - sample.attemptCount <= MAX_EXTENDED_ATTEMPT_COUNT;
    return nowMillis - sample.monotonicMillis
        >= (isExtended ? EXTENDED_RETENTION_MILLIS : RETENTION_MILLIS);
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
