package io.kindb.sql.expression;

import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code operand IN (candidates)}. The types agree as in a {@link BoundComparison}.
 *
 * @param isHashable true if the list is long and has the same values throughout a statement
 */
public record BoundInList(
    BoundExpression operand, List<BoundExpression> candidates, boolean isHashable)
    implements BoundExpression {
  public BoundInList(BoundExpression operand, List<BoundExpression> candidates) {
    this(
        operand,
        candidates,
        candidates.size() >= CandidateCache.MIN_CANDIDATE_COUNT
            && candidates.stream().allMatch(BoundInList::isFixed));
  }

  @Override
  public SqlType type() {
    return SqlType.BOOLEAN;
  }

  @Override
  public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
    Object value = operand.evaluate(row, context);
    CandidateCache cache = isHashable ? context.findCandidateCache() : null;
    if (cache != null && value != null) {
      return cache.testMembership(
          this,
          operand.type(),
          value,
          candidates,
          () -> evaluateLazily(row, context),
          /* computed= */ true,
          context);
    }
    ValueLimits.recordOperands(candidates.size(), context);
    return ThreeValuedLogic.combine(
        true,
        candidates,
        candidate ->
            ComparisonOperator.EQUAL.apply(
                operand.type(), value, candidate.evaluate(row, context), context));
  }

  @Override
  public List<BoundExpression> operands() {
    var operands = new ArrayList<>(candidates);
    operands.addFirst(operand);
    return operands;
  }

  @Override
  public BoundExpression withOperands(List<BoundExpression> newOperands) {
    return new BoundInList(
        newOperands.getFirst(), List.copyOf(newOperands.subList(1, newOperands.size())));
  }

  private Iterable<@Nullable Object> evaluateLazily(
      @Nullable Object[] row, EvaluationContext context) {
    return () ->
        candidates.stream()
            .<@Nullable Object>map(candidate -> candidate.evaluate(row, context))
            .iterator();
  }

  private static boolean isFixed(BoundExpression candidate) {
    return !candidate.containsMatch(
        node ->
            !(node instanceof BoundConstant
                || node instanceof BoundParameter
                || node instanceof BoundCast));
  }
}
