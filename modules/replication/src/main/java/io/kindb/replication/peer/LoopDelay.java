package io.kindb.replication.peer;

/**
 * The mean time for which a task has lately waited on an event loop.
 *
 * @param starvedMicros the part of {@code totalMicros} that the loop's own work does not explain
 * @param isFullyBusy whether the loop has lately run nearly all the time
 */
record LoopDelay(long totalMicros, long starvedMicros, boolean isFullyBusy) {
  static final LoopDelay NONE = new LoopDelay(0, 0, false);

  LoopDelay mergeMaximum(LoopDelay other) {
    return new LoopDelay(
        Math.max(totalMicros, other.totalMicros),
        Math.max(starvedMicros, other.starvedMicros),
        isFullyBusy || other.isFullyBusy);
  }
}
