package io.kindb.sql.execution;

import org.jspecify.annotations.Nullable;

/** The columns of one FROM item, or of a join of several, within the rows of their query block. */
public record ColumnRange(int start, int end) {
  public boolean contains(int columnIndex) {
    return start <= columnIndex && columnIndex < end;
  }

  /** Returns {@code row} with this range replaced by the values from {@code sourceStart} on. */
  @Nullable Object[] mergeRow(@Nullable Object[] row, @Nullable Object[] source, int sourceStart) {
    @Nullable Object[] merged = row.clone();
    System.arraycopy(source, sourceStart, merged, start, end - start);
    return merged;
  }
}
