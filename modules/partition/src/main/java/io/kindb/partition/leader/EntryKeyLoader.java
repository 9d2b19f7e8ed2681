package io.kindb.partition.leader;

import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Row;
import io.kindb.partition.state.KeyMap;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Provides the entries of the rows that one mutation deletes, in the indexes that have much {@link
 * IndexSchema#estimateKeyWork work}. Beyond what one task of the event loop may compute, a row is a
 * <em>miss</em>, as in a read of the disk: it has no entries, a worker thread computes them, and
 * the evaluation is repeated.
 */
final class EntryKeyLoader {
  private record Miss(byte[] cacheKey, IndexSchema index, Row row) {}

  /**
   * A load ends at this size of keys, or at that of all earlier loads. So the repetitions are few,
   * and each reserves the memory of the next load.
   */
  private static final long MIN_LOAD_BYTES = 1 << 20;

  private final Map<byte[], List<byte[]>> entryKeysByCacheKey = KeyMap.createLookupMap();
  private List<Miss> misses = new ArrayList<>();
  private long inlineWork;
  private long loadedBytes;

  /** A load has thrown. The next evaluation then throws too, and reports the defect for its row. */
  private boolean hasFailed;

  /** The result is valid only if there is no miss afterwards. */
  List<byte[]> getEntryKeys(IndexSchema index, Row row, long work) {
    var writer = new ByteWriter();
    writer.writeInt(index.getIndex().id());
    writer.writeLong(row.version());
    writer.writeRaw(row.key());
    byte[] cacheKey = writer.toByteArray();
    List<byte[]> entryKeys = entryKeysByCacheKey.get(cacheKey);
    if (entryKeys != null) {
      return entryKeys;
    }
    if (hasFailed || inlineWork + work <= IndexSchema.MAX_INLINE_WORK) {
      inlineWork += work;
      return addEntryKeys(cacheKey, index.computeEntryKeys(row));
    }
    misses.add(new Miss(cacheKey, index, row));
    return List.of();
  }

  boolean hasMisses() {
    return !misses.isEmpty();
  }

  long getLoadedBytes() {
    return loadedBytes;
  }

  /** Computes the entries of one or more misses, and prepares for the next evaluation. */
  Promise<Unit> loadMisses(EventLoop loop) {
    List<Miss> loadedMisses = misses;
    misses = new ArrayList<>();
    inlineWork = 0;
    long maxBytes = Math.max(MIN_LOAD_BYTES, loadedBytes);
    return loadedMisses.isEmpty()
        ? Promise.done()
        : loop.executeBlocking(() -> computeEntryKeys(loadedMisses, maxBytes))
            .map(
                results -> {
                  for (int index = 0; index < results.size(); index++) {
                    addEntryKeys(loadedMisses.get(index).cacheKey, results.get(index));
                  }
                  return Unit.VALUE;
                })
            .recover(
                _ -> {
                  hasFailed = true;
                  return Promise.done();
                });
  }

  private List<byte[]> addEntryKeys(byte[] cacheKey, List<byte[]> entryKeys) {
    entryKeysByCacheKey.put(cacheKey, entryKeys);
    loadedBytes += Bytes.sumLengths(entryKeys);
    return entryKeys;
  }

  private static List<List<byte[]>> computeEntryKeys(List<Miss> misses, long maxBytes) {
    var results = new ArrayList<List<byte[]>>();
    for (long byteCount = 0; results.size() < misses.size() && byteCount < maxBytes; ) {
      Miss miss = misses.get(results.size());
      results.add(miss.index.computeEntryKeys(miss.row));
      byteCount += Bytes.sumLengths(results.getLast());
    }
    return results;
  }
}
