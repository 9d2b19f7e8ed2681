package io.kindb.sql.optimize;

import io.kindb.sql.execution.SemiJoinSwitch;
import io.kindb.sql.execution.Subquery;
import io.kindb.sql.expression.BoundAnd;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.logical.ConditionSimplifier;
import io.kindb.sql.logical.JoinTree;
import io.kindb.sql.logical.LogicalPlan.JoinBlock;
import io.kindb.sql.logical.OuterJoinReducer;
import io.kindb.sql.logical.Predicates;
import io.kindb.sql.logical.SemiJoinRewriter;
import io.kindb.sql.logical.SlotTable;
import java.util.List;

/**
 * Plans one {@link JoinBlock}, and gives each of its semi-joins the form that makes it cheapest.
 */
record BlockPlanner(OptimizerContext context, Optimizer optimizer, SemiJoinRewriter semiJoins) {
  private static final int MAX_SEMI_JOIN_COUNT = 16;

  /** A larger set is likely to be abandoned by its {@link SemiJoinSwitch}. */
  private static final double MAX_SET_SIZE = 100_000;

  PartialPlan planBlock(JoinBlock written) {
    JoinBlock original = reduceOuterJoins(simplifyConditions(written));
    PartialPlan originalPlan = planJoins(original);
    SlotTable slots = context.getSlots();
    if (slots.listSubplans().isEmpty()
        || !context.isEnabled(OptimizerOptions.Rewrite.SEMI_JOINS)
        || !original.tree().hasOnlyRepeatableTables()
        || original.conjuncts().stream().anyMatch(slots::hasEffects)) {
      return originalPlan;
    }
    JoinBlock best = original;
    PartialPlan bestPlan = originalPlan;
    for (BoundExpression condition :
        SemiJoinRewriter.findConditions(original.conjuncts())
            .distinct()
            .limit(MAX_SEMI_JOIN_COUNT)
            .toList()) {
      for (BoundExpression form : semiJoins.listOtherForms(condition, original)) {
        context.recordComparison();
        if (context.canTryAlternative() && isPromising(condition, form)) {
          JoinBlock block =
              reduceOuterJoins(
                  best.withConjuncts(
                      BoundAnd.splitConjuncts(
                          SemiJoinRewriter.replaceCondition(
                              BoundAnd.combine(best.conjuncts()), condition, form))));
          PartialPlan plan = planJoins(block);
          if (plan.computeCost(block.order()) < bestPlan.computeCost(block.order())) {
            best = block;
            bestPlan = plan;
          }
        }
      }
    }
    List<Subquery> originalSets = listSets(original);
    List<Subquery> newSets =
        listSets(best).stream().filter(set -> !originalSets.contains(set)).toList();
    return newSets.isEmpty()
        ? bestPlan
        : bestPlan.withOperator(
            new SemiJoinSwitch(newSets, bestPlan.operator(), originalPlan.operator()),
            originalPlan.presort().isComplete() ? bestPlan.presort() : Presort.NONE);
  }

  private boolean isPromising(BoundExpression condition, BoundExpression form) {
    Subquery query = semiJoins.getSubquery(form);
    Estimate estimate = context.estimateSubquery(query);
    Subquery written = semiJoins.getSubquery(condition);
    // An abandoned set costs less than one scan, and a run without an index scans for each row.
    // The set of a NOT EXISTS supplies no keys, so it only replaces such scans.
    return query.kind() == Subquery.Kind.SET
        ? (estimate.rowCount() <= MAX_SET_SIZE && Predicates.findNegated(condition) == null)
            || !context.estimateSubquery(written).isProbeOf(estimate)
        : estimate.isProbeOf(context.estimateSubquery(written));
  }

  private List<Subquery> listSets(JoinBlock block) {
    return block.conjuncts().stream()
        .flatMap(context.getSlots()::findSubqueries)
        .filter(query -> query.kind() == Subquery.Kind.SET)
        .distinct()
        .toList();
  }

  private JoinBlock simplifyConditions(JoinBlock block) {
    var simplifier = new ConditionSimplifier(context.getSlots(), context.getGuards());
    return context.isEnabled(OptimizerOptions.Rewrite.SIMPLIFIED_CONDITIONS)
        ? new JoinBlock(
            simplifier.simplifyJoinConditions(block.tree()),
            simplifier.simplifyConjuncts(block.conjuncts()),
            block.readColumns(),
            block.order())
        : block;
  }

  private JoinBlock reduceOuterJoins(JoinBlock block) {
    if (!(block.tree() instanceof JoinTree.Joined)) {
      return block;
    }
    JoinTree tree =
        context.isEnabled(OptimizerOptions.Rewrite.OUTER_JOIN_REDUCTION)
            ? new OuterJoinReducer(new Predicates(context.getSlots()))
                .reduceJoins(block.tree(), block.conjuncts())
            : block.tree();
    return new JoinBlock(tree, block.conjuncts(), block.readColumns(), block.order())
        .hoistConditions();
  }

  private PartialPlan planJoins(JoinBlock block) {
    return new JoinPlanner(context, optimizer, block)
        .planTree(block.tree(), block.conjuncts(), List.of(), block.order());
  }
}
