package io.kindb.control.scan;

import io.kindb.catalog.Edge;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Confirms index entries at their rows (I1). A reference id is never used again, so an entry that
 * was read earlier and is confirmed now was valid all the time in between, and one that is not
 * confirmed will never be valid again.
 */
record EntryConfirmer(PartitionAccess access, TableSchema table) {
  /**
   * The entries, sorted by what was found at their rows.
   *
   * @param rows the row of each entry that is valid. The first is complete, for error messages; the
   *     others have only their indexed and key columns
   * @param staleEntryKeys the other entries
   * @param anyTombstone whether the row of some stale entry has a tombstone
   */
  record Confirmation(List<Row> rows, List<byte[]> staleEntryKeys, boolean anyTombstone) {}

  Promise<Confirmation> confirmEntries(List<byte[]> entryKeys) {
    var rows = new ArrayList<Row>();
    var staleEntryKeys = new ArrayList<byte[]>();
    boolean[] anyTombstone = {false};
    return access
        .runInBatches(
            entryKeys,
            this::getRowKey,
            batch ->
                access.visitRows(
                    batch.stream().map(this::getRowKey).toList(),
                    (stored, index) -> {
                      byte[] entryKey = batch.get(index);
                      anyTombstone[0] |= stored.tombstone();
                      findValidRow(entryKey, stored.value())
                          .map(row -> rows.isEmpty() ? row : retainKeyColumns(entryKey, row))
                          .ifPresentOrElse(rows::add, () -> staleEntryKeys.add(entryKey));
                    }))
        .map(_ -> new Confirmation(rows, staleEntryKeys, anyTombstone[0]));
  }

  Promise<Unit> removeStaleEntries(List<byte[]> entryKeys) {
    return confirmEntries(entryKeys)
        .then(confirmation -> access.removeEntries(confirmation.staleEntryKeys()));
  }

  private Optional<Row> findValidRow(byte[] entryKey, byte @Nullable [] storedValue) {
    IndexSchema index = table.getIndex(Keys.getRelationId(entryKey));
    return Optional.ofNullable(storedValue)
        .map(value -> table.getRowCodec().decodeRow(getRowKey(entryKey), value))
        .filter(row -> index.confirmEntry(entryKey, row));
  }

  /** The other columns may be megabytes, and a page of rows is held together. */
  private Row retainKeyColumns(byte[] entryKey, Row row) {
    IndexSchema index = table.getIndex(Keys.getRelationId(entryKey));
    @Nullable Object[] values = new Object[row.values().length];
    index.getIndex().columnIds().forEach(id -> values[id] = row.values()[id]);
    table.getTable().primaryKeyColumnIds().forEach(id -> values[id] = row.values()[id]);
    for (Edge edge : table.getParentEdges()) {
      edge.getForeignKey().childColumnIds().forEach(id -> values[id] = row.values()[id]);
    }
    return new Row(
        row.key(), row.version(), row.keyStamp(), row.creationStamp(), row.columnStamps(), values);
  }

  private byte[] getRowKey(byte[] entryKey) {
    return Keys.getRowKey(entryKey, table.getId());
  }
}
