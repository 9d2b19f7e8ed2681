package io.kindb.partition.leader.read;

import io.kindb.partition.leader.Leadership;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.read.PinnedTombstones;
import io.kindb.partition.state.Effect;
import io.kindb.partition.state.Mutation;
import io.kindb.partition.state.SpillStore;

/**
 * Records the before-images of tombstones from the start of a dump's snapshot until it is pinned,
 * so that the pin has exactly the tombstones of its timestamp. At other times they have no history.
 */
final class TombstoneHistory {
  private static final long RECORDING_MILLIS = 10_000;
  private static final long NOT_RECORDING = Long.MAX_VALUE;

  private final Leadership leadership;

  /** Every change of a tombstone after this timestamp is recorded. */
  private long startTimestamp = NOT_RECORDING;

  private long endMillis;
  private long lastMutationTimestamp;

  TombstoneHistory(Leadership leadership) {
    this.leadership = leadership;
  }

  void startRecording() {
    startTimestamp = Math.min(startTimestamp, leadership.nextTimestamp());
    endMillis = leadership.getMonotonicMillis() + RECORDING_MILLIS;
  }

  boolean coversTimestamp(long timestamp) {
    return startTimestamp <= timestamp;
  }

  /** Must precede the application of {@code effect} to the state. */
  void recordEffect(Effect effect) {
    if (startTimestamp == NOT_RECORDING || leadership.getMonotonicMillis() > endMillis) {
      startTimestamp = NOT_RECORDING;
      return;
    }
    long now = leadership.nextTimestamp();
    switch (effect) {
      case Effect.Commit commit -> recordMutation(commit.mutation(), commit.timestamp());
      case Effect.Mutate mutate -> recordMutation(mutate.mutation(), mutate.timestamp());
      case Effect.Resolve resolve -> {
        Effect.Prepare prepare = leadership.state.findPrepared(resolve.id());
        if (prepare != null && resolve.commitTimestamp() != PartitionRequest.Resolve.ABORT) {
          recordMutation(prepare.content().readMutation(), resolve.commitTimestamp());
        }
      }
      case Effect.Cleanup cleanup -> cleanup.tombstoneKeys().forEach(key -> recordChange(key, now));
      case Effect.DequeueTombstones dequeue ->
          dequeue.removedRowKeys().forEach(key -> recordChange(key, now));
      // A step's new tombstones may go straight to storage, in the effect after its mutation.
      case Effect.SpillTombstones spill ->
          spill.tombstones().stream()
              .map(Tombstone::rowKey)
              .filter(key -> leadership.state.findTombstone(key) == null)
              .forEach(key -> recordChange(key, lastMutationTimestamp));
      default -> {}
    }
  }

  private void recordMutation(Mutation mutation, long timestamp) {
    lastMutationTimestamp = timestamp;
    mutation.tombstones().forEach(tombstone -> recordChange(tombstone.rowKey(), timestamp));
  }

  private void recordChange(byte[] rowKey, long timestamp) {
    Tombstone previous = leadership.state.findTombstone(rowKey);
    leadership.history.recordRowChange(
        SpillStore.createRowKey(rowKey),
        previous == null
            ? PinnedTombstones.createAbsentValue()
            : SpillStore.encodeTombstone(previous),
        timestamp,
        timestamp);
  }
}
