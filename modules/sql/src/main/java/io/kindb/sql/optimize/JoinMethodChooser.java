package io.kindb.sql.optimize;

import io.kindb.sql.execution.Effects;
import io.kindb.sql.execution.HashInput;
import io.kindb.sql.execution.IndexScan;
import io.kindb.sql.execution.Join;
import io.kindb.sql.execution.KeyLookup;
import io.kindb.sql.execution.LateralInput;
import io.kindb.sql.execution.LookupInput;
import io.kindb.sql.execution.Project;
import io.kindb.sql.execution.RunLimit;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundComparison;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.ComparisonOperator;
import io.kindb.sql.logical.Conjuncts;
import io.kindb.sql.logical.DerivedTableRewriter;
import io.kindb.sql.logical.DesiredOrder;
import io.kindb.sql.logical.JoinTree;
import io.kindb.sql.logical.SlotTable;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses how a join finds the rows of {@code right} for those of {@code left}. */
record JoinMethodChooser(
    OptimizerContext context,
    JoinPlanner planner,
    PartialPlan left,
    JoinTree right,
    List<BoundExpression> conditions) {
  /** A lookup that reads less of its table is always chosen, since it holds no rows. */
  private static final double MAX_LOOKUP_FRACTION = 0.02;

  /** A table of this size fits the cache of a join by primary key. */
  private static final double MAX_CACHED_ROW_COUNT = 20_000;

  private static final double HASHED_ROW_COST = 3;

  /**
   * Beyond this size a hash table may exceed the statement's memory, and each row costs far more.
   */
  private static final double MAX_HASHED_ROW_COUNT = 10_000;

  private static final double EXCESS_ROW_COST = 1000;

  /** Postpones a join without keys until no other is left. */
  private static final double CROSS_JOIN_ROW_COST = 10;

  /**
   * One way to join.
   *
   * @param conditions those that remain to be tested on each candidate
   * @param runOrder the order of the candidates of each left row
   * @param estimate that of the join with both its inputs
   */
  record Method(
      Join.Input input, List<BoundExpression> conditions, Presort runOrder, Estimate estimate) {}

  /**
   * {@code implied} conditions hold for all needed rows, and need not be tested. With {@code
   * endsEarly}, a LIMIT probably needs only the first left rows.
   */
  Method chooseMethod(List<BoundExpression> implied, DesiredOrder runOrder, boolean endsEarly) {
    context.countJoinStep(
        Conjuncts.concat(Conjuncts.concat(conditions, implied), left.pendingConjuncts()));
    if (right instanceof JoinTree.Derived derived && !derived.arguments().isEmpty()) {
      return planLateral(derived);
    }
    Method lookup = null;
    if (right instanceof JoinTree.Stored table) {
      List<BoundExpression> known = Conjuncts.concat(conditions, implied);
      var chooser =
          new AccessPathChooser(context, table, planner.getColumnCount(), /* isLookup= */ true);
      var restrictions = new Restrictions(context, table, known, left.columns());
      AccessPathChooser.Choice choice = chooser.choosePath(restrictions, runOrder);
      if (!choice
          .path()
          .equals(
              chooser
                  .choosePath(new Restrictions(context, table, known, new BitSet()), runOrder)
                  .path())) {
        var selectivity = new Selectivity(context, table.source().table());
        lookup = planLookup(choice, restrictions, selectivity);
        if (choice.estimate().rowCount() <= MAX_LOOKUP_FRACTION * selectivity.getRowCount()) {
          return lookup;
        }
      }
    }
    List<BoundExpression> filters = planner.selectConjuncts(conditions, right.getColumns());
    var keys =
        new HashJoinKeys(context, left.columns(), right, Conjuncts.removeAll(conditions, filters));
    PartialPlan allRows = planner.planTree(right, filters, implied, DesiredOrder.NONE);
    Method hash = planHash(keys, allRows);
    Method other =
        right instanceof JoinTree.Stored ? lookup : planParameterized(keys, filters, allRows);
    // A hash table is built whole, however few rows probe it.
    double probedFraction =
        endsEarly ? Math.min(1, NodeEstimator.LIMIT_ROW_COUNT / left.estimate().rowCount()) : 1;
    return other != null && computeJoinCost(other) * probedFraction < computeJoinCost(hash)
        ? other
        : hash;
  }

  private double computeJoinCost(Method method) {
    return method.estimate.getTotalCost() - left.estimate().getTotalCost();
  }

  private Method planLateral(JoinTree.Derived derived) {
    List<BoundExpression> filters =
        new DerivedTableRewriter(context.getSlots(), derived).selectConjuncts(conditions);
    Optimizer.EstimatedPlan rows = planner.planDerived(derived, filters);
    return createMethod(
        new LateralInput(rows.operator(), derived.arguments(), derived.range(), derived.effects()),
        Conjuncts.removeAll(conditions, filters),
        repeatForLeftRows(rows.estimate().addCost(Estimate.FRAME_COST)));
  }

  private Method planLookup(
      AccessPathChooser.Choice choice, Restrictions restrictions, Selectivity selectivity) {
    List<BoundExpression> filters = Conjuncts.removeAll(conditions, choice.appliedConjuncts());
    Estimate candidates = repeatForLeftRows(choice.estimate());
    if (choice.path() instanceof KeyLookup && selectivity.getRowCount() <= MAX_CACHED_ROW_COUNT) {
      double cacheHitCount = Math.max(0, left.estimate().rowCount() - selectivity.getRowCount());
      candidates = candidates.addCost(cacheHitCount * (Estimate.ROW_COST - Estimate.KEY_COST));
    }
    boolean hasRuns =
        choice.path() instanceof IndexScan scan
            && !scan.hasUniquePrefix()
            && choice.order().presort().scope() == RunLimit.Scope.INPUT;
    return new Method(
        new LookupInput(context.recordEstimate(choice.path(), choice.estimate()), right.range()),
        filters,
        hasRuns
            ? new Presort(RunLimit.Scope.RANGE, choice.order().presort().tieOrder())
            : Presort.NONE,
        context
            .addSubqueryCosts(candidates, filters)
            .withRowCount(
                candidates.rowCount() * selectivity.estimateFilters(restrictions, filters)));
  }

  private Method planHash(HashJoinKeys keys, PartialPlan build) {
    HashInput input = keys.createInput(build.operator());
    double buildRowCount = build.estimate().rowCount();
    boolean isCrossJoin = input.leftKeys().isEmpty();
    double rowCount = left.estimate().rowCount() * (isCrossJoin ? buildRowCount : 1);
    return createMethod(
        input,
        keys.getOtherConditions(),
        left.estimate()
            .addRuns(1, build.estimate())
            .addCost(
                HASHED_ROW_COST * buildRowCount
                    + EXCESS_ROW_COST * Math.max(0, buildRowCount - MAX_HASHED_ROW_COUNT)
                    + rowCount
                        * (isCrossJoin && buildRowCount > 1
                            ? CROSS_JOIN_ROW_COST
                            : Estimate.ROW_COST))
            .withRowCount(rowCount));
  }

  /**
   * Runs a derived table or a nested join for each left row, with the join keys as its arguments.
   * Returns null if that is not allowed, or if no index uses them.
   */
  private @Nullable Method planParameterized(
      HashJoinKeys keys, List<BoundExpression> filters, PartialPlan allRows) {
    SlotTable slots = context.getSlots();
    HashInput hashed = keys.createInput(allRows.operator());
    if (!context.isEnabled(OptimizerOptions.Rewrite.PARAMETERIZED_JOINS)
        || !context.canTryAlternative()
        || hashed.leftKeys().isEmpty()
        || !right.isSelfContained(slots)
        || Conjuncts.concat(filters, hashed.rightKeys()).stream()
            .anyMatch(value -> slots.readsArgument(value) || slots.hasEffects(value))) {
      return null;
    }
    var conjuncts = new ArrayList<>(filters);
    for (int index = 0; index < hashed.leftKeys().size(); index++) {
      conjuncts.add(
          new BoundComparison(
              ComparisonOperator.EQUAL,
              hashed.rightKeys().get(index),
              slots.addArgument(index, hashed.leftKeys().get(index))));
    }
    PartialPlan probe = planner.planTree(right, conjuncts, List.of(), DesiredOrder.NONE);
    if (!probe.estimate().isProbeOf(allRows.estimate())) {
      return null;
    }
    List<BoundExpression> columns =
        right.getColumns().stream()
            .<BoundExpression>mapToObj(index -> new BoundColumn(index, SqlType.ANY, -1))
            .toList();
    return createMethod(
        new LateralInput(
            new Project(probe.operator(), columns), hashed.leftKeys(), right.range(), Effects.NONE),
        keys.getOtherConditions(),
        repeatForLeftRows(probe.estimate().addCost(Estimate.FRAME_COST)));
  }

  private Estimate repeatForLeftRows(Estimate run) {
    double leftRowCount = left.estimate().rowCount();
    return left.estimate().addRuns(leftRowCount, run).withRowCount(leftRowCount * run.rowCount());
  }

  private Method createMethod(
      Join.Input input, List<BoundExpression> filters, Estimate candidates) {
    return new Method(input, filters, Presort.NONE, context.estimateFilters(candidates, filters));
  }
}
