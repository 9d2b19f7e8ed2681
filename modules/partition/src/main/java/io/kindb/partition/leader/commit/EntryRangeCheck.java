package io.kindb.partition.leader.commit;

import io.kindb.partition.protocol.Condition;
import io.kindb.runtime.Bytes;
import io.kindb.storage.NonBlockingReader;
import java.util.ArrayList;
import java.util.List;

/**
 * Computes {@link Condition.NoEntries#isViolatedIn} in slices, for a parent whose transaction
 * removes a huge number of children.
 */
final class EntryRangeCheck {
  private static final int MAX_SLICE_BYTES = 512 << 10;

  final Condition.NoEntries condition;

  private final List<byte[]> ignoredKeys;
  private byte[] startKey;

  /** The first of {@link #ignoredKeys} that is not below {@link #startKey}. */
  private int ignoredIndex;

  private boolean isDone;
  private boolean isViolated;

  EntryRangeCheck(Condition.NoEntries condition) {
    this.condition = condition;
    ignoredKeys = new ArrayList<>(condition.ignoredEntryKeys());
    ignoredKeys.sort(Bytes.ORDER);
    startKey = condition.key();
  }

  boolean isDone() {
    return isDone;
  }

  boolean isViolated() {
    return isViolated;
  }

  /** Has no effect if {@code reader} misses. */
  void scanSlice(NonBlockingReader reader) {
    List<byte[]> keys =
        reader.scanKeys(
            startKey,
            Bytes.computePrefixEnd(condition.key()),
            EvaluationProgress.MAX_TURN_ITEM_COUNT,
            MAX_SLICE_BYTES);
    if (reader.hasMisses()) {
      return;
    }
    isViolated = !keys.stream().allMatch(this::advanceToKey);
    isDone = isViolated || keys.isEmpty();
    if (!isDone) {
      startKey = Bytes.computeSuccessor(keys.getLast());
    }
  }

  /** Returns whether {@code key} is ignored. The keys of successive calls ascend. */
  private boolean advanceToKey(byte[] key) {
    while (ignoredIndex < ignoredKeys.size()
        && Bytes.ORDER.compare(ignoredKeys.get(ignoredIndex), key) < 0) {
      ignoredIndex++;
    }
    return ignoredIndex < ignoredKeys.size()
        && Bytes.ORDER.compare(ignoredKeys.get(ignoredIndex), key) == 0;
  }
}
