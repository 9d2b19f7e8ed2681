package io.kindb.bench.history.model;

/**
 * The rows of all {@link RowGroup}s with one id.
 *
 * @param width the row count of each group below a project; any other group is one row
 */
public record Family(long id, int width, KeyLayout layout) {
  public static final int MAX_WIDTH = 10_000;
  private static final int GROUP_COUNT = RowGroup.values().length;

  public int getRowCount(RowGroup group) {
    return group.isBelowProject() ? width : 1;
  }

  public long getRowId(RowGroup group, int rowIndex) {
    return (id * GROUP_COUNT + group.getIndex()) * MAX_WIDTH + rowIndex;
  }

  /**
   * Returns the id that a child's row at {@code rowIndex} has when it references {@code parent}.
   */
  public long getParentId(RowGroup parent, int rowIndex) {
    return getRowId(parent, rowIndex % getRowCount(parent));
  }

  public static RowGroup getGroup(long rowId) {
    return RowGroup.values()[(int) (rowId / MAX_WIDTH % GROUP_COUNT)];
  }

  public static int getRowIndex(long rowId) {
    return (int) (rowId % MAX_WIDTH);
  }
}
