package io.kindb.simulator.cascade;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.runtime.Simulation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A cascade that is large enough for read-ahead and range deletion, and nulls rows that it also
 * deletes. Workspace 1 has all the users. Its tasks have even ids, and those of workspace 2 odd
 * ones.
 */
class LargeCascadeTest {
  private static final int NODE_COUNT = 5;
  private static final int USER_COUNT = 1_100;
  private static final int TASK_COUNT = 10_000;
  private static final long OUTAGE_MILLIS = 70_000;
  private static final long MAX_RECOVERY_MILLIS = 3_000;

  private SimulatedCluster cluster;
  private Simulation simulation;

  @Test
  void rowsAreDeletedOrNulled() {
    startDelete(0);
    assertCompletion();
  }

  @Test
  void cascadeResumesWhenMajoritiesReturn() {
    startDelete(1);
    // Partition 1 loses its majority. The steps of some others run during the outage.
    int[] replicaNodeIds = cluster.findClusterView(0).getReplicaNodeIds(1);
    int crashedIndex = findNodeIndex(replicaNodeIds[0]);
    simulation.getNetwork().isolate(cluster.getMachine(findNodeIndex(replicaNodeIds[1])));
    cluster.crashNode(crashedIndex);
    simulation.runFor(OUTAGE_MILLIS);
    assertThat(cluster.listBacklogs()).anyMatch(backlog -> backlog.tombstoneCount() > 0);
    simulation.getNetwork().heal();
    cluster.startNode(crashedIndex);
    assertCompletion();
  }

  private int findNodeIndex(int nodeId) {
    return IntStream.range(0, NODE_COUNT)
        .filter(index -> cluster.getNodeId(index) == nodeId)
        .findFirst()
        .orElseThrow();
  }

  private void startDelete(int seed) {
    cluster = SimulatedCluster.start(seed, NODE_COUNT, 20);
    simulation = cluster.getSimulation();
    SimulatedConnection connection = cluster.connect(0);
    connection.query("CREATE TABLE workspaces (id int PRIMARY KEY)");
    connection.query(
        "CREATE TABLE users (id int PRIMARY KEY, workspace_id int REFERENCES workspaces ON DELETE CASCADE)");
    connection.query(
        """
        CREATE TABLE tasks (id int PRIMARY KEY, workspace_id int REFERENCES workspaces ON DELETE CASCADE,
          assignee_id int REFERENCES users ON DELETE SET NULL)""");
    connection.query("INSERT INTO workspaces VALUES (1), (2)");
    connection.query("INSERT INTO users SELECT generate_series(1, %d), 1".formatted(USER_COUNT));
    connection.query(
        "INSERT INTO tasks SELECT n, 1 + n %% 2, 1 + n / 2 %% %d FROM generate_series(1, %d) n"
            .formatted(USER_COUNT, TASK_COUNT));
    connection.query("SET cascade_wait = 0");
    connection.query("DELETE FROM workspaces WHERE id = 1");
  }

  private void assertCompletion() {
    simulation.runUntil(
        () -> cluster.listBacklogs().stream().allMatch(backlog -> backlog.tombstoneCount() == 0),
        MAX_RECOVERY_MILLIS);
    cluster.waitUntilReady();
    SimulatedConnection connection = cluster.connect(0);
    assertThat(
            connection.query("SELECT count(*), min(workspace_id), count(assignee_id) FROM tasks"))
        .containsExactly(List.of(TASK_COUNT / 2L, 2L, 0L));
    assertThat(connection.query("SELECT id FROM users")).isEmpty();
    assertThat(connection.query("SELECT * FROM kindb.check")).isEmpty();
  }
}
