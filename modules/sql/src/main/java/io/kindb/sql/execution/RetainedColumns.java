package io.kindb.sql.execution;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The columns that an operator keeps of the rows that it holds, and the width that it gives them.
 */
public record RetainedColumns(BitSet columnIndexes, int columnCount) {
  /** Returns a new row with the retained values of {@code row}, and NULL elsewhere. */
  @Nullable Object[] copyRow(@Nullable Object[] row) {
    @Nullable Object[] copy = new Object[columnCount];
    for (int index = columnIndexes.nextSetBit(0);
        index >= 0 && index < row.length;
        index = columnIndexes.nextSetBit(index + 1)) {
      copy[index] = row[index];
    }
    return copy;
  }
}
