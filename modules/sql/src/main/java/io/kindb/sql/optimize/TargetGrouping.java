package io.kindb.sql.optimize;

import io.kindb.sql.ast.FromItem;
import io.kindb.sql.execution.Filter;
import io.kindb.sql.execution.Join;
import io.kindb.sql.execution.OneTimeFilter;
import io.kindb.sql.execution.Operator;
import io.kindb.sql.execution.Widen;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.logical.JoinTree;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Recognizes the joins of an UPDATE or DELETE in which the rows of each target are adjacent. */
final class TargetGrouping {
  private TargetGrouping() {}

  /** A join keeps the order of its left rows. The target has the first columns. */
  static boolean startsWithTarget(Operator operator) {
    return switch (operator) {
      case Filter filter -> startsWithTarget(filter.input());
      case OneTimeFilter filter -> startsWithTarget(filter.input());
      case Join join -> startsWithTarget(join.left());
      case Widen widen -> widen.range().start() == 0;
      default -> false;
    };
  }

  /**
   * Returns whether the preceding tables determine the primary key of each table after the target.
   */
  static boolean hasOneRowPerTarget(
      OptimizerContext context, JoinTree tree, List<BoundExpression> conjuncts) {
    return isDetermined(context, tree, conjuncts, new BitSet());
  }

  /** Adds the columns of {@code tree} to {@code knownColumns}. */
  private static boolean isDetermined(
      OptimizerContext context,
      JoinTree tree,
      List<BoundExpression> conjuncts,
      BitSet knownColumns) {
    if (tree instanceof JoinTree.Joined join && join.type() == FromItem.Join.Type.INNER) {
      var conditions = new ArrayList<>(conjuncts);
      conditions.addAll(join.conditions());
      return isDetermined(context, join.left(), conditions, knownColumns)
          && isDetermined(context, join.right(), conditions, knownColumns);
    }
    if (!(tree instanceof JoinTree.Stored table)) {
      return false;
    }
    var restrictions = new Restrictions(context, table, conjuncts, knownColumns);
    knownColumns.or(table.getColumns());
    return table.range().start() == 0
        || table.source().table().getTable().primaryKeyColumnIds().stream()
            .allMatch(restrictions::isFixed);
  }
}
