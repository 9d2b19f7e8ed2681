package io.kindb.sql.execution;

import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.ValueOrder;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An order of rows by some of their columns. */
public record RowOrder(List<Key> keys) implements Comparator<@Nullable Object[]> {
  /** One column of the order. */
  public record Key(int columnIndex, SqlType type, boolean descending, boolean nullsFirst) {
    int compareValues(@Nullable Object left, @Nullable Object right) {
      if (left == null || right == null) {
        int order = Boolean.compare(left == null, right == null);
        return nullsFirst ? -order : order;
      }
      return descending
          ? ValueOrder.compare(type, right, left)
          : ValueOrder.compare(type, left, right);
    }
  }

  @Override
  public int compare(@Nullable Object[] left, @Nullable Object[] right) {
    for (int index = 0; index < keys.size(); index++) {
      Key key = keys.get(index);
      int order = key.compareValues(left[key.columnIndex], right[key.columnIndex]);
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }

  /** Returns the most work, in characters, of comparing {@code row} with a row of its size. */
  long estimateComparisonWork(@Nullable Object[] row) {
    long work = 0;
    for (int index = 0; index < keys.size(); index++) {
      Key key = keys.get(index);
      work +=
          ValueOrder.estimateComparisonWork(key.type, row[key.columnIndex], row[key.columnIndex]);
    }
    return work;
  }

  /**
   * Returns an order under which the rows that start with equal values of {@code keys} are
   * adjacent.
   */
  static RowOrder groupByFirstColumns(List<? extends BoundExpression> keys) {
    return new RowOrder(
        IntStream.range(0, keys.size())
            .mapToObj(index -> new Key(index, keys.get(index).type(), false, false))
            .toList());
  }
}
