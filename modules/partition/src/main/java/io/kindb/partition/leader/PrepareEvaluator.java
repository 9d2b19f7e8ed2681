package io.kindb.partition.leader;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Keys;
import io.kindb.catalog.RowCodec;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.leader.CascadeExecutor.Estimate;
import io.kindb.partition.leader.CascadePermits.AdmissionResult;
import io.kindb.partition.lock.LockOwner;
import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.ParticipantLists;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.Mutation;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.NonBlockingReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the conditions of a prepare that holds its locks, and turns its writes into a mutation.
 */
final class PrepareEvaluator {
  /** Not a vote: the evaluation is to be repeated after {@link PendingMutation#awaitMemory}. */
  static final PartitionResponse.Aborted NEEDS_MEMORY =
      new PartitionResponse.Aborted(AbortReason.OVERLOADED, -1);

  private static final int MIN_BULK_CONDITION_COUNT = 16;
  private static final int MAX_BULK_CONDITION_COUNT = 1_024;

  private final Leadership leadership;
  private final CatalogFence fence;
  private final RowPatcher patcher = new RowPatcher();

  PrepareEvaluator(Leadership leadership, CatalogFence fence) {
    this.leadership = leadership;
    this.fence = fence;
  }

  /**
   * Returns the no vote, {@link #NEEDS_MEMORY}, or null after filling in {@code pending}. The
   * result is void if {@code pending} has misses or is suspended.
   */
  PartitionResponse.@Nullable Aborted evaluatePrepare(
      PartitionRequest.Prepare request, PendingMutation pending) {
    PartitionResponse refusal =
        fence.findWriteRefusal(
            request.tag(),
            () ->
                Stream.concat(
                    request.conditions().stream().map(Condition::key),
                    request.writes().stream().map(Write::key)));
    if (refusal instanceof PartitionResponse.IncompleteRelation) {
      return new PartitionResponse.Aborted(AbortReason.INCOMPLETE_RELATION, -1);
    }
    Schema schema = leadership.context.schemas().findSchema(request.tag().version());
    if (refusal != null || schema == null) {
      boolean behind = refusal instanceof PartitionResponse.PartitionBehind;
      return new PartitionResponse.Aborted(
          behind ? AbortReason.PARTITION_BEHIND : AbortReason.SENDER_BEHIND, -1);
    }
    if (!leadership.closedPrefixes.isEmpty()
        && request.conditions().stream().map(Condition::key).anyMatch(leadership::isClosed)) {
      return new PartitionResponse.Aborted(AbortReason.LOCK_CONFLICT, -1);
    }

    List<Condition> conditions = List.copyOf(request.conditions());
    boolean commitsAlone = request.participantIds().length == 1;
    for (int index = 0; index < conditions.size(); ) {
      for (byte[] storedValue :
          readConditionRows(conditions.subList(index, conditions.size()), pending.getReader())) {
        AbortReason reason = findViolation(conditions.get(index), schema, storedValue, pending);
        // After a miss, the remaining conditions are read only to collect theirs.
        if (reason != null && !pending.hasMisses()) {
          return new PartitionResponse.Aborted(reason, index);
        }
        index++;
      }
    }
    if (pending.hasMisses()) {
      return null;
    }
    // The memory of a prepared transaction is the PreparedBudget's, since it may not wait.
    return commitsAlone && !tryReserveMemory(request, schema, pending)
        ? NEEDS_MEMORY
        : addWrites(request, schema, pending);
  }

  private static boolean tryReserveMemory(
      PartitionRequest.Prepare request, Schema schema, PendingMutation pending) {
    for (Write write : request.writes()) {
      if (write instanceof Write.PutRow put) {
        pending.addWrittenBytes(put.payload().length);
      } else if (write instanceof Write.PatchRow patch) {
        RowCodec codec = schema.getTable(Keys.getRelationId(patch.key())).getRowCodec();
        pending.addWrittenBytes(
            codec.estimateUpdatedLength(requireNonNull(pending.readRow(patch.key()))));
      }
    }
    return pending.tryReserveMemory();
  }

  private boolean isOverloaded(PartitionRequest.Prepare request) {
    return leadership.context.staleEntryCollector().isFull()
        && request.writes().stream().anyMatch(this::mayQueueStaleEntry);
  }

  /**
   * Returns the reason why the cascade of {@code deleter} may not start yet, or null. Suspends
   * {@code pending} if that depends on an unfinished size estimate.
   */
  private @Nullable AbortReason admitCascade(
      PartitionRequest.Prepare request, RowDeleter deleter, PendingMutation pending) {
    LoopContext context = leadership.context;
    List<Tombstone> tombstones = pending.getMutation().tombstones();
    int participantCount = ParticipantLists.getParticipantCount(request.participantIds());
    var roots =
        new CascadeAdmission.Roots(
            Keys.getRelationId(tombstones.getLast().rowKey()),
            deleter.estimateCascadeSize(),
            tombstones.size() * participantCount);
    if (!context.tombstoneBudget().admitsRoots(roots.width(), deleter::hasUnavailableChild)) {
      return AbortReason.CASCADE_BACKLOG;
    }
    boolean needsReserve = !context.tombstoneBudget().admitsRoots(roots.width(), () -> true);
    Promise<AdmissionResult> admissionResult =
        requestAdmission(request, tombstones, roots.size(), needsReserve);
    if (!admissionResult.isDone()) {
      pending.suspendEvaluation(admissionResult.map(_ -> Unit.VALUE));
      return AbortReason.CASCADE_BACKLOG;
    }
    CascadeAdmission admission = context.cascadeAdmission();
    if (admissionResult.getValue().hasPermit()) {
      tombstones.replaceAll(
          tombstone -> tombstone.depth() == 0 ? tombstone.withPermitAge(request.age()) : tombstone);
      leadership.cascadePermits.holdPermit(request.age(), pending.awaitRelease());
      admission.admitWithPermit(request.id(), roots, leadership::isActive, pending.awaitRelease());
      return null;
    }
    Estimate estimate = admissionResult.getValue().estimate();
    if (estimate.needsPermit()) {
      return AbortReason.CASCADE_PERMIT_REQUIRED;
    }
    if (needsReserve && estimate.reachesUnavailablePartition()) {
      return AbortReason.CASCADE_BACKLOG;
    }
    if (estimate.isKnownSmall()) {
      roots =
          new CascadeAdmission.Roots(roots.tableId(), CascadeAdmission.Size.SMALL, roots.width());
    }
    return admission.tryAdmit(request.id(), roots, leadership::isActive, pending.awaitRelease())
        ? null
        : AbortReason.CASCADE_BACKLOG;
  }

  private Promise<AdmissionResult> requestAdmission(
      PartitionRequest.Prepare request,
      List<Tombstone> tombstones,
      CascadeAdmission.Size size,
      boolean needsReserve) {
    LoopContext context = leadership.context;
    if (size == CascadeAdmission.Size.SMALL) {
      return Promise.of(new AdmissionResult(Estimate.NONE, /* hasPermit= */ false));
    }
    if (request.hasCascadePermit()) {
      return Promise.of(new AdmissionResult(Estimate.NONE, /* hasPermit= */ true));
    }
    // One row is no sample of other partitions.
    int partitionCount = tombstones.size() > 1 ? Math.max(1, request.estimateFactor()) : 1;
    return leadership.cascadePermits.requestAdmission(
        request.age(),
        partitionCount,
        () -> context.cascadeExecutor().estimateCascade(tombstones, partitionCount, needsReserve));
  }

  private boolean mayQueueStaleEntry(Write write) {
    return write instanceof Write.DeleteRow
        || Keys.getPartitionId(write.key()) != leadership.getPartitionId();
  }

  /**
   * Returns the rows of a prefix of {@code conditions}. Those of a bulk write displace nothing in
   * the memory tier.
   */
  private static List<byte @Nullable []> readConditionRows(
      List<Condition> conditions, NonBlockingReader reader) {
    if (conditions.size() >= MIN_BULK_CONDITION_COUNT) {
      return reader.getAll(
          conditions.stream().limit(MAX_BULK_CONDITION_COUNT).map(Condition::key).toList(),
          PendingMutation.MAX_READ_BYTES);
    }
    var values = new ArrayList<byte @Nullable []>(conditions.size());
    for (int byteCount = 0;
        values.size() < conditions.size() && byteCount < PendingMutation.MAX_READ_BYTES; ) {
      Condition condition = conditions.get(values.size());
      byte[] value = condition instanceof Condition.NoEntries ? null : reader.get(condition.key());
      values.add(value);
      byteCount += value == null ? 0 : value.length;
    }
    return values;
  }

  private @Nullable AbortReason findViolation(
      Condition condition, Schema schema, byte @Nullable [] storedValue, PendingMutation pending) {
    if (condition instanceof Condition.NoEntries noEntries) {
      return findEntryViolation(noEntries, pending.getReader());
    }
    if (storedValue == null && leadership.state.findTombstone(condition.key()) != null) {
      return AbortReason.TOMBSTONE;
    }
    pending.recordConditionRow(condition, storedValue);
    if (!(condition instanceof Condition.RowLive live)) {
      return storedValue == null ? null : AbortReason.ROW_EXISTS;
    }
    if (storedValue == null) {
      return AbortReason.ROW_ABSENT;
    }
    boolean unchanged =
        (live.version() == Condition.ANY || live.version() == RowCodec.getVersion(storedValue))
            && (live.keyStamp() == Condition.ANY
                || live.keyStamp() == live.computeStamp(schema, storedValue));
    return unchanged ? null : AbortReason.ROW_CHANGED;
  }

  private @Nullable AbortReason findEntryViolation(
      Condition.NoEntries condition, NonBlockingReader reader) {
    byte[] endKey = Bytes.computePrefixEnd(condition.key());
    var ignoredKeys = new TreeSet<byte[]>(Bytes.ORDER);
    ignoredKeys.addAll(condition.ignoredEntryKeys());
    if (!ignoredKeys.containsAll(
        reader.scanKeys(condition.key(), endKey, ignoredKeys.size() + 1))) {
      return AbortReason.ENTRIES_EXIST;
    }
    var pendingWriters = new ArrayList<LockOwner>(0);
    leadership.pendingWrites.collectOwners(condition.key(), endKey, Long.MAX_VALUE, pendingWriters);
    return pendingWriters.isEmpty() ? null : AbortReason.LOCK_CONFLICT;
  }

  private PartitionResponse.@Nullable Aborted addWrites(
      PartitionRequest.Prepare request, Schema schema, PendingMutation pending) {
    addExclusiveWrites(request, pending);
    var deletedKeys = new ArrayList<byte[]>(0);
    var patchedRows = new ArrayList<Write.PutRow>(0);
    for (Write write : request.writes()) {
      if (write instanceof Write.DeleteRow(byte[] key)) {
        deletedKeys.add(key);
      } else if (write instanceof Write.PatchRow patch) {
        Write.PutRow put = patcher.evaluatePatch(patch, schema, pending);
        if (put == null) {
          return new PartitionResponse.Aborted(
              AbortReason.ROW_CHANGED, findConditionIndex(request, patch.key()));
        }
        patchedRows.add(put);
        pending.getMutation().writes().add(put);
      } else {
        pending.getMutation().writes().add(write);
      }
    }
    if (isOverloaded(request)) {
      return new PartitionResponse.Aborted(AbortReason.OVERLOADED, -1);
    }
    if (!deletedKeys.isEmpty()) {
      AbortReason refusal = addDeletes(request, deletedKeys, schema, pending);
      if (pending.hasMisses()) {
        return null;
      }
      if (refusal != null) {
        return new PartitionResponse.Aborted(refusal, -1);
      }
    }
    if (request.participantIds().length == 1) {
      patchedRows.forEach(put -> patcher.recordProposal(put, pending));
    }
    return null;
  }

  private void addExclusiveWrites(PartitionRequest.Prepare request, PendingMutation pending) {
    var keys = new TreeSet<byte[]>(Bytes.ORDER);
    for (Condition condition : request.conditions()) {
      if (condition.rowLockMode() == RowLockMode.KEY_UPDATE
          || (condition.rowLockMode() == RowLockMode.UPDATE
              && leadership.rowLocks.isBlocked(condition.key(), RowLockMode.KEY_SHARE, null))) {
        keys.add(condition.key());
      }
      if (condition instanceof Condition.RowLive live && live.move() != null) {
        pending.addMove(live.key(), live.move());
      }
    }
    if (keys.isEmpty()) {
      return;
    }

    for (Write write : request.writes()) {
      if (keys.contains(write.key())) {
        boolean keepsRow =
            write instanceof Write.PutRow put
                && RowCodec.getCreationStamp(RowCodec.createStoredValue(0, put.payload()))
                    == RowCodec.getCreationStamp(requireNonNull(pending.readRow(put.key())));
        pending
            .getMutation()
            .exclusiveWrites()
            .add(new Mutation.ExclusiveWrite(write.key(), !keepsRow));
      }
    }
  }

  private static int findConditionIndex(PartitionRequest.Prepare request, byte[] key) {
    return IntStream.range(0, request.conditions().size())
        .filter(index -> Arrays.equals(request.conditions().get(index).key(), key))
        .findFirst()
        .orElseThrow();
  }

  /** Returns the reason why the deletes are refused, or null. */
  private @Nullable AbortReason addDeletes(
      PartitionRequest.Prepare request,
      List<byte[]> deletedKeys,
      Schema schema,
      PendingMutation pending) {
    RowDeleter.RangeAccess rangeAccess = selectRangeAccess(request);
    var writes = new CascadeWrites(leadership, pending);
    try {
      return deleteRows(request, deletedKeys, schema, rangeAccess, writes, pending);
    } catch (RuntimeException exception) {
      if (rangeAccess != RowDeleter.RangeAccess.LOCAL_STEPS) {
        throw exception;
      }
      // The driver repeats the local steps, and reports the one that fails.
      leadership.context.loop().reportDefect("a local cascade step", exception);
      writes.discardWrites();
      return deleteRows(
          request,
          deletedKeys,
          schema,
          RowDeleter.RangeAccess.READ,
          new CascadeWrites(leadership, pending),
          pending);
    }
  }

  private @Nullable AbortReason deleteRows(
      PartitionRequest.Prepare request,
      List<byte[]> deletedKeys,
      Schema schema,
      RowDeleter.RangeAccess rangeAccess,
      CascadeWrites writes,
      PendingMutation pending) {
    var cascade = CascadeAddress.forCommit(request.id(), request.participantIds());
    var deleter = new RowDeleter(leadership, schema.getVersion(), cascade, rangeAccess, writes);
    for (byte[] key : deletedKeys) {
      TableSchema table = schema.getTable(Keys.getRelationId(key));
      byte[] storedValue =
          requireNonNull(writes.readRow(key), "DeleteRow without a RowLive condition");
      deleter.deleteRow(
          table, table.getRowCodec().decodeRow(key, storedValue), RowDeleter.NO_CREATOR, 0);
      AbortReason refusal = reserveDerivedBytes(request, writes.getDerivedBytes(), pending);
      if (refusal != null) {
        writes.discardWrites();
        return refusal;
      }
    }
    AbortReason refusal =
        !pending.hasMisses() && pending.getMutation().startsCascade()
            ? admitCascade(request, deleter, pending)
            : null;
    if (refusal == null) {
      writes.finishMutation();
    }
    return refusal;
  }

  private @Nullable AbortReason reserveDerivedBytes(
      PartitionRequest.Prepare request, long byteCount, PendingMutation pending) {
    int participantCount = ParticipantLists.getParticipantCount(request.participantIds());
    if (byteCount * participantCount < DeleteBudget.MIN_COUNTED_BYTES) {
      return null;
    }
    pending.usesDeleteBudget = true;
    return leadership
        .context
        .deleteBudget()
        .resizeShare(leadership.getPartitionId(), request.id(), byteCount);
  }

  private static RowDeleter.RangeAccess selectRangeAccess(PartitionRequest.Prepare request) {
    for (Write write : request.writes()) {
      if (write instanceof Write.PutEntry) {
        return RowDeleter.RangeAccess.NONE;
      }
    }
    return request.participantIds().length == 1
        ? RowDeleter.RangeAccess.LOCAL_STEPS
        : RowDeleter.RangeAccess.READ;
  }
}
