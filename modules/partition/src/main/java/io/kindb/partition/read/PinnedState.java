package io.kindb.partition.read;

import io.kindb.partition.lock.PendingWrites;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.state.Effect.KeySpan;
import io.kindb.storage.StorageSnapshot;
import java.util.List;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * A partition's state at one timestamp. It outlives the leadership and the replica that pinned it.
 */
public final class PinnedState implements ChangeSource {
  /** Refuses the reads of incomplete relations. Thread-safe. */
  public interface RelationCheck {
    @Nullable PartitionResponse findRefusal(PartitionRequest.Read<?> read);
  }

  private static final int OVERHEAD_BYTES = 200;
  private static final long MAP_ENTRY_BYTES = 40;
  private static final PendingWrites NO_PENDING_WRITES = new PendingWrites();

  private final StorageSnapshot storage;
  private final NavigableMap<byte[], Change> changes;

  private final List<KeySpan> unreadableRanges;
  private final long timestamp;
  private final @Nullable PinnedTombstones tombstones;
  private final RelationCheck relationCheck;

  /** No write that voted by {@code timestamp} may be pending. */
  public PinnedState(
      StorageSnapshot storage,
      VersionHistory history,
      long timestamp,
      @Nullable PinnedTombstones tombstones,
      RelationCheck relationCheck) {
    this.relationCheck = relationCheck;
    this.tombstones = tombstones;
    this.storage = storage;
    this.timestamp = timestamp;
    changes = history.copyChangesAfter(timestamp);
    unreadableRanges = history.findUnreadableRanges(timestamp);
  }

  /** Counts a reference to each before-image, and returns the heap that no other pin retains. */
  long retainChanges() {
    changes.values().forEach(change -> change.pinCount++);
    return estimateUnsharedBytes();
  }

  /** Reverts {@link #retainChanges}, and returns the heap that no other pin retains. */
  long releaseChanges() {
    long byteCount = estimateUnsharedBytes();
    changes.values().forEach(change -> change.pinCount--);
    return byteCount;
  }

  private long estimateUnsharedBytes() {
    long byteCount = OVERHEAD_BYTES + changes.size() * MAP_ENTRY_BYTES;
    byteCount += tombstones == null ? 0 : tombstones.estimateHeapBytes();
    for (Change change : changes.values()) {
      if (change.pinCount == 1) {
        byteCount += HistoryBudget.OVERHEAD_BYTES + change.key.length + change.previousValue.length;
      }
    }
    return byteCount;
  }

  /** Blocks. It may be called from any thread. */
  PartitionResponse answerRead(PartitionRequest.Read<?> request) {
    PartitionResponse refusal = relationCheck.findRefusal(request);
    if (refusal != null) {
      return refusal;
    }
    if (tombstones != null && request instanceof PartitionRequest.ScanTombstones scan) {
      return tombstones.readPage(scan, storage, changes);
    }
    var view =
        new SnapshotView(
            storage, this, NO_PENDING_WRITES, timestamp, ReadTime.Snapshot.NO_UNCERTAINTY);
    PartitionResponse response = view.answerRead(request, _ -> false);
    return view.getOutcome() == SnapshotView.Outcome.VALID
        ? response
        : new PartitionResponse.SnapshotUnavailable();
  }

  @Override
  public NavigableMap<byte[], Change> getChangesAfter(long pinnedTimestamp) {
    return changes;
  }

  @Override
  public List<KeySpan> findUnreadableRanges(long pinnedTimestamp) {
    return unreadableRanges;
  }

  @Override
  public long findInsertVote(long commitTimestamp) {
    return InsertVotes.UNKNOWN;
  }

  void close() {
    storage.close();
  }
}
