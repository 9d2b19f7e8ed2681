package io.kindb.partition.protocol;

import io.kindb.catalog.Edge;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Computes what a SET NULL step writes, whether a partition applies it alone or in a transaction.
 * No size limit applies, since the delete has committed (I9).
 */
public final class SetNullWrites {
  private SetNullWrites() {}

  /**
   * Returns the writes that clear the reference of {@code row}. The step's sender removes its
   * entry.
   */
  public static List<Write> computeWrites(Edge edge, Row row, long stamp) {
    TableSchema table = edge.getChild();
    Row updated = table.updateRowWithoutLimits(row, edge.clearReference(row.values()), stamp);
    var writes = new ArrayList<Write>();
    writes.add(new Write.PutRow(row.key(), table.getRowCodec().encodePayloadWithoutLimit(updated)));
    for (IndexSchema index : table.getIndexes()) {
      byte[] oldEntryKey = index.computeEntryKey(row);
      byte[] newEntryKey = index.computeEntryKey(updated);
      if (Arrays.equals(oldEntryKey, newEntryKey)) {
        continue;
      }
      if (oldEntryKey != null && index.getIndex().id() != edge.getForeignKey().reverseIndexId()) {
        writes.add(new Write.RemoveEntry(oldEntryKey));
      }
      if (newEntryKey != null && index.getIndex().state().isWritable()) {
        writes.add(new Write.PutEntry(newEntryKey));
      }
    }
    return writes;
  }
}
