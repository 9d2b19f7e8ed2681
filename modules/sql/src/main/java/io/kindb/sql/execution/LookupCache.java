package io.kindb.sql.execution;

import io.kindb.catalog.HeapSizes;
import io.kindb.runtime.Promise;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the rows that one run of a long join has read by primary key, since many left rows
 * share a parent.
 */
final class LookupCache {
  private static final int UNCACHED_KEY_COUNT = 512;
  private static final long MAX_SIZE_BYTES = 16 << 20;

  private final Frame frame;
  private final KeyLookup lookup;
  private final Map<List<@Nullable Object>, List<@Nullable Object[]>> rowsByKey = new HashMap<>();
  private long keyCount;
  private long hitCount;
  private long sizeBytes;
  private boolean isFull;

  /** {@code lookup} has one key for each left row. */
  LookupCache(Frame frame, KeyLookup lookup) {
    this.frame = frame;
    this.lookup = lookup;
  }

  /** See {@link AccessPath#openForRows}. */
  Promise<List<RowSource>> openForRows(List<@Nullable Object[]> leftRows) {
    keyCount += leftRows.size();
    if (keyCount <= UNCACHED_KEY_COUNT || (isFull && hitCount < keyCount / 8)) {
      return lookup.openForRows(frame, leftRows, Operator.NO_LIMIT);
    }
    return frame
        .evaluateRows(leftRows, row -> lookup.key().evaluateKeys(frame, row))
        .then(this::readKeys);
  }

  private Promise<List<RowSource>> readKeys(List<List<@Nullable Object[]>> keyLists) {
    var sources = new ArrayList<RowSource>(keyLists.size());
    var missingIndexes = new ArrayList<Integer>();
    for (List<@Nullable Object[]> keys : keyLists) {
      List<@Nullable Object[]> rows =
          keys.isEmpty() ? List.of() : rowsByKey.get(Arrays.asList(keys.getFirst()));
      if (rows == null) {
        missingIndexes.add(sources.size());
      }
      sources.add(rows == null ? RowSource.EMPTY : RowSource.ofBatch(Promise.of(rows)));
    }
    hitCount += keyLists.size() - missingIndexes.size();
    return frame
        .getExecution()
        .recordProgress(keyLists.size())
        .then(_ -> lookup.readTogether(frame, missingIndexes.stream().map(keyLists::get).toList()))
        .then(fetched -> Promise.all(fetched.stream().map(RowSource::readBatch).toList()))
        .map(
            batches -> {
              for (int index = 0; index < batches.size(); index++) {
                addEntry(keyLists.get(missingIndexes.get(index)).getFirst(), batches.get(index));
                sources.set(
                    missingIndexes.get(index), RowSource.ofBatch(Promise.of(batches.get(index))));
              }
              return sources;
            });
  }

  /** The caches of a statement stop growing long before they could cause a refusal of memory. */
  private void addEntry(@Nullable Object[] key, List<@Nullable Object[]> rows) {
    if (isFull) {
      return;
    }
    long entryBytes = 2 * HeapSizes.estimateRowBytes(key) + HeapSizes.estimateBatchBytes(rows);
    isFull =
        sizeBytes > MAX_SIZE_BYTES
            || frame.getExecution().getReservedBytes() + entryBytes > frame.getMaxMergedBytes() / 2;
    if (!isFull && rowsByKey.putIfAbsent(Arrays.asList(key), rows) == null) {
      sizeBytes += entryBytes;
      frame.holdBatch(this, null, sizeBytes);
    }
  }
}
