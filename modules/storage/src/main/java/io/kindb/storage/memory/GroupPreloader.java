package io.kindb.storage.memory;

import static java.util.Objects.requireNonNullElseGet;

import io.kindb.runtime.Bytes;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.WorkClass;
import io.kindb.runtime.WorkPriority;
import io.kindb.storage.DiskSession;
import io.kindb.storage.NonBlockingReader;
import io.kindb.storage.Storage;
import io.kindb.storage.StorageReader;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Scans newly cached groups in the background while the tier has room. A group that has been
 * scanned wholly needs the store for no read, not even for a key that it lacks, until an eviction.
 * If the groups' files exceed the tier, it scans nothing: it would fill the tier with cold rows,
 * and a full tier admits a row only at its second read.
 */
final class GroupPreloader {
  /** The rest of the tier is left to the keys that are really used. */
  private static final double MAX_USED_FRACTION = 0.75;

  private static final int SLICE_PAIR_COUNT = 512;
  private static final int SLICE_BYTES = 256 << 10;

  /** The mean pause after a slice, which takes about 0.3 ms, while the loop serves clients. */
  private static final long PAUSE_MILLIS = 1;

  /** On a busy node a slice mostly waits for a worker and for the loop, so several overlap. */
  private static final int MAX_RUNNING_COUNT = 8;

  private static final int PAIRS_PER_COST = 2;

  /** The keys of a group end before its prefix and this many bytes of 0xFF. */
  private static final int END_PADDING_LENGTH = 4;

  /** The unscanned range of one group, and the visitor of its next slice. */
  private static final class Cursor implements StorageReader.Visitor {
    final int groupId;
    final byte[] endKey;
    byte[] startKey;
    int pairCount;
    long byteCount;

    Cursor(int groupId) {
      this.groupId = groupId;
      byte[] prefix = Storage.createGroupPrefix(groupId);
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
  private final DiskSession store;
  private final PagePool pool;
  private final Supplier<NonBlockingReader> readerFactory;
  private final IntLinkedOpenHashSet waitingGroupIds = new IntLinkedOpenHashSet();
  private final Int2ObjectMap<Cursor> runningCursors = new Int2ObjectOpenHashMap<>();
  private final Int2LongMap storedBytesByGroupId = new Int2LongOpenHashMap();
  private long storedBytes;

  GroupPreloader(
      EventLoop loop, DiskSession store, PagePool pool, Supplier<NonBlockingReader> readerFactory) {
    this.loop = loop;
    this.store = store;
    this.pool = pool;
    this.readerFactory = readerFactory;
  }

  void addGroup(int groupId) {
    storedBytesByGroupId.putIfAbsent(groupId, 0);
    loop.executeBlocking(() -> store.estimateGroupBytes(groupId))
        .onValue(sizeBytes -> recordSize(groupId, sizeBytes));
    runningCursors.remove(groupId);
    waitingGroupIds.add(groupId);
    startGroups();
  }

  void removeGroup(int groupId) {
    storedBytes -= storedBytesByGroupId.remove(groupId);
    endScan(groupId);
  }

  private void recordSize(int groupId, long sizeBytes) {
    if (storedBytesByGroupId.containsKey(groupId)) {
      storedBytes += sizeBytes - storedBytesByGroupId.put(groupId, sizeBytes);
    }
  }

  private void endScan(int groupId) {
    waitingGroupIds.remove(groupId);
    runningCursors.remove(groupId);
    startGroups();
  }

  private void startGroups() {
    while (runningCursors.size() < MAX_RUNNING_COUNT && !waitingGroupIds.isEmpty()) {
      var cursor = new Cursor(waitingGroupIds.removeFirstInt());
      runningCursors.put(cursor.groupId, cursor);
      submitSlice(cursor, null);
    }
  }

  /** A new reader is opened by the task, and so belongs to background work. */
  private void submitSlice(Cursor cursor, @Nullable NonBlockingReader reader) {
    loop.getScheduler()
        .submitTask(
            WorkPriority.createFifo(WorkClass.BACKFILL, loop),
            () -> scanSlice(cursor, requireNonNullElseGet(reader, readerFactory)));
  }

  private int scanSlice(Cursor cursor, NonBlockingReader reader) {
    if (!cursor.equals(runningCursors.get(cursor.groupId))) {
      return 0;
    }
    if (pool.getUsedBytes() >= MAX_USED_FRACTION * pool.getCapacityBytes()
        || storedBytes > pool.getCapacityBytes()) {
      waitingGroupIds.clear();
      runningCursors.clear();
      return 0;
    }
    byte[] startKey = cursor.startKey;
    cursor.pairCount = 0;
    cursor.byteCount = 0;
    reader.scan(startKey, cursor.endKey, /* descending= */ false, cursor);
    if (reader.hasMisses()) {
      // Only the same scan is certain not to miss again.
      cursor.startKey = startKey;
      reader.loadMisses().onValue(_ -> submitSlice(cursor, reader));
    } else if (!cursor.isSliceFull()) {
      endScan(cursor.groupId);
    } else if (loop.getScheduler().isServingClients()) {
      loop.schedule(PAUSE_MILLIS * runningCursors.size(), () -> submitSlice(cursor, null));
    } else {
      submitSlice(cursor, null);
    }
    return 1 + cursor.pairCount / PAIRS_PER_COST;
  }
}
