package io.kindb.control.stream;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Publication;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.partition.protocol.RowEvent;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the statements of a transaction have done to the published tables, in an order that keeps
 * their unique keys valid, and its foreign keys as far as one exists. Truncations precede the
 * changes.
 *
 * @param isContinued whether this is only a part of a joined transaction, whose next part follows
 */
public record DecodedTransaction(
    LoggedTransaction source,
    List<TableSchema> truncatedTables,
    List<Change> changes,
    boolean isContinued) {
  /**
   * One row, as stored values. {@code oldValue} is null for an insert, and {@code newValue} for a
   * delete.
   *
   * @param oldKey equals {@code key}, unless an update changes the primary key
   * @param step see {@link RowEvent#step}
   * @param target see {@link RowEvent#target}
   * @param lsn 0, or its own if it is sent with a later transaction
   */
  public record Change(
      TableSchema table,
      byte[] oldKey,
      byte @Nullable [] oldValue,
      byte[] key,
      byte @Nullable [] newValue,
      int step,
      RowEvent.@Nullable Target target,
      long lsn) {
    static Change createNetEffect(
        TableSchema table,
        byte[] key,
        byte @Nullable [] oldValue,
        byte @Nullable [] newValue,
        int step) {
      return new Change(table, key, oldValue, key, newValue, step, null, 0);
    }

    public Publication.Operation getOperation() {
      return oldValue == null
          ? Publication.Operation.INSERT
          : newValue == null ? Publication.Operation.DELETE : Publication.Operation.UPDATE;
    }

    public boolean changesPrimaryKey() {
      return !Arrays.equals(oldKey, key);
    }

    public Row decodeOldRow() {
      return table.getRowCodec().decodeRow(oldKey, requireNonNull(oldValue));
    }

    public Row decodeNewRow() {
      return table.getRowCodec().decodeRow(key, requireNonNull(newValue));
    }

    /** Returns a delete and an insert. */
    List<Change> splitUpdate() {
      return List.of(
          new Change(table, oldKey, oldValue, oldKey, null, step, target, 0),
          new Change(table, key, null, key, newValue, step, target, 0));
    }
  }

  public boolean isEmpty() {
    return truncatedTables.isEmpty() && changes.isEmpty();
  }
}
