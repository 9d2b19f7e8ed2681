package io.kindb.partition.leader;

import io.kindb.catalog.Schema;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Queues a partition's cascade steps, and merges those of one cascade and depth into batches. */
final class StepHandler {
  /** After this long a request is answered, and its steps that have not started stay pending. */
  private static final long POLL_MILLIS = 2_000;

  private record QueueId(TransactionId cascadeId, long catalogVersion, int depth) {}

  private final Leadership leadership;
  private final FenceKeeper fence;
  private final RowLockHandler rowLocks;
  private final TombstoneTracker tombstones;
  private final CleanupWriter cleanup;

  /** Each queue has one submission in the scheduler. */
  private final Map<QueueId, ArrayDeque<StepRun>> queuesById = new HashMap<>();

  StepHandler(
      Leadership leadership,
      FenceKeeper fence,
      RowLockHandler rowLocks,
      TombstoneTracker tombstones,
      CleanupWriter cleanup) {
    this.cleanup = cleanup;
    this.leadership = leadership;
    this.fence = fence;
    this.rowLocks = rowLocks;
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
      var id = new QueueId(request.cascade().id(), request.catalogVersion(), request.depth());
      ArrayDeque<StepRun> queue = queuesById.computeIfAbsent(id, _ -> new ArrayDeque<>(2));
      queue.add(run);
      if (queue.size() == 1) {
        submitQueue(id, queue);
      }
    }
    return run.response.andFinally(timer::cancel);
  }

  Promise<PartitionResponse> removeEntries(List<byte[]> entryKeys) {
    var removals = new ArrayList<Promise<Unit>>();
    for (int start = 0; start < entryKeys.size(); start += StepScheduler.MAX_TURN_COST) {
      List<byte[]> batch =
          entryKeys.subList(start, Math.min(entryKeys.size(), start + StepScheduler.MAX_TURN_COST));
      var removed = new Promise<Unit>();
      removals.add(removed);
      leadership
          .context
          .stepScheduler()
          .submitBatch(StepScheduler.STALE_ENTRY_REMOVAL, 0, () -> startRemoval(batch, removed));
    }
    return Promise.all(removals).map(_ -> PartitionResponse.DONE);
  }

  private StepScheduler.Batch startRemoval(List<byte[]> entryKeys, Promise<Unit> removed) {
    if (!leadership.isActive()) {
      return StepScheduler.Batch.EMPTY;
    }
    cleanup.addEntries(entryKeys);
    boolean replicatesNow = cleanup.isFull();
    cleanup.flushLater().forwardTo(removed);
    return new StepScheduler.Batch(entryKeys.size(), replicatesNow ? removed : Promise.done());
  }

  private void submitQueue(QueueId id, ArrayDeque<StepRun> queue) {
    leadership
        .context
        .stepScheduler()
        .submitBatch(id.cascadeId, id.depth, () -> startBatch(id, queue));
  }

  private StepScheduler.Batch startBatch(QueueId id, ArrayDeque<StepRun> queue) {
    if (!leadership.isActive()) {
      return StepScheduler.Batch.EMPTY;
    }
    List<RowStep> steps = takeSteps(queue);
    if (queue.isEmpty()) {
      queuesById.remove(id);
    } else {
      submitQueue(id, queue);
    }
    return startSteps(steps);
  }

  /** The sender repeats the steps of a request that has been answered. */
  private void submitRemainder(List<RowStep> steps) {
    PartitionRequest.ApplySteps request = steps.getFirst().run.request;
    leadership
        .context
        .stepScheduler()
        .submitBatch(
            request.cascade().id(),
            request.depth(),
            () -> {
              steps.removeIf(step -> step.run.response.isDone());
              return leadership.isActive() ? startSteps(steps) : StepScheduler.Batch.EMPTY;
            });
  }

  private StepBatch createBatch(List<RowStep> steps) {
    return new StepBatch(leadership, fence, tombstones, steps, this::submitRemainder);
  }

  private StepScheduler.Batch startSteps(List<RowStep> steps) {
    // A repeated step that has already created its tombstone only has to wait for it.
    steps.removeIf(tombstones::attachCreator);
    steps.removeIf(this::deferIfLocked);
    if (steps.isEmpty()) {
      return StepScheduler.Batch.EMPTY;
    }
    StepBatch batch = createBatch(steps);
    Promise<Unit> applied = batch.start();
    return new StepScheduler.Batch(batch.computeCost(), applied);
  }

  /** A step on a row that a transaction has locked waits by itself, and delays no other step. */
  private boolean deferIfLocked(RowStep step) {
    if (!leadership.rowLocks.isBlocked(step.rowKey, step.getLockMode(), null)) {
      return false;
    }
    rowLocks.runUnderLock(
        step.rowKey, step.getLockMode(), () -> createBatch(new ArrayList<>(List.of(step))).start());
    return true;
  }

  private List<RowStep> takeSteps(ArrayDeque<StepRun> queue) {
    var steps = new ArrayList<RowStep>();
    int remainingCost = leadership.context.stepScheduler().getMaxBatchCost();
    while (!queue.isEmpty()) {
      if (!queue.getFirst().hasUntakenStep()) {
        queue.remove();
      } else if (remainingCost > 0) {
        RowStep step = queue.getFirst().takeStep(leadership.getPartitionId());
        if (step != null) {
          steps.add(step);
          remainingCost -= step.getCost();
        }
      } else {
        break;
      }
    }
    return steps;
  }
}
