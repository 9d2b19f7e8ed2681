package io.kindb.simulator.run;

import static io.kindb.runtime.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Increments a counter by a read and a later write, which only an advisory lock keeps apart from
 * those of other sessions. The lock of a removed gateway must be freed, and its holder must then
 * write nothing.
 */
final class AdvisoryLockWorkload implements Workload {
  private static final int MAX_HOLD_MILLIS = 1_500;

  /**
   * A pause after the confirmation of the lock leaves only the commit's condition to stop a write.
   */
  private static final int PAUSE_PERCENT = 25;

  private final FaultInjector faults;
  private final Choices choices;
  private final RunStatistics statistics;
  private final Set<Long> acknowledgedValues = new HashSet<>();
  private long maxAcknowledgedValue;

  AdvisoryLockWorkload(FaultInjector faults, Choices choices, RunStatistics statistics) {
    this.faults = faults;
    this.choices = choices;
    this.statistics = statistics;
  }

  @Override
  public void createTables(SimulatedConnection connection) {
    connection.query(
        "CREATE TABLE guarded_counter (id integer PRIMARY KEY, value bigint NOT NULL)");
    connection.query("INSERT INTO guarded_counter VALUES (1, 0)");
  }

  @Override
  public List<ClientRole> listClientRoles() {
    return List.of(new ClientRole(3, 1_000, this::runIncrement));
  }

  @Override
  public void checkFinalState(SimulatedConnection connection) {
    connection.query(
        "BEGIN; SET LOCAL lock_timeout = '10s'; SELECT pg_advisory_xact_lock(1); COMMIT");
    long value =
        getValue(connection.awaitResult("SELECT value FROM guarded_counter").requireSuccess());
    checkInvariant(
        value >= maxAcknowledgedValue,
        "the guarded counter has value=%d below maxAcknowledgedValue=%d",
        value,
        maxAcknowledgedValue);
  }

  /** The end of the session frees the lock. */
  private Promise<Unit> runIncrement(Client client) {
    return client
        .execute("SELECT 1 WHERE pg_try_advisory_lock(1)")
        .then(
            result ->
                isSuccess(result) && !result.rows().isEmpty()
                    ? client
                        .execute("SELECT value FROM guarded_counter")
                        .then(read -> writeValue(client, read))
                    : Promise.done())
        .then(_ -> client.reconnect());
  }

  private Promise<Unit> writeValue(Client client, SqlResult read) {
    if (!isSuccess(read)) {
      return Promise.done();
    }
    long value = getValue(read) + 1;
    return client
        .pause(MAX_HOLD_MILLIS)
        .then(
            _ -> {
              if (choices.drawChance(PAUSE_PERCENT)) {
                faults.scheduleGatewayPause(client);
              }
              return client.execute("UPDATE guarded_counter SET value = " + value);
            })
        .map(
            result -> {
              if (isSuccess(result)) {
                checkInvariant(
                    acknowledgedValues.add(value),
                    "two holders of an advisory lock wrote value=%d",
                    value);
                maxAcknowledgedValue = Math.max(maxAcknowledgedValue, value);
                statistics.countEvent("advisory lock: increment");
              }
              return Unit.VALUE;
            });
  }

  /** Throws a failure that is not transient. */
  private static boolean isSuccess(SqlResult result) {
    if (result.isTransientFailure()) {
      return false;
    }
    result.requireSuccess();
    return true;
  }

  private static long getValue(SqlResult result) {
    return (Long) requireNonNull(result.rows().getFirst().getFirst());
  }
}
