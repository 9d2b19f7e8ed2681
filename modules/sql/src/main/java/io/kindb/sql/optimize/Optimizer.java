package io.kindb.sql.optimize;

import io.kindb.catalog.Schema;
import io.kindb.catalog.Table;
import io.kindb.sql.execution.Aggregate;
import io.kindb.sql.execution.Append;
import io.kindb.sql.execution.CatalogKeys;
import io.kindb.sql.execution.Delete;
import io.kindb.sql.execution.DeleteByKey;
import io.kindb.sql.execution.Distinct;
import io.kindb.sql.execution.Filter;
import io.kindb.sql.execution.HashSetOperation;
import io.kindb.sql.execution.Insert;
import io.kindb.sql.execution.KeyLookup;
import io.kindb.sql.execution.Limit;
import io.kindb.sql.execution.LockRows;
import io.kindb.sql.execution.Materialize;
import io.kindb.sql.execution.Operator;
import io.kindb.sql.execution.PlanFormatter;
import io.kindb.sql.execution.Project;
import io.kindb.sql.execution.ProjectSet;
import io.kindb.sql.execution.RecursiveUnion;
import io.kindb.sql.execution.RowLocker;
import io.kindb.sql.execution.RowOrder;
import io.kindb.sql.execution.RunLimit;
import io.kindb.sql.execution.Sort;
import io.kindb.sql.execution.Subquery;
import io.kindb.sql.execution.Update;
import io.kindb.sql.execution.Upsert;
import io.kindb.sql.execution.Values;
import io.kindb.sql.execution.VirtualScan;
import io.kindb.sql.execution.Window;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.logical.DerivedTableRewriter;
import io.kindb.sql.logical.Guards;
import io.kindb.sql.logical.IndexBindings;
import io.kindb.sql.logical.JoinTree;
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
import io.kindb.sql.logical.SemiJoinRewriter;
import io.kindb.sql.logical.SlotTable;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Chooses the operators for the logical plans of one statement. */
public final class Optimizer {
  record EstimatedPlan(Operator operator, Estimate estimate) {}

  private final OptimizerContext context;
  private final NodeEstimator estimator;
  private final BlockPlanner blockPlanner;
  private final IdentityHashMap<MaterializeNode, Operator> sharedOperators =
      new IdentityHashMap<>(0);
  private final IdentityHashMap<JoinBlock, PartialPlan> plansByBlock = new IdentityHashMap<>(1);

  /** Each join order asks again, which would multiply with each level of nesting. */
  private final IdentityHashMap<JoinTree.Derived, Map<List<BoundExpression>, EstimatedPlan>>
      derivedOperators = new IdentityHashMap<>(0);

  public Optimizer(
      IndexBindings indexes,
      SlotTable slots,
      Supplier<Schema> schemaSupplier,
      OptimizerOptions options,
      Guards guards) {
    context =
        new OptimizerContext(indexes, slots, schemaSupplier, options, guards, this::estimateNode);
    estimator = new NodeEstimator(context, this);
    blockPlanner = new BlockPlanner(context, this, new SemiJoinRewriter(slots, guards));
  }

  /**
   * Adds the operators of the subplans that {@code operators} lacks. Planning one may add others.
   */
  public void addSubplanOperators(List<Operator> operators) {
    List<LogicalPlan> subplans = context.getSlots().listSubplans();
    while (operators.size() < subplans.size()) {
      operators.add(createOperator(subplans.get(operators.size())));
    }
  }

  /** Returns whether {@code query} is one of several forms of a semi-join, and so may be unused. */
  public boolean hasOtherForm(Subquery query) {
    return blockPlanner.semiJoins().hasOtherForm(query);
  }

  public SlotTable getSlots() {
    return context.getSlots();
  }

  /** Returns the guards of a generic plan, and none for another. */
  public List<BoundExpression> listOpenGuards() {
    return context.getGuards().listOpenGuards();
  }

  private Estimate estimateNode(LogicalPlan plan) {
    return estimator.estimateNode(plan);
  }

  /** Returns whether an estimate has decided between plans, so that statistics matter. */
  public boolean hasComparedPlans() {
    return context.hasComparedPlans();
  }

  public PlanFormatter.@Nullable Costs findEstimate(Operator operator) {
    Estimate estimate = context.findEstimate(operator);
    return estimate == null
        ? null
        : new PlanFormatter.Costs(estimate.getTotalCost(), Math.round(estimate.rowCount()));
  }

  public Operator createOperator(LogicalPlan plan) {
    return context.recordEstimate(chooseOperator(plan), estimateNode(plan));
  }

  private Operator chooseOperator(LogicalPlan plan) {
    return switch (plan) {
      case JoinBlock block -> planBlock(block).operator();
      case ValuesNode node -> new Values(node.rows());
      case VirtualScanNode node -> new VirtualScan(node.table(), BoundConstant.TRUE, List.of());
      case WorkingTableNode node -> new RecursiveUnion.WorkingTable(node.name());
      case MaterializeNode node ->
          sharedOperators.computeIfAbsent(
              node, _ -> new Materialize(node.name(), createOperator(node.definition())));
      case FilterNode(VirtualScanNode scan, BoundExpression predicate) ->
          new Filter(
              context.recordEstimate(
                  new VirtualScan(scan.table(), predicate, listCatalogKeys(scan, predicate)),
                  estimator.estimateCatalogScan(scan, predicate)),
              predicate);
      case FilterNode node -> new Filter(createOperator(node.input()), node.predicate());
      case ProjectNode node -> new Project(createOperator(node.input()), node.expressions());
      case SortNode node ->
          node.isBlockOrder() && hasBlockOrder(node.input())
              ? createOperator(node.input())
              : new Sort(createOperator(node.input()), node.order());
      case LimitNode node -> new Limit(createOperator(node.input()), node.count(), node.offset());
      case DistinctNode node -> new Distinct(createOperator(node.input()), node.columns());
      case AggregateNode node ->
          new Aggregate(
              planAggregateInput(node),
              node.inputColumnCount(),
              node.keys(),
              node.groupingSets(),
              node.calls(),
              node.resultIndexes(),
              node.retained(),
              node.deterministic(),
              hasBlockOrder(node) ? new RowOrder(node.inputOrder()) : null);
      case WindowNode node ->
          new Window(
              createOperator(node.input()),
              node.function(),
              node.sortExpressions(),
              node.partitionKeyCount(),
              node.order(),
              node.windowFrame(),
              node.resultIndex(),
              node.retained());
      case ProjectSetNode node ->
          new ProjectSet(
              createOperator(node.input()),
              node.calls(),
              node.resultIndexes(),
              node.ordinalityIndex(),
              node.columnCount(),
              node.discardedValues());
      case AppendNode node -> new Append(node.inputs().stream().map(this::planBranch).toList());
      case SetOperationNode node ->
          new HashSetOperation(
              node.intersect(),
              createOperator(node.left()),
              createOperator(node.right()),
              node.columns());
      case RecursiveUnionNode node ->
          new RecursiveUnion(
              createOperator(node.initial()), createOperator(node.step()), node.distinctColumns());
      case LockRowsNode node ->
          new LockRows(
              createOperator(node.input()),
              node.locker(),
              node.mode(),
              node.policy(),
              node.ordered());
      case InsertNode node -> new Insert(createOperator(node.input()), node.constraints());
      case UpsertNode node ->
          new Upsert(
              createOperator(node.input()), node.constraints(), node.arbiters(), node.action());
      case UpdateNode node -> planUpdate(node);
      case DeleteNode node -> planDelete(node);
      case CopyFromNode node -> node.operator();
    };
  }

  List<CatalogKeys> listCatalogKeys(VirtualScanNode scan, BoundExpression predicate) {
    SlotTable slots = context.getSlots();
    return CatalogKeys.listConditions(
        scan.table(),
        predicate,
        value ->
            context.isEnabled(OptimizerOptions.Rewrite.CATALOG_LOOKUPS)
                && slots.readsOnly(value, new BitSet())
                && !slots.isVolatile(value)
                && !slots.hasEffects(value));
  }

  PartialPlan planBlock(JoinBlock block) {
    return plansByBlock.computeIfAbsent(block, blockPlanner::planBlock);
  }

  /** {@code readColumns} are those of the table's block, and so equal in all calls for it. */
  EstimatedPlan planDerived(
      JoinTree.Derived table, List<BoundExpression> filters, BitSet readColumns) {
    var rewriter = new DerivedTableRewriter(context.getSlots(), table);
    return derivedOperators
        .computeIfAbsent(table, _ -> new HashMap<>())
        .computeIfAbsent(
            filters,
            _ -> {
              LogicalPlan rows = rewriter.planRows(filters, readColumns);
              return new EstimatedPlan(createOperator(rows), estimateNode(rows));
            });
  }

  /** Returns whether each row that {@code plan} reads is returned before it reads the next. */
  boolean streamsRows(LogicalPlan plan) {
    return switch (plan) {
      case ProjectNode node -> streamsRows(node.input());
      case LockRowsNode node -> streamsRows(node.input());
      case SortNode node ->
          node.isBlockOrder() && hasBlockOrder(node.input()) && streamsRows(node.input());
      // A filter may reject nearly all rows.
      case JoinBlock block ->
          block.tree() instanceof JoinTree.Stored
              && !(planBlock(block).operator() instanceof Filter);
      default -> false;
    };
  }

  private boolean hasBlockOrder(LogicalPlan plan) {
    return switch (plan) {
      case ProjectNode node -> hasBlockOrder(node.input());
      case FilterNode node -> hasBlockOrder(node.input());
      case AggregateNode node -> !node.inputOrder().isEmpty() && hasBlockOrder(node.input());
      case JoinBlock block ->
          !block.order().keys().isEmpty() && planBlock(block).presort().isComplete();
      default -> false;
    };
  }

  /** A sort above a UNION ALL needs only the first rows of a branch that has its order. */
  private Operator planBranch(LogicalPlan plan) {
    Operator rows = createOperator(plan);
    return hasBlockOrder(plan) && context.isEnabled(OptimizerOptions.Rewrite.RUN_LIMITS)
        ? new RunLimit(rows, RunLimit.Scope.INPUT, null)
        : rows;
  }

  private Operator planAggregateInput(AggregateNode node) {
    Operator extremeRows =
        node.keys().isEmpty() && node.input() instanceof JoinBlock block
            ? new ExtremumPlanner(context, this, block.tree(), block.conjuncts())
                .planInput(node.calls())
            : null;
    return extremeRows != null
        ? extremeRows
        : new PartialSumPlanner(context, node).planInput(createOperator(node.input()));
  }

  private Operator planUpdate(UpdateNode node) {
    var update =
        new Update(
            planTargets(node.source(), node.locker()),
            node.locker(),
            node.constraints(),
            node.newValues());
    return allowsWriteByKey(node.returnsRows())
            && node.source().tree() instanceof JoinTree.Stored table
        ? new PatchPlanner(context, table).planPatch(update)
        : update;
  }

  /** A delete of one key needs no read, unless it returns the row. */
  private Operator planDelete(DeleteNode node) {
    Operator targets = planTargets(node.source(), node.locker());
    return allowsWriteByKey(node.returnsRows())
            && targets instanceof KeyLookup lookup
            && !lookup.key().hasMultipleValues()
        ? new DeleteByKey(lookup)
        : new Delete(targets, node.locker(), node.locker().tables().getFirst().table());
  }

  private boolean allowsWriteByKey(boolean returnsRows) {
    return !returnsRows && context.isEnabled(OptimizerOptions.Rewrite.WRITES_BY_KEY);
  }

  /** Returns one row of {@code source} for each row of the table that {@code locker} locks. */
  private Operator planTargets(JoinBlock source, RowLocker locker) {
    Operator joined = createOperator(source);
    if (source.tree() instanceof JoinTree.Stored) {
      return joined;
    }
    Table table = locker.tables().getFirst().table().getTable();
    return new Distinct(
        joined,
        table.primaryKeyColumnIds().stream()
            .map(id -> BoundColumn.ofKey(table.columns().get(id), 0))
            .toList(),
        TargetGrouping.startsWithTarget(joined)
            || TargetGrouping.hasOneRowPerTarget(context, source.tree(), source.conjuncts()));
  }
}
