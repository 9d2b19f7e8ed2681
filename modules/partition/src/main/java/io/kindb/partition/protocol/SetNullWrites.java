package io.kindb.partition.protocol;

import io.kindb.catalog.Edge;
import io.kindb.catalog.EntryChanges;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import java.util.ArrayList;
import java.util.List;

/**
 * What a SET NULL step writes, whether a partition applies it alone or in a transaction. No size
 * limit applies, since the delete has committed (I9).
 */
public record SetNullWrites(List<Write> writes, DeletePage.NulledReference reference) {
  /**
   * Returns the writes that clear the reference of {@code row}. The step's sender removes its
   * entry.
   */
  public static SetNullWrites computeWrites(Edge edge, Row row, long stamp, long wallClockMicros) {
    TableSchema table = edge.getChild();
    Row updated =
        table.updateRowWithoutLimits(row, edge.applySetNull(row.values(), wallClockMicros), stamp);
    var writes = new ArrayList<Write>();
    writes.add(new Write.PutRow(row.key(), table.getRowCodec().encodePayloadWithoutLimit(updated)));
    for (IndexSchema index : table.getIndexes()) {
      EntryChanges changes = index.computeEntryChanges(row, updated);
      if (index.getIndex().id() != edge.getForeignKey().reverseIndexId()) {
        changes.removedKeys().forEach(key -> writes.add(new Write.RemoveEntry(key)));
      }
      if (index.getIndex().state().isWritable()) {
        changes.addedKeys().forEach(key -> writes.add(new Write.PutEntry(key)));
      }
    }
    return new SetNullWrites(
        writes,
        DeletePage.NulledReference.create(
            table.getTable(), edge.getForeignKey(), row, updated, DeletePage.ParentState.DELETED));
  }
}
