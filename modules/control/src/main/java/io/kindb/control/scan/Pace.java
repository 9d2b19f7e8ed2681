package io.kindb.control.scan;

/** How much work one event loop has in progress. The measurements are in journal/backfill.md. */
public enum Pace {
  /** While clients are active: their requests find about a millisecond of work queued ahead. */
  YIELDING(128, 1 << 20),
  /** In an otherwise idle cluster. */
  FULL_SPEED(4_096, 4 << 20);

  final int keysInProgress;
  final int bufferBytes;

  Pace(int keysInProgress, int bufferBytes) {
    this.keysInProgress = keysInProgress;
    this.bufferBytes = bufferBytes;
  }
}
