package io.kindb.partition.read;

import io.kindb.partition.lock.PendingWrites;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.state.Effect.KeySpan;
import io.kindb.storage.StorageReader;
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

  /**
   * The rows and entries of a pin.
   *
   * @param changes the first change of each key after the pin's timestamp
   * @param overlayBytes the heap of {@code storage}
   */
  record Versions(
      StorageReader storage,
      NavigableMap<byte[], Change> changes,
      List<KeySpan> unreadableRanges,
      long overlayBytes,
      Runnable storageCloser) {}

  private static final int OVERHEAD_BYTES = 200;
  private static final long MAP_ENTRY_BYTES = 40;
  private static final PendingWrites NO_PENDING_WRITES = new PendingWrites();

  private final Versions versions;
  private final long timestamp;
  private final @Nullable PinnedTombstones tombstones;
  private final RelationCheck relationCheck;

  PinnedState(
      Versions versions,
      long timestamp,
      @Nullable PinnedTombstones tombstones,
      RelationCheck relationCheck) {
    this.versions = versions;
    this.timestamp = timestamp;
    this.tombstones = tombstones;
    this.relationCheck = relationCheck;
  }

  /** No write that voted by {@code timestamp} may be pending. */
  public static PinnedState createFromHistory(
      StorageSnapshot storage,
      VersionHistory history,
      long timestamp,
      @Nullable PinnedTombstones tombstones,
      RelationCheck relationCheck) {
    var versions =
        new Versions(
            storage,
            history.copyChangesAfter(timestamp),
            history.findUnreadableRanges(timestamp),
            /* overlayBytes= */ 0,
            storage::close);
    return new PinnedState(versions, timestamp, tombstones, relationCheck);
  }

  /** Counts a reference to each before-image, and returns the heap that nothing else retains. */
  long retainChanges() {
    return estimateOwnBytes() + Change.retainAll(versions.changes.values());
  }

  /** Reverts {@link #retainChanges}, and returns the heap that nothing else retains. */
  long releaseChanges() {
    return estimateOwnBytes() + Change.releaseAll(versions.changes.values());
  }

  private long estimateOwnBytes() {
    return OVERHEAD_BYTES
        + versions.changes.size() * MAP_ENTRY_BYTES
        + versions.overlayBytes
        + (tombstones == null ? 0 : tombstones.estimateHeapBytes());
  }

  /** Blocks. It may be called from any thread. */
  PartitionResponse answerRead(PartitionRequest.Read<?> request) {
    PartitionResponse refusal = relationCheck.findRefusal(request);
    if (refusal != null) {
      return refusal;
    }
    if (tombstones != null && request instanceof PartitionRequest.ScanTombstones scan) {
      return tombstones.readPage(scan);
    }
    var view =
        new SnapshotView(
            versions.storage, this, NO_PENDING_WRITES, timestamp, ReadTime.Snapshot.NO_UNCERTAINTY);
    PartitionResponse response = view.answerRead(request, _ -> false);
    return view.getOutcome() == SnapshotView.Outcome.VALID
        ? response
        : new PartitionResponse.SnapshotUnavailable();
  }

  @Override
  public NavigableMap<byte[], Change> getChangesAfter(long pinnedTimestamp) {
    return versions.changes;
  }

  @Override
  public List<KeySpan> findUnreadableRanges(long pinnedTimestamp) {
    return versions.unreadableRanges;
  }

  @Override
  public long findInsertVote(long commitTimestamp) {
    return InsertVotes.UNKNOWN;
  }

  void close() {
    versions.storageCloser.run();
    if (tombstones != null) {
      tombstones.close();
    }
  }
}
