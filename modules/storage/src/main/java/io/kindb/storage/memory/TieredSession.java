package io.kindb.storage.memory;

import static io.kindb.storage.DiskReader.MISS;

import io.kindb.runtime.Bytes;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Slices;
import io.kindb.runtime.Unit;
import io.kindb.storage.DiskReader;
import io.kindb.storage.DiskSession;
import io.kindb.storage.GroupLoader;
import io.kindb.storage.NonBlockingReader;
import io.kindb.storage.ReadStatistics;
import io.kindb.storage.SortedWrites;
import io.kindb.storage.Storage;
import io.kindb.storage.StorageSession;
import io.kindb.storage.StorageSnapshot;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A session whose reads ask the memory tier first. Every write goes to both the tier and the store,
 * so snapshots, checkpoints and crashes involve only the store.
 */
public final class TieredSession implements StorageSession {
  /** A leader that steps aside while its node is degraded usually returns within this time. */
  private static final long RETENTION_MILLIS = 30_000;

  /** The time that a batch of loads should take. A commit waits about this long behind reads. */
  private static final long LOAD_TARGET_NANOS = 10_000_000;

  /** As {@link #LOAD_TARGET_NANOS} for background work, which delays clients' loads this much. */
  private static final long BACKGROUND_TARGET_NANOS = 3_000_000;

  /** As {@link #BACKGROUND_TARGET_NANOS}, while the loop serves no client. */
  private static final long IDLE_TARGET_NANOS = 40_000_000;

  private record BlockingAccess(DiskSession store) implements StoreAccess {
    @Override
    public byte @Nullable [] readStoredValue(byte[] key) {
      return store.get(key, /* mayBlock= */ true);
    }

    @Override
    public boolean scanStoredPairs(
        byte[] startKey, byte[] endKey, boolean descending, Visitor visitor) {
      return store.scan(startKey, endKey, descending, /* mayBlock= */ true, visitor);
    }
  }

  private final class SliceTarget implements SlicedWrites.Target {
    @Override
    public void applyWrite(byte[] key, byte @Nullable [] value) {
      if (value == null) {
        applyDelete(key);
      } else {
        applyPut(key, value);
      }
    }

    @Override
    public void writeBatch(int groupId, Runnable writes) {
      TieredSession.this.writeBatch(groupId, writes);
    }
  }

  final DiskSession store;
  final WriteStamps writes;
  final ProbePolicy probes = new ProbePolicy();

  private final EventLoop loop;
  private final LoadQueue loadQueue;
  private final LoadQueue backgroundLoadQueue;
  private final StoreAccess blockingAccess;
  private final PagePool pool;
  private final AdmissionFilter admissionFilter;

  private final GroupPreloader preloader;
  private final Map<Integer, EventLoop.Timer> evictionsByGroupId = new HashMap<>();
  private @Nullable GroupCache[] cachesByGroupId = {};
  private @Nullable SlicedWrites slicedWrites;
  private boolean isWritingBatch;
  private long readCount;
  private long missCount;

  /**
   * @param capacityBytes the size of the tier, which it takes from {@code allocator} as it fills
   * @param maxLoadCount how many worker threads may read from the disk at once for clients.
   *     Background work has two thirds as many of its own
   */
  public TieredSession(
      EventLoop loop,
      DiskSession store,
      long capacityBytes,
      IntFunction<ByteBuffer> allocator,
      int maxLoadCount) {
    this.loop = loop;
    this.store = store;
    pool = new PagePool(capacityBytes, allocator);
    admissionFilter = new AdmissionFilter(capacityBytes);
    blockingAccess = new BlockingAccess(store);
    writes = new WriteStamps(capacityBytes);
    loadQueue =
        new LoadQueue(loop, store, writes, maxLoadCount, maxLoadCount, () -> LOAD_TARGET_NANOS);
    backgroundLoadQueue =
        new LoadQueue(
            loop,
            store,
            writes,
            Math.ceilDiv(2 * maxLoadCount, 3),
            LoadQueue.MAX_BATCH_SIZE,
            () ->
                loop.getScheduler().isServingClients()
                    ? BACKGROUND_TARGET_NANOS
                    : IDLE_TARGET_NANOS);
    preloader = new GroupPreloader(loop, store, pool, this::openReader);
  }

  @Override
  public void cacheGroup(int groupId) {
    cancelEviction(groupId);
    if (groupId >= cachesByGroupId.length) {
      cachesByGroupId = Arrays.copyOf(cachesByGroupId, 2 * groupId + 1);
    }
    if (cachesByGroupId[groupId] == null) {
      cachesByGroupId[groupId] =
          new GroupCache(pool, admissionFilter, Storage.createGroupPrefix(groupId));
      preloader.addGroup(groupId);
    }
  }

  @Override
  public void releaseGroup(int groupId) {
    loadQueue.cancelLoads(groupId);
    backgroundLoadQueue.cancelLoads(groupId);
    cancelEviction(groupId);
    evictionsByGroupId.put(groupId, loop.schedule(RETENTION_MILLIS, () -> evictGroup(groupId)));
  }

  @Override
  public ReadStatistics getStatistics() {
    return new ReadStatistics(
        pool.getUsedBytes(),
        pool.getCapacityBytes(),
        readCount - missCount,
        missCount,
        loadQueue.getLoadCount() + backgroundLoadQueue.getLoadCount(),
        loadQueue.estimateDelayNanos());
  }

  @Override
  public NonBlockingReader openReader() {
    return new MissCollector(this, /* isUrgent= */ false);
  }

  @Override
  public NonBlockingReader openUrgentReader() {
    return new MissCollector(this, /* isUrgent= */ true);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return findValue(key, blockingAccess, /* mayCache= */ true);
  }

  @Override
  public void scan(byte[] startKey, byte[] endKey, boolean descending, Visitor visitor) {
    scanRange(new RangeScan(startKey, endKey, descending, visitor), blockingAccess);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    discardSlicedWrite(key);
    applyPut(key, value);
  }

  @Override
  public void delete(byte[] key) {
    discardSlicedWrite(key);
    applyDelete(key);
  }

  @Override
  public void writeInSlices(SortedWrites sortedWrites) {
    applySlicedWrites(slicedWrites);
    var started = new SlicedWrites(loop, sortedWrites, new SliceTarget());
    slicedWrites = started;
    started
        .awaitCompletion()
        .onValue(_ -> slicedWrites = started.equals(slicedWrites) ? null : slicedWrites);
  }

  @Override
  public boolean hasSlicedWrites() {
    return slicedWrites != null;
  }

  private void applyPut(byte[] key, byte[] value) {
    GroupCache cache = recordWrite(key);
    if (cache != null) {
      cache.applyPut(key, value, isWritingBatch);
    }
    store.put(key, value);
  }

  private void applyDelete(byte[] key) {
    GroupCache cache = recordWrite(key);
    if (cache != null) {
      cache.applyDelete(key);
    }
    store.delete(key);
  }

  @Override
  public void writeBatch(int groupId, Runnable writes) {
    isWritingBatch = true;
    store.writeBatch(groupId, writes);
    isWritingBatch = false;
  }

  @Override
  public void deleteRange(byte[] startKey, byte[] endKey) {
    if (slicedWrites != null) {
      slicedWrites.discardRange(startKey, endKey);
    }
    int lastGroupId = Storage.getGroupId(endKey);
    for (int groupId = Storage.getGroupId(startKey); groupId <= lastGroupId; groupId++) {
      writes.recordGroupWrite(groupId);
      GroupCache cache = findCache(groupId);
      byte[] prefix = Storage.createGroupPrefix(groupId);
      byte[] groupStartKey = Bytes.ORDER.compare(startKey, prefix) < 0 ? prefix : startKey;
      if (cache != null && Bytes.ORDER.compare(groupStartKey, endKey) < 0) {
        cache.applyRangeDeletion(groupStartKey, groupId == lastGroupId ? endKey : null);
      }
    }
    store.deleteRange(startKey, endKey);
  }

  @Override
  public void submit() {
    applySlicedWrites(slicedWrites);
    store.submit();
  }

  @Override
  public void submitGroup(int groupId) {
    applySlicedWrites(findSlicedWrites(groupId));
    store.submitGroup(groupId);
  }

  @Override
  public Promise<Unit> awaitWriteCapacity() {
    return store.awaitWriteCapacity();
  }

  /** The tier would take the loaded keys for absent, so the group leaves it. */
  @Override
  public GroupLoader openGroupLoader(int groupId) {
    applySlicedWrites(findSlicedWrites(groupId));
    cancelEviction(groupId);
    evictGroup(groupId);
    writes.recordGroupWrite(groupId);
    return store.openGroupLoader(groupId);
  }

  @Override
  public StorageSnapshot createSnapshot(int groupId) {
    applySlicedWrites(findSlicedWrites(groupId));
    return store.createSnapshot(groupId);
  }

  @Override
  public StorageSnapshot createSnapshotWithoutSlicedWrites(int groupId) {
    return store.createSnapshot(groupId);
  }

  /** Returns null unless a scan would have to apply more than a slice of writes first. */
  @Nullable Promise<Unit> findSlicedWritesWait(byte[] startKey, byte[] endKey) {
    return slicedWrites != null && slicedWrites.exceedsSlice(startKey, endKey)
        ? slicedWrites.awaitCompletion()
        : null;
  }

  Promise<Unit> awaitNextIteration() {
    return Slices.awaitNextIteration(loop);
  }

  boolean isRunningBackgroundTask() {
    return loop.getScheduler().isRunningBackgroundTask();
  }

  /** Completes when all {@code loads} have their results. */
  Promise<Unit> runLoads(List<Load> loads, boolean isBackground, boolean isUrgent) {
    if (isBackground) {
      return backgroundLoadQueue.runLoads(loads, isUrgent);
    }
    Promise<Unit> loaded = loadQueue.runLoads(loads, isUrgent);
    if (loads.size() < LoadQueue.MAX_BATCH_SIZE) {
      long startNanos = loop.getMonotonicNanos();
      loaded.onValue(
          _ -> loop.getScheduler().recordClientDelay(loop.getMonotonicNanos() - startNanos));
    }
    return loaded;
  }

  /**
   * Returns the value, null, or {@link DiskReader#MISS}. With {@code mayCache}, a value from the
   * store is offered to the tier.
   */
  byte @Nullable [] findValue(byte[] key, StoreAccess access, boolean mayCache) {
    if (slicedWrites != null && slicedWrites.groupId == Storage.getGroupId(key)) {
      slicedWrites.applyRange(key, Bytes.computeSuccessor(key));
    }
    readCount++;
    GroupCache cache = findCache(key);
    byte[] value = cache == null ? MISS : cache.findValue(key);
    if (DiskReader.isMiss(value)) {
      missCount++;
      value = access.readStoredValue(key);
      if (mayCache
          && cache != null
          && value != null
          && !DiskReader.isMiss(value)
          && pool.canHoldRecord(key, value)) {
        cache.offerPair(key, value);
      }
    }
    return value;
  }

  void scanRange(RangeScan scan, StoreAccess access) {
    byte[] startKey = scan.getStartKey();
    byte[] endKey = scan.getEndKey();
    if (Bytes.ORDER.compare(startKey, endKey) >= 0) {
      return;
    }
    if (slicedWrites != null) {
      slicedWrites.applyRange(startKey, endKey);
    }
    GroupCache cache =
        Storage.getGroupId(startKey) == Storage.getGroupId(endKey) ? findCache(startKey) : null;
    readCount++;
    if (cache == null) {
      missCount++;
      access.scanStoredPairs(startKey, endKey, scan.descending, scan);
      return;
    }
    if (scan.visitTier(cache.tree)) {
      return;
    }
    startKey = scan.getStartKey();
    endKey = scan.getEndKey();
    if (Bytes.ORDER.compare(startKey, endKey) >= 0) {
      return;
    }
    missCount++;
    var recorder = new ScanRecorder(cache, scan);
    boolean isComplete = access.scanStoredPairs(startKey, endKey, scan.descending, recorder);
    if (isComplete && !scan.isStopped()) {
      recorder.finishRange();
    }
  }

  /**
   * Returns the cache of the key's group. Only such a group has many loads, so others are stamped
   * whole.
   */
  private @Nullable GroupCache recordWrite(byte[] key) {
    GroupCache cache = findCache(key);
    if (cache == null) {
      writes.recordGroupWrite(Storage.getGroupId(key));
    } else {
      writes.recordKeyWrite(key);
    }
    return cache;
  }

  private @Nullable SlicedWrites findSlicedWrites(int groupId) {
    return slicedWrites != null && slicedWrites.groupId == groupId ? slicedWrites : null;
  }

  private static void applySlicedWrites(@Nullable SlicedWrites pendingWrites) {
    if (pendingWrites != null) {
      pendingWrites.applyAll();
    }
  }

  private void discardSlicedWrite(byte[] key) {
    if (slicedWrites != null && slicedWrites.groupId == Storage.getGroupId(key)) {
      slicedWrites.discardRange(key, Bytes.computeSuccessor(key));
    }
  }

  private void cancelEviction(int groupId) {
    EventLoop.Timer eviction = evictionsByGroupId.remove(groupId);
    if (eviction != null) {
      eviction.cancel();
    }
  }

  private void evictGroup(int groupId) {
    evictionsByGroupId.remove(groupId);
    GroupCache cache = findCache(groupId);
    if (cache != null) {
      cachesByGroupId[groupId] = null;
      cache.tree.releasePages();
      preloader.removeGroup(groupId);
    }
  }

  private @Nullable GroupCache findCache(byte[] key) {
    return key.length < Storage.GROUP_ID_LENGTH ? null : findCache(Storage.getGroupId(key));
  }

  private @Nullable GroupCache findCache(int groupId) {
    return groupId < cachesByGroupId.length ? cachesByGroupId[groupId] : null;
  }
}
