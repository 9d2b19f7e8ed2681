package io.kindb.partition.leader;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.DataType;
import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.Index;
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
import java.util.List;

/**
 * Adds the deletion of rows to a mutation. A row becomes a tombstone only if it may have children.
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
    var uniqueEntryKeys = new ArrayList<byte[]>(0);
    for (IndexSchema index : table.getIndexes()) {
      boolean isCreatorIndex =
          creatorEntryKey.length > 0
              && Keys.getRelationId(creatorEntryKey) == index.getIndex().id();
      byte[] entryKey = isCreatorIndex ? null : index.computeEntryKey(row);
      if (entryKey != null
          && !childRanges.isEmpty()
          && index.getIndex().kind() == Index.Kind.UNIQUE) {
        uniqueEntryKeys.add(entryKey);
      } else if (entryKey != null) {
        mutation.writes().add(new Write.RemoveEntry(entryKey));
      }
    }
    if (!childRanges.isEmpty()) {
      byte[] primaryKeyValues = depth == 0 ? encodePrimaryKey(table, row) : new byte[0];
      mutation
          .tombstones()
          .add(
              new Tombstone(
                  row.key(),
                  schema.getVersion(),
                  cascadeId,
                  depth,
                  creatorEntryKey,
                  primaryKeyValues,
                  childRanges,
                  uniqueEntryKeys));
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
        || !leadership.isLocal(prefix)
        || !leadership.scanKeys(prefix, Bytes.computePrefixEnd(prefix), 1).isEmpty();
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
