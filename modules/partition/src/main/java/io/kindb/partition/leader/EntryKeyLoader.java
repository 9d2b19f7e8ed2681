package io.kindb.partition.leader;

import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Row;
import io.kindb.partition.protocol.SetNullWrites;
import io.kindb.partition.state.KeyMap;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Provides the entries of the rows that one mutation deletes or sets to NULL, in the indexes that
 * have much {@link IndexSchema#estimateKeyWork work}. Beyond what one task of the event loop may
 * compute, a row is a <em>miss</em>, as in a read of the disk: it has no result, a worker thread
 * computes it, and the evaluation is repeated.
 */
final class EntryKeyLoader {
  /** One computation for one version of a row. */
  private static final class Load<T> {
    private final Supplier<T> computation;
    private final ToLongFunction<T> sizeFunction;
    private final Consumer<T> cacheWriter;
    private @Nullable T result;

    Load(Supplier<T> computation, ToLongFunction<T> sizeFunction, Consumer<T> cacheWriter) {
      this.computation = computation;
      this.sizeFunction = sizeFunction;
      this.cacheWriter = cacheWriter;
    }

    /** Returns the size of the result. May run on a worker thread. */
    long computeResult() {
      result = computation.get();
      return sizeFunction.applyAsLong(result);
    }

    void cacheResult() {
      if (result != null) {
        cacheWriter.accept(result);
      }
    }
  }

  /**
   * A round of loads ends at this size of results, or at that of all earlier ones. So the
   * repetitions are few, and each reserves the memory of the next round.
   */
  private static final long MIN_LOAD_BYTES = 1 << 20;

  private final Map<byte[], List<byte[]>> entryKeysByCacheKey = KeyMap.createLookupMap();
  private final Map<byte[], SetNullWrites> setNullWritesByCacheKey = KeyMap.createLookupMap();
  private List<Load<?>> misses = new ArrayList<>();
  private long inlineWork;
  private long loadedBytes;

  /** A load has thrown. The next evaluation then throws too, and reports the defect for its row. */
  private boolean hasFailed;

  /** The result is valid only if there is no miss afterwards. */
  List<byte[]> getEntryKeys(IndexSchema index, Row row, long work) {
    List<byte[]> entryKeys =
        findResult(
            entryKeysByCacheKey,
            createCacheKey(index.getIndex().id(), row),
            work,
            () -> index.computeEntryKeys(row),
            Bytes::sumLengths);
    return entryKeys == null ? List.of() : entryKeys;
  }

  /** Returns null for a miss. The result may have the stamp of an earlier evaluation's update. */
  @Nullable SetNullWrites findSetNullWrites(SetNullWrites.Update update, long work) {
    return findResult(
        setNullWritesByCacheKey,
        createCacheKey(update.edge().getForeignKey().id(), update.row()),
        work,
        update::computeWrites,
        SetNullWrites::computeSizeBytes);
  }

  boolean hasMisses() {
    return !misses.isEmpty();
  }

  long getLoadedBytes() {
    return loadedBytes;
  }

  /** Computes the results of one or more misses, and prepares for the next evaluation. */
  Promise<Unit> loadMisses(EventLoop loop) {
    List<Load<?>> loads = misses;
    misses = new ArrayList<>();
    inlineWork = 0;
    long maxBytes = Math.max(MIN_LOAD_BYTES, loadedBytes);
    return loads.isEmpty()
        ? Promise.done()
        : loop.executeBlocking(() -> computeResults(loads, maxBytes))
            .map(
                byteCount -> {
                  loads.forEach(Load::cacheResult);
                  loadedBytes += byteCount;
                  return Unit.VALUE;
                })
            .recover(
                _ -> {
                  hasFailed = true;
                  return Promise.done();
                });
  }

  private <T> @Nullable T findResult(
      Map<byte[], T> cache,
      byte[] cacheKey,
      long work,
      Supplier<T> computation,
      ToLongFunction<T> sizeFunction) {
    if (!cache.containsKey(cacheKey)) {
      var load = new Load<T>(computation, sizeFunction, result -> cache.put(cacheKey, result));
      if (hasFailed || inlineWork + work <= IndexSchema.MAX_INLINE_WORK) {
        inlineWork += work;
        loadedBytes += load.computeResult();
        load.cacheResult();
      } else {
        misses.add(load);
      }
    }
    return cache.get(cacheKey);
  }

  private static byte[] createCacheKey(int elementId, Row row) {
    var writer = new ByteWriter();
    writer.writeInt(elementId);
    writer.writeLong(row.version());
    writer.writeRaw(row.key());
    return writer.toByteArray();
  }

  /** Returns the size of the results. */
  private static long computeResults(List<Load<?>> loads, long maxBytes) {
    long byteCount = 0;
    for (int index = 0; index < loads.size() && byteCount < maxBytes; index++) {
      byteCount += loads.get(index).computeResult();
    }
    return byteCount;
  }
}
