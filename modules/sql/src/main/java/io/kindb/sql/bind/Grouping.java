package io.kindb.sql.bind;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.execution.ColumnRange;
import io.kindb.sql.execution.TableSource;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.logical.JoinTree;
import java.util.BitSet;
import java.util.List;

/** The GROUP BY keys of a query block, and the columns that may be read above its aggregation. */
final class Grouping {
  private final Scope scope;
  private final List<BoundExpression> keys;
  private final int inputColumnCount;
  private final BitSet groupedColumns = new BitSet();

  Grouping(FromBinder.Items from, int inputColumnCount, List<BoundExpression> keys) {
    this.keys = keys;
    this.inputColumnCount = inputColumnCount;
    scope = from.scope();
    for (BoundExpression key : keys) {
      if (key instanceof BoundColumn column) {
        groupedColumns.set(column.index());
      }
    }
    addDependentColumns(from.tree());
  }

  /** Grouping by a table's primary key determines all its columns. */
  private void addDependentColumns(JoinTree tree) {
    switch (tree) {
      case JoinTree.Stored(TableSource source, ColumnRange range) -> {
        if (source.table().getTable().primaryKeyColumnIds().stream()
            .allMatch(id -> groupedColumns.get(range.start() + id))) {
          groupedColumns.or(tree.getColumns());
        }
      }
      case JoinTree.Joined join -> {
        addDependentColumns(join.left());
        addDependentColumns(join.right());
      }
      case JoinTree.Derived _ -> {}
    }
  }

  /** Returns the columns of the FROM clause that are read above the aggregation. */
  BitSet getGroupedColumns() {
    BitSet columns = scope.environment().context().getSlots().collectColumns(keys);
    columns.or(groupedColumns);
    return columns;
  }

  /** Makes {@code expression} read the keys from the grouped row. Throws 42803 if it needs more. */
  BoundExpression rewriteExpression(BoundExpression expression) {
    BoundExpression rewritten =
        expression.rewrite(
            node -> {
              int keyIndex = keys.indexOf(node);
              return keyIndex < 0
                  ? null
                  : new BoundColumn(inputColumnCount + keyIndex, node.type(), node.typeModifier());
            });
    BitSet ungrouped =
        scope
            .environment()
            .context()
            .getSlots()
            .collectColumns(List.of(rewritten))
            .get(0, inputColumnCount);
    ungrouped.andNot(groupedColumns);
    if (!ungrouped.isEmpty()) {
      throw new SqlException(
          SqlState.GROUPING_ERROR,
          "column \"%s\" must appear in the GROUP BY clause or be used in an aggregate function"
              .formatted(getColumnName(ungrouped.nextSetBit(0))));
    }
    return rewritten;
  }

  private String getColumnName(int columnIndex) {
    return scope.relations().stream()
        .flatMap(
            relation ->
                relation.columns().stream()
                    .filter(
                        column ->
                            column.value() instanceof BoundColumn bound
                                && bound.index() == columnIndex)
                    .map(column -> relation.name() + "." + column.name()))
        .findFirst()
        .orElseThrow();
  }
}
