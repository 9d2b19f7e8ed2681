package io.kindb.partition.read;

import static java.util.Objects.requireNonNull;

import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.Effect.KeySpan;
import io.kindb.storage.StorageSnapshot;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the recent global snapshots of one leadership pinnable, whatever is written after them.
 *
 * <p>Invariant: before the {@link VersionHistory} discards an unexpired version that such a
 * snapshot may need, a {@link RetainedState} covers the snapshot's timestamp. A barrier that is
 * still open counts as a snapshot at any later timestamp. Only a lack of memory ends a state early.
 */
public final class StateRetainer implements VersionHistory.DiscardListener {
  /** A barrier is slow after this fraction of the history's retention period. */
  private static final int SLOW_BARRIER_DIVISOR = 3;

  /** The current state of the partition's leader. */
  public interface Source {
    /** Returns whether every later change of a row will reach {@link #recordAppliedChange}. */
    boolean canRetainState();

    StorageSnapshot createSnapshot();

    PinnedState.RelationCheck createRelationCheck();
  }

  private final VersionHistory history;
  private final HistoryBudget budget;
  private final PinRegistry pins;
  private final Source source;

  /** In the order of their timestamps, which do not overlap. */
  private final ArrayDeque<RetainedState> states = new ArrayDeque<>(0);

  /** Each recent snapshot below this timestamp has a retained state. */
  private long uncoveredTimestamp;

  public StateRetainer(
      VersionHistory history, HistoryBudget budget, PinRegistry pins, Source source) {
    this.history = history;
    this.budget = budget;
    this.pins = pins;
    this.source = source;
  }

  @Override
  public void retainVersions(long discardedTimestamp, long endTimestamp) {
    RecentSnapshots snapshots = budget.getSnapshots();
    long startTimestamp =
        Math.max(
            Math.max(uncoveredTimestamp, snapshots.getOldestTimestamp()),
            history.getOldestReadableTimestamp());
    if (startTimestamp >= discardedTimestamp
        || !snapshots.hasSnapshotFrom(startTimestamp)
        || !source.canRetainState()) {
      return;
    }
    var state =
        new RetainedState(
            source.createSnapshot(),
            source.createRelationCheck(),
            history,
            startTimestamp,
            endTimestamp);
    state.tick = budget.getTick();
    uncoveredTimestamp = endTimestamp;
    if (pins.tryAddBytes(state.retainChanges())) {
      states.add(state);
    } else {
      pins.removeBytes(state.close());
    }
  }

  /** Returns whether {@link #recordAppliedChange} needs a change at {@code timestamp}. */
  public boolean needsChange(long timestamp) {
    return !states.isEmpty() && timestamp < states.getLast().endTimestamp;
  }

  /** Adds a change that storage is about to apply to the states that it precedes. */
  public void recordAppliedChange(long timestamp, List<Write> writes, List<KeySpan> ranges) {
    closeStates(
        state ->
            timestamp < state.endTimestamp
                && !pins.tryAddBytes(state.addLateChange(timestamp, writes, ranges)));
  }

  /** Returns whether a recent snapshot may precede the removal of a range. */
  public boolean retainsRemovedRange() {
    return !states.isEmpty()
        && states.getFirst().startTimestamp < history.getNewestBulkRemovalTimestamp();
  }

  public boolean coversTimestamp(long timestamp) {
    return findState(timestamp) != null;
  }

  /** Requires {@link #coversTimestamp}. No write that voted by {@code timestamp} may be pending. */
  public PinnedState createPin(long timestamp, @Nullable PinnedTombstones tombstones) {
    return requireNonNull(findState(timestamp)).createPin(timestamp, tombstones);
  }

  /** The snapshot of a slow barrier may be pinned only after the history of its time expires. */
  public void handleTick() {
    RecentSnapshots.Barrier barrier = budget.getSnapshots().findOldestOpenBarrier();
    if (barrier != null
        && budget.getTick() - barrier.openTick()
            >= budget.getRetentionTicks() / SLOW_BARRIER_DIVISOR) {
      retainVersions(history.getNewestTimestamp(), history.getNewestTimestamp());
    }
    if (states.isEmpty()) {
      return;
    }
    for (RetainedState state : states) {
      // The barrier may close just before the next tick.
      if (barrier != null && state.endTimestamp > barrier.openTimestamp()) {
        state.tick = budget.getTick() + 1;
      }
    }
    closeStates(state -> budget.hasExpired(state.tick));
  }

  public void close() {
    closeStates(_ -> true);
  }

  private @Nullable RetainedState findState(long timestamp) {
    if (needsChange(timestamp)) {
      for (RetainedState state : states.reversed()) {
        if (state.coversTimestamp(timestamp)) {
          return state;
        }
      }
    }
    return null;
  }

  private void closeStates(Predicate<RetainedState> condition) {
    states.removeIf(
        state -> {
          boolean isClosed = condition.test(state);
          if (isClosed) {
            pins.removeBytes(state.close());
          }
          return isClosed;
        });
  }
}
