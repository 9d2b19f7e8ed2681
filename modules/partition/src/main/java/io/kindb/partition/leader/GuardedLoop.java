package io.kindb.partition.leader;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.Messenger;
import io.kindb.runtime.Promise;
import io.kindb.runtime.WorkScheduler;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * An event loop as one {@link Leadership} uses it. The exception of a task goes to {@code
 * failureHandler}, and does not stop the node.
 */
record GuardedLoop(EventLoop loop, Consumer<RuntimeException> failureHandler) implements EventLoop {
  /** Runs {@code task} now. */
  void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException exception) {
      failureHandler.accept(exception);
    }
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(() -> runGuarded(task));
  }

  @Override
  public void executeAtEndOfIteration(Runnable task) {
    loop.executeAtEndOfIteration(() -> runGuarded(task));
  }

  @Override
  public void executeAfterFlush(Runnable task) {
    loop.executeAfterFlush(() -> runGuarded(task));
  }

  @Override
  public void executeNextIteration(Runnable task) {
    loop.executeNextIteration(() -> runGuarded(task));
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    return loop.schedule(delayMillis, () -> runGuarded(task));
  }

  @Override
  public <T> Promise<T> executeBlocking(Supplier<T> work) {
    var result = new Promise<T>();
    Promise<T> outcome = loop.executeBlocking(work);
    outcome.onComplete((_, _) -> runGuarded(() -> outcome.forwardTo(result)));
    return result;
  }

  @Override
  public int getIndex() {
    return loop.getIndex();
  }

  @Override
  public long getCpuTimeNanos() {
    return loop.getCpuTimeNanos();
  }

  @Override
  public long getMonotonicNanos() {
    return loop.getMonotonicNanos();
  }

  @Override
  public RandomGenerator getRandom() {
    return loop.getRandom();
  }

  @Override
  public Messenger getMessenger() {
    return loop.getMessenger();
  }

  @Override
  public MemoryBudget getMemoryBudget() {
    return loop.getMemoryBudget();
  }

  /** Returns the shared scheduler. {@link Leadership#submitTask} guards its tasks. */
  @Override
  public WorkScheduler getScheduler() {
    return loop.getScheduler();
  }

  @Override
  public void reportDefect(String activity, RuntimeException defect) {
    loop.reportDefect(activity, defect);
  }
}
