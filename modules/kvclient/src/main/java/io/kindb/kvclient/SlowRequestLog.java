package io.kindb.kvclient;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.runtime.WorkClass;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs a sample of one event loop's slow requests, which shows whom slow statements awaited. */
final class SlowRequestLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlowRequestLog.class);

  /** Exceeds the long polls of statements. */
  private static final long MIN_DURATION_MILLIS = 1_000;

  private static final long MIN_INTERVAL_MILLIS = 500;

  private long nextLineMillis = Long.MIN_VALUE;

  /**
   * Records a request that has been answered or has timed out.
   *
   * @param nodeId that of its last call, or 0 if it was waiting for a leader
   */
  void recordRequest(
      PartitionRequest.Envelope envelope,
      int nodeId,
      int callCount,
      long startMillis,
      long lastCallMillis,
      long endMillis) {
    if (endMillis - startMillis >= MIN_DURATION_MILLIS
        && endMillis >= nextLineMillis
        && envelope.workClass() == WorkClass.FOREGROUND) {
      nextLineMillis = endMillis + MIN_INTERVAL_MILLIS;
      LOGGER.info(
          "slow request: durationMillis={} lastCallMillis={} callCount={} nodeId={} partitionId={} type={}",
          endMillis - startMillis,
          callCount == 0 ? 0 : endMillis - lastCallMillis,
          callCount,
          nodeId,
          envelope.partitionId(),
          envelope.request().getClass().getSimpleName());
    }
  }
}
