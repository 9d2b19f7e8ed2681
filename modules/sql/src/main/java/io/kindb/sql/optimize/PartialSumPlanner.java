package io.kindb.sql.optimize;

import io.kindb.sql.execution.AggregateCall;
import io.kindb.sql.execution.Filter;
import io.kindb.sql.execution.Operator;
import io.kindb.sql.execution.ProjectedScan;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundSlot;
import io.kindb.sql.logical.LogicalPlan.AggregateNode;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Lets the partitions add the integer columns that an aggregation of one table only sums. */
record PartialSumPlanner(OptimizerContext context, AggregateNode node) {
  private static final List<String> FUNCTION_NAMES = List.of("sum", "avg", "count");
  private static final List<SqlType> INTEGER_TYPES =
      List.of(SqlType.SMALLINT, SqlType.INTEGER, SqlType.BIGINT);

  /** Returns {@code input} itself unless it is a projected scan, with or without a filter. */
  Operator planInput(Operator input) {
    if (!node.deterministic() || !context.isEnabled(OptimizerOptions.Rewrite.PARTIAL_SUMS)) {
      return input;
    }
    return switch (input) {
      case ProjectedScan scan -> planScan(scan, List.of());
      case Filter(ProjectedScan scan, BoundExpression predicate)
          when !predicate.isVolatile() && !predicate.containsMatch(BoundSlot.class::isInstance) ->
          copyEstimate(input, new Filter(planScan(scan, List.of(predicate)), predicate));
      default -> input;
    };
  }

  private Operator planScan(ProjectedScan scan, List<BoundExpression> predicates) {
    var summedColumns = new BitSet();
    var otherExpressions = new ArrayList<>(predicates);
    otherExpressions.addAll(node.keys());
    for (AggregateCall call : node.calls()) {
      otherExpressions.add(call.filter());
      if (isSum(call) && call.inputs().getFirst() instanceof BoundColumn column) {
        summedColumns.set(column.index());
      } else {
        otherExpressions.addAll(call.inputs());
      }
    }
    summedColumns.andNot(context.getSlots().collectColumns(otherExpressions));
    summedColumns.andNot(node.retained().columnIndexes());
    return copyEstimate(
        scan,
        new ProjectedScan(
            scan.scan(), scan.columnIds(), scan.conditions(), summedColumns.stream().toArray()));
  }

  private static boolean isSum(AggregateCall call) {
    return FUNCTION_NAMES.contains(call.aggregate().function().signature().name())
        && !call.distinct()
        && call.inputs().size() == 1
        && INTEGER_TYPES.contains(call.inputs().getFirst().type());
  }

  private Operator copyEstimate(Operator original, Operator replacement) {
    Estimate estimate = context.findEstimate(original);
    return estimate == null ? replacement : context.recordEstimate(replacement, estimate);
  }
}
