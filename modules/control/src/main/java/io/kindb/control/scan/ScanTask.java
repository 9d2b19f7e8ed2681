package io.kindb.control.scan;

import io.kindb.control.metadata.JobError;
import io.kindb.control.plan.Work;
import io.kindb.runtime.Service;
import io.kindb.runtime.codec.RecordCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks an event loop to advance {@code work} on some partitions for a short time.
 *
 * @param catalogVersion the version that is rolled out, and that tags every request
 * @param bufferBytes how much the task reads before it writes. The writes scatter over all
 *     partitions, so a larger buffer makes fewer and larger requests, but also a longer task.
 */
public record ScanTask(long catalogVersion, Work work, int bufferBytes, List<Cursor> cursors) {
  /** The shard selects the event loop. The call fails if the task was interrupted. */
  public static final Service<ScanTask, Result> SERVICE =
      new Service<>(43, RecordCodec.create(ScanTask.class), RecordCodec.create(Result.class));

  public static final int MIN_BUFFER_BYTES = 512 << 10;
  static final int MAX_BUFFER_BYTES = 32 << 20;
  private static final long TARGET_TASK_MILLIS = 4_000;

  /** Returns the buffer size after a task with {@code bufferBytes} that took {@code taskMillis}. */
  public static int computeNextBufferBytes(int bufferBytes, long taskMillis) {
    long scaledBytes =
        bufferBytes * TARGET_TASK_MILLIS / Math.max(taskMillis, TARGET_TASK_MILLIS / 8);
    return Math.clamp(scaledBytes, MIN_BUFFER_BYTES, MAX_BUFFER_BYTES);
  }

  /** The first key of a partition that has not been processed; empty for its start. */
  public record Cursor(int partitionId, byte[] startKey) {}

  /** The cursors of the unfinished partitions, or the reason why the change must be rolled back. */
  public record Result(List<Cursor> remainingCursors, @Nullable JobError error) {}
}
