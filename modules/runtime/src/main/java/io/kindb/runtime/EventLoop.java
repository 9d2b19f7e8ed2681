package io.kindb.runtime;

import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * One thread of a node. Only {@link #execute} and {@link #getMonotonicNanos} may be called from
 * another thread. An exception that escapes a task stops the node.
 */
public interface EventLoop {
  /** A scheduled task. */
  interface Timer {
    /** Prevents the task from running, if it has not run yet. */
    void cancel();
  }

  /** Returns the index of this loop in {@link NodeRuntime#getEventLoops}. */
  int getIndex();

  /** Runs {@code task} on this loop later, in submission order. */
  void execute(Runnable task);

  /** Runs {@code task} after the current turn's I/O and tasks, before messages are flushed. */
  void executeAtEndOfIteration(Runnable task);

  /** Runs {@code task} last in the current turn, after messages are flushed. */
  void executeAfterFlush(Runnable task);

  /** Runs {@code task} in a later turn, after the loop has polled for I/O again. */
  void executeNextIteration(Runnable task);

  Timer schedule(long delayMillis, Runnable task);

  /** Runs {@code work}, which may block, on a worker thread, and delivers its result here. */
  <T> Promise<T> executeBlocking(Supplier<T> work);

  /** Returns a monotonic time for timeouts and statistics. No safety property may depend on it. */
  long getMonotonicNanos();

  /** Returns the CPU time that this loop has used. */
  long getCpuTimeNanos();

  /** Returns this loop's generator, which is cryptographic except in the simulator. */
  RandomGenerator getRandom();

  Messenger getMessenger();

  /** Returns the budget that all loops of the node share. */
  MemoryBudget getMemoryBudget();

  WorkScheduler getScheduler();

  /**
   * Reports an exception that shows a defect, but after which the node can continue. A server logs
   * it, and a simulation fails.
   */
  void reportDefect(String activity, RuntimeException defect);

  /** Returns an empty account for a client connection of this loop, or for work that has none. */
  default ConnectionAccount createConnectionAccount() {
    return getMemoryBudget().createConnectionAccount(getIndex());
  }

  default long getMonotonicMillis() {
    return getMonotonicNanos() / 1_000_000;
  }

  /** Returns a promise that completes on this loop after {@code delayMillis}. */
  default Promise<Unit> sleep(long delayMillis) {
    var elapsed = new Promise<Unit>();
    schedule(delayMillis, () -> elapsed.complete(Unit.VALUE));
    return elapsed;
  }
}
