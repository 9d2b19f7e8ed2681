package io.kindb.partition.read;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.state.SpillStore;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.MemoryReservation;
import io.kindb.storage.StorageSnapshot;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The tombstones of a {@link PinnedState}: those that were in the heap or in storage when it was
 * pinned, with the changes after its timestamp undone. All have the keys of {@link SpillStore}.
 */
public final class PinnedTombstones {
  private static final int OVERHEAD_BYTES_PER_TOMBSTONE = 80;

  private final byte[] prefix;

  /** Takes precedence over storage. An empty value stands for no tombstone. */
  private final NavigableMap<byte[], byte[]> heapValuesByKey = new TreeMap<>(Bytes.ORDER);

  private final StorageSnapshot storage;

  public PinnedTombstones(
      int partitionId,
      Collection<Tombstone> heapTombstones,
      StorageSnapshot storage,
      VersionHistory history,
      long timestamp) {
    this.storage = storage;
    prefix = SpillStore.createRowPrefix(partitionId);
    for (Tombstone tombstone : heapTombstones) {
      heapValuesByKey.put(
          SpillStore.createRowKey(tombstone.rowKey()), SpillStore.encodeTombstone(tombstone));
    }
    history
        .copyChangesAfter(timestamp)
        .subMap(prefix, Bytes.computePrefixEnd(prefix))
        .forEach((key, change) -> heapValuesByKey.put(key, change.previousValue));
  }

  /** Returns the before-image of a new tombstone. */
  public static byte[] createAbsentValue() {
    return new byte[0];
  }

  long estimateHeapBytes() {
    return heapValuesByKey.entrySet().stream()
        .mapToLong(
            entry -> OVERHEAD_BYTES_PER_TOMBSTONE + entry.getKey().length + entry.getValue().length)
        .sum();
  }

  /** Returns a page that, apart from its last value, needs no reservation. */
  PartitionResponse.Page readPage(PartitionRequest.ScanTombstones request) {
    byte[] startKey = Collections.max(List.of(prefix, request.startKey()), Bytes.ORDER);
    byte[] endKey = Bytes.computePrefixEnd(prefix);
    int limit = request.limit();
    var candidateKeys = new TreeSet<byte[]>(Bytes.ORDER);
    candidateKeys.addAll(storage.scanKeys(startKey, endKey, limit));
    heapValuesByKey.subMap(startKey, endKey).keySet().stream()
        .limit(limit)
        .forEach(candidateKeys::add);
    var keys = new ArrayList<byte[]>();
    var values = new ArrayList<byte @Nullable []>();
    long byteCount = 0;
    for (byte[] key : candidateKeys) {
      byte[] value = readValue(key);
      keys.add(key);
      values.add(value);
      byteCount += key.length + (value == null ? 0 : value.length);
      if (keys.size() == limit || byteCount >= MemoryReservation.UNRESERVED_BYTES) {
        return new PartitionResponse.Page(0, 0, keys, values, /* hasMore= */ true);
      }
    }
    return new PartitionResponse.Page(0, 0, keys, values, /* hasMore= */ false);
  }

  void close() {
    storage.close();
  }

  private byte @Nullable [] readValue(byte[] key) {
    byte[] heapValue = heapValuesByKey.get(key);
    if (heapValue == null) {
      return storage.get(key);
    }
    return heapValue.length == 0 ? null : heapValue;
  }
}
