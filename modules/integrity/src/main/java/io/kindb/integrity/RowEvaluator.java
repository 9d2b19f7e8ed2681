package io.kindb.integrity;

import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.ColumnType;
import io.kindb.catalog.Table;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The SQL semantics that constraint checks need. Implementations are thread-safe. */
public interface RowEvaluator {
  /**
   * Returns a test of a row's values, by column id, that is false if they violate {@code check}.
   * The test may throw a {@link SqlException}. It is used by one thread.
   */
  Predicate<@Nullable Object[]> compileCheck(Table table, CheckConstraint check);

  /**
   * Returns {@code value} rounded or padded to the modifier of {@code type}, as an assignment does.
   * Throws a {@link SqlException} if it does not fit.
   */
  Object applyModifier(ColumnType type, Object value);

  /** Returns the text form of {@code value}, for an error message. */
  String formatValue(ColumnType type, Object value);
}
