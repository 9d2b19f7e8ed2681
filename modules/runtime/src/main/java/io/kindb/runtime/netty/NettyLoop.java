package io.kindb.runtime.netty;

import static io.kindb.runtime.Invariants.checkInvariant;

import io.kindb.runtime.Promise;
import io.kindb.runtime.core.AbstractEventLoop;
import io.netty.util.concurrent.Future;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** An event loop whose turn is one iteration of a Netty loop. */
final class NettyLoop extends AbstractEventLoop implements LoopGroup.IterationListener {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final NettyRuntime runtime;
  private final LoopGroup group;
  private final LoopGroup.Loop executor;
  private final Runnable finishIterationTask = this::finishIteration;

  NettyLoop(int index, NettyRuntime runtime, LoopGroup group, LoopGroup.Loop executor) {
    super(index, new BufferedSecureRandom(), runtime);
    this.runtime = runtime;
    this.group = group;
    this.executor = executor;
    executor.setListener(this);
  }

  LoopGroup.Loop getExecutor() {
    return executor;
  }

  @Override
  public void execute(Runnable task) {
    if (executor.inEventLoop()) {
      executeLocally(task);
      return;
    }
    try {
      executor.execute(() -> executeLocally(task));
    } catch (RejectedExecutionException exception) {
      checkInvariant(
          executor.isShuttingDown(), "loopIndex=%d rejected a task: %s", getIndex(), exception);
    }
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    if (executor.isShuttingDown()) {
      return () -> {};
    }
    Future<?> future =
        executor.schedule(() -> runtime.runGuarded(task), delayMillis, TimeUnit.MILLISECONDS);
    return () -> future.cancel(false);
  }

  @Override
  public <T> Promise<T> executeBlocking(Supplier<T> work) {
    var result = new Promise<T>();
    runtime.executeOnWorker(
        () -> {
          Promise<T> outcome = Promise.start(() -> Promise.of(work.get()));
          execute(() -> outcome.forwardTo(result));
        });
    return result;
  }

  @Override
  public long getCpuTimeNanos() {
    return THREADS.getCurrentThreadCpuTime();
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public void handleEndOfIteration() {
    runtime.runGuarded(finishIterationTask);
  }

  @Override
  public boolean hasPendingWork() {
    return hasQueuedWork();
  }

  /** Every iteration ends with a turn, so this only detects callers on the wrong thread. */
  @Override
  protected void requestIteration() {
    if (!executor.inEventLoop() && group.isStarted()) {
      throw new AssertionError(
          "loopIndex=" + getIndex() + " was used by " + Thread.currentThread());
    }
  }
}
