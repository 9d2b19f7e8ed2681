package io.kindb.sql.logical;

import io.kindb.sql.expression.BoundAnd;
import io.kindb.sql.expression.BoundCase;
import io.kindb.sql.expression.BoundCoalesce;
import io.kindb.sql.expression.BoundComparison;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundInList;
import io.kindb.sql.expression.BoundNullTest;
import io.kindb.sql.expression.BoundOr;
import io.kindb.sql.expression.ComparisonOperator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the conditions of WHERE and ON into the forms that an index can apply. A result is true
 * for the same rows, but may be false where the original is NULL.
 */
public record ConditionSimplifier(SlotTable slots, Guards guards) {
  /** A conjunct with an effect keeps its form, so that it makes the same calls. */
  public List<BoundExpression> simplifyConjuncts(List<BoundExpression> conjuncts) {
    return conjuncts.stream()
        .map(
            conjunct ->
                slots.isVolatile(conjunct) || slots.hasEffects(conjunct)
                    ? conjunct
                    : simplifyCondition(conjunct))
        .flatMap(conjunct -> BoundAnd.splitConjuncts(conjunct).stream())
        .filter(conjunct -> !conjunct.equals(BoundConstant.TRUE))
        .toList();
  }

  public JoinTree simplifyJoinConditions(JoinTree tree) {
    return tree instanceof JoinTree.Joined join
        ? new JoinTree.Joined(
            join.type(),
            simplifyJoinConditions(join.left()),
            simplifyJoinConditions(join.right()),
            simplifyConjuncts(join.conditions()))
        : tree;
  }

  private BoundExpression simplifyCondition(BoundExpression condition) {
    if (Guards.readsOnlyParameters(condition)) {
      return switch (guards.getOutcome(condition)) {
        case TRUE -> BoundConstant.TRUE;
        case NOT_TRUE -> BoundConstant.FALSE;
        case UNKNOWN -> condition;
      };
    }
    BoundExpression negated = Predicates.findNegated(condition);
    BoundExpression complement = negated == null ? null : findComplement(negated);
    if (complement != null) {
      return simplifyCondition(complement);
    }
    return switch (condition) {
      case BoundAnd(var operands) -> simplifyConjunction(operands);
      case BoundOr(var operands) -> simplifyDisjunction(operands);
      default -> {
        BoundExpression selected = selectBranch(condition);
        yield selected != null ? simplifyCondition(selected) : selectBranches(condition);
      }
    };
  }

  private BoundExpression simplifyConjunction(List<BoundExpression> operands) {
    List<BoundExpression> conjuncts = simplifyConjuncts(operands);
    if (conjuncts.contains(BoundConstant.FALSE)) {
      return BoundConstant.FALSE;
    }
    return conjuncts.isEmpty() ? BoundConstant.TRUE : BoundAnd.combine(conjuncts);
  }

  private BoundExpression simplifyDisjunction(List<BoundExpression> operands) {
    var branches = new ArrayList<BoundExpression>();
    for (BoundExpression operand : operands) {
      BoundExpression branch = simplifyCondition(operand);
      if (branch instanceof BoundOr(var nested)) {
        branches.addAll(nested);
      } else if (!branch.equals(BoundConstant.FALSE)) {
        branches.add(branch);
      }
    }
    if (branches.contains(BoundConstant.TRUE)) {
      return BoundConstant.TRUE;
    }
    if (branches.size() < 2) {
      return branches.isEmpty() ? BoundConstant.FALSE : branches.getFirst();
    }
    BoundExpression list = findEqualList(branches);
    return list != null ? list : new BoundOr(List.copyOf(branches));
  }

  /** Converts {@code a = $1 OR a = $2} to {@code a IN ($1, $2)}, or returns null. */
  private static @Nullable BoundExpression findEqualList(List<BoundExpression> branches) {
    BoundExpression operand = null;
    var values = new ArrayList<BoundExpression>();
    for (BoundExpression branch : branches) {
      if (!(branch instanceof BoundComparison(var operator, var left, var right))
          || operator != ComparisonOperator.EQUAL
          || (operand != null && !operand.equals(left))
          || !Guards.readsOnlyParameters(right)
          || (!values.isEmpty() && values.getFirst().type() != right.type())) {
        return null;
      }
      operand = left;
      values.add(right);
    }
    return operand == null ? null : new BoundInList(operand, List.copyOf(values));
  }

  /** Returns an expression without NOT that equals {@code NOT condition}, or null. */
  private static @Nullable BoundExpression findComplement(BoundExpression condition) {
    BoundExpression negated = Predicates.findNegated(condition);
    if (negated != null) {
      return negated;
    }
    return switch (condition) {
      case BoundComparison(var operator, var left, var right) when !left.type().isRow() ->
          new BoundComparison(operator.negate(), left, right);
      case BoundNullTest(var operand, boolean isNegated) -> new BoundNullTest(operand, !isNegated);
      case BoundOr(var operands) ->
          new BoundAnd(operands.stream().map(Predicates::negateCondition).toList());
      default -> null;
    };
  }

  private BoundExpression selectBranches(BoundExpression expression) {
    if (!expression.containsMatch(
        node -> node instanceof BoundCoalesce || node instanceof BoundCase)) {
      return expression;
    }
    return expression.rewrite(
        node -> {
          BoundExpression branch = selectBranch(node);
          return branch == null ? null : selectBranches(branch);
        });
  }

  /** Returns what remains of a COALESCE or CASE whose first test is decided, or null. */
  private @Nullable BoundExpression selectBranch(BoundExpression node) {
    boolean isCase = node instanceof BoundCase;
    List<BoundExpression> operands = node.operands();
    if (!(isCase || node instanceof BoundCoalesce)
        || operands.size() < 2
        || Guards.readsOnlyParameters(node)) {
      return null;
    }
    int testLength = isCase ? 2 : 1;
    List<BoundExpression> rest = operands.subList(testLength, operands.size());
    return switch (guards.getOutcome(
        isCase ? operands.getFirst() : new BoundNullTest(operands.getFirst(), true))) {
      case TRUE -> operands.get(testLength - 1);
      case NOT_TRUE -> rest.size() == 1 ? rest.getFirst() : node.withOperands(rest);
      case UNKNOWN -> null;
    };
  }
}
