package io.kindb.sql.execution;

import io.kindb.runtime.Promise;
import io.kindb.sql.expression.BoundExpression;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The definition of a value that expressions read through a {@link BoundSlot}. */
public sealed interface Slot {
  /** Returns the expressions over the current row that the value depends on. */
  List<BoundExpression> operands();

  /** Returns whether computing the value involves a sequence, an advisory lock or a signal. */
  default boolean hasSideEffects() {
    return this instanceof SequenceCall
        || this instanceof AdvisoryLockCall
        || this instanceof SignalCall;
  }

  /** Returns whether the side effect cannot be undone, so that the statement must not run again. */
  default boolean isIrreversible() {
    return false;
  }

  /** A value of an enclosing query, which the frame received as an argument. */
  record Argument(int index) implements Slot {
    @Override
    public List<BoundExpression> operands() {
      return List.of();
    }
  }

  /** A value that may need I/O. It is computed on first use, and at most once for each row. */
  non-sealed interface Deferred extends Slot {
    /** Yields the value, or nothing for NULL. */
    Promise<Optional<Object>> computeValue(Frame frame, @Nullable Object[] operandValues);
  }
}
