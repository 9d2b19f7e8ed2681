package io.kindb.sql.execution;

import io.kindb.sql.expression.BoundExpression;
import io.kindb.sql.expression.BoundSetCall;
import io.kindb.sql.expression.BoundSlot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Repeats each row for the values of set-returning calls, which are stored at {@code
 * resultIndexes}. The calls advance together, and those that end early yield NULL.
 *
 * @param ordinalityIndex the column for the number of each repetition, or -1
 * @param discardedValues are evaluated for their effects after the last repetition of each row
 */
public record ProjectSet(
    Operator input,
    List<BoundSetCall> calls,
    List<Integer> resultIndexes,
    int ordinalityIndex,
    int columnCount,
    List<BoundExpression> discardedValues)
    implements Operator {
  @Override
  public RowSource open(Frame frame, long rowLimit) {
    RowSource source = input.openMeasured(frame, NO_LIMIT);
    if (rowLimit != NO_LIMIT || !allowsConcurrentRows(frame)) {
      return source.flatMapBatches(
          batch -> ConcatenatedSource.of(batch, row -> openExpansion(frame, row)));
    }
    // The arguments of a call can be large, so the window starts with one row.
    var window = new RowWindow(1, true);
    return source.flatMapBatches(
        batch -> window.processRows(batch, rows -> openRepetitions(frame, rows)));
  }

  /** Returns whether the arguments may wait for a subquery, and have no effect. */
  private boolean allowsConcurrentRows(Frame frame) {
    List<BoundExpression> arguments =
        calls.stream().flatMap(call -> call.arguments().stream()).toList();
    return discardedValues.isEmpty()
        && arguments.stream()
            .anyMatch(argument -> argument.containsMatch(BoundSlot.class::isInstance))
        && arguments.stream().noneMatch(frame::hasSideEffects);
  }

  private RowSource openRepetitions(Frame frame, List<@Nullable Object[]> rows) {
    return RowSource.defer(
        frame
            .evaluateRows(
                rows,
                row -> {
                  RowSource source = frame.createSource(expandRow(frame, row));
                  return frame.holdUntilEnd(
                      source, null, frame.getOperandBytes() + frame.getSubqueryBytes());
                })
            .map(sources -> ConcatenatedSource.of(sources, source -> source)));
  }

  private RowSource openExpansion(Frame frame, @Nullable Object[] row) {
    RowSource repetitions = openRepetitions(frame, Collections.singletonList(row));
    if (discardedValues.isEmpty()) {
      return repetitions;
    }
    RowSource end =
        new SingleBatchSource(
            () ->
                frame
                    .evaluateRows(
                        Collections.singletonList(row),
                        last -> frame.evaluateAll(discardedValues, last))
                    .map(_ -> List.of()));
    return ConcatenatedSource.of(List.of(repetitions, end), source -> source);
  }

  private Iterator<@Nullable Object[]> expandRow(Frame frame, @Nullable Object[] row) {
    var iterators = new ArrayList<Iterator<?>>();
    calls.forEach(call -> iterators.add(call.evaluate(row, frame)));
    return new Iterator<>() {
      private long ordinality;

      @Override
      public boolean hasNext() {
        for (Iterator<?> iterator : iterators) {
          if (iterator.hasNext()) {
            return true;
          }
        }
        return false;
      }

      @Override
      public @Nullable Object[] next() {
        @Nullable Object[] expanded = Arrays.copyOf(row, columnCount);
        for (int index = 0; index < iterators.size(); index++) {
          Iterator<?> iterator = iterators.get(index);
          expanded[resultIndexes.get(index)] = iterator.hasNext() ? iterator.next() : null;
        }
        if (ordinalityIndex >= 0) {
          expanded[ordinalityIndex] = ++ordinality;
        }
        return expanded;
      }
    };
  }

  @Override
  public PlanDescription describe() {
    return input.equals(Values.ONE_EMPTY_ROW)
        ? PlanDescription.of("Function Scan")
        : PlanDescription.of("ProjectSet", input);
  }
}
