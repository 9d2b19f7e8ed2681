package io.kindb.sql.bind;

import io.kindb.catalog.Column;
import io.kindb.catalog.Domain;
import io.kindb.catalog.Table;
import io.kindb.sql.ddl.SearchQueryKeys;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A named value: a column of a FROM item or of a result.
 *
 * @param tableId the table that the value is read from unchanged, or 0
 * @param tableOid that table's identifier for clients, or 0
 * @param columnNumber the column's number in that table, from 1, or 0
 * @param dropsModifier whether the value is a cast to a type without a modifier, which is bound as
 *     its operand if that has the type
 * @param domain the one that the value is known to have, since it is read from such a column
 */
public record OutputColumn(
    String name,
    BoundExpression value,
    int tableId,
    int tableOid,
    int columnNumber,
    boolean dropsModifier,
    @Nullable Domain domain) {
  public static OutputColumn of(String name, BoundExpression value) {
    return new OutputColumn(name, value, 0, 0, 0, false, null);
  }

  /**
   * Returns the visible columns of {@code table}, for a row that holds them from {@code offset}.
   */
  static List<OutputColumn> listColumns(Table table, int offset) {
    return table.columns().stream()
        .filter(Column::isVisible)
        .map(
            column ->
                new OutputColumn(
                    column.name(),
                    SearchQueryKeys.isKeyColumn(table, column)
                        ? BoundColumn.ofKey(column, offset)
                        : BoundColumn.of(column, offset),
                    table.id(),
                    table.getOid(),
                    column.id() + 1,
                    false,
                    column.domain()))
        .toList();
  }

  static List<String> listNames(List<OutputColumn> columns) {
    return columns.stream().map(OutputColumn::name).toList();
  }

  public SqlType type() {
    return value.type();
  }

  public int typeModifier() {
    return dropsModifier ? -1 : value.typeModifier();
  }

  OutputColumn withName(String newName) {
    return new OutputColumn(newName, value, tableId, tableOid, columnNumber, dropsModifier, domain);
  }

  OutputColumn withValue(BoundExpression newValue) {
    return new OutputColumn(name, newValue, tableId, tableOid, columnNumber, dropsModifier, domain);
  }

  /** Returns this column as it is read from {@code index} of a row. */
  OutputColumn moveTo(int index) {
    return withValue(new BoundColumn(index, type(), typeModifier()));
  }
}
