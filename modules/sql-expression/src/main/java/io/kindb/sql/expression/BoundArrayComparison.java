package io.kindb.sql.expression;

import io.kindb.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * {@code left operator ANY (array)}, or {@code ALL} if {@code requiresAll}; also {@code IN} over a
 * subquery. {@code left} and the elements agree in type as in a {@link BoundComparison}.
 */
public record BoundArrayComparison(
    ComparisonOperator operator, boolean requiresAll, BoundExpression left, BoundExpression array)
    implements BoundExpression {
  @Override
  public SqlType type() {
    return SqlType.BOOLEAN;
  }

  @Override
  public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
    Object value = left.evaluate(row, context);
    if (!(array.evaluate(row, context) instanceof List<?> elements)) {
      return null;
    }
    // "<> ALL" is the negation of "= ANY".
    boolean testsMembership =
        operator == (requiresAll ? ComparisonOperator.NOT_EQUAL : ComparisonOperator.EQUAL);
    CandidateCache cache =
        (testsMembership && elements.size() >= CandidateCache.MIN_CANDIDATE_COUNT)
            ? context.findCandidateCache()
            : null;
    if (cache != null && value != null) {
      Boolean isMember =
          cache.testMembership(
              this,
              left.type(),
              value,
              elements,
              () -> elements,
              !(array instanceof BoundSlot) && array.createsValue(),
              context);
      return isMember == null ? null : (Boolean) (isMember != requiresAll);
    }
    ValueLimits.recordOperands(elements.size(), context);
    return ThreeValuedLogic.combine(
        !requiresAll, elements, element -> operator.apply(left.type(), value, element, context));
  }

  @Override
  public List<BoundExpression> operands() {
    return List.of(left, array);
  }

  @Override
  public BoundExpression withOperands(List<BoundExpression> newOperands) {
    return new BoundArrayComparison(operator, requiresAll, newOperands.get(0), newOperands.get(1));
  }
}
