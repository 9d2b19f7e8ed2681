package io.kindb.kvclient.sequence;

import io.kindb.catalog.Sequence;
import io.kindb.partition.protocol.SequenceCounter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A node's unused values of the sequences whose CACHE exceeds 1. Thread-safe. */
public final class SequenceCache {
  /** The {@code remainingCount} values that follow {@code counter}. */
  private record Block(SequenceCounter counter, long remainingCount) {}

  /** How many more blocks than the catalog has sequences are kept. */
  private static final int MAX_SURPLUS_BLOCK_COUNT = 1_024;

  private final Map<Integer, Block> blocksBySequenceId = new HashMap<>();

  /** Returns the next cached value, or null if there is none. */
  synchronized @Nullable Long takeValue(Sequence sequence) {
    Block block = blocksBySequenceId.get(sequence.id());
    if (block == null || block.remainingCount == 0) {
      return null;
    }
    SequenceCounter counter = block.counter.advance(sequence, 1);
    blocksBySequenceId.put(sequence.id(), new Block(counter, block.remainingCount - 1));
    return counter.value();
  }

  /** Replaces the block, unless another event loop has installed a later one. */
  synchronized void installBlock(Sequence sequence, SequenceCounter counter, long remainingCount) {
    Block block = blocksBySequenceId.get(sequence.id());
    if (block == null || !isLater(sequence, block.counter, counter)) {
      blocksBySequenceId.put(sequence.id(), new Block(counter, remainingCount));
    }
  }

  /** Discards a block of an earlier generation than {@code counter}, also one that is in flight. */
  synchronized void beginGeneration(Sequence sequence, SequenceCounter counter) {
    Block block = blocksBySequenceId.get(sequence.id());
    if (block == null || block.counter.generation() < counter.generation()) {
      blocksBySequenceId.put(sequence.id(), new Block(counter, 0));
    }
  }

  /**
   * Keeps only the blocks of {@code liveSequences} if there are too many. Until then all are kept,
   * because a sequence of an uncommitted transaction is in no catalog either, and would skip
   * values.
   */
  synchronized void evictDroppedSequences(List<Sequence> liveSequences) {
    if (blocksBySequenceId.size() > liveSequences.size() + MAX_SURPLUS_BLOCK_COUNT) {
      blocksBySequenceId
          .keySet()
          .retainAll(liveSequences.stream().map(Sequence::id).collect(Collectors.toSet()));
    }
  }

  public synchronized int getBlockCount() {
    return blocksBySequenceId.size();
  }

  private static boolean isLater(Sequence sequence, SequenceCounter first, SequenceCounter second) {
    return first.generation() != second.generation()
        ? first.generation() > second.generation()
        : Long.compare(first.value(), second.value()) * Long.signum(sequence.increment()) > 0;
  }
}
