package io.kindb.simulator.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.RowLockTestBase;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.runtime.NetworkConditions;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** Counts the serial round trips between nodes in contended transactions, by simulated time. */
class LockRoundCountTest extends RowLockTestBase {
  private static final int ROUND_TRIP_MILLIS = 10;
  private static final int CLIENT_COUNT = 6;
  private static final int DURATION_MILLIS = 10_000;

  private int nextId = 100;
  private int commitCount;

  @Test
  void counterPassesToTheNextWriterBeforeTheOutcomeIsApplied() {
    assertThat(
            measureRoundsPerCommit(
                id ->
                    "UPDATE projects SET counter = counter + 1 WHERE id = 3; INSERT INTO tasks VALUES (%d, 3)"
                        .formatted(id)))
        .isLessThan(5);
  }

  @Test
  void skippedRowsCostNoRoundTripOfTheirOwn() {
    client.query("INSERT INTO tasks SELECT generate_series(100, 199), 2, 0");
    client.query("BEGIN; SELECT FROM tasks WHERE id < 120 FOR UPDATE");
    delayNetwork();
    long startMillis = simulation.getNowMillis();

    assertThat(
            format(
                otherClient.awaitResult(
                    "BEGIN; SELECT id FROM tasks ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED")))
        .isEqualTo("[[120]]");

    assertThat((double) (simulation.getNowMillis() - startMillis) / ROUND_TRIP_MILLIS)
        .isLessThan(8);
  }

  /** Each client repeats a block with the statements for a new id. */
  private double measureRoundsPerCommit(IntFunction<String> statements) {
    delayNetwork();
    for (int index = 0; index < CLIENT_COUNT; index++) {
      SimulatedConnection connection = cluster.connect(index % 3);
      Promise.repeatWhile(
          () ->
              connection
                  .execute("BEGIN; " + statements.apply(nextId++) + "; COMMIT")
                  .map(
                      result -> {
                        commitCount += result.error() == null ? 1 : 0;
                        return true;
                      }));
    }
    simulation.runFor(DURATION_MILLIS);
    assertThat(nextId - 100 - commitCount)
        .as("unfinished or failed blocks")
        .isEqualTo(CLIENT_COUNT);
    return (double) DURATION_MILLIS / ROUND_TRIP_MILLIS / commitCount;
  }

  private void delayNetwork() {
    int oneWayMicros = 500 * ROUND_TRIP_MILLIS;
    simulation
        .getNetwork()
        .setConditions(new NetworkConditions(oneWayMicros, oneWayMicros, 0, 0, 0, 0));
  }
}
