package io.kindb.sql.optimize;

import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.logical.LogicalPlan;
import io.kindb.sql.logical.LogicalPlan.AggregateNode;
import io.kindb.sql.logical.LogicalPlan.AppendNode;
import io.kindb.sql.logical.LogicalPlan.CopyFromNode;
import io.kindb.sql.logical.LogicalPlan.DeleteNode;
import io.kindb.sql.logical.LogicalPlan.DistinctNode;
import io.kindb.sql.logical.LogicalPlan.FilterNode;
import io.kindb.sql.logical.LogicalPlan.InsertNode;
import io.kindb.sql.logical.LogicalPlan.JoinBlock;
import io.kindb.sql.logical.LogicalPlan.LimitNode;
import io.kindb.sql.logical.LogicalPlan.LockRowsNode;
import io.kindb.sql.logical.LogicalPlan.MaterializeNode;
import io.kindb.sql.logical.LogicalPlan.ProjectNode;
import io.kindb.sql.logical.LogicalPlan.ProjectSetNode;
import io.kindb.sql.logical.LogicalPlan.RecursiveUnionNode;
import io.kindb.sql.logical.LogicalPlan.SetOperationNode;
import io.kindb.sql.logical.LogicalPlan.SortNode;
import io.kindb.sql.logical.LogicalPlan.UpdateNode;
import io.kindb.sql.logical.LogicalPlan.UpsertNode;
import io.kindb.sql.logical.LogicalPlan.ValuesNode;
import io.kindb.sql.logical.LogicalPlan.VirtualScanNode;
import io.kindb.sql.logical.LogicalPlan.WindowNode;
import io.kindb.sql.logical.LogicalPlan.WorkingTableNode;
import java.util.IdentityHashMap;
import java.util.List;

/** Estimates the nodes of a logical plan from the plans of the blocks below them. */
final class NodeEstimator {
  /** The assumed size of a cluster's view, of a function's set and of a recursion. */
  private static final double COMPUTED_ROW_COUNT = 50;

  private static final double CATALOG_ROW_COUNT = 2000;
  private static final double ROWS_PER_CATALOG_KEY = 2;

  /** The assumed value of a LIMIT that is no constant. */
  static final double LIMIT_ROW_COUNT = 100;

  private static final double ROWS_PER_GROUP = 10;

  private final OptimizerContext context;
  private final Optimizer optimizer;
  private final IdentityHashMap<LogicalPlan, Estimate> estimates = new IdentityHashMap<>(0);

  NodeEstimator(OptimizerContext context, Optimizer optimizer) {
    this.context = context;
    this.optimizer = optimizer;
  }

  Estimate estimateNode(LogicalPlan plan) {
    Estimate estimate = estimates.get(plan);
    if (estimate == null) {
      estimate = computeEstimate(plan);
      estimates.put(plan, estimate);
    }
    return estimate;
  }

  private Estimate computeEstimate(LogicalPlan plan) {
    return switch (plan) {
      case JoinBlock block -> optimizer.planBlock(block).estimate();
      case ValuesNode node -> estimateComputedRows(node.rows().size());
      case VirtualScanNode scan -> estimateCatalogScan(scan, BoundConstant.TRUE);
      case FilterNode(VirtualScanNode scan, BoundExpression predicate) ->
          context.estimateFilters(estimateCatalogScan(scan, predicate), List.of(predicate));
      case WorkingTableNode _, CopyFromNode _ -> estimateComputedRows(COMPUTED_ROW_COUNT);
      case MaterializeNode node -> estimateComputedRows(estimateNode(node.definition()).rowCount());
      case FilterNode node ->
          context.estimateFilters(estimateNode(node.input()), List.of(node.predicate()));
      case ProjectNode node ->
          context.addSubqueryCosts(estimateNode(node.input()), node.expressions());
      case SortNode node -> processRows(node.input(), 1);
      case LimitNode node -> estimateLimit(node);
      case DistinctNode node -> processRows(node.input(), 1);
      case AggregateNode node ->
          processRows(node.input(), node.keys().isEmpty() ? 0 : 1 / ROWS_PER_GROUP);
      case WindowNode node -> processRows(node.input(), 1);
      case ProjectSetNode node -> processRows(node.input(), COMPUTED_ROW_COUNT);
      case AppendNode node -> addInputs(node.inputs());
      case SetOperationNode node -> addInputs(List.of(node.left(), node.right()));
      case RecursiveUnionNode node -> addInputs(List.of(node.initial(), node.step()));
      case LockRowsNode node -> processRows(node.input(), 1);
      case InsertNode node -> processRows(node.input(), 1);
      case UpsertNode node -> processRows(node.input(), 1);
      case UpdateNode node -> processRows(node.source(), 1);
      case DeleteNode node -> processRows(node.source(), 1);
    };
  }

  Estimate estimateCatalogScan(VirtualScanNode scan, BoundExpression predicate) {
    if (!scan.table().isDerivedFromCatalog()) {
      return estimateComputedRows(COMPUTED_ROW_COUNT);
    }
    double rowCount =
        optimizer.listCatalogKeys(scan, predicate).isEmpty()
            ? CATALOG_ROW_COUNT
            : ROWS_PER_CATALOG_KEY;
    return new Estimate(rowCount, rowCount, 0);
  }

  /** An input that streams is read only up to the last row that is returned. */
  private Estimate estimateLimit(LimitNode node) {
    Estimate input = estimateNode(node.input());
    double rowCount = Math.min(input.rowCount(), estimateCount(node.count(), input.rowCount()));
    double readFraction =
        optimizer.streamsRows(node.input())
            ? Math.min(1, (rowCount + estimateCount(node.offset(), 0)) / input.rowCount())
            : 1;
    return new Estimate(1, input.cost() * readFraction, input.fixedCost()).withRowCount(rowCount);
  }

  private static double estimateCount(BoundExpression count, double countOfNull) {
    if (count instanceof BoundConstant constant) {
      return constant.value() instanceof Long value ? Math.max(0, value) : countOfNull;
    }
    return LIMIT_ROW_COUNT;
  }

  private static Estimate estimateComputedRows(double rowCount) {
    return new Estimate(Math.max(1, rowCount), rowCount * Estimate.ROW_COST, 0);
  }

  private Estimate processRows(LogicalPlan plan, double outputRowsPerRow) {
    Estimate input = estimateNode(plan);
    return input
        .addCost(input.rowCount() * Estimate.ROW_COST)
        .withRowCount(input.rowCount() * outputRowsPerRow);
  }

  private Estimate addInputs(List<LogicalPlan> inputs) {
    var total = new Estimate(0, 0, 0);
    for (LogicalPlan plan : inputs) {
      Estimate input = estimateNode(plan);
      total = total.addRuns(1, input).withRowCount(total.rowCount() + input.rowCount());
    }
    return total;
  }
}
