package io.kindb.partition.leader;

import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Shares one event loop between foreground requests and cascades (I11). It evaluates a bounded
 * number of steps per turn, taking the cascades in rotation, so a small one never queues behind a
 * giant one.
 */
public final class StepScheduler {
  /** The most steps in one turn, and so in one log entry. */
  static final int STEPS_PER_TURN = 128;

  /** Steps pause while this many tombstones only await the removal of their entries. */
  private static final int MAX_CLEANUP_COUNT = 50_000;

  /** New cascades are refused while one rotation over the running ones takes this long. */
  private static final long OVERLOAD_DELAY_MILLIS = 2_000;

  private record Batch(int stepCount, Runnable evaluation) {}

  private static final class CascadeQueue {
    final ArrayDeque<Batch> batches = new ArrayDeque<>(2);
    long waitStartMillis;
  }

  private final EventLoop loop;
  private final SequencedMap<TransactionId, CascadeQueue> rotation = new LinkedHashMap<>();
  private int cleanupCount;
  private boolean scheduled;

  public StepScheduler(EventLoop loop) {
    this.loop = loop;
  }

  void submitBatch(TransactionId cascadeId, int stepCount, Runnable evaluation) {
    CascadeQueue queue = rotation.get(cascadeId);
    if (queue == null) {
      queue = new CascadeQueue();
      joinRotation(cascadeId, queue);
    }
    queue.batches.add(new Batch(stepCount, evaluation));
    if (!scheduled) {
      scheduled = true;
      loop.executeAtEndOfTurn(this::runBatches);
    }
  }

  void addCleanupCount(int delta) {
    cleanupCount += delta;
  }

  boolean isOverloaded() {
    return !rotation.isEmpty()
        && loop.getMonotonicMillis() - rotation.firstEntry().getValue().waitStartMillis
            > OVERLOAD_DELAY_MILLIS;
  }

  private void runBatches() {
    if (cleanupCount > MAX_CLEANUP_COUNT) {
      loop.schedule(1, this::runBatches);
      return;
    }
    for (int stepCount = 0; stepCount < STEPS_PER_TURN && !rotation.isEmpty(); ) {
      Map.Entry<TransactionId, CascadeQueue> next = rotation.pollFirstEntry();
      Batch batch = next.getValue().batches.remove();
      if (!next.getValue().batches.isEmpty()) {
        joinRotation(next.getKey(), next.getValue());
      }
      stepCount += batch.stepCount;
      batch.evaluation.run();
    }
    scheduled = !rotation.isEmpty();
    if (scheduled) {
      loop.executeNextTurn(this::runBatches);
    }
  }

  private void joinRotation(TransactionId cascadeId, CascadeQueue queue) {
    queue.waitStartMillis = loop.getMonotonicMillis();
    rotation.put(cascadeId, queue);
  }
}
