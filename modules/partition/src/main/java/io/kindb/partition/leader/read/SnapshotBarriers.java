package io.kindb.partition.leader.read;

import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Delays commits between the two rounds of a global snapshot, so that the snapshot is the state at
 * one instant, the end of its first round, whatever the clocks show (I6).
 *
 * <p>A commit that arrives after that instant waits for the second round, which raises the clock,
 * so it follows the snapshot. A commit that votes after the first round has read the clock is not
 * announced before that instant. Each wait is only for the barriers that are open at its start, so
 * overlapping snapshots starve no commit.
 */
public final class SnapshotBarriers {
  private record Barrier(Promise<Unit> removed, EventLoop.Timer timeout) {}

  private final EventLoop loop;
  private final Map<TransactionId, Barrier> barriersById = new LinkedHashMap<>();

  /**
   * At least the id timestamp of each barrier that has expired or that an earlier leader opened.
   */
  private long watermark;

  SnapshotBarriers(EventLoop loop, long leadershipStartTimestamp) {
    this.loop = loop;
    watermark = leadershipStartTimestamp;
  }

  /** A repeated request never opens a barrier that has expired. */
  void openBarrier(ReadTime.OpenBarrier request) {
    TransactionId id = request.id();
    if (id.timestamp() > watermark && !barriersById.containsKey(id)) {
      EventLoop.Timer timeout = loop.schedule(request.timeoutMillis(), () -> expireBarrier(id));
      barriersById.put(id, new Barrier(new Promise<>(), timeout));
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

  private void expireBarrier(TransactionId id) {
    watermark = Math.max(watermark, id.timestamp());
    removeBarrier(id);
  }

  private boolean removeBarrier(TransactionId id) {
    Barrier barrier = barriersById.remove(id);
    if (barrier != null) {
      barrier.timeout.cancel();
      // No commit may be evaluated in the middle of a batch of reads.
      loop.execute(() -> barrier.removed.complete(Unit.VALUE));
    }
    return barrier != null;
  }
}
