package io.kindb.partition.leader;

import static io.kindb.runtime.Invariants.checkInvariant;

import io.kindb.partition.protocol.CascadeAddress;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.state.Effect;
import io.kindb.partition.state.Mutation;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.WorkPriority;
import io.kindb.storage.StorageSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A tombstone on its leader. It passes three stages: its own steps are done; its cascade is
 * complete, which for a root with overlaps is later; and it is removed.
 */
final class ActiveTombstone implements TombstoneHandle {
  private static final long LONG_CASCADE_MILLIS = 200;

  final Promise<Unit> stepsDone = new Promise<>();
  final Promise<Unit> completed = new Promise<>();
  final Promise<Unit> removed = new Promise<>();
  int width = 1;

  private final Leadership leadership;
  private final CleanupWriter cleanup;

  private Tombstone tombstone;
  private Promise<Unit> overlapsApplied = Promise.done();
  private List<EntryPage> firstPages = List.of();
  private @Nullable List<Tombstone.ChildRange> unfinishedRanges;
  private long rowCount;
  private @Nullable String failure;

  ActiveTombstone(Leadership leadership, CleanupWriter cleanup, Tombstone tombstone) {
    this.leadership = leadership;
    this.cleanup = cleanup;
    this.tombstone = tombstone;
  }

  /** Finishes {@code step}, which has created the tombstone, when the cascade below is complete. */
  void attachCreator(RowStep step) {
    if (step.changedRow) {
      firstPages = step.firstPages;
      step.firstPages = List.of();
    }
    width = step.run.request.width();
    rowCount += step.getChangedRowCount();
    if (!completed.isDone()) {
      step.markWaiting();
    }
    completed.onValue(_ -> step.finish(rowCount));
  }

  /** Completes when the replicated tombstone has {@code overlap}. */
  Promise<Unit> addOverlap(CascadeAddress overlap) {
    checkInvariant(
        tombstone.depth() == 0 && !stepsDone.isDone(),
        "cascadeId=%s gets an overlap at depth=%d with stepsDone=%s",
        tombstone.cascadeId(),
        tombstone.depth(),
        stepsDone.isDone());
    if (!tombstone.overlaps().contains(overlap)) {
      var overlaps = new ArrayList<>(tombstone.overlaps());
      overlaps.add(overlap);
      overlapsApplied = replaceTombstone(tombstone.withOverlaps(overlaps));
    }
    return overlapsApplied;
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
      replaceTombstone(tombstone.withChildRanges(unfinishedRanges));
      unfinishedRanges = null;
    }
  }

  private Promise<Unit> replaceTombstone(Tombstone replacement) {
    tombstone = replacement;
    var applied = new Promise<Unit>();
    leadership.propose(
        new Effect.Mutate(
            leadership.nextTimestamp(), new Mutation(List.of(), List.of(replacement))),
        () -> applied.complete(Unit.VALUE));
    return applied;
  }

  /** A statement that waits for the key does not wait for other removals to join it. */
  Promise<Unit> awaitRemoval() {
    completed.onValue(_ -> cleanup.flushNow());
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
    return leadership.context.thresholds();
  }

  @Override
  public boolean isActive() {
    return leadership.isActive();
  }

  @Override
  public EntryPage scanEntries(byte[] startKey, byte[] endKey, int limit) {
    return EntryPage.read(leadership.storage, startKey, endKey, limit);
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
  public List<CascadeAddress> finishSteps() {
    failure = null;
    stepsDone.complete(Unit.VALUE);
    return tombstone.overlaps();
  }

  @Override
  public void finishTombstone() {
    cleanup.addTombstone(tombstone);
    // A client is likely to insert again only the key that it has deleted itself.
    (tombstone.depth() == 0 ? cleanup.flushWithNextEntry() : cleanup.flushLater())
        .forwardTo(removed);
    completed.complete(Unit.VALUE);
  }
}
