package io.kindb.sql.expression;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A call of a scalar function or of an operator other than a comparison. */
public record BoundCall(ScalarFunction function, List<BoundExpression> operands, SqlType type)
    implements BoundExpression {
  @Override
  public @Nullable Object evaluate(@Nullable Object[] row, EvaluationContext context) {
    @Nullable Object[] values = new Object[operands.size()];
    boolean hasNull = false;
    long retainedBytes = 0;
    for (int index = 0; index < values.length; index++) {
      values[index] = operands.get(index).evaluate(row, context);
      hasNull |= values[index] == null;
      ValueLimits.recordOperand(this, operands.get(index), values[index], context);
      if (index < values.length - 1) {
        retainedBytes += ValueLimits.retainOperand(operands.get(index), values[index], context);
      }
    }
    context.addOperandBytes(-retainedBytes);
    if (hasNull && function.isStrict()) {
      return null;
    }
    var arguments = new Arguments(values, operands, context);
    Object result =
        function.volatility() == Volatility.VOLATILE
            ? context.completeVolatileCall(() -> invokeFunction(arguments))
            : invokeFunction(arguments);
    ValueLimits.recordValue(result, context);
    return result;
  }

  /**
   * A function changes no state of the node, so a stack overflow ends only its statement or job.
   */
  private @Nullable Object invokeFunction(Arguments arguments) {
    try {
      return function.body().invoke(arguments);
    } catch (StackOverflowError _) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "stack depth limit exceeded in " + function.signature().name());
    }
  }

  @Override
  public BoundExpression withOperands(List<BoundExpression> newOperands) {
    return new BoundCall(function, newOperands, type);
  }
}
