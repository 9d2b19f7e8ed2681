package io.kindb.sql.expression;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The short-circuit evaluation that AND and OR share. */
final class ThreeValuedLogic {
  private ThreeValuedLogic() {}

  /**
   * Returns {@code decisiveValue} as soon as an operand has it; otherwise null if an operand is
   * null; otherwise the opposite value.
   */
  static @Nullable Boolean evaluateUntil(
      boolean decisiveValue,
      List<BoundExpression> operands,
      @Nullable Object[] row,
      EvaluationContext context) {
    boolean hasNull = false;
    for (int index = 0; index < operands.size(); index++) {
      Object value = operands.get(index).evaluate(row, context);
      if (value == null) {
        hasNull = true;
      } else if ((boolean) value == decisiveValue) {
        return decisiveValue;
      }
    }
    return hasNull ? null : !decisiveValue;
  }
}
