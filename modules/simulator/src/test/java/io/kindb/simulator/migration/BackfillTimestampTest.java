package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.cluster.TwoClientTestBase;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The timestamps that a backfill's trigger assigns take effect with its block, or not at all. */
class BackfillTimestampTest extends TwoClientTestBase {
  static final String BACKFILL =
      "BEGIN; ALTER TABLE tasks ADD minutes int, ADD extra int; UPDATE tasks SET minutes = hours * 60 WHERE id <= 300;";
  private static final String TOUCHED = "tasks WHERE updated_at > '1999-01-01'";

  @BeforeEach
  void createTables() {
    cluster.waitUntilLatestVersionIsActive();
    client.query(
        """
        CREATE TABLE projects (id int PRIMARY KEY);
        CREATE TABLE tasks (id int PRIMARY KEY, updated_at timestamptz DEFAULT '1999-01-01', hours int,
          project_id int REFERENCES projects ON DELETE SET NULL);
        CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at := now(); RETURN NEW; END';
        CREATE TRIGGER touch BEFORE UPDATE ON tasks FOR EACH ROW EXECUTE FUNCTION touch();
        INSERT INTO projects VALUES (1), (2)""");
    client.query(
        "INSERT INTO tasks (id, hours, project_id) SELECT n, n, 1 FROM generate_series(1, 400) n");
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
        "SELECT 1",
        "ALTER TABLE tasks DROP minutes",
        "CREATE INDEX ON tasks (minutes)",
        "CREATE INDEX ON tasks (minutes, updated_at)",
        "UPDATE tasks SET hours = 0 WHERE id = 1; CREATE INDEX ON tasks (updated_at)",
        "SAVEPOINT s; CREATE INDEX ON tasks (updated_at); ROLLBACK TO s; CREATE INDEX ON tasks (updated_at)",
        "SAVEPOINT s; ALTER TABLE tasks DROP minutes; ROLLBACK TO s",
        "SAVEPOINT s; ALTER TABLE tasks ADD later int; UPDATE tasks SET later = 1; ROLLBACK TO s",
        "ALTER TABLE tasks ADD CHECK (id > 300 OR updated_at > '1999-01-01')",
        "ALTER TABLE tasks ADD number serial",
        "ALTER TABLE tasks ALTER updated_at TYPE timestamp",
        "ALTER TABLE tasks ALTER hours TYPE text",
        "UPDATE tasks SET extra = 1 WHERE id < 9",
        "ALTER TABLE tasks DISABLE TRIGGER touch; UPDATE tasks SET extra = 1",
        "DROP TRIGGER touch ON tasks; DELETE FROM projects WHERE id = 1"
      })
  void timestampsTakeEffectWithTheCommit(String laterStatements) {
    client.query(BACKFILL + laterStatements);
    assertThat(countRowsOfOther(TOUCHED)).isZero();
    client.query("COMMIT");

    assertTouchedRows(300);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ROLLBACK",
        "ALTER TABLE tasks DROP minutes; ROLLBACK",
        "CREATE INDEX ON tasks (updated_at); ROLLBACK",
        "ROLLBACK; BEGIN; SAVEPOINT s; ALTER TABLE tasks ADD x int; UPDATE tasks SET x = 1; ROLLBACK TO s; COMMIT"
      })
  void rollbackKeepsTheOldTimestamps(String ending) {
    client.query(BACKFILL + ending);
    client.query("ALTER TABLE tasks ADD minutes int");
    client.query("ALTER TABLE tasks DROP minutes");

    assertTouchedRows(0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE tasks DROP minutes",
        "CREATE INDEX ON tasks (updated_at)",
        "ALTER TABLE tasks ALTER minutes TYPE text",
        "UPDATE tasks SET hours = 0 WHERE id = 1",
        "DELETE FROM projects WHERE id = 1",
        "BEGIN; ALTER TABLE tasks ADD later int; UPDATE tasks SET later = 1; COMMIT",
        "BEGIN; ALTER TABLE tasks ADD later int; UPDATE tasks SET later = 1; ROLLBACK"
      })
  void timestampsOutlastLaterChanges(String change) {
    client.query(BACKFILL + "COMMIT");
    client.query("DROP TRIGGER touch ON tasks");
    client.query(change);

    assertTouchedRows(300);
  }

  @Test
  void blockReadsItsOwnTimestamps() {
    client.query(BACKFILL);

    assertThat(client.query("SELECT id FROM tasks WHERE updated_at = now()")).hasSize(300);
  }

  @Test
  void onlyALaterWriteKeepsItsOwnTimestamp() {
    otherClient.query("BEGIN; UPDATE tasks SET hours = 0 WHERE id = 1");
    Promise<SqlResult> backfill = client.execute(BACKFILL);
    simulation.runFor(500);
    otherClient.query("COMMIT");
    simulation.await(backfill).requireSuccess();
    Promise<SqlResult> writes =
        otherClient.execute(
            "UPDATE tasks SET hours = 0 WHERE id = 2; INSERT INTO tasks (id) VALUES (0)");
    simulation.runFor(100);
    client.query("COMMIT");
    simulation.await(writes).requireSuccess();

    assertTouchedRows(300);
    assertThat(client.query("SELECT DISTINCT updated_at FROM " + TOUCHED)).hasSize(2);
  }

  @Test
  void batchThatWaitsForALockGetsItsTimestamps() {
    otherClient.query("BEGIN; SELECT FROM tasks WHERE id = 1 FOR UPDATE");
    Promise<SqlResult> backfill = client.execute(BACKFILL + "COMMIT");
    simulation.runFor(5_000);
    otherClient.query("COMMIT");
    simulation.await(backfill).requireSuccess();

    assertTouchedRows(300);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE tasks SET hours = 0 WHERE id = 1 AND updated_at = '1999-01-01'",
        "DELETE FROM tasks WHERE updated_at = '1999-01-01' AND id = 1",
        "BEGIN; INSERT INTO tasks (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET hours = 0 WHERE tasks.updated_at = '1999-01-01'; COMMIT",
        "UPDATE tasks SET hours = 0 WHERE id = 1 AND is_untouched(1)",
        "UPDATE tasks SET hours = 0 WHERE id = 1 AND tasks::text LIKE '%1999-01-01%'",
        "UPDATE tasks SET hours = 0 WHERE id IN (SELECT id FROM tasks JOIN (VALUES (1, timestamptz '1999-01-01')) v (id, updated_at) USING (id, updated_at))",
        "INSERT INTO tasks (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET hours = 0 WHERE tasks.updated_at = '1999-01-01'"
      })
  void concurrentWriteThatReadsATimestampFollowsTheBlock(String write) {
    client.query(
        "CREATE FUNCTION is_untouched(int) RETURNS bool LANGUAGE sql STABLE AS $$SELECT updated_at = '1999-01-01' FROM tasks WHERE id = $1$$");
    client.query(BACKFILL);
    Promise<SqlResult> result = otherClient.execute(write);
    simulation.runFor(500);
    client.query("COMMIT");
    simulation.await(result).requireSuccess();

    assertThat(countRows("tasks WHERE id = 1 AND hours = 1")).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT updated_at FROM tasks WHERE id = 1 FOR UPDATE",
        "SELECT updated_at FROM tasks WHERE id = 1 FOR SHARE",
        "SELECT FROM tasks WHERE id = 1 FOR UPDATE; SELECT updated_at FROM tasks WHERE id = 1"
      })
  void timestampOfALockedRowDoesNotChange(String lockingRead) {
    client.query(BACKFILL);
    Promise<SqlResult> firstRead = otherClient.execute("BEGIN;" + lockingRead);
    simulation.runFor(500);
    client.query("COMMIT");

    assertThat(simulation.await(firstRead).requireSuccess().rows().getLast())
        .isEqualTo(otherClient.query("SELECT updated_at FROM tasks WHERE id = 1").getFirst());
    otherClient.query("COMMIT");
  }

  @Test
  void cascadeThatDependsOnATimestampFollowsTheBlock() {
    client.query(BACKFILL);
    Promise<SqlResult> purge =
        otherClient.execute(
            "DELETE FROM projects WHERE id = 1 AND NOT EXISTS (SELECT FROM " + TOUCHED + ")");
    simulation.runFor(500);
    client.query("COMMIT");

    assertThat(simulation.await(purge).requireSuccess().getRowCount()).isZero();
  }

  @Test
  void undoOfABackfilledRowKeepsItsTimestamp() {
    client.query(BACKFILL + "COMMIT");
    otherClient.query("DELETE FROM tasks WHERE id = 1");
    Object deleteId =
        otherClient.query("SELECT delete_id FROM kindb.deletes").getFirst().getFirst();

    otherClient.query("SELECT kindb.undo_delete('%s', true)".formatted(deleteId));

    assertTouchedRows(300);
  }

  @Test
  void concurrentUndoKeepsTheTimestamps() {
    client.query(
        "INSERT INTO tasks (id, project_id) VALUES (0, 2); DELETE FROM projects WHERE id = 2");
    Object deleteId = client.query("SELECT delete_id FROM kindb.deletes").getFirst().getFirst();
    client.query(BACKFILL);
    Promise<SqlResult> undo =
        otherClient.execute("SELECT kindb.undo_delete('%s', true)".formatted(deleteId));
    simulation.runFor(500);
    client.query("COMMIT");
    simulation.await(undo).requireSuccess();

    assertThat(countRows("tasks WHERE project_id = 2")).isOne();
    assertThat(client.query("SELECT DISTINCT updated_at FROM " + TOUCHED)).hasSize(1);
  }

  @Test
  void conditionalTriggerLocksTheTable() {
    client.query(
        "CREATE OR REPLACE TRIGGER touch BEFORE UPDATE ON tasks FOR EACH ROW WHEN (OLD.* IS DISTINCT FROM NEW.*) EXECUTE FUNCTION touch()");
    client.query(
        "BEGIN; ALTER TABLE tasks ADD minutes int; UPDATE tasks SET minutes = CASE WHEN id <= 300 THEN 1 END");

    assertThat(otherClient.awaitResult("UPDATE tasks SET hours = hours WHERE id = 1").getSqlState())
        .isEqualTo(SqlState.LOCK_NOT_AVAILABLE);
    client.query("COMMIT");
    assertTouchedRows(300);
  }

  @Test
  void firstAttemptDropsAColumnAfterAConcurrentWrite() {
    client.query(BACKFILL);
    Promise<SqlResult> write = otherClient.execute("INSERT INTO tasks (id) VALUES (0)");
    simulation.runFor(100);

    assertThat(client.awaitResult("ALTER TABLE tasks DROP hours; COMMIT").error()).isNull();
    simulation.await(write).requireSuccess();
  }

  /** A count is evaluated by the partitions, and a list of rows by the gateway. */
  private void assertTouchedRows(int expectedCount) {
    assertThat(countRowsOfOther(TOUCHED)).isEqualTo(expectedCount);
    assertThat(otherClient.query("SELECT * FROM %s FOR SHARE".formatted(TOUCHED)))
        .hasSize(expectedCount);
  }

  private long countRowsOfOther(String source) {
    return (Long) otherClient.query("SELECT count(*) FROM " + source).getFirst().getFirst();
  }
}
