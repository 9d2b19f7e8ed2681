package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Unit;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Clients that create projects with tasks and delete every second project, recording what was
 * acknowledged. A statement with an unknown outcome leaves its project unconstrained.
 */
final class CascadeWorkload {
  static final String SCHEMA =
      """
      CREATE TABLE projects (id bigint PRIMARY KEY);
      CREATE TABLE tasks (id bigint PRIMARY KEY, project_id bigint NOT NULL REFERENCES projects ON DELETE CASCADE)
      """;

  private static final int CLIENT_COUNT = 6;
  private static final int TASKS_PER_PROJECT = 20;

  private final TestCluster cluster;
  private final AtomicLong lastProjectId = new AtomicLong();
  private final Set<Long> retainedProjectIds = ConcurrentHashMap.newKeySet();
  private final Set<Long> deletedProjectIds = ConcurrentHashMap.newKeySet();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<Future<?>> clients = new ArrayList<>();
  private volatile boolean stopped;

  CascadeWorkload(TestCluster cluster) {
    this.cluster = cluster;
    for (int client = 0; client < CLIENT_COUNT; client++) {
      int nodeIndex = client % 3;
      clients.add(executor.submit(() -> runClient(nodeIndex)));
    }
  }

  /** Waits until {@code count} further deletes have been acknowledged, or a client has failed. */
  void waitForDeletes(int count) throws Exception {
    int expectedCount = deletedProjectIds.size() + count;
    TestCluster.waitUntil(
        () ->
            deletedProjectIds.size() >= expectedCount || clients.stream().anyMatch(Future::isDone));
  }

  void stop() throws ExecutionException, InterruptedException {
    stopped = true;
    executor.shutdown();
    for (Future<?> client : clients) {
      client.get();
    }
  }

  /** Checks the tables against the acknowledgements, once all cascades have completed. */
  void verify() throws Exception {
    TestCluster.waitUntil(
        () -> cluster.queryNumbers(0, "SELECT count(*) FROM kindb.cascades").getFirst() == 0);
    var projectIds = new HashSet<>(cluster.queryNumbers(0, "SELECT id FROM projects"));
    Map<Long, Long> taskCountsByProjectId =
        cluster.queryNumbers(1, "SELECT project_id FROM tasks").stream()
            .collect(Collectors.groupingBy(id -> id, Collectors.counting()));
    assertThat(retainedProjectIds)
        .isNotEmpty()
        .allMatch(taskCountsByProjectId::containsKey, "has its tasks");
    assertThat(deletedProjectIds).isNotEmpty().noneMatch(projectIds::contains);
    assertThat(taskCountsByProjectId.keySet()).allMatch(projectIds::contains, "has its project");
    assertThat(taskCountsByProjectId.values()).containsOnly((long) TASKS_PER_PROJECT);
    cluster.assertClean();
  }

  private Unit runClient(int nodeIndex) throws InterruptedException, SQLException {
    while (!stopped) {
      try (Connection connection = cluster.connect(nodeIndex);
          Statement statement = connection.createStatement()) {
        statement.execute("SET cascade_wait = 0");
        while (!stopped) {
          runProject(statement, lastProjectId.incrementAndGet());
        }
      } catch (SQLException exception) {
        // Connection failures, retryable refusals, unknown outcomes and shutdowns.
        if (!String.valueOf(exception.getSQLState()).matches("08...|40001|40003|57P0.")) {
          throw exception;
        }
        Thread.sleep(100);
      }
    }
    return Unit.VALUE;
  }

  private void runProject(Statement statement, long projectId) throws SQLException {
    statement.execute("INSERT INTO projects VALUES (" + projectId + ")");
    statement.execute(
        IntStream.range(0, TASKS_PER_PROJECT)
            .mapToObj(task -> "(%d, %d)".formatted(projectId * TASKS_PER_PROJECT + task, projectId))
            .collect(Collectors.joining(", ", "INSERT INTO tasks VALUES ", "")));
    if (projectId % 2 == 0) {
      retainedProjectIds.add(projectId);
    } else {
      assertThat(statement.executeUpdate("DELETE FROM projects WHERE id = " + projectId))
          .isEqualTo(1);
      deletedProjectIds.add(projectId);
    }
  }
}
