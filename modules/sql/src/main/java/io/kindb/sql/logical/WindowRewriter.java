package io.kindb.sql.logical;

import io.kindb.sql.execution.RowOrder;
import io.kindb.sql.execution.WindowFunction;
import io.kindb.sql.expression.BoundCase;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundComparison;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.ComparisonOperator;
import io.kindb.sql.logical.LogicalPlan.LimitNode;
import io.kindb.sql.logical.LogicalPlan.WindowNode;
import io.kindb.sql.type.SqlType;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the input rows that {@code window} needs if its result is filtered. */
record WindowRewriter(SlotTable slots, WindowNode window) {
  private static final BoundConstant ZERO = new BoundConstant(0L, SqlType.BIGINT);

  /** Such a predicate removes whole partitions, so it can precede the window. */
  boolean readsOnlyPartitionKeys(BoundExpression predicate) {
    var columns = new BitSet();
    for (BoundExpression key : window.sortExpressions().subList(0, window.partitionKeyCount())) {
      if (key instanceof BoundColumn column) {
        columns.set(column.index());
      }
    }
    return !columns.isEmpty() && slots.readsOnly(predicate, columns);
  }

  /** If one of {@code predicates} bounds a {@code row_number()} over all rows, ends the input. */
  LogicalPlan limitInput(LogicalPlan input, List<BoundExpression> predicates) {
    List<RowOrder.Key> keys =
        OrderRewriter.translateKeys(window.order().keys(), window.sortExpressions()::get);
    if (keys == null
        || window.partitionKeyCount() > 0
        || !(window.function() instanceof WindowFunction.Positional function)
        || function.name() != WindowFunction.Name.ROW_NUMBER) {
      return input;
    }
    for (BoundExpression predicate : predicates) {
      BoundExpression bound = findUpperBound(predicate);
      if (bound != null) {
        return new LimitNode(
            new OrderRewriter(slots).createSort(input, new RowOrder(keys), /* limited= */ true),
            new BoundCase(
                List.of(new BoundComparison(ComparisonOperator.GREATER, bound, ZERO), bound, ZERO)),
            ZERO);
      }
    }
    return input;
  }

  private @Nullable BoundExpression findUpperBound(BoundExpression predicate) {
    if (!(predicate instanceof BoundComparison(var operator, var left, var right))) {
      return null;
    }
    return isUpperBound(left, operator, right)
        ? right
        : isUpperBound(right, operator.swapOperands(), left) ? left : null;
  }

  private boolean isUpperBound(
      BoundExpression operand, ComparisonOperator operator, BoundExpression value) {
    return operand instanceof BoundColumn column
        && column.index() == window.resultIndex()
        && !operator.acceptsOrder(1)
        && List.of(SqlType.SMALLINT, SqlType.INTEGER, SqlType.BIGINT).contains(value.type())
        && Guards.readsOnlyParameters(value);
  }
}
