package io.kindb.runtime.core;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.Messenger;
import io.kindb.runtime.WorkScheduler;
import java.util.ArrayDeque;
import java.util.random.RandomGenerator;

/**
 * The order of work within a turn. A runtime delivers I/O and timers, then calls {@link
 * #finishIteration}, which runs queued tasks, then end-of-turn tasks, then flushes messages, and
 * last runs the tasks that follow the flush.
 *
 * <p>The number of tasks per turn is limited, so tasks that queue further tasks cannot starve I/O.
 */
public abstract class AbstractEventLoop implements EventLoop {
  private static final int MAX_ROUNDS_PER_ITERATION = 8;
  private static final int MAX_TASKS_PER_ROUND = 8192;

  private final int index;
  private final RandomGenerator random;
  private final LoopMessenger messenger;
  private final MemoryBudget memoryBudget;
  private final WorkScheduler scheduler = new WorkScheduler(this, this::chargeCost);
  private final DefectLog defectLog = new DefectLog();
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> endOfIterationTasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> nextIterationTasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> flushTasks = new ArrayDeque<>();
  private final ArrayDeque<Runnable> afterFlushTasks = new ArrayDeque<>();

  protected AbstractEventLoop(int index, RandomGenerator random, NodeContext context) {
    this.index = index;
    this.random = random;
    this.memoryBudget = context.getMemoryBudget();
    this.messenger = new LoopMessenger(this, context);
  }

  /**
   * Ensures that {@link #finishIteration} is called soon. Called on this loop when work is queued.
   */
  protected abstract void requestIteration();

  /** Lets the time pass that a task of {@code cost} takes, unless time passes by itself. */
  protected void chargeCost(int cost) {}

  @Override
  public final WorkScheduler getScheduler() {
    return scheduler;
  }

  @Override
  public final int getIndex() {
    return index;
  }

  @Override
  public final RandomGenerator getRandom() {
    return random;
  }

  @Override
  public Messenger getMessenger() {
    return messenger;
  }

  @Override
  public final MemoryBudget getMemoryBudget() {
    return memoryBudget;
  }

  @Override
  public void reportDefect(String activity, RuntimeException defect) {
    defectLog.logDefect(activity, defect, getMonotonicMillis());
  }

  final LoopMessenger getLoopMessenger() {
    return messenger;
  }

  @Override
  public final void executeAtEndOfIteration(Runnable task) {
    endOfIterationTasks.add(task);
    requestIteration();
  }

  @Override
  public final void executeAfterFlush(Runnable task) {
    afterFlushTasks.add(task);
    requestIteration();
  }

  @Override
  public final void executeNextIteration(Runnable task) {
    nextIterationTasks.add(task);
    requestIteration();
  }

  /** Like {@link #execute}, for callers that are on this loop. */
  protected final void executeLocally(Runnable task) {
    tasks.add(task);
    requestIteration();
  }

  final void executeAtFlush(Runnable task) {
    flushTasks.add(task);
    requestIteration();
  }

  protected final boolean hasQueuedWork() {
    return !(tasks.isEmpty()
        && endOfIterationTasks.isEmpty()
        && nextIterationTasks.isEmpty()
        && flushTasks.isEmpty()
        && afterFlushTasks.isEmpty());
  }

  protected final void finishIteration() {
    int round = 0;
    do {
      runTasks(tasks, MAX_TASKS_PER_ROUND);
      runTasks(endOfIterationTasks, Integer.MAX_VALUE);
    } while (!tasks.isEmpty() && ++round < MAX_ROUNDS_PER_ITERATION);
    runTasks(flushTasks, Integer.MAX_VALUE);
    runTasks(afterFlushTasks, Integer.MAX_VALUE);
    while (!nextIterationTasks.isEmpty()) {
      tasks.add(nextIterationTasks.remove());
    }
  }

  private static void runTasks(ArrayDeque<Runnable> queue, int maxCount) {
    for (int count = 0; count < maxCount && !queue.isEmpty(); count++) {
      queue.remove().run();
    }
  }
}
