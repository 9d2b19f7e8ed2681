package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.cluster.TwoClientTestBase;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backfill in batches has the result of a buffered UPDATE, which a savepoint forces. */
class BatchedBackfillTest extends TwoClientTestBase {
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
  void backfillEqualsABufferedUpdate(String backfill) {
    assertSameAsBuffered(backfill);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO rates VALUES (8, 8); UPDATE tasks SET minutes = hours + (SELECT sum(rate) FROM rates); INSERT INTO rates VALUES (9, 9)",
        "UPDATE tasks SET minutes = hours + (SELECT sum(rate) FROM rates); DELETE FROM rates",
        "INSERT INTO rates VALUES (8, 8); UPDATE tasks SET minutes = CASE WHEN hours > 9 THEN 8 END; ALTER TABLE tasks ADD FOREIGN KEY (minutes) REFERENCES rates",
        BACKFILL + SET_NOT_NULL
      })
  void backfillBetweenOtherWritesEqualsABufferedUpdate(String statements) {
    assertSameAsBuffered(statements);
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
  void laterStatementSeesTheBackfill(String ending) {
    assertSameAsBuffered(BACKFILL + ending);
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
    }

    writes.forEach(write -> simulation.await(write).requireSuccess());
    assertThat(countRows("tasks WHERE hours = id + 1")).isEqualTo(Math.min(300, writes.size()));
  }

  private void assertSameAsBuffered(String statements) {
    client.query("%s SAVEPOINT buffered; %s; COMMIT".formatted(BEGIN, statements));
    List<List<Object>> expected = readTasks();
    client.query(SETUP);

    client.query("%s %s; COMMIT".formatted(BEGIN, statements));

    assertThat(readTasks()).isEqualTo(expected);
  }

  /** Each timestamp is looked up in the index, and replaced by the first id that has it. */
  private List<List<Object>> readTasks() {
    return otherClient.query(
        """
        SELECT (to_jsonb(tasks) - 'updated_at')::text, min(id) OVER (PARTITION BY updated_at)
        FROM tasks WHERE updated_at = ANY (ARRAY(SELECT DISTINCT updated_at FROM tasks)) ORDER BY id""");
  }
}
