package io.kindb.simulator.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.RowLockTestBase;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.Simulation;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** LOCK TABLE excludes the row locks of other sessions, including those of new references. */
class TableLockTest {
  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, 8);
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedConnection locker = cluster.connect(0);
  private final SimulatedConnection other = cluster.connect(1);

  @BeforeEach
  void createTables() {
    cluster.waitUntilLatestVersionIsActive();
    locker.query(
        """
        CREATE TABLE projects (id int PRIMARY KEY, code int UNIQUE, size int);
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE, points int);
        CREATE TABLE links (id int PRIMARY KEY, code int REFERENCES projects (code) ON DELETE CASCADE INITIALLY DEFERRED);
        CREATE TABLE quotas (id int PRIMARY KEY, used int);
        INSERT INTO projects VALUES (1, 1, 0), (2, 2, 0);
        INSERT INTO tasks VALUES (2, 2, 0);
        INSERT INTO quotas VALUES (1, 0)""");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      LOCK TABLE projects | INSERT INTO tasks VALUES (1, 1)
      LOCK TABLE projects | BEGIN; INSERT INTO tasks VALUES (1, 1)
      LOCK TABLE projects | UPDATE tasks SET project_id = 1
      LOCK TABLE projects | INSERT INTO links VALUES (1, 1)
      LOCK TABLE projects; ALTER TABLE projects ALTER size TYPE text | INSERT INTO tasks VALUES (1, 1)
      ALTER TABLE projects ALTER size TYPE text; LOCK TABLE projects | INSERT INTO tasks VALUES (1, 1)
      """)
  void newReferenceWaitsForTheLock(String lock, String write) {
    locker.query("BEGIN; " + lock);
    Promise<SqlResult> result = other.execute(write);
    simulation.runFor(1_000);

    locker.query("DELETE FROM projects WHERE id = 1; COMMIT");

    assertThat(simulation.await(result).getSqlState()).isEqualTo(SqlState.FOREIGN_KEY_VIOLATION);
  }

  @ParameterizedTest
  @ValueSource(strings = {"COMMIT", "ROLLBACK", "ROLLBACK TO unlocked"})
  void waitingReferenceSucceedsWhenTheLockEnds(String end) {
    locker.query("BEGIN; CREATE TABLE notes (id int); SAVEPOINT unlocked; LOCK TABLE projects");
    Promise<SqlResult> insert = other.execute("INSERT INTO tasks VALUES (1, 1)");
    simulation.runFor(1_000);
    assertThat(insert.isDone()).isFalse();

    locker.query(end);

    simulation.await(insert).requireSuccess();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      LOCK TABLE projects | UPDATE tasks SET points = 1
      LOCK TABLE projects | INSERT INTO tasks VALUES (1, NULL)
      LOCK TABLE projects | DELETE FROM tasks
      ALTER TABLE projects ALTER size TYPE text | INSERT INTO tasks VALUES (1, 1)
      """)
  void otherWritesOfChildrenDoNotWait(String change, String write) {
    locker.query("BEGIN; " + change);

    other.query("SET lock_timeout = 1000; " + write);

    assertThat(locker.awaitResult("COMMIT").error()).isNull();
  }

  @Test
  void blockFillsReferencesToItsLockedTable() {
    locker.query("INSERT INTO tasks SELECT g, 2 FROM generate_series(3, 20000) g");

    locker.query(
        "LOCK TABLE projects; ALTER TABLE tasks ADD owner_id int REFERENCES projects; UPDATE tasks SET owner_id = 1; INSERT INTO links VALUES (1, 1)");

    assertThat(other.query("SELECT count(owner_id) FROM tasks")).containsExactly(List.of(19_999L));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT FROM projects WHERE id = 1 FOR UPDATE",
        "UPDATE projects SET size = 1 WHERE id = 1",
        "INSERT INTO tasks VALUES (1, 1)"
      })
  void rowLockHolderDoesNotCommitAfterTheLock(String statement) {
    other.query("BEGIN; " + statement);

    locker.query("LOCK TABLE projects; UPDATE quotas SET used = 1");

    assertThat(other.awaitResult("UPDATE quotas SET used = 1; COMMIT").getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @ParameterizedTest
  @CsvSource({"COMMIT, 0", "ROLLBACK, 1"})
  void commitOfARowLockHolderWaitsForTheLock(String end, long expectedUsed) {
    other.query("BEGIN; SELECT FROM projects WHERE id = 1 FOR UPDATE; UPDATE quotas SET used = 1");
    locker.query("BEGIN; LOCK TABLE projects");
    Promise<SqlResult> commit = other.execute("COMMIT");
    simulation.runFor(1_000);
    assertThat(commit.isDone()).isFalse();

    locker.query(end);

    assertThat(simulation.await(commit).error() == null).isEqualTo(expectedUsed == 1);
    assertThat(locker.query("SELECT used::bigint FROM quotas"))
        .containsExactly(List.of(expectedUsed));
  }

  @ParameterizedTest
  @CsvSource({"COMMIT, 40001", "ROLLBACK, COMMIT"})
  void commitWithoutWritesWaitsForTheLock(String end, String expectedResult) {
    other.query("BEGIN; SELECT FROM projects WHERE id = 1 FOR UPDATE");
    locker.query("BEGIN; LOCK TABLE projects");
    Promise<SqlResult> commit = other.execute("COMMIT");
    simulation.runFor(1_000);
    assertThat(commit.isDone()).isFalse();

    locker.query(end);

    assertThat(RowLockTestBase.format(simulation.await(commit))).isEqualTo(expectedResult);
  }

  /** The second delay exceeds the lock's wait for open writers. */
  @ParameterizedTest
  @CsvSource({"500, SUCCESSFUL_COMPLETION, 1", "6000, DEADLOCK_DETECTED, 0"})
  void deleteOfEmptyParentsRemovesNoAcknowledgedChild(
      long commitDelayMillis, SqlState expectedState, int expectedTaskCount) {
    other.query("BEGIN; INSERT INTO tasks VALUES (1, 1)");
    Promise<SqlResult> delete =
        locker.execute(
            "LOCK TABLE projects; DELETE FROM projects p WHERE NOT EXISTS (SELECT FROM tasks WHERE project_id = p.id)");
    simulation.runFor(commitDelayMillis);

    assertThat(other.awaitResult("COMMIT").getSqlState()).isEqualTo(expectedState);
    simulation.await(delete).requireSuccess();
    assertThat(other.query("SELECT FROM tasks WHERE id = 1")).hasSize(expectedTaskCount);
  }
}
