package io.kindb.partition.leader.cascade;

import io.kindb.catalog.Schema;
import io.kindb.partition.leader.CatalogFence;
import io.kindb.partition.leader.Leadership;
import io.kindb.partition.leader.ProposedRows;
import io.kindb.partition.leader.lock.RowLockHandler;
import io.kindb.partition.lock.LockOwner;
import io.kindb.partition.protocol.CascadePriority;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.LockMode;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.Step;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.state.KeyMap;
import io.kindb.partition.state.RowLock;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.WorkClass;
import io.kindb.runtime.WorkPriority;
import io.kindb.runtime.WorkScheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Queues a partition's cascade steps, and merges those of one cascade and depth into batches. */
public final class StepHandler {
  /** After this long a request is answered, and its steps that have not started stay pending. */
  private static final long POLL_MILLIS = 2_000;

  private static final long STALLED_STEP_DELAY_MILLIS = 500;

  private record QueueId(TransactionId cascadeId, long catalogVersion, int depth, boolean paced) {}

  private final Leadership leadership;
  private final CascadeContext context;
  private final CatalogFence fence;
  private final RowLockHandler rowLocks;
  private final TombstoneTracker tombstones;
  private final CleanupWriter cleanup;
  private final ProposedRows nulledRows = new ProposedRows();

  /** Each queue has one submission in the scheduler. */
  private final Map<QueueId, ArrayDeque<StepRun>> queuesById = new HashMap<>();

  /** The rows of the batches that have been waiting for a whole poll, with the batch of each. */
  private final Map<byte[], StepBatch> stalledBatchesByRowKey = KeyMap.createLookupMap();

  /** The tasks that wait until the stale entries are below their limit. */
  private final ArrayDeque<Runnable> pausedSubmissions = new ArrayDeque<>(0);

  public StepHandler(
      Leadership leadership,
      CascadeContext context,
      CatalogFence fence,
      RowLockHandler rowLocks,
      TombstoneTracker tombstones,
      CleanupWriter cleanup) {
    this.cleanup = cleanup;
    this.leadership = leadership;
    this.context = context;
    this.fence = fence;
    this.rowLocks = rowLocks;
    this.tombstones = tombstones;
  }

  public Promise<PartitionResponse> applySteps(PartitionRequest.ApplySteps request) {
    PartitionResponse refusal =
        fence.findRefusal(new FenceTag(request.catalogVersion(), /* cascadeStep= */ true));
    Schema schema = leadership.context.schemas().findSchema(request.catalogVersion());
    if (refusal != null || schema == null) {
      return Promise.of(refusal != null ? refusal : new PartitionResponse.PartitionBehind());
    }
    if (request.paced() && !context.pacedStepBudget().tryReserveMemory(request)) {
      return Promise.of(new PartitionResponse.Overloaded());
    }
    var run = new StepRun(request, schema);
    if (request.paced()) {
      run.response.onValue(_ -> context.pacedStepBudget().releaseMemory(request));
    }
    context.lockWaits().recordWait(request.cascade().id(), request.lockWaitMillis());
    var id =
        new QueueId(
            request.cascade().id(), request.catalogVersion(), request.depth(), request.paced());
    ArrayDeque<StepRun> queue = queuesById.computeIfAbsent(id, _ -> new ArrayDeque<>(2));
    queue.add(run);
    if (queue.size() == 1) {
      long lingerMillis =
          request.paced() ? CascadePriority.computeLingerMillis(request.width()) : 0;
      if (lingerMillis == 0) {
        submitQueue(id, queue);
      } else {
        leadership.context.loop().schedule(lingerMillis, () -> submitQueue(id, queue));
      }
    }
    // A queue that more urgent work starves would keep every repetition of its requests.
    while (queue.size() > 1 && queue.getFirst().response.isDone()) {
      queue.remove();
    }
    long pollMillis = POLL_MILLIS + request.getExtraWaitMillis();
    EventLoop.Timer timer = leadership.context.loop().schedule(pollMillis, run::respond);
    run.response.onValue(_ -> timer.cancel());
    return run.response;
  }

  public void resumePausedTasks() {
    while (!pausedSubmissions.isEmpty() && !context.staleEntryCollector().isFull()) {
      pausedSubmissions.remove().run();
    }
  }

  public Promise<PartitionResponse> removeEntries(List<byte[]> entryKeys) {
    // The entry of a prepared transaction would be stored after its removal.
    var writers = new ArrayList<LockOwner>(0);
    entryKeys.forEach(key -> writers.addAll(leadership.pendingWrites.listUndecidedWriters(key)));
    return Leadership.awaitReleases(writers).then(_ -> submitRemovals(entryKeys));
  }

  private Promise<PartitionResponse> submitRemovals(List<byte[]> entryKeys) {
    EventLoop loop = leadership.context.loop();
    WorkPriority priority = WorkPriority.createFifo(WorkClass.CLEANUP, loop);
    var removals = new ArrayList<Promise<Unit>>();
    for (int start = 0; start < entryKeys.size(); start += WorkScheduler.MAX_TASK_COST) {
      List<byte[]> batch =
          entryKeys.subList(start, Math.min(entryKeys.size(), start + WorkScheduler.MAX_TASK_COST));
      var removed = new Promise<Unit>();
      removals.add(removed);
      leadership.submitTask(priority, () -> startRemoval(batch, removed));
    }
    return Promise.all(removals).map(_ -> PartitionResponse.DONE);
  }

  private int startRemoval(List<byte[]> entryKeys, Promise<Unit> removed) {
    if (!leadership.isActive()) {
      return 0;
    }
    cleanup.addEntries(entryKeys);
    (entryKeys.stream().anyMatch(leadership::isOrderedEntry)
            ? cleanup.flushNow()
            : cleanup.flushLater())
        .forwardTo(removed);
    return entryKeys.size();
  }

  private void submitQueue(QueueId id, ArrayDeque<StepRun> queue) {
    PartitionRequest.ApplySteps request = queue.getFirst().request;
    if (id.paced) {
      context
          .executor()
          .submitLocalSteps(
              leadership.computePriority(
                  id.cascadeId, Math.max(request.width(), CascadePriority.MIN_LARGE_WIDTH)),
              () -> startPacedBatch(id, queue));
    } else {
      submitTask(request, () -> leadership.isActive() ? startSteps(takeBatch(id, queue)) : 0);
    }
  }

  /** The steps occupy the window until each is applied, or waits for a lock or for descendants. */
  private CascadeExecutor.StartedSteps startPacedBatch(QueueId id, ArrayDeque<StepRun> queue) {
    var steps = new ArrayList<RowStep>();
    if (leadership.isActive()) {
      leadership.runGuarded(() -> steps.addAll(takeBatch(id, queue)));
    }
    if (steps.isEmpty()) {
      return new CascadeExecutor.StartedSteps(0, Promise.done());
    }
    var applied = new Promise<Unit>();
    int[] unfinishedCount = {steps.size()};
    Runnable listener =
        () -> {
          if (--unfinishedCount[0] == 0) {
            applied.complete(Unit.VALUE);
          }
        };
    int cost = 0;
    for (RowStep step : steps) {
      step.resultListener = listener;
      cost += step.getCost();
    }
    submitSteps(steps);
    return new CascadeExecutor.StartedSteps(cost, applied);
  }

  /** Chooses the steps as late as possible, and submits the remainder of {@code queue} again. */
  private List<RowStep> takeBatch(QueueId id, ArrayDeque<StepRun> queue) {
    List<RowStep> steps = takeSteps(queue);
    if (queue.isEmpty()) {
      queuesById.remove(id);
    } else {
      submitQueue(id, queue);
    }
    return steps;
  }

  /** The sender repeats the steps of a request that has been answered. */
  private void submitSteps(List<RowStep> steps) {
    submitTask(
        steps.getFirst().run.request,
        () -> {
          steps.removeIf(RowStep::abandonIfAnswered);
          return leadership.isActive() ? startSteps(steps) : 0;
        });
  }

  private void submitTask(PartitionRequest.ApplySteps request, WorkScheduler.Task task) {
    WorkPriority priority = leadership.computePriority(request.cascade().id(), request.width());
    leadership.submitTask(
        priority,
        () -> {
          StaleEntryCollector collector = context.staleEntryCollector();
          if (CascadePriority.isLarge(request.width())
              ? collector.isBehind()
              : collector.isFull()) {
            pausedSubmissions.add(() -> submitTask(request, task));
            return 0;
          }
          return task.run();
        });
  }

  private int startSteps(List<RowStep> steps) {
    // A repeated step that has already created its tombstone only has to wait for it.
    steps.removeIf(tombstones::attachCreator);
    steps.removeIf(this::refuseIfStalled);
    steps.removeIf(this::deferIfLocked);
    return steps.isEmpty() ? 0 : runBatch(steps);
  }

  /** Returns the cost of the batch. */
  private int runBatch(List<RowStep> steps) {
    var batch =
        new StepBatch(leadership, context, fence, tombstones, nulledRows, steps, this::submitSteps);
    Promise<Unit> applied = batch.start();
    Runnable markStalled =
        () -> {
          List<byte[]> rowKeys = steps.stream().map(step -> step.rowKey).toList();
          rowKeys.forEach(rowKey -> stalledBatchesByRowKey.put(rowKey, batch));
          applied.onValue(_ -> rowKeys.forEach(key -> stalledBatchesByRowKey.remove(key, batch)));
        };
    applied.andFinally(leadership.context.loop().schedule(POLL_MILLIS, markStalled)::cancel);
    return batch.computeCost();
  }

  /**
   * A batch can wait for a prepared transaction throughout an outage. The repetitions of its steps
   * do not queue behind it.
   */
  private boolean refuseIfStalled(RowStep step) {
    if ((stalledBatchesByRowKey.isEmpty() || !stalledBatchesByRowKey.containsKey(step.rowKey))
        && !leadership.isClosed(step.rowKey)) {
      return false;
    }
    step.status = PartitionResponse.StepStatus.PENDING;
    leadership.context.loop().schedule(STALLED_STEP_DELAY_MILLIS, () -> step.finish(0));
    return true;
  }

  /** A step on a row that a transaction has locked waits by itself, and delays no other step. */
  private boolean deferIfLocked(RowStep step) {
    if (!leadership.rowLocks.isBlocked(step.rowKey, step.getLockMode(), null) || isStale(step)) {
      return false;
    }
    step.markWaiting();
    rowLocks.runUnderLock(
        step.run.request.cascade().id(),
        step.rowKey,
        step.getLockMode(),
        () -> runBatch(new ArrayList<>(List.of(step))));
    return true;
  }

  /**
   * Returns whether the row has lost the step's reference, and no commit in progress can restore
   * it. The step's batch takes the commit lock in the same task, so it will change nothing.
   */
  private boolean isStale(RowStep step) {
    return leadership.locks.findConflicts(new RowLock(step.rowKey, LockMode.EXCLUSIVE)).isEmpty()
        && Step.findTargetRow(
                step.edge, step.rowKey, leadership.storage.get(step.rowKey), step.referenceId)
            == null;
  }

  private List<RowStep> takeSteps(ArrayDeque<StepRun> queue) {
    var steps = new ArrayList<RowStep>();
    int remainingCost = WorkScheduler.MAX_TASK_COST;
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
