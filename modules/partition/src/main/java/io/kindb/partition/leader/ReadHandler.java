package io.kindb.partition.leader;

import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.read.PinnedState;
import io.kindb.partition.read.SnapshotView;
import io.kindb.runtime.Promise;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves reads at a timestamp (I6). A read raises the clock, so that later votes follow it; waits
 * for the earlier votes on what it reads; and is answered once leadership is confirmed, which also
 * carries the clock to a majority and so to every later leader.
 */
final class ReadHandler {
  private final Leadership leadership;
  private final FenceKeeper fence;

  ReadHandler(Leadership leadership, FenceKeeper fence) {
    this.leadership = leadership;
    this.fence = fence;
  }

  Promise<PartitionResponse> read(PartitionRequest.Read request) {
    Function<SnapshotView, PartitionResponse> reader =
        view -> view.answerRead(request, key -> leadership.state.findTombstone(key) != null);
    if (request.time() instanceof ReadTime.Snapshot(long timestamp, long observedClock)) {
      leadership.context.runtime().getClock().observeTimestamp(timestamp);
      long clock = observedClock == 0 ? leadership.nextTimestamp() : observedClock;
      return attemptRead(request.tag(), timestamp, clock, false, reader);
    }
    long now = leadership.nextTimestamp();
    return attemptRead(request.tag(), now, now, true, reader);
  }

  Promise<PartitionResponse> pin(PartitionRequest.Pin request) {
    leadership.context.runtime().getClock().observeTimestamp(request.timestamp());
    return attemptRead(
        null,
        request.timestamp(),
        ReadTime.Snapshot.CERTAIN,
        false,
        view -> pinView(request, view));
  }

  private PartitionResponse pinView(PartitionRequest.Pin request, SnapshotView view) {
    int partitionId = leadership.getPartitionId();
    view.collectBlockers(
        Keys.createRelationPrefix(partitionId, 0), Keys.createRelationPrefix(partitionId + 1, 0));
    Supplier<PinnedState> factory =
        () ->
            new PinnedState(
                leadership.storage.createSnapshot(), leadership.history, request.timestamp());

    return view.getBlockers().isEmpty()
            && leadership.context.pins().addPin(request.pinId(), partitionId, factory)
        ? new PartitionResponse.Pinned(leadership.context.runtime().getNetwork().getLocalNodeId())
        : new PartitionResponse.SnapshotUnavailable();
  }

  /** With {@code mayAdvance}, the read moves to a later timestamp instead of failing. */
  private Promise<PartitionResponse> attemptRead(
      @Nullable FenceTag tag,
      long timestamp,
      long observedClock,
      boolean mayAdvance,
      Function<SnapshotView, PartitionResponse> reader) {
    PartitionResponse refusal = tag == null ? null : fence.findRefusal(tag);
    if (refusal != null) {
      return Promise.of(refusal);
    }

    var view =
        SnapshotView.createView(
            leadership.storage,
            leadership.history,
            leadership.pendingWrites,
            timestamp,
            observedClock);
    boolean retained = timestamp >= leadership.history.getOldestReadableTimestamp();
    PartitionResponse response = retained ? reader.apply(view) : null;
    if (response == null || view.isIncomplete()) {
      return mayAdvance
          ? attemptRead(tag, leadership.nextTimestamp(), observedClock, true, reader)
          : Promise.of(new PartitionResponse.SnapshotUnavailable());
    }
    if (!view.getBlockers().isEmpty()) {
      return Leadership.awaitReleases(view.getBlockers())
          .then(_ -> attemptRead(tag, timestamp, observedClock, mayAdvance, reader));
    }
    if (view.getRestartTimestamp() == 0) {
      return leadership.confirmResponse(response);
    }
    return mayAdvance
        ? attemptRead(tag, view.getRestartTimestamp(), observedClock, true, reader)
        : Promise.of(new PartitionResponse.Uncertain(view.getRestartTimestamp(), observedClock));
  }
}
