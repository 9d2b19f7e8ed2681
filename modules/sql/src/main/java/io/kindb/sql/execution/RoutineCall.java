package io.kindb.sql.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Routine;
import io.kindb.runtime.Promise;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.type.SqlType;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A call of a stored function, with an operand for each input parameter.
 *
 * @param resultType that of the function's value, or of each of its rows
 */
public record RoutineCall(
    Routine routine, RoutineEffects effects, List<BoundExpression> operands, SqlType resultType)
    implements Slot.Deferred {
  @Override
  public boolean hasSideEffects() {
    return routine.isVolatile() || effects.dependsOnOrder();
  }

  @Override
  public Promise<Optional<Object>> computeValue(Frame frame, @Nullable Object[] operandValues) {
    if (routine.isStrict() && Arrays.asList(operandValues).contains(null)) {
      return Promise.of(Optional.empty());
    }
    StatementExecution execution = frame.getExecution();
    RoutineRunner runner = requireNonNull(execution.getInvocation().routines());
    return hasSideEffects()
        ? execution.getRoutines().runSerially(() -> runner.callFunction(frame, this, operandValues))
        : runner.callFunction(frame, this, operandValues);
  }
}
