package io.kindb.partition.read;

import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.Effect.KeySpan;
import io.kindb.partition.state.HistoryImage.BulkRemoval;
import io.kindb.runtime.Bytes;
import io.kindb.storage.StorageSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A storage snapshot from which a partition can be pinned at the timestamps in {@code
 * [startTimestamp, endTimestamp)}, after its {@link VersionHistory} has lost them.
 *
 * <p>Invariant: a change after {@code startTimestamp} that the snapshot contains has its
 * before-image in {@code changes}, and a change before {@code endTimestamp} that it lacks is added
 * to {@code lateChanges} when it is applied.
 */
final class RetainedState {
  private static final int OVERHEAD_BYTES = 500;

  private record LateChange(
      long timestamp, List<Write> writes, List<KeySpan> ranges, long sizeBytes) {}

  final long startTimestamp;
  final long endTimestamp;

  /** The tick of the {@link HistoryBudget} at which the retention period began. */
  long tick;

  private final StorageSnapshot storage;
  private final PinnedState.RelationCheck relationCheck;
  private final List<Change> changes;
  private final List<BulkRemoval> bulkRemovals;
  private final List<LateChange> lateChanges = new ArrayList<>(0);

  /** One for the {@link StateRetainer}, and one for each pin. */
  private int referenceCount = 1;

  /** No later vote may precede {@code endTimestamp}. */
  RetainedState(
      StorageSnapshot storage,
      PinnedState.RelationCheck relationCheck,
      VersionHistory history,
      long startTimestamp,
      long endTimestamp) {
    this.storage = storage;
    this.relationCheck = relationCheck;
    this.startTimestamp = startTimestamp;
    this.endTimestamp = endTimestamp;
    changes = history.listChangesAfter(startTimestamp);
    bulkRemovals = history.listBulkRemovalsAfter(startTimestamp);
  }

  boolean coversTimestamp(long timestamp) {
    return startTimestamp <= timestamp && timestamp < endTimestamp;
  }

  /** Counts a reference to each before-image, and returns the heap that nothing else retains. */
  long retainChanges() {
    return OVERHEAD_BYTES + Change.retainAll(changes);
  }

  /** Returns the heap that the change adds. */
  long addLateChange(long timestamp, List<Write> writes, List<KeySpan> ranges) {
    // A reader that sees a removed entry rejects it at its row.
    List<Write> visibleWrites =
        writes.stream().filter(write -> !(write instanceof Write.RemoveEntry)).toList();
    long sizeBytes = 0;
    for (Write write : visibleWrites) {
      sizeBytes += HistoryBudget.OVERHEAD_BYTES + write.key().length;
      sizeBytes += write instanceof Write.PutRow put ? put.payload().length : 0;
    }
    lateChanges.add(new LateChange(timestamp, visibleWrites, ranges, sizeBytes));
    return sizeBytes;
  }

  /** No write that voted by {@code timestamp} may be pending. */
  PinnedState createPin(long timestamp, @Nullable PinnedTombstones tombstones) {
    var reader = new OverlayReader(storage);
    long overlayBytes = 0;
    for (LateChange change : lateChanges) {
      if (change.timestamp <= timestamp) {
        reader.applyChange(change.timestamp, change.writes, change.ranges);
        overlayBytes += change.sizeBytes;
      }
    }
    var firstChanges = new TreeMap<byte[], Change>(Bytes.ORDER);
    for (Change change : changes) {
      if (change.commitTimestamp > timestamp) {
        firstChanges.merge(
            change.key,
            change,
            (first, other) -> other.commitTimestamp < first.commitTimestamp ? other : first);
      }
    }
    referenceCount++;
    return new PinnedState(
        new PinnedState.Versions(
            reader,
            firstChanges,
            VersionHistory.listRangesAfter(bulkRemovals, timestamp),
            overlayBytes,
            this::releaseStorage),
        timestamp,
        tombstones,
        relationCheck);
  }

  /** Ends the retention, and returns the heap that is released. Its pins stay readable. */
  long close() {
    long byteCount = OVERHEAD_BYTES + Change.releaseAll(changes);
    byteCount += lateChanges.stream().mapToLong(LateChange::sizeBytes).sum();
    changes.clear();
    lateChanges.clear();
    releaseStorage();
    return byteCount;
  }

  private void releaseStorage() {
    if (--referenceCount == 0) {
      storage.close();
    }
  }
}
