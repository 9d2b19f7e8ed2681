package io.kindb.partition.leader;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.TransactionId;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/** Tells the partitions of one event loop which outcomes they may forget (I5). */
public final class OutcomeHorizon {
  /** How long a gateway can repeat a request and still learn its outcome. */
  static final long RETENTION_MILLIS = 5_000;

  private record ClockSample(long monotonicMillis, long timestamp) {}

  private final ArrayDeque<ClockSample> samples = new ArrayDeque<>();
  private final Map<Integer, PartitionRequest.ResolvedRange> resolvedByOrigin = new HashMap<>();
  private long watermark;

  /**
   * Advances the watermark to the hybrid clock of {@link #RETENTION_MILLIS} ago. Subtracting from
   * the current clock instead would expire the requests in flight whenever some node's clock jumps.
   */
  public void sampleClock(long monotonicMillis, long timestamp) {
    samples.add(new ClockSample(monotonicMillis, timestamp));
    while (monotonicMillis - samples.getFirst().monotonicMillis >= RETENTION_MILLIS) {
      watermark = samples.remove().timestamp;
    }
  }

  long getWatermark() {
    return watermark;
  }

  void recordResolved(int origin, PartitionRequest.ResolvedRange range) {
    resolvedByOrigin.put(origin, range);
  }

  /** Returns whether the gateway has reported that all participants applied the outcome. */
  boolean isResolved(TransactionId id) {
    PartitionRequest.ResolvedRange range = resolvedByOrigin.get(id.origin());
    return range != null && range.start() <= id.timestamp() && id.timestamp() < range.end();
  }
}
