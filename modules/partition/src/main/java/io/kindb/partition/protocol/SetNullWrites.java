package io.kindb.partition.protocol;

import io.kindb.catalog.Edge;
import io.kindb.catalog.EntryChanges;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a SET NULL step writes, whether a partition applies it alone or in a transaction. No size
 * limit applies, since the delete has committed (I9).
 */
public record SetNullWrites(List<Write> writes, DeletePage.NulledReference reference) {
  /** A row before and after its reference is cleared. Its entries are computed separately. */
  public record Update(Edge edge, Row row, Row updated) {
    public static Update create(Edge edge, Row row, long stamp, long wallClockMicros) {
      @Nullable Object[] values = edge.applySetNull(row.values(), wallClockMicros);
      return new Update(edge, row, edge.getChild().updateRowWithoutLimits(row, values, stamp));
    }

    /** Returns the {@linkplain IndexSchema#estimateKeyWork work} of {@link #computeWrites}. */
    public long estimateKeyWork() {
      long work = 0;
      for (IndexSchema index : edge.getChild().getIndexes()) {
        work += index.estimateChangeWork(row.values(), updated.values());
      }
      return work;
    }

    /** Thread-safe. The step's sender removes the entry of the reference. */
    public SetNullWrites computeWrites() {
      return SetNullWrites.computeWrites(edge, row, updated);
    }
  }

  /** Returns the length of the keys and of the row. */
  public long computeSizeBytes() {
    long byteCount = 0;
    for (Write write : writes) {
      byteCount +=
          write.key().length + (write instanceof Write.PutRow put ? put.payload().length : 0);
    }
    return byteCount;
  }

  private static SetNullWrites computeWrites(Edge edge, Row row, Row updated) {
    TableSchema table = edge.getChild();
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
