package io.kindb.simulator.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.control.AdminRequest;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Beside writers, no read-only statement or transaction fails or changes in a planned change. */
class PlannedChangeReadTest {
  private static final int ACCOUNT_COUNT = 3_000;
  private static final int HOT_ACCOUNT_COUNT = 100;
  private static final String HOT_QUERY =
      "SELECT balance, id FROM accounts WHERE id <= %d ORDER BY id".formatted(HOT_ACCOUNT_COUNT);

  private final List<Promise<Unit>> clients = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();
  private SimulatedCluster cluster;
  private boolean isRunning = true;
  private int checkedResultCount;

  @Test
  void joinFailsNoRead() {
    startClients(3);
    int nodeIndex = cluster.addNode();
    cluster.waitUntilReady();
    String query =
        "SELECT 1 FROM kindb.nodes WHERE leader_count >= 3 AND replica_count >= 11 AND node_id = "
            + cluster.getNodeId(nodeIndex);
    SimulatedConnection connection = cluster.connect(0);
    while (connection.query(query).isEmpty()) {
      cluster.getSimulation().runFor(500);
    }
    assertClientsSucceed();
  }

  @Test
  void decommissionFailsNoRead() {
    startClients(4);
    cluster.callAdmin(new AdminRequest.Decommission(cluster.getNodeId(3)));
    cluster.getSimulation().runUntil(() -> cluster.isRemoved(3));
    assertClientsSucceed();
  }

  private void startClients(int nodeCount) {
    cluster = SimulatedCluster.start(1, nodeCount, 16);
    cluster.callAdmin(
        new AdminRequest.Configure(null, /* movesPerMinute= */ 600, null, null, null));
    SimulatedConnection setup = cluster.connect(0);
    setup.query("CREATE TABLE accounts (id int PRIMARY KEY, balance bigint, note text)");
    setup.query("CREATE INDEX ON accounts (balance)");
    setup.query(
        "INSERT INTO accounts SELECT id, 0, repeat('x', 100) FROM generate_series(1, %d) id"
            .formatted(ACCOUNT_COUNT));
    startClient(this::runStreamedQuery);
    for (int index = 0; index < 3; index++) {
      startClient(this::transferAmount);
      startClient(this::runReport);
      startClient(this::readCursor);
      cluster.getSimulation().runFor(500);
    }
  }

  private void startClient(Function<SimulatedConnection, Promise<?>> operation) {
    SimulatedConnection connection = cluster.connect(0);
    clients.add(Promise.repeatWhile(() -> operation.apply(connection).map(_ -> isRunning)));
  }

  /** Keeps the sum of all balances at 0, with a transaction over several partitions. */
  private Promise<?> transferAmount(SimulatedConnection connection) {
    RandomGenerator random = cluster.getSimulation().getRandom();
    int id = random.nextInt(1, HOT_ACCOUNT_COUNT);
    return connection
        .execute(
            "UPDATE accounts SET balance = balance + %d * (2 * (id - %d) - 1) WHERE id IN (%d, %d)"
                .formatted(random.nextInt(1, 1_000), id, id, id + 1))
        .then(_ -> awaitDelay(5));
  }

  private Promise<?> runStreamedQuery(SimulatedConnection connection) {
    return connection
        .execute("SELECT balance, note FROM accounts WHERE balance BETWEEN -10000000 AND 10000000")
        .map(result -> checkResult(result, ACCOUNT_COUNT))
        .then(_ -> awaitDelay(200));
  }

  private Promise<?> runReport(SimulatedConnection connection) {
    return connection
        .execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
        .then(_ -> connection.execute(HOT_QUERY))
        .then(first -> repeatQuery(connection, checkResult(first, HOT_ACCOUNT_COUNT)))
        .then(_ -> connection.execute("ROLLBACK"));
  }

  private Promise<SqlResult> repeatQuery(SimulatedConnection connection, SqlResult first) {
    return awaitDelay(1_500)
        .then(_ -> connection.execute(HOT_QUERY))
        .map(
            second -> {
              if (second.error() == null && !second.rows().equals(first.rows())) {
                failures.add("rows=%s changed to %s".formatted(first.rows(), second.rows()));
              }
              return checkResult(second, HOT_ACCOUNT_COUNT);
            });
  }

  private Promise<?> readCursor(SimulatedConnection connection) {
    return connection
        .execute("BEGIN; DECLARE balances CURSOR FOR " + HOT_QUERY)
        .then(_ -> awaitDelay(1_500))
        .then(_ -> connection.execute("FETCH ALL FROM balances"))
        .map(result -> checkResult(result, HOT_ACCOUNT_COUNT))
        .then(_ -> connection.execute("ROLLBACK"));
  }

  private SqlResult checkResult(SqlResult result, int expectedRowCount) {
    long sum = result.rows().stream().mapToLong(row -> (Long) row.getFirst()).sum();
    if (result.error() != null || result.rows().size() != expectedRowCount || sum != 0) {
      failures.add(
          "error=%s, rowCount=%d, sum=%d".formatted(result.error(), result.rows().size(), sum));
    }
    checkedResultCount++;
    return result;
  }

  private Promise<Unit> awaitDelay(long delayMillis) {
    var elapsed = new Promise<Unit>();
    cluster.getSimulation().schedule(delayMillis, () -> elapsed.complete(Unit.VALUE));
    return elapsed;
  }

  private void assertClientsSucceed() {
    cluster.getSimulation().runFor(2_000);
    isRunning = false;
    cluster.getSimulation().await(Promise.all(clients));
    assertThat(failures).as("failures of %d results", checkedResultCount).isEmpty();
    assertThat(checkedResultCount).isGreaterThan(20);
  }
}
