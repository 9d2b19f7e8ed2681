package io.kindb.sql.expression;

import io.kindb.sql.type.SqlType;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A resolved call of a set-returning function, whose values have the type {@code type}. */
public record BoundSetCall(SetFunction function, List<BoundExpression> arguments, SqlType type) {
  /**
   * Returns the values, which may include nulls. They are computed lazily and may be many. The
   * arguments stay {@linkplain EvaluationContext#addOperandBytes retained}.
   */
  public Iterator<?> evaluate(@Nullable Object[] row, EvaluationContext context) {
    @Nullable Object[] values = new Object[arguments.size()];
    for (int index = 0; index < values.length; index++) {
      values[index] = arguments.get(index).evaluate(row, context);
      if (values[index] == null) {
        return Collections.emptyIterator();
      }
      ValueLimits.retainOperand(arguments.get(index), values[index], context);
    }
    return function.body().apply(new Arguments(values, arguments, context));
  }
}
