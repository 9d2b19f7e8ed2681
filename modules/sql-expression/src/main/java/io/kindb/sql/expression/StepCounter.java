package io.kindb.sql.expression;

/**
 * Counts the steps of one function call, and stops it at a limit or at another thread's request.
 */
public final class StepCounter {
  /** Unwinds the call. It has no stack trace and no other state. */
  static final class StoppedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    StoppedException() {
      super(null, null, false, false);
    }
  }

  private volatile long maxStepCount;
  private long stepCount;

  public StepCounter(long maxStepCount) {
    this.maxStepCount = maxStepCount;
  }

  /** Stops the call at its next step. Any thread may call this. */
  public void stopCall() {
    maxStepCount = -1;
  }

  void addSteps(long count) {
    stepCount += count;
    if (stepCount > maxStepCount) {
      throw new StoppedException();
    }
  }

  long getStepCount() {
    return stepCount;
  }
}
