package io.kindb.integrity.cascade;

import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Promise;
import io.kindb.txn.Gateway;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sends the steps of one cascade, at one depth, from one event loop.
 *
 * <p>Each level has its own window of unfinished steps. That bounds the cascade's memory, and
 * cannot deadlock, because a step waits only for deeper levels. The window is refilled half at a
 * time, so that one request carries many steps even when they scatter over thousands of partitions.
 */
final class CascadeLevel {
  /** {@code depth} is that of the rows that the steps change. */
  record Id(TransactionId cascadeId, long catalogVersion, int depth) {}

  private static final int MIN_WINDOW_STEP_COUNT = 4_096;
  private static final int MAX_WINDOW_STEP_COUNT = 32_768;
  private static final int WINDOW_STEPS_PER_PARTITION = 32;
  private static final int SCANNED_STEPS_PER_TURN = 1_024;
  private static final int MAX_STEPS_PER_REQUEST = 512;
  private static final long RETRY_DELAY_MILLIS = 20;

  /**
   * With this many steps in flight, new ones wait until they are as many, or {@link
   * #LINGER_MILLIS}.
   */
  private static final int LINGER_STEP_COUNT = 256;

  private static final long LINGER_MILLIS = 50;

  private final Gateway gateway;
  private final Id id;
  private final Runnable onIdle;
  private final int windowStepCount;
  private final ArrayDeque<TombstoneTask> unscannedTasks = new ArrayDeque<>(2);
  private Map<Integer, List<ChildStep>> unsentStepsByPartitionId = new LinkedHashMap<>();
  private int unsentCount;
  private int unfinishedCount;
  private boolean scanning;
  private boolean sendScheduled;

  CascadeLevel(Gateway gateway, Id id, Runnable onIdle) {
    this.gateway = gateway;
    this.id = id;
    this.onIdle = onIdle;
    windowStepCount =
        Math.clamp(
            (long) WINDOW_STEPS_PER_PARTITION * gateway.getLatestSchema().getPartitionCount(),
            MIN_WINDOW_STEP_COUNT,
            MAX_WINDOW_STEP_COUNT);
  }

  void addTask(TombstoneTask task) {
    unscannedTasks.add(task);
    refillWindow();
  }

  private void refillWindow() {
    if (scanning || unfinishedCount > windowStepCount / 2) {
      return;
    }
    if (!unscannedTasks.isEmpty()) {
      scanning = true;
      gateway.loop().executeAtEndOfTurn(() -> scanPages(0));
    } else if (unfinishedCount == 0) {
      onIdle.run();
    }
  }

  private void scanPages(int initialCost) {
    int cost = initialCost;
    while (!unscannedTasks.isEmpty() && unfinishedCount < windowStepCount) {
      if (cost >= SCANNED_STEPS_PER_TURN) {
        gateway.loop().executeNextTurn(() -> scanPages(0));
        return;
      }
      Promise<List<ChildStep>> page = unscannedTasks.getFirst().scanPage(SCANNED_STEPS_PER_TURN);
      if (!page.isDone()) {
        sendSteps();
        page.onValue(steps -> scanPages(addPage(steps)));
        return;
      }
      cost += addPage(page.getValue());
    }
    scanning = false;
    int inFlightCount = unfinishedCount - unsentCount;
    scheduleSend(
        inFlightCount < Math.max(LINGER_STEP_COUNT, unsentCount)
                || unfinishedCount >= windowStepCount
            ? 0
            : LINGER_MILLIS);
    refillWindow();
  }

  /** Queues a page of the first task, and returns its cost in steps. A seek costs about 16. */
  private int addPage(List<ChildStep> steps) {
    unfinishedCount += steps.size();
    steps.forEach(this::queueStep);
    if (unscannedTasks.getFirst().isScanned()) {
      unscannedTasks.remove();
    }
    return steps.size() + 16;
  }

  private void queueStep(ChildStep step) {
    unsentCount++;
    unsentStepsByPartitionId
        .computeIfAbsent(Keys.getRowPartitionId(step.step().entryKey()), _ -> new ArrayList<>())
        .add(step);
  }

  private void scheduleSend(long delayMillis) {
    if (delayMillis == 0) {
      sendSteps();
    } else if (!sendScheduled && unsentCount > 0) {
      sendScheduled = true;
      gateway
          .loop()
          .schedule(
              delayMillis,
              () -> {
                sendScheduled = false;
                sendSteps();
              });
    }
  }

  private void sendSteps() {
    Map<Integer, List<ChildStep>> stepsByPartitionId = unsentStepsByPartitionId;
    unsentStepsByPartitionId = new LinkedHashMap<>();
    unsentCount = 0;
    stepsByPartitionId.forEach(
        (partitionId, steps) -> {
          for (int start = 0; start < steps.size(); start += MAX_STEPS_PER_REQUEST) {
            sendRequest(
                partitionId,
                steps.subList(start, Math.min(steps.size(), start + MAX_STEPS_PER_REQUEST)));
          }
        });
  }

  private void sendRequest(int partitionId, List<ChildStep> steps) {
    var requestSteps = new ArrayList<PartitionRequest.Step>(steps.size());
    steps.forEach(step -> requestSteps.add(step.step()));
    gateway
        .router()
        .send(
            partitionId,
            new PartitionRequest.ApplySteps(
                id.catalogVersion, id.cascadeId, id.depth, requestSteps))
        .onComplete((response, _) -> handleResponse(steps, response));
  }

  private void handleResponse(List<ChildStep> steps, @Nullable PartitionResponse response) {
    if (response instanceof PartitionResponse.StepResults results) {
      steps.getFirst().task().addRowCount(results.rowCount());
      for (int index = 0; index < steps.size(); index++) {
        handleStatus(steps.get(index), results.statuses().get(index));
      }
    } else if (response instanceof PartitionResponse.SenderBehind) {
      // The version is retired, so its cascades are complete and these steps are repetitions.
      steps.forEach(this::finishStep);
    } else {
      steps.forEach(this::retryStep);
    }
  }

  private void handleStatus(ChildStep step, PartitionResponse.StepStatus status) {
    switch (status) {
      case DONE -> finishStep(step);
      case PENDING -> retryStep(step);
      case NEEDS_TRANSACTION ->
          SetNullTransaction.clearReference(gateway, id, step.step())
              .onComplete(
                  (done, _) ->
                      handleStatus(
                          step,
                          Boolean.TRUE.equals(done)
                              ? PartitionResponse.StepStatus.DONE
                              : PartitionResponse.StepStatus.PENDING));
    }
  }

  private void retryStep(ChildStep step) {
    if (step.task().isActive()) {
      queueStep(step);
      scheduleSend(RETRY_DELAY_MILLIS);
    } else {
      releaseWindowSlot();
    }
  }

  private void finishStep(ChildStep step) {
    step.task().finishStep(step.page());
    releaseWindowSlot();
  }

  private void releaseWindowSlot() {
    unfinishedCount--;
    refillWindow();
  }
}
