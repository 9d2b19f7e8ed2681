package io.kindb.partition.leader.cascade;

import static io.kindb.runtime.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.kindb.partition.leader.Leadership;
import io.kindb.partition.protocol.CascadePriority;
import io.kindb.partition.protocol.PartitionResponse.CascadeProgress;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.state.Effect;
import io.kindb.partition.state.SpilledCascade;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.NonBlockingReader;
import java.util.ArrayList;
import java.util.List;

/**
 * Drives the spilled tombstones of one cascade in one partition, in <i>rounds</i> of a few batches.
 * A round of pending tombstones runs their steps, and moves those with overlaps to the finished
 * queue. When the cascade is complete, rounds of that queue remove its tombstones and entries.
 *
 * <p>No step waits for a spilled tombstone, so a round depends on no other round.
 */
final class SpillRunner {
  /** The tombstones of the batches from the start of a queue up to {@code endNumber}. */
  private record Round(boolean stepsDone, long endNumber, List<Tombstone> tombstones) {}

  /** The estimated number of tombstones at the depth of the last spilled ones. */
  int width = CascadePriority.MIN_LARGE_WIDTH;

  private final Leadership leadership;
  private final CascadeContext context;
  private final CleanupWriter cleanup;
  private final TombstoneSpiller spiller;
  private final TombstoneBudget budget;
  private final TransactionId cascadeId;

  private Promise<Unit> pendingDrained = new Promise<>();
  private List<ActiveTombstone> loadedTombstones = List.of();
  private long reservedBytes;
  private long rowCount;
  private boolean busy;
  private boolean cascadeComplete;

  SpillRunner(
      Leadership leadership,
      CascadeContext context,
      CleanupWriter cleanup,
      TombstoneSpiller spiller,
      TransactionId cascadeId) {
    this.leadership = leadership;
    this.context = context;
    this.cleanup = cleanup;
    this.spiller = spiller;
    this.cascadeId = cascadeId;
    budget = context.tombstoneBudget();
  }

  void start() {
    SpilledCascade cascade = getCascade();
    leadership
        .callbacks
        .awaitResult(context.executor().awaitOverlaps(List.of(cascade.address())))
        .onValue(
            _ -> {
              cascadeComplete = true;
              leadership.runGuarded(this::scheduleWork);
            });
  }

  boolean isActive() {
    return leadership.isActive();
  }

  /** Completes when a later round leaves no pending tombstone of the cascade. */
  Promise<Unit> awaitPendingDrained() {
    return pendingDrained;
  }

  CascadeProgress getProgress() {
    return loadedTombstones.stream()
        .map(ActiveTombstone::getProgress)
        .reduce(new CascadeProgress(cascadeId, rowCount, null), CascadeProgress::merge);
  }

  void scheduleWork() {
    if (busy || !isActive()) {
      return;
    }
    SpilledCascade cascade = getCascade();
    if (!cascade.pending().isEmpty() || (cascadeComplete && !cascade.isEmpty())) {
      // A round adds its tombstones' kept entries to the stale entries.
      busy = !context.staleEntryCollector().isFull();
      if (busy) {
        budget.enqueueRound(cascadeId, this);
      }
    } else if (cascadeComplete) {
      busy = true;
      leadership.proposeLazily(
          new Effect.ForgetSpilledCascade(cascadeId),
          () -> {
            busy = false;
            spiller.updateRunner(cascadeId);
          });
    }
  }

  void startRound() {
    if (isActive()) {
      leadership.runGuarded(this::loadRound);
    }
  }

  void close() {
    loadedTombstones = List.of();
    setReservedBytes(0);
  }

  private void loadRound() {
    boolean stepsDone = getCascade().pending().isEmpty();
    setReservedBytes(context.thresholds().getReserveBytes());
    Promise<Round> round =
        leadership.storage.readWithoutBlocking(reader -> readRound(reader, stepsDone));
    leadership
        .callbacks
        .awaitResult(round)
        .onComplete((_, _) -> leadership.runGuarded(() -> driveRound(round.getValue())));
  }

  private Round readRound(NonBlockingReader reader, boolean stepsDone) {
    if (!isActive()) {
      return new Round(stepsDone, 0, List.of());
    }
    var tombstones = new ArrayList<Tombstone>();
    SpilledCascade.BatchQueue queue = getCascade().getQueue(stepsDone);
    long number = queue.start();
    for (long byteCount = 0;
        number < queue.end() && byteCount <= reservedBytes && !reader.hasMisses();
        number++) {
      List<Tombstone> batch =
          leadership.state.getSpillStore().readBatch(reader, cascadeId, stepsDone, number);
      checkInvariant(
          !batch.isEmpty() || reader.hasMisses(),
          "partitionId=%d lacks batchNumber=%d of cascadeId=%s",
          leadership.getPartitionId(),
          number,
          cascadeId);
      tombstones.addAll(batch);
      byteCount += TombstoneBudget.estimateBytes(batch);
    }
    return new Round(stepsDone, number, tombstones);
  }

  private void driveRound(Round round) {
    setReservedBytes(TombstoneBudget.estimateBytes(round.tombstones));
    var tombstones = new ArrayList<ActiveTombstone>(round.tombstones.size());
    var results = new ArrayList<Promise<Unit>>(round.tombstones.size());
    for (Tombstone tombstone : round.tombstones) {
      var active = new ActiveTombstone(leadership, context, cleanup, tombstone);
      active.spilled = true;
      active.width = width;
      if (round.stepsDone) {
        active.stepsDone.complete(Unit.VALUE);
      }
      tombstones.add(active);
      results.add(round.stepsDone ? active.subtreeGone : active.stepsDone);
    }
    loadedTombstones = tombstones;
    leadership.callbacks.awaitResult(Promise.all(results)).onValue(_ -> finishRound(round));
    tombstones.forEach(context.executor()::driveTombstone);
  }

  /** All effects share one log entry, after the removals of the round's child entries. */
  private void finishRound(Round round) {
    var overlapped = new ArrayList<ActiveTombstone>();
    var removedRowKeys = new ArrayList<byte[]>();
    for (ActiveTombstone active : loadedTombstones) {
      if (active.getOverlaps().isEmpty()) {
        cleanup.addEntries(active.getTombstone().keptEntryKeys());
        removedRowKeys.add(active.getTombstone().rowKey());
      } else {
        overlapped.add(active);
      }
    }
    cleanup.flushWithNextEntry();
    spiller.proposeFinished(overlapped);
    rowCount = getProgress().rowCount();
    loadedTombstones = List.of();
    leadership.propose(
        new Effect.DequeueTombstones(cascadeId, round.stepsDone, round.endNumber, removedRowKeys),
        this::handleDequeue);
  }

  private void handleDequeue() {
    setReservedBytes(0);
    busy = false;
    if (getCascade().pending().isEmpty()) {
      Promise<Unit> drained = pendingDrained;
      pendingDrained = new Promise<>();
      drained.complete(Unit.VALUE);
    }
    scheduleWork();
  }

  private void setReservedBytes(long byteCount) {
    budget.loaded.addBytes(cascadeId, byteCount - reservedBytes);
    reservedBytes = byteCount;
    if (byteCount == 0) {
      budget.scheduleDispatch();
    }
  }

  private SpilledCascade getCascade() {
    return requireNonNull(leadership.state.getSpillStore().findCascade(cascadeId));
  }
}
