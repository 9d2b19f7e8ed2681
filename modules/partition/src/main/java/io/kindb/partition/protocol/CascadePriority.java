package io.kindb.partition.protocol;

import io.kindb.runtime.WorkClass;
import io.kindb.runtime.WorkPriority;

/**
 * Derives the priority of cascade steps from their <i>width</i>: the estimated number of steps at
 * their depth. No node knows a cascade's size, so each level multiplies the width of its parents by
 * the fan-out that it has seen.
 */
public final class CascadePriority {
  /** A narrower level is foreground work. */
  public static final int MIN_LARGE_WIDTH = 1_024;

  private static final long DEADLINE_MILLIS_PER_STEP = 5;
  private static final long MAX_DEADLINE_MILLIS = 60_000;

  private CascadePriority() {}

  public static boolean isLarge(long width) {
    return width >= MIN_LARGE_WIDTH;
  }

  /** {@code startMillis} is the monotonic time of the delete. */
  public static WorkPriority computeLargePriority(int width, long startMillis) {
    long durationMillis = Math.min(MAX_DEADLINE_MILLIS, DEADLINE_MILLIS_PER_STEP * width);
    return new WorkPriority(WorkClass.CASCADE, startMillis, startMillis + durationMillis);
  }
}
