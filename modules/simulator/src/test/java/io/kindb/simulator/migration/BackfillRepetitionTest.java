package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.cluster.TwoClientTestBase;
import io.kindb.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A block that locks its table after an online backfill succeeds, with the result that it has if
 * the concurrent writes precede it.
 */
class BackfillRepetitionTest extends TwoClientTestBase {
  private static final String SETUP =
      """
      DROP TABLE IF EXISTS tasks, rates, notes;
      CREATE TABLE rates (id int PRIMARY KEY, rate int);
      CREATE TABLE tasks (id int PRIMARY KEY, rate_id int, hours int, updated_at timestamptz DEFAULT '1999-01-01');
      CREATE INDEX ON tasks (updated_at);
      CREATE TRIGGER touch BEFORE UPDATE ON tasks FOR EACH ROW EXECUTE FUNCTION touch();
      INSERT INTO rates SELECT n, n FROM generate_series(0, 3) n;
      INSERT INTO tasks SELECT n, n % 4, n FROM generate_series(1, 300) n""";
  private static final String BEGIN = "BEGIN; ALTER TABLE tasks ADD minutes int;";
  private static final String BACKFILL = "UPDATE tasks SET minutes = hours * 60;";
  private static final String SET_NOT_NULL = "ALTER TABLE tasks ALTER minutes SET NOT NULL;";
  private static final String DROP = "ALTER TABLE tasks DROP hours;";
  private static final String WRITES =
      """
      INSERT INTO tasks VALUES (0, 1, 500); DELETE FROM tasks WHERE id = 3;
      UPDATE tasks SET hours = 400 - hours WHERE id IN (1, 299);
      UPDATE rates SET rate = 7 WHERE id = 1; DELETE FROM rates WHERE id = 2""";

  @BeforeEach
  void createTables() {
    cluster.waitUntilLatestVersionIsActive();
    client.query(
        "CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at := now(); RETURN NEW; END'");
    client.query(SETUP);
    otherClient.query("SET lock_timeout = '1s'");
  }

  @AfterEach
  void checkAudit() {
    client.query("ROLLBACK");
    simulation.runFor(2_000);
    assertThat(otherClient.query("SELECT * FROM kindb.check")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        BACKFILL,
        "UPDATE tasks SET minutes = 1 WHERE hours > 200",
        "UPDATE tasks SET minutes = coalesce(minutes, 1) + hours WHERE minutes IS NULL",
        "CREATE INDEX ON tasks (minutes); UPDATE tasks SET minutes = hours WHERE minutes IS NULL",
        "UPDATE tasks SET minutes = hours WHERE updated_at < '2000-01-01'",
        "UPDATE tasks SET minutes = extract(year FROM updated_at)",
        "UPDATE tasks SET minutes = NULL WHERE hours > 200",
        "UPDATE tasks SET minutes = hours * rate FROM rates WHERE rates.id = rate_id",
        "UPDATE tasks SET minutes = (SELECT count(minutes) + sum(hours) FROM tasks)",
        "UPDATE tasks SET minutes = (SELECT count(*) FROM tasks WHERE updated_at < '2000-01-01')",
        "UPDATE tasks SET minutes = n FROM (SELECT id, row_number() OVER (ORDER BY hours, id) n FROM tasks) r WHERE r.id = tasks.id",
        "SET app.unit = 2; UPDATE tasks SET minutes = current_setting('app.unit')::int; SET app.unit = 3",
        BACKFILL
            + "ALTER TABLE tasks ADD seconds int DEFAULT 1; CREATE INDEX ON tasks (minutes, updated_at)",
        BACKFILL + "ALTER TABLE tasks DROP minutes",
        "SAVEPOINT s; ALTER TABLE tasks ADD later int; UPDATE tasks SET later = 1; ROLLBACK TO s"
      })
  void backfillIsRepeated(String backfill) {
    assertWritesPrecedeTheBlock(BEGIN + backfill, WRITES, DROP);
  }

  /** After these statements, {@link #WRITES} would wait for the block. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO rates VALUES (8, 8); UPDATE tasks SET minutes = hours + (SELECT sum(rate) FROM rates); INSERT INTO rates VALUES (9, 9)",
        "UPDATE tasks SET minutes = hours + (SELECT sum(rate) FROM rates); DELETE FROM rates",
        "INSERT INTO rates VALUES (8, 8); UPDATE tasks SET minutes = CASE WHEN hours > 9 THEN 8 END; ALTER TABLE tasks ADD FOREIGN KEY (minutes) REFERENCES rates",
        BACKFILL + SET_NOT_NULL
      })
  void backfillIsRepeatedAfterLaterStatements(String backfill) {
    assertWritesPrecedeTheBlock(BEGIN + backfill, "UPDATE tasks SET hours = 50 WHERE id = 1", DROP);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        SET_NOT_NULL,
        "SAVEPOINT s;" + SET_NOT_NULL,
        "SAVEPOINT s;" + SET_NOT_NULL + "ROLLBACK TO s",
        "ALTER TABLE tasks ADD seconds int DEFAULT 1, ADD CHECK (minutes IS NOT NULL)",
        "ALTER TABLE tasks ALTER minutes SET DEFAULT 0",
        "ALTER TABLE tasks ALTER hours TYPE text",
        "ALTER TABLE tasks ADD seconds int GENERATED ALWAYS AS (minutes * 60) STORED",
        "ALTER TABLE tasks ADD seconds int; UPDATE tasks SET seconds = minutes * 60",
        "UPDATE tasks SET hours = minutes WHERE id < 9",
        "CREATE TABLE notes (id int); INSERT INTO notes SELECT id FROM tasks WHERE updated_at = now(); DELETE FROM tasks WHERE id IN (SELECT id FROM notes WHERE id < 5)",
        "SAVEPOINT s; SELECT FROM tasks; ROLLBACK TO s",
        "SELECT FROM rates",
        "DO 'BEGIN DELETE FROM tasks WHERE minutes > 20000; END'"
      })
  void laterStatementSucceeds(String ending) {
    assertWritesPrecedeTheBlock(BEGIN + BACKFILL, WRITES, ending);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        BACKFILL,
        "UPDATE tasks SET minutes = 1 WHERE hours < 200",
        "UPDATE tasks SET minutes = rate FROM rates WHERE rates.id = rate_id"
      })
  void rowsThatTheBlockHasBufferedAreEvaluatedAgain(String backfill) {
    List<List<Object>> expected = runSerially(BEGIN + backfill, WRITES, DROP);
    bufferBlockedBatches(backfill);
    client.query(DROP + "COMMIT");

    assertThat(readTasks()).isEqualTo(expected);
  }

  @Test
  void rollbackOfBufferedRowsFailsTheBlock() {
    bufferBlockedBatches(BACKFILL);
    client.query("SAVEPOINT s; SELECT FROM tasks; ROLLBACK TO s");

    assertThat(client.awaitResult("COMMIT").getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void failedRepetitionCannotCommit() {
    client.query(BEGIN + "UPDATE tasks SET minutes = 1000 / (hours - 500); SAVEPOINT s");
    otherClient.query(WRITES);
    assertThat(client.awaitResult(DROP).getSqlState()).isEqualTo(SqlState.DIVISION_BY_ZERO);

    assertThat(client.awaitResult("ROLLBACK TO s; COMMIT").getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void writeThatARolledBackValidationMissedFollowsTheBackfill() {
    client.query("BEGIN; SAVEPOINT s; ALTER TABLE rates ADD CHECK (id < 10); ROLLBACK TO s");
    client.query("ALTER TABLE tasks ADD minutes int;" + BACKFILL);
    Promise<SqlResult> write =
        otherClient.execute(
            "INSERT INTO rates VALUES (10); UPDATE tasks SET hours = 9 WHERE id = 1");
    simulation.runFor(100);
    client.query("ALTER TABLE tasks DROP rate_id; COMMIT");
    simulation.await(write).requireSuccess();

    assertThat(countRows("tasks WHERE id = 1 AND hours = 9 AND minutes = 60")).isEqualTo(1);
  }

  @Test
  void violationThatNoMissedWriteHasCausedIsReported() {
    client.query(BEGIN + "UPDATE tasks SET minutes = 1 WHERE id <> 7");
    otherClient.query(WRITES);

    assertThat(client.awaitResult(SET_NOT_NULL).getSqlState())
        .isEqualTo(SqlState.NOT_NULL_VIOLATION);
  }

  @Test
  void unchangedRowsKeepTheirSequenceValues() {
    client.query("CREATE SEQUENCE numbers");
    client.query(BEGIN + "UPDATE tasks SET minutes = nextval('numbers')");
    otherClient.query("INSERT INTO tasks VALUES (0)");
    client.query(SET_NOT_NULL + "ALTER TABLE tasks ADD UNIQUE (minutes); COMMIT");

    assertThat(countRows("tasks WHERE minutes <= 300")).isEqualTo(300);
  }

  @Test
  void steadyWritesAreNeitherFailedNorLost() {
    var writes = new ArrayList<Promise<SqlResult>>();
    for (String statement :
        List.of(BEGIN, BACKFILL, SET_NOT_NULL, "CREATE INDEX ON tasks (hours)", "COMMIT")) {
      Promise<SqlResult> result = client.execute(statement);
      do {
        writes.add(
            cluster
                .connect(1)
                .execute("UPDATE tasks SET hours = hours + 1 WHERE id = " + (1 + writes.size())));
        simulation.runFor(3);
      } while (!result.isDone() && writes.size() < 300);
      simulation.await(result).requireSuccess();
      if (statement.equals(BACKFILL)) {
        otherClient.query("INSERT INTO tasks VALUES (0, 0, 0)");
      }
    }

    writes.forEach(write -> simulation.await(write).requireSuccess());
    assertThat(countRows("tasks WHERE hours = id + 1")).isEqualTo(Math.min(300, writes.size()));
  }

  @Test
  @ExpectedFailure("the client has received the values, so the backfill cannot be repeated")
  void backfillWithReturningSucceedsAtItsFirstAttempt() {
    client.query(BEGIN + "UPDATE tasks SET minutes = hours RETURNING minutes");
    Promise<SqlResult> writes = otherClient.execute(WRITES);
    simulation.runFor(100);

    assertThat(client.awaitResult(DROP + "COMMIT").error()).isNull();
    simulation.await(writes);
  }

  /** The writer holds its rows for longer than a batch waits. */
  private void bufferBlockedBatches(String backfill) {
    client.query(BEGIN);
    otherClient.query("BEGIN;" + WRITES);
    Promise<SqlResult> result = client.execute(backfill);
    simulation.runFor(4_000);
    otherClient.query("COMMIT");
    simulation.await(result).requireSuccess();
  }

  private void assertWritesPrecedeTheBlock(String beginning, String writes, String ending) {
    List<List<Object>> expected = runSerially(beginning, writes, ending);
    client.query(beginning);
    otherClient.query(writes);
    client.query(ending + "; COMMIT");

    assertThat(readTasks()).isEqualTo(expected);
  }

  /** Returns the result of {@link #readTasks}, and creates the tables again. */
  private List<List<Object>> runSerially(String beginning, String writes, String ending) {
    otherClient.query(writes);
    client.query("%s; %s; COMMIT".formatted(beginning, ending));
    List<List<Object>> tasks = readTasks();
    client.query(SETUP);
    return tasks;
  }

  /** Each timestamp is looked up in the index, and replaced by the first id that has it. */
  private List<List<Object>> readTasks() {
    return otherClient.query(
        """
        SELECT (to_jsonb(tasks) - 'updated_at')::text, min(id) OVER (PARTITION BY updated_at)
        FROM tasks WHERE updated_at = ANY (ARRAY(SELECT DISTINCT updated_at FROM tasks)) ORDER BY id""");
  }
}
