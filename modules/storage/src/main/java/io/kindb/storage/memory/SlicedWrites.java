package io.kindb.storage.memory;

import io.kindb.runtime.Bytes;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryReservation;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.SortedWrites;
import io.kindb.storage.Storage;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Writes that a session has accepted, and that reach its tier and its store one slice in each turn
 * of the event loop. Every other access first applies or discards those in its own range, so it
 * behaves as if all had been applied at once.
 */
final class SlicedWrites {
  /** The tier and the store. */
  interface Target {
    /** Deletes {@code key} if {@code value} is null. */
    void applyWrite(byte[] key, byte @Nullable [] value);

    /** As {@link io.kindb.storage.StorageWriter#writeBatch}. */
    void writeBatch(int groupId, Runnable writes);
  }

  /** A slice takes one or two milliseconds. */
  static final int MAX_SLICE_COUNT = 1_024;

  private static final int MAX_SLICE_BYTES = 512 << 10;

  final int groupId;

  private final SortedWrites writes;
  private final Target target;

  /** The indexes that are neither applied nor overwritten. */
  private final BitSet pendingIndexes;

  private final MemoryReservation reservation;
  private final Promise<Unit> completion;

  SlicedWrites(EventLoop loop, SortedWrites writes, Target target) {
    this.writes = writes;
    this.target = target;
    groupId = Storage.getGroupId(writes.getKey(0));
    pendingIndexes = new BitSet(writes.getCount());
    pendingIndexes.set(0, writes.getCount());
    reservation = loop.getMemoryBudget().createReservation(MemoryClass.COMMITS);
    reservation.forceResize(writes.getHeapBytes());
    completion = new Promise<>();
    loop.executeNextIteration(() -> continueSlices(loop));
  }

  /** Completes in a task of its own, once no write is pending. */
  Promise<Unit> awaitCompletion() {
    return completion;
  }

  /** Returns whether more than a slice of the writes in {@code [startKey, endKey)} is pending. */
  boolean exceedsSlice(byte[] startKey, byte[] endKey) {
    int startIndex = findIndex(startKey);
    int endIndex = findIndex(endKey);
    return endIndex - startIndex > MAX_SLICE_COUNT
        && pendingIndexes.get(startIndex, endIndex).cardinality() > MAX_SLICE_COUNT;
  }

  void applyRange(byte[] startKey, byte[] endKey) {
    applyIndexes(findIndex(startKey), findIndex(endKey));
  }

  void applyAll() {
    applyIndexes(0, writes.getCount());
  }

  /** Drops the writes that a later write of {@code [startKey, endKey)} replaces. */
  void discardRange(byte[] startKey, byte[] endKey) {
    int startIndex = findIndex(startKey);
    pendingIndexes.clear(startIndex, Math.max(startIndex, findIndex(endKey)));
  }

  private void continueSlices(EventLoop loop) {
    target.writeBatch(groupId, this::applySlice);
    if (pendingIndexes.isEmpty()) {
      reservation.close();
      completion.complete(Unit.VALUE);
    } else {
      loop.executeNextIteration(() -> continueSlices(loop));
    }
  }

  private void applySlice() {
    int index = pendingIndexes.nextSetBit(0);
    long byteCount = 0;
    for (int count = 0;
        index >= 0 && count < MAX_SLICE_COUNT && byteCount < MAX_SLICE_BYTES;
        count++) {
      byteCount += applyIndex(index);
      index = pendingIndexes.nextSetBit(index + 1);
    }
  }

  private void applyIndexes(int startIndex, int endIndex) {
    for (int index = pendingIndexes.nextSetBit(startIndex);
        index >= 0 && index < endIndex;
        index = pendingIndexes.nextSetBit(index + 1)) {
      applyIndex(index);
    }
  }

  /** Returns the size of the write. */
  private int applyIndex(int index) {
    pendingIndexes.clear(index);
    byte[] key = writes.getKey(index);
    byte[] value = writes.getValue(index);
    target.applyWrite(key, value);
    return key.length + (value == null ? 0 : value.length);
  }

  /** Returns the first index whose key is not below {@code key}. */
  private int findIndex(byte[] key) {
    int lowIndex = 0;
    int highIndex = writes.getCount();
    while (lowIndex < highIndex) {
      int middleIndex = (lowIndex + highIndex) >>> 1;
      if (Bytes.ORDER.compare(writes.getKey(middleIndex), key) < 0) {
        lowIndex = middleIndex + 1;
      } else {
        highIndex = middleIndex;
      }
    }
    return lowIndex;
  }
}
