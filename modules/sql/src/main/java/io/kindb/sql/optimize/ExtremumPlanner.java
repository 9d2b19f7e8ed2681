package io.kindb.sql.optimize;

import io.kindb.sql.execution.AggregateCall;
import io.kindb.sql.execution.Append;
import io.kindb.sql.execution.Limit;
import io.kindb.sql.execution.Operator;
import io.kindb.sql.execution.RowOrder;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundNullTest;
import io.kindb.sql.logical.DesiredOrder;
import io.kindb.sql.logical.JoinTree;
import io.kindb.sql.logical.LogicalPlan.JoinBlock;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads only the extreme rows for a query whose aggregates are all {@code min} or {@code max} of
 * indexed columns. The aggregates then run over one row for each call, and give the same results.
 */
record ExtremumPlanner(
    OptimizerContext context, Optimizer optimizer, JoinTree tree, List<BoundExpression> conjuncts) {
  private static final BoundConstant ONE = new BoundConstant(1L, SqlType.BIGINT);
  private static final BoundConstant ZERO = new BoundConstant(0L, SqlType.BIGINT);

  /** Returns the input for {@code calls}, or null if one of them needs all rows. */
  @Nullable Operator planInput(Collection<AggregateCall> calls) {
    if (!(tree instanceof JoinTree.Stored)
        || calls.isEmpty()
        || conjuncts.stream().anyMatch(context.getSlots()::isVolatile)) {
      return null;
    }
    var inputs = new ArrayList<Operator>();
    for (AggregateCall call : calls) {
      Operator input = planExtremeRow(call);
      if (input == null) {
        return null;
      }
      inputs.add(input);
    }
    return new Append(inputs);
  }

  private @Nullable Operator planExtremeRow(AggregateCall call) {
    String name = call.aggregate().function().signature().name();
    boolean descending = name.equals("max");
    if (!(descending || name.equals("min"))
        || !call.filter().equals(BoundConstant.TRUE)
        || !(call.inputs().getFirst() instanceof BoundColumn column)) {
      return null;
    }
    var conditions = new ArrayList<>(conjuncts);
    conditions.add(new BoundNullTest(column, true));
    var order =
        new DesiredOrder(
            List.of(new RowOrder.Key(column.index(), column.type(), descending, descending)), true);
    PartialPlan rows =
        optimizer.planBlock(new JoinBlock(tree, conditions, tree.getColumns(), order));
    return rows.presort().isComplete() ? new Limit(rows.operator(), ONE, ZERO) : null;
  }
}
