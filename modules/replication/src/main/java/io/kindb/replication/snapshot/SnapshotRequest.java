package io.kindb.replication.snapshot;

import io.kindb.replication.raft.EntryId;
import io.kindb.runtime.Service;
import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import io.kindb.runtime.codec.RecordCodec;
import java.util.List;

/** The steps of one transfer, in order. The response is false if the transfer is not to go on. */
public sealed interface SnapshotRequest {
  Service<SnapshotRequest, Boolean> SERVICE =
      new Service<>(
          4, RecordCodec.create(SnapshotRequest.class), RecordCodec.create(Boolean.class));

  /** Returns a random number that also names the recipient's file. */
  long transferId();

  /**
   * A recipient that has {@code compactedId} can catch up from the sender's log, and declines.
   *
   * @param estimatedBytes the disk space of the sender's replica, or 0 if it is unknown
   */
  @Tag(1)
  record Offer(
      long transferId,
      int groupId,
      EntryId compactedId,
      @Since(5) List<EntryId> termStarts,
      @Since(6) long estimatedBytes)
      implements SnapshotRequest {}

  /** {@code bytes} is a chunk in the format of {@link SnapshotChunks}, or a fragment of one. */
  @Tag(2)
  record Chunk(long transferId, long offset, byte[] bytes, @Since(4) boolean isFragment)
      implements SnapshotRequest {}

  @Tag(3)
  record Finish(long transferId, long sizeBytes, SnapshotHeader header)
      implements SnapshotRequest {}
}
