package io.kindb.storage.cache;

import io.kindb.runtime.Bytes;
import io.kindb.storage.StorageReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Answers short scans, such as a parent's newest children or the end of a table, from the {@link
 * ValueCache}. A scan that leaves the cached range continues in the store, and extends that range.
 */
final class CachingScanner {
  /** A scan of the store. */
  interface Source {
    void scan(byte[] startKey, byte[] endKey, boolean descending, StorageReader.Visitor visitor);
  }

  /** Passes pairs on to a visitor, and keeps them while they fit in the cache. */
  private final class Recorder implements StorageReader.Visitor {
    final StorageReader.Visitor visitor;
    final List<CachedRange.Pair> pairs = new ArrayList<>();
    long sizeBytes;
    boolean stopped;

    Recorder(StorageReader.Visitor visitor) {
      this.visitor = visitor;
    }

    @Override
    public boolean visit(byte[] key, byte[] value) {
      sizeBytes += key.length + value.length;
      if (sizeBytes <= maxRecordedBytes) {
        pairs.add(new CachedRange.Pair(key, value));
      }
      stopped = !visitor.visit(key, value);
      return !stopped;
    }
  }

  private final ValueCache cache;
  private final Source source;
  private final int maxRecordedBytes;

  CachingScanner(ValueCache cache, Source source) {
    this.cache = cache;
    this.source = source;
    maxRecordedBytes = cache.getMaxItemBytes() / 2;
  }

  void scan(byte[] startKey, byte[] endKey, boolean descending, StorageReader.Visitor visitor) {
    if (Bytes.ORDER.compare(startKey, endKey) >= 0) {
      return;
    }
    byte[] scope = cache.chooseScope(startKey, endKey);
    if (scope.length == 0) {
      source.scan(startKey, endKey, descending, visitor);
      return;
    }
    CachedRange cached = cache.findRange(scope, scope.length);
    if (cached == null || !cached.containsScanStart(startKey, endKey, descending)) {
      recordScan(scope, null, startKey, endKey, descending, visitor);
    } else if (cached.visitPairs(startKey, endKey, descending, visitor)) {
      byte[] restStartKey = descending ? startKey : cached.endKey;
      byte[] restEndKey = descending ? cached.startKey : endKey;
      if (Bytes.ORDER.compare(restStartKey, restEndKey) < 0) {
        recordScan(scope, cached, restStartKey, restEndKey, descending, visitor);
      }
    }
  }

  /** Scans the store, and caches the visited range together with {@code adjacent}. */
  private void recordScan(
      byte[] scope,
      @Nullable CachedRange adjacent,
      byte[] startKey,
      byte[] endKey,
      boolean descending,
      StorageReader.Visitor visitor) {
    var recorder = new Recorder(visitor);
    source.scan(startKey, endKey, descending, recorder);
    if (recorder.sizeBytes > maxRecordedBytes) {
      return;
    }
    List<CachedRange.Pair> pairs = descending ? recorder.pairs.reversed() : recorder.pairs;
    byte[] visitedStartKey = recorder.stopped && descending ? pairs.getFirst().key() : startKey;
    byte[] visitedEndKey =
        recorder.stopped && !descending ? Bytes.computeSuccessor(pairs.getLast().key()) : endKey;
    cache.addRange(
        scope,
        adjacent == null
            ? CachedRange.encodePairs(visitedStartKey, visitedEndKey, scope.length, pairs)
            : adjacent.encodeUnion(visitedStartKey, visitedEndKey, pairs));
  }
}
