package io.kindb.bench.jdbc;

import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Runs numbered tasks on a fixed number of threads. */
public final class ParallelTasks {
  /** One of the tasks. Tasks with the same {@code workerIndex} never run at the same time. */
  @FunctionalInterface
  public interface Task {
    void run(int workerIndex, int taskIndex) throws SQLException;
  }

  private ParallelTasks() {}

  /** Runs the tasks from 0 to {@code taskCount - 1}. After a failure, no further task starts. */
  public static void runTasks(int workerCount, int taskCount, Task task)
      throws SQLException, InterruptedException {
    var nextTaskIndex = new AtomicInteger();
    List<Callable<Boolean>> workers =
        IntStream.range(0, Math.min(workerCount, taskCount))
            .<Callable<Boolean>>mapToObj(
                index -> () -> runWorker(index, nextTaskIndex, taskCount, task))
            .toList();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<Boolean> result : executor.invokeAll(workers)) {
        result.get();
      }
    } catch (ExecutionException e) {
      if (e.getCause() instanceof SQLException cause) {
        throw cause;
      }
      throw new IllegalStateException("a task failed: " + e.getCause(), e);
    }
  }

  private static boolean runWorker(
      int workerIndex, AtomicInteger nextTaskIndex, int taskCount, Task task) throws SQLException {
    try {
      for (int index; (index = nextTaskIndex.getAndIncrement()) < taskCount; ) {
        task.run(workerIndex, index);
      }
      return true;
    } finally {
      nextTaskIndex.set(taskCount);
    }
  }
}
