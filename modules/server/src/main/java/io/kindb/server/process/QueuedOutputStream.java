package io.kindb.server.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Writes to a stream on a thread of its own, so that an event loop that logs never waits for a disk
 * or a full pipe. Output is dropped, and counted, while too much waits. Thread-safe.
 */
final class QueuedOutputStream extends OutputStream {
  static final int MAX_QUEUED_BYTES = 1 << 20;

  private static final long DRAIN_TIMEOUT_SECONDS = 2;

  private static final ThreadLocal<Boolean> IS_DISCARDING = new InheritableThreadLocal<>();

  private final PrintStream target;
  private final BlockingQueue<Runnable> writes = new LinkedBlockingQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicLong droppedBytes = new AtomicLong();

  QueuedOutputStream(PrintStream target) {
    this.target = target;
    Thread.ofPlatform().daemon().name("log-writer").start(this::runWrites);
  }

  /**
   * Drops the later output of the current thread, and of the threads that it starts, recursively.
   */
  static void discardOutputOfThreadTree() {
    IS_DISCARDING.set(true);
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] source, int offset, int length) {
    if (IS_DISCARDING.get() != null) {
      return;
    }
    if (queuedBytes.get() > MAX_QUEUED_BYTES) {
      droppedBytes.addAndGet(length);
      return;
    }
    byte[] bytes = Arrays.copyOfRange(source, offset, offset + length);
    queuedBytes.addAndGet(length);
    writes.add(() -> writeBytes(bytes));
  }

  /** Blocks until the output so far is written, or the target has stalled for too long. */
  void drain() {
    var drained = new CompletableFuture<Boolean>();
    writes.add(() -> drained.complete(true));
    drained.completeOnTimeout(false, DRAIN_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
  }

  private void writeBytes(byte[] bytes) {
    target.writeBytes(bytes);
    long lostBytes = queuedBytes.addAndGet(-bytes.length) == 0 ? droppedBytes.getAndSet(0) : 0;
    if (lostBytes > 0) {
      target.writeBytes(
          "%n[%d bytes of the log were dropped]%n".formatted(lostBytes).getBytes(UTF_8));
    }
    target.flush();
  }

  private void runWrites() {
    try {
      while (true) {
        writes.take().run();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
