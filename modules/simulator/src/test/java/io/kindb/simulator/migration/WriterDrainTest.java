package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.cluster.TwoClientTestBase;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A table lock first waits a bounded time for the open transactions that it would fail. */
class WriterDrainTest extends TwoClientTestBase {
  private static final String MIGRATION =
      "ALTER TABLE tasks RENAME points TO cents; UPDATE tasks SET cents = cents * 100";
  private static final String INSERT = "INSERT INTO tasks VALUES (7, 2, 7)";

  private final SimulatedConnection laterClient = cluster.connect(2);

  @BeforeEach
  void createTables() {
    cluster.waitUntilLatestVersionIsActive();
    client.query(
        """
        CREATE TABLE projects (id int PRIMARY KEY);
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE, points int);
        CREATE TABLE notes (task_id int REFERENCES tasks ON DELETE CASCADE);
        INSERT INTO projects VALUES (1), (2); INSERT INTO tasks VALUES (1, 1, 1), (2, 2, 2)""");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO tasks VALUES (3, 2, 3)        | 600
          UPDATE tasks SET points = 5 WHERE id = 1  | 700
          SELECT FROM tasks WHERE id = 1 FOR UPDATE | 300
          INSERT INTO notes VALUES (1)              | 300
          DELETE FROM projects WHERE id = 1         | 200
          """)
  void openWriterFinishesBeforeTheLockAndANewOneAfterIt(String write, long expectedCents) {
    otherClient.query("BEGIN;" + write);
    Promise<SqlResult> migration = client.execute(MIGRATION);
    simulation.runFor(1_000);
    Promise<SqlResult> laterInsert = laterClient.execute("BEGIN;" + INSERT);
    simulation.runFor(1_000);
    assertThat(List.of(migration, laterInsert)).noneMatch(Promise::isDone);

    otherClient.query("INSERT INTO tasks VALUES (4, 2, 0); COMMIT");
    simulation.runFor(1_000);
    assertThat(migration.isDone()).isTrue();
    migration.getValue().requireSuccess();
    simulation.await(laterInsert).requireSuccess();
    laterClient.query("COMMIT");
    assertThat(client.query("SELECT sum(cents) FROM tasks"))
        .containsExactly(List.of(expectedCents + 7));
  }

  @Test
  void idleWriterFailsAfterTheBoundedWait() {
    otherClient.query("BEGIN;" + INSERT);
    Promise<SqlResult> migration = client.execute(MIGRATION);
    simulation.runFor(6_000);
    assertThat(migration.isDone()).isTrue();
    migration.getValue().requireSuccess();
    assertThat(otherClient.awaitResult("COMMIT").getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @ParameterizedTest
  @CsvSource({"lock_timeout, LOCK_NOT_AVAILABLE", "statement_timeout, QUERY_CANCELED"})
  void timeoutEndsTheWaitOfTheLockAndOfNewWriters(String setting, SqlState expected) {
    otherClient.query("BEGIN; UPDATE tasks SET points = 5");
    client.query("SET %s = '1s'".formatted(setting));
    assertThat(client.awaitResult("BEGIN; SAVEPOINT s; LOCK TABLE tasks").getSqlState())
        .isEqualTo(expected);
    laterClient.query("SET lock_timeout = 100; BEGIN; %s; COMMIT".formatted(INSERT));
    otherClient.query("COMMIT");
    client.query("ROLLBACK TO s; %s; COMMIT".formatted(MIGRATION));
    assertThat(client.query("SELECT sum(cents) FROM tasks")).containsExactly(List.of(1_700L));
  }

  @Test
  void lockWaitsForNeitherOtherTablesNorAFailedNode() {
    otherClient.query("BEGIN; INSERT INTO projects VALUES (3); SELECT FROM tasks");
    client.query("SET lock_timeout = 500;" + MIGRATION);
    otherClient.query("COMMIT");
    cluster.crashNode(2);
    simulation.runFor(5_000);
    assertThat(client.awaitResult("BEGIN; LOCK TABLE tasks; COMMIT").error()).isNull();
  }

  @Test
  void newWritersContinueAfterTheFailureOfTheLockingNode() {
    otherClient.query("BEGIN; UPDATE tasks SET points = 5");
    var _ = client.execute(MIGRATION);
    simulation.runFor(1_000);
    cluster.crashNode(0);
    assertThat(laterClient.awaitResult("BEGIN; %s; COMMIT".formatted(INSERT)).error()).isNull();
  }
}
