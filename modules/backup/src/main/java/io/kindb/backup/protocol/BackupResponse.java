package io.kindb.backup.protocol;

import io.kindb.backup.archive.DataObject;
import io.kindb.backup.archive.RestorableRange;
import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link BackupRequest}. */
public sealed interface BackupResponse {
  /** The request is to be sent again. */
  @Tag(1)
  record Pending() implements BackupResponse {}

  @Tag(2)
  record Failed(String message) implements BackupResponse {}

  @Tag(3)
  record NotLeader() implements BackupResponse {}

  /**
   * The cluster's last backup.
   *
   * @param url null if it has never had one
   * @param ranges what the destination is known to hold, oldest first
   * @param isRangeOpen whether the last range is still being extended
   * @param problem why the latest writes or some times are not restorable, or null
   * @param isAdvancing whether the backup is known to make progress in spite of {@code problem}
   * @param isStopping whether a {@code Stop} is waiting
   * @param retentionSeconds 0 if the cluster cannot report it
   */
  @Tag(4)
  record Status(
      @Nullable String url,
      boolean isRunning,
      List<RestorableRange> ranges,
      boolean isRangeOpen,
      @Nullable String problem,
      @Since(6) boolean isAdvancing,
      @Since(6) boolean isStopping,
      @Since(6) long retentionSeconds)
      implements BackupResponse {
    public static final Status NONE =
        new Status(null, false, List.of(), false, null, false, false, 0);
  }

  @Tag(5)
  @Since(6)
  record ClockReading(long wallClockMicros) implements BackupResponse {}

  @Tag(6)
  @Since(6)
  record MergedOwnership(Ownership ownership) implements BackupResponse {}

  /** For a log, the offsets are the sums over the partitions at both ends of the interval. */
  @Tag(10)
  record Uploaded(List<DataObject> objects, long startOffset, long endOffset)
      implements BackupResponse {}

  /** A partition no longer has the requested entries (L4). */
  @Tag(11)
  record LogLost(int partitionId) implements BackupResponse {}

  @Tag(20)
  record Restored(int nodeCount) implements BackupResponse {}

  @Tag(21)
  record Loaded() implements BackupResponse {}
}
