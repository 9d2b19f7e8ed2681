package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.cluster.TwoClientTestBase;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A write that begins after a block's backfill has the result that it has after the block. */
class BackfillOrderTest extends TwoClientTestBase {
  private static final String SETUP =
      """
      DROP TABLE IF EXISTS tasks, projects, versions CASCADE;
      DROP VIEW IF EXISTS front.versions;
      CREATE TABLE projects (id int PRIMARY KEY, name text);
      CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE SET NULL ON UPDATE CASCADE, points int);
      CREATE TABLE versions (number int);
      CREATE OR REPLACE FUNCTION count_tasks() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM tasks';
      INSERT INTO projects SELECT generate_series(0, 9);
      INSERT INTO tasks SELECT n, n % 10, n FROM generate_series(1, 20) n""";
  private static final String BEGIN = "BEGIN; ALTER TABLE tasks ADD first int, ADD second int;";
  private static final String BACKFILL =
      BEGIN + "UPDATE tasks SET first = points * 10 + coalesce(project_id, -1);";
  private static final String UPDATE = "UPDATE tasks SET points = points + 100 WHERE id = 1";
  private static final String INSERT = "INSERT INTO tasks VALUES (0, 0, 7)";

  @BeforeEach
  void createTables() {
    cluster.waitUntilLatestVersionIsActive();
    client.query(SETUP);
  }

  @AfterEach
  void checkAudit() {
    simulation.runFor(2_000);
    assertThat(otherClient.query("SELECT * FROM kindb.check")).isEmpty();
  }

  @ParameterizedTest
  @MethodSource({
    "io.kindb.simulator.migration.TableLockRuleTest#listAccesses",
    "io.kindb.simulator.migration.TableLockRuleTest#listEndings"
  })
  void eachKindOfWriteFollowsTheBlock(String ending) {
    for (String write :
        List.of(
            UPDATE,
            INSERT,
            "DELETE FROM tasks WHERE id = 2",
            "DELETE FROM projects WHERE id = 3")) {
      assertWriteFollowsTheBlock(BACKFILL, write, ending);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE tasks ALTER id TYPE text; ALTER TABLE tasks DROP points",
        "ALTER TABLE tasks DROP points; ALTER TABLE tasks ALTER id TYPE text",
        "SAVEPOINT s; ALTER TABLE tasks ALTER id TYPE text; ROLLBACK TO s; ALTER TABLE tasks DROP points",
        "ALTER TABLE tasks RENAME points TO old; ALTER TABLE tasks RENAME first TO points",
        "ALTER TABLE tasks ALTER points TYPE text USING first",
        "UPDATE tasks SET points = NULL",
        "ALTER TABLE tasks DROP CONSTRAINT tasks_project_id_fkey",
        "SAVEPOINT s; SELECT FROM tasks; ROLLBACK TO s; ALTER TABLE tasks DROP points"
      })
  void updateOfReplacedDataFollowsTheBlock(String ending) {
    assertWriteFollowsTheBlock(BACKFILL, UPDATE, ending);
  }

  @Test
  void updateOfABackfillsConditionFollowsTheBlock() {
    assertWriteFollowsTheBlock(
        "BEGIN; ALTER TABLE tasks ADD first int DEFAULT 9; UPDATE tasks SET first = points WHERE points < 50",
        UPDATE,
        "ALTER TABLE tasks ALTER first DROP DEFAULT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH old AS (DELETE FROM tasks WHERE id = 1 RETURNING *) INSERT INTO tasks SELECT * FROM old",
        "WITH old AS (DELETE FROM tasks WHERE id = 1 RETURNING *), new AS (INSERT INTO tasks TABLE old) SELECT 1",
        "UPDATE tasks SET points = length(tasks::text) WHERE id = 1",
        "UPDATE tasks SET points = length(to_jsonb(tasks.*)::text) WHERE id = 1",
        "BEGIN; "
            + UPDATE
            + "; INSERT INTO versions SELECT length(t::text) FROM tasks t WHERE id = 1; COMMIT",
        "DO 'DECLARE r record; BEGIN DELETE FROM tasks WHERE id = 1 RETURNING * INTO r; INSERT INTO tasks SELECT r.*; END'"
      })
  void writeThatCopiesRowsWithoutTheNewColumnFollowsTheBlock(String write) {
    assertWriteFollowsTheBlock(BACKFILL, write, "SELECT 1");
  }

  @Test
  void writeOfAValueComputedFromALockedRowFollowsTheBlock() {
    assertWriteFollowsTheBlock(
        BACKFILL,
        "DO 'DECLARE n int := (SELECT length(t::text) FROM tasks t WHERE id = 1 FOR UPDATE); BEGIN UPDATE tasks SET points = n WHERE id = 1; END'",
        "SELECT 1");
  }

  @Test
  void writeThatUsesAHiddenColumnFollowsTheBlock() {
    assertWriteFollowsTheBlock(
        BACKFILL,
        "UPDATE tasks SET points = (SELECT points + id FROM projects WHERE id = 5) WHERE id = 1",
        "ALTER TABLE projects ADD points int DEFAULT 3");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DELETE FROM projects WHERE id = 3     | ADD FOREIGN KEY (first) REFERENCES projects ON DELETE SET NULL NOT VALID
          INSERT INTO tasks VALUES (0, 0, 7)    | ADD CHECK (first IS NOT NULL) NOT VALID
          INSERT INTO tasks VALUES (0, 0, 7)    | ALTER first SET NOT NULL
          INSERT INTO tasks VALUES (0, 0, 7)    | ALTER first SET DEFAULT 4
          """)
  void writeObeysALaterConstraint(String write, String action) {
    assertWriteFollowsTheBlock(
        BEGIN + "UPDATE tasks SET first = project_id", write, "ALTER TABLE tasks " + action);
  }

  @Test
  void backfillFollowsARunningCascade() {
    SimulatedConnection holder = cluster.connect(2);
    holder.query("BEGIN; SELECT FROM tasks WHERE id = 3 FOR UPDATE");
    otherClient.query("SET cascade_wait = 0; DELETE FROM projects WHERE id = 3");
    Promise<SqlResult> block =
        client.execute(
            BEGIN
                + "UPDATE tasks SET first = project_id;"
                + "ALTER TABLE tasks ADD FOREIGN KEY (first) REFERENCES projects NOT VALID; COMMIT");
    simulation.runFor(8_000);
    holder.query("ROLLBACK");
    simulation.await(block).requireSuccess();

    assertThat(countRows("tasks WHERE first IS NULL AND project_id IS NULL")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"FOR UPDATE", "FOR SHARE", "FOR KEY SHARE"})
  void rowLockWaitsForTheBlocksOtherWrites(String lockingClause) {
    client.query(
        "BEGIN; INSERT INTO versions VALUES (7); ALTER TABLE tasks ADD first int; UPDATE tasks SET first = points");
    Promise<SqlResult> read =
        otherClient.execute(
            "BEGIN; SELECT FROM tasks WHERE id = 1 %s; SELECT count(*) FROM versions"
                .formatted(lockingClause));
    simulation.runFor(500);
    client.query("COMMIT");

    assertThat(simulation.await(read).requireSuccess().rows().getLast()).containsExactly(1L);
    otherClient.query("COMMIT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO versions VALUES (7)",
        "CREATE OR REPLACE FUNCTION count_tasks() RETURNS bigint LANGUAGE sql AS 'SELECT -1::bigint'",
        "CREATE OR REPLACE VIEW front.versions AS SELECT generate_series(1, 3)"
      })
  void writeReadsWhatTheBlockChangesLater(String ending) {
    client.query("CREATE SCHEMA front");
    otherClient.query("SET search_path = front, public");
    assertWriteFollowsTheBlock(
        BACKFILL,
        "INSERT INTO tasks VALUES (0, 0, count_tasks() + (SELECT count(*) FROM versions))",
        ending);
  }

  @Test
  void insertFiresATriggerThatFollowsTheBackfill() {
    client.query(
        "CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.first := -1; RETURN NEW; END'");
    assertWriteFollowsTheBlock(
        BACKFILL,
        INSERT,
        "CREATE TRIGGER fill BEFORE INSERT ON tasks FOR EACH ROW EXECUTE FUNCTION fill()");
  }

  @Test
  void backfillWithReturningSucceedsBesideAWrite() {
    assertWriteFollowsTheBlock(
        BEGIN + "UPDATE tasks SET first = points RETURNING first",
        UPDATE,
        "ALTER TABLE tasks DROP project_id");
  }

  private void assertWriteFollowsTheBlock(String beginning, String write, String ending) {
    client.query(beginning);
    List<Object> expected = finishBlock(ending, () -> otherClient.awaitResult(write));

    client.query(beginning);
    Promise<SqlResult> result = otherClient.execute(write);
    simulation.runFor(500);

    assertThat(finishBlock(ending, () -> simulation.await(result)))
        .as("write=%s", write)
        .isEqualTo(expected);
  }

  /**
   * Returns the results of {@code ending} and of the write, and the tables, which it then creates
   * again.
   */
  private List<Object> finishBlock(String ending, Supplier<SqlResult> write) {
    List<List<Object>> rows = client.query(ending);
    client.query("COMMIT");
    List<Object> results =
        List.of(
            ending.startsWith("EXPLAIN") ? List.of() : rows,
            write.get().getSqlState(),
            readTable("tasks"),
            readTable("projects"),
            readTable("versions"));
    otherClient.query("ROLLBACK");
    client.query(SETUP);
    return results;
  }

  private Object readTable(String name) {
    SqlResult result =
        otherClient.awaitResult(
            "SELECT to_jsonb(%s)::text FROM %s ORDER BY 1".formatted(name, name));
    return result.getSqlState() == SqlState.UNDEFINED_TABLE
        ? result.getSqlState()
        : result.requireSuccess().rows();
  }
}
