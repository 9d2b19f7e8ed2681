package io.kindb.sql.logical;

import io.kindb.catalog.SqlException;
import io.kindb.sql.expression.BoundAnd;
import io.kindb.sql.expression.BoundArrayComparison;
import io.kindb.sql.expression.BoundCall;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundComparison;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundInList;
import io.kindb.sql.expression.BoundNullTest;
import io.kindb.sql.expression.BoundOr;
import io.kindb.sql.expression.ComparisonOperator;
import io.kindb.sql.expression.ImmutableExpressions;
import io.kindb.sql.type.TypeKind;
import io.kindb.sql.type.ValueOrder;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The conjuncts that every row of a statement satisfies, and what follows from them. */
public record Premises(List<BoundExpression> conjuncts) {
  /** Equal values of these kinds are identical, so one can stand for another in any expression. */
  private static final Set<TypeKind> SUBSTITUTABLE_KINDS =
      EnumSet.of(
          TypeKind.BOOLEAN,
          TypeKind.SMALLINT,
          TypeKind.INTEGER,
          TypeKind.BIGINT,
          TypeKind.TEXT,
          TypeKind.VARCHAR,
          TypeKind.ENUM,
          TypeKind.UUID,
          TypeKind.DATE);

  /** Returns whether the immutable {@code predicate} is provably true for those rows. */
  public boolean implies(BoundExpression predicate) {
    return predicate.equals(BoundConstant.TRUE)
        || implies(
            conjuncts.stream().map(Premises::removeTextCasts).toList(), removeTextCasts(predicate));
  }

  /** PostgreSQL's dumps cast each {@code varchar} column to {@code text}, and queries do not. */
  private static BoundExpression removeTextCasts(BoundExpression expression) {
    return expression.rewrite(
        node -> Predicates.removeTextCast(node) instanceof BoundColumn column ? column : null);
  }

  private static boolean implies(List<BoundExpression> premises, BoundExpression predicate) {
    return BoundAnd.splitConjuncts(predicate).stream()
        .allMatch(
            goal ->
                premises.stream().anyMatch(premise -> implies(premise, goal))
                    || (goal instanceof BoundOr(List<BoundExpression> branches)
                        && branches.stream().anyMatch(branch -> implies(premises, branch))));
  }

  private static boolean implies(BoundExpression premise, BoundExpression goal) {
    if (premise.equals(goal)
        || (goal instanceof BoundNullTest(var operand, boolean negated)
            && negated
            && rejectsNull(premise, operand))) {
      return true;
    }
    return switch (premise) {
      case BoundOr(List<BoundExpression> branches) ->
          branches.stream().allMatch(branch -> implies(BoundAnd.splitConjuncts(branch), goal));
      case BoundComparison(var operator, BoundConstant left, var right)
          when !(right instanceof BoundConstant) ->
          implies(
              new BoundComparison(operator.swapOperands(), /* left= */ right, /* right= */ left),
              goal);
      case BoundComparison(var operator, var left, BoundConstant right)
          when operator == ComparisonOperator.EQUAL ->
          holdsForValue(goal, left, right.value());
      case BoundComparison comparison ->
          goal instanceof BoundComparison wider && isNarrowerRange(comparison, wider);
      case BoundInList(var operand, var candidates, _) ->
          candidates.stream()
              .allMatch(
                  candidate ->
                      candidate instanceof BoundConstant constant
                          && holdsForValue(goal, operand, constant.value()));
      case BoundNullTest(var operand, boolean negated) ->
          !negated && holdsForValue(goal, operand, null);
      case BoundCall call when call.function().signature().name().equals("NOT") ->
          holdsForValue(goal, call.operands().getFirst(), false);
      default -> holdsForValue(goal, premise, true);
    };
  }

  private static boolean rejectsNull(BoundExpression premise, BoundExpression operand) {
    return switch (premise) {
      case BoundComparison comparison -> comparison.operands().contains(operand);
      case BoundInList(var subject, _, _) -> subject.equals(operand);
      case BoundArrayComparison(_, boolean requiresAll, var subject, _) ->
          !requiresAll && subject.equals(operand);
      default -> false;
    };
  }

  private static boolean holdsForValue(
      BoundExpression goal, BoundExpression operand, @Nullable Object value) {
    BoundExpression substituted =
        goal.rewrite(
            node -> node.equals(operand) ? new BoundConstant(value, operand.type()) : null);
    if ((value != null && !SUBSTITUTABLE_KINDS.contains(operand.type().getKind()))
        || substituted.containsMatch(BoundColumn.class::isInstance)) {
      return false;
    }
    try {
      return Boolean.TRUE.equals(ImmutableExpressions.evaluate(substituted, new Object[0]));
    } catch (SqlException _) {
      return false;
    }
  }

  /**
   * Returns whether both bound one operand from the same side, and {@code premise} does so at least
   * as tightly.
   */
  private static boolean isNarrowerRange(BoundComparison premise, BoundComparison goal) {
    int side = premise.operator().acceptsOrder(1) ? 1 : -1;
    if (premise.operator().acceptsOrder(-side)
        || !premise.operator().acceptsOrder(side)
        || !goal.operator().acceptsOrder(side)
        || !premise.left().equals(goal.left())
        || !(premise.right() instanceof BoundConstant bound && bound.value() != null)
        || !(goal.right() instanceof BoundConstant limit && limit.value() != null)) {
      return false;
    }
    int order = side * ValueOrder.compare(premise.left().type(), bound.value(), limit.value());
    return order > 0
        || (order == 0 && (goal.operator().acceptsOrder(0) || !premise.operator().acceptsOrder(0)));
  }
}
