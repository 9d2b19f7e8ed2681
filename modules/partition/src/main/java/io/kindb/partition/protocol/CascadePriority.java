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

  private static final long MAX_DEADLINE_MILLIS = 60_000;

  /** A level of this width has half of {@link #MAX_DEADLINE_MILLIS}. */
  private static final long HALF_DEADLINE_WIDTH = 12_000;

  private static final int WIDTH_PER_LINGER_MILLI = 4_000;
  private static final int MAX_LINGER_MILLIS = 50;

  private CascadePriority() {}

  /**
   * Returns how long the sender, and then the recipient, collects the steps of a level. It is
   * proportional to {@code width}, so the depth of a tree does not multiply it.
   */
  public static long computeLingerMillis(int width) {
    return Math.min(MAX_LINGER_MILLIS, width / WIDTH_PER_LINGER_MILLI);
  }

  public static boolean isLarge(long width) {
    return width >= MIN_LARGE_WIDTH;
  }

  /** Returns whether {@code priority} is that of a level below {@link #HALF_DEADLINE_WIDTH}. */
  public static boolean isUrgent(WorkPriority priority) {
    return priority.deadlineMillis() < priority.startMillis() + MAX_DEADLINE_MILLIS / 2;
  }

  /**
   * {@code startMillis} is the monotonic time of the delete. The deadline approaches its maximum
   * without reaching it, since levels at the maximum would run in the order of their arrival.
   */
  public static WorkPriority computeLargePriority(int width, long startMillis) {
    long durationMillis = MAX_DEADLINE_MILLIS * width / (width + HALF_DEADLINE_WIDTH);
    return new WorkPriority(WorkClass.CASCADE, startMillis, startMillis + durationMillis);
  }
}
