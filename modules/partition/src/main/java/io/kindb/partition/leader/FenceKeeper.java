package io.kindb.partition.leader;

import io.kindb.partition.protocol.Fence;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.state.Effect;
import io.kindb.partition.state.PartitionState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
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
        _ -> awaitDrain(request.fence().minTransactionVersion(), deadlineMillis));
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

  /** Work below a closed version never reappears, so even a deposed leader's answer is true. */
  private Promise<PartitionResponse> awaitDrain(long catalogVersion, long deadlineMillis) {
    PartitionState state = leadership.state;
    return Promise.repeatWhile(
            () ->
                leadership.isActive()
                        && leadership.getMonotonicMillis() < deadlineMillis
                        && state.hasWorkBelow(catalogVersion)
                    ? leadership.context.loop().sleep(DRAIN_POLL_MILLIS).map(_ -> true)
                    : Promise.of(false))
        .map(
            _ ->
                new PartitionResponse.FenceStatus(
                    state.getFence(), !state.hasWorkBelow(catalogVersion)));
  }
}
