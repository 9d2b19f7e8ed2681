package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.Simulation;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Migrations that meet the row locks and buffered writes of another session's open block. */
class MigrationLockTest {
  private static final String REPLACE_COLUMN =
      "ALTER TABLE tasks ADD score int; UPDATE tasks SET score = points";
  private static final String REPLACE_TABLE =
      """
      ALTER TABLE tasks RENAME TO old; CREATE TABLE tasks (id int PRIMARY KEY, points int);
      INSERT INTO tasks SELECT id, points FROM old""";

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, 8);
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedConnection migration = cluster.connect(0);
  private final SimulatedConnection holder = cluster.connect(1);

  @BeforeEach
  void createTables() {
    migration.query(
        """
        CREATE TABLE projects (id int PRIMARY KEY, name text);
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int, points int, title text);
        INSERT INTO projects SELECT generate_series(0, 9);
        INSERT INTO tasks SELECT n, n % 10, 1 FROM generate_series(1, 20) n""");
  }

  @AfterEach
  void checkAudit() {
    simulation.runFor(2_000);
    assertThat(migration.query("SELECT * FROM kindb.check")).isEmpty();
    assertThat(cluster.listAbandonedRelationIds()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          LOCK TABLE tasks                          | COMMIT
          LOCK TABLE tasks                          | UPDATE tasks SET points = 3 WHERE id = 2
          ALTER TABLE tasks ADD CHECK (points >= 0) | UPDATE tasks SET points = -1 WHERE id = 2
          ALTER TABLE tasks ADD FOREIGN KEY (project_id) REFERENCES projects | DELETE FROM projects WHERE id = 5; COMMIT
          """)
  void holderThatWaitsForTheMigrationIsTheVictimOfTheirDeadlock(String change, String statement) {
    holder.query("BEGIN; UPDATE tasks SET points = 2 WHERE id = 1");
    migration.query("BEGIN; " + change);
    Promise<SqlResult> blocked = holder.execute(statement);
    Promise<SqlResult> update = migration.execute("UPDATE tasks SET points = points + 10; COMMIT");
    simulation.runFor(3_000);

    assertThat(List.of(blocked, update)).allMatch(Promise::isDone);
    assertThat(blocked.getValue().getSqlState()).isEqualTo(SqlState.DEADLOCK_DETECTED);
    update.getValue().requireSuccess();
    assertThat(migration.query("SELECT DISTINCT points FROM tasks")).containsExactly(List.of(11L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"LOCK TABLE tasks, projects", "ALTER TABLE tasks ADD note text"})
  void bufferedReferenceFailsIfTheMigrationRenumbersItsParent(String change) {
    migration.query(
        "ALTER TABLE tasks ADD FOREIGN KEY (project_id) REFERENCES projects ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED");
    holder.query("BEGIN; INSERT INTO tasks VALUES (0, 2)");
    migration.query(
        change
            + "; UPDATE projects SET id = 10 WHERE id = 2; UPDATE projects SET id = 2 WHERE id = 1");

    assertThat(holder.awaitResult("COMMIT").getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void deleteThatARollbackRestoresDoesNotFollowANewKey() {
    holder.query(
        "BEGIN; DELETE FROM projects WHERE id = 1; SAVEPOINT s; INSERT INTO projects VALUES (1)");
    migration.query(
        "ALTER TABLE tasks ADD FOREIGN KEY (project_id) REFERENCES projects ON DELETE CASCADE");

    assertThat(holder.awaitResult("SELECT FROM projects; ROLLBACK TO s; COMMIT").getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    holder.query("ROLLBACK");
  }

  @Test
  void readOnlyBlockCanLockATable() {
    migration.query("BEGIN READ ONLY; LOCK TABLE tasks");
    Promise<SqlResult> insert = holder.execute("INSERT INTO tasks VALUES (0)");
    simulation.runFor(1_000);

    assertThat(insert.isDone()).isFalse();
    migration.query("COMMIT");
    simulation.await(insert).requireSuccess();
  }

  @Test
  void deadlockWithTheMigrationIsFoundThroughAThirdSession() {
    SimulatedConnection third = cluster.connect(2);
    holder.query(
        "BEGIN; UPDATE projects SET name = 'a' WHERE id = 1; UPDATE tasks SET points = 2 WHERE id = 1");
    third.query("BEGIN; UPDATE projects SET name = 'b' WHERE id = 2");
    migration.query("BEGIN; LOCK TABLE tasks");
    Promise<SqlResult> commit = holder.execute("COMMIT");
    Promise<SqlResult> update =
        migration.execute("UPDATE projects SET name = 'c' WHERE id = 2; COMMIT");
    simulation.runFor(100);
    Promise<SqlResult> thirdUpdate =
        third.execute("UPDATE projects SET name = 'b' WHERE id = 1; COMMIT");
    simulation.runFor(3_000);

    assertThat(List.of(commit, update, thirdUpdate)).allMatch(Promise::isDone);
    assertThat(commit.getValue().getSqlState()).isEqualTo(SqlState.DEADLOCK_DETECTED);
    thirdUpdate.getValue().requireSuccess();
    update.getValue().requireSuccess();
  }

  @Test
  void holderThatDoesNotBlockTheMigrationIsNoDeadlockVictim() {
    SimulatedConnection third = cluster.connect(2);
    holder.query("BEGIN; UPDATE tasks SET points = 2 WHERE id = 1");
    third.query("BEGIN; UPDATE projects SET name = 'b' WHERE id = 2");
    migration.query("BEGIN; LOCK TABLE tasks");
    Promise<SqlResult> commit = holder.execute("COMMIT");
    Promise<SqlResult> update =
        migration.execute("UPDATE projects SET name = 'c' WHERE id = 2; COMMIT");
    simulation.runFor(5_000);
    assertThat(commit.isDone()).isFalse();
    third.query("COMMIT");

    simulation.await(update).requireSuccess();
    assertThat(simulation.await(commit).getSqlState()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"UPDATE tasks SET points = 2 WHERE id = 1", "INSERT INTO tasks VALUES (0, 0, 2)"})
  void bufferedWriteOfDroppedColumnFails(String write) {
    assertWriteFails(REPLACE_COLUMN, write, "ALTER TABLE tasks DROP points");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "; ALTER TABLE projects ADD color int"})
  void bufferedInsertOfADefaultSurvivesTheDropOfItsColumn(String otherChange) {
    migration.query(
        "ALTER TABLE tasks ADD old int; UPDATE tasks SET old = 1; ALTER TABLE tasks DROP title");
    migration.query("ALTER TABLE tasks ALTER points SET DEFAULT 2");
    holder.query("BEGIN; INSERT INTO tasks (id) VALUES (0)");
    migration.query("ALTER TABLE tasks DROP points" + otherChange);
    holder.query("COMMIT");

    assertThat(migration.query("SELECT count(*) FROM tasks")).containsExactly(List.of(21L));
  }

  @Test
  void bufferedInsertOfADefaultFailsIfItsColumnWasCopied() {
    migration.query("ALTER TABLE tasks ALTER points SET DEFAULT 2");
    assertWriteFails(
        REPLACE_COLUMN, "INSERT INTO tasks (id) VALUES (0)", "ALTER TABLE tasks DROP points");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          LOCK TABLE tasks; ALTER TABLE tasks ADD score int DEFAULT 0; UPDATE tasks SET score = points | ALTER TABLE tasks DROP points
          LOCK TABLE tasks; UPDATE tasks SET points = points * 100 | ALTER TABLE tasks RENAME points TO centipoints
          LOCK TABLE tasks; CREATE TABLE copies (id int); INSERT INTO copies SELECT id FROM tasks | SELECT 1
          """)
  void insertThatIsBufferedAtTheLockFailsIfTheTableIsRead(String copy, String ending) {
    SimulatedConnection unrelated = cluster.connect(2);
    migration.query("ALTER TABLE tasks ALTER points SET DEFAULT 0");
    holder.query("BEGIN; INSERT INTO tasks (id, points) VALUES (0, 77)");
    unrelated.query("BEGIN; INSERT INTO projects VALUES (10)");
    migration.query("BEGIN; %s; %s; COMMIT".formatted(copy, ending));

    assertThat(holder.awaitResult("COMMIT").getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    unrelated.query("COMMIT");
  }

  @Test
  void bufferedDeleteFailsIfItsCascadeReachesACopiedTable() {
    migration.query(
        "ALTER TABLE tasks ADD FOREIGN KEY (project_id) REFERENCES projects ON DELETE SET NULL");
    holder.query("BEGIN; DELETE FROM projects WHERE id = 1");
    migration.query(
        "BEGIN; LOCK TABLE tasks; ALTER TABLE tasks ADD origin_id int; UPDATE tasks SET origin_id = project_id; COMMIT");

    assertThat(holder.awaitResult("COMMIT").getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE tasks ADD code int; ALTER TABLE tasks ADD UNIQUE (code); ALTER TABLE tasks ALTER points TYPE bigint",
        "ALTER TABLE projects DROP name; SAVEPOINT s; ALTER TABLE tasks ADD code int; SELECT * FROM tasks; ROLLBACK TO s"
      })
  void bufferedInsertSurvivesABlockThatKeepsItsTable(String change) {
    holder.query("BEGIN; INSERT INTO tasks VALUES (0, 0, 1)");
    migration.query("BEGIN; %s; COMMIT".formatted(change));

    assertThat(holder.awaitResult("COMMIT").error()).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; DELETE FROM tasks WHERE id = 1",
        "BEGIN; UPDATE tasks SET points = 2 WHERE id < 2",
        "UPDATE tasks SET points = 2 WHERE id < 2"
      })
  void writeThatWaitsForALockedTableFindsAReinsertedRow(String write) {
    migration.query("BEGIN; LOCK TABLE tasks; DELETE FROM tasks; INSERT INTO tasks VALUES (1)");
    Promise<SqlResult> blocked = holder.execute(write);
    simulation.runFor(1_000);
    migration.query("COMMIT");

    assertThat(simulation.await(blocked).requireSuccess().getRowCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM tasks WHERE id = 77",
        "UPDATE tasks SET points = 3 WHERE id = 77",
        "SELECT FROM tasks WHERE id = 77 FOR UPDATE"
      })
  void lookupOfAnAbsentRowDoesNotWaitForALockedTable(String lookup) {
    holder.query("BEGIN; SELECT FROM tasks WHERE id = 1 FOR UPDATE");
    migration.query("BEGIN; LOCK TABLE tasks");
    Promise<SqlResult> update = migration.execute("UPDATE tasks SET points = 2; COMMIT");
    simulation.runFor(500);

    assertThat(holder.awaitResult(lookup).error()).isNull();
    assertThat(update.isDone()).isFalse();
    holder.query("ROLLBACK");
    simulation.await(update).requireSuccess();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; DELETE FROM tasks WHERE id = 1",
        "BEGIN; UPDATE tasks SET points = 2 WHERE id = 1"
      })
  void writeThatWaitsForARowLockOfTheMigrationFindsAReinsertedRow(String write) {
    migration.query(
        "BEGIN; ALTER TABLE tasks ADD score int; DELETE FROM tasks; INSERT INTO tasks VALUES (1)");
    Promise<SqlResult> blocked = holder.execute(write);
    simulation.runFor(1_000);
    migration.query("COMMIT");

    assertThat(simulation.await(blocked).requireSuccess().getRowCount()).isEqualTo(1);
  }

  @Test
  void bufferedReinsertOfACopiedValueFails() {
    assertWriteFails(
        REPLACE_COLUMN,
        "DELETE FROM tasks WHERE id = 1; INSERT INTO tasks VALUES (1, 2, 1)",
        "ALTER TABLE tasks DROP points");
  }

  @Test
  void bufferedInsertDoesNotGetTheDefaultOfAReplacedColumn() {
    migration.query("ALTER TABLE tasks ALTER points SET DEFAULT 0");
    assertWriteFails(
        "ALTER TABLE tasks DROP points",
        "INSERT INTO tasks VALUES (0, 0, 77)",
        "ALTER TABLE tasks ADD points int DEFAULT 0");
  }

  @Test
  void bufferedWriteOfColumnThatLosesItsNameFails() {
    assertWriteFails(
        REPLACE_COLUMN,
        "UPDATE tasks SET points = 2 WHERE id = 1",
        "ALTER TABLE tasks RENAME points TO old; ALTER TABLE tasks RENAME score TO points");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"UPDATE tasks SET points = 2 WHERE id = 1", "DELETE FROM tasks WHERE id = 1"})
  void bufferedWriteOfTableThatLosesItsNameFails(String write) {
    assertWriteFails("SELECT 1", write, REPLACE_TABLE);
  }

  @Test
  void bufferedWritesOfOtherColumnsSurviveADropAndRenames() {
    holder.query(
        "BEGIN; UPDATE tasks SET title = 'a' WHERE id = 1; INSERT INTO tasks (id, title) VALUES (0, 'a')");
    migration.query(
        "ALTER TABLE tasks DROP points; ALTER TABLE tasks RENAME title TO name; ALTER TABLE tasks RENAME TO items");
    holder.query("COMMIT");

    assertThat(migration.query("SELECT count(name) FROM items")).containsExactly(List.of(2L));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE tasks SET points = points + 1 WHERE id = 1",
        "INSERT INTO tasks (id, points) VALUES (0, 1)",
        "BEGIN; UPDATE tasks SET points = 2 WHERE id < 2; COMMIT",
        "BEGIN; INSERT INTO tasks (id, points) VALUES (0, 1); COMMIT"
      })
  void writeThatWaitsForALockedTableReachesItsReplacement(String write) {
    migration.query("BEGIN; LOCK TABLE tasks; " + REPLACE_TABLE);
    Promise<SqlResult> blocked = holder.execute(write);
    simulation.runFor(1_000);
    migration.query("COMMIT");

    simulation.await(blocked).requireSuccess();
    assertThat(migration.query("SELECT sum(points) FROM tasks")).containsExactly(List.of(21L));
  }

  private void assertWriteFails(String copy, String write, String replacement) {
    holder.query("BEGIN; " + write);
    Promise<SqlResult> block =
        migration.execute("BEGIN; %s; %s; COMMIT".formatted(copy, replacement));
    simulation.runFor(10_000);

    assertThat(holder.awaitResult("COMMIT").getSqlState())
        .isIn(SqlState.SERIALIZATION_FAILURE, SqlState.DEADLOCK_DETECTED);
    simulation.await(block).requireSuccess();
  }
}
