package io.kindb.sql.execution;

import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.type.ValueOrder;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Creates keys for hash tables of rows. They follow SQL equality, with NULL equal to NULL. */
final class HashKeys {
  /** Its order lets a hash table search keys with equal hash codes in logarithmic time. */
  private static final class Key extends AbstractList<@Nullable Object> implements Comparable<Key> {
    private final @Nullable Object[] values;

    Key(@Nullable Object[] values) {
      this.values = values;
    }

    @Override
    public @Nullable Object get(int index) {
      return values[index];
    }

    @Override
    public int size() {
      return values.length;
    }

    @Override
    public int compareTo(Key other) {
      return compareLists(this, other);
    }
  }

  private HashKeys() {}

  private static int compareLists(List<?> left, List<?> right) {
    int order = Integer.compare(left.size(), right.size());
    for (int index = 0; order == 0 && index < left.size(); index++) {
      order = compareValues(left.get(index), right.get(index));
    }
    return order;
  }

  @SuppressWarnings("unchecked") // Both values have the same class.
  private static int compareValues(@Nullable Object left, @Nullable Object right) {
    if (left == null || right == null) {
      return Boolean.compare(left == null, right == null);
    }
    if (left instanceof List<?> leftList && right instanceof List<?> rightList) {
      return compareLists(leftList, rightList);
    }
    return left instanceof Comparable<?> && left.getClass() == right.getClass()
        ? ((Comparable<Object>) left).compareTo(right)
        : 0;
  }

  /**
   * Returns the key for the first values of {@code values}, which are those of {@code expressions}.
   * {@code workListener} receives the work of hashing them, in characters.
   */
  static List<@Nullable Object> createKey(
      LongConsumer workListener,
      List<? extends BoundExpression> expressions,
      @Nullable Object[] values) {
    @Nullable Object[] key = new Object[expressions.size()];
    for (int index = 0; index < key.length; index++) {
      Object value = values[index];
      workListener.accept(
          ValueOrder.estimateComparisonWork(expressions.get(index).type(), value, value));
      key[index] =
          value == null ? null : ValueOrder.createHashKey(expressions.get(index).type(), value);
    }
    return new Key(key);
  }

  /** Returns the key for {@code columns} of {@code row}. */
  static List<@Nullable Object> extractKey(
      Frame frame, List<BoundColumn> columns, @Nullable Object[] row) {
    @Nullable Object[] values = new Object[columns.size()];
    Arrays.setAll(values, index -> row[columns.get(index).index()]);
    return createKey(frame.getExecution()::recordWork, columns, values);
  }
}
