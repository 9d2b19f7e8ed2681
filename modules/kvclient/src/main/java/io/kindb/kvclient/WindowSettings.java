package io.kindb.kvclient;

import io.kindb.runtime.WorkClass;

/**
 * The limits of a {@link BackgroundDispatcher}. See journal/design/background-window.md.
 *
 * @param targetDelayMillis the allowed delay beyond the one that is no sign of queueing
 * @param baseDelayFactor the multiple of the base delay that is allowed whatever the target, which
 *     alone would be negligible on a slow network
 * @param maxBurstCount limits the bursts in the window, whatever their delay
 * @param minLimit the cost that may be in flight whatever the delay, and at the start
 */
record WindowSettings(
    long targetDelayMillis, double baseDelayFactor, int maxBurstCount, int minLimit) {
  /** With a single burst in flight, one slow node would delay the batches to all others. */
  static final WindowSettings STEP_BATCHES = new WindowSettings(2, 2, Integer.MAX_VALUE, 1_024);

  /** The slowest loop decides a level's duration, and its steps are few. */
  static final WindowSettings PACED_STEPS = new WindowSettings(2, 2, Integer.MAX_VALUE, 1_024);

  /** One burst. */
  private static final int MIN_LIMIT = 256;

  /** A client waits for a cascade, so it may double the latency of the others. */
  private static final WindowSettings CASCADE =
      new WindowSettings(2, 2, Integer.MAX_VALUE, MIN_LIMIT);

  private static final WindowSettings BACKFILL =
      new WindowSettings(5, 1, Integer.MAX_VALUE, MIN_LIMIT);

  /**
   * A cleanup is answered with its partition's next log entry, which can take a whole tick. That
   * hides all but severe queueing, so the number of its bursts is limited too.
   */
  private static final WindowSettings CLEANUP = new WindowSettings(250, 1, 6, MIN_LIMIT);

  static WindowSettings forClass(WorkClass workClass) {
    return switch (workClass) {
      case CASCADE -> CASCADE;
      case BACKFILL -> BACKFILL;
      case CLEANUP -> CLEANUP;
      case FOREGROUND, AUDIT, MOVE -> throw new AssertionError(workClass + " has no window");
    };
  }
}
