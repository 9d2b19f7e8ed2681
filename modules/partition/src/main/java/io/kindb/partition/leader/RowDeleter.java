package io.kindb.partition.leader;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.DataType;
import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.Index;
import io.kindb.catalog.IndexSchema;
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
import org.jspecify.annotations.Nullable;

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
  static final int NO_CREATOR = 0;

  /** Most rows have no more children, so their ranges are read once. */
  private static final int FIRST_PAGE_SIZE = 16;

  /**
   * The row must be locked exclusively. The sender of a step removes the row's entry in the index
   * {@code creatorIndexId}.
   *
   * @return the entries that were read, for each child range of the tombstone
   */
  List<EntryPage> deleteRow(TableSchema table, Row row, int creatorIndexId) {
    mutation.writes().add(new Write.RemoveRow(row.key()));
    var childRanges = new ArrayList<Tombstone.ChildRange>(0);
    var firstPages = new ArrayList<EntryPage>(0);
    for (Edge edge : table.getChildEdges()) {
      byte[] prefix = hasSteps(edge) ? edge.computeChildrenPrefix(row.values()) : null;
      EntryPage page = prefix == null ? null : readFirstPage(prefix);
      if (prefix != null && page != null) {
        childRanges.add(new Tombstone.ChildRange(edge.getForeignKey().id(), prefix));
        firstPages.add(page);
      }
    }
    boolean leavesTombstone = !childRanges.isEmpty();
    byte[] creatorEntryKey = {};
    var uniqueEntryKeys = new ArrayList<byte[]>(0);
    for (IndexSchema index : table.getIndexes()) {
      boolean isCreator = index.getIndex().id() == creatorIndexId;
      byte[] entryKey = isCreator && !leavesTombstone ? null : index.computeEntryKey(row);
      if (entryKey == null) {
        continue;
      }
      if (isCreator) {
        creatorEntryKey = entryKey;
      } else if (leavesTombstone && index.getIndex().kind() == Index.Kind.UNIQUE) {
        uniqueEntryKeys.add(entryKey);
      } else {
        mutation.writes().add(new Write.RemoveEntry(entryKey));
      }
    }
    if (leavesTombstone) {
      mutation
          .tombstones()
          .add(
              new Tombstone(
                  row.key(),
                  schema.getVersion(),
                  cascadeId,
                  depth,
                  creatorEntryKey,
                  depth == 0 ? encodePrimaryKey(table, row) : new byte[0],
                  childRanges,
                  uniqueEntryKeys));
    }
    return firstPages;
  }

  private static boolean hasSteps(Edge edge) {
    DeleteBehavior behavior = edge.getDeleteBehavior();
    return behavior == DeleteBehavior.CASCADE || behavior == DeleteBehavior.SET_NULL;
  }

  /** Returns null if the range is known to be empty. The row's lock excludes new entries. */
  private @Nullable EntryPage readFirstPage(byte[] prefix) {
    if (mayAddChildren || !leadership.isLocal(prefix)) {
      return EntryPage.UNREAD;
    }
    int limit = depth == 0 ? 1 : FIRST_PAGE_SIZE;
    EntryPage page =
        EntryPage.read(leadership.storage, prefix, Bytes.computePrefixEnd(prefix), limit);
    return page.entryKeys().isEmpty() ? null : page;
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
