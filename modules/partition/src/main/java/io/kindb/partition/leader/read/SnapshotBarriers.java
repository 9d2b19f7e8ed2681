package io.kindb.partition.leader.read;

import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.state.Effect;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Delays commits between the two rounds of a global snapshot, so that the snapshot is the state at
 * one instant, the end of its first round, whatever the clocks show (I6).
 *
 * <p>A commit that arrives after that instant waits for the second round, which raises the clock,
 * so it follows the snapshot. A commit that votes after the first round has read the clock is not
 * announced before that instant. Each wait is only for the barriers that are open at its start, so
 * overlapping snapshots starve no commit.
 *
 * <p>Barriers continue across a leadership transfer. None is opened, closed or expired until the
 * log has invalidated the handover, because until then another leader may adopt it too.
 */
public final class SnapshotBarriers {
  private record Barrier(
      ReadTime.OpenBarrier request, Promise<Unit> removed, EventLoop.@Nullable Timer timeout) {}

  private final EventLoop loop;
  private final Map<TransactionId, Barrier> barriersById = new LinkedHashMap<>();

  /**
   * At least the id timestamp of each barrier that has expired or that was lost with its leader.
   */
  private long watermark;

  private Promise<Unit> adoption = Promise.done();

  SnapshotBarriers(EventLoop loop, long leadershipStartTimestamp) {
    this.loop = loop;
    watermark = leadershipStartTimestamp;
  }

  public boolean hasOpenBarrier() {
    return !barriersById.isEmpty();
  }

  boolean isOpen(TransactionId id) {
    return barriersById.containsKey(id);
  }

  public Effect.Barriers createImage() {
    return new Effect.Barriers(
        watermark, barriersById.values().stream().map(Barrier::request).toList());
  }

  /**
   * Continues the previous leader's barriers. It must precede every request.
   *
   * @param invalidation completes when an effect after the handover has been applied
   */
  public void adoptImage(Effect.Barriers image, Promise<?> invalidation) {
    watermark = image.watermark();
    for (ReadTime.OpenBarrier request : image.openBarriers()) {
      barriersById.put(request.id(), new Barrier(request, new Promise<>(), null));
    }
    adoption =
        invalidation.map(
            _ -> {
              barriersById.replaceAll(
                  (_, barrier) -> startTimeout(barrier.request, barrier.removed));
              return Unit.VALUE;
            });
  }

  /** Returns what a read at {@code time} must wait for, or null. */
  @Nullable Promise<Unit> findPendingAdoption(ReadTime time) {
    return (time instanceof ReadTime.OpenBarrier || time instanceof ReadTime.CloseBarrier)
            && !adoption.isDone()
        ? adoption
        : null;
  }

  /** A repeated request never opens a barrier that has expired. */
  void openBarrier(ReadTime.OpenBarrier request) {
    TransactionId id = request.id();
    if (id.timestamp() > watermark && !barriersById.containsKey(id)) {
      barriersById.put(id, startTimeout(request, new Promise<>()));
    }
  }

  /**
   * Returns whether the barrier, which some leader has opened, lasted until its first close. The
   * clock must have been raised to the snapshot's timestamp.
   */
  boolean closeBarrier(TransactionId id) {
    return removeBarrier(id) || id.timestamp() > watermark;
  }

  /** Yields {@code value} when the barriers that are open now have been closed or have expired. */
  public <T> Promise<T> passBarriers(T value) {
    return barriersById.isEmpty()
        ? Promise.of(value)
        : Promise.all(barriersById.values().stream().map(Barrier::removed).toList())
            .map(_ -> value);
  }

  private Barrier startTimeout(ReadTime.OpenBarrier request, Promise<Unit> removed) {
    return new Barrier(
        request,
        removed,
        loop.schedule(request.timeoutMillis(), () -> expireBarrier(request.id())));
  }

  private void expireBarrier(TransactionId id) {
    watermark = Math.max(watermark, id.timestamp());
    removeBarrier(id);
  }

  private boolean removeBarrier(TransactionId id) {
    Barrier barrier = barriersById.remove(id);
    if (barrier != null) {
      if (barrier.timeout != null) {
        barrier.timeout.cancel();
      }
      // No commit may be evaluated in the middle of a batch of reads.
      loop.execute(() -> barrier.removed.complete(Unit.VALUE));
    }
    return barrier != null;
  }
}
