package io.kindb.replication.peer;

/**
 * The mean time for which a task has lately waited on an event loop.
 *
 * @param starvedMicros the part of {@code totalMicros} that the loop's own work does not explain
 * @param isFullyBusy whether the loop has lately run nearly all the time
 * @param readMicros the time for which the loop's reads now wait for the disk
 */
record LoopDelay(long totalMicros, long starvedMicros, boolean isFullyBusy, long readMicros) {
  static final LoopDelay NONE = new LoopDelay(0, 0, false, 0);

  LoopDelay mergeMaximum(LoopDelay other) {
    return new LoopDelay(
        Math.max(totalMicros, other.totalMicros),
        Math.max(starvedMicros, other.starvedMicros),
        isFullyBusy || other.isFullyBusy,
        Math.max(readMicros, other.readMicros));
  }
}
