package io.kindb.simulator.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.simulator.cluster.RowLockTestBase;
import io.kindb.testing.ExpectedFailure;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An UPDATE or DELETE that waits for a row lock writes only the targets of its first snapshot. */
class WaiterSnapshotTest extends RowLockTestBase {
  /** Each selects only the project with code 30, before the holder's commit. */
  private static final List<String> STATEMENTS =
      List.of(
          "DELETE FROM projects WHERE counter = 1",
          "DELETE FROM projects WHERE code = (SELECT max(code) FROM projects)",
          "DELETE FROM projects USING tasks WHERE tasks.id = 11 AND counter = 1",
          "DELETE FROM projects WHERE id IN (2, 3, 4, 7) AND counter > (SELECT state FROM tasks WHERE id = 11)",
          "DELETE FROM projects p WHERE counter = 1 AND NOT EXISTS (SELECT FROM tasks WHERE project_id = p.id)",
          "UPDATE projects SET counter = nextval('numbers') WHERE id IN (2, 3, 4, 7) AND counter = 1",
          "UPDATE projects SET counter = 9 WHERE counter = (SELECT counter FROM projects WHERE code = 30 FOR UPDATE)");

  /** Longer than a partition retains the row versions of a snapshot that is not pinned. */
  private static final long LONG_WAIT_MILLIS = 6_000;

  @BeforeEach
  void activateLatestVersion() {
    cluster.waitUntilLatestVersionIsActive();
  }

  static Stream<String> listStatements() {
    return STATEMENTS.stream().flatMap(statement -> Stream.of(statement, "BEGIN; " + statement));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT %d",
        "CREATE TABLE unrelated_%d (id serial)",
        "CREATE ROLE role_%d",
        "ALTER TABLE projects ADD extra_%d int DEFAULT 5",
        "ALTER TABLE projects ADD CHECK (counter > -1 - %d)",
        "CREATE INDEX ON projects ((counter + %d))",
        "CREATE TABLE child_%d (id int REFERENCES projects)"
      })
  void waiterKeepsItsTargetsAcrossASchemaChange(String schemaChangeFormat) {
    int index = 0;
    for (String statement : listStatements().toList()) {
      String schemaChange = schemaChangeFormat.formatted(index++);

      assertThat(runBehindHolder(statement, "counter = 1", schemaChange))
          .as(statement)
          .isEqualTo("[[30]]");
    }
  }

  @ParameterizedTest
  @MethodSource("listStatements")
  void waiterFollowsItsTargetToANewPrimaryKey(String statement) {
    assertThat(runBehindHolder(statement, "id = 7", "ALTER TABLE projects ADD extra int"))
        .isEqualTo("[[30]]");
  }

  @ParameterizedTest
  @CsvSource({"counter = 1, [[30]]", "counter = (SELECT 1), 40001"})
  void waiterWhosePlanNeedsANewIndexWritesNoOtherRow(String condition, String expectedResult) {
    client.query("CREATE INDEX old_index ON projects (counter)");
    assertThat(
            runBehindHolder(
                "DELETE FROM projects WHERE " + condition,
                "counter = 1",
                "CREATE INDEX ON projects (counter); DROP INDEX old_index"))
        .isEqualTo(expectedResult);
  }

  @ParameterizedTest
  @ValueSource(strings = {"id > 2", "id > (SELECT 2)"})
  void waiterLeavesARowThatPrecedesATableLock(String condition) {
    client.query("BEGIN; SELECT FROM projects WHERE id = 3 FOR UPDATE");
    var delete = startBlocked(otherClient, "DELETE FROM projects WHERE " + condition);
    thirdClient.query("INSERT INTO projects VALUES (4)");
    thirdClient.query("BEGIN; LOCK TABLE projects");
    client.query("ROLLBACK");
    simulation.runFor(LONG_WAIT_MILLIS);
    thirdClient.query("COMMIT");

    assertThat(format(simulation.await(delete))).isEqualTo("DELETE 1");
    assertThat(countRows("projects WHERE id = 4")).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
    ALTER TABLE projects ALTER counter TYPE bigint | id = 3 | DELETE 1
    ALTER TABLE projects ALTER counter TYPE bigint | id > (SELECT 2) | DELETE 1
    LOCK TABLE projects; TABLE projects | id > (SELECT 2) | DELETE 1
    LOCK TABLE projects; INSERT INTO projects SELECT max(id) + 1 FROM projects | id > 2 | 40001
    TRUNCATE projects CASCADE; INSERT INTO projects VALUES (3) | id = 3 | 40001
    """)
  void waiterWritesOnlyItsTargetsAfterALaterMigration(
      String migration, String condition, String expectedResult) {
    client.query("BEGIN; SELECT FROM projects WHERE id = 3 FOR UPDATE");
    var delete = startBlocked(otherClient, "DELETE FROM projects WHERE " + condition);
    thirdClient.query("BEGIN; " + migration);
    client.query("ROLLBACK");
    thirdClient.query("COMMIT");

    assertThat(format(simulation.await(delete))).isEqualTo(expectedResult);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "BEGIN; "})
  void slowUpdateOutlastsFrequentUnrelatedSchemaChanges(String prefix) {
    client.query("BEGIN; UPDATE projects SET counter = 1");
    var update =
        startBlocked(
            otherClient,
            prefix
                + "UPDATE projects SET counter = 2 WHERE code > (SELECT max(id) FROM tasks, pg_sleep(1))");
    client.query("COMMIT");
    for (int index = 0; index < 60 && !update.isDone(); index++) {
      thirdClient.query("CREATE TABLE unrelated_%d (id int)".formatted(index));
      simulation.runFor(300);
    }

    assertThat(update.isDone()).isTrue();
    assertThat(format(update.getValue())).isEqualTo("UPDATE 2");
  }

  /** A related change repeats the statement at a pinned snapshot, whose reads have no fence. */
  @ParameterizedTest
  @ValueSource(strings = {"", "BEGIN; ", "BEGIN ISOLATION LEVEL REPEATABLE READ; "})
  void slowUpdateAtAPinnedSnapshotOutlastsFrequentSchemaChanges(String prefix) {
    client.query("BEGIN; SELECT FROM projects FOR UPDATE");
    var update =
        startBlocked(
            otherClient,
            prefix
                + "UPDATE projects SET counter = 2 WHERE code > (SELECT max(id) FROM tasks, pg_sleep(1))");
    simulation.runFor(LONG_WAIT_MILLIS);
    thirdClient.query("CREATE ROLE reader");
    client.query("COMMIT");
    for (int index = 0; index < 60 && !update.isDone(); index++) {
      thirdClient.query("CREATE TABLE unrelated_%d (id int)".formatted(index));
      simulation.runFor(300);
    }

    assertThat(update.isDone()).isTrue();
    assertThat(format(update.getValue())).isEqualTo("UPDATE 2");
  }

  @ParameterizedTest
  @CsvSource({
    "'', SELECT 1",
    "BEGIN;, SELECT 1",
    "'', ALTER TABLE tasks ADD CHECK (state > -1)",
    "BEGIN;, ALTER TABLE projects ADD CHECK (counter > -1)"
  })
  void waiterInAJoinedKeyLookupKeepsItsTargets(String prefix, String schemaChange) {
    client.query("BEGIN; UPDATE projects SET counter = 1; UPDATE tasks SET state = 1");
    var delete =
        startBlocked(
            otherClient,
            prefix
                + """
                WITH project AS (SELECT id FROM projects WHERE id = 1 FOR UPDATE)
                DELETE FROM tasks USING project WHERE project_id = project.id""");
    thirdClient.query(schemaChange);
    client.query("INSERT INTO tasks VALUES (14, 1, 0); COMMIT");

    assertThat(format(awaitUnblocked(delete))).isEqualTo("DELETE 3");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
    UPDATE projects SET counter = 3 WHERE id = 3 | counter < (SELECT max(counter) FROM projects)
    UPDATE tasks SET state = 7 | counter = (SELECT max(state) FROM tasks)
    """)
  void subqueryKeepsItsSnapshotAcrossANewIndex(String holderWrite, String condition) {
    client.query("UPDATE projects SET counter = 1 WHERE id > 1");
    client.query("BEGIN; SELECT FROM projects FOR UPDATE; " + holderWrite);
    String statement = "UPDATE projects SET code = -code WHERE " + condition + " RETURNING id";
    var update = startBlocked(otherClient, statement);
    thirdClient.query("CREATE INDEX new_index ON projects (counter)");
    client.query("COMMIT");

    assertThat(format(awaitUnblocked(update))).isEqualTo("[[1]]");
  }

  @Test
  void slowDeleteInABlockFollowsANewForeignKey() {
    client.query("INSERT INTO holds VALUES (13, NULL)");
    var delete =
        startBlocked(
            otherClient,
            "BEGIN; DELETE FROM holds WHERE id = (SELECT max(id) FROM tasks WHERE pg_sleep(state + 1)::text = '')");
    thirdClient.query("CREATE TABLE notes (hold_id int REFERENCES holds ON DELETE CASCADE)");
    thirdClient.query("INSERT INTO notes VALUES (13)");

    assertThat(format(simulation.await(delete))).isEqualTo("DELETE 1");
    assertThat(format(otherClient.awaitResult("COMMIT"))).isEqualTo("COMMIT");
    simulation.runFor(1_000);
    assertThat(countRows("notes")).isZero();
  }

  @Test
  void deleteThatWaitsInASubqueryFollowsANewForeignKey() {
    client.query("INSERT INTO holds VALUES (13, NULL)");
    client.query("BEGIN; SELECT FROM holds FOR UPDATE");
    var delete =
        startBlocked(
            otherClient, "BEGIN; DELETE FROM holds WHERE id IN (SELECT id FROM holds FOR UPDATE)");
    thirdClient.query("CREATE TABLE notes (hold_id int REFERENCES holds ON DELETE CASCADE)");
    client.query("COMMIT");

    assertThat(List.of(format(simulation.await(delete)), format(otherClient.awaitResult("COMMIT"))))
        .containsExactly("DELETE 1", "COMMIT");
  }

  @Test
  void slowUpdateThatHasNotWaitedFollowsATableSwap() {
    client.query("INSERT INTO holds VALUES (13, NULL)");
    var update =
        startBlocked(
            otherClient,
            "BEGIN; UPDATE holds SET task_id = NULL WHERE id = (SELECT max(id) FROM tasks WHERE pg_sleep(state + 1)::text = '')");
    swapHoldsTable();

    assertThat(format(simulation.await(update))).isEqualTo("UPDATE 1");
  }

  @Test
  @ExpectedFailure("A lock request that is refused for its catalog version counts as a wait")
  void updateWithADelayedLockRequestFollowsATableSwap() {
    client.query("INSERT INTO holds VALUES (13, NULL)");
    simulation.setCallDelay(
        request ->
            request instanceof PartitionRequest.Envelope envelope
                    && envelope.request() instanceof PartitionRequest.AcquireLocks
                ? 1_500
                : 0);
    var update = startBlocked(otherClient, "BEGIN; UPDATE holds SET task_id = NULL");
    simulation.setCallDelay(_ -> 0);
    swapHoldsTable();

    assertThat(format(simulation.await(update))).isEqualTo("UPDATE 1");
  }

  @Test
  void slowInsertOutlastsFrequentUnrelatedSchemaChanges() {
    client.query("CREATE TABLE archive (id int PRIMARY KEY)");
    var insert =
        startBlocked(
            otherClient,
            "INSERT INTO archive SELECT id FROM tasks WHERE pg_sleep(state + 0.4)::text = ''");
    for (int index = 0; index < 60 && !insert.isDone(); index++) {
      thirdClient.query("CREATE TABLE unrelated_%d (id int)".formatted(index));
      simulation.runFor(300);
    }

    assertThat(insert.isDone()).isTrue();
    assertThat(format(insert.getValue())).isEqualTo("INSERT 0 3");
  }

  @Test
  void deadlockVictimKeepsItsTargets() {
    client.query("BEGIN; SELECT FROM projects WHERE id = 3 FOR UPDATE");
    var delete = startBlocked(otherClient, "DELETE FROM projects WHERE id > (SELECT 1)");
    thirdClient.query("INSERT INTO projects VALUES (4)");
    client.query("SELECT FROM projects WHERE id = 2 FOR UPDATE; COMMIT");

    assertThat(format(awaitUnblocked(delete))).isEqualTo("DELETE 2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
    UPDATE tasks SET id = 21 WHERE id = 11 | DELETE FROM tasks WHERE id = 11 | DELETE 0
    UPDATE tasks SET id = 21 WHERE id = 11 | DELETE FROM tasks WHERE id = (SELECT 11) | DELETE 0
    UPDATE tasks SET id = 21 WHERE id = 11 | DELETE FROM tasks WHERE id IN (11, 12) | DELETE 1
    UPDATE tasks SET id = id + 10; UPDATE tasks SET id = id + 10 | UPDATE tasks SET state = 1 | UPDATE 3
    UPDATE tasks SET id = id + 10; DELETE FROM tasks WHERE id = 21; INSERT INTO tasks VALUES (21) | DELETE FROM tasks | DELETE 2
    UPDATE tasks SET id = 24 - id | UPDATE tasks SET state = 1 FROM projects | UPDATE 3
    UPDATE tasks SET id = 24 - id, state = id - 10 | DELETE FROM tasks USING projects p WHERE state IN (0, p.id) | DELETE 3
    """)
  void waiterEvaluatesItsConditionOnTheMovedRow(
      String holderWrites, String statement, String expectedResult) {
    client.query("BEGIN; " + holderWrites);
    var waiter = startBlocked(otherClient, statement);
    client.query("COMMIT");

    assertThat(format(awaitUnblocked(waiter))).isEqualTo(expectedResult);
  }

  @ParameterizedTest
  @ValueSource(strings = {"code > 10", "EXISTS (SELECT FROM tasks WHERE project_id * 10 = code)"})
  void waiterKeepsItsSnapshotWhenAMovedRowIsDeleted(String condition) {
    client.query("UPDATE tasks SET project_id = 2 + id % 2");
    client.query(
        """
        BEGIN; DELETE FROM tasks; UPDATE projects SET id = 0 WHERE id = 3;
        UPDATE projects SET id = 3 WHERE id = 2; UPDATE projects SET id = 2 WHERE id = 0;
        DELETE FROM projects WHERE id = 2""");
    var update =
        startBlocked(
            otherClient,
            "UPDATE projects SET counter = 1 WHERE " + condition + " RETURNING id, code");
    client.query("COMMIT");

    assertThat(format(awaitUnblocked(update))).isEqualTo("[[3, 20]]");
  }

  /**
   * The waiter's snapshot precedes the migration's writes, and it runs again after their commit.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
    ADD kind int; UPDATE tasks SET kind = 5; ALTER TABLE tasks ALTER kind SET NOT NULL | UPDATE tasks SET state = 1 WHERE id > %s | UPDATE 3
    ADD kind int DEFAULT 0; UPDATE tasks SET kind = 5; ALTER TABLE tasks ADD CHECK (5 / kind = 1) | UPDATE tasks SET state = 1 WHERE id > %s | UPDATE 3
    ADD kind int; UPDATE tasks SET state = 5; ALTER TABLE tasks ADD CHECK (state > 4) | UPDATE tasks SET state = state + 1 WHERE id = 8 + %s RETURNING state | [[6]]
    ADD kind int; UPDATE tasks SET kind = 5 | UPDATE projects p SET counter = %s FROM tasks t WHERE p.id = 2 AND t.id = 11 RETURNING t.* | 40001
    ADD kind int; UPDATE tasks SET kind = state; ALTER TABLE tasks DROP state; ALTER TABLE tasks RENAME kind TO state | UPDATE projects p SET counter = %s FROM tasks WHERE p.id = 2 AND state = 0 | 40001
    """)
  void waiterUsesNoValueThatAMigrationHasFilled(
      String migration, String statementFormat, String expectedResult) {
    client.query("BEGIN; SELECT FROM projects WHERE id = 3 FOR UPDATE");
    var waiter =
        startBlocked(
            otherClient,
            statementFormat.formatted("(SELECT id FROM projects WHERE id = 3 FOR UPDATE)"));
    thirdClient.query("BEGIN; ALTER TABLE tasks " + migration + "; COMMIT");
    thirdClient.query("ALTER TABLE projects ADD extra int");
    client.query("COMMIT");

    assertThat(format(simulation.await(waiter))).isEqualTo(expectedResult);
  }

  @Test
  @ExpectedFailure(
      "the waiter loses its snapshot, and cannot prove that its joined row is unchanged")
  void waiterWithAJoinSurvivesAFilledColumn() {
    waiterUsesNoValueThatAMigrationHasFilled(
        "ADD kind int; UPDATE tasks SET kind = 5",
        "UPDATE projects p SET counter = %s FROM tasks t WHERE p.id = 2 AND t.id = 11 RETURNING t.*",
        "[[11, 1, 0, 5]]");
  }

  @Test
  void waiterComparesWholeRowsUnderOneSchema() {
    client.query("BEGIN; SELECT FROM tasks WHERE id = 11 FOR UPDATE");
    var waiter =
        startBlocked(
            otherClient,
            "DELETE FROM tasks t USING tasks u WHERE u.id = t.id AND (t.id = 11 OR to_jsonb(u) <> to_jsonb(t))");
    thirdClient.query("ALTER TABLE tasks ADD note text");
    client.query("COMMIT");

    assertThat(format(simulation.await(waiter))).isIn("DELETE 1", "40001");
    assertThat(client.query("SELECT id FROM tasks WHERE id > 11")).hasSize(2);
  }

  /**
   * Returns the codes that {@code statement} writes. The holder applies {@code assignment} to its
   * target, inserts a matching row and makes another row match.
   */
  private String runBehindHolder(String statement, String assignment, String schemaChange) {
    client.query("CREATE SEQUENCE IF NOT EXISTS numbers START 9");
    client.query("DELETE FROM projects WHERE id > 1");
    client.query("INSERT INTO projects VALUES (2, 20, 0), (3, 30, 1)");
    client.query("BEGIN; UPDATE projects SET %s WHERE id = 3".formatted(assignment));
    var waiter = startBlocked(otherClient, statement + " RETURNING code");
    thirdClient.query("UPDATE projects SET counter = 1 WHERE id = 2");
    client.query("INSERT INTO projects VALUES (4, 40, 1)");
    simulation.runFor(LONG_WAIT_MILLIS);
    thirdClient.query(schemaChange);
    client.query("COMMIT");
    String result = format(awaitUnblocked(waiter));
    otherClient.query("COMMIT");

    assertThat(countRows("projects WHERE id IN (2, 4) AND counter = 1")).as(statement).isEqualTo(2);
    return result;
  }

  private void swapHoldsTable() {
    thirdClient.query(
        """
        BEGIN; LOCK TABLE holds; CREATE TABLE new_holds (id int PRIMARY KEY, task_id int);
        INSERT INTO new_holds TABLE holds; ALTER TABLE holds RENAME TO old_holds;
        ALTER TABLE new_holds RENAME TO holds; COMMIT""");
  }

  @Test
  void lockingQueryKeepsTheOrderOfItsSnapshot() {
    client.query(
        "CREATE TABLE jobs (id int PRIMARY KEY, state int, rank int); CREATE INDEX ON jobs (state, rank)");
    client.query("INSERT INTO jobs SELECT id, 0, id FROM generate_series(1, 400) id");
    client.query(
        "BEGIN; UPDATE jobs SET state = 1 WHERE id <= 36; UPDATE jobs SET rank = -rank WHERE id % 7 = 1");
    var query =
        startBlocked(
            otherClient, "SELECT id FROM jobs WHERE state = 0 ORDER BY rank LIMIT 1 FOR SHARE");
    client.query("COMMIT");

    assertThat(format(simulation.await(query))).isEqualTo("[[37]]");
  }
}
