package io.kindb.sql.execution;

import io.kindb.catalog.HeapSizes;
import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundSlot;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The values that one key column may have. */
public sealed interface KeyValues {
  /** {@code column = value}. */
  record Single(BoundExpression value) implements KeyValues {}

  /** {@code column IS NULL}. */
  record Null() implements KeyValues {}

  /** Several values, which may repeat or be null. */
  sealed interface Multiple extends KeyValues {
    List<?> evaluateCandidates(Frame frame, @Nullable Object[] row);
  }

  /** {@code column IN (values)}. */
  record InList(List<BoundExpression> values) implements Multiple {
    @Override
    public List<?> evaluateCandidates(Frame frame, @Nullable Object[] row) {
      return Arrays.asList(frame.evaluateAll(values, row));
    }
  }

  /** {@code column = ANY (array)}. */
  record InArray(BoundExpression array) implements Multiple {
    @Override
    public List<?> evaluateCandidates(Frame frame, @Nullable Object[] row) {
      if (!(array.evaluate(row, frame) instanceof List<?> elements)) {
        return List.of();
      }
      boolean computedForRow =
          array instanceof BoundSlot slot
              ? !frame.getExecution().getSlots().get(slot.index()).operands().isEmpty()
              : array.createsValue();
      frame.addOperandBytes(computedForRow ? HeapSizes.estimateValueBytes(elements) : 0);
      return elements;
    }
  }
}
