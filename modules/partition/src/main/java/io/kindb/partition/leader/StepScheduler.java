package io.kindb.partition.leader;

import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.HybridClock;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SequencedMap;
import java.util.function.Supplier;

/**
 * Shares one event loop between foreground requests and cascades (I11). It takes the cascades in
 * rotation, so a small one never queues behind a giant one. Within a cascade the deepest steps come
 * first, so few tombstones exist at a time.
 *
 * <p>Only a few batches are being replicated at a time. That paces cascades by the speed of the
 * followers' loops as well as this one, so that no queue grows in front of a foreground request.
 *
 * <p>Costs are in point reads: a step on a row without child tables costs 1.
 */
public final class StepScheduler {
  /** The limit on one turn, and so on one log entry. It takes about a millisecond. */
  static final int MAX_TURN_COST = 256;

  private static final int MAX_RUNNING_COST = 1_024;

  /** The limits are higher while the loop serves no client, whose latency they would protect. */
  private static final int IDLE_FACTOR = 4;

  private static final int LOG_ENTRY_COST = 4;

  /** The removal of stale entries takes its turn like one more cascade. */
  static final TransactionId STALE_ENTRY_REMOVAL = new TransactionId(0, 0);

  /** A batch that runs for longer is waiting for a lock or a dead node, and stops counting. */
  private static final long STALL_MILLIS = 50;

  /** New cascades are refused while one rotation over the running ones takes this long. */
  private static final long OVERLOAD_DELAY_MILLIS = 2_000;

  /** Steps that have been evaluated, and are being replicated until {@code applied} completes. */
  record Batch(int cost, Promise<Unit> applied) {
    static final Batch EMPTY = new Batch(0, Promise.done());
  }

  private record Submission(int depth, long sequenceNumber, Supplier<Batch> start) {
    static final Comparator<Submission> ORDER =
        Comparator.comparingInt(Submission::depth)
            .reversed()
            .thenComparingLong(Submission::sequenceNumber);
  }

  private static final class CascadeQueue {
    final PriorityQueue<Submission> submissions = new PriorityQueue<>(2, Submission.ORDER);
    long waitStartMillis;

    /** The work that was started since the queue was last empty. */
    long startedCost;
  }

  private final EventLoop loop;
  private final SequencedMap<TransactionId, CascadeQueue> rotation = new LinkedHashMap<>();
  private final Map<TransactionId, CascadeQueue> pausedQueues = new LinkedHashMap<>();
  private final StepPacer pacer;
  private final Map<Batch, Long> startMillisByRunningBatch = new LinkedHashMap<>();
  private long submissionCount;
  private int runningCost;
  private int turnCost;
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
  void submitBatch(TransactionId cascadeId, int depth, Supplier<Batch> start) {
    CascadeQueue queue = rotation.getOrDefault(cascadeId, pausedQueues.get(cascadeId));
    if (queue == null) {
      queue = new CascadeQueue();
      joinRotation(cascadeId, queue);
    }
    queue.submissions.add(new Submission(depth, submissionCount++, start));
    scheduleTurn();
  }

  int getMaxBatchCost() {
    return pacer.isServingClients() ? MAX_TURN_COST : IDLE_FACTOR * MAX_TURN_COST / 2;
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
        && runningCost < MAX_RUNNING_COST * (pacer.isServingClients() ? 1 : IDLE_FACTOR);
  }

  private void runTurn() {
    for (turnCost = 0; turnCost < MAX_TURN_COST && canStartBatch(); ) {
      Map.Entry<TransactionId, CascadeQueue> next = rotation.firstEntry();
      takeTurn(next.getKey(), next.getValue());
    }
    scheduled = turnCost >= MAX_TURN_COST;
    if (scheduled) {
      loop.executeNextTurn(this::runTurn);
    }
  }

  private void takeTurn(TransactionId cascadeId, CascadeQueue queue) {
    boolean paced = pacer.isPaced(cascadeId, queue.startedCost);
    if (paced && pacer.getPauseMillis() > 0) {
      rotation.remove(cascadeId);
      pauseQueue(cascadeId, queue);
      return;
    }
    if (paced) {
      pacer.runPaced(cascadeId, () -> startBatch(queue));
    } else {
      startBatch(queue);
    }
    rotation.remove(cascadeId);
    if (!queue.submissions.isEmpty()) {
      joinRotation(cascadeId, queue);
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

  private void startBatch(CascadeQueue queue) {
    Batch batch = queue.submissions.remove().start.get();
    turnCost += batch.cost + LOG_ENTRY_COST;
    queue.startedCost += batch.cost;
    if (!batch.applied.isDone()) {
      startMillisByRunningBatch.put(batch, loop.getMonotonicMillis());
      runningCost += batch.cost;
      batch.applied.onValue(_ -> finishBatch(batch));
    }
  }

  private void finishBatch(Batch batch) {
    if (startMillisByRunningBatch.remove(batch) != null) {
      runningCost -= batch.cost;
      scheduleTurn();
    }
  }

  private void joinRotation(TransactionId cascadeId, CascadeQueue queue) {
    queue.waitStartMillis = loop.getMonotonicMillis();
    rotation.put(cascadeId, queue);
  }
}
