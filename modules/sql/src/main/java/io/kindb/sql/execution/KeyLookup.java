package io.kindb.sql.execution;

import io.kindb.catalog.HeapSizes;
import io.kindb.catalog.MemoryRefusals;
import io.kindb.catalog.Row;
import io.kindb.catalog.Table;
import io.kindb.runtime.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads rows by their whole primary key, many keys in one request. */
public record KeyLookup(TableSource source, KeyPrefix key) implements AccessPath {
  /** Each chunk of a key list costs a round trip. */
  private static final int MAX_CHUNK_SIZE = 8 * RowSource.BATCH_SIZE;

  @Override
  public RowSource open(Frame frame, long rowLimit) {
    return RowSource.defer(frame.evaluateOnce(row -> openForRow(frame, row, rowLimit)));
  }

  private RowSource openForRow(Frame frame, @Nullable Object[] row, long expectedRowCount) {
    List<@Nullable Object[]> keys = key.evaluateKeys(frame, row);
    if (keys.size() != 1 || key.hasMultipleValues()) {
      return frame.holdUntilEnd(
          openKeys(frame, this, source, keys, expectedRowCount), this, frame.getOperandBytes());
    }
    return RowSource.ofBatch(
        frame
            .getRowReads()
            .getRows(source.table(), keys)
            .map(
                storedRows -> {
                  List<@Nullable Object[]> rows = source.convertRows(storedRows);
                  frame.holdBatch(source, null, HeapSizes.estimateBatchBytes(rows));
                  return rows;
                }));
  }

  /**
   * Returns the rows that have {@code keys}, in that order. The consumer probably reads {@code
   * expectedRowCount} of them.
   */
  static RowSource openKeys(
      Frame frame,
      AccessPath path,
      TableSource source,
      List<@Nullable Object[]> keys,
      long expectedRowCount) {
    if (keys.isEmpty()) {
      return RowSource.EMPTY;
    }
    int chunkSize = Math.clamp(expectedRowCount, RowSource.BATCH_SIZE, MAX_CHUNK_SIZE);
    if (keys.size() > chunkSize) {
      return ConcatenatedSource.of(
          Batches.splitIntoChunks(keys, chunkSize),
          chunk ->
              RowSource.defer(
                  frame
                      .getExecution()
                      .recordProgress(chunk.size())
                      .map(_ -> openKeys(frame, path, source, chunk, chunkSize))));
    }
    var holder = new Object();
    return RowSource.defer(
        readRows(frame, holder, source, keys, frame.getMaxMergedBytes())
            .andFinally(() -> frame.holdBatch(holder, null, 0))
            .map(storedRows -> createSource(frame, path, source, keys, storedRows)));
  }

  /** Returns {@code firstRows}, and then the rows of the remaining {@code keys}. */
  private static RowSource createSource(
      Frame frame,
      AccessPath path,
      TableSource source,
      List<@Nullable Object[]> keys,
      List<@Nullable Row> firstRows) {
    List<@Nullable Object[]> rows = source.convertRows(firstRows);
    RowSource firstPart =
        frame.holdUntilEnd(
            RowSource.ofBatch(Promise.of(rows)), path, HeapSizes.estimateBatchBytes(rows));
    if (firstRows.size() == keys.size()) {
      return firstPart;
    }
    List<@Nullable Object[]> remainingKeys = keys.subList(firstRows.size(), keys.size());
    return ConcatenatedSource.<Supplier<RowSource>>of(
        List.of(
            () -> firstPart,
            () -> openKeys(frame, path, source, remainingKeys, RowSource.BATCH_SIZE)),
        Supplier::get);
  }

  /**
   * Yields the rows of the first {@code keys}, until they reach {@code maxBytes}. Between two
   * reads, {@code holder} reserves them in the memory of the statement.
   */
  private static Promise<List<@Nullable Row>> readRows(
      Frame frame,
      Object holder,
      TableSource source,
      List<@Nullable Object[]> keys,
      long maxBytes) {
    var rows = new ArrayList<@Nullable Row>(keys.size());
    long[] byteCount = {0};
    return Promise.repeatWhile(
            () ->
                frame
                    .getRowReads()
                    .getFirstRows(source.table(), keys.subList(rows.size(), keys.size()))
                    .map(
                        firstRows -> {
                          rows.addAll(firstRows);
                          if (rows.size() == keys.size()) {
                            return false;
                          }
                          byteCount[0] += estimateBytes(firstRows);
                          frame.holdBatch(holder, null, byteCount[0]);
                          return byteCount[0] < maxBytes;
                        }))
        .map(_ -> rows);
  }

  private static long estimateBytes(List<@Nullable Row> rows) {
    return rows.stream()
        .mapToLong(row -> row == null ? 0 : HeapSizes.estimateRowBytes(row.values()))
        .sum();
  }

  @Override
  public Promise<List<RowSource>> openForRows(
      Frame frame, List<@Nullable Object[]> outerRows, long expectedRowCount) {
    if (key.hasMultipleValues()) {
      // An anti join abandons the sources of its previous rows.
      frame.releaseBatches(this);
      return openKeyLists(frame, outerRows);
    }
    return frame
        .evaluateRows(outerRows, row -> key.evaluateKeys(frame, row))
        .then(keyLists -> readTogether(frame, keyLists));
  }

  /** If the concurrent reads exceed the statement's memory, each list is read again alone. */
  private Promise<List<RowSource>> openKeyLists(Frame frame, List<@Nullable Object[]> outerRows) {
    var refusals = new ArrayList<Promise<Boolean>>();
    return frame
        .openSources(
            outerRows,
            row -> {
              RowSource rows = openForRow(frame, row, RowSource.BATCH_SIZE);
              Promise<List<@Nullable Object[]>> firstBatch = rows.readBatch();
              refusals.add(
                  firstBatch.handle(
                      _ -> Promise.of(false),
                      failure -> Promise.of(MemoryRefusals.isRefusal(failure))));
              return rows.prependBatch(firstBatch);
            })
        .then(
            sources ->
                outerRows.size() == 1
                        || frame.getExecution().getSlots().stream().anyMatch(Slot::hasSideEffects)
                    ? Promise.of(sources)
                    : Promise.all(List.copyOf(refusals))
                        .map(
                            refused ->
                                refused.contains(true)
                                    ? reopenOnDemand(frame, outerRows)
                                    : sources));
  }

  private List<RowSource> reopenOnDemand(Frame frame, List<@Nullable Object[]> outerRows) {
    frame.releaseBatches(this);
    return outerRows.stream()
        .map(
            outerRow ->
                frame.openOnDemand(outerRow, row -> openForRow(frame, row, RowSource.BATCH_SIZE)))
        .toList();
  }

  Promise<List<RowSource>> readTogether(Frame frame, List<List<@Nullable Object[]>> keyLists) {
    var keys = new ArrayList<@Nullable Object[]>();
    keyLists.forEach(keys::addAll);
    return readRows(frame, source, source, keys, Long.MAX_VALUE)
        .map(
            storedRows -> {
              frame.holdBatch(source, null, estimateBytes(storedRows));
              var sources = new ArrayList<RowSource>();
              int start = 0;
              for (List<@Nullable Object[]> keyList : keyLists) {
                int end = start + keyList.size();
                sources.add(
                    RowSource.ofBatch(
                        Promise.of(source.convertRows(storedRows.subList(start, end)))));
                start = end;
              }
              return sources;
            });
  }

  @Override
  public PlanDescription describe() {
    Table table = source.table().getTable();
    return new PlanDescription(
            "Key Lookup using " + table.primaryKeyName() + " on " + table.name(),
            List.of("Index Cond: " + String.join(" AND ", key.describeConditions())),
            List.of())
        .withConditions(key.listArrays());
  }
}
