package io.kindb.sql.bind;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.SortKey;
import io.kindb.sql.execution.RowOrder;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundExpression;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * The values that a query computes for each row: its visible columns, followed by those that only
 * ORDER BY, DISTINCT ON and row locking need.
 */
final class OutputList {
  private static final int MAX_COLUMN_COUNT = 1664;

  private final ClauseBinder binder;
  private final List<OutputColumn> columns;
  private final int visibleCount;

  OutputList(ClauseBinder binder, List<OutputColumn> visibleColumns) {
    if (visibleColumns.size() > MAX_COLUMN_COUNT) {
      throw new SqlException(
          SqlState.TOO_MANY_COLUMNS,
          "target lists can have at most " + MAX_COLUMN_COUNT + " entries");
    }
    this.binder = binder;
    columns = new ArrayList<>(visibleColumns);
    visibleCount = visibleColumns.size();
  }

  /** Returns the index that the integer {@code expression} denotes in {@code clause}, or -1. */
  static int findPosition(Expression expression, int columnCount, String clause) {
    if (!(expression instanceof Expression.Literal literal)) {
      return -1;
    }
    if (literal.kind() != Expression.Literal.Kind.INTEGER
        || literal.text().length() > 11
        || Math.abs(Long.parseLong(literal.text())) > Integer.MAX_VALUE) {
      throw new SqlException(SqlState.SYNTAX_ERROR, "non-integer constant in " + clause);
    }
    int position = Integer.parseInt(literal.text());
    if (position < 1 || position > columnCount) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          clause + " position " + position + " is not in select list");
    }
    return position - 1;
  }

  RowOrder resolveOrder(List<SortKey> sortKeys) {
    var keys = new ArrayList<RowOrder.Key>();
    for (SortKey key : sortKeys) {
      BoundColumn column = resolveColumn(key.expression(), "ORDER BY");
      keys.add(new RowOrder.Key(column.index(), column.type(), key.descending(), key.nullsFirst()));
    }
    return new RowOrder(keys);
  }

  /** Resolves a position, the name of a visible column, or an expression, in that order. */
  BoundColumn resolveColumn(Expression expression, String clause) {
    int index = findPosition(expression, visibleCount, clause);
    if (expression instanceof Expression.ColumnReference reference && reference.table() == null) {
      index = findName(reference.name(), clause);
    }
    return getComparableColumn(index >= 0 ? index : addKey(binder.bindKey(expression)));
  }

  private int addKey(BoundExpression key) {
    int index = getValues().indexOf(binder.getCalls().normalizeCalls(key));
    return index >= 0 ? index : addValue(key);
  }

  private int findName(String name, String clause) {
    int found = -1;
    for (int index = visibleCount - 1; index >= 0; index--) {
      if (columns.get(index).name().equals(name)) {
        if (found >= 0 && !columns.get(found).value().equals(columns.get(index).value())) {
          throw new SqlException(
              SqlState.AMBIGUOUS_COLUMN, clause + " \"" + name + "\" is ambiguous");
        }
        found = index;
      }
    }
    return found;
  }

  /** Returns the index of {@code value}, which becomes a hidden column unless it is present. */
  int addValue(BoundExpression value) {
    int index = getValues().indexOf(value);
    if (index < 0) {
      columns.add(OutputColumn.of("", value));
    }
    return index < 0 ? columns.size() - 1 : index;
  }

  BoundColumn getComparableColumn(int index) {
    BoundExpression value = binder.getContext().requireComparable(columns.get(index).value());
    columns.set(index, columns.get(index).withValue(value));
    return new BoundColumn(index, value.type(), value.typeModifier());
  }

  void rewriteValues(UnaryOperator<BoundExpression> rewriter) {
    columns.replaceAll(column -> column.withValue(rewriter.apply(column.value())));
  }

  List<BoundExpression> getValues() {
    return columns.stream().map(OutputColumn::value).toList();
  }

  List<OutputColumn> getVisibleColumns() {
    return List.copyOf(columns.subList(0, visibleCount));
  }

  boolean hasHiddenColumns() {
    return columns.size() > visibleCount;
  }
}
