package io.kindb.integrity.cascade;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Keys;
import io.kindb.partition.leader.TombstoneHandle;
import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.Step;
import io.kindb.partition.protocol.StepList;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.UnreachableException;
import io.kindb.txn.Gateway;
import io.kindb.txn.PartitionRouter;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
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
  record Id(CascadeAddress cascade, long catalogVersion, int depth) {}

  /** The steps of one request, and the page of each. */
  private static final class Outbox {
    final StepList.Builder steps = new StepList.Builder();
    final List<RangeProgress.Page> pages = new ArrayList<>();
    final int partitionId;

    Outbox(int partitionId) {
      this.partitionId = partitionId;
    }
  }

  // The window is a sum of step weights.
  private static final int MIN_WINDOW_WEIGHT = 32_768;
  private static final int MAX_WINDOW_WEIGHT = 262_144;
  private static final int WINDOW_WEIGHT_PER_PARTITION = 256;

  private static final int SCANNED_STEPS_PER_TURN = 1_024;

  /** The fixed cost of a page, in scanned steps. */
  private static final int PAGE_COST = 8;

  private static final int MAX_STEPS_PER_REQUEST = 512;
  private static final int MIN_STEPS_PER_REQUEST = 64;
  private static final long MIN_READ_LINGER_MILLIS = 50;
  private static final long RETRY_DELAY_MILLIS = 20;
  private static final long FAILURE_RETRY_DELAY_MILLIS = 5_000;

  /**
   * With this many steps in flight, new ones wait until they are as many, but for no longer than a
   * fraction of the cascade's age. So a giant cascade gets large requests, and a small one no
   * delay.
   */
  private static final int LINGER_STEP_COUNT = 256;

  private static final int AGE_PER_LINGER = 8;
  private static final long MAX_LINGER_MILLIS = 200;

  /** An older cascade is subject to congestion control. */
  private static final long MAX_FOREGROUND_AGE_MILLIS = 250;

  private final Gateway gateway;
  private final Id id;
  private final CascadeOverlaps overlaps;
  private final Runnable onIdle;
  private final int windowWeight;
  private long catalogVersion;
  private final ArrayDeque<TombstoneTask> unscannedTasks = new ArrayDeque<>(2);
  private final Int2ObjectMap<Outbox> outboxesByPartitionId = new Int2ObjectOpenHashMap<>(4);
  private List<Outbox> unsentOutboxes = new ArrayList<>();
  private int unsentCount;
  private int inFlightCount;
  private int unfinishedWeight;
  private boolean scanning;
  private long sendDeadlineMillis = Long.MAX_VALUE;
  private EventLoop.@Nullable Timer sendTimer;
  private boolean lingering;

  CascadeLevel(Gateway gateway, Id id, Runnable onIdle) {
    this.gateway = gateway;
    this.id = id;
    overlaps = new CascadeOverlaps(gateway, id.cascade);
    catalogVersion = id.catalogVersion;
    this.onIdle = onIdle;
    windowWeight =
        Math.clamp(
            (long) WINDOW_WEIGHT_PER_PARTITION * gateway.getLatestSchema().getPartitionCount(),
            MIN_WINDOW_WEIGHT,
            MAX_WINDOW_WEIGHT);
  }

  void addTombstone(TombstoneHandle handle) {
    unscannedTasks.add(new TombstoneTask(gateway, this, handle));
    refillWindow();
  }

  void queueSteps(RangeProgress.Page page, List<byte[]> entryKeys) {
    unfinishedWeight += page.stepWeight * entryKeys.size();
    int foreignKeyId = page.range.childRange.foreignKeyId();
    for (byte[] entryKey : entryKeys) {
      int partitionId = Keys.getRowPartitionId(entryKey);
      queueStep(partitionId, Step.forEntry(foreignKeyId, entryKey), page);
    }
  }

  private void refillWindow() {
    if (scanning || unfinishedWeight > windowWeight / 2) {
      return;
    }
    if (!unscannedTasks.isEmpty()) {
      scanning = true;
      gateway.loop().executeAtEndOfTurn(() -> scanPages(0));
    } else if (unfinishedWeight == 0) {
      onIdle.run();
    }
  }

  private void scanPages(int initialCost) {
    int cost = initialCost;
    while (removeScannedTasks() && unfinishedWeight < windowWeight) {
      if (cost >= SCANNED_STEPS_PER_TURN) {
        gateway.loop().executeNextTurn(() -> scanPages(0));
        return;
      }
      Promise<Integer> pageCost = unscannedTasks.getFirst().scanPage(SCANNED_STEPS_PER_TURN);
      if (!pageCost.isDone()) {
        // The first steps of a long range are not sent alone, to thousands of partitions.
        boolean isDense = unsentCount >= MIN_STEPS_PER_REQUEST * unsentOutboxes.size();
        scheduleSend(isDense ? 0 : Math.max(MIN_READ_LINGER_MILLIS, computeLingerMillis()));
        pageCost.onValue(this::scanPages);
        return;
      }
      cost += pageCost.getValue() + PAGE_COST;
    }
    scanning = false;
    if (unfinishedWeight >= windowWeight || !shouldLinger()) {
      sendSteps();
    } else {
      lingering = unsentCount > 0;
      scheduleSend(computeLingerMillis());
    }
    refillWindow();
  }

  /** Returns whether a task is left. */
  private boolean removeScannedTasks() {
    while (!unscannedTasks.isEmpty() && unscannedTasks.getFirst().isScanned()) {
      unscannedTasks.remove();
    }
    return !unscannedTasks.isEmpty();
  }

  private long computeLingerMillis() {
    return Math.clamp(computeAgeMillis() / AGE_PER_LINGER, 1, MAX_LINGER_MILLIS);
  }

  private long computeAgeMillis() {
    return id.cascade.id().computeAgeMillis(gateway.clock().nextTimestamp());
  }

  private boolean shouldLinger() {
    return inFlightCount >= Math.max(LINGER_STEP_COUNT, unsentCount);
  }

  private void queueStep(int partitionId, Step step, RangeProgress.Page page) {
    Outbox outbox = outboxesByPartitionId.get(partitionId);
    if (outbox == null || outbox.pages.size() == MAX_STEPS_PER_REQUEST) {
      outbox = new Outbox(partitionId);
      outboxesByPartitionId.put(partitionId, outbox);
      unsentOutboxes.add(outbox);
    }
    outbox.steps.addStep(step);
    outbox.pages.add(page);
    unsentCount++;
  }

  private void scheduleSend(long delayMillis) {
    long deadlineMillis = gateway.loop().getMonotonicMillis() + delayMillis;
    if (unsentCount > 0 && deadlineMillis < sendDeadlineMillis) {
      cancelSendTimer();
      sendDeadlineMillis = deadlineMillis;
      sendTimer = gateway.loop().schedule(delayMillis, this::sendSteps);
    }
  }

  private void cancelSendTimer() {
    if (sendTimer != null) {
      sendTimer.cancel();
      sendTimer = null;
      sendDeadlineMillis = Long.MAX_VALUE;
    }
  }

  private void sendSteps() {
    cancelSendTimer();
    lingering = false;
    if (unsentCount > 0) {
      List<Outbox> outboxes = unsentOutboxes;
      unsentOutboxes = new ArrayList<>();
      outboxesByPartitionId.clear();
      boolean background =
          inFlightCount + outboxes.size() > PartitionRouter.MAX_FOREGROUND_REQUEST_COUNT
              || computeAgeMillis() > MAX_FOREGROUND_AGE_MILLIS;
      for (Outbox outbox : outboxes) {
        sendRequest(outbox, background);
      }
    }
  }

  /** Completes the tombstone of {@code handle}, whose steps are done. */
  void finishTombstone(TombstoneHandle handle) {
    List<CascadeAddress> rootOverlaps = handle.finishSteps();
    if (rootOverlaps.isEmpty()) {
      handle.finishTombstone();
      return;
    }
    overlaps
        .awaitOverlaps(rootOverlaps, handle::isActive)
        .onValue(
            _ -> {
              if (handle.isActive()) {
                handle.finishTombstone();
              }
            });
  }

  /** Returns the catalog version that tags the level's requests. */
  long getCatalogVersion() {
    return catalogVersion;
  }

  /**
   * A version is retired under a running cascade only if its successor changes no table that the
   * cascade can reach (I14), so the cascade continues under the successor.
   */
  void advanceCatalogVersion(PartitionResponse.SenderBehind refusal) {
    catalogVersion = Math.max(catalogVersion, refusal.minimumVersion());
  }

  private void sendRequest(Outbox outbox, boolean background) {
    int partitionId = outbox.partitionId;
    StepList steps = outbox.steps.build();
    List<RangeProgress.Page> pages = outbox.pages;
    unsentCount -= pages.size();
    inFlightCount += pages.size();
    var request = new PartitionRequest.ApplySteps(catalogVersion, id.cascade, id.depth, steps);
    PartitionRouter router = gateway.router();
    (background ? router.sendInBackground(partitionId, request) : router.send(partitionId, request))
        .then(this::recordOverlaps)
        .reportDefect(gateway.loop(), "a request for cascade steps")
        .onComplete(
            (response, failure) ->
                handleResults(
                    partitionId, steps, pages, convertResponse(response, failure, pages.size())));
  }

  /** A step that has met an overlap is not done before that is durable. */
  private Promise<PartitionResponse> recordOverlaps(PartitionResponse response) {
    return response instanceof PartitionResponse.StepResults results
            && !results.overlaps().isEmpty()
        ? overlaps.recordOverlaps(results.overlaps()).map(_ -> response)
        : Promise.of(response);
  }

  private PartitionResponse.StepResults convertResponse(
      @Nullable PartitionResponse response, @Nullable RuntimeException failure, int stepCount) {
    if (response instanceof PartitionResponse.StepResults results) {
      return results;
    }
    if (response instanceof PartitionResponse.SenderBehind refusal) {
      advanceCatalogVersion(refusal);
    }
    String description = describeDefect(failure);
    PartitionResponse.StepStatus status =
        description == null
            ? PartitionResponse.StepStatus.PENDING
            : PartitionResponse.StepStatus.FAILED;
    return new PartitionResponse.StepResults(
        Collections.nCopies(stepCount, status), 0, List.of(), 0, description);
  }

  private static @Nullable String describeDefect(@Nullable RuntimeException failure) {
    return failure == null || failure instanceof UnreachableException ? null : failure.toString();
  }

  private void handleResults(
      int partitionId,
      StepList steps,
      List<RangeProgress.Page> pages,
      PartitionResponse.StepResults results) {
    inFlightCount -= pages.size();
    pages.getFirst().range.task.handle.addRowCount(results.rowCount());
    int index = 0;
    for (Step step : steps.decodeSteps()) {
      RangeProgress.Page page = pages.get(index);
      switch (results.statuses().get(index++)) {
        case DONE -> finishStep(page);
        case PENDING -> retryStep(partitionId, step, page);
        case NEEDS_TRANSACTION -> runTransaction(partitionId, step, page, results.maxRowBytes());
        case FAILED -> retryFailedStep(partitionId, step, page, requireNonNull(results.failure()));
      }
    }
    if (lingering && !scanning && !shouldLinger()) {
      sendSteps();
    }
    refillWindow();
  }

  private void runTransaction(int partitionId, Step step, RangeProgress.Page page, int rowBytes) {
    SetNullTransaction.clearReference(gateway, catalogVersion, partitionId, step, rowBytes)
        .reportDefect(gateway.loop(), "a SET NULL transaction")
        .onComplete(
            (done, failure) -> {
              String description = describeDefect(failure);
              if (Boolean.TRUE.equals(done)) {
                finishStep(page);
              } else if (description != null) {
                retryFailedStep(partitionId, step, page, description);
              } else {
                retryStep(partitionId, step, page);
              }
              refillWindow();
            });
  }

  private void retryFailedStep(
      int partitionId, Step step, RangeProgress.Page page, String failure) {
    page.range.task.handle.setFailure(failure);
    gateway
        .loop()
        .schedule(
            FAILURE_RETRY_DELAY_MILLIS,
            () -> {
              retryStep(partitionId, step, page);
              refillWindow();
            });
  }

  /** A step is abandoned if its tombstone has a new leader. */
  private void retryStep(int partitionId, Step step, RangeProgress.Page page) {
    if (page.range.task.handle.isActive()) {
      queueStep(partitionId, step, page);
      scheduleSend(RETRY_DELAY_MILLIS);
    } else {
      unfinishedWeight -= page.stepWeight;
    }
  }

  private void finishStep(RangeProgress.Page page) {
    page.finishStep();
    unfinishedWeight -= page.stepWeight;
  }
}
