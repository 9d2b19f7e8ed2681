package io.kindb.runtime;

/**
 * The position of a task in a {@link WorkQueue}. Times are values of the loop's monotonic clock.
 *
 * @param startMillis when the job that the task belongs to began
 * @param deadlineMillis orders the tasks of one class
 */
public record WorkPriority(WorkClass workClass, long startMillis, long deadlineMillis) {
  /** Foreground tasks run in submission order. */
  public static final WorkPriority FOREGROUND = new WorkPriority(WorkClass.FOREGROUND, 0, 0);

  /** Returns the priority of a task without a deadline. Such tasks run in submission order. */
  public static WorkPriority createFifo(WorkClass workClass, EventLoop loop) {
    return new WorkPriority(workClass, loop.getMonotonicMillis(), Long.MAX_VALUE);
  }
}
