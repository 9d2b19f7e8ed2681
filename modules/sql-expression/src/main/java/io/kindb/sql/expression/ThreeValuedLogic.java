package io.kindb.sql.expression;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The short-circuit evaluation that AND, OR, IN, ANY and ALL share. */
final class ThreeValuedLogic {
  /** Yields true, false or null for one term. */
  interface Test<T extends @Nullable Object> {
    @Nullable Object evaluate(T term);
  }

  private ThreeValuedLogic() {}

  /**
   * Returns {@code decisiveValue} as soon as a term has it; otherwise null if a term is null;
   * otherwise the opposite value.
   */
  static <T extends @Nullable Object> @Nullable Boolean combine(
      boolean decisiveValue, List<T> terms, Test<T> test) {
    boolean hasNull = false;
    for (T term : terms) {
      Object value = test.evaluate(term);
      if (value == null) {
        hasNull = true;
      } else if ((boolean) value == decisiveValue) {
        return decisiveValue;
      }
    }
    return hasNull ? null : !decisiveValue;
  }
}
