package io.kindb.bench.jdbc;

import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;

/** Runs independent tasks in parallel, on sessions that are spread over the hosts. */
public record SessionPool(Database database, int sessionCount) {
  /** One of several numbered tasks. */
  @FunctionalInterface
  public interface Task {
    void run(Session session, int taskIndex) throws SQLException;
  }

  /** Runs the tasks from 0 to {@code taskCount - 1}. After a failure, no further task starts. */
  public void runTasks(int taskCount, Task task) throws SQLException, InterruptedException {
    List<Session> sessions =
        IntStream.range(0, sessionCount).mapToObj(index -> new Session(database, index)).toList();
    try {
      ParallelTasks.runTasks(
          sessionCount,
          taskCount,
          (workerIndex, taskIndex) -> task.run(sessions.get(workerIndex), taskIndex));
    } finally {
      sessions.forEach(Session::close);
    }
  }
}
