package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.cluster.TwoClientTestBase;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In cluster version 6, any block with a staged column may be filling it without a lock. */
class StagedColumnWaitTest extends TwoClientTestBase {
  private static final String ADD_COLUMN = "BEGIN; ALTER TABLE tasks ADD first int;";

  StagedColumnWaitTest() {
    super(SimulatedCluster.startInVersion(1, 3, 8, /* clusterVersion= */ 6));
  }

  @BeforeEach
  void createTables() {
    client.query(
        """
        CREATE TABLE projects (id int PRIMARY KEY);
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE);
        INSERT INTO projects VALUES (1);
        INSERT INTO tasks VALUES (1, 1)""");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO tasks VALUES (2)",
        "INSERT INTO tasks VALUES (2, 1), (3, 1)",
        "UPDATE tasks SET project_id = NULL WHERE id = 1",
        "DELETE FROM tasks WHERE id = 1",
        "DELETE FROM projects WHERE id = 1",
        "BEGIN; SELECT FROM tasks WHERE id = 1 FOR UPDATE; COMMIT",
        "BEGIN; DELETE FROM projects WHERE id = 1; COMMIT",
        "DO 'BEGIN INSERT INTO tasks VALUES (2); END'"
      })
  void writerWaitsForTheBlock(String write) {
    client.query(ADD_COLUMN);

    Promise<SqlResult> result = otherClient.execute(write);
    simulation.runFor(2_000);

    assertThat(result.isDone()).isFalse();
    client.query("COMMIT");
    simulation.await(result).requireSuccess();
  }

  @Test
  void readersAndOtherTablesDoNotWait() {
    client.query(ADD_COLUMN);

    otherClient.query("SET lock_timeout = '1s'; INSERT INTO projects SELECT 1 + id FROM tasks");

    assertThat(countRows("projects")).isEqualTo(2);
  }

  @Test
  void earlierWriteDoesNotCommitAfterTheBlock() {
    otherClient.query("BEGIN; INSERT INTO tasks VALUES (2)");
    client.query(ADD_COLUMN + "COMMIT");

    assertThat(otherClient.awaitResult("COMMIT").getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }
}
