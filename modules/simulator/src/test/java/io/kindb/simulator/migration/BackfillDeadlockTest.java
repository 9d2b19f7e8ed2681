package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A backfill needs a row lock of a transaction that waits for the backfill's block. */
class BackfillDeadlockTest {
  @ParameterizedTest
  @CsvSource({"1, 2", "2, 1", "2, 2"})
  void waiterGivesUpWhicheverRowItWrites(int lockedId, int changedId) {
    SimulatedCluster cluster = SimulatedCluster.start(1, 3, 4);
    SimulatedConnection migration = cluster.connect(0);
    SimulatedConnection writer = cluster.connect(1);
    migration.query("CREATE TABLE tasks (id int PRIMARY KEY, points int)");
    migration.query("INSERT INTO tasks VALUES (1, 10), (2, 20)");
    migration.query("BEGIN; ALTER TABLE tasks ADD estimate int");
    writer.query("BEGIN; UPDATE tasks SET points = 1 WHERE id = " + lockedId);
    var keyUpdate = writer.execute("UPDATE tasks SET id = 9 WHERE id = " + changedId);
    cluster.getSimulation().runFor(1_000);
    assertThat(keyUpdate.isDone()).isFalse();

    var backfill = migration.execute("UPDATE tasks SET estimate = points");
    cluster.getSimulation().runFor(10_000);

    assertThat(backfill.isDone()).isTrue();
    assertThat(keyUpdate.getValue().getSqlState()).isEqualTo(SqlState.DEADLOCK_DETECTED);
    migration.query("COMMIT");
    assertThat(migration.query("SELECT estimate FROM tasks ORDER BY id"))
        .containsExactly(List.of(10L), List.of(20L));
  }
}
