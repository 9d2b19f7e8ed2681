package io.kindb.server.process;

import static java.util.Objects.requireNonNull;

import io.kindb.runtime.Unit;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the JVM compile the paths of ordinary statements before a node accepts clients, by running
 * a {@link SyntheticClient} workload on a {@link ScratchCluster}. The node's own replicas vote and
 * catch up meanwhile. See journal/design/restart-under-load.md.
 */
final class WarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);

  /** Uncompiled code serves its share of a lower rate. If no other node serves, the rate is 0. */
  private static final double MIN_PEER_STATEMENTS_PER_SECOND = 500;

  /** Far more than the scratch cluster writes, so that it cannot fill the disk. */
  private static final long MIN_FREE_DISK_BYTES = 1L << 30;

  private static final int CLIENT_COUNT = 12;

  /**
   * The optimizing compiler takes a method after 5,000 calls, and a round makes most of them often.
   */
  private static final long MIN_ROUND_COUNT = 1_000;

  private static final long IDLE_COMPILER_MILLIS_PER_SECOND = 500;

  private final ServerOptions options;
  private final DoubleSupplier peerStatementRate;
  private final BooleanSupplier isCanceled;
  private final LongAdder roundCount = new LongAdder();

  /** Null if the JVM only interprets. */
  private final @Nullable CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();

  /** {@code peerStatementRate} blocks to measure the statements per second of other nodes. */
  WarmUp(ServerOptions options, DoubleSupplier peerStatementRate, BooleanSupplier isCanceled) {
    this.options = options;
    this.peerStatementRate = peerStatementRate;
    this.isCanceled = isCanceled;
  }

  long getRoundCount() {
    return roundCount.sum();
  }

  /** Returns whether the warm-up should begin, or continue. */
  boolean isNeeded() {
    return options.warmUpTimeout().isPositive()
        && compiler != null
        && !isCanceled.getAsBoolean()
        && options.dataDirectory().toFile().getUsableSpace() >= MIN_FREE_DISK_BYTES
        && peerStatementRate.getAsDouble() >= MIN_PEER_STATEMENTS_PER_SECOND;
  }

  /**
   * Blocks until the warm-up has ended. Its failure is only logged, since the node can serve
   * anyway.
   */
  void runToEnd() {
    LOGGER.info(
        "warming up for at most {} s, while other nodes serve",
        options.warmUpTimeout().toSeconds());
    long startNanos = System.nanoTime();
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      CompletableFuture.runAsync(() -> runCluster(startNanos), executor).join();
      LOGGER.info(
          "warmed up: durationMillis={} roundCount={}",
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
          roundCount);
    } catch (CompletionException exception) {
      LOGGER.warn("the warm-up failed after roundCount={}", roundCount, exception.getCause());
    }
  }

  private void runCluster(long startNanos) {
    // The messages of the scratch nodes would be taken for those of the real cluster.
    QueuedOutputStream.discardOutputOfThreadTree();
    var isStopped = new AtomicBoolean();
    try (ExecutorService executor = Executors.newCachedThreadPool();
        var cluster = new ScratchCluster(options)) {
      CompletableFuture<Unit> failure = cluster.getFailure();
      try {
        cluster.startNodes();
        runAsync(
            executor,
            failure,
            () -> {
              new SyntheticClient(cluster, 0).createTables();
              for (int index = 0; index < CLIENT_COUNT; index++) {
                var client = new SyntheticClient(cluster, index);
                runAsync(
                    executor,
                    failure,
                    () -> client.runRounds(isStopped::get, roundCount::increment));
              }
            });
        waitUntilCompiled(startNanos, failure);
        // Throws the failure, if there was one.
        var _ = failure.getNow(Unit.VALUE);
      } finally {
        isStopped.set(true);
      }
    }
  }

  private static void runAsync(
      ExecutorService executor, CompletableFuture<Unit> failure, Runnable task) {
    var _ =
        CompletableFuture.runAsync(task, executor)
            .whenComplete(
                (_, error) -> {
                  if (error != null) {
                    failure.completeExceptionally(error);
                  }
                });
  }

  private void waitUntilCompiled(long startNanos, CompletableFuture<Unit> failure) {
    boolean isCompiled = false;
    while (!isCompiled
        && !failure.isDone()
        && System.nanoTime() - startNanos < options.warmUpTimeout().toNanos()
        && isNeeded()) {
      long previousMillis = requireNonNull(compiler).getTotalCompilationTime();
      var _ =
          new CompletableFuture<Unit>().completeOnTimeout(Unit.VALUE, 1, TimeUnit.SECONDS).join();
      isCompiled =
          roundCount.sum() >= MIN_ROUND_COUNT
              && compiler.getTotalCompilationTime() - previousMillis
                  < IDLE_COMPILER_MILLIS_PER_SECOND;
    }
  }
}
