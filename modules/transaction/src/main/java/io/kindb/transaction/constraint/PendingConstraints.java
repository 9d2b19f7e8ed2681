package io.kindb.transaction.constraint;

import io.kindb.catalog.CopyMark;
import io.kindb.catalog.Edge;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.TableSchema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the violation of a constraint that writers enforce although it is not public. Such a
 * constraint may never commit, so the writer waits for the outcome instead of reporting it. So does
 * a statement whose error a committing block may have outdated (I18).
 */
public final class PendingConstraints {
  /**
   * Invalid data, NOT NULL, CHECK, schema names, and other names and privileges. The checks of
   * unique and foreign keys follow the wait for a locked table.
   */
  private static final List<String> OUTDATED_ERROR_PREFIXES =
      List.of("22", "23502", "23514", "3F", "42");

  private PendingConstraints() {}

  /** Returns whether {@code error}, which arose under {@code schema}, is of either kind. */
  public static boolean isViolation(Schema schema, SqlException error) {
    if (CopyMark.precedesPublication(schema.getCatalog())
        && OUTDATED_ERROR_PREFIXES.stream().anyMatch(error.getSqlState().getCode()::startsWith)) {
      return true;
    }
    String tableName = error.getFields().get(SqlException.Field.TABLE);
    // A match in another namespace only delays the report of the error.
    return tableName != null
        && schema.getTables().stream()
            .anyMatch(
                table ->
                    table.getTable().isVisible()
                        && table.getTable().name().equals(tableName)
                        && isViolation(table, error));
  }

  private static boolean isViolation(TableSchema table, SqlException error) {
    String columnName = error.getFields().get(SqlException.Field.COLUMN);
    String name = error.getFields().get(SqlException.Field.CONSTRAINT);
    return switch (error.getSqlState()) {
      case NOT_NULL_VIOLATION ->
          table.getTable().columns().stream()
              .anyMatch(
                  column ->
                      column.name().equals(columnName) && column.notNull() && column.mayHoldNull());
      case CHECK_VIOLATION -> isPendingCheck(table, name);
      case UNIQUE_VIOLATION, EXCLUSION_VIOLATION -> isPendingIndex(table, name);
      case FOREIGN_KEY_VIOLATION ->
          table.getParentEdges().stream()
              .map(Edge::getForeignKey)
              .anyMatch(
                  key ->
                      key.name().equals(name)
                          && key.state().compareTo(ForeignKey.State.PUBLIC_STRICT) < 0);
      default -> isPendingCheck(table, name) || isPendingIndex(table, name);
    };
  }

  private static boolean isPendingCheck(TableSchema table, @Nullable String name) {
    return table.getTable().checks().stream()
        .anyMatch(check -> check.name().equals(name) && check.state() != ElementState.PUBLIC);
  }

  private static boolean isPendingIndex(TableSchema table, @Nullable String name) {
    return table.getTable().indexes().stream()
        .anyMatch(index -> index.name().equals(name) && index.state() != ElementState.PUBLIC);
  }
}
