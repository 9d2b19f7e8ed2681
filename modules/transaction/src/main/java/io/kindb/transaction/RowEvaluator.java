package io.kindb.transaction;

import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.ColumnType;
import io.kindb.catalog.RowConversion;
import io.kindb.catalog.Table;
import java.time.ZoneId;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The SQL semantics that constraint checks need. Only that of a session is not thread-safe. */
public interface RowEvaluator {
  /**
   * Returns a test of a row's values, by column id, that is false if they violate {@code check}.
   * The test may throw a {@link SqlException}. It is used by one thread.
   */
  Predicate<@Nullable Object[]> compileCheck(Table table, CheckConstraint check);

  /** Returns an evaluator with the time zone of a session, if its results depend on one. */
  default RowEvaluator withTimeZone(ZoneId timeZone) {
    return this;
  }

  /**
   * Returns {@code value} rounded or padded to the modifier of {@code type}, as an assignment does.
   * Throws a {@link SqlException} if it does not fit.
   */
  Object applyModifier(ColumnType type, Object value);

  /** The value of one column of a rewritten row. */
  interface RowFunction {
    /** {@code sequenceValues} are the results of the expression's calls of {@code nextval}. */
    @Nullable Object computeValue(@Nullable Object[] sourceValues, List<Long> sequenceValues);
  }

  /**
   * Compiles an assignment of {@code conversion} to a column of {@code target}. The result may
   * throw a {@link SqlException}. It is used by one thread.
   */
  RowFunction compileAssignment(
      RowConversion conversion,
      RowConversion.Assignment assignment,
      Table target,
      RandomGenerator random);

  /** Returns the text form of {@code value}, for an error message. */
  String formatValue(ColumnType type, Object value);
}
