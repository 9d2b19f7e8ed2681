package io.kindb.partition.leader;

import io.kindb.catalog.CascadeReach;
import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.Fence;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.state.Effect;
import io.kindb.partition.state.PartitionState;
import io.kindb.partition.state.SpilledCascade;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tests catalog versions against the fence (I13), and advances it for a rollout (I14). */
final class FenceKeeper {
  private static final long DRAIN_POLL_MILLIS = 5;

  private final Leadership leadership;

  /** Includes the changes that are proposed, so that a request is tested in log order. */
  private Fence fence;

  private Promise<Unit> fenceApplied = Promise.done();

  FenceKeeper(Leadership leadership) {
    this.leadership = leadership;
    fence = leadership.state.getFence();
  }

  /** Returns the refusal of {@code tag}, or null if it is accepted and the node has its schema. */
  @Nullable PartitionResponse findRefusal(FenceTag tag) {
    long minimumVersion =
        tag.cascadeStep() ? fence.minStepVersion() : fence.minTransactionVersion();
    long nodeVersion = leadership.context.schemas().getLatestVersion();
    if (tag.version() > nodeVersion) {
      leadership.context.catalogRefresher().accept(tag.version());
      leadership.context.fenceRefusalCount().increment();
      return new PartitionResponse.PartitionBehind();
    }
    // A version exists only after the one two below it has been retired everywhere.
    minimumVersion = Math.max(minimumVersion, nodeVersion - 1);
    if (tag.version() < minimumVersion) {
      leadership.context.fenceRefusalCount().increment();
      return new PartitionResponse.SenderBehind(minimumVersion);
    }
    if (tag.version() > fence.installedVersion() + 1) {
      // The predecessor was installed everywhere, so this leader is deposed, or the partition has
      // lost a schema change and possibly its backfill.
      leadership.context.fenceRefusalCount().increment();
      return new PartitionResponse.PartitionBehind();
    }
    if (tag.version() > fence.installedVersion()) {
      // Closing the predecessor too keeps its readers from values that only this version allows.
      proposeFence(new Fence(0, tag.version(), tag.version()));
    }
    return null;
  }

  boolean hasAcceptedVersionAbove(long catalogVersion) {
    return fence.installedVersion() > catalogVersion;
  }

  Promise<PartitionResponse> advanceFence(PartitionRequest.AdvanceFence request) {

    proposeFence(request.fence());
    long deadlineMillis = leadership.getMonotonicMillis() + request.drainTimeoutMillis();
    return fenceApplied.then(
        _ -> new Drain(request.fence().minTransactionVersion()).awaitCompletion(deadlineMillis));
  }

  private void proposeFence(Fence requested) {
    Fence advanced = fence.advanceTo(requested);
    if (!advanced.equals(fence)) {
      fence = advanced;
      var applied = new Promise<Unit>();
      fenceApplied = applied;
      leadership.propose(new Effect.AdvanceFence(advanced), () -> applied.complete(Unit.VALUE));
    }
  }

  /**
   * The work that a rollout of {@code catalogVersion} waits for: the prepared transactions of
   * earlier versions, and those of their cascades that can reach a table that it changes. Such work
   * never reappears once its version is closed, so even a deposed leader's answer is true.
   */
  private final class Drain {
    private final PartitionState state = leadership.state;
    private final long catalogVersion;

    /** Later ones are steps, of a cascade that is either awaited at its root or unaffected. */
    private final List<TransactionId> preparedIds;

    Drain(long catalogVersion) {
      this.catalogVersion = catalogVersion;
      preparedIds =
          state.getPrepared().stream()
              .filter(prepare -> prepare.catalogVersion() < catalogVersion)
              .map(Effect.Prepare::id)
              .toList();
    }

    Promise<PartitionResponse> awaitCompletion(long deadlineMillis) {
      return Promise.repeatWhile(
              () ->
                  leadership.isActive()
                          && leadership.getMonotonicMillis() < deadlineMillis
                          && !isComplete()
                      ? leadership.context.loop().sleep(DRAIN_POLL_MILLIS).map(_ -> true)
                      : Promise.of(false))
          .map(
              _ ->
                  new PartitionResponse.FenceStatus(
                      state.getFence(), isComplete(), findCascadeTableId()));
    }

    private boolean isComplete() {
      return preparedIds.stream().noneMatch(state::isPrepared)
          && streamAffectedTombstones().findAny().isEmpty()
          && streamAffectedSpills().findAny().isEmpty();
    }

    private int findCascadeTableId() {
      return streamAffectedTombstones()
          .min(Comparator.comparingInt(Tombstone::depth))
          .map(tombstone -> Keys.getRelationId(tombstone.rowKey()))
          .or(() -> streamAffectedSpills().findFirst().map(SpilledCascade::tableId))
          .orElse(0);
    }

    private Stream<Tombstone> streamAffectedTombstones() {
      return state.getTombstones().stream()
          .filter(tombstone -> tombstone.catalogVersion() < catalogVersion)
          .filter(tombstone -> tombstone.followsAny(this::isAffected));
    }

    private Stream<SpilledCascade> streamAffectedSpills() {
      return state.getSpillStore().getCascades().stream()
          .filter(cascade -> cascade.catalogVersion() < catalogVersion)
          .filter(cascade -> cascade.foreignKeyIds().stream().anyMatch(this::isAffected));
    }

    /** Until the node has {@code catalogVersion}, every earlier cascade counts as affected. */
    private boolean isAffected(int foreignKeyId) {
      if (leadership.context.schemas().getLatestVersion() < catalogVersion) {
        leadership.context.catalogRefresher().accept(catalogVersion);
      }
      CascadeReach reach = leadership.context.schemas().findCascadeReach(catalogVersion);
      return reach == null || reach.isAffected(foreignKeyId);
    }
  }
}
