package io.kindb.partition.leader.cascade;

import io.kindb.partition.leader.Leadership;
import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.state.Effect;
import io.kindb.partition.state.Mutation;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.WorkPriority;
import io.kindb.storage.StorageSnapshot;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A tombstone on its leader. It passes four stages, of which the first three coincide unless it has
 * overlaps: {@link #stepsDone}, {@link #completed}, {@link #subtreeGone} and {@link #removed}.
 *
 * <p>Invariant: a tombstone, and the entries that lead to it, are removed only when every
 * descendant of its row is removed or nulled, by whichever cascade.
 */
final class ActiveTombstone implements TombstoneHandle {
  private static final long LONG_CASCADE_MILLIS = 200;

  /** Its steps are done, and so are those of the tombstones that they created. */
  final Promise<Unit> stepsDone = new Promise<>();

  /** No other cascade has work below the row. A delete is acknowledged when all its roots are. */
  final Promise<Unit> completed = new Promise<>();

  /** No other tombstone of its own cascade has work below the row either. */
  final Promise<Unit> subtreeGone = new Promise<>();

  /** It is no longer in the heap of the replicas: removed, or moved to storage. */
  final Promise<Unit> removed = new Promise<>();

  /** The tombstone with all the child ranges that it had when this leader started it. */
  final Tombstone initialTombstone;

  int width = 1;

  /** Whether it is in storage or about to be. Its {@link SpillRunner} then removes it. */
  boolean spilled;

  private final Leadership leadership;
  private final CascadeContext context;
  private final CleanupWriter cleanup;

  private Tombstone tombstone;
  private List<CascadeAddress> overlaps = List.of();
  private List<EntryPage> firstPages = List.of();
  private @Nullable List<Tombstone.ChildRange> unfinishedRanges;
  private List<RowStep> creatorSteps = List.of();
  private long rowCount;
  private @Nullable String failure;

  ActiveTombstone(
      Leadership leadership, CascadeContext context, CleanupWriter cleanup, Tombstone tombstone) {
    this.leadership = leadership;
    this.context = context;
    this.cleanup = cleanup;
    this.tombstone = tombstone;
    initialTombstone = tombstone;
  }

  /** Finishes {@code step}, which has created the tombstone, when the steps below are done. */
  void attachCreator(RowStep step) {
    if (step.changedRow) {
      firstPages = step.firstPages;
      step.firstPages = List.of();
    }
    width = step.run.request.tombstoneWidth();
    rowCount += step.getChangedRowCount();
    if (stepsDone.isDone()) {
      finishCreator(step);
      return;
    }
    step.markWaiting();
    // The sender repeats the step after each response, for as long as it waits.
    creatorSteps =
        Stream.concat(creatorSteps.stream(), Stream.of(step))
            .filter(creator -> !creator.run.response.isDone())
            .toList();
  }

  private void finishCreator(RowStep step) {
    if (!subtreeGone.isDone()) {
      overlaps.forEach(step::addOverlap);
    }
    step.finish(rowCount);
  }

  /** Ends the waits for this object, after the tombstone has moved to storage. */
  void finishSpill() {
    removed.complete(Unit.VALUE);
    completed.complete(Unit.VALUE);
  }

  /** Returns the cascades that may have work below the row, once {@link #stepsDone} is complete. */
  List<CascadeAddress> getOverlaps() {
    return overlaps;
  }

  /**
   * Removes the finished child ranges from the replicated root of a long cascade, so that schema
   * changes of their tables no longer wait for it (I14).
   */
  void removeFinishedRanges() {
    if (unfinishedRanges != null
        && !stepsDone.isDone()
        && computeAgeMillis() >= LONG_CASCADE_MILLIS) {
      cleanup.flushWithNextEntry(); // No later leader would remove the entries of those ranges.
      tombstone = tombstone.withChildRanges(unfinishedRanges);
      leadership.propose(
          new Effect.Mutate(
              leadership.nextTimestamp(), new Mutation(List.of(), List.of(tombstone))),
          () -> {});
      unfinishedRanges = null;
    }
  }

  /** A statement that waits for the key does not wait for other removals to join it. */
  Promise<Unit> awaitRemoval() {
    subtreeGone.onValue(_ -> cleanup.flushNow());
    return removed;
  }

  PartitionResponse.TombstoneStatus getStatus() {
    return new PartitionResponse.TombstoneStatus(tombstone, computeAgeMillis(), rowCount);
  }

  PartitionResponse.CascadeProgress getProgress() {
    return new PartitionResponse.CascadeProgress(
        tombstone.cascadeId(), tombstone.depth() == 0 ? 0 : rowCount, failure);
  }

  private long computeAgeMillis() {
    return leadership.context.clockHistory().computeAgeMillis(tombstone.cascadeId());
  }

  @Override
  public int getWidth() {
    return width;
  }

  @Override
  public WorkPriority computePriority(int stepWidth) {
    return leadership.computePriority(tombstone.cascadeId(), stepWidth);
  }

  @Override
  public long getLockWaitMillis() {
    return context.lockWaits().getWaitMillis(tombstone.cascadeId());
  }

  @Override
  public List<EntryPage> takeFirstPages() {
    List<EntryPage> pages = firstPages;
    firstPages = List.of();
    return pages;
  }

  @Override
  public Tombstone getTombstone() {
    return tombstone;
  }

  @Override
  public CascadeThresholds getThresholds() {
    return context.thresholds();
  }

  @Override
  public void restartLeadership(RuntimeException defect) {
    leadership.handleFailure(defect);
  }

  @Override
  public boolean isActive() {
    return leadership.isActive();
  }

  @Override
  public <T> Promise<T> awaitWhileActive(Promise<T> source) {
    return leadership.callbacks.awaitResult(source);
  }

  @Override
  public boolean areStepsDone() {
    return stepsDone.isDone();
  }

  @Override
  public boolean isSpilled() {
    return spilled;
  }

  @Override
  public boolean isRemovalBacklogged() {
    return cleanup.isBacklogged();
  }

  @Override
  public boolean isAwaitingRepair(byte[] prefix) {
    return leadership.isAwaitingRepair(prefix);
  }

  @Override
  public Promise<EntryPage> scanEntries(byte[] startKey, byte[] endKey, int limit) {
    return leadership.storage.readWithoutBlocking(
        storage -> EntryPage.read(storage, startKey, endKey, limit));
  }

  @Override
  public Promise<EntryPage> scanEntriesInBackground(byte[] startKey, byte[] endKey, int limit) {
    StorageSnapshot snapshot = leadership.storage.createSnapshot(leadership.getPartitionId());
    return leadership
        .context
        .loop()
        .executeBlocking(() -> EntryPage.read(snapshot, startKey, endKey, limit))
        .andFinally(snapshot::close);
  }

  @Override
  public Promise<Boolean> confirmLeadership() {
    return leadership.confirmLeadership();
  }

  @Override
  public void addRowCount(long addedCount) {
    rowCount += addedCount;
  }

  @Override
  public void removeEntries(List<byte[]> entryKeys) {
    cleanup.addEntries(entryKeys);
    cleanup.flushLater();
  }

  @Override
  public void removeEntryRange(byte[] startKey, byte[] endKey) {
    cleanup.addRange(startKey, endKey);
    cleanup.flushLater();
  }

  @Override
  public void finishRange(Tombstone.ChildRange range) {
    if (tombstone.depth() == 0) {
      unfinishedRanges =
          Objects.requireNonNullElse(unfinishedRanges, tombstone.childRanges()).stream()
              .filter(other -> other.foreignKeyId() != range.foreignKeyId())
              .toList();
    }
  }

  @Override
  public void setFailure(String newFailure) {
    failure = newFailure;
  }

  @Override
  public void finishSteps(List<CascadeAddress> newOverlaps) {
    failure = null;
    overlaps = newOverlaps;
    stepsDone.complete(Unit.VALUE);
    creatorSteps.forEach(this::finishCreator);
    creatorSteps = List.of();
  }

  @Override
  public void finishOtherCascades() {
    completed.complete(Unit.VALUE);
  }

  @Override
  public void finishTombstone() {
    if (!spilled) {
      cleanup.addTombstone(tombstone);
      // A client is likely to insert again only the key that it has deleted itself.
      (tombstone.depth() == 0 ? cleanup.flushWithNextEntry() : cleanup.flushLater())
          .forwardTo(removed);
    }
    completed.complete(Unit.VALUE);
    subtreeGone.complete(Unit.VALUE);
  }
}
