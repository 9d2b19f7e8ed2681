package io.kindb.partition.leader.cascade;

import io.kindb.catalog.Keys;
import io.kindb.partition.leader.Leadership;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.state.Effect;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;

/** Merges the removals of entries and finished tombstones of one partition into few log entries. */
public final class CleanupWriter {
  private static final int MAX_BATCH_KEY_COUNT = 256;
  private static final int MAX_PROPOSED_KEY_COUNT = 4_096;
  private static final long LINGER_MILLIS = 100;

  private final Leadership leadership;
  private final CascadeContext context;
  private Effect.Cleanup batch = Effect.Cleanup.createEmpty();
  private Promise<Unit> batchApplied = new Promise<>();
  private boolean flushScheduled;
  private long batchBytes;
  private int proposedKeyCount;
  private long proposedBytes;

  public CleanupWriter(Leadership leadership, CascadeContext context) {
    this.leadership = leadership;
    this.context = context;
  }

  void addEntries(List<byte[]> entryKeys) {
    batch.keys().addAll(entryKeys);
    batchBytes += Bytes.sumLengths(entryKeys);
  }

  void addRange(byte[] startKey, byte[] endKey) {
    batch.ranges().add(new Effect.KeySpan(startKey, endKey));
  }

  /** Returns whether {@link #flushLater} would not wait for more. */
  boolean isFull() {
    return batch.keys().size() >= MAX_BATCH_KEY_COUNT
        || batchBytes >= MAX_BATCH_KEY_COUNT * Keys.MAX_SHORT_KEY_LENGTH;
  }

  /** Returns whether removals are added faster than they are replicated or collected. */
  boolean isBacklogged() {
    return proposedKeyCount > MAX_PROPOSED_KEY_COUNT
        || proposedBytes > MAX_PROPOSED_KEY_COUNT * Keys.MAX_SHORT_KEY_LENGTH
        || context.staleEntryCollector().isFull();
  }

  void addTombstone(Tombstone tombstone) {
    batch.tombstoneKeys().add(tombstone.rowKey());
    addEntries(tombstone.keptEntryKeys());
  }

  /** Completes when what was added has been applied, after others have had a moment to add more. */
  Promise<Unit> flushLater() {
    if (isFull()) {
      return flushNow();
    }
    if (!flushScheduled) {
      flushScheduled = true;
      leadership
          .context
          .loop()
          .schedule(
              LINGER_MILLIS,
              () -> {
                flushScheduled = false;
                flushWithNextEntry();
              });
    }
    return batchApplied;
  }

  /** Completes when what was added has been applied. */
  Promise<Unit> flushNow() {
    Promise<Unit> applied = flushWithNextEntry();
    leadership.flushProposals();
    return applied;
  }

  /** Like {@link #flushNow}, but shares the partition's next log entry. */
  Promise<Unit> flushWithNextEntry() {
    Effect.Cleanup cleanup = batch;
    Promise<Unit> applied = batchApplied;
    proposedBytes += batchBytes;
    batchBytes = 0;
    batch = Effect.Cleanup.createEmpty();
    batchApplied = new Promise<>();
    if (cleanup.isEmpty()) {
      applied.complete(Unit.VALUE);
    } else {
      proposedKeyCount += cleanup.keys().size();
      cleanup.keys().sort(Bytes.ORDER);
      recordRemovals(cleanup);
      leadership.proposeLazily(cleanup, () -> finishCleanup(cleanup, applied));
    }
    return applied;
  }

  private void finishCleanup(Effect.Cleanup cleanup, Promise<Unit> applied) {
    proposedKeyCount -= cleanup.keys().size();
    proposedBytes -= Bytes.sumLengths(cleanup.keys());
    applied.complete(Unit.VALUE);
  }

  private void recordRemovals(Effect.Cleanup cleanup) {
    long timestamp = leadership.nextTimestamp();
    for (byte[] entryKey : cleanup.keys()) {
      leadership.recordEntryRemoval(entryKey, timestamp);
    }
    for (Effect.KeySpan range : cleanup.ranges()) {
      leadership.history.recordBulkRemoval(range, timestamp);
    }
  }
}
