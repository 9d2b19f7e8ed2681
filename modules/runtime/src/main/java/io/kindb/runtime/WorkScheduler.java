package io.kindb.runtime;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares one event loop between requests and bulk work (I11). Tasks run in one slice per turn, and
 * the loop polls for I/O between slices. So they take all idle time, and a request waits for at
 * most one slice and one task.
 *
 * <p>Foreground tasks run first. The other classes alternate, so none starves, and each runs its
 * earliest deadline first. The senders' windows limit how much work reaches a loop, and a {@link
 * BackgroundPacer} how fast it runs.
 */
public final class WorkScheduler {
  /** The cost that one task should not exceed. It takes about a millisecond. */
  public static final int MAX_TASK_COST = 256;

  private static final long SLICE_NANOS = 500_000;
  private static final long IDLE_MILLIS = 200;

  /** A unit of bulk work. */
  public interface Task {
    /** Returns the cost of the work, in point reads. */
    int run();
  }

  private final EventLoop loop;
  private final IntConsumer costListener;
  private final List<WorkQueue<Task>> queuesByOrdinal =
      Arrays.stream(WorkClass.values()).map(_ -> new WorkQueue<Task>()).toList();
  private final WorkQueue<Task> foregroundQueue = getQueue(WorkClass.FOREGROUND);

  /** The other queues that are not empty, in round-robin order. */
  private final ArrayDeque<WorkQueue<Task>> backgroundQueues = new ArrayDeque<>();

  private final LongReadQueue longReads;
  private final BackgroundPacer pacer = new BackgroundPacer();
  private EventLoop.Timer resumeTimer = () -> {};
  private boolean sliceScheduled;
  private boolean isRunningBackgroundTask;
  private boolean foregroundSeen;
  private long idleAtMillis = Long.MIN_VALUE;

  /** {@code costListener} receives the cost of each task, which a simulation converts to time. */
  public WorkScheduler(EventLoop loop, IntConsumer costListener) {
    this.loop = loop;
    this.costListener = costListener;
    longReads = new LongReadQueue(loop);
  }

  public LongReadQueue getLongReads() {
    return longReads;
  }

  /** Runs {@code task} later, at the earliest at the end of this turn. */
  public void submitTask(WorkPriority priority, Task task) {
    WorkQueue<Task> queue = getQueue(priority.workClass());
    if (queue.isEmpty() && priority.workClass() != WorkClass.FOREGROUND) {
      backgroundQueues.add(queue);
    }
    queue.addTask(priority, task);
    scheduleSlice();
  }

  /**
   * Starts {@code operation} as a task of {@code workClass} without a deadline, and yields its
   * result. Its work on the loop should not exceed {@link #MAX_TASK_COST}.
   */
  public <T> Promise<T> runOperation(WorkClass workClass, Supplier<Promise<T>> operation) {
    var result = new Promise<T>();
    submitTask(
        WorkPriority.createFifo(workClass, loop),
        () -> {
          Promise.start(operation).forwardTo(result);
          return MAX_TASK_COST;
        });
    return result;
  }

  /** Notes that the loop has served a client. It reads no clock, since every request calls it. */
  public void recordForegroundRequest() {
    foregroundSeen = true;
  }

  /** Records the time for which a client's evaluation has waited for its reads from the disk. */
  public void recordClientDelay(long delayNanos) {
    pacer.recordClientDelay(delayNanos, loop.getMonotonicNanos());
  }

  /** Returns whether the loop has recently served a client, whose latency needs protection. */
  public boolean isServingClients() {
    long nowMillis = loop.getMonotonicMillis();
    if (foregroundSeen) {
      foregroundSeen = false;
      idleAtMillis = nowMillis + IDLE_MILLIS;
    }
    return nowMillis < idleAtMillis;
  }

  /** Returns whether the caller is within a task that is not {@link WorkClass#FOREGROUND}. */
  public boolean isRunningBackgroundTask() {
    return isRunningBackgroundTask;
  }

  private WorkQueue<Task> getQueue(WorkClass workClass) {
    return queuesByOrdinal.get(workClass.ordinal());
  }

  private void scheduleSlice() {
    if (!sliceScheduled) {
      sliceScheduled = true;
      loop.executeAtEndOfIteration(this::runSlice);
    }
  }

  private void runSlice() {
    long nowNanos = loop.getMonotonicNanos();
    long endNanos = nowNanos + SLICE_NANOS;
    do {
      WorkQueue.Entry<Task> entry = removeNextTask(nowNanos);
      if (entry == null) {
        sliceScheduled = false;
        scheduleResumption(nowNanos);
        return;
      }
      WorkClass workClass = entry.priority().workClass();
      isRunningBackgroundTask = workClass != WorkClass.FOREGROUND;
      int cost = entry.task().run();
      isRunningBackgroundTask = false;
      pacer.recordTask(workClass, cost, nowNanos);
      costListener.accept(cost);
      nowNanos = loop.getMonotonicNanos();
      sliceScheduled = !foregroundQueue.isEmpty() || !backgroundQueues.isEmpty();
    } while (sliceScheduled && nowNanos < endNanos);
    if (sliceScheduled) {
      loop.executeNextIteration(this::runSlice);
    }
  }

  /** Returns null if the pacer delays all tasks. */
  private WorkQueue.@Nullable Entry<Task> removeNextTask(long nowNanos) {
    if (!foregroundQueue.isEmpty()) {
      return foregroundQueue.removeFirst();
    }
    for (int count = backgroundQueues.size(); count > 0; count--) {
      WorkQueue<Task> queue = backgroundQueues.remove();
      WorkQueue.Entry<Task> entry =
          computeWaitNanos(queue, nowNanos) <= 0 ? queue.removeFirst() : null;
      if (!queue.isEmpty()) {
        backgroundQueues.add(queue);
      }
      if (entry != null) {
        return entry;
      }
    }
    return null;
  }

  private void scheduleResumption(long nowNanos) {
    resumeTimer.cancel();
    backgroundQueues.stream()
        .mapToLong(queue -> computeWaitNanos(queue, nowNanos))
        .min()
        .ifPresent(
            waitNanos ->
                resumeTimer =
                    loop.schedule(Math.ceilDiv(waitNanos, 1_000_000), this::scheduleSlice));
  }

  private long computeWaitNanos(WorkQueue<Task> queue, long nowNanos) {
    return pacer.computeWaitNanos(queue.getFirst().priority(), nowNanos);
  }
}
