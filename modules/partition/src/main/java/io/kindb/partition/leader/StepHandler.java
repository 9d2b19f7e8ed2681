package io.kindb.partition.leader;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.lock.LockOwner;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.SetNullWrites;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.Effect;
import io.kindb.partition.state.KeyMap;
import io.kindb.partition.state.Mutation;
import io.kindb.partition.state.RowLock;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * Applies cascade steps to this partition's rows. A step acts only on a row that still holds the
 * entry's reference, so it is idempotent and a late one is harmless (I8).
 */
final class StepHandler {
  /**
   * How long a response waits for the cascades of the deleted rows before it reports them pending.
   */
  private static final long POLL_MILLIS = 500;

  /** One request, whose steps are evaluated in batches. */
  private static final class StepRun {
    final PartitionRequest.ApplySteps request;
    final Schema schema;
    final PartitionResponse.StepStatus[] statuses;
    final List<Promise<Long>> cascades = new ArrayList<>(0);
    long rowCount;

    StepRun(PartitionRequest.ApplySteps request, Schema schema) {
      this.request = request;
      this.schema = schema;
      statuses = new PartitionResponse.StepStatus[request.steps().size()];
      Arrays.fill(statuses, PartitionResponse.StepStatus.PENDING);
    }

    PartitionResponse createResults() {
      return new PartitionResponse.StepResults(List.of(statuses), rowCount);
    }
  }

  private record RowStep(int index, Edge edge, byte[] entryKey, byte[] rowKey) {}

  private final Leadership leadership;
  private final FenceKeeper fence;
  private final IntentTable intents;
  private final TombstoneTracker tombstones;

  StepHandler(
      Leadership leadership, FenceKeeper fence, IntentTable intents, TombstoneTracker tombstones) {
    this.leadership = leadership;
    this.fence = fence;
    this.intents = intents;
    this.tombstones = tombstones;
  }

  Promise<PartitionResponse> applySteps(PartitionRequest.ApplySteps request) {
    PartitionResponse refusal = fence.findRefusal(new FenceTag(request.catalogVersion(), true));
    Schema schema = leadership.context.schemas().findSchema(request.catalogVersion());
    if (refusal != null || schema == null) {
      return Promise.of(refusal != null ? refusal : new PartitionResponse.PartitionBehind());
    }
    var run = new StepRun(request, schema);
    var batches = new ArrayList<Promise<Unit>>();
    for (int start = 0; start < run.statuses.length; start += StepScheduler.STEPS_PER_TURN) {
      int firstIndex = start;
      int count = Math.min(StepScheduler.STEPS_PER_TURN, run.statuses.length - start);
      var finished = new Promise<Unit>();
      batches.add(finished);
      leadership
          .context
          .stepScheduler()
          .submitBatch(
              request.cascadeId(), count, () -> lockRows(run, firstIndex, count, finished));
    }
    return Promise.all(batches).then(_ -> awaitCascades(run));
  }

  Promise<PartitionResponse> removeEntries(PartitionRequest.RemoveEntries request) {
    var response = new Promise<PartitionResponse>();
    long timestamp = leadership.nextTimestamp();
    leadership.propose(
        new Effect.Mutate(timestamp, Mutation.removeEntries(request.entryKeys())),
        () -> {
          long appliedTimestamp = leadership.nextTimestamp();
          request
              .entryKeys()
              .forEach(
                  entryKey -> leadership.history.recordEntryRemoval(entryKey, appliedTimestamp));
          response.complete(PartitionResponse.DONE);
        });
    return response;
  }

  private void lockRows(StepRun run, int firstIndex, int count, Promise<Unit> finished) {
    if (!leadership.isActive()) {
      return;
    }
    Map<byte[], RowStep> stepsByRowKey = KeyMap.createMap();
    var locks = new ArrayList<RowLock>(count);
    var blockers = new ArrayList<LockOwner>(0);
    for (int index = firstIndex; index < firstIndex + count; index++) {
      PartitionRequest.Step step = run.request.steps().get(index);
      Edge edge = run.schema.getEdge(step.foreignKeyId());
      byte[] rowKey = Keys.getRowKey(step.entryKey(), edge.getChild().getId());
      // A second step for the same row stays pending, and is sent again.
      if (stepsByRowKey.putIfAbsent(rowKey, new RowStep(index, edge, step.entryKey(), rowKey))
          == null) {
        intents.dropIntents(rowKey);
        locks.add(new RowLock(rowKey, LockMode.EXCLUSIVE));
        blockers.addAll(leadership.locks.findConflicts(locks.getLast()));
      }
    }
    var owner = new LockOwner(run.request.cascadeId(), locks);
    leadership.locks.enqueue(owner, blockers);
    Runnable evaluation = () -> evaluateSteps(run, stepsByRowKey.values(), owner, finished);
    if (blockers.isEmpty()) {
      evaluation.run();
    } else {
      owner.awaitGrant().onValue(_ -> leadership.context.loop().execute(evaluation));
    }
  }

  private void evaluateSteps(
      StepRun run, Collection<RowStep> steps, LockOwner owner, Promise<Unit> finished) {
    if (!leadership.isActive()) {
      return;
    }
    var pending = new PendingMutation(leadership, owner, Mutation.createEmpty());
    if (fence.findRefusal(new FenceTag(run.request.catalogVersion(), true)) != null) {
      pending.release();
      finished.complete(Unit.VALUE);
      return;
    }
    var deleter =
        new RowDeleter(
            leadership,
            run.schema,
            run.request.cascadeId(),
            run.request.depth(),
            false,
            pending.getMutation());
    for (RowStep step : steps) {
      evaluateStep(run, step, pending, deleter);
    }
    Runnable report =
        () -> {
          steps.forEach(step -> trackStep(run, step));
          finished.complete(Unit.VALUE);
        };
    if (pending.getMutation().writes().isEmpty()) {
      pending.release();
      leadership
          .confirmLeadership()
          .onValue(
              confirmed -> {
                if (confirmed && leadership.isActive()) {
                  report.run();
                }
              });
      return;
    }
    long timestamp = leadership.nextTimestamp();
    pending.publish(timestamp);
    owner.markDecided();
    leadership.propose(
        new Effect.Mutate(timestamp, pending.getMutation()),
        () -> {
          pending.commit(timestamp, tombstones);
          report.run();
        });
  }

  private void evaluateStep(
      StepRun run, RowStep step, PendingMutation pending, RowDeleter deleter) {
    TableSchema table = step.edge.getChild();
    byte[] storedValue = pending.readRow(step.rowKey);
    Row row = storedValue == null ? null : table.getRowCodec().decodeRow(step.rowKey, storedValue);
    if (row == null || !step.edge.getReverseIndex().confirmEntry(step.entryKey, row)) {
      return;
    }
    if (step.edge.getDeleteBehavior() == DeleteBehavior.CASCADE) {
      deleter.deleteRow(table, row, step.entryKey);
      run.rowCount++;
      return;
    }
    long stamp = Row.generateStamp(leadership.context.loop().getRandom());
    List<Write> writes = SetNullWrites.computeWrites(step.edge, row, step.entryKey, stamp);
    if (writes.stream()
        .allMatch(write -> Keys.getPartitionId(write.key()) == leadership.getPartitionId())) {
      pending.getMutation().writes().addAll(writes);
      run.rowCount++;
    } else {
      run.statuses[step.index] = PartitionResponse.StepStatus.NEEDS_TRANSACTION;
    }
  }

  /** Marks an evaluated step as done once the cascade that it started, if any, is done. */
  private void trackStep(StepRun run, RowStep step) {
    if (run.statuses[step.index] == PartitionResponse.StepStatus.NEEDS_TRANSACTION) {
      return;
    }
    Promise<Long> cascade = tombstones.awaitCascadeOfStep(step.rowKey, step.entryKey);
    cascade.onValue(
        rowCount -> {
          run.statuses[step.index] = PartitionResponse.StepStatus.DONE;
          run.rowCount += rowCount;
        });
    if (!cascade.isDone()) {
      run.cascades.add(cascade);
    }
  }

  private Promise<PartitionResponse> awaitCascades(StepRun run) {
    if (run.cascades.isEmpty()) {
      return Promise.of(run.createResults());
    }
    var response = new Promise<PartitionResponse>();
    EventLoop.Timer timer =
        leadership
            .context
            .loop()
            .schedule(POLL_MILLIS, () -> response.complete(run.createResults()));
    Promise.all(run.cascades).map(_ -> run.createResults()).forwardTo(response);
    return response.andFinally(timer::cancel);
  }
}
