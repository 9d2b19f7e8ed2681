package io.kindb.partition.read;

import io.kindb.partition.lock.PendingWrites;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.storage.StorageSnapshot;
import java.util.NavigableMap;

/**
 * A partition's state at one timestamp. It outlives the leadership and the replica that pinned it.
 */
public final class PinnedState {
  private static final PendingWrites NO_PENDING_WRITES = new PendingWrites();

  private final StorageSnapshot storage;
  private final NavigableMap<byte[], Change> changes;

  private final long timestamp;

  /** No write that voted by {@code timestamp} may be pending. */
  public PinnedState(StorageSnapshot storage, VersionHistory history, long timestamp) {

    this.storage = storage;
    this.timestamp = timestamp;
    changes = history.copyChangesAfter(timestamp);
  }

  PartitionResponse answerRead(PartitionRequest.Read request) {
    var view = new SnapshotView(storage, changes, NO_PENDING_WRITES, timestamp, timestamp);
    return switch (request) {
      case PartitionRequest.GetRows get -> view.getRows(get.keys(), _ -> false);
      case PartitionRequest.ScanRows scan -> view.scanRows(scan);
      case PartitionRequest.ProjectRows scan -> view.projectRows(scan);
      case PartitionRequest.ScanEntries scan -> view.scanEntries(scan);
    };
  }

  void close() {
    storage.close();
  }
}
