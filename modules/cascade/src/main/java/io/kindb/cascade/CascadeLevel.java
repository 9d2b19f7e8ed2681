package io.kindb.cascade;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Keys;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.BackgroundRequest;
import io.kindb.kvclient.Gateway;
import io.kindb.kvclient.RetryException;
import io.kindb.partition.leader.cascade.CascadeThresholds;
import io.kindb.partition.leader.cascade.TombstoneHandle;
import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.CascadePriority;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.PartitionResponse.StepResponse;
import io.kindb.partition.protocol.Step;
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
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the steps of one cascade, at one depth, from one event loop.
 *
 * <p>Each level has its own window of unfinished steps, and the levels of a loop share a memory
 * limit. That cannot deadlock, because a step waits only for deeper levels, and a level without
 * unfinished steps may always read a small page. The window is refilled half at a time, so that one
 * request carries many steps even when they scatter over thousands of partitions.
 *
 * <p>A narrow level sends its steps at once, in long polls. A wide one queues them for the router's
 * windows, and gets each response when the steps are applied, which measures the delay. It then
 * polls for those that have descendants. Its small requests go in batches instead, as long polls
 * that their recipients pace.
 */
final class CascadeLevel {
  /** {@code depth} is that of the rows that the steps change. */
  record Id(CascadeAddress cascade, long catalogVersion, int depth) {}

  /** The memory of an unfinished step, for each unit of its weight. */
  static final int BYTES_PER_WEIGHT = 48;

  // The window is a sum of step weights.
  private static final int MIN_WINDOW_WEIGHT = 32_768;
  private static final int MAX_WINDOW_WEIGHT = 1 << 20;
  private static final int WINDOW_WEIGHT_PER_PARTITION = 256;

  /** The entries that one task of the scheduler reads. */
  private static final int PAGE_SIZE = 1_024;

  /** The first page of a range, since most are short; and every page above the memory limit. */
  private static final int SMALL_PAGE_SIZE = 32;

  /** The weight of a read in progress, for each entry that it may return. */
  private static final int READ_WEIGHT = 2;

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
  private final CascadeDriver driver;
  private final CascadeThresholds thresholds;
  private final int windowWeight;
  private long catalogVersion;
  private final ArrayDeque<TombstoneHandle> unscannedHandles = new ArrayDeque<>(2);
  private final Int2ObjectMap<StepOutbox> openOutboxesByPartitionId =
      new Int2ObjectOpenHashMap<>(4);
  private List<StepOutbox> unsubmittedOutboxes = new ArrayList<>();

  /** The tasks that have begun their scan, and have no read in progress. */
  private final ArrayDeque<TombstoneTask> runnableTasks = new ArrayDeque<>(1);

  private @Nullable StepBatcher batcher;
  private @Nullable SetNullQueue setNullQueue;
  private int pruneThreshold = PAGE_SIZE;
  private int pendingReadCount;
  private boolean closed;
  private int unfinishedWeight;
  private boolean scanning;
  private boolean submissionScheduled;

  private long parentWidth;
  private long parentCount;
  private long stepCount;
  private long tombstoneStepCount;

  CascadeLevel(Gateway gateway, CascadeDriver driver, Id id, CascadeThresholds thresholds) {
    this.gateway = gateway;
    this.id = id;
    this.driver = driver;
    catalogVersion = id.catalogVersion;
    this.thresholds = thresholds;
    guard = new LevelGuard(this::close);
    windowWeight =
        Math.clamp(
            (long) WINDOW_WEIGHT_PER_PARTITION * gateway.getLatestSchema().getPartitionCount(),
            MIN_WINDOW_WEIGHT,
            MAX_WINDOW_WEIGHT);
  }

  void addTombstone(TombstoneHandle handle) {
    guard.addHandle(handle);
    unscannedHandles.add(handle);
    if (unscannedHandles.size() > pruneThreshold) {
      // A stalled level would keep the tombstones of every leadership that has ended.
      unscannedHandles.removeIf(unscanned -> !unscanned.isActive());
      pruneThreshold = PAGE_SIZE + 2 * unscannedHandles.size();
    }
    refillWindow();
  }

  void queueSteps(RangeProgress.Page page, List<byte[]> entryKeys) {
    addWeight(page.stepWeight * entryKeys.size());
    stepCount += entryKeys.size();
    tombstoneStepCount += page.range.createsTombstones ? entryKeys.size() : 0;
    int foreignKeyId = page.range.childRange.foreignKeyId();
    for (byte[] entryKey : entryKeys) {
      int partitionId = Keys.getRowPartitionId(entryKey);
      queueStep(partitionId, Step.forEntry(foreignKeyId, entryKey), page.createEntry(entryKey));
    }
  }

  boolean hasMemory() {
    return thresholds.hasMemory(
        driver.getUnfinishedWeight() * BYTES_PER_WEIGHT,
        (long) unfinishedWeight * BYTES_PER_WEIGHT);
  }

  private boolean mayScan() {
    return unfinishedWeight == 0 || (unfinishedWeight < windowWeight && hasMemory());
  }

  private void addWeight(int weight) {
    unfinishedWeight += weight;
    driver.addWeight(closed ? 0 : weight);
  }

  private void close() {
    if (!closed) {
      closed = true;
      driver.addWeight(-unfinishedWeight);
      driver.removeLevel(id);
    }
  }

  private void refillWindow() {
    if (scanning || unfinishedWeight > windowWeight / 2 || !mayScan()) {
      return;
    }
    if (!runnableTasks.isEmpty() || !unscannedHandles.isEmpty()) {
      scanning = true;
      scheduleScan();
    } else if (unfinishedWeight == 0) {
      close();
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
    for (TombstoneTask task; mayScan() && (task = findUnscannedTask()) != null; ) {
      if (entryCount >= PAGE_SIZE) {
        scheduleScan();
        return WorkScheduler.MAX_TASK_COST;
      }
      int limit = task.isNextRangeUnread() || !hasMemory() ? SMALL_PAGE_SIZE : PAGE_SIZE;
      Promise<Integer> pageSize = task.scanPage(limit);
      if (pageSize.isDone()) {
        entryCount += pageSize.getValue();
      } else {
        suspendTask(runnableTasks.remove(), pageSize, READ_WEIGHT * limit);
      }
      entryCount += PAGE_OVERHEAD;
    }
    scanning = false;
    long lingerMillis = computeLingerMillis();
    if (pendingReadCount > 0) {
      scheduleSubmission();
    } else if (lingerMillis > 0) {
      scheduleSubmission(lingerMillis);
    } else {
      submitOutboxes();
    }
    refillWindow();
    return computeScanCost(entryCount);
  }

  /** The tombstones of a wide level arrive over time. A full window admits no further steps. */
  private long computeLingerMillis() {
    if (id.depth == 1 || unfinishedWeight > windowWeight / 2 || unsubmittedOutboxes.isEmpty()) {
      return 0;
    }
    int width = estimateWidth(stepCount);
    return usesBatches(width) ? CascadePriority.computeLingerMillis(width) : 0;
  }

  private boolean usesBatches(int width) {
    return width >= thresholds.minBatchedWidth() && hasMemory() && getBatcher().isSparse(width);
  }

  /** Other tasks scan while {@code read} waits for the disk or for another partition. */
  private void suspendTask(TombstoneTask task, Promise<Integer> read, int readWeight) {
    pendingReadCount++;
    addWeight(readWeight);
    read.onComplete(
        (_, _) -> guard.runGuarded(() -> read.onValue(_ -> resumeTask(task, readWeight))));
  }

  private void resumeTask(TombstoneTask task, int readWeight) {
    pendingReadCount--;
    addWeight(-readWeight);
    runnableTasks.add(task);
    if (!scanning) {
      scanning = true;
      scheduleScan();
    }
  }

  private static int computeScanCost(int entryCount) {
    return entryCount * WorkScheduler.MAX_TASK_COST / PAGE_SIZE;
  }

  private @Nullable TombstoneTask findUnscannedTask() {
    while (runnableTasks.isEmpty() || runnableTasks.getFirst().isScanned()) {
      if (runnableTasks.poll() != null) {
        continue;
      }
      TombstoneHandle handle = unscannedHandles.poll();
      if (handle == null) {
        return null;
      }
      runnableTasks.add(new TombstoneTask(gateway, this, driver, handle));
      parentWidth = Math.max(parentWidth, handle.getWidth());
      parentCount++;
    }
    return runnableTasks.getFirst();
  }

  /** Scales a count of this loop's steps, assuming the same fan-out on the other loops. */
  private int estimateWidth(long localCount) {
    return Math.clamp(
        Math.max(localCount, parentWidth * localCount / parentCount), 1, Integer.MAX_VALUE);
  }

  private void queueStep(int partitionId, Step step, RangeProgress.Entry entry) {
    StepOutbox outbox = openOutboxesByPartitionId.get(partitionId);
    if (outbox == null || outbox.isFull()) {
      outbox = new StepOutbox(partitionId);
      openOutboxesByPartitionId.put(partitionId, outbox);
      unsubmittedOutboxes.add(outbox);
    }
    outbox.addStep(step, entry);
  }

  private void scheduleSubmission() {
    scheduleSubmission(
        Math.max(MIN_LINGER_MILLIS, unsubmittedOutboxes.size() / REQUESTS_PER_LINGER_MILLI));
  }

  private void scheduleSubmission(long delayMillis) {
    if (!submissionScheduled && !unsubmittedOutboxes.isEmpty()) {
      submissionScheduled = true;
      gateway
          .loop()
          .schedule(
              delayMillis,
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
    int width = estimateWidth(stepCount);
    WorkPriority priority =
        outboxes
            .getFirst()
            .entries
            .getFirst()
            .getHandle()
            .computePriority(Math.max(width, CascadePriority.MIN_LARGE_WIDTH));
    boolean usesBatches = usesBatches(width);
    for (StepOutbox outbox : outboxes) {
      if (usesBatches && StepBatcher.acceptsOutbox(outbox)) {
        getBatcher().submitOutbox(outbox, priority);
      } else if (CascadePriority.isLarge(width)) {
        submitRequest(outbox, priority);
      } else {
        sendRequest(outbox, WorkClass.FOREGROUND, /* longPoll= */ true);
      }
    }
  }

  private StepBatcher getBatcher() {
    if (batcher == null) {
      batcher = new StepBatcher(gateway, this);
    }
    return batcher;
  }

  void submitRequest(StepOutbox outbox, WorkPriority priority) {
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

  void retrySteps(StepOutbox outbox) {
    openOutboxesByPartitionId.remove(outbox.partitionId, outbox);
    int index = 0;
    for (Step step : outbox.steps.build().decodeSteps()) {
      retryStep(outbox.partitionId, step, outbox.entries.get(index++));
    }
    refillWindow();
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

  /** Closes {@code outbox}. */
  PartitionRequest.ApplySteps createRequest(StepOutbox outbox, boolean longPoll, boolean paced) {
    openOutboxesByPartitionId.remove(outbox.partitionId, outbox);
    return new PartitionRequest.ApplySteps(
        catalogVersion,
        id.cascade,
        id.depth,
        outbox.steps.build(),
        estimateWidth(stepCount),
        estimateWidth(tombstoneStepCount),
        longPoll,
        outbox.entries.getFirst().getHandle().getLockWaitMillis(),
        paced);
  }

  private Promise<StepResponse> sendRequest(
      StepOutbox outbox, WorkClass workClass, boolean longPoll) {
    PartitionRequest.ApplySteps request = createRequest(outbox, longPoll, /* paced= */ false);
    Promise<StepResponse> result = gateway.router().send(outbox.partitionId, request, workClass);
    result
        .reportDefect(gateway.loop(), "a request for cascade steps")
        .onComplete(
            (response, failure) ->
                guard.runGuarded(
                    () -> {
                      // After a pause, a series of schema changes could have retired this version
                      // too.
                      if (response instanceof PartitionResponse.SenderBehind refusal
                          && refusal.minimumVersion() > request.catalogVersion()) {
                        advanceCatalogVersion(refusal);
                        sendRequest(outbox, workClass, longPoll);
                      } else {
                        handleResults(
                            outbox,
                            request,
                            convertResponse(response, failure, request.steps().count()),
                            waiting -> sendRequest(waiting, workClass, /* longPoll= */ true));
                      }
                    }));
    return result;
  }

  private PartitionResponse.StepResults convertResponse(
      @Nullable StepResponse response, @Nullable RuntimeException failure, int resultCount) {
    if (response instanceof PartitionResponse.StepResults results) {
      return results;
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

  /** {@code poller} receives the steps that wait for a lock or for their descendants. */
  void handleResults(
      StepOutbox outbox,
      PartitionRequest.ApplySteps request,
      PartitionResponse.StepResults results,
      Consumer<StepOutbox> poller) {
    int partitionId = outbox.partitionId;
    StepOutbox waitingSteps = null;
    outbox.entries.getFirst().getHandle().addRowCount(results.rowCount());
    int index = 0;
    for (Step step : request.steps().decodeSteps()) {
      RangeProgress.Entry entry = outbox.entries.get(index);
      switch (results.statuses().get(index++)) {
        case DONE -> finishStep(entry, List.of());
        case OVERLAPPED -> finishStep(entry, results.overlaps());
        case PENDING -> retryStep(partitionId, step, entry);
        case WAITING -> {
          if (!abandonIfInactive(entry)) {
            waitingSteps = waitingSteps != null ? waitingSteps : new StepOutbox(partitionId);
            waitingSteps.addStep(step, entry);
          }
        }
        case NEEDS_TRANSACTION -> runTransaction(partitionId, step, entry, results.maxRowBytes());
        case FAILED -> retryFailedStep(partitionId, step, entry, requireNonNull(results.failure()));
      }
    }
    if (waitingSteps != null) {
      poller.accept(waitingSteps);
    }
    refillWindow();
  }

  private void runTransaction(int partitionId, Step step, RangeProgress.Entry entry, int rowBytes) {
    if (setNullQueue == null) {
      setNullQueue =
          new SetNullQueue(
              gateway, id.cascade.id(), this::getCatalogVersion, driver.lockWaitBudget);
    }
    setNullQueue
        .clearReference(new SetNullTransaction.Target(partitionId, step), rowBytes)
        .reportDefect(gateway.loop(), "a SET NULL transaction")
        .onComplete(
            (result, failure) ->
                guard.runGuarded(
                    () -> {
                      String description = describeDefect(failure);
                      if (result == SetNullTransaction.Result.CLEARED
                          || result == SetNullTransaction.Result.STALE) {
                        entry
                            .getHandle()
                            .addRowCount(result == SetNullTransaction.Result.CLEARED ? 1 : 0);
                        finishStep(entry, List.of());
                      } else if (description != null) {
                        retryFailedStep(partitionId, step, entry, description);
                      } else {
                        retryStep(partitionId, step, entry);
                      }
                      refillWindow();
                    }));
  }

  private void retryFailedStep(
      int partitionId, Step step, RangeProgress.Entry entry, String failure) {
    entry.getHandle().setFailure(failure);
    gateway
        .loop()
        .schedule(
            FAILURE_RETRY_DELAY_MILLIS,
            () -> {
              retryStep(partitionId, step, entry);
              refillWindow();
            });
  }

  private void retryStep(int partitionId, Step step, RangeProgress.Entry entry) {
    if (!abandonIfInactive(entry)) {
      queueStep(partitionId, step, entry);
      scheduleSubmission();
    }
  }

  /** Gives up the step of {@code entry} if its tombstone has a new leader, and returns true. */
  private boolean abandonIfInactive(RangeProgress.Entry entry) {
    if (entry.getHandle().isActive()) {
      return false;
    }
    addWeight(-entry.page().stepWeight);
    return true;
  }

  private void finishStep(RangeProgress.Entry entry, List<CascadeAddress> overlaps) {
    entry.finishStep(overlaps);
    addWeight(-entry.page().stepWeight);
  }
}
