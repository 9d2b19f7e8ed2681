package io.kindb.txn.sequence;

import io.kindb.catalog.Sequence;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The blocks of sequence values that a node has reserved. Thread-safe: one instance per node. */
public final class SequenceCache {
  private static final long MAX_BLOCK_SIZE = 65_536;
  private static final long TARGET_BLOCK_LIFETIME_MILLIS = 1_000;

  private static final class Block {
    long nextValue;
    long remainingCount;
    long size;
    long reservationMillis;
    long commitTimestamp;
  }

  private final Map<Integer, Block> blocksBySequenceId = new HashMap<>();

  /** Returns the next reserved value, or null if the block is used up. */
  synchronized @Nullable Long takeValue(Sequence sequence) {
    Block block = blocksBySequenceId.get(sequence.id());
    if (block == null || block.remainingCount == 0) {
      return null;
    }
    long value = block.nextValue;
    block.nextValue += sequence.increment();
    block.remainingCount--;
    return value;
  }

  /**
   * A busy sequence gets larger blocks; an idle one gets smaller ones, which leave smaller gaps.
   */
  synchronized long selectBlockSize(Sequence sequence, long nowMillis) {
    Block block = blocksBySequenceId.get(sequence.id());
    if (block == null) {
      return 1;
    }
    boolean busy = nowMillis - block.reservationMillis < TARGET_BLOCK_LIFETIME_MILLIS;
    return Math.clamp(busy ? block.size * 2 : block.size / 2, 1, MAX_BLOCK_SIZE);
  }

  /** Replaces the block, unless another event loop has installed a later reservation. */
  synchronized void installBlock(
      Sequence sequence, long firstValue, long size, long commitTimestamp, long nowMillis) {
    Block block = blocksBySequenceId.computeIfAbsent(sequence.id(), _ -> new Block());
    if (commitTimestamp > block.commitTimestamp) {
      block.nextValue = firstValue;
      block.remainingCount = size;
      block.size = size;
      block.reservationMillis = nowMillis;
      block.commitTimestamp = commitTimestamp;
    }
  }
}
