package io.kindb.sql.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.HeapSizes;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.expression.LongCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Applies a synchronous function to one row, although its expressions may need I/O.
 *
 * <p>Reading a {@link Slot.Deferred} or a {@link LongCall} that is not ready abandons the call.
 * When the value arrives, the function is called again, and finds it. So a subquery in a CASE
 * branch that is not taken never runs, as in PostgreSQL. The function must have no effect before
 * its last evaluation.
 */
final class RowEvaluation {
  private record StartedCall(Object callSite, Promise<Optional<Object>> result) {}

  /** The work, in characters, of starting a correlated subquery, which may read no row. */
  private static final int WORK_PER_SUBQUERY = 512;

  private final Frame frame;
  private final @Nullable Object[] row;
  private final VolatileResults volatileResults;
  private @Nullable Map<Integer, Promise<Optional<Object>>> valuesBySlotIndex;
  private @Nullable Promise<Optional<Object>> awaitedValue;
  private @Nullable List<StartedCall> startedCalls;
  private int longCallIndex;
  private long callResultBytes;

  /** The size of the results of this row's correlated subqueries, whose frames have closed. */
  private long subqueryBytes;

  private boolean hasRefusedSubquery;

  /** Completes when each earlier row of the batch has begun its first side effect, or has ended. */
  private Promise<Unit> effectsAllowed = Promise.done();

  /** The same for this row and all earlier ones. */
  private Promise<Unit> effectsBegun = Promise.done();

  RowEvaluation(Frame frame, @Nullable Object[] row, VolatileResults volatileResults) {
    this.frame = frame;
    this.row = row;
    this.volatileResults = volatileResults;
  }

  /**
   * As {@link #applyFunction}, but the row's side effects begin after those of {@code previous}.
   */
  <T> Promise<Optional<T>> applyAfter(
      @Nullable RowEvaluation previous, Frame.RowFunction<T> function) {
    effectsAllowed = previous == null ? Promise.done() : previous.effectsBegun;
    effectsBegun = new Promise<>();
    return applyFunction(function).andFinally(() -> effectsAllowed.forwardTo(effectsBegun));
  }

  <T> Promise<Optional<T>> applyFunction(Frame.RowFunction<T> function) {
    Promise<Optional<T>> result;
    try {
      result = applyUntilComplete(function);
    } catch (SqlException failure) {
      releaseResults();
      throw failure;
    }
    return result.andFinally(this::releaseResults);
  }

  long getSubqueryBytes() {
    return subqueryBytes;
  }

  /** Returns whether a correlated subquery of this row has exceeded a limit. */
  boolean hasRefusedSubquery() {
    return hasRefusedSubquery;
  }

  private void releaseResults() {
    if (startedCalls != null) {
      startedCalls = null;
      awaitedValue = null;
      callResultBytes = 0;
    }
    frame.holdBatch(this, null, 0);
    if (valuesBySlotIndex != null) {
      StatementExecution execution = frame.getExecution();
      valuesBySlotIndex
          .keySet()
          .removeIf(index -> isCorrelatedSubquery(execution.getSlots().get(index)));
      execution.releaseMemory(subqueryBytes);
      subqueryBytes = 0;
      awaitedValue = null;
    }
  }

  /** A stored function counts as one, since its result can be as large. */
  private static boolean isCorrelatedSubquery(Slot slot) {
    return slot instanceof RoutineCall || (slot instanceof Subquery && !slot.operands().isEmpty());
  }

  /** A refusal takes effect in a later turn, when the other rows of the batch have started. */
  private Promise<Optional<Object>> runCorrelatedSubquery(
      Slot.Deferred slot, @Nullable Object[] operandValues) {
    StatementExecution execution = frame.getExecution();
    execution.recordWork(WORK_PER_SUBQUERY);
    return Promise.start(() -> computeValue(slot, operandValues))
        .map(
            result -> {
              long byteCount = HeapSizes.estimateValueBytes(result.orElse(null));
              if (byteCount >= HeldBatches.MIN_COUNTED_BYTES) {
                execution.reserveMemory(byteCount);
                subqueryBytes += byteCount;
              }
              return result;
            })
        .recover(
            failure -> {
              hasRefusedSubquery =
                  failure instanceof SqlException error
                      && error.getSqlState() == SqlState.PROGRAM_LIMIT_EXCEEDED;
              return (hasRefusedSubquery ? execution.awaitNextIteration() : Promise.done())
                  .then(_ -> Promise.failed(failure));
            });
  }

  private <T> Promise<Optional<T>> applyUntilComplete(Frame.RowFunction<T> function) {
    StatementExecution execution = frame.getExecution();
    // Long calls run one at a time, and one that waits in their queue would retain its arguments.
    // A stored function may have changed the session's settings for the time of its call.
    if (execution.isIterationExhausted() || execution.hasExclusiveCall()) {
      return Promise.repeatWhile(
              () ->
                  execution
                      .awaitExclusiveCall()
                      .then(_ -> execution.awaitNextIteration())
                      .map(
                          _ ->
                              frame.checkRunning(
                                  execution.isIterationExhausted()
                                      || execution.hasExclusiveCall())))
          .then(_ -> applyUntilComplete(function));
    }
    longCallIndex = 0;
    RowEvaluation enclosing = frame.replaceEvaluation(this);
    try {
      return Promise.of(
          Optional.ofNullable(frame.applyRestartable(function, row, volatileResults)));
    } catch (Suspension _) {
      holdCallResults();
      // The repetition reads each earlier slot again.
      execution.recordWork(valuesBySlotIndex == null ? 0 : valuesBySlotIndex.size());
      return requireNonNull(awaitedValue).then(_ -> applyUntilComplete(function));
    } finally {
      frame.replaceEvaluation(enclosing);
    }
  }

  @Nullable Object getDeferredValue(int slotIndex, Slot.Deferred slot) {
    if (valuesBySlotIndex == null) {
      valuesBySlotIndex = new HashMap<>();
    }
    Promise<Optional<Object>> value = valuesBySlotIndex.get(slotIndex);
    if (value == null) {
      int callPosition = volatileResults.getPosition();
      @Nullable Object[] operandValues = frame.evaluateAll(slot.operands(), row);
      value =
          isCorrelatedSubquery(slot)
              ? runCorrelatedSubquery(slot, operandValues)
              : computeValue(slot, operandValues);
      if (volatileResults.getPosition() > callPosition) {
        volatileResults.truncate(callPosition);
      }
      valuesBySlotIndex.put(slotIndex, value);
    }
    return getValueOrSuspend(value);
  }

  private Promise<Optional<Object>> computeValue(
      Slot.Deferred slot, @Nullable Object[] operandValues) {
    if (effectsBegun.isDone() || !slot.hasSideEffects()) {
      return slot.computeValue(frame, operandValues);
    }
    return effectsAllowed
        .map(frame::checkRunning)
        .then(
            unit -> {
              Promise<Optional<Object>> value = slot.computeValue(frame, operandValues);
              effectsBegun.complete(unit);
              return value;
            });
  }

  /** Returns the result that an earlier attempt started at the same point of the evaluation. */
  @Nullable Object getLongCallResult(LongCall call) {
    if (startedCalls == null) {
      startedCalls = new ArrayList<>();
    }
    if (longCallIndex == startedCalls.size()
        || !call.hasCallSite(startedCalls.get(longCallIndex).callSite)) {
      // An attempt omits the calls in the operands of the slots that have started.
      startedCalls.subList(longCallIndex, startedCalls.size()).clear();
      startedCalls.add(
          new StartedCall(
              call.getCallSite(),
              frame.getExecution().submitLongCall(call).map(this::holdCallResult)));
    }
    return getValueOrSuspend(startedCalls.get(longCallIndex++).result);
  }

  private Optional<Object> holdCallResult(Optional<Object> result) {
    callResultBytes += HeapSizes.estimateValueBytes(result.orElse(null));
    holdCallResults();
    return result;
  }

  private void holdCallResults() {
    frame.holdBatch(this, null, callResultBytes + volatileResults.estimateBytes());
  }

  private @Nullable Object getValueOrSuspend(Promise<Optional<Object>> value) {
    if (!value.isDone()) {
      awaitedValue = value;
      throw new Suspension();
    }
    return value.getValue().orElse(null);
  }

  /** Unwinds the evaluation. It has no stack trace and no other state. */
  static final class Suspension extends RuntimeException {
    private static final long serialVersionUID = 1;

    Suspension() {
      super(null, null, false, false);
    }
  }
}
