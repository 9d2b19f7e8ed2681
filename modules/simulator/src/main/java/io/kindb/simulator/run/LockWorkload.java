package io.kindb.simulator.run;

import static java.util.Objects.requireNonNull;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.model.LockHistory;
import io.kindb.simulator.model.LockHistory.Grant;
import io.kindb.simulator.model.LockHistory.Strength;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Blocks that use a few rows as mutexes, in every strength and in any order, so they wait and
 * deadlock. {@link LockHistory} checks mutual exclusion (I17).
 */
final class LockWorkload implements Workload {
  private static final int CLIENT_COUNT = 4;

  /** Longer than a failover, so that another block can take a lost lock before this one ends. */
  private static final int MAX_LONG_HOLD_MILLIS = 2_500;

  private final Simulation simulation;
  private final Choices choices;
  private final RunStatistics statistics;
  private final int rowCount;
  private final int maxHoldMillis;
  private final LockHistory history = new LockHistory();

  LockWorkload(Simulation simulation, RunStatistics statistics) {
    this.simulation = simulation;
    this.statistics = statistics;
    choices = new Choices(simulation.getRandom());
    rowCount = choices.drawNumber(1, 2, 3, 6);
    maxHoldMillis = choices.drawNumber(5, 40, 200);
  }

  @Override
  public void createTables(SimulatedConnection connection) {
    connection.query("CREATE TABLE mutexes (id int PRIMARY KEY, value bigint NOT NULL)");
    connection.query("CREATE TABLE mutex_references (mutex_id int REFERENCES mutexes)");
    connection.query(
        "INSERT INTO mutexes SELECT generate_series(0, %d), 0".formatted(rowCount - 1));
  }

  @Override
  public List<ClientRole> listClientRoles() {
    return List.of(
        new ClientRole(CLIENT_COUNT, 600, this::runBlock),
        new ClientRole(1, 1_000, this::runAutocommitIncrement),
        new ClientRole(1, 12_000, this::changeSchema));
  }

  /** The query would time out if a lock had outlived its transaction. */
  @Override
  public void checkFinalState(SimulatedConnection connection) {
    history.checkHistory(
        connection
            .query(
                "BEGIN; SET LOCAL lock_timeout = '10s'; SELECT value FROM mutexes ORDER BY id FOR UPDATE; COMMIT")
            .stream()
            .map(row -> getNumber(row, 0))
            .toList());
  }

  private Promise<Unit> runBlock(Client client) {
    var grants = new ArrayList<Grant>();
    Promise<SqlResult> lastResult =
        client.execute(
            choices.drawText(
                "BEGIN",
                "BEGIN",
                "BEGIN",
                "BEGIN; SET LOCAL lock_timeout = '50ms'",
                "BEGIN ISOLATION LEVEL REPEATABLE READ"));
    for (int count = choices.drawNumber(1, 1, 2, 3); count > 0; count--) {
      lastResult =
          lastResult.then(
              previous ->
                  previous.error() != null
                      ? Promise.of(previous)
                      : runStep(client, grants).then(result -> hold(client, result)));
    }
    return lastResult.then(result -> endBlock(client, result, grants));
  }

  private Promise<SqlResult> hold(Client client, SqlResult result) {
    int maxMillis = choices.drawChance(4) ? MAX_LONG_HOLD_MILLIS : maxHoldMillis;
    return client.pause(result.error() == null ? maxMillis : 0).map(_ -> result);
  }

  /** A lock that is taken after a savepoint and released with it promises nothing. */
  private Promise<SqlResult> runStep(Client client, List<Grant> grants) {
    if (!choices.drawChance(15)) {
      return takeLock(client, grants);
    }
    return client
        .execute("SAVEPOINT released")
        .then(
            result ->
                result.error() == null ? takeLock(client, new ArrayList<>()) : Promise.of(result))
        .then(
            result ->
                result.isOutcomeUnknown() || !client.isConnected()
                    ? Promise.of(result)
                    : hold(client, result).then(_ -> client.execute("ROLLBACK TO released")));
  }

  private Promise<SqlResult> takeLock(Client client, List<Grant> grants) {
    int row = choices.drawIndex(rowCount);
    int choice = choices.drawIndex(10);
    if (choice == 0) {
      String sql = "INSERT INTO mutex_references VALUES (%d) RETURNING mutex_id, 0".formatted(row);
      return runLockingStatement(client, sql, Strength.KEY_SHARE, grants);
    }
    if (choice == 1) {
      return runIncrement(client, row, "value + 1", grants);
    }
    Strength strength = choices.drawElement(List.of(Strength.values()));
    String sql =
        choices
            .drawText(
                "SELECT id, value FROM mutexes WHERE id = %1$d FOR %2$s",
                "SELECT id, value FROM mutexes WHERE id = %1$d FOR %2$s",
                "SELECT id, value FROM mutexes WHERE id = %1$d FOR %2$s NOWAIT",
                "SELECT id, value FROM mutexes WHERE id >= %1$d ORDER BY id LIMIT 2 FOR %2$s",
                "SELECT id, value FROM mutexes ORDER BY id LIMIT 1 FOR %2$s SKIP LOCKED")
            .formatted(row, strength.name().replace('_', ' '));
    return runLockingStatement(client, sql, strength, grants)
        .then(
            result -> {
              if (result.rows().isEmpty()
                  || result.error() != null
                  || strength == Strength.KEY_SHARE
                  || choices.drawChance(50)) {
                return Promise.of(result);
              }
              // Only the lock keeps this value from overwriting another client's increment.
              List<@Nullable Object> locked = result.rows().getFirst();
              String value = Long.toString(getNumber(locked, 1) + 1);
              return hold(client, result)
                  .then(_ -> runIncrement(client, (int) getNumber(locked, 0), value, grants));
            });
  }

  private Promise<SqlResult> runIncrement(
      Client client, int row, String value, List<Grant> grants) {
    return execute(client, "UPDATE mutexes SET value = %s WHERE id = %d".formatted(value, row))
        .map(
            result -> {
              if (result.error() == null) {
                grants.add(new Grant(row, Strength.NO_KEY_UPDATE, simulation.getNowNanos(), true));
              }
              return result;
            });
  }

  /** {@code sql} returns the id of each row that it locks. */
  private Promise<SqlResult> runLockingStatement(
      Client client, String sql, Strength strength, List<Grant> grants) {
    return execute(client, sql)
        .map(
            result -> {
              if (result.error() == null) {
                for (List<@Nullable Object> row : result.rows()) {
                  grants.add(
                      new Grant(
                          (int) getNumber(row, 0), strength, simulation.getNowNanos(), false));
                }
                statistics.addCount("lock: row skipped", result.rows().isEmpty() ? 1 : 0);
              }
              return result;
            });
  }

  private Promise<Unit> endBlock(Client client, SqlResult lastResult, List<Grant> grants) {
    if (choices.drawChance(3)) {
      statistics.countEvent("lock: connection closed in a block");
      return client.reconnect();
    }
    if (lastResult.error() != null || choices.drawChance(10)) {
      return client.execute("ROLLBACK").map(_ -> Unit.VALUE);
    }
    long commitNanos = simulation.getNowNanos();
    return execute(client, "COMMIT").map(result -> recordOutcome(grants, commitNanos, result));
  }

  /** The statement holds its lock at some instant between its start and its end. */
  private Promise<Unit> runAutocommitIncrement(Client client) {
    int row = choices.drawIndex(rowCount);
    long startNanos = simulation.getNowNanos();
    return execute(client, "UPDATE mutexes SET value = value + 1 WHERE id = " + row)
        .map(
            result ->
                recordOutcome(
                    List.of(new Grant(row, Strength.NO_KEY_UPDATE, simulation.getNowNanos(), true)),
                    startNanos,
                    result));
  }

  /** A rewrite gives the rows new keys in storage, which the earlier locks do not cover. */
  private Promise<Unit> changeSchema(Client client) {
    String sql =
        choices.drawText(
            "ALTER TABLE mutexes ALTER value TYPE bigint USING value + 0",
            "ALTER TABLE mutexes ADD COLUMN IF NOT EXISTS note text",
            "ALTER TABLE mutexes DROP COLUMN IF EXISTS note");
    return client.applySchemaChange(sql, statistics);
  }

  private Unit recordOutcome(List<Grant> grants, long commitNanos, SqlResult result) {
    if (result.error() == null) {
      history.recordCommit(grants, commitNanos);
      grants.forEach(grant -> statistics.countEvent("lock: committed with " + grant.strength()));
    } else if (result.isOutcomeUnknown()) {
      history.recordUnknownOutcome(grants);
    }
    return Unit.VALUE;
  }

  private Promise<SqlResult> execute(Client client, String sql) {
    return client
        .execute(sql)
        .map(
            result -> {
              if (!result.isTransientFailure()) {
                return result.requireSuccess();
              }
              statistics.countEvent(
                  "lock: statement failed with " + result.getSqlState().getCode());
              return result;
            });
  }

  private static long getNumber(List<@Nullable Object> row, int index) {
    return (Long) requireNonNull(row.get(index));
  }
}
