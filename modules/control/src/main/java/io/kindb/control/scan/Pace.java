package io.kindb.control.scan;

/**
 * How much work one event loop does at a time. The measurements are in journal/backfill.md.
 *
 * @param yielding whether clients are active, whose requests must not queue behind the work
 * @param bufferBytes how much a task reads before it writes. The writes scatter over all
 *     partitions, so a larger buffer makes fewer and larger requests, but also a longer task.
 */
public record Pace(boolean yielding, int bufferBytes) {
  private static final int MIN_BUFFER_BYTES = 512 << 10;
  private static final int MAX_BUFFER_BYTES = 32 << 20;
  private static final long TARGET_TASK_MILLIS = 4_000;

  public static final Pace INITIAL = new Pace(true, MIN_BUFFER_BYTES);

  /** Returns the pace of the task that follows one at this pace that took {@code taskMillis}. */
  public Pace computeNext(boolean nextYielding, long taskMillis) {
    long scaledBytes =
        bufferBytes * TARGET_TASK_MILLIS / Math.max(taskMillis, TARGET_TASK_MILLIS / 8);
    boolean slowingDown = nextYielding && !yielding;
    return new Pace(
        nextYielding,
        slowingDown
            ? MIN_BUFFER_BYTES
            : Math.clamp(scaledBytes, MIN_BUFFER_BYTES, MAX_BUFFER_BYTES));
  }
}
