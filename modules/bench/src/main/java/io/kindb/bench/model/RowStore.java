package io.kindb.bench.model;

import io.kindb.bench.schema.Row;
import io.kindb.bench.schema.Table;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one workspace, packed into 16 bytes each and sorted by id. Not thread-safe.
 *
 * <p>There is no index other than the sort order. A workspace's size is independent of its traffic,
 * so a scan covers 75 rows on average.
 */
public final class RowStore {
  private static final Table[] TABLES = Table.values();
  private static final int ID = 0;
  private static final int PARENT_ID = 1;
  private static final int REFERENCE_ID = 2;
  private static final int REVISION_AND_TABLE = 3;
  private static final int STRIDE = 4;
  private static final int TABLE_BITS = 3;
  private static final int[] EMPTY = {};

  private int[] values = EMPTY;
  private int rowCount;

  static RowStore readFrom(DataInput input) throws IOException {
    var rows = new RowStore();
    rows.rowCount = input.readInt();
    rows.values = new int[rows.rowCount * STRIDE];
    var bytes = new byte[rows.values.length * Integer.BYTES];
    input.readFully(bytes);
    ByteBuffer.wrap(bytes).asIntBuffer().get(rows.values);
    return rows;
  }

  void writeTo(DataOutput output) throws IOException {
    var bytes = new byte[rowCount * STRIDE * Integer.BYTES];
    ByteBuffer.wrap(bytes).asIntBuffer().put(values, 0, rowCount * STRIDE);
    output.writeInt(rowCount);
    output.write(bytes);
  }

  public int getRowCount() {
    return rowCount;
  }

  public int getId(int index) {
    return values[index * STRIDE + ID];
  }

  public int getParentId(int index) {
    return values[index * STRIDE + PARENT_ID];
  }

  public int getReferenceId(int index) {
    return values[index * STRIDE + REFERENCE_ID];
  }

  public Table getTable(int index) {
    return TABLES[getTableOrdinal(index)];
  }

  private int getTableOrdinal(int index) {
    return values[index * STRIDE + REVISION_AND_TABLE] & ((1 << TABLE_BITS) - 1);
  }

  public Row getRow(int index) {
    int revision = values[index * STRIDE + REVISION_AND_TABLE] >>> TABLE_BITS;
    return new Row(
        getTable(index), getId(index), getParentId(index), getReferenceId(index), revision);
  }

  public @Nullable Row findRow(int id) {
    int index = searchIndex(id);
    return index < 0 ? null : getRow(index);
  }

  /** Returns up to {@code limit} rows of {@code table} under {@code parentId}, newest first. */
  public List<Row> listChildren(Table table, int parentId, int limit) {
    var children = new ArrayList<Row>();
    for (int index = rowCount - 1; index >= 0 && children.size() < limit; index--) {
      if (getParentId(index) == parentId && getTable(index) == table) {
        children.add(getRow(index));
      }
    }
    return children;
  }

  /** Returns a uniformly chosen row of {@code table}, or null if it has none. */
  public @Nullable Row chooseRow(Table table, RandomGenerator random) {
    return chooseRow(table, table, random);
  }

  /** Returns a uniformly chosen row of either table, or null if they have none. */
  public @Nullable Row chooseRow(Table first, Table second, RandomGenerator random) {
    int tableSet = (1 << first.ordinal()) | (1 << second.ordinal());
    int matchCount = 0;
    for (int index = 0; index < rowCount; index++) {
      matchCount += (tableSet >>> getTableOrdinal(index)) & 1;
    }
    if (matchCount == 0) {
      return null;
    }
    int index = -1;
    for (int remainingCount = random.nextInt(matchCount); remainingCount >= 0; ) {
      remainingCount -= (tableSet >>> getTableOrdinal(++index)) & 1;
    }
    return getRow(index);
  }

  /** Inserts {@code row}, or replaces the row that has its id. */
  public void putRow(Row row) {
    int index = searchIndex(row.id());
    if (index < 0) {
      index = -index - 1;
      extendByOneRow();
      System.arraycopy(
          values, index * STRIDE, values, (index + 1) * STRIDE, (rowCount - 1 - index) * STRIDE);
    }
    writeRow(index, row);
  }

  /** Adds a row at the end. Unless ids ascend, {@link #sortRows} must precede any lookup. */
  public void appendRow(Row row) {
    extendByOneRow();
    writeRow(rowCount - 1, row);
  }

  /** Sorts the rows by id and releases unused capacity. */
  void sortRows() {
    var idsAndIndexes = new long[rowCount];
    Arrays.setAll(idsAndIndexes, index -> ((long) getId(index) << Integer.SIZE) | index);
    Arrays.sort(idsAndIndexes);
    var sorted = new int[rowCount * STRIDE];
    for (int index = 0; index < rowCount; index++) {
      System.arraycopy(values, (int) idsAndIndexes[index] * STRIDE, sorted, index * STRIDE, STRIDE);
    }
    values = sorted;
  }

  /** Removes the rows with the given ids, and clears every reference to them. */
  void removeRows(IntSet ids) {
    removeMatchingRows(index -> ids.contains(getId(index)));
    for (int index = 0; index < rowCount; index++) {
      if (ids.contains(getReferenceId(index))) {
        values[index * STRIDE + REFERENCE_ID] = Row.NONE;
      }
    }
  }

  /** Removes the rows whose index satisfies {@code filter}. */
  void removeMatchingRows(IntPredicate filter) {
    int keptCount = 0;
    for (int index = 0; index < rowCount; index++) {
      if (!filter.test(index)) {
        System.arraycopy(values, index * STRIDE, values, keptCount++ * STRIDE, STRIDE);
      }
    }
    rowCount = keptCount;
    if (rowCount == 0) {
      values = EMPTY;
    }
  }

  /** Returns the index of {@code id}, or {@code -insertionIndex - 1}. */
  private int searchIndex(int id) {
    int low = 0;
    int high = rowCount - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int middleId = getId(middle);
      if (middleId == id) {
        return middle;
      } else if (middleId < id) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return -low - 1;
  }

  private void extendByOneRow() {
    if (rowCount * STRIDE == values.length) {
      values = Arrays.copyOf(values, (rowCount + rowCount / 4 + 4) * STRIDE);
    }
    rowCount++;
  }

  private void writeRow(int index, Row row) {
    int offset = index * STRIDE;
    values[offset + ID] = row.id();
    values[offset + PARENT_ID] = row.parentId();
    values[offset + REFERENCE_ID] = row.referenceId();
    values[offset + REVISION_AND_TABLE] = (row.revision() << TABLE_BITS) | row.table().ordinal();
  }
}
