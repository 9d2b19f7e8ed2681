package io.kindb.transaction.buffer;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.ElementState;
import io.kindb.catalog.Index;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.transaction.buffer.RowChange.Kind;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Converts the buffered changes of one table to another definition of that table. */
public record BufferConverter(WriteBuffer buffer, TableSchema table) {
  /**
   * Gives every row the table's columns, and the stamps that it would have if the table's indexes
   * had existed all along. Stamps are only added, since a rollback may bring an index back.
   *
   * @param previousTable the definition to which the rows conform, if it is known
   */
  public void convertRows(@Nullable TableSchema previousTable, RandomGenerator random) {
    if (previousTable == null || !describeLayout(previousTable).equals(describeLayout(table))) {
      buffer.rewriteChanges(
          table.getId(), (change, previous) -> convertChange(change, previous, random));
    }
  }

  /**
   * Makes the transaction itself remove the rows that it deletes, so that no tombstone follows a
   * foreign key that did not exist at the delete. Their cascades must have been expanded.
   */
  public void replaceTombstones() {
    buffer.rewriteChanges(
        table.getId(),
        (change, previous) -> {
          boolean isLatest =
              requireNonNull(buffer.findChange(change.key())).position() == change.position();
          Kind kind = isLatest && change.kind() == Kind.DELETE ? Kind.REMOVE : change.kind();
          return change.withContents(kind, change.base(), change.row(), change.payload(), previous);
        });
  }

  /** Returns what the payloads and stamps of a table's rows depend on. */
  private static List<List<?>> describeLayout(TableSchema table) {
    return List.of(
        table.getTable().columns().stream()
            .map(column -> column.state() == ElementState.DROPPED)
            .toList(),
        table.getTable().indexes().stream().map(Index::id).toList());
  }

  private RowChange convertChange(
      RowChange change, @Nullable RowChange previous, RandomGenerator random) {
    Row base =
        previous != null
            ? previous.base()
            : change.base() == null ? null : resizeRow(change.base());
    Row row = change.row() == null ? null : resizeRow(change.row());
    if (row == null || change.kind() != Kind.PUT) {
      return change.withContents(change.kind(), base, row, null, previous);
    }
    Row oldRow = previous == null ? base : previous.row();
    if (oldRow != null && oldRow.creationStamp() == row.creationStamp()) {
      Row originalOldRow =
          requireNonNull(change.previous() == null ? change.base() : change.previous().row());
      row =
          mergeStamps(
              originalOldRow,
              row,
              table.updateRow(oldRow, row.values(), Row.generateStamp(random)));
    } else {
      table.checkIndexValues(row.values());
    }
    // The row limit applied to the write. As for a stored row, an added default may exceed it.
    return change.withContents(
        Kind.PUT, base, row, table.getRowCodec().encodePayloadWithoutLimit(row), previous);
  }

  /**
   * Returns {@code recomputed} with the stamps that the update of {@code oldRow} to {@code row}
   * set.
   */
  private static Row mergeStamps(Row oldRow, Row row, Row recomputed) {
    long[] stamps = recomputed.columnStamps();
    long[] oldStamps = oldRow.columnStamps();
    for (int id = 0; id < row.columnStamps().length; id++) {
      if (row.columnStamps()[id] != (id < oldStamps.length ? oldStamps[id] : 0)) {
        stamps = Arrays.copyOf(stamps, row.values().length);
        stamps[id] = row.columnStamps()[id];
      }
    }
    long keyStamp = row.keyStamp() != oldRow.keyStamp() ? row.keyStamp() : recomputed.keyStamp();
    return new Row(row.key(), 0, keyStamp, row.creationStamp(), stamps, row.values());
  }

  private Row resizeRow(Row row) {
    @Nullable Object[] values = table.getRowCodec().resizeValues(row.values());
    long[] stamps =
        row.columnStamps().length == 0
            ? row.columnStamps()
            : Arrays.copyOf(row.columnStamps(), values.length);
    return new Row(row.key(), row.version(), row.keyStamp(), row.creationStamp(), stamps, values);
  }
}
