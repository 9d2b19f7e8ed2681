package io.kindb.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.Simulation;
import io.kindb.testing.ExpectedFailure;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The limit on large cascades holds for the whole cluster, wherever their roots are (I11). */
class CascadePermitTest {
  private static final int NODE_COUNT = 5;
  private static final int LARGE_WORKSPACE_COUNT = 4;

  private final SimulatedCluster cluster = SimulatedCluster.startWithOneLoop(0, NODE_COUNT, 10);
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedConnection connection = cluster.connect(0);

  @BeforeEach
  void createTables() {
    connection.query(
        """
        CREATE TABLE workspaces (id int PRIMARY KEY);
        CREATE TABLE projects (id int PRIMARY KEY, workspace_id int REFERENCES workspaces ON DELETE CASCADE);
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE)""");
  }

  @Test
  void largeDeletesRunTwoAtATimeAndSmallOnesPassThem() {
    IntStream.range(0, LARGE_WORKSPACE_COUNT).forEach(id -> createWorkspace(id, 100, 34_000));
    createWorkspace(LARGE_WORKSPACE_COUNT, 100, 2_000);
    blockSteps();

    List<Promise<SqlResult>> deletes =
        IntStream.range(0, 3).mapToObj(id -> startDelete(id, 0)).toList();
    simulation.runFor(30_000);

    assertThat(deletes).filteredOn(Promise::isDone).hasSize(2);
    simulation.await(startDelete(LARGE_WORKSPACE_COUNT, 100)).requireSuccess();
    assertThat(simulation.await(startDelete(3, 1_000)).getSqlState())
        .isEqualTo(SqlState.QUERY_CANCELED);

    // The permits outlast the leaders of their roots and of the permit table.
    for (int index = 0; index < NODE_COUNT; index++) {
      if (index >= deletes.size() || deletes.get(index).isDone()) {
        cluster.killNode(index);
        cluster.startNode(index);
        simulation.runFor(6_000);
      }
    }
    assertThat(deletes).filteredOn(Promise::isDone).hasSize(2);

    // Stalled cascades stop counting 300 s after the grant.
    simulation.runUntil(() -> deletes.stream().allMatch(Promise::isDone), 301_000);
    deletes.forEach(delete -> delete.getValue().requireSuccess());
    simulation.setCallDelay(_ -> 0);
    simulation.await(startDelete(3, 50_000)).requireSuccess();
    simulation.runUntil(
        () -> cluster.listBacklogs().stream().allMatch(backlog -> backlog.tombstoneCount() == 0),
        60_000);
    assertThat(cluster.connect(0).query("SELECT id FROM tasks")).isEmpty();
  }

  @Test
  @ExpectedFailure("a delete with fewer than 64 children gets no size estimate")
  void largeTreesBelowOneChildRunTwoAtATime() {
    IntStream.range(0, 3).forEach(id -> createWorkspace(id, 1, 34_000));
    blockSteps();

    List<Promise<SqlResult>> deletes =
        IntStream.range(0, 3).mapToObj(id -> startDelete(id, 0)).toList();
    simulation.runFor(1_000);

    assertThat(deletes).filteredOn(Promise::isDone).hasSize(2);
  }

  @Test
  void orderlyStopReleasesPermits() {
    IntStream.range(0, 3).forEach(id -> createWorkspace(id, 100, 34_000));
    blockSteps();
    IntStream.range(0, 2).forEach(id -> simulation.await(startDelete(id, 0)).requireSuccess());
    var releasedAges = new HashSet<TransactionId>();
    simulation.setCallDelay(
        request -> {
          if (!(request instanceof PartitionRequest.Envelope envelope)) {
            return 0;
          }
          if (envelope.request() instanceof PartitionRequest.UpdateCascadePermit update
              && update.action() == PartitionRequest.UpdateCascadePermit.Action.RELEASE) {
            releasedAges.add(update.age());
          }
          return envelope.request() instanceof PartitionRequest.ApplySteps ? 600_000 : 0;
        });

    for (int index = 0; index < NODE_COUNT; index++) {
      cluster.stopNode(index);
      cluster.startNode(index);
      simulation.runFor(3_000);
    }

    assertThat(releasedAges).hasSize(2);
    simulation.await(startDelete(2, 10_000)).requireSuccess();
  }

  @Test
  void sizeEstimateDoesNotWaitForUnavailablePartitions() {
    IntStream.range(0, 30).forEach(id -> createWorkspace(id, 100, 0));
    cluster.killNode(3);
    cluster.killNode(4);
    simulation.runFor(8_000);

    List<Promise<SqlResult>> deletes =
        IntStream.range(0, 30)
            .filter(id -> id % NODE_COUNT < 3)
            .mapToObj(id -> startDelete(id, 0))
            .toList();
    // The estimate takes up to 3 s, and a loop admits two blocked cascades every 2 s.
    simulation.runFor(8_000);
    List<Promise<SqlResult>> slowDeletes =
        deletes.stream().filter(delete -> !delete.isDone()).toList();

    // Only the deletes whose own partition is unavailable wait, and those fail.
    assertThat(slowDeletes).hasSizeLessThan(deletes.size());
    assertThat(slowDeletes.stream().map(delete -> simulation.await(delete).getSqlState()))
        .doesNotContain(SqlState.SUCCESSFUL_COMPLETION);
  }

  private void blockSteps() {
    simulation.setCallDelay(
        request ->
            request instanceof PartitionRequest.Envelope envelope
                    && envelope.request() instanceof PartitionRequest.ApplySteps
                ? 600_000
                : 0);
  }

  private void createWorkspace(int workspaceId, int projectCount, int taskCount) {
    connection.query("INSERT INTO workspaces VALUES (%d)".formatted(workspaceId));
    connection.query(
        "INSERT INTO projects SELECT %d * 100 + n, %<d FROM generate_series(0, %d - 1) n"
            .formatted(workspaceId, projectCount));
    for (int firstId = 0; firstId < taskCount; firstId += 2_000) {
      connection.query(
          "INSERT INTO tasks SELECT %d * 100000 + n, %<d * 100 + n %% %d FROM generate_series(%d, %<d + 1999) n"
              .formatted(workspaceId, projectCount, firstId));
    }
  }

  /** The delete is acknowledged at its commit. */
  private Promise<SqlResult> startDelete(int workspaceId, int timeoutMillis) {
    SimulatedConnection client = cluster.connect(workspaceId % NODE_COUNT);
    return client
        .execute("SET cascade_wait = 0; SET statement_timeout = " + timeoutMillis)
        .then(_ -> client.execute("DELETE FROM workspaces WHERE id = " + workspaceId));
  }
}
