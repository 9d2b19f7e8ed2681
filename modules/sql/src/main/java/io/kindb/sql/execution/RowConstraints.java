package io.kindb.sql.execution;

import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.Column;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.sql.ddl.DumpMarkers;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundGeneration;
import io.kindb.sql.expression.ImmutableExpressions;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCodec;
import io.kindb.transaction.RowErrors;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The NOT NULL and CHECK constraints that writers of {@code table} enforce.
 *
 * @param assignedColumnIds the columns that the statement's SET names, which select its triggers
 * @param domainTestsByColumnId empty unless the table has triggers
 */
public record RowConstraints(
    TableSchema table,
    List<Check> checks,
    Set<Integer> assignedColumnIds,
    Map<Integer, BoundExpression> domainTestsByColumnId) {

  /** A CHECK constraint, bound to the table's columns. */
  public record Check(CheckConstraint constraint, BoundExpression condition) {}

  /**
   * Returns the rows of {@code source}, each validated. A CHECK or a generated column may make a
   * long call, which waits.
   */
  RowSource validateRows(Frame frame, RowSource source) {
    return checks.isEmpty() && table.getGeneratedValues().isEmpty()
        ? source.mapRows(row -> validateRow(frame, row))
        : source.mapBatches(batch -> frame.evaluateRows(batch, row -> validateRow(frame, row)));
  }

  /**
   * Fills in the generated columns of {@code values} and returns them, or throws the error for the
   * first constraint that they violate.
   */
  @Nullable Object[] validateRow(Frame frame, @Nullable Object[] values) {
    if (!table.getGeneratedValues().isEmpty()) {
      table
          .getGeneratedValues()
          .fillValues(
              values, function -> evaluateGeneration((BoundGeneration) function, values, frame));
    }
    List<Column> columns = table.getTable().columns();
    for (int columnId = 0; columnId < values.length; columnId++) {
      Column column = columns.get(columnId);
      if (values[columnId] == null && column.notNull() && column.state().isWritable()) {
        throw createRowErrors(frame, values).createNotNullViolation(column);
      }
    }
    for (Check check : checks) {
      if (Boolean.FALSE.equals(evaluateCheck(check, values, frame))) {
        throw createRowErrors(frame, values).createCheckViolation(check.constraint.name());
      }
    }
    return values;
  }

  /**
   * As {@link #validateRow}, for the {@code values} that triggers have made of {@code
   * originalValues}.
   */
  @Nullable Object[] validateTriggeredRow(
      Frame frame, @Nullable Object[] originalValues, @Nullable Object[] values) {
    domainTestsByColumnId.forEach(
        (columnId, test) -> {
          if (!Objects.deepEquals(originalValues[columnId], values[columnId])) {
            test.evaluate(values, frame);
          }
        });
    return validateRow(frame, table.getGeneratedValues().clearValues(values));
  }

  /**
   * A dump omits generated values. Its rows can have one that release 0.4.0 computed by casting a
   * negative {@code bigint} to {@code oid}, so they get that value again.
   */
  private static @Nullable Object evaluateGeneration(
      BoundGeneration generation, @Nullable Object[] values, Frame frame) {
    try {
      return generation.value().evaluate(values, frame);
    } catch (SqlException error) {
      if (error.getSqlState() != SqlState.NUMERIC_VALUE_OUT_OF_RANGE
          || !DumpMarkers.isLoadingDump(frame)) {
        throw error;
      }
      return ImmutableExpressions.wrapOidCasts(generation.value()).evaluate(values, frame);
    }
  }

  private @Nullable Object evaluateCheck(Check check, @Nullable Object[] values, Frame frame) {
    try {
      return check.condition.evaluate(values, frame);
    } catch (SqlException error) {
      throw table.attributeError(error, check.constraint.name(), check.constraint.state());
    }
  }

  private RowErrors createRowErrors(Frame frame, @Nullable Object[] values) {
    return new RowErrors(
        table.getTable(),
        values,
        (type, value) -> TypeCodec.of(SqlType.of(type)).formatText(value, frame.getTimeZone()));
  }
}
