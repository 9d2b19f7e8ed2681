package io.kindb.partition.state;

import static io.kindb.runtime.Invariants.checkInvariant;

import io.kindb.runtime.ByteWriter;
import io.kindb.storage.StorageSession;
import io.kindb.storage.StorageSnapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The commands that a partition has applied since its oldest <em>hold</em>. They are part of its
 * replicated state (L1). Without a hold, nothing is logged.
 *
 * <p>Invariant (L4): storage and the open block have every entry after the timestamp of each hold.
 */
public final class ChangeLog {
  /**
   * A reader's claim on the entries after {@code timestamp}.
   *
   * @param needsRows whether mutations must have their {@link Mutation.Details}
   * @param offset the size of all commands that were logged up to {@code timestamp}
   */
  public record Hold(long holderId, boolean needsRows, long timestamp, long offset) {}

  record Image(
      List<Hold> holds, List<Long> releasedHolderIds, long lastTimestamp, long endOffset) {}

  /** One write to storage then serves about twenty entries. */
  private static final int BLOCK_BYTES = 4 << 10;

  /** A late duplicate of an acquisition must not revive its hold. */
  private static final int MAX_RELEASED_HOLDER_COUNT = 32;

  private final int partitionId;
  private final StorageSession storage;
  private final List<Hold> holds = new ArrayList<>(0);
  private final List<Long> releasedHolderIds = new ArrayList<>(0);
  private long lastTimestamp;
  private long endOffset;
  private @Nullable ByteWriter openBlock;

  ChangeLog(int partitionId, StorageSession storage, @Nullable Image image) {
    this.partitionId = partitionId;
    this.storage = storage;
    if (image != null) {
      holds.addAll(image.holds);
      releasedHolderIds.addAll(image.releasedHolderIds);
      lastTimestamp = image.lastTimestamp;
      endOffset = image.endOffset;
    }
  }

  public boolean isHeld() {
    return !holds.isEmpty();
  }

  public boolean needsRows() {
    for (Hold hold : holds) {
      if (hold.needsRows) {
        return true;
      }
    }
    return false;
  }

  public @Nullable Hold findHold(long holderId) {
    return holds.stream().filter(hold -> hold.holderId == holderId).findFirst().orElse(null);
  }

  /** The log must be held. */
  public Hold getOldestHold() {
    return Collections.min(holds, Comparator.comparingLong(Hold::timestamp));
  }

  public long getLastTimestamp() {
    return lastTimestamp;
  }

  public long getEndOffset() {
    return endOffset;
  }

  public long getRetainedBytes() {
    return isHeld() ? endOffset - getOldestHold().offset : 0;
  }

  /**
   * Returns a view for {@link LogBlocks#visitEntries} that has every entry so far. Its rows may be
   * outdated.
   */
  public StorageSnapshot createSnapshot() {
    storeOpenBlock();
    return storage.createSnapshotWithoutSlicedWrites(partitionId);
  }

  /** Returns null if the log has never been held. */
  @Nullable Image createImage() {
    storeOpenBlock();
    return lastTimestamp == 0 && releasedHolderIds.isEmpty()
        ? null
        : new Image(List.copyOf(holds), List.copyOf(releasedHolderIds), lastTimestamp, endOffset);
  }

  void appendEntry(long timestamp, long oldestVoteTimestamp, byte[] command) {
    checkInvariant(
        timestamp > lastTimestamp,
        "partitionId=%d logs timestamp=%d after lastTimestamp=%d",
        partitionId,
        timestamp,
        lastTimestamp);
    lastTimestamp = timestamp;
    if (!isHeld()) {
      return;
    }
    if (openBlock == null) {
      openBlock = LogBlocks.startBlock(endOffset);
    }
    LogBlocks.writeEntry(openBlock, timestamp, oldestVoteTimestamp, command);
    endOffset += command.length;
    if (command.length >= BLOCK_BYTES || openBlock.getSize() >= BLOCK_BYTES) {
      storeOpenBlock();
    }
  }

  void acquireHold(Effect.AcquireLogHold acquire) {
    if (findHold(acquire.holderId()) == null && !releasedHolderIds.contains(acquire.holderId())) {
      holds.add(new Hold(acquire.holderId(), acquire.needsRows(), lastTimestamp, endOffset));
    }
  }

  void advanceHold(Effect.AdvanceLogHold advance) {
    Hold hold = findHold(advance.holderId());
    if (hold != null && hold.timestamp < advance.timestamp()) {
      holds.add(new Hold(hold.holderId, hold.needsRows, advance.timestamp(), advance.offset()));
      removeHold(hold);
    }
  }

  void releaseHold(long holderId) {
    if (!releasedHolderIds.contains(holderId)) {
      releasedHolderIds.add(holderId);
    }
    if (releasedHolderIds.size() > MAX_RELEASED_HOLDER_COUNT) {
      releasedHolderIds.removeFirst();
    }
    Hold hold = findHold(holderId);
    if (hold != null) {
      removeHold(hold);
    }
  }

  private void removeHold(Hold hold) {
    storeOpenBlock();
    holds.remove(hold);
    long trimmedTimestamp = isHeld() ? getOldestHold().timestamp : lastTimestamp;
    if (trimmedTimestamp > hold.timestamp) {
      storage.deleteRange(
          LogBlocks.createKey(partitionId, hold.timestamp + 1),
          LogBlocks.createKey(partitionId, trimmedTimestamp + 1));
    }
  }

  private void storeOpenBlock() {
    if (openBlock != null) {
      storage.put(LogBlocks.createKey(partitionId, lastTimestamp), openBlock.toByteArray());
      openBlock = null;
    }
  }
}
