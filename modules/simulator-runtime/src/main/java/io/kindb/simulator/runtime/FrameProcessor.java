package io.kindb.simulator.runtime;

/** The part of a machine that sends and receives frames, one at a time. */
final class FrameProcessor {
  private static final double SMOOTHING_NANOS = 20_000_000;

  /** Above this, the queue of frames itself causes most of the delay. */
  private static final double MAX_CONTENDED_UTILIZATION = 0.75;

  private long idleTimeNanos;
  private long lastFrameNanos;
  private double utilization;

  /** Returns the time at which one more frame has been processed. */
  long enqueueFrame(long nowNanos, long costNanos) {
    utilization *= StrictMath.exp((lastFrameNanos - nowNanos) / SMOOTHING_NANOS);
    utilization += costNanos / SMOOTHING_NANOS;
    lastFrameNanos = nowNanos;
    idleTimeNanos = Math.max(nowNanos, idleTimeNanos) + costNanos;
    return idleTimeNanos;
  }

  /** Returns the mean length of an M/M/1 queue with the recent utilization. */
  double getContentionFactor() {
    double contendedUtilization = Math.min(utilization, MAX_CONTENDED_UTILIZATION);
    return contendedUtilization / (1 - contendedUtilization);
  }
}
