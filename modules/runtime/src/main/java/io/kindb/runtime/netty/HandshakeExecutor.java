package io.kindb.runtime.netty;

import io.netty.channel.Channel;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Runs the public-key operations of TLS handshakes on a fixed number of threads. It queues at most
 * one task for each open channel. Thread-safe.
 *
 * <p>Started handshakes go first. The others are taken alternately from both ends of their queue:
 * under overload the oldest are about to time out, so only the newest ensure progress, and taking
 * only those would starve the oldest. See journal/design/handshake-storms.md.
 */
public final class HandshakeExecutor implements AutoCloseable {
  private final SequencedMap<Channel, Runnable> firstTasks = new LinkedHashMap<>();
  private final SequencedMap<Channel, Runnable> laterTasks = new LinkedHashMap<>();
  private final ExecutorService threads;
  private int idleThreadCount;
  private boolean takesOldest;

  public HandshakeExecutor(String threadName, int threadCount) {
    threads =
        Executors.newFixedThreadPool(
            threadCount, Thread.ofPlatform().daemon().name(threadName).factory());
    idleThreadCount = threadCount;
  }

  /** The caller submits a task only after its previous one has started. */
  @SuppressWarnings("FutureReturnValueIgnored") // addListener returns its receiver.
  Executor createChannelExecutor(Channel channel) {
    channel.closeFuture().addListener(_ -> discardTask(channel));
    var hasStarted = new AtomicBoolean();
    return task -> queueTask(channel, task, hasStarted.getAndSet(true));
  }

  @Override
  public synchronized void close() {
    threads.shutdown();
  }

  private synchronized void queueTask(Channel channel, Runnable task, boolean hasStarted) {
    (hasStarted ? laterTasks : firstTasks).put(channel, task);
    if (idleThreadCount > 0 && !threads.isShutdown()) {
      idleThreadCount--;
      threads.execute(this::runTasks);
    }
  }

  private synchronized void discardTask(Channel channel) {
    firstTasks.remove(channel);
    laterTasks.remove(channel);
  }

  /** Netty's tasks report their failures to their channels, and throw nothing. */
  private void runTasks() {
    for (Runnable task = pollTask(); task != null; task = pollTask()) {
      task.run();
    }
  }

  private synchronized @Nullable Runnable pollTask() {
    Map.Entry<Channel, Runnable> entry = laterTasks.pollFirstEntry();
    if (entry == null) {
      takesOldest = !takesOldest;
      entry = takesOldest ? firstTasks.pollFirstEntry() : firstTasks.pollLastEntry();
    }
    if (entry == null) {
      idleThreadCount++;
      return null;
    }
    return entry.getValue();
  }
}
