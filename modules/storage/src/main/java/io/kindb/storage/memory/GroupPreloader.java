package io.kindb.storage.memory;

import io.kindb.runtime.Bytes;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.WorkClass;
import io.kindb.runtime.WorkPriority;
import io.kindb.storage.NonBlockingReader;
import io.kindb.storage.Storage;
import io.kindb.storage.StorageReader;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.Arrays;
import java.util.function.Supplier;

/**
 * Scans newly cached groups in the background while the tier has room. A group that has been
 * scanned wholly needs the store for no read, not even for a key that it lacks, until an eviction.
 */
final class GroupPreloader {
  /** The rest of the tier is left to the keys that are really used. */
  private static final double MAX_USED_FRACTION = 0.75;

  private static final int SLICE_PAIR_COUNT = 512;
  private static final int SLICE_BYTES = 256 << 10;

  /** Follows each slice, which takes about 0.3 ms, while the loop serves clients. */
  private static final long PAUSE_MILLIS = 1;

  private static final int PAIRS_PER_COST = 2;

  /** The keys of a group end before its prefix and this many bytes of 0xFF. */
  private static final int END_PADDING_LENGTH = 4;

  /** The unscanned range of one group, and the visitor of its next slice. */
  private static final class Cursor implements StorageReader.Visitor {
    final byte[] endKey;
    byte[] startKey;
    int pairCount;
    long byteCount;

    Cursor(byte[] prefix) {
      startKey = prefix;
      endKey = Arrays.copyOf(prefix, prefix.length + END_PADDING_LENGTH);
      Arrays.fill(endKey, prefix.length, endKey.length, (byte) 0xFF);
    }

    @Override
    public boolean visit(byte[] key, byte[] value) {
      startKey = Bytes.computeSuccessor(key);
      pairCount++;
      byteCount += key.length + value.length;
      return !isSliceFull();
    }

    @Override
    public int getRemainingCount() {
      return SLICE_PAIR_COUNT - pairCount;
    }

    boolean isSliceFull() {
      return pairCount >= SLICE_PAIR_COUNT || byteCount >= SLICE_BYTES;
    }
  }

  private final EventLoop loop;
  private final PagePool pool;
  private final Supplier<NonBlockingReader> readerFactory;
  private final Int2ObjectLinkedOpenHashMap<Cursor> cursorsByGroupId =
      new Int2ObjectLinkedOpenHashMap<>();
  private boolean isRunning;

  GroupPreloader(EventLoop loop, PagePool pool, Supplier<NonBlockingReader> readerFactory) {
    this.loop = loop;
    this.pool = pool;
    this.readerFactory = readerFactory;
  }

  void addGroup(int groupId) {
    cursorsByGroupId.put(groupId, new Cursor(Storage.createGroupPrefix(groupId)));
    if (!isRunning) {
      isRunning = true;
      submitSlice(readerFactory.get());
    }
  }

  void removeGroup(int groupId) {
    cursorsByGroupId.remove(groupId);
  }

  private void submitSlice(NonBlockingReader reader) {
    loop.getScheduler()
        .submitTask(WorkPriority.createFifo(WorkClass.BACKFILL, loop), () -> scanSlice(reader));
  }

  private int scanSlice(NonBlockingReader reader) {
    if (cursorsByGroupId.isEmpty()
        || pool.getUsedBytes() >= MAX_USED_FRACTION * pool.getCapacityBytes()) {
      cursorsByGroupId.clear();
      isRunning = false;
      return 0;
    }
    Cursor cursor = cursorsByGroupId.get(cursorsByGroupId.firstIntKey());
    byte[] startKey = cursor.startKey;
    cursor.pairCount = 0;
    cursor.byteCount = 0;
    reader.scan(startKey, cursor.endKey, /* descending= */ false, cursor);
    if (reader.hasMisses()) {
      // Only the same scan is certain not to miss again.
      cursor.startKey = startKey;
      reader.loadMisses().onValue(_ -> submitSlice(reader));
    } else {
      if (!cursor.isSliceFull()) {
        cursorsByGroupId.removeFirst();
      }
      if (cursor.isSliceFull() && loop.getScheduler().isServingClients()) {
        loop.schedule(PAUSE_MILLIS, () -> submitSlice(readerFactory.get()));
      } else {
        submitSlice(readerFactory.get());
      }
    }
    return 1 + cursor.pairCount / PAIRS_PER_COST;
  }
}
