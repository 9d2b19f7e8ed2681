package io.kindb.bench.jdbc;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs independent tasks in parallel, on sessions that are spread over the hosts. */
public record SessionPool(Database database, int sessionCount) {
  /** One of several numbered tasks. */
  @FunctionalInterface
  public interface Task {
    void run(Session session, int taskIndex) throws SQLException;
  }

  /** Runs the tasks from 0 to {@code taskCount - 1}. After a failure, no further task starts. */
  public void runTasks(int taskCount, Task task) throws SQLException, InterruptedException {
    var nextTaskIndex = new AtomicInteger();
    var workers = new ArrayList<Callable<Boolean>>();
    for (int index = 0; index < Math.min(sessionCount, taskCount); index++) {
      int hostIndex = index;
      workers.add(() -> runWorker(hostIndex, nextTaskIndex, taskCount, task));
    }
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

  private boolean runWorker(int hostIndex, AtomicInteger nextTaskIndex, int taskCount, Task task)
      throws SQLException {
    try (var session = new Session(database, hostIndex)) {
      for (int index; (index = nextTaskIndex.getAndIncrement()) < taskCount; ) {
        task.run(session, index);
      }
      return true;
    } finally {
      nextTaskIndex.set(taskCount);
    }
  }
}
