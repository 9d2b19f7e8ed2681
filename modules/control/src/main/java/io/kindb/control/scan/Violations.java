package io.kindb.control.scan;

import io.kindb.catalog.Edge;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlException.Field;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.transaction.RowErrors;
import io.kindb.transaction.RowEvaluator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's errors for existing rows of one table that violate a new constraint. */
record Violations(Table table, RowEvaluator evaluator) {

  SqlException createNullValueError(int columnId, @Nullable Object[] values) {
    String columnName = table.columns().get(columnId).name();
    String message =
        "column \"%s\" of relation \"%s\" contains null values".formatted(columnName, table.name());
    return new RowErrors(table, values, evaluator::formatValue)
        .createViolation(SqlState.NOT_NULL_VIOLATION, message)
        .withField(Field.COLUMN, columnName);
  }

  SqlException createCheckError(String constraintName, Row row) {
    String message =
        "check constraint \"%s\" of relation \"%s\" is violated by some row"
            .formatted(constraintName, table.name());
    return createRowErrors(row)
        .createViolation(SqlState.CHECK_VIOLATION, message)
        .withField(Field.CONSTRAINT, constraintName);
  }

  SqlException createDuplicateError(IndexSchema index, Row row) {
    String name = index.getIndex().name();
    String key = createRowErrors(row).formatKey(index);
    return index.getIndex().isExclusion()
        ? createError(
                SqlState.EXCLUSION_VIOLATION,
                "could not create exclusion constraint \"%s\"".formatted(name),
                "Key %s conflicts with key %s.".formatted(key, key))
            .withField(Field.CONSTRAINT, name)
        : createDuplicateError(name, key);
  }

  SqlException createDuplicateError(String indexName, List<Integer> columnIds, Row row) {
    return createDuplicateError(indexName, createRowErrors(row).formatKey(columnIds));
  }

  private SqlException createDuplicateError(String indexName, String key) {
    return createError(
            SqlState.UNIQUE_VIOLATION,
            "could not create unique index \"%s\"".formatted(indexName),
            "Key %s is duplicated.".formatted(key))
        .withField(Field.CONSTRAINT, indexName);
  }

  SqlException createMissingParentError(String constraintName, Edge edge, Row row) {
    return createForeignKeyError(
        constraintName, createRowErrors(row).formatMissingParent(edge), row);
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
        .withField(Field.HINT, createRowErrors(row).formatFailingRow())
        .withField(Field.CONSTRAINT, constraintName);
  }

  private SqlException createError(SqlState sqlState, String message, String detail) {
    return new SqlException(sqlState, message).withField(Field.DETAIL, detail).withTable(table);
  }

  private RowErrors createRowErrors(Row row) {
    return new RowErrors(table, row.values(), evaluator::formatValue);
  }
}
