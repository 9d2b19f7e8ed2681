package io.kindb.transaction.execution;

import io.kindb.catalog.HeapSizes;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.runtime.Bytes;
import io.kindb.transaction.RowCursor;
import io.kindb.transaction.ScanRange;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The ranges and keys of one table that fills have read. At any later snapshot they cover each row
 * that those fills have assigned, or would assign.
 */
final class FillScope {
  private static final int PRIMARY_KEY_ID = -1;
  private static final int ENTRY_BYTES = 64;

  /** A {@link ScanRange} that retains no catalog version. */
  private record Range(
      int indexId,
      List<@Nullable Object> prefixValues,
      ScanRange.@Nullable Bound lowerBound,
      ScanRange.@Nullable Bound upperBound) {}

  private static final Range WHOLE_TABLE = new Range(PRIMARY_KEY_ID, List.of(), null, null);

  private final Set<Range> ranges = new LinkedHashSet<>();
  private final SortedSet<byte[]> rowKeys = new TreeSet<>(Bytes.ORDER);

  /** Above {@link FillHistory#MAX_BYTES}, entries have been omitted. */
  private long sizeBytes;

  /** Returns {@code cursor}. A row can leave the range of an index, so its key is added too. */
  RowCursor addScan(ScanRange range, RowCursor cursor) {
    addRange(
        new Range(
            range.index() == null ? PRIMARY_KEY_ID : range.index().getIndex().id(),
            Arrays.asList(range.prefixValues().clone()),
            range.lowerBound(),
            range.upperBound()));
    return range.index() == null ? cursor : cursor.observeRows(row -> addKey(row.key()));
  }

  /** Adds the {@link Row#key} of a row, which need not exist. */
  void addKey(byte[] key) {
    if (acceptsEntries() && rowKeys.add(key)) {
      sizeBytes += ENTRY_BYTES + key.length;
    }
  }

  void addScope(FillScope other) {
    other.ranges.forEach(this::addRange);
    other.rowKeys.forEach(this::addKey);
    if (!ranges.contains(WHOLE_TABLE)) {
      sizeBytes = Math.max(sizeBytes, other.sizeBytes);
    }
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns whether {@code table} still has the index of each range. */
  boolean isReadableIn(TableSchema table) {
    return ranges.stream()
        .allMatch(
            range ->
                range.indexId == PRIMARY_KEY_ID
                    || table.getTable().indexes().stream()
                        .anyMatch(index -> index.id() == range.indexId));
  }

  List<ScanRange> listRanges(TableSchema table) {
    return ranges.stream()
        .map(
            range ->
                new ScanRange(
                    table,
                    range.indexId == PRIMARY_KEY_ID ? null : table.getIndex(range.indexId),
                    range.prefixValues.toArray(),
                    range.lowerBound,
                    range.upperBound,
                    ScanRange.Order.UNORDERED,
                    ScanRange.ALL_ROWS))
        .toList();
  }

  List<byte[]> listKeys() {
    return List.copyOf(rowKeys);
  }

  private void addRange(Range range) {
    if (range.equals(WHOLE_TABLE)) {
      ranges.clear();
      rowKeys.clear();
      sizeBytes = 0;
    }
    if (acceptsEntries() && ranges.add(range)) {
      sizeBytes +=
          ENTRY_BYTES
              + HeapSizes.estimateRowBytes(range.prefixValues.toArray())
              + estimateBoundBytes(range.lowerBound)
              + estimateBoundBytes(range.upperBound);
    }
  }

  private boolean acceptsEntries() {
    return sizeBytes <= FillHistory.MAX_BYTES && !ranges.contains(WHOLE_TABLE);
  }

  private static long estimateBoundBytes(ScanRange.@Nullable Bound bound) {
    return bound == null ? 0 : HeapSizes.estimateValueBytes(bound.value());
  }
}
