package io.kindb.control.stream;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Publication;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of a transaction on the published tables, in an order that keeps their unique keys
 * valid, and its foreign keys as far as one exists. Truncations precede the changes.
 */
public record DecodedTransaction(
    LoggedTransaction source, List<TableSchema> truncatedTables, List<Change> changes) {
  /**
   * One row, as stored values. {@code oldValue} is null for an insert, and {@code newValue} for a
   * delete.
   *
   * @param lsn 0, or that of a {@link DelayedDelete}
   */
  public record Change(
      TableSchema table,
      byte[] key,
      byte @Nullable [] oldValue,
      byte @Nullable [] newValue,
      long lsn) {
    Change(TableSchema table, byte[] key, byte @Nullable [] oldValue, byte @Nullable [] newValue) {
      this(table, key, oldValue, newValue, 0);
    }

    public Publication.Operation getOperation() {
      return oldValue == null
          ? Publication.Operation.INSERT
          : newValue == null ? Publication.Operation.DELETE : Publication.Operation.UPDATE;
    }

    public Row decodeOldRow() {
      return table.getRowCodec().decodeRow(key, requireNonNull(oldValue));
    }

    public Row decodeNewRow() {
      return table.getRowCodec().decodeRow(key, requireNonNull(newValue));
    }
  }

  public boolean isEmpty() {
    return truncatedTables.isEmpty() && changes.isEmpty();
  }
}
