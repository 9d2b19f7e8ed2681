package io.kindb.simulator.cascade;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.ReadBatch;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.Simulation;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Neither the schema nor other clients keep a cascade from ending, and it is listed until then. */
class CascadeProgressTest {
  private static final int NODE_COUNT = 3;

  private final SimulatedCluster cluster = SimulatedCluster.startWithOneLoop(0, NODE_COUNT, 12);
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedConnection connection = cluster.connect(0);

  @BeforeEach
  void createUser() {
    connection.query("CREATE TABLE users (id int PRIMARY KEY)");
    connection.query("INSERT INTO users VALUES (1)");
  }

  @Test
  void acknowledgedDeleteIsListedBeforeItsOutcomeArrives() {
    createAssignedTasks(100, 1);
    delayRequests(PartitionRequest.Resolve.class, 300);
    connection.query("SET cascade_wait = 0");

    connection.query(
        "BEGIN; INSERT INTO users SELECT generate_series(2, 20); DELETE FROM users WHERE id = 1; COMMIT");

    assertThat(connection.query("SELECT * FROM kindb.cascades")).hasSize(1);
  }

  @Test
  void childrenOfUniqueKeysAreReadConcurrently() {
    connection.query(
        "CREATE TABLE tasks (id int PRIMARY KEY, code int UNIQUE, user_id int REFERENCES users ON DELETE CASCADE)");
    connection.query(
        "CREATE TABLE comments (id int PRIMARY KEY, code int REFERENCES tasks (code) ON DELETE CASCADE)");
    connection.query("INSERT INTO tasks SELECT n, -n, 1 FROM generate_series(1, 3000) n");
    connection.query("INSERT INTO comments SELECT n, -1 - n % 10 FROM generate_series(1, 1000) n");
    simulation.setCallDelay(_ -> 3);

    awaitDelete(1_000);

    assertThat(connection.query("SELECT id FROM comments")).isEmpty();
  }

  @Test
  void setNullStepsShareTransactions() {
    createAssignedTasks(5_000, 1);
    AtomicInteger prepareCount = new AtomicInteger();
    simulation.addCallObserver(
        (_, _, request, _) ->
            prepareCount.addAndGet(isRequestOf(PartitionRequest.Prepare.class, request) ? 1 : 0));

    awaitDelete(5_000);

    assertThat(prepareCount.get()).isLessThan(1_000);
    assertTasksAreUnassigned(5_000);
  }

  @Test
  void setNullTransactionsWaitForTheirLocksConcurrently() {
    createAssignedTasks(600, 1);
    // The rows are locked between the steps and their transactions.
    simulation.setCallDelay(
        request ->
            request instanceof PartitionRequest.Envelope envelope
                    && envelope.request() instanceof PartitionRequest.AcquireLocks acquire
                    && acquire.tag().cascadeStep()
                ? 200
                : 0);
    Promise<SqlResult> delete = connection.execute("DELETE FROM users WHERE id = 1");
    simulation.runFor(50);
    SimulatedConnection holder = cluster.connect(1);
    holder.query("BEGIN; SELECT 1 FROM tasks FOR UPDATE");
    simulation.runFor(1_000);

    for (int index = 0; index < NODE_COUNT; index++) {
      MemoryBudget budget = cluster.getMachine(index).getProcess().getMemoryBudget();
      assertThat(budget.getUsage(MemoryClass.CASCADE_WRITES).waiterCount()).isZero();
    }
    assertThat(delete.isDone()).isFalse();
    holder.query("COMMIT");
    assertThat(simulation.tryRunUntil(delete::isDone, 1_000)).isTrue();
    assertTasksAreUnassigned(600);
  }

  @Test
  void setNullTransactionsOfSmallRowsReserveMemory() {
    createAssignedTasks(1_000, 28_000);

    assertSetNullTransactionsAreBounded();
  }

  @Test
  void setNullTransactionsReserveTheDefaultsOfAddedColumns() {
    createAssignedTasks(1_000, 1);
    connection.query(
        "ALTER TABLE tasks ADD template text DEFAULT '%s'".formatted("x".repeat(28_000)));

    assertSetNullTransactionsAreBounded();
  }

  private void assertSetNullTransactionsAreBounded() {
    AtomicInteger lockCount = new AtomicInteger();
    simulation.addCallObserver(
        (_, _, request, _) -> {
          if (request instanceof PartitionRequest.Envelope envelope
              && envelope.request() instanceof PartitionRequest.AcquireLocks acquire) {
            lockCount.addAndGet(acquire.locks().size());
          }
        });
    delayRequests(PartitionRequest.Prepare.class, 500);

    Promise<SqlResult> delete = connection.execute("DELETE FROM users WHERE id = 1");
    simulation.runUntil(() -> lockCount.get() > 1);
    simulation.runFor(400);

    // Two shares of 4 MiB hold 74 of these rows.
    assertThat(lockCount.get()).isLessThan(80);
    simulation.setCallDelay(_ -> 0);
    simulation.await(delete).requireSuccess();
    assertTasksAreUnassigned(1_000);
  }

  @Test
  void setNullTransactionsDoNotWaitForTheMemoryOfReads() {
    createAssignedTasks(10, 200_000);
    for (int index = 0; index < NODE_COUNT; index++) {
      MemoryBudget budget = cluster.getMachine(index).getProcess().getMemoryBudget();
      long shareBytes = budget.getShareBytes(MemoryClass.READS);
      assertThat(budget.createReservation(MemoryClass.READS).tryResize(shareBytes)).isTrue();
      assertThat(budget.createReservation(MemoryClass.READS).tryResize(shareBytes)).isTrue();
    }

    awaitDelete(5_000);
  }

  @Test
  void otherInsertsDoNotHideAPendingDeleteChain() {
    connection.query(
        "CREATE TABLE revisions (id int PRIMARY KEY, previous_id int REFERENCES revisions ON DELETE CASCADE)");
    String append =
        "INSERT INTO revisions SELECT n, nullif(n - 1, 0) FROM generate_series(%d + 1, %<d + 500) n";
    connection.query(append.formatted(0));
    SimulatedConnection otherConnection = cluster.connect(0);
    AtomicInteger otherId = new AtomicInteger();
    Promise.repeatWhile(
        () ->
            otherConnection
                .execute("INSERT INTO revisions VALUES (%d)".formatted(otherId.decrementAndGet()))
                .map(_ -> true));
    delayRequests(PartitionRequest.ApplySteps.class, 1);
    connection.query("SET cascade_wait = 0");
    connection.query("DELETE FROM revisions WHERE id = 1");

    SqlState state = SqlState.SUCCESSFUL_COMPLETION;
    for (int lastId = 500;
        lastId < 5_000 && state == SqlState.SUCCESSFUL_COMPLETION;
        lastId += 500) {
      state = connection.awaitResult(append.formatted(lastId)).getSqlState();
      simulation.runFor(400);
    }

    assertThat(state).isEqualTo(SqlState.FOREIGN_KEY_VIOLATION);
  }

  @Test
  void sampleReadsACycleOfAncestorsOnce() {
    connection.query(
        "CREATE TABLE revisions (id int PRIMARY KEY, previous_id int REFERENCES revisions ON DELETE CASCADE)");
    connection.query(
        "INSERT INTO revisions SELECT n, n % 1500 + 1 FROM generate_series(1, 1500) n");
    simulation.runFor(10_000);
    AtomicInteger readCount = new AtomicInteger();
    simulation.addCallObserver(
        (_, _, request, _) ->
            readCount.addAndGet(
                request instanceof ReadBatch || isRequestOf(PartitionRequest.Read.class, request)
                    ? 1
                    : 0));

    simulation.runFor(1_000);

    assertThat(readCount.get()).isLessThan(20);
  }

  /** The new entry of a nulled task is in another partition than its row. */
  private void createAssignedTasks(int taskCount, int bodyLength) {
    connection.query(
        """
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int, body text,
          assignee_id int REFERENCES users ON DELETE SET NULL)""");
    connection.query("CREATE INDEX ON tasks (project_id, assignee_id)");
    for (int firstId = 0; firstId < taskCount; firstId += 50) {
      connection.query(
          "INSERT INTO tasks SELECT n, -1 - n %% 10, repeat('x', %d), 1 FROM generate_series(%d, %d) n"
              .formatted(bodyLength, firstId, Math.min(taskCount, firstId + 50) - 1));
    }
    simulation.runFor(1_000);
  }

  private void delayRequests(Class<?> type, long delayMillis) {
    simulation.setCallDelay(request -> isRequestOf(type, request) ? delayMillis : 0);
  }

  private static boolean isRequestOf(Class<?> type, Object request) {
    return request instanceof PartitionRequest.Envelope envelope
        && type.isInstance(envelope.request());
  }

  private void awaitDelete(long timeoutMillis) {
    Promise<SqlResult> delete = connection.execute("DELETE FROM users WHERE id = 1");
    assertThat(simulation.tryRunUntil(delete::isDone, timeoutMillis)).isTrue();
    assertThat(delete.getValue().requireSuccess().notices()).isEmpty();
  }

  private void assertTasksAreUnassigned(long taskCount) {
    assertThat(connection.query("SELECT count(*), count(assignee_id) FROM tasks"))
        .containsExactly(List.of(taskCount, 0L));
    assertThat(
            connection.query(
                "SELECT count(*) FROM tasks WHERE project_id = -1 AND assignee_id IS NULL"))
        .containsExactly(List.of(taskCount / 10));
    assertThat(connection.query("SELECT * FROM kindb.check")).isEmpty();
  }
}
