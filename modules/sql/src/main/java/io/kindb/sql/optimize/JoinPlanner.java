package io.kindb.sql.optimize;

import io.kindb.catalog.SqlException;
import io.kindb.sql.ast.FromItem;
import io.kindb.sql.execution.ColumnRange;
import io.kindb.sql.execution.Filter;
import io.kindb.sql.execution.FullJoin;
import io.kindb.sql.execution.HashInput;
import io.kindb.sql.execution.IndexScan;
import io.kindb.sql.execution.Join;
import io.kindb.sql.execution.LateralInput;
import io.kindb.sql.execution.LookupInput;
import io.kindb.sql.execution.OneTimeFilter;
import io.kindb.sql.execution.Operator;
import io.kindb.sql.execution.ProjectedScan;
import io.kindb.sql.execution.Values;
import io.kindb.sql.execution.Widen;
import io.kindb.sql.expression.BoundAnd;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.logical.Conjuncts;
import io.kindb.sql.logical.DerivedTableRewriter;
import io.kindb.sql.logical.DesiredOrder;
import io.kindb.sql.logical.JoinTree;
import io.kindb.sql.logical.LogicalPlan.JoinBlock;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Orders the joins of a FROM clause, and applies each conjunct as early as its columns allow.
 *
 * <p>Inner joins, and the left sides of left joins, are flattened into units. A left join commutes
 * with the joins around it once the columns of its condition are present, so its right side is a
 * unit too. The plan is left-deep: from each promising first unit, the cheapest next one is added
 * until none is left, and the cheapest of those plans wins.
 */
final class JoinPlanner {
  /** With more units than this, only the cheapest first unit is tried. */
  private static final int MAX_COMPARED_UNIT_COUNT = 10;

  private static final double DERIVED_ROWS = 50;
  private static final double FILTER_SELECTIVITY = 0.5;
  private static final double HASH_BUILD_COST_FACTOR = 1000;

  /**
   * A plan for some of the units.
   *
   * @param ordered true if the rows arrive in the desired order
   */
  record Partial(
      Operator operator,
      BitSet columns,
      List<BoundExpression> pendingConjuncts,
      boolean ordered,
      double rowCount,
      double cost) {}

  /** {@code outerConditions} is null unless the unit is the right side of a left join. */
  private record JoinUnit(JoinTree tree, @Nullable List<BoundExpression> outerConditions) {}

  private record JoinStep(
      Join.Input input,
      List<BoundExpression> conditions,
      double rowsPerLeftRow,
      double setupCost) {}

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

  /** Plans the rows of {@code tree} that satisfy all of {@code conjuncts}. */
  Partial planTree(JoinTree tree, List<BoundExpression> conjuncts, DesiredOrder order) {
    var units = new ArrayList<JoinUnit>();
    var allConjuncts = new ArrayList<BoundExpression>();
    flattenTree(tree, units, allConjuncts);
    allConjuncts.addAll(conjuncts);
    List<BoundExpression> outerConjuncts =
        allConjuncts.stream().filter(context.getSlots()::readsOnlyOuterColumns).toList();
    Partial best =
        units.stream()
            .filter(unit -> unit.outerConditions == null && isJoinable(unit, new BitSet()))
            .map(unit -> Map.entry(unit, planFirstUnit(unit.tree, allConjuncts, order)))
            .sorted(Comparator.comparingDouble(first -> first.getValue().cost))
            .limit(units.size() <= MAX_COMPARED_UNIT_COUNT ? MAX_COMPARED_UNIT_COUNT : 1)
            .map(first -> joinRemainingUnits(first.getValue(), removeUnit(units, first.getKey())))
            .min(Comparator.comparingDouble(Partial::cost))
            .orElseThrow(JoinPlanner::createLateralError);
    Operator operator = Filter.of(best.operator, best.pendingConjuncts);
    return new Partial(
        outerConjuncts.isEmpty()
            ? operator
            : new OneTimeFilter(operator, BoundAnd.combine(outerConjuncts)),
        best.columns,
        List.of(),
        best.ordered,
        best.rowCount,
        best.cost);
  }

  private static void flattenTree(
      JoinTree tree, List<JoinUnit> units, List<BoundExpression> conjuncts) {
    if (!(tree instanceof JoinTree.Joined join) || join.type() == FromItem.Join.Type.FULL) {
      units.add(new JoinUnit(tree, null));
    } else if (join.type() == FromItem.Join.Type.INNER) {
      flattenTree(join.left(), units, conjuncts);
      flattenTree(join.right(), units, conjuncts);
      conjuncts.addAll(join.conditions());
    } else {
      flattenTree(join.left(), units, conjuncts);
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

  private Partial planFirstUnit(
      JoinTree tree, List<BoundExpression> conjuncts, DesiredOrder order) {
    Partial source =
        switch (tree) {
          case JoinTree.Stored table -> {
            AccessPathChooser.Choice choice = choosePath(table, conjuncts, new BitSet(), order);
            yield new Partial(
                Widen.of(projectScan(table, conjuncts, choice), tree.range(), columnCount),
                tree.getColumns(),
                Conjuncts.removeAll(conjuncts, choice.appliedConjuncts()),
                choice.ordered()
                    && order.keys().stream()
                        .allMatch(key -> tree.range().contains(key.columnIndex())),
                choice.rowCount(),
                choice.cost());
          }
          case JoinTree.Derived derived -> {
            List<BoundExpression> filters =
                new DerivedTableRewriter(context.getSlots(), derived).selectConjuncts(conjuncts);
            yield new Partial(
                openDerived(derived, optimizer.planDerived(derived, filters, readColumns)),
                tree.getColumns(),
                Conjuncts.removeAll(conjuncts, filters),
                false,
                filters.isEmpty() ? DERIVED_ROWS : DERIVED_ROWS * FILTER_SELECTIVITY,
                DERIVED_ROWS);
          }
          case JoinTree.Joined join ->
              new Partial(
                  planFullJoin(join),
                  tree.getColumns(),
                  conjuncts,
                  false,
                  AccessPathChooser.TABLE_ROWS,
                  AccessPathChooser.TABLE_ROWS);
        };
    return applyFilters(source);
  }

  /** An unordered scan of the rows themselves has the partitions drop what is not needed. */
  private Operator projectScan(
      JoinTree.Stored table, List<BoundExpression> conjuncts, AccessPathChooser.Choice choice) {
    if (!(choice.path() instanceof IndexScan scan)
        || scan.index() != null
        || choice.ordered()
        || table.source().includesHandle()) {
      return choice.path();
    }
    return new ProjectedScan(
        scan,
        readColumns.get(table.range().start(), table.range().end()).stream().toArray(),
        new Restrictions(context, table, conjuncts, new BitSet())
            .listComparisons(choice.appliedConjuncts()));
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
        new LateralInput(rows, derived.arguments(), derived.range(), derived.hasCalls()),
        BoundConstant.TRUE);
  }

  private AccessPathChooser.Choice choosePath(
      JoinTree.Stored table,
      List<BoundExpression> conjuncts,
      BitSet leftColumns,
      DesiredOrder order) {
    return new AccessPathChooser(
            context, table, new Restrictions(context, table, conjuncts, leftColumns), order)
        .choosePath();
  }

  private Operator planFullJoin(JoinTree.Joined join) {
    var keys = new HashJoinKeys(context, join.left().getColumns(), join.right(), join.conditions());
    return new FullJoin(
        planTree(join.left(), List.of(), DesiredOrder.NONE).operator,
        join.left().range(),
        keys.createInput(planTree(join.right(), List.of(), DesiredOrder.NONE).operator),
        BoundAnd.combine(keys.getOtherConditions()));
  }

  private Partial joinRemainingUnits(Partial left, List<JoinUnit> units) {
    if (units.isEmpty()) {
      return left;
    }
    Map.Entry<JoinUnit, Partial> next =
        units.stream()
            .filter(unit -> isJoinable(unit, left.columns))
            .map(unit -> Map.entry(unit, joinUnit(left, unit)))
            .min(Comparator.comparingDouble(candidate -> candidate.getValue().cost))
            .orElseThrow(JoinPlanner::createLateralError);
    return joinRemainingUnits(next.getValue(), removeUnit(units, next.getKey()));
  }

  private Partial joinUnit(Partial left, JoinUnit unit) {
    BitSet columns = combineColumns(left.columns, unit.tree);
    boolean inner = unit.outerConditions == null;
    List<BoundExpression> conditions =
        unit.outerConditions == null
            ? selectConjuncts(left.pendingConjuncts, columns)
            : unit.outerConditions;
    JoinStep step = planStep(left.columns, unit.tree, conditions);
    double rowCount = left.rowCount * Math.max(1, step.rowsPerLeftRow);
    return applyFilters(
        new Partial(
            new Join(
                inner ? Join.Type.INNER : Join.Type.LEFT,
                left.operator,
                step.input,
                BoundAnd.combine(step.conditions)),
            columns,
            inner ? Conjuncts.removeAll(left.pendingConjuncts, conditions) : left.pendingConjuncts,
            left.ordered,
            rowCount,
            left.cost + step.setupCost + rowCount));
  }

  private JoinStep planStep(BitSet leftColumns, JoinTree right, List<BoundExpression> conditions) {
    context.countJoinStep();
    if (right instanceof JoinTree.Derived derived && !derived.arguments().isEmpty()) {

      List<BoundExpression> filters =
          new DerivedTableRewriter(context.getSlots(), derived).selectConjuncts(conditions);
      return new JoinStep(
          new LateralInput(
              optimizer.planDerived(derived, filters, readColumns),
              derived.arguments(),
              derived.range(),
              derived.hasCalls()),
          Conjuncts.removeAll(conditions, filters),
          DERIVED_ROWS,
          0);
    }
    if (right instanceof JoinTree.Stored table) {
      AccessPathChooser.Choice choice =
          choosePath(table, conditions, leftColumns, DesiredOrder.NONE);
      boolean selective = choice.rowCount() < AccessPathChooser.TABLE_ROWS / 100;
      if (selective
          && !choice
              .path()
              .equals(choosePath(table, conditions, new BitSet(), DesiredOrder.NONE).path())) {
        return new JoinStep(
            new LookupInput(choice.path(), table.range()),
            Conjuncts.removeAll(conditions, choice.appliedConjuncts()),
            choice.rowCount(),
            0);
      }
    }
    return planHashStep(leftColumns, right, conditions);
  }

  private JoinStep planHashStep(
      BitSet leftColumns, JoinTree right, List<BoundExpression> conditions) {
    List<BoundExpression> rightFilters = selectConjuncts(conditions, right.getColumns());
    Partial build = planTree(right, rightFilters, DesiredOrder.NONE);
    var keys =
        new HashJoinKeys(
            context, leftColumns, right, Conjuncts.removeAll(conditions, rightFilters));
    HashInput input = keys.createInput(build.operator);
    double rowsPerLeftRow = input.leftKeys().isEmpty() ? build.rowCount : 1;
    return new JoinStep(
        input, keys.getOtherConditions(), rowsPerLeftRow, HASH_BUILD_COST_FACTOR * build.rowCount);
  }

  private Partial applyFilters(Partial plan) {
    List<BoundExpression> filters = selectConjuncts(plan.pendingConjuncts, plan.columns);
    return new Partial(
        Filter.of(plan.operator, filters),
        plan.columns,
        Conjuncts.removeAll(plan.pendingConjuncts, filters),
        plan.ordered,
        filters.isEmpty() ? plan.rowCount : plan.rowCount * FILTER_SELECTIVITY,
        plan.cost);
  }

  /**
   * Returns the conjuncts that can be applied to {@code columns}. A volatile one comes last of all.
   */
  private List<BoundExpression> selectConjuncts(List<BoundExpression> conjuncts, BitSet columns) {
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
