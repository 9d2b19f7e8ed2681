package io.kindb.sql.logical;

import io.kindb.catalog.SqlException;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundComparison;
import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundExtension;
import io.kindb.sql.expression.BoundParameter;
import io.kindb.sql.expression.BoundSimpleCase;
import io.kindb.sql.expression.BoundSlot;
import io.kindb.sql.expression.ComparisonOperator;
import io.kindb.sql.expression.ImmutableExpressions;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes that one plan assumes for its statement's <em>guards</em>. A guard is an immutable
 * condition on the parameters alone, such as {@code $1 IS NULL}, whose outcome can change the plan.
 *
 * <p>The generic plan assumes none, and only collects them. Invariant: any other plan runs only
 * with parameters that give each guard its assumed outcome.
 */
public final class Guards {
  /** Each execution evaluates all guards. */
  private static final int MAX_GUARD_COUNT = 64;

  /** {@code NOT_TRUE} is false or NULL. {@code UNKNOWN} also stands for an error. */
  public enum Outcome {
    TRUE,
    NOT_TRUE,
    UNKNOWN
  }

  private final Map<BoundExpression, Outcome> outcomesByGuard = new LinkedHashMap<>(0);
  private final boolean isGeneric;

  /** Assumes for each of {@code guards} the element of {@code outcomes} at its index. */
  public Guards(List<BoundExpression> guards, List<Outcome> outcomes) {
    isGeneric = guards.isEmpty();
    for (int index = 0; index < guards.size(); index++) {
      outcomesByGuard.put(guards.get(index), outcomes.get(index));
    }
  }

  /** Returns whether only the statement's parameters determine {@code expression}. */
  static boolean readsOnlyParameters(BoundExpression expression) {
    return !expression.containsMatch(
            node ->
                node instanceof BoundColumn
                    || node instanceof BoundSlot
                    || node instanceof BoundSimpleCase.Subject
                    || node instanceof BoundExtension)
        && ImmutableExpressions.isImmutable(expression);
  }

  /** Returns what the plan may assume of {@code condition}, which need not be a guard. */
  Outcome getOutcome(BoundExpression condition) {
    if (!readsOnlyParameters(condition)) {
      return Outcome.UNKNOWN;
    }
    if (!condition.containsMatch(BoundParameter.class::isInstance)) {
      return evaluateGuard(condition, new Object[0]);
    }
    if (outcomesByGuard.size() < MAX_GUARD_COUNT) {
      outcomesByGuard.putIfAbsent(condition, Outcome.UNKNOWN);
    }
    return outcomesByGuard.getOrDefault(condition, Outcome.UNKNOWN);
  }

  /** Returns whether the plan may assume that two values are equal, or the same NULL. */
  public boolean areEqual(BoundExpression left, BoundExpression right) {
    return left.equals(right)
        || (left.type() == right.type()
            && getOutcome(new BoundComparison(ComparisonOperator.EQUAL, left, right))
                == Outcome.TRUE);
  }

  /** Returns those that the generic plan has asked about, and none for another plan. */
  public List<BoundExpression> listOpenGuards() {
    return isGeneric ? List.copyOf(outcomesByGuard.keySet()) : List.of();
  }

  public static Outcome evaluateGuard(BoundExpression guard, @Nullable Object[] parameters) {
    BoundExpression constant =
        guard.rewrite(
            node ->
                node instanceof BoundParameter parameter
                    ? new BoundConstant(parameters[parameter.index()], parameter.type())
                    : null);
    try {
      return Boolean.TRUE.equals(ImmutableExpressions.evaluate(constant, new Object[0]))
          ? Outcome.TRUE
          : Outcome.NOT_TRUE;
    } catch (SqlException _) {
      return Outcome.UNKNOWN;
    }
  }
}
