package io.kindb.partition.protocol;

import io.kindb.runtime.Since;
import io.kindb.runtime.Tag;
import org.jspecify.annotations.Nullable;

/** The state that a read sees. Every read first waits for the prepared writes that it may need. */
public sealed interface ReadTime {
  ReadTime LATEST = new Latest();

  /**
   * The newest state. The response's timestamp is a snapshot at which the result holds, so the
   * first request of a statement can choose the snapshot and never restarts.
   */
  @Tag(1)
  record Latest() implements ReadTime {}

  /**
   * The state at {@code timestamp} (I6). A newer row version whose vote at this partition is at
   * most {@code observedClock} may precede the statement, and is answered with {@code Uncertain}.
   *
   * @param observedClock the value from this partition's first response to the statement; 0 if
   *     there was none; or {@link #NO_UNCERTAINTY}
   */
  @Tag(2)
  record Snapshot(long timestamp, long observedClock) implements ReadTime {
    /** The timestamp follows every commit that the reader must see, so no version is uncertain. */
    public static final long NO_UNCERTAINTY = 1;
  }

  /** A view from {@code Pin}. It is read from the node that pinned it, leader or not. */
  @Tag(3)
  record Pinned(long pinId) implements ReadTime {}

  /**
   * As {@link Latest}, and delays commits until {@link CloseBarrier}, for at most {@code
   * timeoutMillis}. It is the first round of a global snapshot. A scan of entries includes the
   * prepared ones, instead of waiting for them.
   *
   * @param recordsTombstones whether the snapshot will be pinned with its tombstones
   * @param arbiter if not null, commits wait only for that node. It needs a barrier at all
   *     partitions, because each vote of a commit must reach it
   * @param tables those that the snapshot may read
   */
  @Tag(4)
  @Since(4)
  record OpenBarrier(
      TransactionId id,
      long timeoutMillis,
      boolean recordsTombstones,
      @Since(6) @Nullable BarrierArbiter arbiter,
      @Since(6) BarrierScope scope,
      @Since(7) @Nullable TableScope tables)
      implements ReadTime {
    public OpenBarrier(TransactionId id, long timeoutMillis, boolean recordsTombstones) {
      this(id, timeoutMillis, recordsTombstones, null, BarrierScope.GLOBAL, null);
    }
  }

  /**
   * As a certain {@link Snapshot}, once every partition has opened the barrier {@code id}. The
   * response is {@code SnapshotUnavailable} unless the barrier has lasted until this request.
   */
  @Tag(5)
  @Since(4)
  record CloseBarrier(TransactionId id, long timestamp) implements ReadTime {}

  /** Only 0.5.0 sends it, before a barrier on whole partitions. The response is a debt of 0. */
  @Tag(6)
  @Since(6)
  record BarrierProbe(BarrierScope scope) implements ReadTime {}

  /**
   * As a certain {@link Snapshot}, and closes a barrier on key ranges. The response is {@code
   * SnapshotUnavailable} unless it has lasted since its opening returned {@code token}.
   */
  @Tag(7)
  @Since(7)
  record CloseRanges(TransactionId id, long token, long timestamp) implements ReadTime {}
}
