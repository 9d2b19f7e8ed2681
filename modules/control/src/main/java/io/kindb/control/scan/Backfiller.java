package io.kindb.control.scan;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.RowCodec;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.control.async.Tasks;
import io.kindb.control.scan.ScanTask.Cursor;
import io.kindb.partition.protocol.PartitionResponse.Page;
import io.kindb.partition.protocol.Write;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Adds the index entries of existing rows, without locking them.
 *
 * <p>A writer that changes a row between its scan and the write of its entry removes that entry too
 * early. So the scanned ranges are read again after the write, and the entries of the rows that
 * have changed are confirmed. Entries are buffered over many pages, because each page scatters them
 * over all partitions.
 */
final class Backfiller implements PageProcessor {
  /** A row as it was scanned. */
  private record ScannedRow(byte[] key, long version, List<byte[]> entryKeys) {}

  private final PartitionAccess access;
  private final TableSchema table;
  private final List<IndexSchema> indexes;
  private final List<List<ScannedRow>> pages = new ArrayList<>();
  private final List<byte[]> entryKeys = new ArrayList<>();
  private long bufferedBytes;

  Backfiller(PartitionAccess access, TableSchema table, List<Integer> indexIds) {
    this.access = access;
    this.table = table;
    indexes = indexIds.stream().map(table::getIndex).toList();
  }

  @Override
  public Promise<Optional<Cursor>> processPage(Cursor cursor) {
    return access
        .scanRows(table.getId(), cursor)
        .map(
            page -> {
              var rows = new ArrayList<ScannedRow>();
              for (int index = 0; index < page.keys().size(); index++) {
                rows.add(
                    bufferRow(
                        table
                            .getRowCodec()
                            .decodeRow(
                                page.keys().get(index), requireNonNull(page.values().get(index)))));
              }
              if (!rows.isEmpty()) {
                pages.add(rows);
              }
              return PartitionAccess.findNextCursor(page);
            });
  }

  @Override
  public boolean isBufferFull() {
    return bufferedBytes >= access.getPace().bufferBytes;
  }

  @Override
  public Promise<Unit> flush() {
    int concurrency =
        access.computeConcurrency(pages.size(), pages.stream().mapToInt(List::size).sum());
    return access
        .runInBatches(entryKeys, key -> key, this::writeEntries)
        .then(_ -> Tasks.runForEach(pages, concurrency, this::recheckPage));
  }

  private ScannedRow bufferRow(Row row) {
    var rowEntryKeys = new ArrayList<byte[]>(indexes.size());
    for (IndexSchema index : indexes) {
      byte[] entryKey = index.computeEntryKey(row);
      if (entryKey != null) {
        checkEntrySize(index, entryKey);
        rowEntryKeys.add(entryKey);
        bufferedBytes += entryKey.length;
      }
    }
    entryKeys.addAll(rowEntryKeys);
    bufferedBytes += row.key().length + 64;
    return new ScannedRow(row.key(), row.version(), rowEntryKeys);
  }

  private static void checkEntrySize(IndexSchema index, byte[] entryKey) {
    if (entryKey.length > Keys.MAX_COLUMNS_LENGTH) {
      int length = Keys.getEntryPrefix(entryKey).length - Keys.HEADER_LENGTH;
      if (length > Keys.MAX_COLUMNS_LENGTH) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "index row size %d exceeds maximum %d for index \"%s\""
                .formatted(length, Keys.MAX_COLUMNS_LENGTH, index.getIndex().name()));
      }
    }
  }

  private Promise<Unit> writeEntries(List<byte[]> batch) {
    return access
        .commitWrites(List.of(), batch.stream().<Write>map(Write.PutEntry::new).toList())
        .map(_ -> Unit.VALUE);
  }

  private Promise<Unit> recheckPage(List<ScannedRow> rows) {
    return access
        .scanRows(rows.getFirst().key(), Bytes.computeSuccessor(rows.getLast().key()))
        .then(
            page ->
                new EntryConfirmer(access, table)
                    .removeStaleEntries(findEntriesOfChangedRows(rows, page)));
  }

  private static List<byte[]> findEntriesOfChangedRows(List<ScannedRow> rows, Page page) {
    var changedEntryKeys = new ArrayList<byte[]>();
    List<byte[]> keys = page.keys();
    int index = 0;
    for (ScannedRow row : rows) {
      while (index < keys.size() && Bytes.ORDER.compare(keys.get(index), row.key()) < 0) {
        index++;
      }
      if (index == keys.size()
          || !Arrays.equals(keys.get(index), row.key())
          || RowCodec.getVersion(requireNonNull(page.values().get(index))) != row.version()) {
        changedEntryKeys.addAll(row.entryKeys());
      }
    }
    return changedEntryKeys;
  }
}
