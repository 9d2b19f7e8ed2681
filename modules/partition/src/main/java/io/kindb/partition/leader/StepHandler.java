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
import io.kindb.partition.protocol.TransactionId;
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
import java.util.function.BiFunction;

/**
 * Applies cascade steps to this partition's rows. A step acts only on a row that still holds the
 * entry's reference, so it is idempotent and a late one is harmless (I8).
 */
final class StepHandler {
  /** After this long a request is answered, and its steps that have not started stay pending. */
  private static final long POLL_MILLIS = 1_000;

  /** One request, whose steps are evaluated in batches. */
  private static final class StepRun {
    final PartitionRequest.ApplySteps request;
    final Schema schema;
    final PartitionResponse.StepStatus[] statuses;
    final List<Promise<Long>> cascades = new ArrayList<>(0);
    final Promise<PartitionResponse> response = new Promise<>();
    long rowCount;

    StepRun(PartitionRequest.ApplySteps request, Schema schema) {
      this.request = request;
      this.schema = schema;
      statuses = new PartitionResponse.StepStatus[request.steps().size()];
      Arrays.fill(statuses, PartitionResponse.StepStatus.PENDING);
    }

    void respond() {
      response.complete(new PartitionResponse.StepResults(List.of(statuses), rowCount));
    }
  }

  private record RowStep(int index, Edge edge, byte[] entryKey, byte[] rowKey) {}

  private final Leadership leadership;
  private final FenceKeeper fence;
  private final IntentTable intents;
  private final TombstoneTracker tombstones;
  private final CleanupWriter cleanup;

  StepHandler(
      Leadership leadership,
      FenceKeeper fence,
      IntentTable intents,
      TombstoneTracker tombstones,
      CleanupWriter cleanup) {
    this.cleanup = cleanup;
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
    EventLoop.Timer timer = leadership.context.loop().schedule(POLL_MILLIS, run::respond);
    if (!leadership.context.staleEntryCollector().isFull()) {
      scheduleBatches(
              request.cascadeId(),
              run.statuses.length,
              (start, end) -> run.response.isDone() ? Promise.done() : lockRows(run, start, end))
          .then(_ -> Promise.all(run.cascades))
          .onValue(_ -> run.respond());
    }
    return run.response.andFinally(timer::cancel);
  }

  Promise<PartitionResponse> removeEntries(List<byte[]> entryKeys) {
    return scheduleBatches(
            StepScheduler.STALE_ENTRY_REMOVAL,
            entryKeys.size(),
            (start, end) -> {
              cleanup.addEntries(entryKeys.subList(start, end));
              return cleanup.flushNow();
            })
        .map(_ -> PartitionResponse.DONE);
  }

  /** Runs {@code evaluation} on consecutive index ranges of {@code [0, count)}. */
  private Promise<List<Unit>> scheduleBatches(
      TransactionId cascadeId, int count, BiFunction<Integer, Integer, Promise<Unit>> evaluation) {
    var batches = new ArrayList<Promise<Unit>>();
    for (int index = 0; index < count; index += StepScheduler.STEPS_PER_TURN) {
      int start = index;
      int end = Math.min(count, start + StepScheduler.STEPS_PER_TURN);
      batches.add(
          leadership
              .context
              .stepScheduler()
              .submitBatch(
                  cascadeId,
                  end - start,
                  () -> leadership.isActive() ? evaluation.apply(start, end) : Promise.done()));
    }
    return Promise.all(batches);
  }

  private Promise<Unit> lockRows(StepRun run, int start, int end) {
    Map<byte[], RowStep> stepsByRowKey = KeyMap.createMap();
    var locks = new ArrayList<RowLock>(end - start);
    var blockers = new ArrayList<LockOwner>(0);
    for (int index = start; index < end; index++) {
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
    var finished = new Promise<Unit>();
    Runnable evaluation = () -> evaluateSteps(run, stepsByRowKey.values(), owner, finished);
    if (blockers.isEmpty()) {
      evaluation.run();
    } else {
      owner.awaitGrant().onValue(_ -> leadership.context.loop().execute(evaluation));
    }
    return finished;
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
    pending.prefetchRows(steps.stream().map(RowStep::rowKey).toList());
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
        .allMatch(write -> write instanceof Write.RemoveEntry || leadership.isLocal(write.key()))) {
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
}
