package io.kindb.sql.execution;

import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.type.ValueOrder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates keys for hash tables of rows. They follow SQL equality, with NULL equal to NULL. */
final class HashKeys {
  private HashKeys() {}

  /**
   * Returns the key for the first values of {@code values}, which are those of {@code expressions}.
   */
  static List<@Nullable Object> createKey(
      List<? extends BoundExpression> expressions, @Nullable Object[] values) {
    @Nullable Object[] key = new Object[expressions.size()];
    for (int index = 0; index < key.length; index++) {
      Object value = values[index];
      key[index] =
          value == null ? null : ValueOrder.createHashKey(expressions.get(index).type(), value);
    }
    return Arrays.asList(key);
  }

  /** Returns the key for {@code columns} of {@code row}. */
  static List<@Nullable Object> extractKey(List<BoundColumn> columns, @Nullable Object[] row) {
    @Nullable Object[] values = new Object[columns.size()];
    Arrays.setAll(values, index -> row[columns.get(index).index()]);
    return createKey(columns, values);
  }
}
