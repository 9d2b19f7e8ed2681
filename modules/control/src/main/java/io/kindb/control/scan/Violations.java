package io.kindb.control.scan;

import io.kindb.catalog.Column;
import io.kindb.catalog.Edge;
import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlException.Field;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.integrity.RowEvaluator;
import java.util.List;
import java.util.stream.Collectors;

/** PostgreSQL's errors for existing rows of one table that violate a new constraint. */
record Violations(Table table, RowEvaluator evaluator) {
  private static final int MAX_VALUE_LENGTH = 64;

  SqlException createNullValueError(int columnId, Row row) {
    String columnName = table.columns().get(columnId).name();
    String message =
        "column \"%s\" of relation \"%s\" contains null values".formatted(columnName, table.name());
    return createError(SqlState.NOT_NULL_VIOLATION, message, describeRow(row))
        .withField(Field.COLUMN, columnName);
  }

  SqlException createCheckError(String constraintName, Row row) {
    String message =
        "check constraint \"%s\" of relation \"%s\" is violated by some row"
            .formatted(constraintName, table.name());
    return createError(SqlState.CHECK_VIOLATION, message, describeRow(row))
        .withField(Field.CONSTRAINT, constraintName);
  }

  SqlException createDuplicateError(String indexName, List<Integer> columnIds, Row row) {
    return createError(
            SqlState.UNIQUE_VIOLATION,
            "could not create unique index \"%s\"".formatted(indexName),
            "Key %s is duplicated.".formatted(formatKey(columnIds, row)))
        .withField(Field.CONSTRAINT, indexName);
  }

  SqlException createMissingParentError(String constraintName, Edge edge, Row row) {
    String detail =
        "Key %s is not present in table \"%s\"."
            .formatted(
                formatKey(edge.getForeignKey().childColumnIds(), row),
                edge.getParent().getTable().name());
    return createForeignKeyError(constraintName, detail, row);
  }

  SqlException createPartialNullError(String constraintName, Row row) {
    return createForeignKeyError(
        constraintName, "MATCH FULL does not allow mixing of null and nonnull key values.", row);
  }

  private SqlException createForeignKeyError(String constraintName, String detail, Row row) {
    String message =
        "insert or update on table \"%s\" violates foreign key constraint \"%s\""
            .formatted(table.name(), constraintName);
    return createError(SqlState.FOREIGN_KEY_VIOLATION, message, detail)
        .withField(Field.HINT, describeRow(row))
        .withField(Field.CONSTRAINT, constraintName);
  }

  private SqlException createError(SqlState sqlState, String message, String detail) {
    return new SqlException(sqlState, message)
        .withField(Field.DETAIL, detail)
        .withField(Field.TABLE, table.name());
  }

  private String describeRow(Row row) {
    return table.columns().stream()
        .filter(Column::isVisible)
        .map(column -> formatValue(column, row))
        .map(
            text ->
                text.length() > MAX_VALUE_LENGTH
                    ? text.substring(0, MAX_VALUE_LENGTH) + "..."
                    : text)
        .collect(Collectors.joining(", ", "Failing row contains (", ")."));
  }

  private String formatKey(List<Integer> columnIds, Row row) {
    List<Column> columns = columnIds.stream().map(table.columns()::get).toList();
    return "(%s)=(%s)"
        .formatted(
            columns.stream().map(Column::name).collect(Collectors.joining(", ")),
            columns.stream()
                .map(column -> formatValue(column, row))
                .collect(Collectors.joining(", ")));
  }

  private String formatValue(Column column, Row row) {
    Object value = row.values()[column.id()];
    return value == null ? "null" : evaluator.formatValue(column.type(), value);
  }
}
