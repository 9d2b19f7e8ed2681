package io.kindb.control.scan;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.control.scan.ScanTask.Cursor;
import io.kindb.partition.protocol.PartitionResponse.Page;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;

/**
 * Adds the index entries of existing rows, without locking them.
 *
 * <p>A writer that changes a row between its scan and the write of its entry removes that entry too
 * early. So the scanned ranges are read again after the write, and the entries that they no longer
 * yield are confirmed at their rows. Entries are buffered over many pages, because each page
 * scatters them over all partitions.
 */
final class Backfiller implements PageProcessor {
  /** The rows of {@code [startKey, endKey)} yielded the buffer's page {@code pageIndex}. */
  private record ScannedRange(byte[] startKey, byte[] endKey, int pageIndex) {}

  /** The entries of the first {@code rowCount} rows of a page. */
  private record PageEntries(List<byte[]> keys, int rowCount) {}

  private final PartitionAccess access;
  private final TableSchema table;
  private final List<IndexSchema> indexes;
  private final boolean checksSizes;
  private final List<ScannedRange> ranges = new ArrayList<>();
  private final EntryBuffer buffer = new EntryBuffer();

  /** Without {@code checksSizes}, an oversized entry is omitted, since no parent has its key. */
  Backfiller(
      PartitionAccess access, TableSchema table, List<Integer> indexIds, boolean checksSizes) {
    this.checksSizes = checksSizes;
    this.access = access;
    this.table = table;
    indexes = indexIds.stream().map(table::getIndex).toList();
  }

  @Override
  public Promise<Optional<Cursor>> processPage(Cursor cursor) {
    return access
        .scanRows(table.getId(), cursor)
        .then(page -> computeEntriesOffLoop(page).map(entries -> bufferEntries(page, entries)));
  }

  private Optional<Cursor> bufferEntries(Page page, PageEntries entries) {
    if (!entries.keys().isEmpty()) {
      ranges.add(
          new ScannedRange(
              page.keys().getFirst(),
              Bytes.computeSuccessor(page.keys().get(entries.rowCount() - 1)),
              buffer.addPage(entries.keys())));
    }
    return access.advanceCursor(page, entries.rowCount());
  }

  @Override
  public boolean isBufferFull() {
    return buffer.getSizeBytes() >= access.getBufferBytes();
  }

  @Override
  public Promise<Unit> flush() {
    return Parallel.forEach(
            buffer.listRuns(), buffer.computeRunConcurrency(), run -> access.putEntries(run.get()))
        .then(
            _ -> Parallel.forEach(ranges, PartitionAccess.REQUEST_CONCURRENCY, this::recheckRange));
  }

  private Promise<PageEntries> computeEntriesOffLoop(Page page) {
    long computedIndexCount = indexes.stream().filter(index -> !index.getIndex().isPlain()).count();
    return access.evaluatePage(page, computedIndexCount, () -> computeEntries(page));
  }

  private PageEntries computeEntries(Page page) {
    var entryKeys = new ArrayList<byte[]>(page.keys().size() * indexes.size());
    int rowIndex = 0;
    for (long byteCount = 0;
        rowIndex < page.keys().size() && byteCount < PartitionAccess.MAX_OUTPUT_BYTES;
        rowIndex++) {
      Row row =
          table
              .getRowCodec()
              .decodeRow(page.keys().get(rowIndex), requireNonNull(page.values().get(rowIndex)));
      for (IndexSchema index : indexes) {
        List<byte[]> rowEntryKeys = index.computeEntryKeys(row);
        for (byte[] entryKey : rowEntryKeys) {
          if (checksSizes) {
            checkEntrySize(index, entryKey);
            index.checkSizeAfterSetNull(row.values());
          } else if (computeColumnsLength(entryKey) > Keys.MAX_COLUMNS_LENGTH) {
            continue;
          }
          entryKeys.add(entryKey);
          byteCount += entryKey.length;
        }
        if (rowEntryKeys.isEmpty() && !index.getIndex().isPlain()) {
          index.checkValues(row.values()); // An expression that fails gives no entry either.
        }
      }
    }
    return new PageEntries(entryKeys, rowIndex);
  }

  private static int computeColumnsLength(byte[] entryKey) {
    return Keys.getEntryPrefix(entryKey).length - Keys.HEADER_LENGTH;
  }

  private static void checkEntrySize(IndexSchema index, byte[] entryKey) {
    if (entryKey.length > Keys.MAX_COLUMNS_LENGTH) {
      int length = computeColumnsLength(entryKey);
      if (length > Keys.MAX_COLUMNS_LENGTH) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "index row size %d exceeds maximum %d for index \"%s\""
                .formatted(length, Keys.MAX_COLUMNS_LENGTH, index.getIndex().name()));
      }
    }
  }

  private Promise<Unit> recheckRange(ScannedRange range) {
    return access
        .scanRows(range.startKey(), range.endKey())
        .then(this::computeEntriesOffLoop)
        .then(
            entries -> {
              List<byte[]> currentKeys = entries.keys();
              List<byte[]> writtenKeys = buffer.readPage(range.pageIndex());
              if (Arrays.deepEquals(currentKeys.toArray(), writtenKeys.toArray())) {
                return Promise.done();
              }
              var missingKeys = new TreeSet<>(Bytes.ORDER);
              missingKeys.addAll(writtenKeys);
              currentKeys.forEach(missingKeys::remove);
              return new EntryConfirmer(access, table).removeStaleEntries(List.copyOf(missingKeys));
            });
  }
}
