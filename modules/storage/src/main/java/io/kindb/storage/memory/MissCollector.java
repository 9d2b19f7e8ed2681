package io.kindb.storage.memory;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.DiskSession;
import io.kindb.storage.NonBlockingReader;
import io.kindb.storage.StorageReader;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects the misses of one evaluation, and loads them into the store's caches.
 *
 * <p>A load returns no data, so it cannot race with a write: the repeated evaluation reads the
 * current state. A loaded read may then block, which it does only if the store's cache and the page
 * cache have both dropped its data already.
 */
final class MissCollector implements NonBlockingReader {
  /** One worker reads this many keys in turn. Adjacent keys often share a block. */
  private static final int MAX_KEYS_PER_LOAD = 8;

  /** A load stops after this many bytes, since its evaluation cannot use much more at once. */
  private static final int MAX_LOAD_BYTES = 1 << 20;

  private final TieredSession session;
  private final LoadQueue loadQueue;
  private @Nullable Misses misses;

  /** The hashes of the loaded reads. A collision at worst lets another read block. */
  private @Nullable LongSet loadedHashes;

  private record Misses(List<byte[]> keys, List<LoadQueue.Load> scans) {}

  MissCollector(TieredSession session, LoadQueue loadQueue) {
    this.session = session;
    this.loadQueue = loadQueue;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return readValue(key, /* mayCache= */ true);
  }

  @Override
  public List<byte @Nullable []> getAll(List<byte[]> keys, long maxBytes) {
    var values = new ArrayList<byte @Nullable []>(keys.size());
    int earlierMissCount = getMissCount();
    for (long byteCount = 0; values.size() < keys.size() && byteCount < maxBytes; ) {
      byte[] key = keys.get(values.size());
      // After a miss the keys are read again anyway, so a worker asks the store instead of the
      // loop.
      byte[] value =
          getMissCount() > earlierMissCount && !isLoaded(key)
              ? recordIfMiss(key, session.findTierValue(key))
              : readValue(key, /* mayCache= */ false);
      values.add(value);
      byteCount += value == null ? 0 : value.length;
    }
    return values;
  }

  @Override
  public void scan(byte[] startKey, byte[] endKey, boolean descending, Visitor visitor) {
    var scan = new RangeScan(startKey, endKey, descending, visitor);
    boolean isLoaded =
        loadedHashes != null && loadedHashes.contains(computeHash(startKey, endKey, descending));
    if (!session.tryScan(scan, isLoaded)) {
      long hash = computeHash(startKey, endKey, descending);
      getMisses().scans.add(createScanLoad(scan, hash));
    }
  }

  @Override
  public int getMissCount() {
    return misses == null ? 0 : misses.keys.size() + misses.scans.size();
  }

  @Override
  public Promise<Unit> loadMisses() {
    List<byte[]> keys = getMisses().keys;
    List<LoadQueue.Load> loads = getMisses().scans;
    misses = null;
    for (int start = 0; start < keys.size(); start += MAX_KEYS_PER_LOAD) {
      List<byte[]> loadKeys = keys.subList(start, Math.min(keys.size(), start + MAX_KEYS_PER_LOAD));
      loads.add(loader -> loadKeys(loader, loadKeys));
    }
    if (loadedHashes == null) {
      loadedHashes = new LongOpenHashSet();
    }
    return loadQueue.runLoads(loads, loadedHashes);
  }

  private byte @Nullable [] readValue(byte[] key, boolean mayCache) {
    return recordIfMiss(key, session.findValue(key, isLoaded(key), mayCache));
  }

  private boolean isLoaded(byte[] key) {
    return loadedHashes != null && loadedHashes.contains(AdmissionFilter.computeHash(key));
  }

  private byte @Nullable [] recordIfMiss(byte[] key, byte @Nullable [] value) {
    if (DiskSession.isMiss(value)) {
      getMisses().keys.add(key);
      return null;
    }
    return value;
  }

  private Misses getMisses() {
    if (misses == null) {
      misses = new Misses(new ArrayList<>(), new ArrayList<>());
    }
    return misses;
  }

  private static long[] loadKeys(StorageReader loader, List<byte[]> keys) {
    int count = 0;
    for (long byteCount = 0; count < keys.size() && byteCount < MAX_LOAD_BYTES; count++) {
      byte[] value = loader.get(keys.get(count));
      byteCount += value == null ? 0 : value.length;
    }
    return keys.stream().limit(count).mapToLong(AdmissionFilter::computeHash).toArray();
  }

  private static LoadQueue.Load createScanLoad(RangeScan scan, long hash) {
    byte[] startKey = scan.getStartKey();
    byte[] endKey = scan.getEndKey();
    boolean descending = scan.descending;
    var limit = new ScanLimit(scan.getRemainingCount());
    return loader -> {
      loader.scan(startKey, endKey, descending, limit);
      return new long[] {hash};
    };
  }

  private static long computeHash(byte[] startKey, byte[] endKey, boolean descending) {
    long hash = 31 * AdmissionFilter.computeHash(startKey) + AdmissionFilter.computeHash(endKey);
    return descending ? ~hash : hash;
  }

  /** Ends a load's scan where the evaluation's visitor would. */
  private static final class ScanLimit implements Visitor {
    private int remainingCount;
    private long remainingBytes = MAX_LOAD_BYTES;

    ScanLimit(int count) {
      remainingCount = count;
    }

    @Override
    public boolean visit(byte[] key, byte[] value) {
      remainingBytes -= key.length + value.length;
      return --remainingCount > 0 && remainingBytes > 0;
    }
  }
}
