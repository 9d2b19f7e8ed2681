package io.kindb.simulator.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.RowLockTestBase;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements whose WITH clause writes, beside other sessions. */
class CombinedWritesTest extends RowLockTestBase {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE projects SET counter = 10 WHERE id = 1",
        "UPDATE tasks SET state = 10 WHERE id = 12"
      })
  void everyPartKeepsItsTargetsAcrossALongWait(String blocker) {
    client.query("BEGIN; " + blocker);
    var statement =
        startBlocked(
            otherClient,
            """
        WITH p AS (UPDATE projects SET counter = counter + 1 WHERE id < 3 RETURNING counter),
          t AS (UPDATE tasks SET state = state + 1 WHERE project_id = 1 RETURNING state)
        SELECT (SELECT sum(counter) FROM p) + sum(state) FROM t""");
    simulation.runFor(30_000);
    client.query("INSERT INTO tasks VALUES (14, 1, 100); COMMIT");

    assertThat(format(awaitUnblocked(statement))).isEqualTo("[[15]]");
    assertThat(countRows("tasks WHERE state IN (1, 11)")).isEqualTo(3);
  }

  @Test
  void concurrentWorkersMoveEachRowOnce() {
    client.query(
        "CREATE TABLE archive (id int); INSERT INTO tasks SELECT generate_series(100, 126), 2, 0");
    String move =
        """
        WITH d AS (DELETE FROM tasks WHERE id = (SELECT id FROM tasks ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id),
          u AS (UPDATE projects SET counter = counter + (SELECT count(*) FROM d) WHERE id = 3)
        INSERT INTO archive SELECT id FROM d""";
    for (int round = 0; round < 10; round++) {
      var results =
          Stream.of(client, otherClient, thirdClient).map(worker -> worker.execute(move)).toList();
      assertThat(simulation.await(Promise.all(results)))
          .extracting(RowLockTestBase::format)
          .containsOnly("INSERT 0 1");
    }

    assertThat(
            format(
                client.awaitResult(
                    "SELECT count(*), count(DISTINCT id), (SELECT max(counter) FROM projects) FROM archive")))
        .isEqualTo("[[30, 30, 30]]");
    assertThat(countRows("tasks")).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH d AS (DELETE FROM projects WHERE id = 1) UPDATE tasks SET project_id = 2",
        "WITH d AS (DELETE FROM tasks RETURNING id) INSERT INTO projects SELECT id FROM d ON CONFLICT DO NOTHING"
      })
  void refusesInteractingParts(String statement) {
    assertThat(format(client.awaitResult(statement))).isEqualTo("0A000");
  }
}
