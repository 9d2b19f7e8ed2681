package io.kindb.transaction;

import io.kindb.catalog.Column;
import io.kindb.catalog.ColumnType;
import io.kindb.catalog.Edge;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlException.Field;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Formats one row in constraint violations, with PostgreSQL's wording.
 *
 * @param values the row's values by column id
 * @param valueFormatter returns the text form of a value
 */
public record RowErrors(
    Table table, @Nullable Object[] values, BiFunction<ColumnType, Object, String> valueFormatter) {
  private static final int MAX_VALUE_LENGTH = 64;

  public SqlException createNotNullViolation(Column column) {
    return createViolation(
            SqlState.NOT_NULL_VIOLATION,
            "null value in column \"%s\" of relation \"%s\" violates not-null constraint"
                .formatted(column.name(), table.name()))
        .withField(Field.COLUMN, column.name());
  }

  public SqlException createCheckViolation(String constraintName) {
    return createViolation(
            SqlState.CHECK_VIOLATION,
            "new row for relation \"%s\" violates check constraint \"%s\""
                .formatted(table.name(), constraintName))
        .withField(Field.CONSTRAINT, constraintName);
  }

  /** Returns an error whose detail is {@link #formatFailingRow}. */
  public SqlException createViolation(SqlState sqlState, String message) {
    return new SqlException(sqlState, message)
        .withField(Field.DETAIL, formatFailingRow())
        .withTable(table);
  }

  public String formatFailingRow() {
    return table.columns().stream()
        .filter(Column::isVisible)
        .map(this::formatValue)
        .map(
            text ->
                text.length() > MAX_VALUE_LENGTH
                    ? text.substring(0, MAX_VALUE_LENGTH) + "..."
                    : text)
        .collect(Collectors.joining(", ", "Failing row contains (", ")."));
  }

  /** Formats the detail for a row whose parent on {@code edge} is absent. */
  public String formatMissingParent(Edge edge) {
    return "Key %s is not present in table \"%s\"."
        .formatted(
            formatKey(edge.getForeignKey().childColumnIds()), edge.getParent().getTable().name());
  }

  /** Formats columns as {@code (a, b)=(1, 2)}. */
  public String formatKey(List<Integer> columnIds) {
    List<Column> columns = columnIds.stream().map(table.columns()::get).toList();
    return formatKey(columns, columns.stream().map(this::formatValue));
  }

  /** Formats the row's key in {@code index} as {@code (a, lower(b))=(1, x)}. */
  public String formatKey(IndexSchema index) {
    List<Column> columns = index.getKeyColumns();
    @Nullable Object[] keyValues = index.getKeyCodec().extractValues(values);
    return formatKey(
        columns,
        IntStream.range(0, keyValues.length)
            .mapToObj(position -> formatValue(columns.get(position), keyValues[position])));
  }

  private static String formatKey(List<Column> columns, Stream<String> texts) {
    return "(%s)=(%s)"
        .formatted(
            columns.stream().map(Column::name).collect(Collectors.joining(", ")),
            texts.collect(Collectors.joining(", ")));
  }

  private String formatValue(Column column) {
    return formatValue(column, values[column.id()]);
  }

  private String formatValue(Column column, @Nullable Object value) {
    return value == null ? "null" : valueFormatter.apply(column.type(), value);
  }
}
