package io.kindb.partition.read;

import io.kindb.partition.lock.PendingWrites;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.state.KeyMap;
import io.kindb.storage.StorageSnapshot;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableMap;

/**
 * A partition's state at one timestamp. It outlives the leadership and the replica that pinned it.
 */
public final class PinnedState {
  private static final PendingWrites NO_PENDING_WRITES = new PendingWrites();

  private final StorageSnapshot storage;
  private final NavigableMap<byte[], Change> changes;
  private final Map<byte[], Tombstone> tombstones = KeyMap.createMap();
  private final long timestamp;

  /** No write that voted by {@code timestamp} may be pending. */
  public PinnedState(
      StorageSnapshot storage,
      VersionHistory history,
      Collection<Tombstone> liveTombstones,
      long timestamp) {
    this.storage = storage;
    this.timestamp = timestamp;
    changes = history.copyChangesAfter(timestamp);
    liveTombstones.forEach(tombstone -> tombstones.put(tombstone.rowKey(), tombstone));
    history
        .listTombstonesRemovedAfter(timestamp)
        .reversed()
        .forEach(tombstone -> tombstones.put(tombstone.rowKey(), tombstone));
  }

  PartitionResponse answerRead(PartitionRequest.Read request) {
    var view = new SnapshotView(storage, changes, NO_PENDING_WRITES, timestamp, timestamp);
    return switch (request) {
      case PartitionRequest.GetRows get -> view.getRows(get.keys(), tombstones::containsKey);
      case PartitionRequest.ScanRows scan -> view.scanRows(scan);
      case PartitionRequest.ScanEntries scan -> view.scanEntries(scan);
    };
  }

  PartitionResponse listTombstones() {
    return new PartitionResponse.Tombstones(
        tombstones.values().stream()
            .map(tombstone -> new PartitionResponse.TombstoneStatus(tombstone, 0))
            .toList());
  }

  void close() {
    storage.close();
  }
}
