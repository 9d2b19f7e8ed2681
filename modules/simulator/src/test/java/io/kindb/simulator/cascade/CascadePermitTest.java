package io.kindb.simulator.cascade;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The limit on large cascades holds for the whole cluster, wherever their roots are (I11). */
class CascadePermitTest {
  private static final int NODE_COUNT = 5;
  private static final int LARGE_WORKSPACE_COUNT = 4;

  /** Exceeds the timeout of a first call, as a large commit does over a slow link. */
  private static final long SLOW_COMMIT_MILLIS = 5_000;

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
  void largeTreesBelowOneChildRunTwoAtATime() {
    IntStream.range(0, 3).forEach(id -> createWorkspace(id, 1, 34_000));
    blockSteps();

    List<Promise<SqlResult>> deletes =
        IntStream.range(0, 3).mapToObj(id -> startDelete(id, 0)).toList();
    simulation.runFor(1_000);

    assertThat(deletes).filteredOn(Promise::isDone).hasSize(2);
  }

  @Test
  void largeBranchesAmongManySmallOnesRunTwoAtATime() {
    for (int id = 0; id < 3; id++) {
      createWorkspace(id, 1, 34_000);
      connection.query(
          "INSERT INTO projects SELECT %d * 1000 + n, %<d FROM generate_series(1000, 1999) n"
              .formatted(id));
    }
    blockSteps();

    List<Promise<SqlResult>> deletes =
        IntStream.range(0, 3).mapToObj(id -> startDelete(id, 0)).toList();
    simulation.runFor(5_000);

    assertThat(deletes).filteredOn(Promise::isDone).hasSize(2);
  }

  @Test
  void lostReleasesDoNotDelayADeleteOnAnIdleCluster() {
    IntStream.range(0, 3).forEach(id -> createWorkspace(id, 100, 34_000));
    simulation.setCallDelay(
        request ->
            request instanceof PartitionRequest.Envelope envelope
                    && envelope.request() instanceof PartitionRequest.UpdateCascadePermit update
                    && update.action() == PartitionRequest.UpdateCascadePermit.Action.RELEASE
                ? 600_000
                : 0);
    IntStream.range(0, 2)
        .forEach(id -> connection.query("DELETE FROM workspaces WHERE id = " + id));

    assertThat(simulation.tryRunUntil(startDelete(2, 0)::isDone, 20_000)).isTrue();
  }

  @Test
  void smallerDeleteWithAnUnevenTreePassesLargeOnes() {
    assertThat(deleteUnevenTree(1, 5_000)).isEqualTo(SqlState.SUCCESSFUL_COMPLETION);
  }

  @Test
  void largeDeleteWithAnUnevenTreeNeedsAPermit() {
    assertThat(deleteUnevenTree(1, 34_000)).isEqualTo(SqlState.QUERY_CANCELED);
  }

  @Test
  void smallerDeleteWithSeveralLargeBranchesPassesLargeOnes() {
    assertThat(deleteUnevenTree(3, 5_000)).isEqualTo(SqlState.SUCCESSFUL_COMPLETION);
  }

  /** Deletes 100 projects while no permit is free. {@code branchCount} of them have more tasks. */
  private SqlState deleteUnevenTree(int branchCount, int extraTaskCount) {
    IntStream.range(0, 2).forEach(id -> createWorkspace(id, 100, 34_000));
    createWorkspace(2, 100, 2_000);
    for (int offset = 0; offset < branchCount * extraTaskCount; offset += 1_000) {
      connection.query(
          "INSERT INTO tasks SELECT -n - %d, 200 + n %% %d FROM generate_series(1, 1000) n"
              .formatted(offset, branchCount));
    }
    blockSteps();
    IntStream.range(0, 2).forEach(id -> simulation.await(startDelete(id, 0)).requireSuccess());
    connection.query("SET cascade_wait = 0; SET statement_timeout = 5000");

    return connection.awaitResult("DELETE FROM projects WHERE workspace_id = 2").getSqlState();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void permitsLastAsLongAsTheirCascadesAcrossRestarts(boolean isOrderly) {
    IntStream.range(0, 3).forEach(id -> createWorkspace(id, 100, 34_000));
    blockSteps();
    IntStream.range(0, 2).forEach(id -> simulation.await(startDelete(id, 0)).requireSuccess());
    for (int index = 0; index < NODE_COUNT; index++) {
      if (isOrderly) {
        cluster.stopNode(index);
      } else {
        cluster.killNode(index);
      }
      cluster.startNode(index);
      simulation.runFor(3_000);
    }

    Promise<SqlResult> delete = startDelete(2, 0);
    assertThat(simulation.tryRunUntil(delete::isDone, 70_000)).isFalse();

    simulation.setCallDelay(_ -> 0);
    simulation.runUntil(() -> delete.isDone() || countTombstones() == 0, 60_000);
    simulation.runUntil(delete::isDone, 500);
    delete.getValue().requireSuccess();
  }

  @Test
  void largeDeletesRunTwoAtATimeDuringElections() {
    IntStream.range(0, 3).forEach(id -> createWorkspace(id, 1, 34_000));
    blockSteps();
    cluster.killNode(3);

    List<Promise<SqlResult>> deletes =
        IntStream.range(0, 3).mapToObj(id -> startDelete(id, 0)).toList();
    simulation.runFor(15_000);

    assertThat(deletes).filteredOn(Promise::isDone).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "34000, 2"})
  void slowCommitIsSentAgainOnlyWithAPermit(int taskCount, int expectedAttemptCount) {
    createWorkspace(0, 100, taskCount);
    Set<TransactionId> attemptIds = recordAttemptIds();
    delayPrepares(SLOW_COMMIT_MILLIS, 0);

    simulation.await(startDelete(0, 0)).requireSuccess();

    assertThat(attemptIds).hasSize(expectedAttemptCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 4})
  void thirdLargeDeleteWaitsWhileNodesAreSlowAndOneIsPaused(int pausedNodeIndex) {
    IntStream.range(0, 3).forEach(id -> createWorkspace(id, 1, 34_000));
    blockSteps();
    IntStream.range(0, 2).forEach(id -> simulation.await(startDelete(id, 0)).requireSuccess());
    delayRequests(PartitionRequest.CountChildren.class, 3_500, 600_000);
    cluster.getMachine(pausedNodeIndex).pause();

    Promise<SqlResult> delete = startDelete(2, 0);
    simulation.runFor(12_000);
    cluster.getMachine(pausedNodeIndex).resume();

    assertThat(simulation.tryRunUntil(delete::isDone, 60_000)).isFalse();
    simulation.setCallDelay(_ -> 0);
    simulation.await(delete).requireSuccess();
  }

  @Test
  void slowCommitWaitsForAPermit() {
    IntStream.range(0, 3).forEach(id -> createWorkspace(id, 100, 34_000));
    blockSteps();
    IntStream.range(0, 2).forEach(id -> simulation.await(startDelete(id, 0)).requireSuccess());
    Set<TransactionId> attemptIds = recordAttemptIds();
    delayPrepares(SLOW_COMMIT_MILLIS, 600_000);

    Promise<SqlResult> delete = startDelete(2, 0);
    assertThat(simulation.tryRunUntil(delete::isDone, 130_000)).isFalse();
    delayPrepares(SLOW_COMMIT_MILLIS, 0);

    simulation.await(delete).requireSuccess();
    assertThat(attemptIds).hasSize(2);
  }

  @Test
  void waitingDeleteIsNotSentAgainAndOutlastsSchemaChanges() {
    IntStream.range(0, 3).forEach(id -> createWorkspace(id, 100, 34_000));
    blockSteps();
    IntStream.range(0, 2).forEach(id -> simulation.await(startDelete(id, 0)).requireSuccess());
    Set<TransactionId> attemptIds = recordAttemptIds();

    Promise<SqlResult> delete = startDelete(2, 0);
    for (int index = 0; index < 4; index++) {
      simulation.runFor(31_000);
      connection.query("CREATE TABLE unrelated_%d (id int PRIMARY KEY)".formatted(index));
    }
    assertThat(delete.isDone()).isFalse();
    assertThat(attemptIds).hasSize(1);

    simulation.setCallDelay(_ -> 0);
    simulation.await(delete).requireSuccess();
  }

  @Test
  void waitForAPermitDoesNotCountTowardsTheTimeoutOfCatalogRetries() {
    // The probe confirms the catalog version, so only the commit is repeated.
    connection.query("CREATE TABLE holds (id int PRIMARY KEY, project_id int REFERENCES projects)");
    IntStream.range(0, 3).forEach(id -> createWorkspace(id, 100, 34_000));
    blockSteps();
    IntStream.range(0, 2).forEach(id -> simulation.await(startDelete(id, 0)).requireSuccess());
    delayPrepares(2_000, 600_000);

    var delete = cluster.connect(2).execute("DELETE FROM workspaces WHERE id >= 2");
    for (int index = 0; index < 2; index++) {
      simulation.runFor(1_000 + index * 80_000);
      connection.query("CREATE TABLE unrelated_%d (id int PRIMARY KEY)".formatted(index));
    }
    simulation.setCallDelay(_ -> 0);

    simulation.await(delete).requireSuccess();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"INSERT INTO audit_log SELECT generate_series(101, 200)", "DELETE FROM audit_log"})
  void writesToOtherTablesDoNotMultiplyTheCount(String otherWrite) {
    IntStream.range(0, 2).forEach(id -> createWorkspace(id, 100, 34_000));
    connection.query(
        """
        CREATE TABLE audit_log (id int PRIMARY KEY);
        CREATE TABLE boards (shard int, id int, PRIMARY KEY (shard, id));
        CREATE TABLE cards (id int PRIMARY KEY, shard int, board_id int,
          FOREIGN KEY (shard, board_id) REFERENCES boards ON DELETE CASCADE)""");
    connection.query("INSERT INTO audit_log SELECT generate_series(1, 100)");
    connection.query("INSERT INTO boards VALUES (1, 0), (1, 1)");
    connection.query("INSERT INTO cards SELECT n, 1, n % 2 FROM generate_series(1, 5000) n");
    blockSteps();
    IntStream.range(0, 2).forEach(id -> simulation.await(startDelete(id, 0)).requireSuccess());
    connection.query("SET cascade_wait = 0; SET statement_timeout = 5000");

    assertThat(connection.awaitResult(otherWrite + "; DELETE FROM boards").getSqlState())
        .isEqualTo(SqlState.SUCCESSFUL_COMPLETION);
  }

  @Test
  void deleteInManyPartitionsNeedsAPermitForItsTotalSize() {
    IntStream.range(0, 3).forEach(id -> createWorkspace(id, 100, 34_000));
    blockSteps();
    IntStream.range(0, 2).forEach(id -> simulation.await(startDelete(id, 0)).requireSuccess());
    connection.query("SET cascade_wait = 0");

    Promise<SqlResult> delete = connection.execute("DELETE FROM projects WHERE workspace_id = 2");

    // A refusal for memory would end the delete after 70 s.
    assertThat(simulation.tryRunUntil(delete::isDone, 90_000)).isFalse();
    simulation.setCallDelay(_ -> 0);
    simulation.await(delete).requireSuccess();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 50})
  void concurrentCountsShareALimitOnTheirReads(int deleteCount) {
    int projectCount = 2_500;
    int detailTableCount = 40;
    connection.query("INSERT INTO projects SELECT generate_series(1, %d)".formatted(projectCount));
    connection.query("INSERT INTO tasks SELECT id, id FROM projects");
    if (deleteCount > 1) {
      connection.query("UPDATE tasks SET project_id = 1 + id % " + deleteCount);
    }
    for (int index = 0; index < detailTableCount; index++) {
      connection.query(
          "CREATE TABLE details_%d (id int PRIMARY KEY, task_id int REFERENCES tasks ON DELETE CASCADE)"
              .formatted(index));
    }
    List<SimulatedConnection> clients =
        IntStream.range(0, deleteCount).mapToObj(_ -> cluster.connect(0)).toList();
    clients.forEach(client -> client.query("SET cascade_wait = 0"));
    var readCount = new AtomicInteger();
    simulation.addCallObserver(
        (_, _, request, _) -> {
          if (request instanceof PartitionRequest.Envelope envelope
              && envelope.request() instanceof PartitionRequest.CountChildren) {
            readCount.incrementAndGet();
          }
        });

    var deletes = new ArrayList<Promise<SqlResult>>();
    for (SimulatedConnection client : clients) {
      String filter = deleteCount == 1 ? "" : " WHERE id = " + (deletes.size() + 1);
      deletes.add(client.execute("DELETE FROM projects" + filter));
    }
    simulation.await(Promise.all(deletes)).forEach(SqlResult::requireSuccess);

    assertThat(readCount.get()).isBetween(detailTableCount, NODE_COUNT * 4_096);
  }

  private void delayPrepares(long prepareDelayMillis, long stepDelayMillis) {
    delayRequests(PartitionRequest.Prepare.class, prepareDelayMillis, stepDelayMillis);
  }

  private void delayRequests(Class<?> requestType, long delayMillis, long stepDelayMillis) {
    Map<Class<?>, Long> delaysByType =
        Map.of(requestType, delayMillis, PartitionRequest.ApplySteps.class, stepDelayMillis);
    simulation.setCallDelay(
        request ->
            request instanceof PartitionRequest.Envelope envelope
                ? delaysByType.getOrDefault(envelope.request().getClass(), 0L)
                : 0);
  }

  private Set<TransactionId> recordAttemptIds() {
    var attemptIds = new HashSet<TransactionId>();
    simulation.addCallObserver(
        (_, _, request, _) -> {
          if (request instanceof PartitionRequest.Envelope envelope
              && envelope.request() instanceof PartitionRequest.Prepare prepare) {

            attemptIds.add(prepare.id());
          }
        });
    return attemptIds;
  }

  private int countTombstones() {
    return cluster.listBacklogs().stream().mapToInt(backlog -> backlog.tombstoneCount()).sum();
  }

  @Test
  void countDoesNotWaitForUnavailablePartitions() {
    IntStream.range(0, 30).forEach(id -> createWorkspace(id, 100, 0));
    cluster.killNode(3);
    cluster.killNode(4);
    simulation.runFor(8_000);

    List<Promise<SqlResult>> deletes =
        IntStream.range(0, 30)
            .filter(id -> id % NODE_COUNT < 3)
            .mapToObj(id -> startDelete(id, 0))
            .toList();
    // The count waits 3 s for an election.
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
