package io.kindb.sql.execution;

import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;

/**
 * FOR UPDATE: locks the row of {@code table} whose handle is at {@code handleIndex} of each row.
 */
public record LockRows(Operator input, TableSchema table, int handleIndex) implements Operator {
  @Override
  public RowSource open(Frame frame, long rowLimit) {
    return input
        .open(frame, rowLimit)
        .mapRows(
            row -> {
              frame.getRowAccess().lockRow(table, (Row) row[handleIndex]);
              return row;
            });
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of("LockRows on " + table.getTable().name(), input);
  }
}
