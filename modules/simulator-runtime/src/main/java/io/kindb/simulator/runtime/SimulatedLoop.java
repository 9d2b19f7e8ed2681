package io.kindb.simulator.runtime;

import io.kindb.runtime.Messenger;
import io.kindb.runtime.Promise;
import io.kindb.runtime.core.AbstractEventLoop;
import java.util.ArrayDeque;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An event loop on virtual time. After each turn it is busy for a few microseconds, and everything
 * that arrives meanwhile is handled in one turn, so batches form as on a real loop. The tasks of
 * its scheduler also take CPU time, in proportion to their cost.
 */
final class SimulatedLoop extends AbstractEventLoop {
  private static final long MIN_ITERATION_NANOS = 2_000;
  private static final long MAX_ITERATION_NANOS = 100_000;

  private static final long NANOS_PER_COST = 4_000;

  private final Simulation simulation;
  private final SimulatedProcess process;
  private final ArrayDeque<Runnable> inputs = new ArrayDeque<>();
  private final Messenger messenger;
  private long chargedUntilNanos;
  private long busyUntilNanos;
  private long cpuTimeNanos;
  private boolean iterationPending;
  private boolean stalled;

  /** Whether the caller is blocking work, whose clock its reads from the disk advance. */
  private boolean isOnWorker;

  SimulatedLoop(
      Simulation simulation, SimulatedProcess process, int index, RandomGenerator random) {
    super(index, random, process);
    this.simulation = simulation;
    this.process = process;
    messenger = new ObservedMessenger(super.getMessenger(), simulation, process.getNode(), this);
  }

  @Override
  public Messenger getMessenger() {
    return messenger;
  }

  @Override
  public void execute(Runnable task) {
    executeLocally(task);
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    var timer = new SimulatedTimer(task);
    simulation.scheduleTimer(process, delayMillis, timer::expire);
    return timer;
  }

  @Override
  public <T> Promise<T> executeBlocking(Supplier<T> work) {
    var result = new Promise<T>();
    process.executeBlocking(
        () -> {
          long previousReadsEndNanos = process.getNode().getDiskReadsEndNanos();
          isOnWorker = true;
          Promise<T> outcome = Promise.start(() -> Promise.of(work.get()));
          isOnWorker = false;
          Runnable completion = () -> deliverInput(() -> outcome.forwardTo(result));
          long readsEndNanos = process.getNode().getDiskReadsEndNanos();
          if (readsEndNanos == previousReadsEndNanos) {
            completion.run();
          } else {
            simulation.scheduleAt(readsEndNanos, completion);
          }
        });
    return result;
  }

  @Override
  public void reportDefect(String activity, RuntimeException defect) {
    simulation.getDefectListener().accept(activity, defect);
  }

  @Override
  public long getCpuTimeNanos() {
    return cpuTimeNanos;
  }

  @Override
  public long getMonotonicNanos() {
    long nowNanos = Math.max(simulation.getNowNanos(), chargedUntilNanos);
    return isOnWorker ? Math.max(nowNanos, process.getNode().getDiskReadsEndNanos()) : nowNanos;
  }

  @Override
  protected void chargeCost(int cost) {
    chargedUntilNanos = getMonotonicNanos() + cost * NANOS_PER_COST;
  }

  @Override
  protected void requestIteration() {
    if (!iterationPending) {
      iterationPending = true;
      simulation.scheduleAt(
          Math.max(busyUntilNanos, simulation.getNowNanos()) + process.getNode().drawCpuWaitNanos(),
          () -> process.runWhenActive(this::runIteration));
    }
  }

  /** Handles an I/O completion or a timer. Must be called outside every turn. */
  void deliverInput(Runnable input) {
    if (!process.isRunning()) {
      return;
    }
    inputs.add(input);
    if (iterationPending
        || process.isPaused()
        || process.getNode().isCpuStarved()
        || simulation.getNowNanos() < busyUntilNanos) {
      requestIteration();
    } else {
      iterationPending = true;
      runIteration();
    }
  }

  void setStalled(boolean newStalled) {
    stalled = newStalled;
    if (!stalled) {
      iterationPending = false;
      requestIteration();
    }
  }

  private void runIteration() {
    if (stalled) {
      return;
    }
    process.runIteration(
        () -> {
          while (!inputs.isEmpty()) {
            inputs.remove().run();
          }
          finishIteration();
        });
    iterationPending = false;
    busyUntilNanos =
        getMonotonicNanos()
            + getRandom().nextLong(MIN_ITERATION_NANOS, MAX_ITERATION_NANOS)
            + process.getNode().getIterationCostNanos();
    cpuTimeNanos += busyUntilNanos - simulation.getNowNanos();
    if (hasQueuedWork()) {
      requestIteration();
    }
  }

  private final class SimulatedTimer implements Timer, Runnable {
    private @Nullable Runnable task;

    SimulatedTimer(Runnable task) {
      this.task = task;
    }

    void expire() {
      if (task != null) {
        deliverInput(this);
      }
    }

    @Override
    public void run() {
      if (task != null) {
        task.run();
      }
    }

    @Override
    public void cancel() {
      task = null;
    }
  }
}
