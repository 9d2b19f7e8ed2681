package io.kindb.partition.protocol;

import io.kindb.catalog.CascadeReach;
import io.kindb.catalog.Table;
import io.kindb.catalog.ValueCodec;
import io.kindb.runtime.ByteReader;
import java.util.List;

/**
 * A deleted row whose children are not all deleted or nulled yet. Its key cannot be inserted or
 * referenced meanwhile (I7).
 *
 * @param cascadeId the transaction that deleted the root
 * @param depth 0 for a root
 * @param creatorEntryKey the entry whose step created this tombstone; empty for a root
 * @param primaryKeyValues for a root, its key columns in {@code ValueCodec}'s form
 * @param uniqueEntryKeys the row's UNIQUE entries, which reserve their keys as long as the
 *     tombstone
 */
public record Tombstone(
    byte[] rowKey,
    long catalogVersion,
    TransactionId cascadeId,
    int depth,
    byte[] creatorEntryKey,
    byte[] primaryKeyValues,
    List<ChildRange> childRanges,
    List<byte[]> uniqueEntryKeys) {

  /** The entries that reference the deleted row through one foreign key. */
  public record ChildRange(int foreignKeyId, byte[] prefix) {}

  /** Returns whether the cascade below this tombstone can reach a table that is being changed. */
  public boolean isAffected(CascadeReach reach) {
    return childRanges.stream().anyMatch(range -> reach.isAffected(range.foreignKeyId()));
  }

  /** Returns the key columns of a root, whose table is {@code table}. */
  public List<Object> decodePrimaryKey(Table table) {
    var reader = new ByteReader(primaryKeyValues);
    return table.primaryKeyColumnIds().stream()
        .map(
            columnId ->
                ValueCodec.readValue(reader, table.columns().get(columnId).type().dataType()))
        .toList();
  }

  /** Returns the time from the start of the deleting transaction to {@code timestamp}. */
  public long computeAgeMillis(long timestamp) {
    return cascadeId.computeAgeMillis(timestamp);
  }
}
