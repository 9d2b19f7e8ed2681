package io.kindb.sql.optimize;

import io.kindb.catalog.Column;
import io.kindb.catalog.SqlException;
import io.kindb.sql.ast.FromItem;
import io.kindb.sql.execution.ColumnRange;
import io.kindb.sql.execution.Filter;
import io.kindb.sql.execution.FullJoin;
import io.kindb.sql.execution.IndexScan;
import io.kindb.sql.execution.Join;
import io.kindb.sql.execution.LateralInput;
import io.kindb.sql.execution.MixedOrderScan;
import io.kindb.sql.execution.OneTimeFilter;
import io.kindb.sql.execution.Operator;
import io.kindb.sql.execution.ProjectedScan;
import io.kindb.sql.execution.RunLimit;
import io.kindb.sql.execution.Values;
import io.kindb.sql.execution.Widen;
import io.kindb.sql.expression.BoundAnd;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.logical.Conjuncts;
import io.kindb.sql.logical.DerivedTableRewriter;
import io.kindb.sql.logical.DesiredOrder;
import io.kindb.sql.logical.ImpliedConditions;
import io.kindb.sql.logical.JoinTree;
import io.kindb.sql.logical.LogicalPlan.JoinBlock;
import io.kindb.transaction.ScanRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Orders the joins of a FROM clause, and applies each conjunct as early as its columns allow.
 *
 * <p>Inner joins, and the left sides of left joins, are flattened into units. A left join commutes
 * with the joins around it once the columns of its condition are present, so its right side is a
 * unit too. The plan is left-deep: from each promising first unit, the cheapest next one is added
 * until none is left, and the cheapest of those plans wins. When the statement's planning budget is
 * used up, the remaining units are joined in their written order, connected ones first.
 */
final class JoinPlanner {
  /** With more units than this, only the cheapest first unit is tried. */
  private static final int MAX_COMPARED_UNIT_COUNT = 10;

  /** {@code outerConditions} is null unless the unit is the right side of a left join. */
  private record JoinUnit(JoinTree tree, @Nullable List<BoundExpression> outerConditions) {}

  private final OptimizerContext context;
  private final int columnCount;
  private final BitSet readColumns;

  private final Optimizer optimizer;

  JoinPlanner(OptimizerContext context, Optimizer optimizer, JoinBlock block) {
    this.context = context;
    this.optimizer = optimizer;
    columnCount = block.getColumnCount();
    readColumns = block.readColumns();
  }

  int getColumnCount() {
    return columnCount;
  }

  Optimizer.EstimatedPlan planDerived(JoinTree.Derived table, List<BoundExpression> filters) {
    return optimizer.planDerived(table, filters, readColumns);
  }

  /**
   * Plans the rows of {@code tree} that satisfy all of {@code conjuncts}. It may omit those that
   * fail one of {@code optionalConjuncts}.
   */
  PartialPlan planTree(
      JoinTree tree,
      List<BoundExpression> conjuncts,
      List<BoundExpression> optionalConjuncts,
      DesiredOrder order) {
    var units = new ArrayList<JoinUnit>();
    var allConjuncts = new ArrayList<BoundExpression>();
    flattenTree(tree.extractConditions(allConjuncts), units);
    allConjuncts.addAll(conjuncts);
    List<BoundExpression> implied =
        context.isEnabled(OptimizerOptions.Rewrite.IMPLIED_CONDITIONS) && units.size() > 1
            ? Conjuncts.concat(
                optionalConjuncts,
                ImpliedConditions.deriveConditions(context.getSlots(), allConjuncts))
            : optionalConjuncts;
    List<BoundExpression> outerConjuncts =
        allConjuncts.stream()
            .filter(
                conjunct ->
                    conjunct.equals(BoundConstant.FALSE)
                        || context.getSlots().readsOnlyOuterColumns(conjunct))
            .toList();
    PartialPlan best = chooseJoinOrder(units, allConjuncts, implied, order);
    Operator operator = Filter.of(best.operator(), best.pendingConjuncts());
    return best.withOperator(
            outerConjuncts.isEmpty()
                ? operator
                : new OneTimeFilter(operator, BoundAnd.combine(outerConjuncts)),
            best.presort())
        .limitRuns(RunLimit.Scope.INPUT);
  }

  private PartialPlan chooseJoinOrder(
      List<JoinUnit> units,
      List<BoundExpression> conjuncts,
      List<BoundExpression> implied,
      DesiredOrder order) {
    List<Map.Entry<JoinUnit, PartialPlan>> firstUnits =
        units.stream()
            .filter(unit -> unit.outerConditions == null && isJoinable(unit, new BitSet()))
            .limit(context.canCompareJoinOrders() ? units.size() : 1)
            .map(unit -> Map.entry(unit, planFirstUnit(unit.tree, conjuncts, implied, order)))
            .sorted(Comparator.comparingDouble(first -> first.getValue().computeCost(order)))
            .limit(units.size() <= MAX_COMPARED_UNIT_COUNT ? MAX_COMPARED_UNIT_COUNT : 1)
            .toList();
    return chooseCheapest(
        firstUnits,
        first ->
            joinRemainingUnits(first.getValue(), removeUnit(units, first.getKey()), implied, order),
        plan -> plan.computeCost(order));
  }

  /** Plans the first of {@code candidates}, and the others while the planning budget lasts. */
  private <C, P> P chooseCheapest(
      List<C> candidates, Function<C, P> planner, ToDoubleFunction<P> cost) {
    if (candidates.isEmpty()) {
      throw createLateralError();
    }
    P best = planner.apply(candidates.getFirst());
    for (int index = 1; index < candidates.size() && context.canCompareJoinOrders(); index++) {
      P plan = planner.apply(candidates.get(index));
      best = cost.applyAsDouble(plan) < cost.applyAsDouble(best) ? plan : best;
    }
    return best;
  }

  private static void flattenTree(JoinTree tree, List<JoinUnit> units) {
    if (!(tree instanceof JoinTree.Joined join) || join.type() == FromItem.Join.Type.FULL) {
      units.add(new JoinUnit(tree, null));
    } else if (join.type() == FromItem.Join.Type.INNER) {
      flattenTree(join.left(), units);
      flattenTree(join.right(), units);

    } else {
      flattenTree(join.left(), units);
      units.add(new JoinUnit(join.right(), join.conditions()));
    }
  }

  @SuppressWarnings("ReferenceEquality") // Two units without columns may be equal.
  private static List<JoinUnit> removeUnit(List<JoinUnit> units, JoinUnit removed) {
    return units.stream().filter(unit -> unit != removed).toList();
  }

  private boolean isJoinable(JoinUnit unit, BitSet leftColumns) {
    BitSet columns = combineColumns(leftColumns, unit.tree);
    List<BoundExpression> arguments =
        unit.tree instanceof JoinTree.Derived derived ? derived.arguments() : List.of();
    return Stream.concat(
            arguments.stream(),
            Objects.requireNonNullElse(unit.outerConditions, List.<BoundExpression>of()).stream())
        .allMatch(expression -> context.getSlots().readsOnly(expression, columns));
  }

  private PartialPlan planFirstUnit(
      JoinTree tree,
      List<BoundExpression> conjuncts,
      List<BoundExpression> implied,
      DesiredOrder order) {
    return switch (tree) {
      case JoinTree.Stored table -> planFirstTable(table, conjuncts, implied, order);
      case JoinTree.Derived derived -> {
        List<BoundExpression> filters =
            new DerivedTableRewriter(context.getSlots(), derived)
                .selectConjuncts(Conjuncts.concat(conjuncts, implied));
        Optimizer.EstimatedPlan rows = planDerived(derived, filters);
        yield applyFilters(
            new PartialPlan(
                openDerived(derived, rows.operator()),
                tree.getColumns(),
                Conjuncts.removeAll(conjuncts, filters),
                Presort.NONE,
                rows.estimate()));
      }
      case JoinTree.Joined join -> applyFilters(planFullJoin(join, conjuncts));
    };
  }

  private PartialPlan planFirstTable(
      JoinTree.Stored table,
      List<BoundExpression> conjuncts,
      List<BoundExpression> implied,
      DesiredOrder order) {
    var restrictions =
        new Restrictions(context, table, Conjuncts.concat(conjuncts, implied), new BitSet());
    AccessPathChooser.Choice choice =
        new AccessPathChooser(context, table, columnCount, /* isLookup= */ false)
            .choosePath(restrictions, order);
    List<BoundExpression> pending = Conjuncts.removeAll(conjuncts, choice.appliedConjuncts());
    List<BoundExpression> filters = selectConjuncts(pending, table.getColumns());
    double fraction =
        new Selectivity(context, table.source().table()).estimateFilters(restrictions, filters);
    Operator scan =
        context.recordEstimate(
            Widen.of(createScan(table, restrictions, choice), table.range(), columnCount),
            choice.estimate());
    Estimate estimate =
        context
            .addSubqueryCosts(choice.estimate(), filters)
            .withRowCount(choice.estimate().rowCount() * fraction);
    return new PartialPlan(
            context.recordEstimate(Filter.of(scan, filters), estimate),
            table.getColumns(),
            Conjuncts.removeAll(pending, filters),
            choice.order().presort(),
            estimate)
        .limitRuns(RunLimit.Scope.RANGE);
  }

  /** An unordered scan of the rows themselves has the partitions drop what is not needed. */
  private Operator createScan(
      JoinTree.Stored table, Restrictions restrictions, AccessPathChooser.Choice choice) {
    if (!(choice.path() instanceof IndexScan scan)) {
      return choice.path();
    }
    Column reversedAfter = choice.order().reversedAfter();
    if (reversedAfter != null) {
      return new MixedOrderScan(scan, reversedAfter);
    }
    if (scan.index() != null
        || scan.order() != ScanRange.Order.UNORDERED
        || table.source().includesHandle()) {
      return scan;
    }
    return new ProjectedScan(
        scan,
        readColumns.get(table.range().start(), table.range().end()).stream().toArray(),
        restrictions.listComparisons(choice.appliedConjuncts()),
        /* summedColumnIds= */ new int[0]);
  }

  /** Arguments that come only from an enclosing query need a frame, but no left row. */
  private Operator openDerived(JoinTree.Derived derived, Operator rows) {
    if (derived.arguments().isEmpty()) {
      return Widen.of(rows, derived.range(), columnCount);
    }
    Operator nullRow = Widen.of(Values.ONE_EMPTY_ROW, new ColumnRange(0, 0), columnCount);
    return new Join(
        Join.Type.INNER,
        nullRow,
        new LateralInput(rows, derived.arguments(), derived.range(), derived.effects()),
        BoundConstant.TRUE);
  }

  private PartialPlan planFullJoin(JoinTree.Joined join, List<BoundExpression> pendingConjuncts) {
    var keys = new HashJoinKeys(context, join.left().getColumns(), join.right(), join.conditions());
    PartialPlan left = planTree(join.left(), List.of(), List.of(), DesiredOrder.NONE);
    PartialPlan right = planTree(join.right(), List.of(), List.of(), DesiredOrder.NONE);
    return new PartialPlan(
        new FullJoin(
            left.operator(),
            keys.createInput(right.operator()),
            BoundAnd.combine(keys.getOtherConditions())),
        join.getColumns(),
        pendingConjuncts,
        Presort.NONE,
        left.estimate()
            .addRuns(1, right.estimate())
            .withRowCount(left.estimate().rowCount() + right.estimate().rowCount()));
  }

  private PartialPlan joinRemainingUnits(
      PartialPlan left, List<JoinUnit> units, List<BoundExpression> implied, DesiredOrder order) {
    if (units.isEmpty()) {
      return left;
    }
    List<JoinUnit> candidates =
        units.stream().filter(unit -> isJoinable(unit, left.columns())).toList();
    Map.Entry<JoinUnit, PartialPlan> next =
        chooseCheapest(
            context.canCompareJoinOrders() ? candidates : selectConnectedUnits(left, candidates),
            unit -> Map.entry(unit, joinUnit(left, unit, implied, order)),
            // Each row of this join is an input of the next one.
            candidate ->
                candidate.getValue().estimate().getTotalCost()
                    + candidate.getValue().estimate().rowCount());
    return joinRemainingUnits(next.getValue(), removeUnit(units, next.getKey()), implied, order);
  }

  /** Returns the units whose join with {@code left} has a condition, or all if none has one. */
  private List<JoinUnit> selectConnectedUnits(PartialPlan left, List<JoinUnit> units) {
    var connectedColumns = new BitSet();
    for (BoundExpression conjunct : left.pendingConjuncts()) {
      BitSet columns = context.getSlots().collectColumns(List.of(conjunct));
      if (columns.intersects(left.columns())) {
        connectedColumns.or(columns);
      }
    }
    List<JoinUnit> connected =
        units.stream()
            .filter(
                unit ->
                    unit.outerConditions != null
                        || connectedColumns.intersects(unit.tree.getColumns()))
            .toList();
    return connected.isEmpty() ? units : connected;
  }

  private PartialPlan joinUnit(
      PartialPlan left, JoinUnit unit, List<BoundExpression> implied, DesiredOrder order) {
    BitSet columns = combineColumns(left.columns(), unit.tree);
    boolean inner = unit.outerConditions == null;
    List<BoundExpression> conditions =
        unit.outerConditions == null
            ? selectConjuncts(left.pendingConjuncts(), columns)
            : unit.outerConditions;
    boolean keepsOrder = !inner || left.presort().scope() == RunLimit.Scope.INPUT;
    boolean limitsRuns =
        !keepsOrder
            && order.allowsRunLimits()
            && context.isEnabled(OptimizerOptions.Rewrite.RUN_LIMITS);
    JoinMethodChooser.Method method =
        new JoinMethodChooser(context, this, left, unit.tree, conditions)
            .chooseMethod(
                inner ? implied : List.of(),
                limitsRuns ? order : DesiredOrder.NONE,
                order.limited() && (order.keys().isEmpty() || left.presort().isComplete()));
    Estimate estimate = method.estimate();
    PartialPlan joined =
        applyFilters(
            new PartialPlan(
                new Join(
                    inner ? Join.Type.INNER : Join.Type.LEFT,
                    left.operator(),
                    method.input(),
                    BoundAnd.combine(method.conditions())),
                columns,
                inner
                    ? Conjuncts.removeAll(left.pendingConjuncts(), conditions)
                    : left.pendingConjuncts(),
                keepsOrder ? left.presort() : method.runOrder(),
                inner
                    ? estimate
                    : estimate.withRowCount(
                        Math.max(estimate.rowCount(), left.estimate().rowCount()))));
    return keepsOrder ? joined : joined.limitRuns(RunLimit.Scope.RANGE);
  }

  private PartialPlan applyFilters(PartialPlan plan) {
    List<BoundExpression> filters = selectConjuncts(plan.pendingConjuncts(), plan.columns());
    Estimate estimate = context.estimateFilters(plan.estimate(), filters);
    Operator filtered =
        Filter.of(context.recordEstimate(plan.operator(), plan.estimate()), filters);
    return new PartialPlan(
        context.recordEstimate(filtered, estimate),
        plan.columns(),
        Conjuncts.removeAll(plan.pendingConjuncts(), filters),
        plan.presort(),
        estimate);
  }

  /**
   * Returns the conjuncts that can be applied to {@code columns}. A volatile one comes last of all.
   */
  List<BoundExpression> selectConjuncts(List<BoundExpression> conjuncts, BitSet columns) {
    return conjuncts.stream()
        .filter(
            conjunct ->
                context.getSlots().readsOnly(conjunct, columns)
                    && !context.getSlots().isVolatile(conjunct))
        .toList();
  }

  private static BitSet combineColumns(BitSet leftColumns, JoinTree right) {
    BitSet columns = right.getColumns();
    columns.or(leftColumns);
    return columns;
  }

  private static SqlException createLateralError() {
    return SqlException.createUnsupported("a lateral reference out of a nested outer join");
  }
}
