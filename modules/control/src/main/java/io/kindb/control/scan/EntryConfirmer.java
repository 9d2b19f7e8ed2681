package io.kindb.control.scan;

import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.protocol.PartitionResponse;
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
   * @param rows the row of each entry that is valid
   * @param staleEntryKeys the other entries
   * @param anyTombstone whether the row of some stale entry has a tombstone
   */
  record Confirmation(List<Row> rows, List<byte[]> staleEntryKeys, boolean anyTombstone) {}

  Promise<Confirmation> confirmEntries(List<byte[]> entryKeys) {
    var rows = new ArrayList<Row>();
    var staleEntryKeys = new ArrayList<byte[]>();
    var responses = new ArrayList<PartitionResponse.Rows>();
    return access
        .runInBatches(
            entryKeys,
            this::getRowKey,
            batch ->
                access
                    .getRows(batch.stream().map(this::getRowKey).toList())
                    .map(
                        response -> {
                          responses.add(response);
                          for (int index = 0; index < batch.size(); index++) {
                            byte[] entryKey = batch.get(index);
                            findValidRow(entryKey, response.values().get(index))
                                .ifPresentOrElse(rows::add, () -> staleEntryKeys.add(entryKey));
                          }
                          return Unit.VALUE;
                        }))
        .map(
            _ ->
                new Confirmation(
                    rows,
                    staleEntryKeys,
                    responses.stream()
                        .anyMatch(response -> response.tombstoneIndexes().length > 0)));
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

  private byte[] getRowKey(byte[] entryKey) {
    return Keys.getRowKey(entryKey, table.getId());
  }
}
