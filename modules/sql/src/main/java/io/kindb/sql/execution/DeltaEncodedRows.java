package io.kindb.sql.execution;

import io.kindb.catalog.HeapSizes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of rows that stores only the values which differ from those of the previous row. The
 * first {@code wholeRowCount} rows are stored whole, so reading them allocates nothing.
 */
final class DeltaEncodedRows {
  private final int columnCount;
  private final int wholeRowCount;
  private final List<@Nullable Object[]> wholeRows = new ArrayList<>();
  private final List<@Nullable Object> changedValues = new ArrayList<>();

  /**
   * Has the bit {@code rowIndex * columnCount + columnIndex} of each changed value. {@code
   * rowIndex} starts after the whole rows.
   */
  private final BitSet changedPositions = new BitSet();

  private @Nullable Object[] lastRow;
  private int positionCount;

  DeltaEncodedRows(int columnCount, int wholeRowCount) {
    this.wholeRowCount = wholeRowCount;
    this.columnCount = columnCount;
    lastRow = new Object[columnCount];
  }

  /** Appends {@code row}, and returns an estimate of the heap bytes that this adds. */
  long addRow(@Nullable Object[] row) {
    if (wholeRows.size() < wholeRowCount) {
      wholeRows.add(row);
      return HeapSizes.estimateRowBytes(row);
    }
    long byteCount = Math.ceilDiv(columnCount, Byte.SIZE);
    for (int index = 0; index < columnCount; index++) {
      if (!Objects.equals(row[index], lastRow[index])) {
        changedPositions.set(positionCount + index);
        changedValues.add(row[index]);
        byteCount += HeapSizes.estimateValueBytes(row[index]);
      }
    }
    positionCount += columnCount;
    lastRow = row;
    return byteCount;
  }

  Iterator<@Nullable Object[]> iterateRows() {
    return new Iterator<@Nullable Object[]>() {
      private @Nullable Object[] row = new Object[columnCount];
      private int wholeRowIndex;
      private int rowPosition;
      private int changedPosition = changedPositions.nextSetBit(0);
      private int valueIndex;

      @Override
      public boolean hasNext() {
        return wholeRowIndex < wholeRows.size() || rowPosition < positionCount;
      }

      @Override
      public @Nullable Object[] next() {
        if (wholeRowIndex < wholeRows.size()) {
          return wholeRows.get(wholeRowIndex++);
        }
        row = row.clone();
        while (changedPosition >= 0 && changedPosition < rowPosition + columnCount) {
          row[changedPosition - rowPosition] = changedValues.get(valueIndex++);
          changedPosition = changedPositions.nextSetBit(changedPosition + 1);
        }
        rowPosition += columnCount;
        return row;
      }
    };
  }
}
