package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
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
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE tasks RENAME TO old; CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE, points int); INSERT INTO tasks SELECT id, project_id, points FROM old | CREATE TABLE copies (points int); INSERT INTO copies SELECT points FROM old; DROP TABLE old
          ALTER TABLE tasks ADD is_copied bool; CREATE TABLE copies (points int); INSERT INTO copies SELECT points FROM tasks | UPDATE tasks SET is_copied = true
          ALTER TABLE tasks ADD score int; UPDATE tasks SET score = points; SELECT count(*) FROM tasks | CREATE TABLE copies (points int); INSERT INTO copies SELECT score FROM tasks
          CREATE TABLE copies (points int, id int REFERENCES tasks); INSERT INTO copies SELECT points FROM tasks WHERE id > 50 | INSERT INTO copies SELECT points FROM tasks WHERE id <= 50
          ALTER TABLE tasks ADD IF NOT EXISTS body text; UPDATE tasks SET body = points WHERE points > 1 | CREATE TABLE copies (points int); INSERT INTO copies SELECT points FROM tasks
          ALTER TABLE tasks ADD score int; SAVEPOINT s; LOCK TABLE tasks; SELECT * FROM tasks; ROLLBACK TO s | CREATE TABLE copies (points int); INSERT INTO copies SELECT points FROM tasks
          """)
  void writesDuringACopyFollowTheBlock(String beginning, String ending) {
    migration.query("BEGIN; " + beginning);
    List<Promise<SqlResult>> writes =
        Stream.of(
                "INSERT INTO tasks VALUES (0, 0, 1000)",
                "UPDATE tasks SET points = 201 WHERE id = 2",
                "DELETE FROM tasks WHERE id = 3",
                "DELETE FROM projects WHERE id = 1")
            .map(write -> cluster.connect(1).execute(write))
            .toList();
    simulation.runFor(1_000);
    assertThat(writes).noneMatch(Promise::isDone);
    migration.query(ending + "; COMMIT");

    writes.forEach(write -> simulation.await(write).requireSuccess());
    assertThat(other.query("SELECT count(*), sum(points) FROM copies"))
        .containsExactly(List.of(TASK_COUNT, TASK_COUNT));
    assertThat(other.query("SELECT count(*), sum(points) FROM tasks"))
        .containsExactly(List.of(90L, 1_289L));
  }

  @Test
  void backfillMeetsItsCheckInTheWidenedType() {
    migration.query(
        "ALTER TABLE tasks ADD score smallint CHECK (score + score > 0); ALTER TABLE tasks ALTER score TYPE int; UPDATE tasks SET score = 30000");

    assertThat(other.query("SELECT count(score) FROM tasks")).containsExactly(List.of(TASK_COUNT));
  }

  @ParameterizedTest
  @CsvSource({
    "tasks, IMMEDIATE, 99",
    "tasks, DEFERRED, 99",
    "projects, IMMEDIATE, 90",
    "projects, DEFERRED, 90"
  })
  void copyWaitsForAnOpenDelete(String deletedTable, String timing, long expectedCount) {
    cluster.waitUntilLatestVersionIsActive();
    other.query("BEGIN; DELETE FROM %s WHERE id = 1".formatted(deletedTable));
    Promise<SqlResult> copy =
        migration.execute(
            "CREATE TABLE copies (id int REFERENCES tasks INITIALLY %s); INSERT INTO copies SELECT id FROM tasks"
                .formatted(timing));
    simulation.runFor(500);
    other.query("COMMIT");
    assertThat(simulation.await(copy).requireSuccess().getRowCount()).isEqualTo(expectedCount);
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT FROM projects; ALTER TABLE tasks RENAME TO old | CREATE TABLE new (points int); INSERT INTO new SELECT points FROM old; DROP TABLE old
          SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; ALTER TABLE tasks RENAME TO old; SELECT 1 | LOCK TABLE old; CREATE TABLE new (points int); INSERT INTO new SELECT points FROM old; DROP TABLE old
          """)
  void updateOfReplacedDataIsNotLost(String copy, String replacement) {
    String copyBlock = "BEGIN; " + copy;
    migration.query(copyBlock);
    other.query("UPDATE tasks SET points = 2 WHERE id = 1");
    assertThat(migration.awaitResult(replacement).getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    migration.query("ROLLBACK");
    migration.query("%s; %s; COMMIT".formatted(copyBlock, replacement));
  }

  /**
   * After the jump, the hybrid clocks only count, so commits on different nodes get equal
   * timestamps.
   */
  @Test
  void updateWithTheTimestampOfABackfillBatchIsNotLost() {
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
      Promise<SqlResult> backfill = migration.execute("UPDATE items SET copy = value");
      simulation.runFor(round / 2 % 8);
      Promise<SqlResult> update =
          other.execute("UPDATE items SET value = %d WHERE %s".formatted(round, condition));
      simulation.await(backfill).requireSuccess();
      migration.query(
          "ALTER TABLE items DROP value; ALTER TABLE items RENAME copy TO value; COMMIT");
      simulation.await(update).requireSuccess();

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
          int DEFAULT nextval('old') | ADD GENERATED BY DEFAULT AS IDENTITY; SELECT setval('notes_id_seq', max(id)) FROM notes
          serial                     | SET NOT NULL; DROP SEQUENCE notes_id_seq; ALTER TABLE notes ALTER id ADD GENERATED BY DEFAULT AS IDENTITY; SELECT setval('notes_id_seq', max(id)) FROM notes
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

  /** Migration tools update their own tables in the block. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE versions SET number = 2",
        "ALTER TABLE tasks ALTER points TYPE bigint",
        "CREATE INDEX by_points ON tasks (points); DROP INDEX by_points",
        "ALTER TABLE tasks ADD token uuid DEFAULT gen_random_uuid()"
      })
  void additiveBlockCommitsBesideWriters(String ending) {
    migration.query("CREATE TABLE versions (number int); INSERT INTO versions VALUES (1)");
    migration.query("BEGIN; ALTER TABLE tasks ADD score int DEFAULT 0");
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
  void changeOfAPrimaryKeyWaitsForTheBackfillAndKeepsItsValue() {
    migration.query("BEGIN; ALTER TABLE tasks ADD score int");
    Promise<SqlResult> backfill =
        migration.execute(
            "UPDATE tasks SET score = points WHERE id <> 7 OR pg_sleep(1) IS NOT NULL");
    simulation.runFor(500);
    Promise<SqlResult> keyChange = other.execute("UPDATE tasks SET id = 0 WHERE id = 7");
    simulation.await(backfill).requireSuccess();
    migration.query("COMMIT");

    assertThat(simulation.await(keyChange).requireSuccess().getRowCount()).isEqualTo(1);
    assertThat(other.query("SELECT count(*), min(id) FROM tasks WHERE score = points"))
        .containsExactly(List.of(TASK_COUNT, 0L));
  }

  @Test
  void concurrentWritesKeepTheBackfilledValues() {
    migration.query(
        """
        BEGIN; ALTER TABLE tasks ADD score int, ADD code varchar(1);
        ALTER TABLE tasks ALTER score TYPE bigint, ALTER code TYPE text; CREATE INDEX ON tasks (score, code);
        UPDATE tasks SET score = points * 10000000000, code = 'long'""");
    Promise<SqlResult> writes =
        other.execute(
            """
        UPDATE tasks SET points = points + 1 WHERE id = 1;
        INSERT INTO tasks VALUES (3, 3, 3) ON CONFLICT (id) DO UPDATE SET points = 3;
        UPDATE tasks SET id = 0, project_id = 5 WHERE id = 2""");
    simulation.runFor(500);
    migration.query("COMMIT");

    simulation.await(writes).requireSuccess();

    assertThat(
            other.query("SELECT count(*) FROM tasks WHERE score = 10000000000 AND code = 'long'"))
        .containsExactly(List.of(TASK_COUNT));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void uncommittedInsertDoesNotEscapeSetNotNull(boolean commitsFirst) {
    migration.query("BEGIN; ALTER TABLE tasks ADD score int");
    other.query("BEGIN; INSERT INTO tasks VALUES (0, 0, 1)");
    migration.query("UPDATE tasks SET score = points");
    migration.query("ALTER TABLE tasks ALTER score SET NOT NULL");
    Promise<SqlResult> early = commitsFirst ? other.execute("COMMIT") : null;
    simulation.runFor(500);
    migration.query("COMMIT");

    assertThat(simulation.await(early != null ? early : other.execute("COMMIT")).getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(other.query("SELECT count(*) FROM tasks")).containsExactly(List.of(TASK_COUNT));
  }
}
