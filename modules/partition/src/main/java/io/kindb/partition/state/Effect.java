package io.kindb.partition.state;

import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.Fence;
import io.kindb.partition.protocol.HeldLocks;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A change in the log of a partition: the result of a request that the leader has evaluated. */
public sealed interface Effect {
  /** Commits a transaction that has no other participant. */
  @Tag(1)
  record Commit(TransactionId id, long timestamp, Mutation mutation) implements Effect {}

  /** Votes yes. The record stays in the state, with its locks, until it is resolved. */
  @Tag(2)
  record Prepare(
      TransactionId id,
      TransactionId age,
      long catalogVersion,
      long voteTimestamp,
      int[] participantIds,
      PreparedContent content)
      implements Effect {}

  /** Records an outcome, and applies it if the transaction is prepared. An abort is a no vote. */
  @Tag(3)
  record Resolve(TransactionId id, long commitTimestamp) implements Effect {}

  /**
   * Applies cascade steps or a sequence's counter, which are idempotent and need no outcome record.
   *
   * @param cascadeId the delete that has caused the steps, or null for a counter
   * @param removedRanges rows and entries that are removed after {@code mutation}
   */
  @Tag(4)
  record Mutate(
      long timestamp,
      Mutation mutation,
      @Since(5) @Nullable TransactionId cascadeId,
      @Since(5) List<KeySpan> removedRanges)
      implements Effect {
    public Mutate(long timestamp, Mutation mutation) {
      this(timestamp, mutation, null, List.of());
    }
  }

  /**
   * Collects garbage: tombstones, stale entries and dropped relations. A key of another partition
   * is queued as a stale entry. Before cluster version 5, {@code ranges} also removed subtrees.
   */
  @Tag(5)
  record Cleanup(List<byte[]> tombstoneKeys, List<byte[]> keys, List<KeySpan> ranges)
      implements Effect {
    public static Cleanup createEmpty() {
      return new Cleanup(new ArrayList<>(0), new ArrayList<>(0), new ArrayList<>(0));
    }

    public boolean isEmpty() {
      return tombstoneKeys.isEmpty() && keys.isEmpty() && ranges.isEmpty();
    }
  }

  /** The keys in {@code [startKey, endKey)}. */
  record KeySpan(byte[] startKey, byte[] endKey) {
    public boolean containsKey(byte[] key) {
      return Bytes.ORDER.compare(startKey, key) <= 0 && Bytes.ORDER.compare(key, endKey) < 0;
    }

    public boolean overlaps(byte[] otherStartKey, byte[] otherEndKey) {
      return Bytes.ORDER.compare(otherStartKey, endKey) < 0
          && Bytes.ORDER.compare(startKey, otherEndKey) < 0;
    }
  }

  /** Drops the first {@code count} stale entries, which their partitions have removed. */
  @Tag(6)
  record ForgetStaleEntries(int count) implements Effect {}

  @Tag(7)
  record AdvanceFence(Fence fence) implements Effect {}

  /**
   * Raises the watermark and forgets the outcomes below it, among the first {@code examinedCount},
   * except those at the ascending {@code retainedIndexes}.
   */
  @Tag(8)
  record ForgetOutcomes(long watermark, int examinedCount, int[] retainedIndexes)
      implements Effect {}

  /** {@code proposalId} distinguishes the entries of a repeated request, or is 0. */
  @Tag(9)
  record ComputeChecksum(long checksumId, @Since(2) int formatVersion, @Since(5) long proposalId)
      implements Effect {}

  /**
   * Passes the row locks of a leader that transfers leadership to the next one, which clears them
   * from the state before it answers for any lock.
   */
  @Tag(10)
  @Since(2)
  record HandOverLocks(List<HeldLocks> holders) implements Effect {}

  /**
   * Stores tombstones of one cascade as the next batch of one of its queues, and removes them from
   * the heap.
   *
   * @param stepsDone selects the finished queue instead of the pending one
   * @param overlaps the cascades that their steps have met
   */
  @Tag(20)
  @Since(4)
  record SpillTombstones(
      List<Tombstone> tombstones, boolean stepsDone, List<CascadeAddress> overlaps)
      implements Effect {}

  /**
   * Drops the batches below {@code endNumber} from a queue, and removes the tombstones of {@code
   * removedRowKeys}. The same log entry has added the others to the finished queue.
   */
  @Tag(21)
  @Since(4)
  record DequeueTombstones(
      TransactionId cascadeId, boolean stepsDone, long endNumber, List<byte[]> removedRowKeys)
      implements Effect {}

  /** Drops the {@link SpilledCascade} of a complete cascade, if its queues are empty. */
  @Tag(22)
  @Since(4)
  record ForgetSpilledCascade(TransactionId cascadeId) implements Effect {}

  /**
   * Passes the before-images and barriers of a leader that transfers leadership at {@code
   * timestamp}. They cover exactly the preceding effects, so any later effect invalidates them. The
   * state does not change.
   */
  @Tag(30)
  @Since(5)
  record HandOverHistory(
      long timestamp, HistoryImage history, List<ReplacedRows> preparedRows, Barriers barriers)
      implements Effect {}

  /** Is first in an entry, and gives it its timestamp in the {@link ChangeLog}. */
  @Tag(PartitionFormat.STAMP_TAG)
  @Since(5)
  record Stamp(long timestamp) implements Effect {}

  /** Starts a hold on the {@link ChangeLog} after this entry, unless {@code holderId} has one. */
  @Tag(41)
  @Since(5)
  record AcquireLogHold(long holderId, boolean needsRows) implements Effect {}

  /** Moves an existing hold forward, and trims the entries that no hold needs. */
  @Tag(42)
  @Since(5)
  record AdvanceLogHold(long holderId, long timestamp, long offset) implements Effect {}

  @Tag(43)
  @Since(5)
  record ReleaseLogHold(long holderId) implements Effect {}

  /** Enables, trims or {@linkplain DeleteLog#DISABLED disables} the {@link DeleteLog}. */
  @Tag(50)
  @Since(5)
  record MoveDeleteLogStart(long timestamp) implements Effect {}

  /** Stores a page of a subtree before its removal, which has the page that validates it. */
  @Tag(51)
  @Since(5)
  record StageDeletePage(DeleteLog.EncodedPage page) implements Effect {}

  /** Puts the {@link ChangeMarkers} of the later changes of a table into another relation. */
  @Tag(60)
  @Since(5)
  record MarkChanges(int tableId, int markerRelationId) implements Effect {
    public static final int STOP = 0;
  }

  /** The open barriers of snapshots. No barrier with an id above {@code watermark} has expired. */
  record Barriers(long watermark, List<ReadTime.OpenBarrier> openBarriers) {}

  /** The stored values of all existing rows that the prepared transaction {@code id} writes. */
  record ReplacedRows(TransactionId id, List<byte[]> keys, List<byte[]> values) {}
}
