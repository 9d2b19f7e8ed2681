package io.kindb.simulator.cascade;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.CascadePriority;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

/** A cascade does not queue behind a much larger one (I11). The trees are the benchmark's. */
class CascadeIsolationTest {
  /** With their index entries, these rows fit one transaction of a simulated node. */
  private static final int BATCH_ROW_COUNT = 25_000;

  private SimulatedCluster cluster;
  private Simulation simulation;
  private SimulatedConnection connection;
  private int baseId;

  private void startCluster(long seed) {
    cluster = SimulatedCluster.start(seed, 3, 48);
    simulation = cluster.getSimulation();
    connection = cluster.connect(0);
    baseId = 0;
    connection.query("CREATE TABLE workspaces (id int PRIMARY KEY)");
    connection.query(
        "CREATE TABLE users (id int PRIMARY KEY, workspace_id int REFERENCES workspaces ON DELETE CASCADE)");
    connection.query(
        "CREATE TABLE projects (id int PRIMARY KEY, workspace_id int REFERENCES workspaces ON DELETE CASCADE)");
    connection.query(
        """
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE,
          assignee_id int REFERENCES users ON DELETE SET NULL)""");
    connection.query(
        """
        CREATE TABLE comments (id int PRIMARY KEY, task_id int REFERENCES tasks ON DELETE CASCADE,
          author_id int REFERENCES users ON DELETE SET NULL)""");
  }

  @Test
  void setNullStepsDoNotWidenDeeperLevels() {
    startCluster(1);
    loadWorkspace(1, 600);
    // A limited wait excludes a tree delete, which has no steps.
    connection.query("SET cascade_wait = '10s'");
    var widths = new ArrayList<Integer>();
    simulation.addCallObserver(
        (_, _, request, _) -> {
          if (request instanceof PartitionRequest.Envelope envelope
              && envelope.request() instanceof PartitionRequest.ApplySteps steps) {
            widths.add(steps.width());
          }
        });
    deleteWorkspace(1);
    assertThat(widths).isNotEmpty().noneMatch(CascadePriority::isLarge);
  }

  @Test
  void smallerCascadePassesGiantOne() {
    for (long seed = 1; seed <= 3; seed++) {
      assertThat(measureSlowdown(seed)).as("seed=%d", seed).isLessThan(3);
    }
  }

  /**
   * Returns the latency of a delete beside a giant cascade, divided by that on the idle cluster.
   */
  private double measureSlowdown(long seed) {
    startCluster(seed);
    loadWorkspace(1, 5_000);
    loadWorkspace(2, 5_000);
    loadWorkspace(3, 50_000);
    long idleMillis = deleteWorkspace(1);

    SimulatedConnection giantConnection = cluster.connect(1);
    giantConnection.query("SET cascade_wait = 0");
    giantConnection.query("DELETE FROM workspaces WHERE id = 3");
    simulation.runFor(60);
    long busyMillis = deleteWorkspace(2);
    assertThat(connection.query("SELECT * FROM kindb.cascades")).hasSize(1);
    return (double) busyMillis / idleMillis;
  }

  /** Returns the latency in simulated milliseconds. */
  private long deleteWorkspace(int workspaceId) {
    long startMillis = simulation.getNowMillis();
    connection.query("DELETE FROM workspaces WHERE id = " + workspaceId);
    return simulation.getNowMillis() - startMillis;
  }

  private void loadWorkspace(int workspaceId, int rowCount) {
    int userCount = rowCount * 7 / 100;
    int taskCount = rowCount * 16 / 100;
    int projectCount = taskCount / 7;
    connection.query("INSERT INTO workspaces VALUES (%d)".formatted(workspaceId));
    insertRows("users", userCount, Integer.toString(workspaceId));
    insertRows("projects", projectCount, Integer.toString(workspaceId));
    insertRows("tasks", taskCount, formatReferences(projectCount, userCount));
    insertRows("comments", rowCount * 3 / 4, formatReferences(taskCount, userCount));
    baseId += rowCount;
  }

  private String formatReferences(int parentCount, int userCount) {
    return "%d + n %% %d, %d + n %% %d".formatted(baseId, parentCount, baseId, userCount);
  }

  private void insertRows(String tableName, int rowCount, String referenceExpressions) {
    for (int start = 0; start < rowCount; start += BATCH_ROW_COUNT) {
      connection.query(
          "INSERT INTO %s SELECT %d + n, %s FROM generate_series(%d, %d) n"
              .formatted(
                  tableName,
                  baseId,
                  referenceExpressions,
                  start,
                  Math.min(start + BATCH_ROW_COUNT, rowCount) - 1));
    }
  }
}
