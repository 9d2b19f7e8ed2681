package io.kindb.partition.leader;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.DataType;
import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.catalog.ValueCodec;
import io.kindb.partition.protocol.Tombstone;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.partition.protocol.Write;
import io.kindb.partition.state.Mutation;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Adds the deletion of rows to a mutation. A row becomes a tombstone only if work remains: children
 * to visit, or index entries in other partitions.
 *
 * @param mayAddChildren whether the same mutation adds entries, which storage does not show yet
 */
record RowDeleter(
    Leadership leadership,
    Schema schema,
    TransactionId cascadeId,
    int depth,
    boolean mayAddChildren,
    Mutation mutation) {

  /** The creator of a root tombstone. */
  static final byte[] NO_CREATOR = {};

  /** The row must be locked exclusively. The sender of a step removes {@code creatorEntryKey}. */
  void deleteRow(TableSchema table, Row row, byte[] creatorEntryKey) {
    mutation.writes().add(new Write.RemoveRow(row.key()));
    List<Tombstone.ChildRange> childRanges = findChildRanges(table, row);
    var ownEntryKeys = new ArrayList<byte[]>(table.getIndexes().size());
    for (IndexSchema index : table.getIndexes()) {
      byte[] entryKey = index.computeEntryKey(row);
      if (entryKey == null || Arrays.equals(entryKey, creatorEntryKey)) {
        continue;
      }
      // A UNIQUE entry reserves its key until the rows that reference it are gone.
      if (childRanges.isEmpty() && isLocal(entryKey)) {
        mutation.writes().add(new Write.RemoveEntry(entryKey));
      } else {
        ownEntryKeys.add(entryKey);
      }
    }
    if (!childRanges.isEmpty() || !ownEntryKeys.isEmpty()) {
      byte[] primaryKeyValues =
          depth == 0 && !childRanges.isEmpty() ? encodePrimaryKey(table, row) : new byte[0];
      byte[] creator = childRanges.isEmpty() ? NO_CREATOR : creatorEntryKey;
      mutation
          .tombstones()
          .add(
              new Tombstone(
                  row.key(),
                  schema.getVersion(),
                  cascadeId,
                  depth,
                  creator,
                  primaryKeyValues,
                  childRanges,
                  ownEntryKeys));
    }
  }

  private List<Tombstone.ChildRange> findChildRanges(TableSchema table, Row row) {
    var ranges = new ArrayList<Tombstone.ChildRange>(0);
    for (Edge edge : table.getChildEdges()) {
      DeleteBehavior behavior = edge.getDeleteBehavior();
      if (behavior == DeleteBehavior.CASCADE || behavior == DeleteBehavior.SET_NULL) {
        byte[] prefix = edge.computeChildrenPrefix(row.values());
        if (prefix != null && mayHaveEntries(prefix)) {
          ranges.add(new Tombstone.ChildRange(edge.getForeignKey().id(), prefix));
        }
      }
    }
    return ranges;
  }

  private boolean mayHaveEntries(byte[] prefix) {
    return mayAddChildren
        || !isLocal(prefix)
        || !leadership.scanKeys(prefix, Bytes.computePrefixEnd(prefix), 1).isEmpty();
  }

  private boolean isLocal(byte[] key) {
    return Keys.getPartitionId(key) == leadership.getPartitionId();
  }

  private static byte[] encodePrimaryKey(TableSchema table, Row row) {
    var writer = new ByteWriter();
    for (int columnId : table.getTable().primaryKeyColumnIds()) {
      DataType dataType = table.getTable().columns().get(columnId).type().dataType();
      ValueCodec.writeValue(writer, dataType, requireNonNull(row.values()[columnId]));
    }
    return writer.toByteArray();
  }
}
