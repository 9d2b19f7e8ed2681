package io.kindb.storage.memory;

import static java.util.Objects.requireNonNull;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.DiskReader;
import io.kindb.storage.NonBlockingReader;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects the misses of one evaluation, and has workers load them.
 *
 * <p>The repeated evaluation uses the result of a load unless a write may have changed it.
 * Otherwise it reads the store again. That may block, but only if the store's cache and the page
 * cache have both dropped the loaded data already.
 */
final class MissCollector implements NonBlockingReader, StoreAccess {

  private final TieredSession session;
  private final boolean isUrgent;
  private final boolean isBackground;
  private @Nullable List<Load> misses;
  private @Nullable Long2ObjectMap<Load> loadsByHash;

  private @Nullable RangeScan runningScan;

  /** The end of the {@link SlicedWrites} that a scan has missed for. */
  private @Nullable Promise<Unit> writesWait;

  MissCollector(TieredSession session, boolean isUrgent) {
    this.session = session;
    this.isUrgent = isUrgent;
    isBackground = session.isRunningBackgroundTask();
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return readValue(key, /* mayCache= */ true);
  }

  @Override
  public List<byte @Nullable []> getAll(List<byte[]> keys, long maxBytes) {
    var values = new ArrayList<byte @Nullable []>(keys.size());
    for (long byteCount = 0; values.size() < keys.size() && byteCount < maxBytes; ) {
      byte[] value = readValue(keys.get(values.size()), /* mayCache= */ false);
      values.add(value);
      byteCount += value == null ? 0 : value.length;
    }
    return values;
  }

  @Override
  public void scan(byte[] startKey, byte[] endKey, boolean descending, Visitor visitor) {
    Promise<Unit> wait = session.findSlicedWritesWait(startKey, endKey);
    if (wait != null) {
      writesWait = wait;
      return;
    }
    runningScan = new RangeScan(startKey, endKey, descending, visitor);
    session.scanRange(runningScan, this);
    runningScan = null;
  }

  @Override
  public int getMissCount() {
    return (misses == null ? 0 : misses.size()) + (writesWait == null ? 0 : 1);
  }

  @Override
  public Promise<Unit> loadMisses() {
    List<Load> loads = getMisses();
    Promise<Unit> wait = writesWait;
    misses = null;
    writesWait = null;
    if (wait != null && loads.isEmpty()) {
      return wait.then(_ -> session.awaitNextIteration());
    }
    Promise<Unit> loaded =
        session.runLoads(loads, isBackground, isUrgent).andFinally(() -> recordLoads(loads));
    return wait == null ? loaded : loaded.then(_ -> wait);
  }

  @Override
  public byte @Nullable [] readStoredValue(byte[] key) {
    long hash = AdmissionFilter.computeHash(key);
    if (findLoad(hash) instanceof Load.OfKey load) {
      byte[] value = load.findValue(key, session.writes);
      return DiskReader.isMiss(value) ? session.store.get(key, /* mayBlock= */ true) : value;
    }
    byte[] value = DiskReader.MISS;
    if (shouldAskStore()) {
      value = session.store.get(key, /* mayBlock= */ false);
      session.probes.recordProbe(DiskReader.isMiss(value));
    }
    if (DiskReader.isMiss(value)) {
      getMisses().add(new Load.OfKey(hash, key));
    }
    return value;
  }

  @Override
  public boolean scanStoredPairs(
      byte[] startKey, byte[] endKey, boolean descending, Visitor visitor) {
    long hash = requireNonNull(runningScan).computeHash();
    if (findLoad(hash) instanceof Load.OfRange load) {
      var scan = new RangeScan(startKey, endKey, descending, visitor);
      return load.replayPairs(scan, session.writes)
          || session.store.scan(
              scan.getStartKey(), scan.getEndKey(), descending, /* mayBlock= */ true, scan);
    }
    int maxPairCount = runningScan.getRemainingCount();
    boolean isComplete = false;
    if (shouldAskStore()) {
      isComplete = session.store.scan(startKey, endKey, descending, /* mayBlock= */ false, visitor);
      session.probes.recordProbe(!isComplete);
    }
    if (!isComplete) {
      getMisses().add(new Load.OfRange(hash, startKey, endKey, descending, maxPairCount));
    }
    return isComplete;
  }

  private byte @Nullable [] readValue(byte[] key, boolean mayCache) {
    byte[] value = session.findValue(key, this, mayCache);
    return DiskReader.isMiss(value) ? null : value;
  }

  /**
   * After a miss the evaluation is repeated anyway, so a worker asks the store instead of the loop.
   */
  private boolean shouldAskStore() {
    return misses == null && session.probes.shouldProbe();
  }

  private @Nullable Load findLoad(long hash) {
    return loadsByHash == null ? null : loadsByHash.get(hash);
  }

  private void recordLoads(List<Load> loads) {
    if (loadsByHash == null) {
      loadsByHash = new Long2ObjectOpenHashMap<>(loads.size());
    }
    for (Load load : loads) {
      loadsByHash.put(load.hash, load);
    }
  }

  private List<Load> getMisses() {
    if (misses == null) {
      misses = new ArrayList<>();
    }
    return misses;
  }
}
