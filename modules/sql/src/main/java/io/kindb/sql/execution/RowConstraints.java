package io.kindb.sql.execution;

import io.kindb.catalog.Column;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCodec;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The NOT NULL and CHECK constraints that writers of {@code table} enforce. */
public record RowConstraints(TableSchema table, List<Check> checks) {
  private static final int MAX_VALUE_LENGTH = 64;

  /** A CHECK constraint, bound to the table's columns. */
  public record Check(String name, BoundExpression condition) {}

  /** Returns {@code values}, or throws the error for the first constraint that they violate. */
  @Nullable Object[] validateRow(Frame frame, @Nullable Object[] values) {
    List<Column> columns = table.getTable().columns();
    for (int columnId = 0; columnId < values.length; columnId++) {
      Column column = columns.get(columnId);
      if (values[columnId] == null && column.notNull() && column.state().isWritable()) {
        String message =
            "null value in column \"%s\" of relation \"%s\" violates not-null constraint"
                .formatted(column.name(), table.getTable().name());
        throw createViolation(frame, SqlState.NOT_NULL_VIOLATION, message, values)
            .withField(SqlException.Field.COLUMN, column.name());
      }
    }
    for (Check check : checks) {
      if (Boolean.FALSE.equals(check.condition.evaluate(values, frame))) {
        String message =
            "new row for relation \"%s\" violates check constraint \"%s\""
                .formatted(table.getTable().name(), check.name);
        throw createViolation(frame, SqlState.CHECK_VIOLATION, message, values)
            .withField(SqlException.Field.CONSTRAINT, check.name);
      }
    }
    return values;
  }

  private SqlException createViolation(
      Frame frame, SqlState sqlState, String message, @Nullable Object[] values) {
    String detail =
        table.getTable().columns().stream()
            .filter(Column::isVisible)
            .map(column -> formatValue(frame, column, values[column.id()]))
            .collect(Collectors.joining(", ", "Failing row contains (", ")."));
    return new SqlException(sqlState, message)
        .withField(SqlException.Field.DETAIL, detail)
        .withField(SqlException.Field.TABLE, table.getTable().name());
  }

  private static String formatValue(Frame frame, Column column, @Nullable Object value) {
    if (value == null) {
      return "null";
    }
    String text =
        TypeCodec.of(SqlType.of(column.type().dataType())).formatText(value, frame.getTimeZone());
    return text.length() > MAX_VALUE_LENGTH ? text.substring(0, MAX_VALUE_LENGTH) + "..." : text;
  }
}
