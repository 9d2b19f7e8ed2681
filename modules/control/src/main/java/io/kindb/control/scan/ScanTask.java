package io.kindb.control.scan;

import io.kindb.control.metadata.JobError;
import io.kindb.control.plan.Work;
import io.kindb.runtime.RecordCodec;
import io.kindb.runtime.Service;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks an event loop to advance {@code work} on some partitions for a short time.
 *
 * @param catalogVersion the version that is rolled out, and that tags every request
 */
public record ScanTask(long catalogVersion, Work work, Pace pace, List<Cursor> cursors) {
  /** The shard selects the event loop. The call fails if the task was interrupted. */
  public static final Service<ScanTask, Result> SERVICE =
      new Service<>(43, RecordCodec.create(ScanTask.class), RecordCodec.create(Result.class));

  /** The first key of a partition that has not been processed; empty for its start. */
  public record Cursor(int partitionId, byte[] startKey) {}

  /**
   * The cursors of the unfinished partitions, or the reason why the change must be rolled back.
   *
   * @param foregroundActive whether the event loop also served clients or cascades meanwhile
   */
  public record Result(
      List<Cursor> remainingCursors, boolean foregroundActive, @Nullable JobError error) {}
}
