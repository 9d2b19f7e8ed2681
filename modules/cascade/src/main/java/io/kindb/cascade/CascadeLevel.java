package io.kindb.cascade;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Keys;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.BackgroundRequest;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.RetryException;
import io.kindb.partition.leader.TombstoneHandle;
import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.Step;
import io.kindb.partition.protocol.StepList;
import io.kindb.runtime.Promise;
import io.kindb.runtime.UnreachableException;
import io.kindb.runtime.WorkClass;
import io.kindb.runtime.WorkPriority;
import io.kindb.runtime.WorkScheduler;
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
 *
 * <p>A narrow level sends its steps at once, in long polls. A wide one queues them for the router's
 * windows, and gets each response when the steps are applied, which measures the delay. It then
 * polls for those that have descendants.
 */
final class CascadeLevel {
  /** {@code depth} is that of the rows that the steps change. */
  record Id(CascadeAddress cascade, long catalogVersion, int depth) {}

  // The window is a sum of step weights.
  private static final int MIN_WINDOW_WEIGHT = 32_768;
  private static final int MAX_WINDOW_WEIGHT = 262_144;
  private static final int WINDOW_WEIGHT_PER_PARTITION = 256;

  /** The entries that one task of the scheduler reads. */
  private static final int PAGE_SIZE = 1_024;

  /** The fixed cost of a page, in entries. */
  private static final int PAGE_OVERHEAD = 8;

  // Steps that are retried, or whose scan waits for a page, collect for some time. It grows with
  // their requests, so that a long range is not sent to thousands of partitions a few steps at a
  // time.
  private static final long MIN_LINGER_MILLIS = 20;
  private static final int REQUESTS_PER_LINGER_MILLI = 32;

  private static final long FAILURE_RETRY_DELAY_MILLIS = 5_000;

  final LevelGuard guard;

  private final Gateway gateway;
  private final Id id;
  private final CascadeOverlaps overlaps;
  private final Runnable onIdle;
  private final int windowWeight;
  private long catalogVersion;
  private final ArrayDeque<TombstoneHandle> unscannedHandles = new ArrayDeque<>(2);
  private final Int2ObjectMap<StepOutbox> openOutboxesByPartitionId =
      new Int2ObjectOpenHashMap<>(4);
  private List<StepOutbox> unsubmittedOutboxes = new ArrayList<>();
  private @Nullable TombstoneTask scannedTask;
  private int unfinishedWeight;
  private boolean scanning;
  private boolean submissionScheduled;

  private long parentWidth;
  private long parentCount;
  private long stepCount;
  private long tombstoneStepCount;

  CascadeLevel(Gateway gateway, CascadeOverlaps overlaps, Id id, Runnable onIdle) {
    this.gateway = gateway;
    this.id = id;
    this.overlaps = overlaps;
    catalogVersion = id.catalogVersion;
    this.onIdle = onIdle;
    guard = new LevelGuard(onIdle);
    windowWeight =
        Math.clamp(
            (long) WINDOW_WEIGHT_PER_PARTITION * gateway.getLatestSchema().getPartitionCount(),
            MIN_WINDOW_WEIGHT,
            MAX_WINDOW_WEIGHT);
  }

  void addTombstone(TombstoneHandle handle) {
    guard.addHandle(handle);
    unscannedHandles.add(handle);
    refillWindow();
  }

  void queueSteps(RangeProgress.Page page, List<byte[]> entryKeys) {
    unfinishedWeight += page.stepWeight * entryKeys.size();
    stepCount += entryKeys.size();
    tombstoneStepCount += page.range.createsTombstones ? entryKeys.size() : 0;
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
    if (scannedTask != null || !unscannedHandles.isEmpty()) {
      scanning = true;
      scheduleScan();
    } else if (unfinishedWeight == 0) {
      onIdle.run();
    }
  }

  /** Reading is cheap and bounded by the window, and must stay ahead of the steps. */
  private void scheduleScan() {
    gateway.loop().getScheduler().submitTask(WorkPriority.FOREGROUND, this::runScan);
  }

  private int runScan() {
    try {
      return scanPages();
    } catch (RuntimeException defect) {
      guard.handleFailure(defect);
      return 0;
    }
  }

  /** Returns the cost of the task. */
  private int scanPages() {
    int entryCount = 0;
    for (TombstoneTask task;
        unfinishedWeight < windowWeight && (task = findUnscannedTask()) != null; ) {
      if (entryCount >= PAGE_SIZE) {
        scheduleScan();
        return WorkScheduler.MAX_TASK_COST;
      }
      Promise<Integer> pageSize = task.scanPage(PAGE_SIZE);
      if (!pageSize.isDone()) {
        scheduleSubmission();
        pageSize.onComplete(
            (_, _) -> guard.runGuarded(() -> pageSize.onValue(_ -> scheduleScan())));
        return computeScanCost(entryCount);
      }
      entryCount += pageSize.getValue() + PAGE_OVERHEAD;
    }
    scanning = false;
    submitOutboxes();
    refillWindow();
    return computeScanCost(entryCount);
  }

  private static int computeScanCost(int entryCount) {
    return entryCount * WorkScheduler.MAX_TASK_COST / PAGE_SIZE;
  }

  private @Nullable TombstoneTask findUnscannedTask() {
    while (scannedTask == null || scannedTask.isScanned()) {
      TombstoneHandle handle = unscannedHandles.poll();
      if (handle == null) {
        scannedTask = null;
        break;
      }
      scannedTask = new TombstoneTask(gateway, this, overlaps, handle);
      parentWidth = Math.max(parentWidth, handle.getWidth());
      parentCount++;
    }
    return scannedTask;
  }

  /** Scales a count of this loop's steps, assuming the same fan-out on the other loops. */
  private int estimateWidth(long localCount) {
    return Math.clamp(
        Math.max(localCount, parentWidth * localCount / parentCount), 1, Integer.MAX_VALUE);
  }

  private void queueStep(int partitionId, Step step, RangeProgress.Page page) {
    StepOutbox outbox = openOutboxesByPartitionId.get(partitionId);
    if (outbox == null || outbox.isFull()) {
      outbox = new StepOutbox(partitionId);
      openOutboxesByPartitionId.put(partitionId, outbox);
      unsubmittedOutboxes.add(outbox);
    }
    outbox.addStep(step, page);
  }

  private void scheduleSubmission() {
    if (!submissionScheduled && !unsubmittedOutboxes.isEmpty()) {
      submissionScheduled = true;
      gateway
          .loop()
          .schedule(
              Math.max(MIN_LINGER_MILLIS, unsubmittedOutboxes.size() / REQUESTS_PER_LINGER_MILLI),
              () -> {
                submissionScheduled = false;
                guard.runGuarded(this::submitOutboxes);
              });
    }
  }

  private void submitOutboxes() {
    if (unsubmittedOutboxes.isEmpty()) {
      return;
    }
    List<StepOutbox> outboxes = unsubmittedOutboxes;
    unsubmittedOutboxes = new ArrayList<>();
    WorkPriority priority =
        outboxes
            .getFirst()
            .pages
            .getFirst()
            .range
            .task
            .handle
            .computePriority(estimateWidth(stepCount));
    for (StepOutbox outbox : outboxes) {
      if (priority.workClass() == WorkClass.FOREGROUND) {
        sendRequest(outbox, WorkClass.FOREGROUND, /* longPoll= */ true);
      } else {
        gateway
            .router()
            .submitRequest(
                outbox.partitionId,
                priority,
                () ->
                    new BackgroundRequest(
                        outbox.getCost(),
                        sendRequest(outbox, WorkClass.CASCADE, /* longPoll= */ false)));
      }
    }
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

  private Promise<PartitionResponse> sendRequest(
      StepOutbox outbox, WorkClass workClass, boolean longPoll) {
    openOutboxesByPartitionId.remove(outbox.partitionId, outbox);
    StepList steps = outbox.steps.build();
    var request =
        new PartitionRequest.ApplySteps(
            catalogVersion,
            id.cascade,
            id.depth,
            steps,
            estimateWidth(stepCount),
            estimateWidth(tombstoneStepCount),
            longPoll);
    Promise<PartitionResponse> result =
        gateway.router().send(outbox.partitionId, request, workClass);
    result
        .reportDefect(gateway.loop(), "a request for cascade steps")
        .onComplete(
            (response, failure) ->
                guard.runGuarded(
                    () ->
                        handleResults(
                            outbox,
                            steps,
                            workClass,
                            convertResponse(response, failure, steps.count()))));
    return result;
  }

  private PartitionResponse.StepResults convertResponse(
      @Nullable PartitionResponse response, @Nullable RuntimeException failure, int resultCount) {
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
        Collections.nCopies(resultCount, status), 0, List.of(), 0, description);
  }

  /** Returns null for a refusal or an outage, after which a step is repeated at once. */
  private static @Nullable String describeDefect(@Nullable RuntimeException failure) {
    return switch (failure) {
      case null -> null;
      case UnreachableException _, RetryException _ -> null;
      case SqlException error when error.getSqlState() == SqlState.SERIALIZATION_FAILURE -> null;
      default -> failure.toString();
    };
  }

  private void handleResults(
      StepOutbox outbox,
      StepList steps,
      WorkClass workClass,
      PartitionResponse.StepResults results) {
    int partitionId = outbox.partitionId;
    List<RangeProgress.Page> pages = outbox.pages;
    var waitingSteps = new StepOutbox(partitionId);
    pages.getFirst().range.task.handle.addRowCount(results.rowCount());
    int index = 0;
    for (Step step : steps.decodeSteps()) {
      RangeProgress.Page page = pages.get(index);
      switch (results.statuses().get(index++)) {
        case DONE -> finishStep(page);
        case OVERLAPPED -> {
          page.recordOverlaps(results.overlaps());
          finishStep(page);
        }
        case PENDING -> retryStep(partitionId, step, page);
        case WAITING -> {
          if (!abandonIfInactive(page)) {
            waitingSteps.addStep(step, page);
          }
        }
        case NEEDS_TRANSACTION -> runTransaction(partitionId, step, page, results.maxRowBytes());
        case FAILED -> retryFailedStep(partitionId, step, page, requireNonNull(results.failure()));
      }
    }
    if (!waitingSteps.pages.isEmpty()) {
      sendRequest(waitingSteps, workClass, /* longPoll= */ true);
    }
    refillWindow();
  }

  private void runTransaction(int partitionId, Step step, RangeProgress.Page page, int rowBytes) {
    SetNullTransaction.clearReference(gateway, catalogVersion, partitionId, step, rowBytes)
        .reportDefect(gateway.loop(), "a SET NULL transaction")
        .onComplete(
            (done, failure) ->
                guard.runGuarded(
                    () -> {
                      String description = describeDefect(failure);
                      if (Boolean.TRUE.equals(done)) {
                        finishStep(page);
                      } else if (description != null) {
                        retryFailedStep(partitionId, step, page, description);
                      } else {
                        retryStep(partitionId, step, page);
                      }
                      refillWindow();
                    }));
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

  private void retryStep(int partitionId, Step step, RangeProgress.Page page) {
    if (!abandonIfInactive(page)) {
      queueStep(partitionId, step, page);
      scheduleSubmission();
    }
  }

  /** Gives up one step of {@code page} if its tombstone has a new leader, and returns true. */
  private boolean abandonIfInactive(RangeProgress.Page page) {
    if (page.range.task.handle.isActive()) {
      return false;
    }
    unfinishedWeight -= page.stepWeight;
    return true;
  }

  private void finishStep(RangeProgress.Page page) {
    page.finishStep();
    unfinishedWeight -= page.stepWeight;
  }
}
