package io.kindb.partition.protocol;

import io.kindb.catalog.RowProjection;
import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link PartitionRequest}. */
public sealed interface PartitionResponse {
  Done DONE = new Done();

  /** A participant's vote, or the outcome that has replaced it. */
  sealed interface Vote extends PartitionResponse {}

  /** Whether what the request waits for has happened. */
  sealed interface WaitResponse extends PartitionResponse {}

  /** The result or the refusal of a read. */
  sealed interface ReadResponse extends PartitionResponse {}

  /** What a read has found. */
  sealed interface ReadResult extends ReadResponse {}

  /** The result of a read by key. */
  sealed interface RowsResult extends ReadResult {}

  /** The result of a scan, with or without a projection. */
  sealed interface PageResult extends ReadResult {}

  /** A barrier on key ranges, or its refusal. */
  sealed interface OpeningResponse extends PartitionResponse {}

  /** A pin, or its refusal. */
  sealed interface PinResponse extends PartitionResponse {}

  /** Row locks, or their refusal. */
  sealed interface LockResponse extends PartitionResponse {}

  /** The results of cascade steps, or their refusal. */
  sealed interface StepResponse extends PartitionResponse {}

  /** The overlaps of finished steps, or a timeout. */
  sealed interface OverlapResponse extends PartitionResponse {}

  /** A replica's checksum, if it has that one. */
  sealed interface ChecksumResponse extends PartitionResponse {}

  /** Values of a sequence, or their refusal. */
  sealed interface AllocationResponse extends PartitionResponse {}

  /** Whether a sequence's counter was stored. */
  sealed interface SetValueResponse extends PartitionResponse {}

  /** {@link Done} or a {@link FenceRefusal}. */
  sealed interface MarkResponse extends PartitionResponse {}

  /** Entries of the change log, or their absence. */
  sealed interface LogResponse extends PartitionResponse {}

  /** Row changes from the change log, or their absence. */
  sealed interface ChangesResponse extends PartitionResponse {}

  /** The refusal of a request for its catalog version (I13). */
  sealed interface FenceRefusal
      extends MarkResponse,
          OpeningResponse,
          ReadResponse,
          LockResponse,
          StepResponse,
          AllocationResponse,
          SetValueResponse {}

  @Tag(1)
  record Done() implements MarkResponse, WaitResponse, SetValueResponse {}

  /** The node does not lead the partition, or stopped leading while the request was in progress. */
  @Tag(2)
  record NotLeader(int leaderNodeId) implements PartitionResponse {}

  /** The partition's leader lacks the request's catalog version and is fetching it. */
  @Tag(3)
  record PartitionBehind() implements FenceRefusal {}

  /**
   * The request depends on a relation in {@link Fence#incompleteIds}, named by {@code description}.
   */
  @Tag(81)
  @Since(4)
  record IncompleteRelation(String description) implements FenceRefusal {}

  /** The request's catalog version is below the fence. */
  @Tag(4)
  record SenderBehind(long minimumVersion) implements FenceRefusal {}

  /**
   * The statement must restart at {@code restartTimestamp} or later, keeping its observed clocks.
   */
  @Tag(5)
  record Uncertain(long restartTimestamp, long observedClock) implements ReadResponse {}

  /** The partition no longer has that timestamp, pin or checksum. */
  @Tag(6)
  record SnapshotUnavailable() implements ReadResponse, PinResponse, ChecksumResponse {}

  /**
   * Stored values in the order of the keys, null for an absent row. They end before the first row
   * that exceeds the request's {@code maxBytes}.
   *
   * @param tombstoneIndexes the indexes of the absent rows that now have a tombstone
   */
  @Tag(7)
  record Rows(
      long timestamp, long observedClock, List<byte @Nullable []> values, int[] tombstoneIndexes)
      implements RowsResult {
    public List<StoredRow> listRows() {
      var rows = new ArrayList<StoredRow>(values.size());
      values.forEach(value -> rows.add(new StoredRow(value, false)));
      for (int index : tombstoneIndexes) {
        rows.set(index, new StoredRow(null, true));
      }
      return rows;
    }
  }

  /**
   * A barrier is open on the requested ranges.
   *
   * @param token changes if the barrier expires, or is opened by another leader
   * @param participantIds those of the undecided commits that write its keys. {@code ANY_PARTITION}
   *     stands for those of a wide commit
   * @param pages for each scan of entries the first ones, also those of undecided commits
   */
  @Tag(74)
  @Since(7)
  record RangesOpened(long token, int[] participantIds, List<Page> pages)
      implements OpeningResponse {}

  /**
   * The read needs the disk, and too many others wait for it; the router sends it again. Or the
   * memory for paced steps is full.
   */
  @Tag(71)
  record Overloaded() implements ReadResponse, LockResponse, StepResponse {}

  /** The answer to the {@code BarrierProbe} of a 0.5.0 node. */
  @Tag(73)
  @Since(6)
  record BarrierDebt(long debtMillis) implements ReadResponse {}

  /** The first result of a read needs a {@code maxBytes} of at least {@code requiredBytes}. */
  @Tag(70)
  record TooLarge(int requiredBytes) implements RowsResult, PageResult {}

  /**
   * Keys in scan order. For {@code ScanRows}, {@code values} are their stored values. For {@code
   * ScanEntries} they are the rows of the entries, null if the row is absent or in another
   * partition; without {@code rowTableId} the list is empty. A row that exceeds the request's
   * {@code maxBytes} is null too.
   *
   * @param hasMore whether the range may have keys after the last one returned
   */
  @Tag(8)
  record Page(
      long timestamp,
      long observedClock,
      List<byte[]> keys,
      List<byte @Nullable []> values,
      boolean hasMore)
      implements PageResult {
    public long computeSizeBytes() {
      long byteCount = 0;
      for (int index = 0; index < keys.size(); index++) {
        byte[] value = index < values.size() ? values.get(index) : null;
        byteCount += keys.get(index).length + (value == null ? 0 : value.length);
      }
      return byteCount;
    }

    /**
     * Returns the first {@code keyCount} items, which must not be all. They are copied, since a
     * view would retain the other rows, which no reservation counts.
     */
    public Page getPrefix(int keyCount) {
      return new Page(
          timestamp,
          observedClock,
          new ArrayList<>(keys.subList(0, keyCount)),
          new ArrayList<>(values.subList(0, keyCount)),
          true);
    }

    public Page withoutValues() {
      return new Page(
          timestamp, observedClock, keys, Collections.nCopies(values.size(), null), hasMore);
    }

    /** Returns a page of at most one item: the last key, with the result for all the rows. */
    public Page projectRows(RowProjection projection) {
      if (keys.isEmpty()) {
        return this;
      }
      List<byte @Nullable []> result = List.of(projection.encodeRows(values));
      return new Page(timestamp, observedClock, List.of(keys.getLast()), result, hasMore);
    }
  }

  @Tag(9)
  record Pinned(int nodeId) implements PinResponse {}

  /** A durable yes vote. */
  @Tag(10)
  record Prepared(long voteTimestamp) implements Vote {}

  /** {@code mayCascade} is false if no deleted row of this partition has children to wait for. */
  @Tag(11)
  record Committed(long commitTimestamp, boolean mayCascade) implements Vote {}

  /** A no vote. {@code conditionIndex} is -1 unless a condition is the cause. */
  @Tag(12)
  record Aborted(AbortReason reason, int conditionIndex) implements Vote {}

  /** The id is below the watermark (I5). It is not executed now, but may have been earlier. */
  @Tag(13)
  record OutcomeUnknown() implements Vote {}

  /**
   * The results in the order of the requests.
   *
   * @param token stays the same for as long as the transaction loses no lock in this partition
   * @param waited whether the request was queued
   * @param blockedByMigration whether a block with a staged schema change held a conflicting lock
   */
  @Tag(14)
  record Locks(
      long token,
      List<LockResult> results,
      @Since(4) boolean waited,
      @Since(4) boolean blockedByMigration)
      implements LockResponse {
    public Locks(long token, List<LockResult> results) {
      this(token, results, false, false);
    }
  }

  /**
   * A transaction's locks in this partition.
   *
   * @param token 0 if the leader does not know the transaction
   * @param blockers the transactions that it waits for
   * @param blocksCascade whether a cascade step waits for it
   */
  @Tag(60)
  record LockStatus(long token, List<TransactionId> blockers, boolean blocksCascade)
      implements PartitionResponse {}

  @Tag(15)
  record TimedOut() implements WaitResponse, OverlapResponse, SetValueResponse {}

  /**
   * The results of steps, in their order.
   *
   * @param rowCount the rows that the finished steps and their descendants changed
   * @param overlaps the cascades that may have work below the rows of the {@code OVERLAPPED} steps
   * @param maxRowBytes the largest row of a step that {@code NEEDS_TRANSACTION}
   * @param failure the exception of a step that is {@code FAILED}
   */
  @Tag(16)
  record StepResults(
      List<StepStatus> statuses,
      long rowCount,
      List<CascadeAddress> overlaps,
      int maxRowBytes,
      @Nullable String failure)
      implements StepResponse {}

  /**
   * The overlaps of the tombstones that {@code AwaitSteps} found.
   *
   * @param spilledBatchCount the pending batches that this partition has ever had of the cascade
   */
  @Tag(50)
  record Overlaps(List<CascadeAddress> overlaps, @Since(4) long spilledBatchCount)
      implements OverlapResponse {}

  /** {@code cascadeTableId} is the table of a tombstone that the drain waits for, or 0. */
  @Tag(17)
  record FenceStatus(Fence fence, boolean drained, int cascadeTableId)
      implements PartitionResponse {}

  /** {@code entryKeys} is a sample of {@code entryCount} entries, and ends with the last one. */
  @Tag(66)
  @Since(4)
  record EntrySample(int entryCount, List<byte[]> entryKeys) implements PartitionResponse {}

  /**
   * The steps below the first {@code targetCount} targets of a request.
   *
   * @param nextTargets what remains to be counted below those targets
   */
  @Tag(68)
  @Since(5)
  record ChildCount(int targetCount, int stepCount, List<CountTarget> nextTargets)
      implements PartitionResponse {}

  @Tag(110)
  @Since(5)
  record ChildEntries(List<List<byte[]>> entryKeysByPrefix) implements PartitionResponse {}

  @Tag(18)
  record Tombstones(
      List<TombstoneStatus> roots,
      List<CascadeProgress> progress,
      @Since(5) List<TransactionId> cascadeIds)
      implements PartitionResponse {}

  /** Only the checksums of one {@code proposalId} describe the same log index. */
  @Tag(19)
  record Checksum(long value, @Since(5) long proposalId) implements ChecksumResponse {}

  /** The {@code count} values that follow {@code previous}. */
  @Tag(40)
  record SequenceValues(SequenceCounter previous, long count) implements AllocationResponse {}

  /** A lock on a sequence whose counter has {@code generation}. */
  @Tag(42)
  @Since(4)
  record SequenceLocked(long lockToken, long generation) implements PartitionResponse {}

  /** The holder can read from {@code timestamp}, or from any later one. */
  @Tag(90)
  @Since(5)
  record LogHeld(long timestamp) implements PartitionResponse {}

  /** The hold has been released, or has advanced past the requested timestamp (L4). */
  @Tag(91)
  @Since(5)
  record LogUnavailable() implements LogResponse, ChangesResponse {}

  /**
   * Consecutive entries of the change log.
   *
   * @param startOffset the size of all commands that the partition has logged before them
   */
  @Tag(92)
  @Since(5)
  record LogPage(long startOffset, List<LoggedEntry> entries, boolean hasMore)
      implements LogResponse {}

  /**
   * Every requested change up to {@code resolvedTimestamp}, by timestamp and transaction id. No
   * other change will ever commit in that interval.
   *
   * @param hasMore whether the size limit has ended the page
   */
  @Tag(93)
  @Since(5)
  record Changes(List<CommittedChange> changes, long resolvedTimestamp, boolean hasMore)
      implements ChangesResponse {}

  /**
   * The partition has all pages of the deletes whose ids are at least {@code startTimestamp}.
   *
   * @param omittedRoots one for each of {@code deletes} that lacks its roots
   */
  @Tag(100)
  @Since(5)
  record Deletes(
      long startTimestamp,
      List<DeleteSummary> deletes,
      boolean hasMore,
      @Since(6) List<OmittedRoots> omittedRoots)
      implements PartitionResponse {}

  record OmittedRoots(TransactionId deleteId, int rootCount) {}

  /** Has no page if the delete {@code isExpired}. */
  @Tag(101)
  @Since(5)
  record DeletePages(boolean isExpired, List<DeletePage> pages, boolean hasMore)
      implements PartitionResponse {}

  /** A running root, with the rows that its finished steps have changed under this leader. */
  record TombstoneStatus(Tombstone tombstone, long ageMillis, long rowCount) {}

  /**
   * A cascade's tombstones in one partition.
   *
   * @param rowCount the changed rows that the tombstones below the roots have not reported yet
   * @param failure the exception of a step that is being retried
   */
  record CascadeProgress(TransactionId cascadeId, long rowCount, @Nullable String failure) {
    public CascadeProgress merge(CascadeProgress other) {
      return new CascadeProgress(
          cascadeId, rowCount + other.rowCount, failure != null ? failure : other.failure);
    }
  }

  /** The result of one cascade step. */
  enum StepStatus {
    @Tag(0)
    DONE,
    /** The step has not been applied, and is to be sent again. */
    @Tag(1)
    PENDING,
    /** SET NULL adds index entries in other partitions; the sender must run a transaction. */
    @Tag(2)
    NEEDS_TRANSACTION,
    /** The evaluation threw an exception; the step is to be sent again later. */
    @Tag(3)
    FAILED,
    /** The step waits for its row's lock or descendants; it is to be repeated in a long poll. */
    @Tag(4)
    WAITING,
    /** The row is gone, but its descendants are gone only when the overlaps have finished. */
    @Tag(5)
    OVERLAPPED
  }
}
