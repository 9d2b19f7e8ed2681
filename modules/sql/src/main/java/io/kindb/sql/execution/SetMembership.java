package io.kindb.sql.execution;

import io.kindb.runtime.Promise;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.type.ValueOrder;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * {@code value IN (query)} for a query that is not correlated, through one hash table of its rows.
 *
 * @param elements the slot of {@code query}, for a plan that uses its values as keys instead
 */
public record SetMembership(BoundExpression value, Subquery query, BoundExpression elements)
    implements Slot.Deferred {
  @Override
  public List<BoundExpression> operands() {
    return List.of(value);
  }

  @Override
  public Promise<Optional<Object>> computeValue(Frame frame, @Nullable Object[] operandValues) {
    frame
        .getExecution()
        .recordWork(
            ValueOrder.estimateComparisonWork(value.type(), operandValues[0], operandValues[0]));
    return query
        .computeValue(frame, Frame.EMPTY_ROW)
        .map(values -> testMembership((ValueSet) values.orElseThrow(), operandValues[0]));
  }

  private static Optional<Object> testMembership(ValueSet values, @Nullable Object operand) {
    if (operand != null && values.containsValue(operand)) {
      return Optional.of(true);
    }
    boolean unknown = operand == null ? !values.isEmpty() : values.containsValue(null);
    return unknown ? Optional.empty() : Optional.of(false);
  }
}
