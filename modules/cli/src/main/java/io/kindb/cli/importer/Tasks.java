package io.kindb.cli.importer;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Runs JDBC work on virtual threads, whose blocked socket calls an interrupt ends. */
final class Tasks {
  private Tasks() {}

  /**
   * Runs {@code tasks} in order, {@code threadCount} at a time. The first failure interrupts the
   * others.
   */
  static <T> List<T> runAll(List<Callable<T>> tasks, int threadCount)
      throws SQLException, InterruptedException {
    try (ExecutorService executor =
        Executors.newFixedThreadPool(threadCount, Thread.ofVirtual().factory())) {
      try {
        var completions = new ExecutorCompletionService<T>(executor);
        List<Future<T>> futures = tasks.stream().map(completions::submit).toList();
        for (int count = 0; count < tasks.size(); count++) {
          awaitResult(completions.take());
        }
        return futures.stream().map(Future::resultNow).toList();
      } finally {
        executor.shutdownNow();
      }
    }
  }

  static <T> Future<T> startTask(Callable<T> task) {
    var future = new FutureTask<>(task);
    Thread.ofVirtual().name("import").start(future);
    return future;
  }

  static <T> T awaitResult(Future<T> future) throws SQLException, InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException exception) {
      switch (exception.getCause()) {
        case SQLException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case null, default -> throw new IllegalStateException(exception);
      }
    }
  }
}
