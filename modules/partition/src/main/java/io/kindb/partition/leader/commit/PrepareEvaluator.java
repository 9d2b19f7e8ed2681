package io.kindb.partition.leader.commit;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Keys;
import io.kindb.catalog.RowCodec;
import io.kindb.catalog.Schema;
import io.kindb.partition.leader.CatalogFence;
import io.kindb.partition.leader.Leadership;
import io.kindb.partition.leader.PendingMutation;
import io.kindb.partition.leader.admission.SmallDeleteCheck;
import io.kindb.partition.leader.cascade.CascadeContext;
import io.kindb.partition.leader.commit.Evaluation.Refused;
import io.kindb.partition.lock.LockOwner;
import io.kindb.partition.protocol.AbortReason;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.DeleteIntent;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.Mutation;
import io.kindb.runtime.Bytes;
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

  private static final int MIN_BULK_CONDITION_COUNT = 16;
  private static final int MAX_BULK_CONDITION_COUNT = 1_024;

  private final Leadership leadership;
  private final CascadeContext cascades;
  private final CatalogFence fence;
  private final CommitMemory memory;
  private final RowPatcher patcher = new RowPatcher();

  PrepareEvaluator(
      Leadership leadership, CascadeContext cascades, CatalogFence fence, CommitMemory memory) {
    this.memory = memory;
    this.leadership = leadership;
    this.cascades = cascades;
    this.fence = fence;
  }

  /**
   * Returns the refusal of a prepare whose row locks are lost. A sender that is behind first gets
   * the catalog, which names a table lock or a rewrite that has ended them.
   */
  AbortReason getLostLockReason(PartitionRequest.Prepare request) {
    return fence.findRefusal(request.tag()) instanceof PartitionResponse.SenderBehind
        ? AbortReason.SENDER_BEHIND
        : AbortReason.LOCKS_LOST;
  }

  /** Fills in the mutation of {@code pending} if the result is {@link Evaluation.Accepted}. */
  Evaluation evaluatePrepare(
      PartitionRequest.Prepare request,
      SmallDeleteCheck.Result cascadeSize,
      EvaluationProgress progress,
      PendingMutation pending) {
    PartitionResponse refusal =
        fence.findWriteRefusal(
            request.tag(),
            () ->
                Stream.concat(
                    request.conditions().stream().map(Condition::key),
                    request.writes().stream().map(Write::key)));
    if (refusal instanceof PartitionResponse.IncompleteRelation) {
      return new Refused(AbortReason.INCOMPLETE_RELATION);
    }
    Schema schema = leadership.context.schemas().findSchema(request.tag().version());
    if (refusal != null || schema == null) {
      boolean behind = refusal instanceof PartitionResponse.PartitionBehind;
      return new Refused(behind ? AbortReason.PARTITION_BEHIND : AbortReason.SENDER_BEHIND);
    }
    // A range that is closed later awaits the attempt.
    if (progress.beginTurn()
        && !leadership.closedPrefixes.isEmpty()
        && request.conditions().stream().map(Condition::key).anyMatch(leadership::isClosed)) {
      return new Refused(AbortReason.LOCK_CONFLICT);
    }
    Evaluation interruption = checkConditions(request, schema, progress, pending);
    if (interruption != null) {
      return interruption;
    }
    if (!countWrittenRows(request, schema, progress, pending)) {
      return Evaluation.awaitNextTurn(leadership.context.loop());
    }
    Evaluation shortage = memory.reserveMemory(request, progress.deletesTree, pending);
    if (shortage != null) {
      return shortage;
    }
    DeleteStager stager = progress.stager;
    if (stager != null && !stager.isDone()) {
      return new Evaluation.Unfinished(stager.stageBatch(schema, pending));
    }
    var deletes = new DeleteEvaluator(leadership, cascades, request, cascadeSize, schema, pending);
    if (progress.deletedKeys.size() > EvaluationProgress.MAX_TURN_ITEM_COUNT) {
      if (progress.slicedDeletes == null) {
        progress.slicedDeletes = deletes.new SlicedDeletes();
      }
      interruption = progress.slicedDeletes.deleteNextRows(progress);
    }
    return interruption != null
        ? interruption
        : addWrites(request, deletes, schema, progress, pending);
  }

  /** Returns null once all conditions hold, and otherwise how this turn of the evaluation ends. */
  private @Nullable Evaluation checkConditions(
      PartitionRequest.Prepare request,
      Schema schema,
      EvaluationProgress progress,
      PendingMutation pending) {
    int conditionCount = request.conditions().size();
    int startIndex = progress.checkedConditionCount;
    if (startIndex == conditionCount) {
      return null;
    }
    if (progress.rangeCheck != null) {
      return continueRangeCheck(request, progress.rangeCheck, progress, pending);
    }
    int endIndex = progress.takeItems(startIndex, conditionCount);
    List<Condition> conditions =
        List.copyOf(
            progress.isSliced
                ? request.conditions().subList(startIndex, endIndex)
                : request.conditions());
    Condition.NoEntries hugeRange = null;
    for (int index = 0;
        progress.isSliced && hugeRange == null && index < conditions.size();
        index++) {
      if (conditions.get(index) instanceof Condition.NoEntries range
          && range.ignoredEntryKeys().size() > EvaluationProgress.MAX_TURN_ITEM_COUNT) {
        hugeRange = range;
        conditions = conditions.subList(0, index);
        endIndex = startIndex + index;
      }
    }
    for (int index = 0; index < conditions.size(); ) {
      for (byte[] storedValue :
          readConditionRows(conditions.subList(index, conditions.size()), pending.getReader())) {
        AbortReason reason = findViolation(conditions.get(index), schema, storedValue, pending);
        // After a miss, the remaining conditions are read only to collect theirs.
        if (reason != null && !pending.hasMisses()) {
          return new Refused(reason, startIndex + index);
        }
        index++;
      }
      if (progress.deletesTree && TreeRowDeleter.exceedsRowLimit(pending)) {
        return new Refused(AbortReason.OVERLOADED);
      }
      Evaluation shortage =
          startIndex + index < conditionCount
              ? memory.reserveMemory(request, progress.deletesTree, pending)
              : null;
      if (shortage != null) {
        return shortage;
      }
    }
    if (pending.hasMisses()) {
      return progress.isSliced
          ? new Evaluation.Unfinished(pending.getReader().loadMisses())
          : new Evaluation.NeedsDiskRead();
    }
    progress.checkedConditionCount = endIndex;
    progress.rangeCheck = hugeRange == null ? null : new EntryRangeCheck(hugeRange);
    return finishConditions(request, progress, pending);
  }

  /**
   * Each slice looks for pending writers of the whole range, since one could be applied to the part
   * that is already scanned.
   */
  private @Nullable Evaluation continueRangeCheck(
      PartitionRequest.Prepare request,
      EntryRangeCheck check,
      EvaluationProgress progress,
      PendingMutation pending) {
    check.scanSlice(pending.getReader());
    if (pending.hasMisses()) {
      return new Evaluation.Unfinished(pending.getReader().loadMisses());
    }
    AbortReason reason =
        check.isViolated() ? AbortReason.ENTRIES_EXIST : findPendingEntry(check.condition);
    if (reason != null) {
      return new Refused(reason, progress.checkedConditionCount);
    }
    if (check.isDone()) {
      progress.rangeCheck = null;
      progress.checkedConditionCount++;
    }
    return finishConditions(request, progress, pending);
  }

  /** Returns null if all conditions are checked, and otherwise ends the turn. */
  private @Nullable Evaluation finishConditions(
      PartitionRequest.Prepare request, EvaluationProgress progress, PendingMutation pending) {
    if (progress.checkedConditionCount < request.conditions().size()) {
      return Evaluation.awaitNextTurn(leadership.context.loop());
    }
    if (progress.stager == null && !progress.deletesTree) {
      progress.stager = DeleteStager.createIfLarge(leadership, request, pending);
      pending.hasStagedRows = progress.stager != null;
    }
    return null;
  }

  /**
   * Counts the new and the old rows of the log entry, before any of them is copied. Returns whether
   * all are counted.
   */
  private boolean countWrittenRows(
      PartitionRequest.Prepare request,
      Schema schema,
      EvaluationProgress progress,
      PendingMutation pending) {
    int deleteCopyCount = leadership.countLoggedCopies(/* deletesRow= */ !pending.hasStagedRows);
    int updateCopyCount = leadership.countLoggedCopies(/* deletesRow= */ false);
    int endIndex = progress.takeItems(progress.countedWriteCount, request.writes().size());
    if (progress.countedWriteCount == 0) {
      boolean collectsImages = progress.isSliced && leadership.state.getChangeLog().needsRows();
      progress.beforeImages = collectsImages ? new ArrayList<>() : null;
    }
    while (progress.countedWriteCount < endIndex) {
      Write write = request.writes().get(progress.countedWriteCount++);
      if (write instanceof Write.DeleteRow(byte[] key)) {
        progress.deletedKeys.add(key);
      }
      if (progress.beforeImages != null) {
        progress.beforeImages = addBeforeImage(progress.beforeImages, write, pending);
      }
      pending.addWrittenBytes(
          switch (write) {
            case Write.PutRow(byte[] key, byte[] payload) ->
                payload.length + (updateCopyCount == 0 ? 0 : pending.getRowLength(key));
            case Write.PatchRow(byte[] key, _) ->
                schema
                        .getTable(Keys.getRelationId(key))
                        .getRowCodec()
                        .estimateUpdatedLength(requireNonNull(pending.readRow(key)))
                    + (long) updateCopyCount * pending.getRowLength(key);
            case Write.DeleteRow _, Write.RemoveRow _, Write.DeleteTreeRow _ ->
                (long) deleteCopyCount * pending.getRowLength(write.key());
            case Write.PutEntry _, Write.RemoveEntry _ -> 0;
          });
    }
    return endIndex == request.writes().size();
  }

  /** Returns {@code images}, or null if the evaluation will replace {@code write} with others. */
  private static @Nullable List<Mutation.BeforeImage> addBeforeImage(
      List<Mutation.BeforeImage> images, Write write, PendingMutation pending) {
    return switch (write) {
      case Write.DeleteRow _, Write.DeleteTreeRow _, Write.PatchRow _ -> null;
      case Write.PutEntry _, Write.RemoveEntry _ -> images;
      case Write.PutRow _, Write.RemoveRow _ -> {
        byte[] storedValue = pending.findBeforeImage(write.key());
        if (storedValue != null) {
          images.add(new Mutation.BeforeImage(write.key(), storedValue, /* hasTombstone= */ false));
        }
        yield images;
      }
    };
  }

  private boolean isOverloaded(PartitionRequest.Prepare request) {
    return cascades.staleEntryCollector().isFull()
        && request.writes().stream().anyMatch(this::mayQueueStaleEntry);
  }

  private boolean mayQueueStaleEntry(Write write) {
    return write instanceof Write.DeleteRow
        || write instanceof Write.DeleteTreeRow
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
    return condition.isViolatedIn(reader) ? AbortReason.ENTRIES_EXIST : findPendingEntry(condition);
  }

  private @Nullable AbortReason findPendingEntry(Condition.NoEntries condition) {
    byte[] endKey = Bytes.computePrefixEnd(condition.key());
    var pendingWriters = new ArrayList<LockOwner>(0);
    leadership.pendingWrites.collectOwners(condition.key(), endKey, Long.MAX_VALUE, pendingWriters);
    return pendingWriters.isEmpty() ? null : AbortReason.LOCK_CONFLICT;
  }

  private Evaluation addWrites(
      PartitionRequest.Prepare request,
      DeleteEvaluator deletes,
      Schema schema,
      EvaluationProgress progress,
      PendingMutation pending) {
    addExclusiveWrites(request, pending);
    var patchedRows = new ArrayList<Write.PutRow>(0);
    TreeRowDeleter treeRows = null;
    for (Write write : request.writes()) {
      if (write instanceof Write.DeleteTreeRow delete) {
        treeRows = treeRows == null ? new TreeRowDeleter(schema, pending) : treeRows;
        AbortReason refusal = treeRows.addDelete(delete);
        if (refusal != null) {
          return new Refused(refusal);
        }
      } else if (write instanceof Write.PatchRow patch) {
        Write.PutRow put = patcher.evaluatePatch(patch, schema, pending);
        if (put == null) {
          return new Refused(AbortReason.ROW_CHANGED, findConditionIndex(request, patch.key()));
        }
        patchedRows.add(put);
        pending.getMutation().writes().add(put);
      } else if (write instanceof Write.RemoveEntry(byte[] key)
          && !leadership.pendingWrites.listUndecidedWriters(key).isEmpty()) {
        // The entry would be stored after its removal.
        return new Refused(AbortReason.LOCK_CONFLICT);
      } else if (!(write instanceof Write.DeleteRow)) {
        pending.getMutation().writes().add(write);
      }
    }
    if (isOverloaded(request)) {
      return new Refused(AbortReason.OVERLOADED);
    }
    Evaluation evaluation = new Evaluation.Accepted();
    if (progress.slicedDeletes != null) {
      evaluation = progress.slicedDeletes.finish();
    } else if (!progress.deletedKeys.isEmpty()) {
      evaluation = deletes.addDeletes(progress.deletedKeys);
    }
    if (!(evaluation instanceof Evaluation.Accepted)) {
      return evaluation;
    }
    DeleteIntent intent = request.deleteIntent();
    if (intent != null && leadership.needsDeletePages()) {
      deletes.retainMarkedRows(intent);
    }
    if (progress.stager != null) {
      pending.addDeletePages(List.of(progress.stager.createCommitPage()));
    }
    pending.completeMutation(request.tag().version(), request.events(), progress.beforeImages);
    Evaluation shortage = memory.reserveMemory(request, progress.deletesTree, pending);
    if (shortage != null) {
      return shortage;
    }
    if (request.participantIds().length == 1) {
      patchedRows.forEach(put -> patcher.recordProposal(put, pending));
    }
    return evaluation;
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
}
