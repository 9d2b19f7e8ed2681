package io.kindb.sql.expression;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import org.jspecify.annotations.Nullable;

/**
 * A call that needs too many steps for an event loop. The functions whose time can exceed a linear
 * bound, such as pattern matches, count their steps. They start on the loop, and at a limit they
 * start again through {@link EvaluationContext#completeLongCall}.
 */
public final class LongCall {
  /** A pure function of its arguments. It may run on any thread, so it never reads the context. */
  interface Body {
    @Nullable Object invoke(Arguments arguments, StepCounter steps);
  }

  private static final long MAX_INLINE_STEP_COUNT = 1 << 20;

  /** Applies where an evaluation cannot be suspended. */
  private static final long MAX_BLOCKING_STEP_COUNT = 1 << 26;

  /** A step takes about as long as processing this many characters of an argument. */
  private static final int WORK_PER_STEP = 4;

  private final Body body;
  private final Arguments arguments;

  private LongCall(Body body, Arguments arguments) {
    this.body = body;
    this.arguments = arguments;
  }

  static ScalarFunction.Body limitSteps(Body body) {
    return arguments -> {
      EvaluationContext context = arguments.getContext();
      var steps = new StepCounter(MAX_INLINE_STEP_COUNT);
      try {
        Object result = body.invoke(arguments, steps);
        context.recordWork(WORK_PER_STEP * steps.getStepCount());
        return result;
      } catch (StepCounter.StoppedException _) {
        context.recordWork(WORK_PER_STEP * MAX_INLINE_STEP_COUNT);
        return context.completeLongCall(new LongCall(body, arguments));
      }
    };
  }

  /** Identifies the node of the expression, without retaining the arguments. */
  public Object getCallSite() {
    return arguments.getOperands();
  }

  @SuppressWarnings("ReferenceEquality") // Equal nodes at two positions are distinct.
  public boolean hasCallSite(Object callSite) {
    return callSite == getCallSite();
  }

  /** Computes the result, or throws 54000 if {@code steps} stops the call. */
  public @Nullable Object computeResult(StepCounter steps) {
    try {
      return body.invoke(arguments, steps);
    } catch (StepCounter.StoppedException _) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a pattern match or containment test was stopped after %d steps"
              .formatted(steps.getStepCount()));
    }
  }

  /** Computes the result on the calling thread, within a fixed number of steps. */
  public @Nullable Object computeResultWithinLimit() {
    return computeResult(new StepCounter(MAX_BLOCKING_STEP_COUNT));
  }
}
