package io.kindb.partition.leader;

import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.HybridClock;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Supplier;

/**
 * Shares one event loop between foreground requests and cascades (I11). It takes the cascades in
 * rotation, so a small one never queues behind a giant one.
 *
 * <p>Only a few batches are being replicated at a time. That paces cascades by the speed of the
 * followers' loops as well as this one, so that no queue grows in front of a foreground request.
 */
public final class StepScheduler {
  /** The most steps in one turn, and so in one log entry. */
  static final int STEPS_PER_TURN = 256;

  /** The fixed cost of a batch, in steps. */
  private static final int BATCH_COST = 4;

  private static final int MAX_RUNNING_STEP_COUNT = 1_024;

  /** The limit while the loop serves no client, whose latency the lower one would protect. */
  private static final int MAX_RUNNING_STEP_COUNT_WHEN_IDLE = 4_096;

  /** The removal of stale entries takes its turn like one more cascade. */
  static final TransactionId STALE_ENTRY_REMOVAL = new TransactionId(0, 0);

  /** A batch that runs for longer is waiting for a lock or a dead node, and stops counting. */
  private static final long STALL_MILLIS = 50;

  /** New cascades are refused while one rotation over the running ones takes this long. */
  private static final long OVERLOAD_DELAY_MILLIS = 2_000;

  /** Steps that have been evaluated, and are being replicated until {@code applied} completes. */
  record Batch(int stepCount, Promise<Unit> applied) {
    static final Batch EMPTY = new Batch(0, Promise.done());
  }

  private static final class CascadeQueue {
    final ArrayDeque<Supplier<Batch>> starts = new ArrayDeque<>(2);
    long waitStartMillis;
  }

  private final EventLoop loop;
  private final SequencedMap<TransactionId, CascadeQueue> rotation = new LinkedHashMap<>();
  private final Map<TransactionId, CascadeQueue> pausedQueues = new LinkedHashMap<>();
  private final StepPacer pacer;
  private final Map<Batch, Long> startMillisByRunningBatch = new LinkedHashMap<>();
  private int runningStepCount;
  private int turnStepCount;

  private boolean scheduled;

  public StepScheduler(EventLoop loop, HybridClock clock) {
    pacer = new StepPacer(loop, clock);
    this.loop = loop;
  }

  /** Stops counting the stalled batches. */
  public void handleTick() {
    pacer.handleTick();
    long nowMillis = loop.getMonotonicMillis();
    startMillisByRunningBatch.entrySet().stream()
        .filter(running -> nowMillis - running.getValue() >= STALL_MILLIS)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::finishBatch);
  }

  /** Runs {@code start} in its cascade's turn. It chooses its steps only then. */
  void submitBatch(TransactionId cascadeId, Supplier<Batch> start) {
    CascadeQueue queue = rotation.getOrDefault(cascadeId, pausedQueues.get(cascadeId));
    if (queue == null) {
      queue = new CascadeQueue();
      joinRotation(cascadeId, queue);
    }
    queue.starts.add(start);
    scheduleTurn();
  }

  void recordClientRead() {
    pacer.recordClientRead();
  }

  boolean isOverloaded() {
    return !rotation.isEmpty()
        && loop.getMonotonicMillis() - rotation.firstEntry().getValue().waitStartMillis
            > OVERLOAD_DELAY_MILLIS;
  }

  private void scheduleTurn() {
    if (!scheduled && canStartBatch()) {
      scheduled = true;
      loop.executeAtEndOfTurn(this::runTurn);
    }
  }

  private boolean canStartBatch() {
    return !rotation.isEmpty()
        && runningStepCount
            < (pacer.isServingClients()
                ? MAX_RUNNING_STEP_COUNT
                : MAX_RUNNING_STEP_COUNT_WHEN_IDLE);
  }

  private void runTurn() {
    for (turnStepCount = 0; turnStepCount < STEPS_PER_TURN && canStartBatch(); ) {
      Map.Entry<TransactionId, CascadeQueue> next = rotation.pollFirstEntry();
      takeTurn(next.getKey(), next.getValue());
    }
    scheduled = turnStepCount >= STEPS_PER_TURN;
    if (scheduled) {
      loop.executeNextTurn(this::runTurn);
    }
  }

  private void takeTurn(TransactionId cascadeId, CascadeQueue queue) {
    boolean paced = pacer.isPaced(cascadeId);
    if (paced && pacer.getPauseMillis() > 0) {
      pauseQueue(cascadeId, queue);
      return;
    }
    Supplier<Batch> start = queue.starts.remove();
    if (!queue.starts.isEmpty()) {
      joinRotation(cascadeId, queue);
    }
    if (paced) {
      pacer.runPaced(() -> startBatch(start));
    } else {
      startBatch(start);
    }
  }

  private void pauseQueue(TransactionId cascadeId, CascadeQueue queue) {
    if (pausedQueues.isEmpty()) {
      loop.schedule(
          pacer.getPauseMillis(),
          () -> {
            pausedQueues.forEach(this::joinRotation);
            pausedQueues.clear();
            scheduleTurn();
          });
    }
    pausedQueues.put(cascadeId, queue);
  }

  private void startBatch(Supplier<Batch> start) {
    Batch batch = start.get();
    turnStepCount += batch.stepCount + BATCH_COST;
    if (!batch.applied.isDone()) {
      startMillisByRunningBatch.put(batch, loop.getMonotonicMillis());
      runningStepCount += batch.stepCount;
      batch.applied.onValue(_ -> finishBatch(batch));
    }
  }

  private void finishBatch(Batch batch) {
    if (startMillisByRunningBatch.remove(batch) != null) {
      runningStepCount -= batch.stepCount;
      scheduleTurn();
    }
  }

  private void joinRotation(TransactionId cascadeId, CascadeQueue queue) {
    queue.waitStartMillis = loop.getMonotonicMillis();
    rotation.put(cascadeId, queue);
  }
}
