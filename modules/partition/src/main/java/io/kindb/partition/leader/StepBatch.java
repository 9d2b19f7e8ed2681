package io.kindb.partition.leader;

import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.lock.LockOwner;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.SetNullWrites;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.Effect;
import io.kindb.partition.state.Mutation;
import io.kindb.partition.state.RowLock;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Locks and evaluates steps of one cascade, from any senders, and replicates them in one log entry.
 * A step acts only on a row that still holds its reference, so it is idempotent and a late one is
 * harmless (I8).
 */
final class StepBatch {
  /** A delete comes first among the steps of a row, since it makes the others unnecessary. */
  private static final Comparator<RowStep> ORDER =
      (first, second) -> {
        int order = Arrays.compareUnsigned(first.rowKey, second.rowKey);
        return order != 0 ? order : Boolean.compare(second.deletesRow(), first.deletesRow());
      };

  private final Leadership leadership;
  private final FenceKeeper fence;
  private final TombstoneTracker tombstones;
  private final List<RowStep> steps;
  private final PartitionRequest.ApplySteps firstRequest;
  private final List<byte[]> rowKeys;
  private final Promise<Unit> applied = new Promise<>();

  /** {@code steps} is not empty, and has one catalog version. */
  StepBatch(
      Leadership leadership, FenceKeeper fence, TombstoneTracker tombstones, List<RowStep> steps) {
    this.leadership = leadership;
    this.fence = fence;
    this.tombstones = tombstones;
    this.steps = steps;
    firstRequest = steps.getFirst().run.request;
    steps.sort(ORDER);
    rowKeys = new ArrayList<>(steps.size());
    for (RowStep step : steps) {
      if (rowKeys.isEmpty() || !Arrays.equals(rowKeys.getLast(), step.rowKey)) {
        rowKeys.add(step.rowKey);
      }
    }
  }

  /** Completes when the batch is applied. Its steps may still wait for their descendants. */
  Promise<Unit> start(IntentTable intents) {
    var locks = new ArrayList<RowLock>(rowKeys.size());
    var blockers = new ArrayList<LockOwner>(0);
    for (byte[] rowKey : rowKeys) {
      intents.dropIntents(rowKey);
      locks.add(new RowLock(rowKey, LockMode.EXCLUSIVE));
      blockers.addAll(leadership.locks.findConflicts(locks.getLast()));
    }
    var owner = new LockOwner(firstRequest.cascadeId(), locks);
    leadership.locks.enqueue(owner, blockers);
    if (blockers.isEmpty()) {
      evaluateSteps(owner);
    } else {
      owner
          .awaitGrant()
          .onValue(_ -> leadership.context.loop().execute(() -> evaluateSteps(owner)));
    }
    return applied;
  }

  private void evaluateSteps(LockOwner owner) {
    if (!leadership.isActive()) {
      return;
    }
    var pending = new PendingMutation(leadership, owner, Mutation.createEmpty());
    if (fence.findRefusal(new FenceTag(firstRequest.catalogVersion(), true)) != null) {
      pending.release();
      steps.forEach(step -> step.run.respond());
      applied.complete(Unit.VALUE);
      return;
    }
    pending.prefetchRows(rowKeys);
    RowStep writer = null;
    for (RowStep step : steps) {
      if (writer != null && Arrays.equals(writer.rowKey, step.rowKey)) {
        // A row is written once per log entry, so its second SET NULL is sent again.
        step.status = writer.deletesRow() ? step.status : PartitionResponse.StepStatus.PENDING;
      } else {
        evaluateStep(step, pending);
        writer = step.changedRow ? step : null;
      }
    }
    replicateMutation(owner, pending);
  }

  private void evaluateStep(RowStep step, PendingMutation pending) {
    TableSchema table = step.edge.getChild();
    byte[] storedValue = pending.readRow(step.rowKey);
    Row row = storedValue == null ? null : table.getRowCodec().decodeRow(step.rowKey, storedValue);
    if (row == null || !step.edge.getReverseIndex().confirmReference(step.referenceId, row)) {
      return;
    }
    if (step.deletesRow()) {
      PartitionRequest.ApplySteps request = step.run.request;
      step.firstPages =
          new RowDeleter(
                  leadership,
                  step.run.schema,
                  request.cascadeId(),
                  request.depth(),
                  false,
                  pending.getMutation())
              .deleteRow(table, row, step.edge.getForeignKey().reverseIndexId());
      step.changedRow = true;
    } else {
      clearReference(step, row, pending.getMutation());
    }
  }

  private void clearReference(RowStep step, Row row, Mutation mutation) {
    long stamp = Row.generateStamp(leadership.context.loop().getRandom());
    List<Write> writes = SetNullWrites.computeWrites(step.edge, row, stamp);
    for (Write write : writes) {
      if (!(write instanceof Write.RemoveEntry) && !leadership.isLocal(write.key())) {
        step.status = PartitionResponse.StepStatus.NEEDS_TRANSACTION;
        return;
      }
    }
    mutation.writes().addAll(writes);
    step.changedRow = true;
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
              });
      return;
    }
    // Storage and the pending writes are both faster with keys in order.
    pending.getMutation().writes().sort(Write.KEY_ORDER);
    long timestamp = leadership.nextTimestamp();
    pending.publish(timestamp);
    owner.markDecided();
    leadership.propose(
        new Effect.Mutate(timestamp, pending.getMutation()),
        () -> {
          pending.commit(timestamp, tombstones);
          reportSteps();
        });
  }

  private void reportSteps() {
    for (RowStep step : steps) {
      if (!tombstones.attachCreator(step)) {
        step.finish(0);
      }
    }
    applied.complete(Unit.VALUE);
  }
}
