package io.kindb.simulator.model;

import java.util.List;

/**
 * The shape of a generated schema. Each table has {@link #COLUMNS_PER_TABLE} reference columns,
 * each with a fixed parent table. Rows and reference columns are numbered across all tables.
 *
 * @param parentTables by reference column
 */
public record ModelSchema(int tableCount, int rowsPerTable, List<Integer> parentTables) {
  public static final int COLUMNS_PER_TABLE = 2;

  /** The value of a reference that is NULL. */
  public static final int NO_ROW = -1;

  public int getRowCount() {
    return tableCount * rowsPerTable;
  }

  public int getTable(int row) {
    return row / rowsPerTable;
  }

  /** Returns the number of the reference column at {@code slot} of the table of {@code row}. */
  public int getColumn(int row, int slot) {
    return getTable(row) * COLUMNS_PER_TABLE + slot;
  }
}
