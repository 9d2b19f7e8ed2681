package io.kindb.partition.leader.read;

import io.kindb.catalog.Keys;
import io.kindb.partition.leader.CatalogFence;
import io.kindb.partition.leader.Leadership;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.read.PinRegistry;
import io.kindb.partition.read.PinnedState;
import io.kindb.partition.read.PinnedTombstones;
import io.kindb.partition.read.SnapshotView;
import io.kindb.partition.read.StateRetainer;
import io.kindb.partition.state.Effect;
import io.kindb.storage.StorageSnapshot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates the pins of one leadership, from its history or from a state that it has retained. */
final class PinHandler implements StateRetainer.Source {
  final StateRetainer retainer;

  private final Leadership leadership;
  private final PinRegistry pins;
  private final CatalogFence fence;
  private final TombstoneHistory tombstoneHistory;

  PinHandler(
      Leadership leadership,
      PinRegistry pins,
      CatalogFence fence,
      TombstoneHistory tombstoneHistory) {
    this.leadership = leadership;
    this.pins = pins;
    this.fence = fence;

    this.tombstoneHistory = tombstoneHistory;
    retainer =
        new StateRetainer(leadership.history, leadership.context.historyBudget(), pins, this);
    leadership.history.setDiscardListener(retainer);
  }

  /** The result counts only if the outcome of {@code view} is valid. */
  PartitionResponse pinView(PartitionRequest.Pin request, SnapshotView view) {
    int partitionId = leadership.getPartitionId();
    long timestamp = request.timestamp();
    boolean isRetained = retainer.coversTimestamp(timestamp);
    if (!isRetained || request.includesTombstones()) {
      view.checkRetained();
    }
    view.collectBlockers(
        Keys.createRelationPrefix(partitionId, 0), Keys.createRelationPrefix(partitionId + 1, 0));
    return view.getOutcome() == SnapshotView.Outcome.VALID
            && (!request.includesTombstones() || tombstoneHistory.coversTimestamp(timestamp))
            && pins.addPin(request.pinId(), partitionId, () -> createPin(request, isRetained))
        ? new PartitionResponse.Pinned(leadership.context.runtime().getNetwork().getLocalNodeId())
        : new PartitionResponse.SnapshotUnavailable();
  }

  private PinnedState createPin(PartitionRequest.Pin request, boolean isRetained) {
    return isRetained
        ? retainer.createPin(request.timestamp(), pinTombstones(request))
        : PinnedState.createFromHistory(
            createSnapshot(),
            leadership.history,
            request.timestamp(),
            pinTombstones(request),
            createRelationCheck());
  }

  private @Nullable PinnedTombstones pinTombstones(PartitionRequest.Pin request) {
    return request.includesTombstones()
        ? new PinnedTombstones(
            leadership.getPartitionId(),
            leadership.state.getTombstones(),
            createSnapshot(),
            leadership.history,
            request.timestamp())
        : null;
  }

  /** Must precede the application of {@code effect} to the state. */
  void recordEffect(Effect effect) {
    switch (effect) {
      case Effect.Commit commit when retainer.needsChange(commit.timestamp()) ->
          retainer.recordAppliedChange(commit.timestamp(), commit.mutation().writes(), List.of());
      case Effect.Mutate mutate when retainer.needsChange(mutate.timestamp()) ->
          retainer.recordAppliedChange(
              mutate.timestamp(), mutate.mutation().writes(), mutate.removedRanges());
      case Effect.Resolve resolve
          when resolve.commitTimestamp() != PartitionRequest.Resolve.ABORT
              && retainer.needsChange(resolve.commitTimestamp()) -> {
        Effect.Prepare prepare = leadership.state.findPrepared(resolve.id());
        if (prepare != null) {
          retainer.recordAppliedChange(
              resolve.commitTimestamp(), prepare.content().readMutation().writes(), List.of());
        }
      }
      default -> {}
    }
  }

  @Override
  public boolean canRetainState() {
    return leadership.isActive();
  }

  @Override
  public StorageSnapshot createSnapshot() {
    return leadership.storage.createSnapshot(leadership.getPartitionId());
  }

  @Override
  public PinnedState.RelationCheck createRelationCheck() {
    return fence.createRelationCheck();
  }
}
