package io.kindb.simulator.run;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.Simulation;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** A client that sends one request at a time, and moves to another node when its node fails. */
final class Client {
  private static final List<String> CASCADE_WAITS = List.of("0", "100ms", "5s", "60s", "60s");

  /** The default of 1 s alone would let deadlocks take most of a run's time. */
  private static final List<String> DEADLOCK_TIMEOUTS = List.of("5ms", "20ms", "100ms", "1s");

  private static final int MAX_STAGING_PAUSE_MILLIS = 200;
  private static final long RETRY_DELAY_MILLIS = 100;

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private SimulatedConnection connection;
  private int nodeIndex;
  private boolean isConfigured;

  Client(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
    random = simulation.getRandom();
    connection = cluster.connect(0);
  }

  Promise<SqlResult> execute(String sql) {
    return connection.execute(sql);
  }

  /** Repeats an idempotent query until it gets a definite answer. */
  Promise<SqlResult> executeUntilAnswered(String sql) {
    return execute(sql)
        .then(
            result ->
                result.isTransientFailure()
                    ? sleep(RETRY_DELAY_MILLIS)
                        .then(_ -> reconnect())
                        .then(_ -> executeUntilAnswered(sql))
                    : Promise.of(result));
  }

  /** Repeats idempotent DDL until it gets a definite answer. Some of it is staged in a block. */
  Promise<SqlResult> changeSchema(String sql) {
    if (random.nextInt(4) != 0) {
      return executeUntilAnswered(sql);
    }
    return executeUntilAnswered("BEGIN; %s; COMMIT".formatted(sql))
        .then(
            result ->
                result.error() == null ? Promise.of(result) : execute("ROLLBACK").map(_ -> result));
  }

  /** As {@link #changeSchema}, for DDL that must succeed. Counts it in {@code statistics}. */
  Promise<Unit> applySchemaChange(String sql, RunStatistics statistics) {
    return changeSchema(sql)
        .map(
            result -> {
              statistics.countSchemaChange(sql, result.requireSuccess());
              return Unit.VALUE;
            });
  }

  /** Stages DDL in a block that never commits, so no other client may see any effect of it. */
  Promise<SqlResult> stageAndRollBack(String sql) {
    return execute("BEGIN; " + sql)
        .then(
            result ->
                pause(MAX_STAGING_PAUSE_MILLIS)
                    .then(
                        _ ->
                            random.nextInt(4) == 0
                                ? reconnect()
                                : execute("ROLLBACK").map(_ -> Unit.VALUE))
                    .map(_ -> result));
  }

  /**
   * Runs {@code action}, with random pauses of up to {@code maxPauseMillis}, until {@code stopped}.
   */
  Promise<Unit> repeatAction(
      BooleanSupplier stopped, int maxPauseMillis, Supplier<Promise<Unit>> action) {
    Promise<Unit> finished =
        Promise.repeatWhile(
            () ->
                sleep(
                        random.nextInt(3) == 0
                            ? random.nextInt(maxPauseMillis)
                            : random.nextInt(1 + maxPauseMillis / 20))
                    .then(
                        _ ->
                            isConfigured && connection.isOpen() && random.nextInt(20) != 0
                                ? Promise.done()
                                : reconnect())
                    .then(_ -> connection.isOpen() ? action.get() : sleep(RETRY_DELAY_MILLIS))
                    .map(_ -> !stopped.getAsBoolean()));
    finished.onValue(_ -> connection.close());
    return finished;
  }

  int getNodeIndex() {
    return nodeIndex;
  }

  boolean isConnected() {
    return connection.isOpen();
  }

  void disconnect() {
    connection.close();
  }

  /** Ends the session, also inside a transaction block, and opens one on a random node. */
  Promise<Unit> reconnect() {
    connection.close();
    isConfigured = true;
    nodeIndex = random.nextInt(cluster.getSqlNodeCount());
    connection = cluster.connect(nodeIndex);
    return execute(
            "SET cascade_wait = '%s'; SET deadlock_timeout = '%s'"
                .formatted(
                    CASCADE_WAITS.get(random.nextInt(CASCADE_WAITS.size())),
                    DEADLOCK_TIMEOUTS.get(random.nextInt(DEADLOCK_TIMEOUTS.size()))))
        .map(_ -> Unit.VALUE);
  }

  Promise<Unit> pause(int maxPauseMillis) {
    return maxPauseMillis == 0 ? Promise.done() : sleep(random.nextInt(maxPauseMillis));
  }

  private Promise<Unit> sleep(long delayMillis) {
    var elapsed = new Promise<Unit>();
    simulation.schedule(delayMillis, () -> elapsed.complete(Unit.VALUE));
    return elapsed;
  }
}
