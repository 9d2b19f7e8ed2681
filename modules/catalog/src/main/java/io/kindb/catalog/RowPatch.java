package io.kindb.catalog;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An update of one row that the row's partition evaluates. It assigns only columns that are in no
 * key or index, so it changes no entry and no reference.
 *
 * @param conditions what the row must satisfy
 */
public record RowPatch(List<RowProjection.Condition> conditions, List<Assignment> assignments) {
  /** The change of one column. */
  public sealed interface Assignment {
    int columnId();
  }

  /** Stores {@code value}, which is in {@link ValueCodec#writeValue} form, or NULL. */
  @Tag(1)
  public record SetValue(int columnId, byte @Nullable [] value) implements Assignment {}

  /** Adds to an integer column. */
  @Tag(2)
  public record AddInteger(int columnId, long amount) implements Assignment {}

  public boolean assignsOnlyNulls() {
    for (Assignment assignment : assignments) {
      if (!(assignment instanceof SetValue setValue) || setValue.value() != null) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the payload of the updated row. Returns null if a condition does not hold or the update
   * is an error, which the sender finds out by reading the row.
   */
  public byte @Nullable [] computePayload(TableSchema table, byte[] key, byte[] storedValue) {
    Row row = table.getRowCodec().decodeRow(key, storedValue);
    List<Column> columns = table.getTable().columns();
    // The row was decoded for this call alone, so its arrays can be changed in place.
    @Nullable Object[] values = row.values();
    if (!RowProjection.satisfiesConditions(columns, conditions, values, new ByteWriter(16))) {
      return null;
    }
    try {
      for (Assignment assignment : assignments) {
        applyAssignment(assignment, columns, values);
        int columnId = assignment.columnId();
        if (row.hasClearingStamp(columnId)) {
          // The column's foreign key was dropped. The complement is an ordinary stamp.
          row.columnStamps()[columnId] = ~row.columnStamps()[columnId];
        }
      }
      for (Column column : columns) {
        if (values[column.id()] == null && column.notNull() && column.state().isWritable()) {
          return null;
        }
      }
      return table.getRowCodec().encodePayload(row);
    } catch (ArithmeticException | SqlException _) {
      return null;
    }
  }

  private static void applyAssignment(
      Assignment assignment, List<Column> columns, @Nullable Object[] values) {
    switch (assignment) {
      case SetValue(int columnId, byte[] value) ->
          values[columnId] =
              value == null
                  ? null
                  : ValueCodec.readValue(
                      new ByteReader(value), columns.get(columnId).type().dataType());
      case AddInteger(int columnId, long amount) -> {
        if (values[columnId] instanceof Long value) {
          values[columnId] = addExactly(columns.get(columnId).type().dataType(), value, amount);
        }
      }
    }
  }

  private static long addExactly(DataType type, long value, long amount) {
    long sum = Math.addExact(value, amount);
    if ((type == DataType.SMALLINT && sum != (short) sum)
        || (type == DataType.INTEGER && sum != (int) sum)) {
      throw new ArithmeticException("sum=%d is out of range for type=%s".formatted(sum, type));
    }
    return sum;
  }
}
