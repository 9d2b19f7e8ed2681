package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.cluster.TwoClientTestBase;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A block locks its altered tables when it first uses an existing table. */
class TableLockRuleTest extends TwoClientTestBase {
  private static final String BEGIN = "BEGIN; ALTER TABLE tasks ADD first int, ADD second int;";
  private static final String FIRST_BACKFILL = "UPDATE tasks SET first = points;";

  private static final String SECOND_BACKFILL = "UPDATE tasks SET second = points;";
  private static final String UPDATE = "UPDATE tasks SET points = points + 100 WHERE id = 1;";
  private static final String INSERT_VERSION = "INSERT INTO versions VALUES (7);";
  private static final String INSERT_DEPENDENT_TASK =
      "INSERT INTO tasks VALUES (0, 0, (SELECT max(number) FROM versions));";

  @BeforeEach
  void createTables() {
    cluster.waitUntilLatestVersionIsActive();
    client.query(
        """
        CREATE TABLE projects (id int PRIMARY KEY, name text);
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE SET NULL ON UPDATE CASCADE, points int);
        CREATE TABLE versions (number int);
        CREATE FUNCTION count_tasks() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM tasks';
        INSERT INTO projects SELECT generate_series(0, 9);
        INSERT INTO tasks SELECT n, n % 10, n FROM generate_series(1, 100) n""");
    otherClient.query("SET lock_timeout = '1s'");
  }

  @AfterEach
  void checkAudit() {
    client.query("ROLLBACK");
    simulation.runFor(2_000);
    assertThat(otherClient.query("SELECT * FROM kindb.check")).isEmpty();
  }

  static List<String> listAccesses() {
    return List.of(
        "SELECT count(*) FROM tasks",
        "SELECT (SELECT max(points) FROM tasks)",
        "SELECT count_tasks()",
        "INSERT INTO versions VALUES (count_tasks())",
        "WITH copy AS (SELECT id FROM tasks) INSERT INTO versions SELECT id FROM copy",
        "DECLARE open_tasks CURSOR FOR SELECT id FROM tasks",
        "EXPLAIN ANALYZE SELECT FROM tasks",
        "SELECT FROM tasks WHERE id = 5 FOR UPDATE",
        "INSERT INTO tasks VALUES (500)",
        "UPDATE tasks SET points = 0 WHERE id = 5",
        "SAVEPOINT s; UPDATE tasks SET second = 0 WHERE id = 5",
        "DELETE FROM tasks WHERE id = 5",
        "DELETE FROM projects WHERE id = 5",
        "UPDATE projects SET id = 50 WHERE id = 5 RETURNING id",
        "INSERT INTO projects VALUES (5) ON CONFLICT (id) DO UPDATE SET id = 50");
  }

  static List<String> listEndings() {
    return List.of(
        SECOND_BACKFILL,
        "LOCK TABLE tasks;" + SECOND_BACKFILL,
        "ALTER TABLE projects ADD rank int; UPDATE projects SET rank = id",
        "ALTER TABLE tasks DROP points",
        "ALTER TABLE tasks RENAME points TO score",
        "ALTER TABLE tasks ALTER points TYPE text",
        "ALTER TABLE tasks ALTER second TYPE bigint USING points",
        "TRUNCATE tasks",
        "DROP TABLE tasks",
        "DROP TABLE versions");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE tasks DROP project_id; CREATE INDEX ON tasks (points)",
        "INSERT INTO versions VALUES (1)",
        "UPDATE versions SET number = 1; DELETE FROM versions",
        "ALTER TABLE tasks ALTER points SET NOT NULL, ALTER first SET DEFAULT 1, ADD CHECK (points > 0)",
        "ANALYZE tasks; EXPLAIN SELECT FROM tasks; EXPLAIN DELETE FROM tasks",
        "CREATE TABLE notes (task_id int REFERENCES tasks); INSERT INTO notes VALUES (5)"
      })
  void blockStaysOnline(String statements) {
    client.query(BEGIN + statements);
    otherClient.query(UPDATE);
    client.query("COMMIT");
    assertThat(countRows("tasks WHERE points = 101")).isEqualTo(1);
  }

  @ParameterizedTest
  @MethodSource("listAccesses")
  @ValueSource(
      strings = {
        FIRST_BACKFILL,
        "UPDATE tasks SET first = 1 WHERE id = 5",
        "UPDATE versions SET number = 1;" + FIRST_BACKFILL,
        "SELECT FROM versions",
        "INSERT INTO versions SELECT id FROM projects",
        "UPDATE projects SET name = 'a'",
        "DO 'BEGIN PERFORM count_tasks(); END'"
      })
  void firstAccessLocksTheTable(String access) {
    client.query(BEGIN + access);
    assertWaits(UPDATE);
    assertThat(countRows("tasks")).isEqualTo(100);
    client.query("COMMIT");
    otherClient.query(UPDATE);
  }

  @Test
  void firstReadOfAnotherTableWaitsForTheWritersOfTheAlteredOne() {
    cluster.waitUntilLatestVersionIsActive();
    otherClient.query("BEGIN; INSERT INTO versions VALUES (2);" + UPDATE);
    Promise<SqlResult> read = client.execute(BEGIN + "SELECT FROM versions");
    simulation.runFor(1_000);
    otherClient.query("COMMIT");
    assertThat(simulation.await(read).requireSuccess().rows()).hasSize(1);
  }

  @Test
  void lockLastsAsLongAsTheDdlOnItsTable() {
    String projectUpdate = "UPDATE projects SET name = 'a'";
    client.query(BEGIN + "SAVEPOINT s; SELECT FROM tasks; ALTER TABLE projects ADD rank int");
    assertWaits(projectUpdate);
    client.query("ROLLBACK TO s");
    otherClient.query(projectUpdate);
    assertWaits(UPDATE);
    client.query("SELECT FROM tasks; COMMIT");
  }

  @Test
  void lockEndsWithTheRollbackOfTheBackfillsDdl() {
    client.query(
        "BEGIN; SAVEPOINT s; ALTER TABLE tasks ADD first int;" + FIRST_BACKFILL + "ROLLBACK TO s");
    otherClient.query(UPDATE);
    client.query("ALTER TABLE tasks ADD first int;" + FIRST_BACKFILL + "COMMIT");
    assertThat(countRows("tasks WHERE first = points")).isEqualTo(100);
  }

  @Test
  void repeatableReadLocksBeforeItsSnapshotOrVerifiesIt() {
    String begin = BEGIN.replace("BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ");
    client.query(begin + "SELECT 1");
    otherClient.query(UPDATE);
    assertLockIsTooLate(FIRST_BACKFILL);
    client.query("ROLLBACK;" + begin);
    otherClient.query(UPDATE);
    client.query(FIRST_BACKFILL + "COMMIT");
    assertThat(countRows("tasks WHERE first = points")).isEqualTo(100);
  }

  @Test
  void cursorSurvivesTheImplicitLock() {
    client.query("CREATE TABLE files (id int PRIMARY KEY, body text)");
    client.query("INSERT INTO files SELECT n, repeat('x', 1000) FROM generate_series(1, 3000) n");
    client.query(BEGIN + "DECLARE all_files CURSOR FOR SELECT * FROM files; FETCH 1 all_files");
    client.query("UPDATE tasks SET points = 0");
    assertThat(client.query("FETCH ALL all_files")).hasSize(2_999);
    client.query("COMMIT");
  }

  @Test
  void functionThatReadsLateNeedsNoRestart() {
    client.query(
        "CREATE FUNCTION count_late(id int) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN IF id < 5000 THEN RETURN 0; END IF; RETURN (SELECT count(*) FROM tasks); END'");
    client.query(
        BEGIN
            + "DECLARE counts CURSOR FOR SELECT count_late(id) FROM generate_series(1, 5000) id; MOVE 4999 IN counts");
    assertThat(client.query("FETCH counts")).containsExactly(List.of(100L));
  }

  @Test
  void backfillSeesAllOfATransactionThatItAwaits() {
    client.query(BEGIN);
    otherClient.query("BEGIN; INSERT INTO tasks VALUES (0, 0, 102);" + UPDATE);
    Promise<SqlResult> backfill = client.execute(FIRST_BACKFILL);
    simulation.runFor(4_000);
    otherClient.query("COMMIT");
    simulation.await(backfill).requireSuccess();
    client.query("COMMIT");
    assertThat(otherClient.query("SELECT points, first FROM tasks WHERE id < 3 ORDER BY id"))
        .hasToString("[[102, 102], [101, 101], [2, 2]]");
  }

  @Test
  void lockedBackfillsHaveNoSizeLimit() {
    client.query("ALTER TABLE tasks ADD body text");
    for (int firstId = 1_000; firstId < 4_000; firstId += 300) {
      client.query(
          "INSERT INTO tasks SELECT %d + n, 1, n, repeat('x', 8000) FROM generate_series(1, 300) n"
              .formatted(firstId));
    }
    assertThat(client.awaitResult("UPDATE tasks SET points = 0").getSqlState())
        .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
    client.query(
        BEGIN + "LOCK TABLE tasks;" + FIRST_BACKFILL + "UPDATE tasks SET second = first; COMMIT");
    assertThat(countRows("tasks WHERE second = points")).isEqualTo(3_100);
  }

  @Test
  void writeThatReadsAReplacedViewPrecedesOrFollowsTheBlock() {
    client.query("CREATE VIEW rates AS SELECT 1 AS rate");
    otherClient.query("INSERT INTO tasks SELECT 0, 0, rate FROM rates");
    client.query(BEGIN + FIRST_BACKFILL);
    client.query("CREATE OR REPLACE VIEW rates AS SELECT 2 AS rate");
    Promise<SqlResult> insert =
        otherClient.execute("INSERT INTO tasks SELECT -1, 0, rate FROM rates");
    simulation.runFor(500);
    client.query("COMMIT");
    simulation.await(insert).requireSuccess();

    assertThat(client.query("SELECT points, first FROM tasks WHERE id < 1 ORDER BY id"))
        .hasToString("[[2, null], [1, 1]]");
  }

  @Test
  void grantAltersNoTable() {
    client.query(
        "BEGIN; CREATE ROLE reader; GRANT SELECT ON tasks TO reader; SELECT FROM projects");

    assertThat(otherClient.awaitResult(UPDATE).error()).isNull();
    client.query("COMMIT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        BEGIN + FIRST_BACKFILL + INSERT_VERSION,
        BEGIN + INSERT_VERSION + FIRST_BACKFILL,
        BEGIN + FIRST_BACKFILL + "UPDATE versions SET number = 7",
        "BEGIN;" + INSERT_VERSION + "ALTER TABLE tasks ADD first int;" + FIRST_BACKFILL
      })
  void writeAfterTheBackfillReadsTheBlocksRows(String block) {
    client.query("INSERT INTO versions VALUES (1)");
    client.query(block);
    Promise<SqlResult> insert = otherClient.execute(INSERT_DEPENDENT_TASK);
    simulation.runFor(500);
    client.query("COMMIT");
    simulation.await(insert).requireSuccess();

    assertThat(countRows("tasks WHERE id = 0 AND points = 7")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO tasks VALUES (0, 0, -1)",
        "INSERT INTO tasks VALUES (0, 0, get_version())",
        "BEGIN; INSERT INTO tasks VALUES (0); UPDATE tasks SET points = (SELECT max(number) FROM versions) WHERE id = 0; COMMIT"
      })
  void triggerOrLaterStatementOfAWriteReadsTheBlocksRows(String write) {
    client.query(
        """
        CREATE FUNCTION get_version() RETURNS int LANGUAGE sql STABLE AS 'SELECT max(number) FROM versions';
        CREATE FUNCTION set_version() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.points := get_version(); RETURN NEW; END';
        CREATE TRIGGER set_version BEFORE INSERT ON tasks FOR EACH ROW WHEN (NEW.points < 0) EXECUTE FUNCTION set_version()""");
    client.query(BEGIN + FIRST_BACKFILL + INSERT_VERSION);
    Promise<SqlResult> result = otherClient.execute(write);
    simulation.runFor(500);
    client.query("COMMIT");
    simulation.await(result).requireSuccess();

    assertThat(countRows("tasks WHERE id = 0 AND points = 7")).isEqualTo(1);
  }

  @Test
  void openTransactionThatPrecedesTheBlockCannotCommitAMissedWriteWithAnOutdatedRead() {
    otherClient.query("BEGIN;" + INSERT_DEPENDENT_TASK);
    client.query(BEGIN + FIRST_BACKFILL + INSERT_VERSION);

    Promise<SqlResult> commit = otherClient.execute("COMMIT");
    simulation.runFor(100);
    client.query("COMMIT");

    assertThat(simulation.await(commit).getSqlState()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @ParameterizedTest
  @CsvSource({"COMMIT, SERIALIZATION_FAILURE", "ROLLBACK, SUCCESSFUL_COMPLETION"})
  void outdatedReadIsDetectedAfterTheBlockHasEnded(String ending, SqlState expectedState) {
    otherClient.query("BEGIN;" + INSERT_DEPENDENT_TASK);
    client.query(BEGIN + FIRST_BACKFILL + INSERT_VERSION + ending);

    assertThat(otherClient.awaitResult("COMMIT").getSqlState()).isEqualTo(expectedState);
  }

  @ParameterizedTest
  @ValueSource(strings = {FIRST_BACKFILL, "UPDATE tasks SET points = 0;"})
  void deadlockWithQueuedDdlIsDetected(String update) {
    client.query(BEGIN);
    otherClient.query("SET lock_timeout = 0; BEGIN; SELECT FROM tasks WHERE id = 1 FOR UPDATE");
    Promise<SqlResult> ddl = otherClient.execute("CREATE TABLE awards (points int)");
    simulation.runFor(500);
    Promise<SqlResult> migration = client.execute(update + "COMMIT");
    simulation.runFor(3_000);
    assertThat(List.of(ddl, migration)).allMatch(Promise::isDone);
    assertThat(ddl.getValue().getSqlState()).isEqualTo(SqlState.DEADLOCK_DETECTED);
    migration.getValue().requireSuccess();
    otherClient.query("ROLLBACK");
  }

  @Test
  void queuedDdlWithUnrelatedRowLocksHasNoTimeout() {
    client.query(BEGIN);
    otherClient.query("SET lock_timeout = 0; BEGIN; INSERT INTO versions VALUES (1)");
    Promise<SqlResult> ddl = otherClient.execute("CREATE TABLE awards (points int); COMMIT");
    simulation.runFor(40_000);
    client.query(FIRST_BACKFILL + "COMMIT");
    assertThat(simulation.await(ddl).error()).isNull();
  }

  private void assertWaits(String write) {
    assertThat(otherClient.awaitResult(write).getSqlState()).isEqualTo(SqlState.LOCK_NOT_AVAILABLE);
  }

  private void assertLockIsTooLate(String statements) {
    SqlResult result = client.awaitResult(statements);
    assertThat(result.getSqlState()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(result.error().getFields().get(SqlException.Field.HINT)).contains("LOCK TABLE");
  }
}
