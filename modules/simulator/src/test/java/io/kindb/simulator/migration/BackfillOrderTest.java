package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.cluster.TwoClientTestBase;
import io.kindb.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A repeated backfill follows the missed writes, and precedes the block's later statements. This
 * includes the blocks of {@link TableLockRuleTest} and {@link CopyMigrationTest} that fail only
 * because of RETURNING.
 */
class BackfillOrderTest extends TwoClientTestBase {
  private static final String SETUP =
      """
      DROP TABLE IF EXISTS tasks, projects, versions CASCADE;
      DROP SEQUENCE IF EXISTS successors;
      CREATE TABLE projects (id int PRIMARY KEY, name text);
      CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE SET NULL ON UPDATE CASCADE, points int);
      CREATE TABLE versions (number int);
      CREATE SEQUENCE successors START 500;
      CREATE OR REPLACE FUNCTION count_tasks() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM tasks';
      INSERT INTO projects SELECT generate_series(0, 9);
      INSERT INTO tasks SELECT n, n % 10, n FROM generate_series(1, 20) n""";
  private static final String BEGIN = "BEGIN; ALTER TABLE tasks ADD first int, ADD second int;";
  private static final String BACKFILL =
      BEGIN + "UPDATE tasks SET first = points * 10 + coalesce(project_id, -1);";
  private static final String UPDATE = "UPDATE tasks SET points = points + 100 WHERE id = 1";
  private static final String INSERT = "INSERT INTO tasks VALUES (0, 0, 7)";
  private static final String SET_NOT_NULL = "ALTER TABLE tasks ALTER first SET NOT NULL";

  @BeforeEach
  void createTables() {
    cluster.waitUntilLatestVersionIsActive();
    client.query(SETUP);
    otherClient.query("SET lock_timeout = '1s'");
  }

  @AfterEach
  void checkAudit() {
    simulation.runFor(2_000);
    assertThat(otherClient.query("SELECT * FROM kindb.check")).isEmpty();
  }

  @ParameterizedTest
  @MethodSource({
    "io.kindb.simulator.migration.TableLockRuleTest#listAccesses",
    "io.kindb.simulator.migration.TableLockRuleTest#listLockingEndings"
  })
  void lockingStatementFollowsEachKindOfWrite(String ending) {
    for (String write :
        List.of(
            UPDATE,
            INSERT,
            "DELETE FROM tasks WHERE id = 2",
            "DELETE FROM projects WHERE id = 3")) {
      assertWritePrecedesTheBlock(BACKFILL, write, ending);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM versions",
        "SELECT FROM versions",
        "TRUNCATE versions",
        "DROP TABLE versions",
        "LOCK TABLE versions; DELETE FROM versions",
        "ALTER TABLE tasks DROP points; DELETE FROM versions"
      })
  void writeToATableThatTheBackfillHasReadPrecedesTheBlock(String ending) {
    assertWritePrecedesTheBlock(
        BEGIN + "UPDATE tasks SET first = number FROM versions WHERE number = id",
        "INSERT INTO versions VALUES (2)",
        ending);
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
  void updateOfReplacedDataPrecedesTheBlock(String ending) {
    assertWritePrecedesTheBlock(BACKFILL, UPDATE, ending);
  }

  @Test
  void rowThatMatchesNoLongerGetsTheDroppedDefault() {
    assertWritePrecedesTheBlock(
        "BEGIN; ALTER TABLE tasks ADD first int DEFAULT 9; UPDATE tasks SET first = points WHERE points < 50",
        UPDATE,
        "ALTER TABLE tasks ALTER first DROP DEFAULT");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INSERT INTO versions VALUES (2); UPDATE tasks SET points = 0 WHERE id = 1 | SELECT number FROM versions
          INSERT INTO tasks VALUES (0, 0, (SELECT count(*) FROM versions))          | INSERT INTO versions VALUES (7)
          """)
  void transactionThatUsesTheBlocksOtherTablePrecedesTheBlock(String write, String ending) {
    assertWritePrecedesTheBlock(BACKFILL, write, ending);
  }

  @Test
  void writeThatTheBackfillOverwritesPrecedesTheBlock() {
    client.query(BEGIN);
    Promise<SqlResult> backfill =
        client.execute("UPDATE tasks SET first = points WHERE id <> 1 OR pg_sleep(1) IS NOT NULL");
    simulation.runFor(500);
    otherClient.query(UPDATE);
    simulation.await(backfill).requireSuccess();
    client.query("ALTER TABLE tasks DROP points; COMMIT");

    assertThat(countRows("tasks WHERE first = 101")).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(SELECT count(*) FROM pg_class WHERE relname = 'later')",
        "(to_regclass('later') IS NOT NULL)::int"
      })
  void repetitionReadsTheCatalogOfTheFirstRun(String value) {
    client.query(
        BEGIN + "UPDATE tasks SET first = %s; CREATE TABLE later (id int)".formatted(value));
    otherClient.query(INSERT);
    client.query(SET_NOT_NULL + "; COMMIT");

    assertThat(countRows("tasks WHERE first = 0")).isEqualTo(21);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT setval('numbers', 1)                     | count(DISTINCT first) = 21
          SELECT setval('successors', currval('numbers')) | nextval('successors') > max(first)
          SELECT nextval('successors')                    | min(lastval()) = 500
          INSERT INTO versions SELECT last_value FROM pg_sequences WHERE sequencename = 'numbers'     | (TABLE versions) >= max(first)
          INSERT INTO versions SELECT last_value FROM kindb.sequences WHERE sequence_name = 'numbers' | (TABLE versions) >= max(first)
          DROP SEQUENCE numbers                           | count(DISTINCT first) = 21
          ALTER SEQUENCE numbers RENAME TO renamed        | count(DISTINCT first) = 21
          """)
  void repetitionPrecedesLaterUsesOfSequences(String statement, String condition) {
    // A name that depends on the row is resolved at each call.
    client.query(
        BEGIN
            + "CREATE SEQUENCE numbers; UPDATE tasks SET first = nextval('numbers' || left('', id))");
    otherClient.query(INSERT);
    client.query(statement);
    client.query(SET_NOT_NULL + "; COMMIT");

    assertThat(client.query("SELECT %s FROM tasks".formatted(condition))).hasToString("[[true]]");
  }

  @Test
  void sequenceCallAfterABackfillWithoutNextvalLocksNothing() {
    client.query(BACKFILL + "INSERT INTO versions VALUES (nextval('successors'))");

    assertThat(otherClient.awaitResult(UPDATE).error()).isNull();
    client.query("COMMIT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE tasks SET points = (SELECT count(*) FROM versions) WHERE id = 1",
        "SELECT count(*) FROM versions; UPDATE tasks SET points = 0 WHERE id = 1"
      })
  void repeatableReadWriterThatMissesTheBlocksRowsPrecedesTheBlock(String write) {
    assertWritePrecedesTheBlock(
        BACKFILL + "INSERT INTO versions VALUES (7)",
        "BEGIN ISOLATION LEVEL REPEATABLE READ; %s; COMMIT".formatted(write),
        "SELECT 1");
  }

  @Test
  void repeatableReadWriterWaitsForABackfillWithReturning() {
    client.query(
        BEGIN + "UPDATE tasks SET first = points RETURNING id; INSERT INTO versions VALUES (7)");
    SqlResult write =
        otherClient.awaitResult(
            "BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE tasks SET points = (SELECT count(*) FROM versions)");
    otherClient.query("ROLLBACK");
    client.query("COMMIT");

    assertThat(write.getSqlState()).isEqualTo(SqlState.LOCK_NOT_AVAILABLE);
  }

  @ParameterizedTest
  @CsvSource({"numeric, int", "'numeric, int DEFAULT 0', int", "numeric, 'int, int DEFAULT 0'"})
  void writeThatCallsAnOverloadedFunctionPrecedesTheBlock(String oldInputs, String newInputs) {
    String create = "CREATE FUNCTION get_rate(%s) RETURNS int LANGUAGE sql AS 'SELECT %d';";
    client.query(create.formatted(oldInputs, 1));
    client.query(BACKFILL);
    otherClient.query("INSERT INTO tasks VALUES (0, 0, get_rate(1))");
    client.query(create.formatted(newInputs, 2) + "COMMIT");

    assertThat(countRows("tasks WHERE id = 0 AND points = 1 AND first = 10")).isOne();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          TABLE front.projects (id int)             | (SELECT count(*) FROM projects) | 100
          VIEW front.projects AS SELECT 1 id        | (SELECT count(*) FROM projects) | 100
          SEQUENCE front.successors                 | nextval('successors')           | 5000
          """)
  void writeThatUsesAHiddenRelationPrecedesTheBlock(String relation, String points, int first) {
    client.query("CREATE SCHEMA front");
    otherClient.query("SET search_path = front, public");
    client.query(BACKFILL);
    otherClient.query("INSERT INTO tasks VALUES (0, 0, %s)".formatted(points));
    client.query("CREATE %s; COMMIT".formatted(relation));

    assertThat(countRows("tasks WHERE id = 0 AND first = " + first)).isOne();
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
  void writeThatCopiesRowsWithoutTheNewColumnPrecedesTheBlock(String write) {
    assertWritePrecedesTheBlock(BACKFILL, write, "SELECT 1");
  }

  @Test
  void insertWhoseTriggerCopiesItsRowPrecedesTheBlock() {
    client.query(
        """
        CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN INSERT INTO versions VALUES (length(NEW::text)); RETURN NEW; END';
        CREATE TRIGGER audit AFTER INSERT ON tasks FOR EACH ROW EXECUTE FUNCTION audit()""");
    client.query(BACKFILL);
    otherClient.query("INSERT INTO tasks VALUES (0, 0, 7), (21, 0, 7)");
    client.query("COMMIT");

    assertThat(countRows("tasks WHERE points = 7 AND project_id = 0 AND first = 70")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        INSERT + " RETURNING *",
        "WITH new AS (" + INSERT + " RETURNING *) SELECT * FROM new",
        "BEGIN; " + INSERT + "; SELECT * FROM tasks WHERE id = 1 FOR UPDATE; COMMIT",
        "INSERT INTO tasks SELECT * FROM unnest('{0}'::int[], '{0}'::int[], '{7}'::int[])"
      })
  void writeWhoseStarStoresNoRowOfTheTableFollowsTheBlock(String write) {
    client.query(BACKFILL);
    otherClient.query(write);
    client.query("COMMIT");

    assertThat(countRows("tasks WHERE id = 0 AND first IS NULL")).isOne();
  }

  @Test
  @ExpectedFailure("only the whole rows in a write's own text count")
  void writeOfAValueComputedFromAWholeRowPrecedesTheBlock() {
    assertWritePrecedesTheBlock(
        BACKFILL,
        "DO 'DECLARE n int := (SELECT length(t::text) FROM tasks t WHERE id = 1); BEGIN UPDATE tasks SET points = n WHERE id = 1; END'",
        "SELECT 1");
  }

  @Test
  @ExpectedFailure("a new column is additive, although it can hide an enclosing query's")
  void writeThatUsesAHiddenColumnPrecedesTheBlock() {
    assertWritePrecedesTheBlock(
        BACKFILL,
        "UPDATE tasks SET points = (SELECT points + id FROM projects WHERE id = 5) WHERE id = 1",
        "ALTER TABLE projects ADD points int DEFAULT 3");
  }

  private void assertWritePrecedesTheBlock(String beginning, String write, String ending) {
    otherClient.query(write);
    client.query(beginning);
    List<Object> expected = finishBlock(ending);

    client.query(beginning);
    otherClient.query(write);

    assertThat(finishBlock(ending)).as("write=%s", write).isEqualTo(expected);
  }

  /** Returns the rows of {@code ending} and of the tables, which it then creates again. */
  private List<Object> finishBlock(String ending) {
    List<List<Object>> rows = client.query(ending);
    client.query("COMMIT");
    List<Object> results =
        List.of(
            ending.startsWith("EXPLAIN") ? List.of() : rows,
            readTable("tasks"),
            readTable("projects"),
            readTable("versions"));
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
