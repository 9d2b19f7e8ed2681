package io.kindb.partition.protocol;

import io.kindb.catalog.Keys;
import io.kindb.catalog.RowProjection;
import io.kindb.catalog.Sequence;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Deferrable;
import io.kindb.runtime.Service;
import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import io.kindb.runtime.WorkClass;
import io.kindb.runtime.codec.RecordCodec;
import java.util.List;
import java.util.SortedSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A request to a partition. Any request for a leader may also get {@code NotLeader}, which the
 * router handles.
 *
 * @param <R> the responses that its sender has to handle
 */
public sealed interface PartitionRequest<R extends PartitionResponse> {
  /** The service that carries requests. Its shard is the partition id. */
  Service<Envelope, PartitionResponse> SERVICE =
      new Service<>(
          20, RecordCodec.create(Envelope.class), RecordCodec.create(PartitionResponse.class));

  /** A request with its destination. */
  record Envelope(int partitionId, PartitionRequest<?> request, WorkClass workClass)
      implements Deferrable {
    public Envelope(int partitionId, PartitionRequest<?> request) {
      this(partitionId, request, WorkClass.FOREGROUND);
    }

    @Override
    public boolean isDeferrable() {
      return (request instanceof Resolve resolve && resolve.isDeferrable())
          || (workClass == WorkClass.CASCADE
              && request instanceof ApplySteps steps
              && steps.longPoll()
              && !steps.paced());
    }
  }

  /** Returns how much longer than a usual long poll the leader may hold the request. */
  default long getExtraWaitMillis() {
    return 0;
  }

  /**
   * A read of rows or entries. Its {@code maxBytes} bounds the values of the response, so that the
   * sender can reserve their memory first.
   *
   * @param <T> its result, unless it is refused
   */
  sealed interface Read<T extends PartitionResponse.ReadResult>
      extends PartitionRequest<PartitionResponse.ReadResponse> {
    /**
     * The {@code maxBytes} for a sender that accepts every row. A page still ends at about 1 MB.
     */
    int ANY_SIZE = Integer.MAX_VALUE;

    FenceTag tag();

    ReadTime time();

    /** Returns the most keys that the request reads. */
    int limit();

    /** Returns {@code result}, which a partition has sent for this read, with its declared type. */
    @SuppressWarnings("unchecked")
    default T narrowResult(PartitionResponse.ReadResult result) {
      return (T) result;
    }

    /** Returns a key of each relation whose rows or entries the request reads. */
    default Stream<byte[]> streamKeys() {
      return switch (this) {
        case GetRows get -> get.keys().stream();
        case ScanRows scan -> Stream.of(scan.startKey());
        case ScanEntries scan -> Stream.of(scan.startKey());
        case ProjectRows projection -> projection.scan().streamKeys();
        case ScanTombstones _ -> Stream.empty();
      };
    }
  }

  /** A read of a range of keys, which yields {@code Page}. */
  sealed interface Scan extends Read<PartitionResponse.Page> {
    byte[] startKey();

    byte[] endKey();

    boolean descending();

    /** Returns the same scan in another partition, and with another limit. */
    Scan withPartition(int partitionId, int newLimit);
  }

  /**
   * Reads rows by key. With no keys, it only confirms the catalog version. Yields {@code Rows} for
   * the first keys whose rows fit, or {@code TooLarge}.
   */
  @Tag(1)
  record GetRows(FenceTag tag, ReadTime time, List<byte[]> keys, int maxBytes)
      implements Read<PartitionResponse.RowsResult> {
    public GetRows(FenceTag tag, ReadTime time, List<byte[]> keys) {
      this(tag, time, keys, ANY_SIZE);
    }

    @Override
    public int limit() {
      return keys.size();
    }
  }

  /**
   * Reads up to {@code limit} rows of {@code [startKey, endKey)}. Yields {@code Page}, which has
   * only keys if the first row does not fit.
   */
  @Tag(2)
  record ScanRows(
      FenceTag tag,
      ReadTime time,
      byte[] startKey,
      byte[] endKey,
      boolean descending,
      int limit,
      int maxBytes)
      implements Scan {
    public ScanRows(
        FenceTag tag,
        ReadTime time,
        byte[] startKey,
        byte[] endKey,
        boolean descending,
        int limit) {
      this(tag, time, startKey, endKey, descending, limit, ANY_SIZE);
    }

    @Override
    public Scan withPartition(int partitionId, int newLimit) {
      return new ScanRows(
          tag,
          time,
          Keys.replacePartition(startKey, partitionId),
          Keys.replacePartition(endKey, partitionId),
          descending,
          newLimit,
          maxBytes);
    }
  }

  /**
   * Reads the rows that {@code scan} does. Yields a {@code Page} of at most one item: the last key
   * that was read, with the result of {@code projection} for all the rows. Its {@code maxBytes}
   * bounds that result; if one row exceeds it, the response is {@code TooLarge}.
   */
  @Tag(30)
  record ProjectRows(ScanRows scan, RowProjection projection)
      implements Read<PartitionResponse.PageResult> {
    @Override
    public FenceTag tag() {
      return scan.tag();
    }

    @Override
    public ReadTime time() {
      return scan.time();
    }

    @Override
    public int limit() {
      return scan.limit();
    }
  }

  /**
   * Reads up to {@code limit} index entries. The result includes every entry that is valid at the
   * read time, and possibly others, so each must be confirmed at its row. Yields {@code Page}.
   *
   * @param rowTableId the indexed table, to also read the rows that are in this partition; or 0
   * @param rowRecipient gets the other rows through {@link ForwardedRead}s; or null
   */
  @Tag(3)
  record ScanEntries(
      FenceTag tag,
      ReadTime time,
      byte[] startKey,
      byte[] endKey,
      boolean descending,
      int limit,
      int rowTableId,
      int maxBytes,
      @Since(5) ForwardedRead.@Nullable Recipient rowRecipient)
      implements Scan {
    public ScanEntries(
        FenceTag tag,
        ReadTime time,
        byte[] startKey,
        byte[] endKey,
        boolean descending,
        int limit,
        int rowTableId,
        int maxBytes) {
      this(tag, time, startKey, endKey, descending, limit, rowTableId, maxBytes, null);
    }

    public ScanEntries(
        FenceTag tag,
        ReadTime time,
        byte[] startKey,
        byte[] endKey,
        boolean descending,
        int limit,
        int rowTableId) {
      this(tag, time, startKey, endKey, descending, limit, rowTableId, ANY_SIZE);
    }

    public ScanEntries withRowRecipient(ForwardedRead.Recipient recipient) {
      return new ScanEntries(
          tag, time, startKey, endKey, descending, limit, rowTableId, maxBytes, recipient);
    }

    @Override
    public Scan withPartition(int partitionId, int newLimit) {
      return new ScanEntries(
          tag,
          time,
          Keys.replacePartition(startKey, partitionId),
          Keys.replacePartition(endKey, partitionId),
          descending,
          newLimit,
          rowTableId,
          maxBytes);
    }
  }

  /**
   * Keeps the state at {@code timestamp}, which must follow every commit that the reader needs,
   * until {@code Unpin} or until no request has used {@code pinId} on the partition's event loop
   * for a minute. {@code pinId} is random and may be used for many partitions.
   *
   * @param includesTombstones whether the pin serves {@code ScanTombstones}
   */
  @Tag(4)
  record Pin(long pinId, long timestamp, @Since(4) boolean includesTombstones)
      implements PartitionRequest<PartitionResponse.PinResponse> {
    public Pin(long pinId, long timestamp) {
      this(pinId, timestamp, /* includesTombstones= */ false);
    }
  }

  /**
   * Reads up to {@code limit} tombstones of a pin that includes them. Yields a {@code Page} with
   * values in {@code SpillStore}'s format, which are null for the keys to skip.
   */
  @Tag(31)
  @Since(4)
  record ScanTombstones(FenceTag tag, ReadTime time, byte[] startKey, int limit)
      implements Read<PartitionResponse.Page> {}

  /**
   * Opens the barrier {@code id} on keys of this partition, or adds them to it. Later commits of
   * those keys wait for {@link ReadTime.CloseRanges}, for at most {@code timeoutMillis}.
   *
   * @param scans as in {@link RangeBarrierRequest}
   */
  @Tag(32)
  @Since(7)
  record OpenRanges(TransactionId id, long timeoutMillis, List<byte[]> rowKeys, List<Scan> scans)
      implements PartitionRequest<PartitionResponse.OpeningResponse> {}

  /** Sent to the node that holds the pin. */
  @Tag(5)
  record Unpin(long pinId) implements PartitionRequest<PartitionResponse.Done> {}

  /**
   * Asks for a vote. With one participant, a yes vote is the commit. Yields {@code Prepared},
   * {@code Committed}, {@code Aborted} or {@code OutcomeUnknown}; all but the last are replicated
   * first.
   *
   * @param age the id that all attempts of the transaction share, for wait-die and row locks
   * @param lockToken the token of the row locks that {@code age} must still hold here, or 0. A
   *     commit releases them.
   * @param resolved lets the partition forget outcomes without asking the other participants
   * @param awaitsCascade whether {@code Committed} may wait up to {@link #MAX_CASCADE_WAIT_MILLIS}
   *     for the commit's cascade, which saves an {@code AwaitRows}
   * @param hasCascadePermit whether the gateway has waited for a permit for a large cascade
   * @param deletingPartitionCount the participants that delete rows, and so share the steps that
   *     need no permit; 0 if this one deletes none
   * @param deleteIntent null unless the writes include those of a delete that can be undone
   * @param events this partition's part of them, for the change log
   * @param transferMillis the time that a slow link needs for the rows of all participants. The
   *     repetition of this request, and the recovery of a prepared attempt, wait that much longer
   * @param scope that of the writes of all participants
   */
  @Tag(6)
  record Prepare(
      TransactionId id,
      TransactionId age,
      long lockToken,
      FenceTag tag,
      int[] participantIds,
      List<Condition> conditions,
      List<Write> writes,
      ResolvedRange resolved,
      boolean awaitsCascade,
      @Since(4) boolean hasCascadePermit,
      @Since(4) int deletingPartitionCount,
      @Since(5) @Nullable DeleteIntent deleteIntent,
      @Since(6) List<RowEvent> events,
      @Since(6) int transferMillis,
      @Since(7) @Nullable TableScope scope)
      implements PartitionRequest<PartitionResponse.Vote> {
    /** A later response would count as lost on a relayed call. */
    public static final long MAX_CASCADE_WAIT_MILLIS = 80;

    @Override
    public long getExtraWaitMillis() {
      return transferMillis;
    }
  }

  /**
   * States that every participant has acknowledged {@code Resolve} for each committed
   * multi-partition transaction of the sender's origin whose id timestamp is in {@code [start,
   * end)}.
   */
  record ResolvedRange(long start, long end) {}

  /**
   * Delivers an outcome: the greatest vote timestamp, or {@link #ABORT} if a participant answered
   * {@code Aborted}. Yields {@code Done} when it is durable.
   *
   * @param isDeferrable whether the request may wait for another frame
   */
  @Tag(7)
  record Resolve(TransactionId id, long commitTimestamp, boolean isDeferrable)
      implements PartitionRequest<PartitionResponse.Done> {
    public static final long ABORT = 0;

    public Resolve(TransactionId id, long commitTimestamp) {
      this(id, commitTimestamp, /* isDeferrable= */ false);
    }
  }

  /** Yields this partition's vote as {@code Prepare} does. If it has not voted, it votes no. */
  @Tag(8)
  record RecoverVote(TransactionId id) implements PartitionRequest<PartitionResponse.Vote> {}

  /**
   * Takes row locks, and reads their rows. The locks are in the leader's memory until their
   * transaction ends. The request can be repeated.
   *
   * @param waitMillis 0, or for a single lock how long the response may wait for it. A lock that is
   *     still {@code BUSY} then keeps its position in the queue.
   * @param probes whether the locks are only tested. A free one is then {@code LOCKED}, but not
   *     held.
   * @param followedTerm the term that the replica on the owner's node followed at the request, or 0
   * @param stagesSchema whether the owner is a block with a staged schema change
   */
  @Tag(9)
  record AcquireLocks(
      FenceTag tag,
      TransactionId owner,
      List<LockRequest> locks,
      long waitMillis,
      boolean probes,
      long followedTerm,
      @Since(4) boolean stagesSchema)
      implements PartitionRequest<PartitionResponse.LockResponse> {}

  /** Releases the held and queued locks whose numbers are in {@code [startNumber, endNumber)}. */
  @Tag(10)
  record ReleaseLocks(TransactionId owner, long startNumber, long endNumber)
      implements PartitionRequest<PartitionResponse.Done> {
    public static final long END_OF_TRANSACTION = Long.MAX_VALUE;
  }

  /** Asks for the token and the blockers of {@code owner}. */
  @Tag(60)
  record DescribeLocks(TransactionId owner)
      implements PartitionRequest<PartitionResponse.LockStatus> {}

  /**
   * Waits until the rows {@code keys} have no prepared write and no tombstone (or, with {@code
   * childrenOnly}, none that is incomplete). Yields {@code Done} or {@code TimedOut}.
   */
  @Tag(11)
  record AwaitRows(List<byte[]> keys, boolean childrenOnly, long timeoutMillis)
      implements PartitionRequest<PartitionResponse.WaitResponse> {}

  /**
   * Deletes or nulls each row that still holds its entry (I8).
   *
   * @param width the estimated number of steps at {@code depth}, in the whole cluster
   * @param tombstoneWidth the estimated number of those steps that can create a tombstone
   * @param longPoll whether the response waits for the steps that are {@code WAITING}
   * @param lockWaitMillis the total time for which the cascade has waited for row locks so far
   * @param paced whether no window of the sender covers the steps. The recipient then collects and
   *     paces them, or responds with {@code Overloaded}
   */
  @Tag(12)
  record ApplySteps(
      long catalogVersion,
      CascadeAddress cascade,
      int depth,
      StepList steps,
      int width,
      int tombstoneWidth,
      boolean longPoll,
      @Since(4) long lockWaitMillis,
      @Since(6) boolean paced)
      implements PartitionRequest<PartitionResponse.StepResponse> {
    private static final long WAIT_MILLIS_PER_DEPTH = 4;
    private static final long MAX_EXTRA_WAIT_MILLIS = 20_000;

    /** Every level of a chain has an open request, so deep ones are repeated less often. */
    @Override
    public long getExtraWaitMillis() {
      return longPoll && depth < Tombstone.DETACHED_DEPTH
          ? Math.min(MAX_EXTRA_WAIT_MILLIS, WAIT_MILLIS_PER_DEPTH * depth)
          : 0;
    }
  }

  /**
   * Waits until the roots and spilled tombstones of {@code cascadeId} in this partition have
   * finished their steps. Yields {@code Overlaps} or {@code TimedOut}.
   *
   * @param atAllParticipants whether this partition is the primary, and also asks the others
   * @param atAllPartitions whether it asks every partition until none has such steps left
   */
  @Tag(51)
  record AwaitSteps(
      TransactionId cascadeId,
      boolean atAllParticipants,
      long timeoutMillis,
      @Since(4) boolean atAllPartitions)
      implements PartitionRequest<PartitionResponse.OverlapResponse> {}

  /** Removes entries that their rows are known not to hold any more. */
  @Tag(13)
  record RemoveEntries(List<byte[]> entryKeys)
      implements PartitionRequest<PartitionResponse.Done> {}

  /**
   * Advances the fence, then waits up to {@code drainTimeoutMillis} for the prepared transactions
   * below {@code minTransactionVersion}, and the earlier cascades that it affects.
   *
   * @param previousNextId the {@code nextId} of the catalog before the installed version, which
   *     bounds the relations that the partition can have missed; or 0 to check for none
   */
  @Tag(14)
  record AdvanceFence(Fence fence, long drainTimeoutMillis, @Since(4) int previousNextId)
      implements PartitionRequest<PartitionResponse.FenceStatus> {
    public AdvanceFence(Fence fence, long drainTimeoutMillis) {
      this(fence, drainTimeoutMillis, 0);
    }
  }

  /** Deletes the data of tables, indexes or sequences that no live version has. */
  @Tag(15)
  record DropRelations(int[] relationIds) implements PartitionRequest<PartitionResponse.Done> {}

  /**
   * Marks the later changes of a table in {@code markerRelationId}, until that relation is dropped
   * or another is named. Each write that was decided before the request has its marker afterwards.
   */
  @Tag(120)
  @Since(5)
  record MarkChanges(FenceTag tag, int tableId, int markerRelationId)
      implements PartitionRequest<PartitionResponse.MarkResponse> {}

  /** Lists the running roots, and the progress below them. */
  @Tag(16)
  record ListTombstones() implements PartitionRequest<PartitionResponse.Tombstones> {}

  /**
   * Changes the lease of the transaction {@code age} on one of the cluster's {@code permitCount}
   * permits for large cascades. Yields {@code Done} if it then holds one, or else {@code TimedOut}.
   *
   * @param holderId a partition with roots of the cascade, or {@link #GATEWAY_HOLDER_ID}. The
   *     permit is free once all its holders have released it
   * @param stepCount the permit's weight, or 0 if the sender does not know it
   */
  @Tag(61)
  @Since(4)
  record UpdateCascadePermit(
      TransactionId age, int holderId, Action action, int permitCount, @Since(5) int stepCount)
      implements PartitionRequest<PartitionResponse.WaitResponse> {
    /** The partition whose leader grants the permits. */
    public static final int PARTITION_ID = 1;

    public static final int GATEWAY_HOLDER_ID = 0;

    /** The weight of a whole permit, at which the count of a cascade's steps ends. */
    public static final int MAX_STEP_COUNT = 32_768;

    /** A renewal always succeeds, since its cascade may be running. */
    public enum Action {
      @Tag(1)
      ACQUIRE,
      @Tag(2)
      RENEW,
      @Tag(3)
      RELEASE
    }
  }

  /**
   * Asks a holder of the permit of {@code age} that has stopped renewing it. Yields {@code Done} if
   * no vote or root of the partition needs that permit, or else {@code TimedOut}.
   */
  @Tag(67)
  @Since(4)
  record ConfirmPermitRelease(TransactionId age)
      implements PartitionRequest<PartitionResponse.WaitResponse> {}

  /**
   * Counts about {@code limit} steps below the first {@code targets}. It waits for no lock, and
   * checks neither the fence nor the leadership.
   *
   * @param listsLeafPartitions whether the partitions of childless rows become targets too
   */
  @Tag(68)
  @Since(5)
  record CountChildren(List<CountTarget> targets, int limit, boolean listsLeafPartitions)
      implements PartitionRequest<PartitionResponse.ChildCount> {}

  /**
   * Lists the applied and the prepared entries under each of {@code prefixes}, without confirming
   * the leader. It stops at the prefix with which they reach {@code limit}, and omits that one.
   */
  @Tag(110)
  @Since(5)
  record ListChildEntries(List<byte[]> prefixes, int limit)
      implements PartitionRequest<PartitionResponse.ChildEntries> {}

  /**
   * Counts up to {@code limit} entries in {@code [startKey, endKey)}. Only a node that lacks
   * cluster version 5 sends it.
   */
  @Tag(66)
  @Since(4)
  record SampleEntries(byte[] startKey, byte[] endKey, int limit, int sampleSize)
      implements PartitionRequest<PartitionResponse.EntrySample> {
    /** Returns the sample of {@code keys}, which is smaller if they are long. */
    public List<byte[]> selectKeys(List<byte[]> keys) {
      long fittingCount =
          (long) sampleSize
              * Keys.MAX_SHORT_KEY_LENGTH
              * keys.size()
              / Math.max(1, Bytes.sumLengths(keys));
      int count = Math.min(keys.size(), Math.clamp(fittingCount, 1, sampleSize));
      return IntStream.rangeClosed(1, count)
          .mapToObj(number -> keys.get(number * keys.size() / count - 1))
          .toList();
    }
  }

  /**
   * Makes every replica hash its state at one log index. {@code checksumId} is a hybrid timestamp
   * that follows the start of every replica's node.
   */
  @Tag(17)
  record ComputeChecksum(long checksumId) implements PartitionRequest<PartitionResponse.Done> {}

  /**
   * Sent to each replica. Yields {@code Checksum}, or {@code SnapshotUnavailable} if the replica
   * has not applied that {@code ComputeChecksum}.
   */
  @Tag(18)
  record GetChecksum(long checksumId)
      implements PartitionRequest<PartitionResponse.ChecksumResponse> {}

  /**
   * Allocates up to {@code count} values, or only reads with 0. Yields {@code SequenceValues}, or
   * {@code SenderBehind} if a version after {@code catalogVersion} lacks the sequence, or a value
   * is beyond its newer or pending bounds. If {@code fenced}, the fence must also accept that
   * version (I13).
   */
  @Tag(40)
  record AllocateSequenceValues(
      Sequence sequence, long catalogVersion, long count, @Since(4) boolean fenced)
      implements PartitionRequest<PartitionResponse.AllocationResponse> {}

  /**
   * Stores {@code counter} if its generation is the next one. Yields {@code Done}, or {@code
   * SenderBehind} as above.
   *
   * @param lockToken 0, or the token of a {@link LockSequence}, whose lock the request releases. If
   *     that lock has ended before the counter is stored, the response is {@code TimedOut}
   */
  @Tag(41)
  record SetSequenceValue(
      Sequence sequence, long catalogVersion, SequenceCounter counter, @Since(4) long lockToken)
      implements PartitionRequest<PartitionResponse.SetValueResponse> {
    public SetSequenceValue(Sequence sequence, long catalogVersion, SequenceCounter counter) {
      this(sequence, catalogVersion, counter, 0);
    }
  }

  /**
   * Makes the other requests that read, advance or lock {@code sequence} wait for this lock, which
   * ends after {@code timeoutMillis} or with the leadership.
   *
   * @param requestId a random number, so that a duplicate does not wait for its own lock
   */
  @Tag(42)
  @Since(4)
  record LockSequence(Sequence sequence, long requestId, long timeoutMillis)
      implements PartitionRequest<PartitionResponse.SequenceLocked> {}

  /** Releases the lock of a {@link LockSequence}, unless it has ended. */
  @Tag(43)
  @Since(4)
  record UnlockSequence(int sequenceId, long lockToken)
      implements PartitionRequest<PartitionResponse.Done> {}

  /**
   * Makes the partition keep a change log for {@code holderId}, unless it does already. The id of a
   * released hold cannot be used again.
   *
   * @param needsRows whether the holder sends {@link ReadChanges}, which needs before-images
   */
  @Tag(90)
  @Since(5)
  record AcquireLogHold(long holderId, boolean needsRows)
      implements PartitionRequest<PartitionResponse.LogHeld> {}

  /** Lets the partition trim the entries up to {@code timestamp}, which it does in large steps. */
  @Tag(91)
  @Since(5)
  record AdvanceLogHold(long holderId, long timestamp)
      implements PartitionRequest<PartitionResponse.Done> {}

  @Tag(92)
  @Since(5)
  record ReleaseLogHold(long holderId) implements PartitionRequest<PartitionResponse.Done> {}

  /**
   * Closes {@code endTimestamp} (L2), and reads about {@code maxBytes} of the entries in {@code
   * (afterTimestamp, endTimestamp]}. The sender's clock must have passed {@code endTimestamp}.
   *
   * @param maxHeldBytes if it is positive and the hold covers more, so that one entry may be that
   *     large, the page has no entries but {@code hasMore}
   */
  @Tag(93)
  @Since(5)
  record ReadLog(
      long holderId,
      long afterTimestamp,
      long endTimestamp,
      int maxBytes,
      @Since(6) long maxHeldBytes)
      implements PartitionRequest<PartitionResponse.LogResponse> {
    public ReadLog(long holderId, long afterTimestamp, long endTimestamp, int maxBytes) {
      this(holderId, afterTimestamp, endTimestamp, maxBytes, 0);
    }
  }

  /**
   * Reads about {@code maxBytes} of the row changes that have committed after {@code
   * afterTimestamp}.
   *
   * @param maxEntryBytes unless 0, the page ends before the changes that may need a larger log
   *     entry. It then has more, and may be resolved only up to {@code afterTimestamp}
   */
  @Tag(94)
  @Since(5)
  record ReadChanges(long holderId, long afterTimestamp, int maxBytes, @Since(6) int maxEntryBytes)
      implements PartitionRequest<PartitionResponse.ChangesResponse> {
    public ReadChanges(long holderId, long afterTimestamp, int maxBytes) {
      this(holderId, afterTimestamp, maxBytes, 0);
    }
  }

  /**
   * Summarizes the retained deletes up to {@code maxId}, from the newest. The response ends after
   * about {@code maxBytes}, and has at least one.
   *
   * @param limitsRoots whether a summary has no roots if those alone exceed {@code maxBytes}
   * @param minRowCount if positive, no summary has roots, and those with fewer rows are omitted,
   *     except for the last one of a response that has more
   */
  @Tag(100)
  @Since(5)
  record ListDeletes(
      TransactionId maxId, int maxBytes, @Since(6) boolean limitsRoots, @Since(6) long minRowCount)
      implements PartitionRequest<PartitionResponse.Deletes> {
    public ListDeletes(TransactionId maxId, int maxBytes, boolean limitsRoots) {
      this(maxId, maxBytes, limitsRoots, 0);
    }
  }

  /**
   * Reads about {@code maxBytes} of the pages of a delete after {@code afterPageId}. It omits those
   * that have no row of {@code tableIds} or, if that is empty, no reference.
   */
  @Tag(101)
  @Since(5)
  record ReadDeletePages(
      TransactionId deleteId, long afterPageId, SortedSet<Integer> tableIds, int maxBytes)
      implements PartitionRequest<PartitionResponse.DeletePages> {}
}
