package io.kindb.backup.protocol;

import io.kindb.backup.archive.ArchiveIndex;
import io.kindb.backup.archive.LogInterval;
import io.kindb.runtime.Service;
import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import io.kindb.runtime.codec.RecordCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request to loop 0 of a node. Each may be repeated, and may yield {@code Failed} or {@code
 * Pending}.
 */
public sealed interface BackupRequest {
  Service<BackupRequest, BackupResponse> SERVICE =
      new Service<>(
          61, RecordCodec.create(BackupRequest.class), RecordCodec.create(BackupResponse.class));

  /** An operator's request, which any member passes to the coordinator. Yields {@code Status}. */
  sealed interface Command extends BackupRequest {}

  /**
   * Work that can outlast a call. The sender repeats it for as long as it yields {@code Pending}.
   */
  sealed interface Task extends BackupRequest {
    /** Returns a random number that identifies the repetitions. */
    long taskId();

    /** Returns the URL of the backup that the task reads or writes. */
    String url();
  }

  /**
   * Starts a backup, or changes the retention of the one that runs to {@code url}.
   *
   * @param isForced whether the operator declares this cluster to be the backup's owner
   */
  @Tag(1)
  record Start(String url, long retentionSeconds, @Since(6) boolean isForced) implements Command {
    /** Keeps the retention of the backup at the URL. Needs cluster version 6. */
    public static final long STORED_RETENTION = 0;

    /** The retention of a new backup whose request has {@link #STORED_RETENTION}. */
    public static final long DEFAULT_RETENTION_SECONDS = 7 * 86_400;

    public Start(String url, long retentionSeconds) {
      this(url, retentionSeconds, false);
    }
  }

  /** Ends the backup once every write before this request is restorable. */
  @Tag(2)
  record Stop() implements Command {}

  @Tag(3)
  record GetStatus() implements Command {}

  /**
   * A {@link Command} for a metadata voter. Yields {@code NotLeader} unless that node coordinates.
   */
  @Tag(4)
  record Forward(BackupRequest command) implements BackupRequest {}

  /** Ends the backup at once, and releases the log that is not archived. */
  @Tag(5)
  @Since(6)
  record ForceStop() implements Command {}

  /** Lets the backup continue, unless its {@link Stop} has completed. */
  @Tag(6)
  @Since(6)
  record CancelStop() implements Command {}

  /** Yields {@code ClockReading}. */
  @Tag(7)
  @Since(6)
  record ReadClock() implements BackupRequest {}

  /** Raises the node's ownership to {@code ownership}. Yields {@code MergedOwnership}. */
  @Tag(8)
  @Since(6)
  record MergeOwnership(Ownership ownership) implements BackupRequest {}

  /** The backup that a task writes to. {@code chainId} is its holder id in the change logs. */
  record Destination(String url, long clusterId, long chainId) {}

  /** Copies a partition. Yields {@code Uploaded}, or {@code NotLeader}. */
  @Tag(10)
  record UploadBase(long taskId, Destination destination, long baseId, int partitionId)
      implements Task {
    @Override
    public String url() {
      return destination.url();
    }
  }

  /** Archives the entries of a range of partitions. Yields {@code Uploaded}, or {@code LogLost}. */
  @Tag(11)
  record UploadLog(
      long taskId,
      Destination destination,
      LogInterval interval,
      int firstPartitionId,
      int lastPartitionId)
      implements Task {
    @Override
    public String url() {
      return destination.url();
    }
  }

  /**
   * Forms a cluster as {@code kindb init} does, with the state at {@code point}. Yields {@code
   * Restored}.
   *
   * @param replicaCount null for that of the backup's cluster
   */
  @Tag(20)
  record Restore(
      long taskId,
      String url,
      ArchiveIndex.RestorePoint point,
      @Nullable Integer replicaCount,
      int minimumNodeCount)
      implements Task {}

  /**
   * Replaces the storage of a node without a cluster by its replicas in a restored one. Yields
   * {@code Loaded}.
   *
   * @param attemptTimestamp orders the restores of one founder
   * @param metadataState the serialized state of the metadata group, if the node is one of its
   *     voters
   */
  @Tag(21)
  record Load(
      long taskId,
      long attemptTimestamp,
      long clusterId,
      String url,
      ArchiveIndex.RestorePoint point,
      List<Integer> partitionIds,
      byte @Nullable [] metadataState)
      implements Task {}
}
