package io.kindb.partition.leader.cascade;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Keys;
import io.kindb.catalog.Schema;
import io.kindb.partition.leader.CatalogFence;
import io.kindb.partition.leader.Leadership;
import io.kindb.partition.leader.PendingMutation;
import io.kindb.partition.leader.ProposedRows;
import io.kindb.partition.lock.LockOwner;
import io.kindb.partition.protocol.CascadePriority;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.Step;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.Mutation;
import io.kindb.partition.state.RowLock;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Locks and evaluates steps of one cascade, from any senders, and replicates them in one log entry.
 * A step acts only on a row that still holds its reference, so it is idempotent and a late one is
 * harmless (I8).
 *
 * <p>A step that throws is durable work, and would stop each leader in turn. So it is reported as
 * failed, and the batch is evaluated again without it.
 *
 * <p>A cascade often nulls a row through one edge just before it deletes it through another. The
 * delete does not wait until that is applied, but builds on the proposed row.
 *
 * <p>The size of the rows is known only once they are read. So a batch evaluates the steps of its
 * first megabyte of rows, when it has their memory, and passes the others on. The size of their
 * index entries is known only once they are evaluated, and is bounded and reserved then.
 */
final class StepBatch {
  /** A delete comes first among the steps of a row, since it makes the others unnecessary. */
  private static final Comparator<RowStep> ORDER =
      (first, second) -> {
        int order = Arrays.compareUnsigned(first.rowKey, second.rowKey);
        return order != 0 ? order : Boolean.compare(second.deletesRow(), first.deletesRow());
      };

  private record Failure(RowStep step, RuntimeException exception) {}

  private final Leadership leadership;
  private final CascadeContext context;
  private final CatalogFence fence;
  private final TombstoneTracker tombstones;
  private final ProposedRows nulledRows;
  private final List<RowStep> steps;
  private final Consumer<List<RowStep>> remainderConsumer;
  private final PartitionRequest.ApplySteps firstRequest;
  private final int tombstoneDepth;
  private final List<byte[]> rowKeys;
  private final Promise<Unit> applied = new Promise<>();
  private int localCost;

  /**
   * {@code steps} is not empty, and has one catalog version. {@code remainderConsumer} receives
   * those that do not fit, for a later batch.
   */
  StepBatch(
      Leadership leadership,
      CascadeContext context,
      CatalogFence fence,
      TombstoneTracker tombstones,
      ProposedRows nulledRows,
      List<RowStep> steps,
      Consumer<List<RowStep>> remainderConsumer) {
    this.remainderConsumer = remainderConsumer;
    this.leadership = leadership;
    this.context = context;
    this.fence = fence;
    this.tombstones = tombstones;
    this.nulledRows = nulledRows;
    this.steps = steps;
    firstRequest = steps.getFirst().run.request;
    tombstoneDepth = selectTombstoneDepth(steps.getFirst().run.schema);
    steps.sort(ORDER);
    rowKeys = new ArrayList<>(steps.size());
    for (RowStep step : steps) {
      if (rowKeys.isEmpty() || !Arrays.equals(rowKeys.getLast(), step.rowKey)) {
        rowKeys.add(step.rowKey);
      }
    }
  }

  private int selectTombstoneDepth(Schema schema) {
    int depth = firstRequest.depth();
    boolean detaches =
        context
            .thresholds()
            .detachesLevel(depth, firstRequest.tombstoneWidth(), schema.getPartitionCount());
    return detaches ? Tombstone.DETACHED_DEPTH : depth;
  }

  /** Completes when the batch is applied. Its steps may still wait for their descendants. */
  Promise<Unit> start() {
    var locks = new ArrayList<RowLock>(rowKeys.size());
    var blockers = new ArrayList<LockOwner>(0);
    for (byte[] rowKey : rowKeys) {
      locks.add(new RowLock(rowKey, LockMode.EXCLUSIVE));
      for (LockOwner conflict : leadership.locks.findConflicts(locks.getLast())) {
        if (!nulledRows.isWrittenBy(rowKey, conflict) || hasSetNullStep(rowKey)) {
          blockers.add(conflict);
        }
      }
    }
    var owner = new LockOwner(firstRequest.cascade().id(), locks);
    leadership.locks.enqueue(owner, blockers);
    var pending =
        new PendingMutation(leadership, owner, Mutation.createEmpty(), MemoryClass.CASCADES);
    if (blockers.isEmpty()) {
      evaluateSteps(owner, pending);
    } else {
      evaluateAfter(owner.awaitGrant(), owner, pending);
    }
    return applied;
  }

  /** Includes the local steps and the size of the rows once the batch has been evaluated. */
  int computeCost() {
    return localCost + steps.stream().mapToInt(RowStep::getCost).sum();
  }

  /**
   * Such a step could find nothing to write, and be reported before the proposed row is durable.
   */
  private boolean hasSetNullStep(byte[] rowKey) {
    return steps.stream()
        .anyMatch(step -> !step.deletesRow() && Arrays.equals(step.rowKey, rowKey));
  }

  private void evaluateAfter(Promise<Unit> wait, LockOwner owner, PendingMutation pending) {
    wait.onValue(_ -> leadership.context.loop().execute(() -> evaluateSteps(owner, pending)));
  }

  private void evaluateSteps(LockOwner owner, PendingMutation pending) {
    if (!leadership.isActive()) {
      return;
    }

    if (fence.findRefusal(new FenceTag(firstRequest.catalogVersion(), true)) != null) {
      pending.release();
      steps.forEach(step -> step.run.respond());
      steps.forEach(RowStep::abandonIfAnswered);
      applied.complete(Unit.VALUE);
      return;
    }
    // A step's before-image would show its row to reads that follow the range's removal (I6).
    for (byte[] rowKey : rowKeys) {
      LockOwner remover = leadership.pendingWrites.findRangeRemover(rowKey);
      if (remover != null) {
        evaluateAfter(remover.awaitRelease(), owner, pending);
        return;
      }
    }
    int rowCount = pending.prefetchRows(rowKeys);
    if (pending.hasMisses()) {
      evaluateAfter(pending.loadMisses(), owner, pending);
      return;
    }
    int stepCount = 0;
    long writtenBytes = 0;
    for (RowStep step : steps) {
      if ((rowCount < rowKeys.size() && Arrays.equals(step.rowKey, rowKeys.get(rowCount)))
          || (writtenBytes >= PendingMutation.MAX_READ_BYTES
              && !Arrays.equals(step.rowKey, steps.get(stepCount - 1).rowKey))) {
        break;
      }
      stepCount++;
      nulledRows.replaceBeforeImage(step.rowKey, pending);
      byte[] storedValue = pending.readRow(step.rowKey);
      if (storedValue != null) {
        writtenBytes +=
            (step.deletesRow() ? 0 : step.estimateWrittenLength(storedValue))
                + (long) leadership.countLoggedCopies(step.deletesRow()) * storedValue.length;
      }
    }
    pending.addWrittenBytes(writtenBytes);
    localCost = (int) (Math.max(pending.getRowBytes(), writtenBytes) / Step.ROW_BYTES_PER_COST);
    if (!pending.tryReserveMemory()) {
      evaluateAfter(pending.awaitMemory(), owner, pending);
      return;
    }
    if (stepCount < steps.size()) {
      deferSteps(steps.subList(stepCount, steps.size()));
    }
    var remainingSteps = new ArrayList<>(steps);
    if (tryEvaluateSteps(remainingSteps, pending, RowDeleter.RangeAccess.LOCAL_STEPS) != null) {
      // Without local steps, a descendant's failure belongs to its own step.
      for (Failure failure;
          (failure = tryEvaluateSteps(remainingSteps, pending, RowDeleter.RangeAccess.READ))
              != null; ) {
        remainingSteps.remove(failure.step);
        failure.step.status = PartitionResponse.StepStatus.FAILED;
        failure.step.run.setFailure(failure.exception);
      }
    }
    pending.completeMutation(
        firstRequest.catalogVersion(), /* events= */ List.of(), /* beforeImages= */ null);
    if (pending.hasMisses() || !pending.tryReserveMemory()) {
      steps.forEach(RowStep::resetResult);
      evaluateAfter(
          pending.hasMisses() ? pending.loadMisses() : pending.awaitMemory(), owner, pending);
      return;
    }
    replicateMutation(owner, pending);
  }

  /** Moves the steps of the view {@code laterSteps} out of their list and out of this batch. */
  private void deferSteps(List<RowStep> laterSteps) {
    var deferredSteps = new ArrayList<>(laterSteps);
    laterSteps.clear();
    steps.removeAll(deferredSteps);
    remainderConsumer.accept(deferredSteps);
  }

  /** Fills {@code pending} and returns null, or leaves it empty and returns the first failure. */
  private @Nullable Failure tryEvaluateSteps(
      List<RowStep> evaluatedSteps, PendingMutation pending, RowDeleter.RangeAccess rangeAccess) {
    var writes = new CascadeWrites(leadership, pending);
    var deleter =
        new RowDeleter(
            leadership,
            context,
            firstRequest.catalogVersion(),
            firstRequest.cascade(),
            rangeAccess,
            writes);
    RowStep writer = null;
    for (RowStep step : evaluatedSteps) {
      if (writer != null && Arrays.equals(writer.rowKey, step.rowKey)) {
        // A row is written once per log entry, so a SET NULL on another edge is sent again. A step
        // on the writer's edge is stale or repeated.
        if (!writer.deletesRow()
            && step.edge.getForeignKey().id() != writer.edge.getForeignKey().id()) {
          step.status = PartitionResponse.StepStatus.PENDING;
        }
        continue;
      }
      if (step.deletesRow() && leadership.isClosed(step.rowKey)) {
        // Otherwise two deletes could retain the row.
        step.status = PartitionResponse.StepStatus.PENDING;
        continue;
      }
      if (writes.isFull()) {
        deferSteps(evaluatedSteps.subList(evaluatedSteps.indexOf(step), evaluatedSteps.size()));
        break;
      }
      try {
        evaluateStep(step, writes, deleter);
      } catch (RuntimeException exception) {
        String activity = "a cascade step of " + step.edge.getForeignKey().name();
        leadership.context.loop().reportDefect(activity, exception);
        writes.discardWrites();
        evaluatedSteps.forEach(RowStep::resetResult);
        return new Failure(step, exception);
      }
      writer = step.changedRow ? step : null;
    }
    writes.finishMutation(firstRequest.cascade().id(), /* roleId= */ 0);
    long longKeyBytes = Math.max(0, writes.getKeyBytes() - PendingMutation.UNRESERVED_KEY_BYTES);
    localCost += deleter.getLocalCost() + (int) (longKeyBytes / Step.ROW_BYTES_PER_COST);
    return null;
  }

  private void evaluateStep(RowStep step, CascadeWrites writes, RowDeleter deleter) {
    int previousRowCount = deleter.getLocalRowCount();
    long previousKeyBytes = writes.getKeyBytes();
    RowDeleter.StepResult result =
        deleter.applyStep(step.edge, step.rowKey, step.referenceId, tombstoneDepth);
    step.changedRow = result.changedRow();
    step.firstPages = result.firstPages();
    step.localRowCount = deleter.getLocalRowCount() - previousRowCount;
    if (result.needsTransaction()) {
      step.status = PartitionResponse.StepStatus.NEEDS_TRANSACTION;
      // The sender's overhead for each row covers short keys.
      long longKeyBytes =
          Math.max(0, writes.getKeyBytes() - previousKeyBytes - Keys.MAX_SHORT_KEY_LENGTH);
      step.run.recordTransactionRow(
          Math.toIntExact(longKeyBytes)
              + step.estimateWrittenLength(requireNonNull(writes.readRow(step.rowKey))));
    }
  }

  private void replicateMutation(LockOwner owner, PendingMutation pending) {
    if (pending.getMutation().writes().isEmpty()) {
      pending.release();
      leadership
          .confirmLeadership()
          .onValue(
              confirmed -> {
                if (confirmed && leadership.isActive()) {
                  reportSteps();
                }
                applied.complete(Unit.VALUE);
              });
      return;
    }
    long timestamp = leadership.nextTimestamp();
    pending.publish(timestamp);
    pending.recordCommit(timestamp);
    owner.markDecided();
    if (!CascadePriority.isLarge(firstRequest.width())) {
      for (Write write : pending.getMutation().writes()) {
        if (write instanceof Write.PutRow put) {
          nulledRows.addVersion(put, pending);
        }
      }
    }
    tombstones.proposeSteps(
        firstRequest.cascade().id(),
        timestamp,
        pending.getMutation(),
        firstRequest.tombstoneWidth(),
        () -> {
          pending.release();
          reportSteps();
        });
  }

  private void reportSteps() {
    for (RowStep step : steps) {
      if (!tombstones.attachCreator(step)) {
        tombstones.recordOverlap(step);
        step.finish(step.getChangedRowCount());
      }
    }
    applied.complete(Unit.VALUE);
  }
}
