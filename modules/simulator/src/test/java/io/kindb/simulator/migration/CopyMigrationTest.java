package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.Simulation;
import io.kindb.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Blocks that copy or convert data while other sessions write the original. */
class CopyMigrationTest {
  private static final long TASK_COUNT = 100;
  private static final String CREATE_COPY =
      "ALTER TABLE tasks RENAME TO old; CREATE TABLE tasks (id int PRIMARY KEY, points int)";
  private static final String COPY_ROWS = "INSERT INTO tasks SELECT id, points FROM old";

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, 8);
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedConnection migration = cluster.connect(0);
  private final SimulatedConnection other = cluster.connect(1);

  @BeforeEach
  void createTables() {
    migration.query(
        """
        CREATE TABLE projects (id int PRIMARY KEY);
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE, points int, body text);
        INSERT INTO projects SELECT generate_series(0, 9);
        INSERT INTO tasks SELECT n, n %% 10, 1 FROM generate_series(1, %d) n"""
            .formatted(TASK_COUNT));
  }

  @AfterEach
  void checkAudit() {
    simulation.runFor(2_000);
    assertThat(other.query("SELECT * FROM kindb.check")).isEmpty();
    assertThat(cluster.listAbandonedRelationIds()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM tasks WHERE id = 1", "DELETE FROM projects WHERE id = 1"})
  void concurrentDeleteIsNotUndoneByTheCopy(String delete) {
    migration.query("BEGIN; %s; %s".formatted(CREATE_COPY, COPY_ROWS));
    other.query(delete);
    migration.query("DROP TABLE old");

    assertCommitIsRefused();
    assertThat(other.query("SELECT FROM tasks WHERE id = 1")).isEmpty();
  }

  @Test
  void deleteOfARowThatAnUpdateReturnedIsDetected() {
    migration.query(
        "BEGIN; ALTER TABLE tasks ADD score int; UPDATE tasks SET score = points RETURNING id, score");
    other.query("DELETE FROM tasks WHERE id = 1");
    migration.query("DROP TABLE tasks");

    assertCommitIsRefused();
  }

  @Test
  void duplicateThatAConcurrentInsertCausesCanBeRetried() {
    migration.query("BEGIN; ALTER TABLE tasks ADD score int; DELETE FROM tasks WHERE id < 2");
    other.query("INSERT INTO tasks VALUES (0)");

    assertThat(migration.awaitResult("INSERT INTO tasks VALUES (0), (1)").getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UPDATE roles SET level = 5 WHERE id = 2 | (1, 3)         | UNIQUE_VIOLATION
          UPDATE roles SET level = 5              | (1, 3)         | UNIQUE_VIOLATION
          UPDATE roles SET level = 5              | (3, 1)         | UNIQUE_VIOLATION
          INSERT INTO roles VALUES (4, 4)         | (3, 3), (3, 3) | UNIQUE_VIOLATION
          INSERT INTO roles VALUES (4, 4)         | (3, 4)         | SERIALIZATION_FAILURE
          UPDATE roles SET code = 3 WHERE id = 2  | (3, 3)         | SERIALIZATION_FAILURE
          """)
  void duplicateIsRetryableOnlyIfTheKeyIsNewerThanTheFirstRead(
      String write, String values, SqlState expected) {
    migration.query(
        "CREATE TABLE roles (id int PRIMARY KEY, code int UNIQUE, level int); INSERT INTO roles VALUES (1, 1), (2, 2)");
    migration.query("BEGIN; ALTER TABLE roles ADD rank int; UPDATE roles SET rank = level");
    other.query(write);
    migration.query("SAVEPOINT seed");

    assertThat(migration.awaitResult("INSERT INTO roles VALUES " + values).getSqlState())
        .isEqualTo(expected);
    migration.query("ROLLBACK TO seed; COMMIT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE copies (id int); INSERT INTO copies SELECT id FROM tasks",
        "CREATE TABLE copies (id int); INSERT INTO copies SELECT id FROM tasks; SAVEPOINT s",
        "CREATE TABLE copies (id int); SELECT id FROM tasks; INSERT INTO copies VALUES (1)",
        "UPDATE tasks SET is_copied = false; CREATE TABLE copies (id int); INSERT INTO copies SELECT id FROM tasks",
        "INSERT INTO projects SELECT id + 10 FROM tasks",
        "CREATE TABLE copies (id int); INSERT INTO copies SELECT id FROM tasks WHERE points IS NULL"
      })
  void rowThatTheCopyMissedIsNotMarkedAsCopied(String copy) {
    String copyBlock = "BEGIN; ALTER TABLE tasks ADD is_copied bool; " + copy;
    migration.query(copyBlock);
    other.query("INSERT INTO tasks VALUES (0)");
    migration.query("UPDATE tasks SET is_copied = true");

    assertCommitIsRefused();
    migration.query(copyBlock + "; UPDATE tasks SET is_copied = true; COMMIT");
  }

  @Test
  void rowInsertedBetweenAFillAndTheCopyIsCopied() {
    migration.query(
        "BEGIN; ALTER TABLE tasks ADD is_copied bool; UPDATE tasks SET is_copied = false");
    other.query("INSERT INTO tasks VALUES (0)");
    migration.query(
        "CREATE TABLE copies (id int); INSERT INTO copies SELECT id FROM tasks; UPDATE tasks SET is_copied = true; COMMIT");

    assertThat(other.query("SELECT count(*) FROM copies")).containsExactly(List.of(TASK_COUNT + 1));
  }

  @Test
  void copyInBatchesCommitsBesideAnUpdate() {
    migration.query(
        "BEGIN; CREATE TABLE copies (id int PRIMARY KEY REFERENCES tasks); INSERT INTO copies SELECT id FROM tasks WHERE id <= 1");
    other.query("UPDATE tasks SET points = 2 WHERE id = 2");
    migration.query("INSERT INTO copies SELECT id FROM tasks WHERE id > 1; COMMIT");

    assertThat(other.query("SELECT count(*) FROM copies")).containsExactly(List.of(TASK_COUNT));
  }

  @ParameterizedTest
  @CsvSource({
    "INSERT INTO tasks VALUES (0), SERIALIZATION_FAILURE",
    "DELETE FROM tasks WHERE id = 1, SERIALIZATION_FAILURE",
    "UPDATE tasks SET points = 2 WHERE id = 1, SERIALIZATION_FAILURE",
    "UPDATE tasks SET project_id = 2 WHERE id = 1, SUCCESSFUL_COMPLETION"
  })
  void copiesOfOneBlockReadTheSameRows(String write, SqlState expected) {
    migration.query(
        """
        BEGIN; CREATE TABLE first (id int, points int, parent_id int REFERENCES tasks); CREATE TABLE second (id int, points int);
        INSERT INTO first SELECT id, points FROM tasks""");
    other.query(write);
    migration.query("INSERT INTO second SELECT id, points FROM tasks");

    assertThat(migration.awaitResult("COMMIT").getSqlState()).isEqualTo(expected);
    if (expected == SqlState.SUCCESSFUL_COMPLETION) {
      assertThat(other.query("SELECT id, points FROM first ORDER BY id"))
          .hasSize((int) TASK_COUNT)
          .isEqualTo(other.query("SELECT id, points FROM second ORDER BY id"))
          .isEqualTo(other.query("SELECT id, points FROM tasks ORDER BY id"));
    } else {
      assertThat(other.query("SELECT relname FROM pg_class WHERE relname IN ('first', 'second')"))
          .isEmpty();
    }
  }

  @Test
  void copyThatWasRolledBackIsNotCompared() {
    migration.query(
        """
        BEGIN; CREATE TABLE first (id int REFERENCES tasks); CREATE TABLE second (id int);
        INSERT INTO first SELECT id FROM tasks; SAVEPOINT s""");
    other.query("INSERT INTO tasks VALUES (0)");
    migration.query("INSERT INTO second SELECT id FROM tasks; ROLLBACK TO s");

    assertThat(migration.awaitResult("COMMIT").error()).isNull();
  }

  @Test
  void fillsOfOneBlockReachTheSameRows() {
    migration.query(
        "BEGIN; ALTER TABLE tasks ADD first int, ADD second int; UPDATE tasks SET first = points");
    other.query("INSERT INTO tasks VALUES (0, 0, 1)");
    migration.query("UPDATE tasks SET second = points; COMMIT");

    assertThat(other.query("SELECT id FROM tasks WHERE first IS DISTINCT FROM second")).isEmpty();
  }

  @Test
  void fillsOfTwoTablesSeeAllOrNoneOfATransaction() {
    migration.query("BEGIN; ALTER TABLE projects ADD rank int; UPDATE projects SET rank = id");
    other.query("INSERT INTO projects VALUES (10); INSERT INTO tasks VALUES (0, 10)");
    migration.query("ALTER TABLE tasks ADD rank int; UPDATE tasks SET rank = project_id; COMMIT");

    assertThat(other.query("SELECT rank FROM tasks WHERE id = 0"))
        .isEqualTo(other.query("SELECT rank FROM projects WHERE id = 10"));
  }

  @Test
  @ExpectedFailure("a fill with a join is not evaluated again, so the row gets only the second")
  void fillsWithAJoinReachTheSameRows() {
    String fill = "UPDATE tasks SET %s = projects.id FROM projects WHERE projects.id = project_id";
    migration.query(
        "BEGIN; ALTER TABLE tasks ADD first int, ADD second int; " + fill.formatted("first"));
    other.query("INSERT INTO tasks VALUES (0, 0, 1)");
    migration.query(fill.formatted("second") + "; COMMIT");

    assertThat(other.query("SELECT id FROM tasks WHERE first IS DISTINCT FROM second")).isEmpty();
  }

  @Test
  @ExpectedFailure("the copy has read the filled column, so neither is evaluated again or compared")
  void fillAndCopyReadTheSameValues() {
    migration.query("BEGIN; ALTER TABLE tasks ADD score int; UPDATE tasks SET score = points");
    other.query("UPDATE tasks SET points = 2 WHERE id = 1");
    migration.query(
        "CREATE TABLE copies (points int, score int); INSERT INTO copies SELECT points, score FROM tasks; COMMIT");

    assertThat(other.query("SELECT FROM copies WHERE score <> points")).isEmpty();
  }

  @Test
  void fillMeetsItsCheckInTheWidenedType() {
    migration.query(
        "ALTER TABLE tasks ADD score smallint CHECK (score + score > 0); ALTER TABLE tasks ALTER score TYPE int; UPDATE tasks SET score = 30000");

    assertThat(other.query("SELECT count(score) FROM tasks")).containsExactly(List.of(TASK_COUNT));
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM tasks WHERE id = 1", "DELETE FROM projects WHERE id = 1"})
  void copyOfARowThatIsBeingDeletedCanBeRetried(String delete) {
    other.query("BEGIN; " + delete);
    Promise<SqlResult> copy =
        migration.execute(
            "CREATE TABLE copies (id int REFERENCES tasks); INSERT INTO copies SELECT id FROM tasks");
    simulation.runFor(500);
    other.query("COMMIT");

    assertThat(simulation.await(copy).getSqlState()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(
            migration
                .awaitResult(
                    "CREATE TABLE copies (id int REFERENCES tasks); INSERT INTO copies SELECT id + 1 FROM tasks")
                .getSqlState())
        .isEqualTo(SqlState.FOREIGN_KEY_VIOLATION);
  }

  @ParameterizedTest
  @CsvSource({"tasks, SELECT 1", "projects, SELECT 1", "tasks, SET CONSTRAINTS ALL IMMEDIATE"})
  void copyUnderADeferredKeyCanBeRetried(String deletedTable, String lastStatement) {
    String copy =
        "BEGIN; CREATE TABLE copies (id int REFERENCES tasks INITIALLY DEFERRED); INSERT INTO copies SELECT id FROM tasks;";
    other.query("BEGIN; DELETE FROM %s WHERE id = 1".formatted(deletedTable));
    migration.query(copy);
    other.query("COMMIT");

    assertThat(migration.awaitResult(lastStatement + "; COMMIT").getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    migration.query("ROLLBACK");
    assertThat(migration.awaitResult(copy + "INSERT INTO copies VALUES (1); COMMIT").getSqlState())
        .isEqualTo(SqlState.FOREIGN_KEY_VIOLATION);
    migration.query(copy + "COMMIT");
  }

  @ParameterizedTest
  @CsvSource({"tasks, 1", "tasks, 2", "projects, 1", "projects, 2"})
  void deleteByTheCopyingBlockViolatesADeferredKey(String deletedTable, int id) {
    migration.query(
        "CREATE TABLE copies (id int REFERENCES tasks INITIALLY DEFERRED); INSERT INTO copies VALUES (1)");
    migration.query(
        "BEGIN; ALTER TABLE tasks ADD rank int; INSERT INTO copies SELECT id FROM tasks WHERE id = 2");
    migration.query("DELETE FROM %s WHERE id = %d".formatted(deletedTable, id));

    assertThat(migration.awaitResult("COMMIT").getSqlState())
        .isEqualTo(SqlState.FOREIGN_KEY_VIOLATION);
  }

  @Test
  void keyOfAWrittenTableIsValidatedAgainstWideParents() {
    migration.query("CREATE TABLE documents (id int PRIMARY KEY, body text)");
    for (int id = 1; id <= TASK_COUNT; id++) {
      migration.query("INSERT INTO documents VALUES (%d, repeat('x', 500000))".formatted(id));
    }
    migration.query(
        "CREATE TABLE links (group_id int, id int, PRIMARY KEY (group_id, id)); INSERT INTO links SELECT 1, id FROM tasks");

    assertThat(
            migration
                .awaitResult(
                    "INSERT INTO links VALUES (2, 1); ALTER TABLE links ADD FOREIGN KEY (id) REFERENCES documents")
                .error())
        .isNull();
  }

  @Test
  void orphanCleanupAfterAFillKeepsTheChildOfANewParent() {
    migration.query("CREATE TABLE notes (task_id int)");
    migration.query("BEGIN; ALTER TABLE tasks ADD rank int; UPDATE tasks SET rank = id");
    other.query("INSERT INTO tasks VALUES (0); INSERT INTO notes VALUES (0)");
    migration.query(
        "DELETE FROM notes WHERE NOT EXISTS (SELECT FROM tasks WHERE id = task_id); COMMIT");

    assertThat(other.query("SELECT task_id FROM notes")).containsExactly(List.of(0L));
  }

  @Test
  void laterBatchOfAFillReachesAnInsertedRow() {
    migration.query("BEGIN; ALTER TABLE tasks ADD rank int; UPDATE tasks SET rank = id");
    other.query("INSERT INTO tasks VALUES (0)");
    migration.query("UPDATE tasks SET rank = id WHERE id = 0; COMMIT");

    assertThat(other.query("SELECT id FROM tasks WHERE rank IS NULL")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          points = 2     | true                                                                 | [[2, 2]]
          points = 2     | true; CREATE INDEX ON tasks (second)                                 | [[2, 2]]
          points = 2     | true; SELECT count(*) FROM tasks                                     |
          points = 2     | project_id IN (SELECT id FROM projects)                              |
          points = 2     | id > 1; SELECT count(*) FROM tasks                                   | [[1, null]]
          project_id = 2 | true; SELECT count(*) FROM tasks                                     | [[1, 1]]
          points = 2     | true; SELECT count(*) FROM tasks; UPDATE tasks SET first = points    | [[2, 2]]
          project_id = 2 | true                                                                 | [[1, 1]]
          points = 2     | id > 1                                                               | [[2, null]]
          points = 2     | true; UPDATE tasks SET first = points                                | [[2, 2]]
          points = 2     | true; LOCK TABLE tasks; UPDATE tasks SET first = points WHERE id = 1 | [[2, 2]]
          """)
  void fillsOfOneBlockReadTheSameValues(
      String assignment, String ending, @Nullable String expectedValues) {
    migration.query("BEGIN; ALTER TABLE tasks ADD first int; UPDATE tasks SET first = points");
    other.query("UPDATE tasks SET %s WHERE id = 1".formatted(assignment));
    migration.query(
        "ALTER TABLE tasks ADD second int; UPDATE tasks SET second = points WHERE " + ending);

    if (expectedValues == null) {
      assertCommitIsRefused();
      assertThat(other.awaitResult("SELECT first FROM tasks").getSqlState())
          .isEqualTo(SqlState.UNDEFINED_COLUMN);
    } else {
      migration.query("COMMIT");
      assertThat(other.query("SELECT first, second FROM tasks WHERE id = 1"))
          .hasToString(expectedValues);
      assertThat(other.query("SELECT FROM tasks WHERE id > 1 AND first = 1 AND second = 1"))
          .hasSize((int) TASK_COUNT - 1);
    }
  }

  @Test
  void deleteOfRowThatOnlyALaterStatementCopiedIsDetected() {
    migration.query("BEGIN; %s; SELECT count(*) FROM old".formatted(CREATE_COPY));
    other.query("INSERT INTO tasks VALUES (0, 0, 1)");
    migration.query(COPY_ROWS);
    other.query("DELETE FROM tasks WHERE id = 0");
    migration.query("DROP TABLE old");

    assertCommitIsRefused();
  }

  @Test
  void longCopyOfLargeRowsCommitsIfOnlyOtherTablesAreWritten() {
    migration.query("UPDATE tasks SET body = repeat('x', 2000000) WHERE id < 3");
    migration.query("BEGIN; %s; %s".formatted(CREATE_COPY, COPY_ROWS));
    for (int projectId = 10; projectId < 20; projectId++) {
      other.query("INSERT INTO projects VALUES (%d)".formatted(projectId));
      simulation.runFor(9_000);
    }
    migration.query("DROP TABLE old; COMMIT");

    assertThat(other.query("SELECT count(*) FROM tasks")).containsExactly(List.of(TASK_COUNT));
  }

  @Test
  void concurrentDeleteDoesNotFailTheReplacementOfAColumn() {
    migration.query("BEGIN; ALTER TABLE tasks ADD score int; UPDATE tasks SET score = points");
    other.query("DELETE FROM projects WHERE id = 1");
    migration.query("ALTER TABLE tasks DROP points, ALTER id TYPE text; COMMIT");

    assertThat(other.query("SELECT sum(score) FROM tasks"))
        .containsExactly(List.of(TASK_COUNT * 9 / 10));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE tasks ADD score int; UPDATE tasks SET score = points | ALTER TABLE tasks ALTER id TYPE text; ALTER TABLE tasks DROP points
          ALTER TABLE tasks ADD score int; UPDATE tasks SET score = points | ALTER TABLE tasks DROP points; ALTER TABLE tasks ALTER id TYPE text
          ALTER TABLE tasks ADD score int; UPDATE tasks SET score = points | SAVEPOINT s; ALTER TABLE tasks ALTER id TYPE text; ROLLBACK TO s; ALTER TABLE tasks DROP points
          ALTER TABLE tasks ADD score int; UPDATE tasks SET score = points | ALTER TABLE tasks RENAME points TO old; ALTER TABLE tasks RENAME score TO points
          ALTER TABLE tasks RENAME TO old; CREATE TABLE new (id int, points int); INSERT INTO new SELECT id, points FROM old | ALTER TABLE new RENAME TO tasks
          ALTER TABLE tasks RENAME TO old; CREATE TABLE new (id int, points int); INSERT INTO new SELECT id, points FROM old | SELECT 1
          ALTER TABLE tasks ADD score int; UPDATE tasks SET score = points | ALTER TABLE tasks ALTER points TYPE text USING score
          ALTER TABLE tasks ADD score int; UPDATE tasks SET score = points | UPDATE tasks SET points = NULL
          ALTER TABLE tasks ADD score int; UPDATE tasks SET score = points WHERE points > 1 | ALTER TABLE tasks DROP points
          ALTER TABLE tasks ADD IF NOT EXISTS body text; UPDATE tasks SET body = points WHERE points > 1 OR id = 2 | ALTER TABLE tasks DROP points
          ALTER TABLE tasks RENAME TO old; SELECT * FROM old | DROP TABLE old
          ALTER TABLE tasks ADD score int; SAVEPOINT s; LOCK TABLE tasks; SELECT * FROM tasks; ROLLBACK TO s | DROP TABLE tasks
          SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; ALTER TABLE tasks RENAME TO old; SELECT 1 | LOCK TABLE old; CREATE TABLE new (points int); INSERT INTO new SELECT points FROM old; DROP TABLE old
          """)
  void updateOfReplacedDataIsNotLost(String copy, String replacement) {
    String copyBlock = "BEGIN; " + copy;
    migration.query(copyBlock);
    other.query("UPDATE tasks SET points = 2 WHERE id = 1");
    migration.query(replacement);

    assertCommitIsRefused();
    migration.query("%s; %s; COMMIT".formatted(copyBlock, replacement));
  }

  @Test
  void updateAfterTheRepeatableSnapshotIsNotLost() {
    migration.query(
        "BEGIN ISOLATION LEVEL REPEATABLE READ; %s; SELECT FROM projects".formatted(CREATE_COPY));
    other.query("UPDATE tasks SET points = 2 WHERE id = 1");
    simulation.runFor(1_000);
    migration.query(COPY_ROWS + "; DROP TABLE old");

    assertCommitIsRefused();
  }

  /**
   * After the jump, the hybrid clocks only count, so commits on different nodes get equal
   * timestamps.
   */
  @Test
  void updateWithTheTimestampOfAFillBatchIsNotLost() {
    cluster.getMachine(2).jumpClock(600_000);
    simulation.runFor(2_000);
    migration.query(
        """
        CREATE TABLE items (group_id int, id int, value int, PRIMARY KEY (group_id, id));
        INSERT INTO items SELECT n / 128, n, 0 FROM generate_series(0, 2047) n""");
    cluster.getMachine(2).jumpClock(-600_000);
    for (int round = 1; round <= 24; round++) {
      String condition = "group_id = %d AND id = %d".formatted(round % 8, round % 8 * 128);
      migration.query("BEGIN; ALTER TABLE items ADD copy int");
      Promise<SqlResult> fill = migration.execute("UPDATE items SET copy = value");
      simulation.runFor(round / 2 % 8);
      other.query("UPDATE items SET value = %d WHERE %s".formatted(round, condition));
      simulation.await(fill).requireSuccess();
      migration.awaitResult(
          "ALTER TABLE items DROP value; ALTER TABLE items RENAME copy TO value; COMMIT");

      assertThat(other.query("SELECT value FROM items WHERE " + condition))
          .as("round=%d", round)
          .containsExactly(List.of((long) round));
    }
  }

  @Test
  void setConstraintsTakesNoSnapshotBeforeTheLock() {
    migration.query("BEGIN ISOLATION LEVEL REPEATABLE READ; SET CONSTRAINTS ALL DEFERRED");
    other.query("INSERT INTO tasks VALUES (0, 0, 1)");
    migration.query(
        "LOCK TABLE tasks; %s; %s; DROP TABLE old; COMMIT".formatted(CREATE_COPY, COPY_ROWS));

    assertThat(other.query("SELECT count(*) FROM tasks")).containsExactly(List.of(TASK_COUNT + 1));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          serial                     | ADD GENERATED BY DEFAULT AS IDENTITY; SELECT setval('notes_id_seq1', max(id)) FROM notes
          serial                     | SET DEFAULT nextval('new'); SELECT setval('new', nextval('notes_id_seq'))
          int DEFAULT nextval('old') | ADD GENERATED BY DEFAULT AS IDENTITY (START 2)
          """)
  void replacedSequenceDoesNotRepeatAnId(String definition, String replacement) {
    migration.query(
        "CREATE SEQUENCE old; CREATE SEQUENCE new; CREATE TABLE notes (id %s PRIMARY KEY)"
            .formatted(definition));
    migration.query("INSERT INTO notes DEFAULT VALUES");
    migration.query(
        "BEGIN; ALTER TABLE notes ALTER id DROP DEFAULT; ALTER TABLE notes ALTER id "
            + replacement);
    Promise<SqlResult> insert = other.execute("INSERT INTO notes DEFAULT VALUES");
    simulation.runFor(1_000);
    migration.query("COMMIT");
    simulation.await(insert).requireSuccess();

    assertThat(other.awaitResult("INSERT INTO notes DEFAULT VALUES").error()).isNull();
  }

  /**
   * Migration tools update their own tables in the block, and Django drops a new column's default.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE versions SET number = 2",
        "ALTER TABLE tasks ALTER score DROP DEFAULT",
        "ALTER TABLE tasks DROP CONSTRAINT tasks_project_id_fkey, ALTER points TYPE bigint",
        "ALTER TABLE tasks ADD token uuid DEFAULT gen_random_uuid()",
        "LOCK TABLE tasks; UPDATE tasks SET score = points WHERE score <> points"
      })
  void additiveBlockCommitsBesideWriters(String ending) {
    migration.query("CREATE TABLE versions (number int); INSERT INTO versions VALUES (1)");
    migration.query(
        "BEGIN; ALTER TABLE tasks ADD score int DEFAULT 0; UPDATE tasks SET score = points");
    other.query("UPDATE tasks SET points = 2 WHERE id = 1; INSERT INTO tasks VALUES (0, 0, 1)");
    migration.query(ending + "; COMMIT");

    assertThat(other.query("SELECT sum(points)::int FROM tasks"))
        .containsExactly(List.of(TASK_COUNT + 2));
  }

  /** The rows commit before the schema is published, and must not be used under the old names. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE tasks RENAME points TO centipoints",
        "ALTER TABLE tasks RENAME TO scaled_tasks",
        "ALTER TABLE tasks RENAME TO t; ALTER TABLE projects RENAME TO tasks; ALTER TABLE t RENAME TO projects"
      })
  void convertedRowsAreNeverReadUnderTheirOldName(String rename) {
    migration.query("BEGIN; UPDATE tasks SET points = points * 100; " + rename);
    Promise<SqlResult> commit = migration.execute("COMMIT");
    var reads = new ArrayList<Promise<SqlResult>>();
    while (!commit.isDone()) {
      reads.add(cluster.connect(1).execute("SELECT FROM tasks WHERE id = 1 AND points = 100"));
      simulation.runFor(1);
    }

    commit.getValue().requireSuccess();
    assertThat(reads).allMatch(read -> simulation.await(read).rows().isEmpty());
  }

  @Test
  void changeOfAPrimaryKeyWaitsForTheFillAndKeepsItsValue() {
    migration.query("BEGIN; ALTER TABLE tasks ADD score int");
    Promise<SqlResult> fill =
        migration.execute(
            "UPDATE tasks SET score = points WHERE id <> 7 OR pg_sleep(1) IS NOT NULL");
    simulation.runFor(500);
    Promise<SqlResult> keyChange = other.execute("UPDATE tasks SET id = 0 WHERE id = 7");
    simulation.await(fill).requireSuccess();
    migration.query("COMMIT");

    assertThat(simulation.await(keyChange).requireSuccess().getRowCount()).isEqualTo(1);
    assertThat(other.query("SELECT count(*), min(id) FROM tasks WHERE score = points"))
        .containsExactly(List.of(TASK_COUNT, 0L));
  }

  @Test
  void concurrentWritesKeepTheFilledValues() {
    migration.query(
        """
        BEGIN; ALTER TABLE tasks ADD score int, ADD code varchar(1);
        ALTER TABLE tasks ALTER score TYPE bigint, ALTER code TYPE text; CREATE INDEX ON tasks (score, code);
        UPDATE tasks SET score = points * 10000000000, code = 'long'""");
    other.query("UPDATE tasks SET points = points + 1 WHERE id = 1");
    other.query("INSERT INTO tasks VALUES (3, 3, 3) ON CONFLICT (id) DO UPDATE SET points = 3");
    Promise<SqlResult> keyChange =
        other.execute("UPDATE tasks SET id = 0, project_id = 5 WHERE id = 2");
    simulation.runFor(500);
    migration.query("COMMIT");
    simulation.await(keyChange).requireSuccess();

    assertThat(
            other.query("SELECT count(*) FROM tasks WHERE score = 10000000000 AND code = 'long'"))
        .containsExactly(List.of(TASK_COUNT));
  }

  @Test
  void rowInsertedAfterTheFillFailsSetNotNull() {
    migration.query("BEGIN; ALTER TABLE tasks ADD score int; UPDATE tasks SET score = points");
    other.query("INSERT INTO tasks VALUES (0, 0, 1)");

    assertThat(migration.awaitResult("ALTER TABLE tasks ALTER score SET NOT NULL").getSqlState())
        .isEqualTo(SqlState.NOT_NULL_VIOLATION);
    migration.query("ROLLBACK");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void uncommittedInsertDoesNotEscapeSetNotNull(boolean commitsFirst) {
    migration.query("BEGIN; ALTER TABLE tasks ADD score int; UPDATE tasks SET score = points");
    other.query("BEGIN; INSERT INTO tasks VALUES (0, 0, 1)");
    migration.query("ALTER TABLE tasks ALTER score SET NOT NULL");
    Promise<SqlResult> early = commitsFirst ? other.execute("COMMIT") : null;
    simulation.runFor(500);
    migration.query("COMMIT");

    assertThat(simulation.await(early != null ? early : other.execute("COMMIT")).getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(other.query("SELECT count(*) FROM tasks")).containsExactly(List.of(TASK_COUNT));
  }

  private void assertCommitIsRefused() {
    assertThat(migration.awaitResult("COMMIT").getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }
}
