package io.kindb.control.stream;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Publication;
import io.kindb.catalog.TableSchema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The net effect of a transaction on the published tables, in an order that keeps their unique keys
 * valid: truncations, deletes, updates, inserts.
 */
public record DecodedTransaction(
    LoggedTransaction source, List<TableSchema> truncatedTables, List<Change> changes) {
  /**
   * One row, as stored values. {@code oldValue} is null for an insert, and {@code newValue} for a
   * delete.
   */
  public record Change(
      TableSchema table, byte[] key, byte @Nullable [] oldValue, byte @Nullable [] newValue) {
    public Publication.Operation getOperation() {
      return oldValue == null
          ? Publication.Operation.INSERT
          : newValue == null ? Publication.Operation.DELETE : Publication.Operation.UPDATE;
    }

    public @Nullable Object[] decodeOldValues() {
      return table.getRowCodec().decodeRow(key, requireNonNull(oldValue)).values();
    }

    public @Nullable Object[] decodeNewValues() {
      return table.getRowCodec().decodeRow(key, requireNonNull(newValue)).values();
    }
  }

  public boolean isEmpty() {
    return truncatedTables.isEmpty() && changes.isEmpty();
  }
}
