package io.kindb.sql.bind;

import io.kindb.catalog.Column;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.sql.type.SqlType;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Detects a write whose input is a star or a whole row that will gain a column when another
 * session's block commits. Rows pass through subqueries, functions and variables, so their table is
 * recognized by the names of its columns.
 */
final class WholeRowUses {
  private final Supplier<Schema> schemaSupplier;
  private boolean isWriteInput;
  private boolean copiesIncompleteRows;

  WholeRowUses(Supplier<Schema> schemaSupplier) {
    this.schemaSupplier = schemaSupplier;
  }

  /** Runs {@code binding}, whose rows count only if {@code isWriteInput}. */
  <T> T bindClauses(boolean isWriteInput, Supplier<T> binding) {
    boolean wasWriteInput = this.isWriteInput;
    this.isWriteInput = isWriteInput;
    try {
      return binding.get();
    } finally {
      this.isWriteInput = wasWriteInput;
    }
  }

  OutputColumn recordValue(OutputColumn column) {
    SqlType type = column.value().type();
    if (type.isRow()) {
      recordNames(type.getFields().stream().map(SqlType.Field::name));
    }
    return column;
  }

  List<OutputColumn> recordStar(List<OutputColumn> columns) {
    recordNames(columns.stream().map(OutputColumn::name));
    return columns;
  }

  boolean copiesIncompleteRows() {
    return copiesIncompleteRows;
  }

  private void recordNames(Stream<String> columnNames) {
    if (isWriteInput) {
      List<String> names = columnNames.toList();
      copiesIncompleteRows |=
          schemaSupplier.get().listTablesWithUnpublishedColumns().stream()
              .anyMatch(table -> Collections.indexOfSubList(names, listColumnNames(table)) >= 0);
    }
  }

  private static List<String> listColumnNames(TableSchema table) {
    return table.getTable().columns().stream().filter(Column::isVisible).map(Column::name).toList();
  }
}
