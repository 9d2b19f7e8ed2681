package io.kindb.simulator.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.ReadBatch;
import io.kindb.simulator.cluster.RowLockTestBase;
import io.kindb.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What a lock concludes from the writes that followed its statement's snapshot. The expected values
 * are PostgreSQL's.
 */
class RowLockRecheckTest extends RowLockTestBase {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT FROM projects WHERE id = 3 FOR KEY SHARE",
        "INSERT INTO tasks VALUES (31, 3)"
      })
  void failedKeyUpdateDoesNotConflictWithALaterKeyShareLock(String statement) {
    assertThat(format(otherClient.awaitResult("UPDATE projects SET code = 10 WHERE id = 3")))
        .isEqualTo("23505");
    client.query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM tasks");
    otherClient.query("UPDATE projects SET counter = 5 WHERE id = 3");

    assertThat(runUnblocked(client, statement).error()).isNull();
    client.query("COMMIT");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "BEGIN; "})
  void joinDoesNotPairAReplacedParentWithItsDeletedChild(String prefix) {
    client.query(
        "BEGIN; DELETE FROM projects WHERE id = 1; INSERT INTO projects VALUES (1, 10, 5)");
    var join =
        startBlocked(
            otherClient,
            prefix
                + "SELECT t.id, p.counter FROM tasks t JOIN projects p ON p.id = t.project_id"
                + " WHERE t.id = 11 FOR SHARE OF p");
    client.query("COMMIT");

    assertThat(format(awaitUnblocked(join))).isEqualTo("SELECT 0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CASCADE", "SET NULL"})
  void cascadeKeepsTheLockOfAChildThatHasMovedAway(String action) {
    client.query(
        "CREATE TABLE links (id int PRIMARY KEY, code int REFERENCES projects (code) ON DELETE %s)"
            .formatted(action));
    client.query("INSERT INTO links SELECT generate_series(1, 8), 30");
    client.query("UPDATE links SET code = 20");
    client.query("BEGIN; SELECT FROM links FOR UPDATE");
    var delete = otherClient.execute("DELETE FROM projects WHERE id = 3");
    simulation.runFor(7_000);

    assertThat(format(delete.getValue())).isEqualTo("DELETE 1");
    assertThat(format(client.awaitResult("COMMIT"))).isEqualTo("COMMIT");
    assertThat(countRows("links WHERE code = 20")).isEqualTo(8);
  }

  @Test
  void subqueryDoesNotMissTheChildOfAReplacedParent() {
    client.query("BEGIN; DELETE FROM projects WHERE id = 3; INSERT INTO projects VALUES (3)");
    client.query("INSERT INTO tasks VALUES (31, 3)");
    var delete =
        startBlocked(
            otherClient,
            "BEGIN; DELETE FROM projects p WHERE id = 3"
                + " AND NOT EXISTS (SELECT FROM tasks WHERE project_id = p.id)");
    client.query("COMMIT");

    assertThat(format(awaitUnblocked(delete))).isEqualTo("DELETE 0");
  }

  @Test
  void replacementThatFailsTheConditionIsNotLocked() {
    client.query("BEGIN; DELETE FROM tasks WHERE id = 11; INSERT INTO tasks VALUES (11, 2, 0)");
    var delete =
        startBlocked(otherClient, "BEGIN; DELETE FROM tasks WHERE id = 11 AND project_id = 1");
    client.query("COMMIT");

    assertThat(format(awaitUnblocked(delete))).isEqualTo("DELETE 0");
    assertThat(format(runUnblocked(client, "SELECT id FROM tasks WHERE id = 11 FOR UPDATE NOWAIT")))
        .isEqualTo("[[11]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM projects WHERE id = 3",
        "DELETE FROM projects WHERE code = 30",
        "DELETE FROM projects WHERE code > 25",
        "DELETE FROM projects p USING projects q WHERE p.id = q.id + 2",
        "UPDATE projects SET counter = counter + 1 WHERE id = 3",
        "SELECT id FROM projects WHERE id = 3 FOR KEY SHARE"
      })
  void waiterSkipsTheRowThatTookTheKeyOfADeletedRow(String statement) {
    for (String prefix : List.of("", "BEGIN; ")) {
      for (String keys : List.of("3, 30", "3, 31", "4, 30")) {
        client.query("DELETE FROM projects WHERE id > 2; INSERT INTO projects VALUES (3, 30, 0)");
        client.query(
            "BEGIN; DELETE FROM projects WHERE id = 3; INSERT INTO projects VALUES (%s, 0)"
                .formatted(keys));
        var waiter = startBlocked(otherClient, prefix + statement);
        client.query("COMMIT");

        assertThat(format(awaitUnblocked(waiter))).as("%s keys=%s", prefix, keys).endsWith(" 0");
        client.query("SELECT FROM projects FOR UPDATE NOWAIT");
        otherClient.query("COMMIT");
      }
    }
  }

  @Test
  void waiterFollowsARowWhoseOldKeyWasTaken() {
    client.query(
        "BEGIN; UPDATE projects SET id = 4 WHERE id = 3; INSERT INTO projects VALUES (3, 5, 0)");
    var update =
        startBlocked(otherClient, "UPDATE projects SET counter = 1 WHERE code = 30 RETURNING id");
    client.query("COMMIT");

    assertThat(format(awaitUnblocked(update))).isEqualTo("[[4]]");
  }

  @Test
  void outerConditionIsEvaluatedOnTheNewestVersion() {
    client.query("BEGIN; UPDATE tasks SET state = 1 WHERE id = 12");
    var query =
        startBlocked(
            otherClient,
            "SELECT id FROM (SELECT * FROM tasks ORDER BY -id FOR UPDATE) locked WHERE state = 0");
    client.query("COMMIT");

    assertThat(format(awaitUnblocked(query))).isEqualTo("[[13], [11]]");
  }

  @Test
  void exchangeOfPrimaryKeysWaitsForAKeyShareLock() {
    client.query("BEGIN; SELECT FROM tasks WHERE id = 11 FOR KEY SHARE");
    var update = startBlocked(otherClient, "UPDATE tasks SET id = 23 - id WHERE id < 13");
    client.query("COMMIT");

    assertThat(format(awaitUnblocked(update))).isEqualTo("UPDATE 2");
  }

  @ParameterizedTest
  @CsvSource({
    "UPDATE projects SET id = 3 WHERE id = 4, UPDATE 1",
    "INSERT INTO projects VALUES (3), UPDATE 0"
  })
  void waiterByKeyFindsAMovedRowOnlyIfItHasReturned(String statement, String expectedResult) {
    client.query("BEGIN; UPDATE projects SET id = 4 WHERE id = 3; " + statement);
    var update = startBlocked(otherClient, "UPDATE projects SET counter = 1 WHERE id = 3");
    client.query("COMMIT");

    assertThat(format(awaitUnblocked(update))).isEqualTo(expectedResult);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
    CREATE TABLE unrelated_%d (id int) | id > 2
    BEGIN; LOCK TABLE holds; TABLE holds; COMMIT | id > 2
    ALTER TABLE projects ADD extra_%d int | id = 3
    ALTER TABLE projects ADD a_%1$d int; COMMIT; SELECT pg_sleep(2); ALTER TABLE projects ADD b_%1$d int; COMMIT; SELECT pg_sleep(2); ALTER TABLE projects ADD c_%1$d int | id = 3
    """)
  void waiterSkipsAReplacementAfterASchemaChange(String schemaChangeFormat, String condition) {
    checkReplacementIsSkipped(schemaChangeFormat, condition);
  }

  @Test
  void waitingScanSkipsAReplacementAfterAChangeOfItsTable() {
    checkReplacementIsSkipped("ALTER TABLE projects ADD extra_%d int", "id > 2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
    DELETE FROM projects | DELETE 3
    DELETE FROM projects WHERE id IN (3, 4) | DELETE 1
    DELETE FROM projects WHERE code IN (30, 40) | DELETE 1
    UPDATE projects SET counter = 9 WHERE code > 20 | UPDATE 1
    """)
  void repeatedWaiterLeavesAnInsertedRow(String statement, String expectedResult) {
    assertThat(runBehindHolder("INSERT INTO projects VALUES (4, 40, 0)", statement))
        .isEqualTo(expectedResult);
    assertThat(client.query("SELECT id FROM projects WHERE id = 4 AND counter = 0")).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
    counter = 1 | code = 30
    counter = 1 | id = (SELECT max(id) FROM projects)
    counter = 1 | id = (SELECT id FROM projects WHERE code = 30 FOR UPDATE)
    id = 4 | code = 30
    id = 4 | code = (SELECT 30)
    """)
  void repeatedWaiterFindsAnUpdatedRow(String assignment, String condition) {
    assertThat(
            runBehindHolder(
                "UPDATE projects SET %s WHERE id = 3".formatted(assignment),
                "UPDATE projects SET counter = 9 WHERE " + condition))
        .isEqualTo("UPDATE 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "USING tasks WHERE tasks.id = 11",
        "WHERE id = (SELECT max(id) FROM projects)",
        "WHERE id IN (SELECT id FROM projects FOR UPDATE)"
      })
  void repeatedWaiterWithASubquerySkipsAnInsertedRow(String clauses) {
    runBehindHolder("INSERT INTO projects VALUES (4)", "DELETE FROM projects " + clauses);

    assertThat(client.query("SELECT id FROM projects WHERE id = 4")).hasSize(1);
  }

  @Test
  void waiterWithASubquerySurvivesUnrelatedDdl() {
    client.query("BEGIN; UPDATE tasks SET state = 1");
    var delete =
        startBlocked(otherClient, "DELETE FROM tasks WHERE id IN (SELECT id FROM tasks LIMIT 9)");
    thirdClient.query("INSERT INTO tasks VALUES (14)");
    thirdClient.query("CREATE TABLE unrelated (id int)");
    simulation.runFor(1_000);
    client.query("COMMIT");

    assertThat(awaitUnblocked(delete).error()).isNull();
  }

  @Test
  void waiterWithASubqueryLeavesAnInsertedRowAfterAKeyUpdate() {
    deleteBehindKeyUpdate();

    assertThat(client.query("SELECT id FROM projects WHERE id = 5")).hasSize(1);
  }

  @Test
  void waiterWithASubqueryNeedsNoRetryAfterAKeyUpdate() {
    assertThat(deleteBehindKeyUpdate()).isEqualTo("DELETE 1");
  }

  private String deleteBehindKeyUpdate() {
    client.query("BEGIN; UPDATE projects SET id = 4 WHERE id = 3; INSERT INTO projects VALUES (5)");
    var delete = startBlocked(otherClient, "DELETE FROM projects WHERE id > (SELECT 2)");
    client.query("COMMIT");
    return format(awaitUnblocked(delete));
  }

  @Test
  void repeatedWaiterContinuesAfterASkippedBatch() {
    client.query("CREATE TABLE items (list_id int, id int, state int, PRIMARY KEY (list_id, id))");
    client.query("INSERT INTO items VALUES (1, 100000, 0)");
    client.query("BEGIN; UPDATE items SET state = 1");
    var update = startBlocked(otherClient, "BEGIN; UPDATE items SET state = 2 WHERE list_id = 1");
    thirdClient.query("INSERT INTO items SELECT 1, generate_series(1, 40000)");
    thirdClient.query("ALTER TABLE items ADD extra int");
    client.query("COMMIT");

    assertThat(format(simulation.await(update))).isEqualTo("UPDATE 1");
  }

  @Test
  void waiterBehindAMigrationUpdatesItsNewRow() {
    client.query(
        "BEGIN; ALTER TABLE tasks ADD extra int; UPDATE tasks SET state = 1; INSERT INTO tasks VALUES (14)");
    var update = startBlocked(otherClient, "UPDATE tasks SET state = 2");
    client.query("COMMIT");

    assertThat(format(simulation.await(update))).isEqualTo("UPDATE 4");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
    project_id IN (SELECT id FROM projects) | 2
    project_id = ANY (SELECT id FROM projects LIMIT 5) | 2
    project_id IN (SELECT id FROM projects FOR SHARE) | 2
    project_id IN (VALUES (1), (2)) | 2
    EXISTS (SELECT FROM projects p WHERE p.id = project_id) | 2
    EXISTS (SELECT 1 FROM projects p WHERE project_id * 10 = code AND counter = 0) | 2
    (SELECT project_id) IN (SELECT id FROM projects) | 2
    project_id + (SELECT min(counter) FROM projects) IN (SELECT id FROM projects) | 2
    (SELECT counter FROM projects p WHERE p.id = project_id) IN (SELECT counter FROM projects) | 3
    EXISTS (SELECT FROM projects p WHERE p.id = project_id + (SELECT 0)) | 2
    EXISTS (SELECT FROM projects p WHERE p.code = (SELECT code FROM projects q WHERE q.id = project_id)) | 2
    EXISTS (SELECT FROM projects p WHERE p.counter = (SELECT counter FROM projects q WHERE q.id = project_id)) | 3
    EXISTS (SELECT FROM projects p WHERE (p.id = 1) = (project_id IN (SELECT 1))) | 2
    EXISTS (SELECT FROM projects WHERE (SELECT project_id) IN (SELECT id FROM projects)) | 2
    id IN (SELECT id FROM tasks) | 3
    project_id / 5 IN (SELECT counter FROM projects) | 3
    project_id IN (SELECT id FROM projects) OR state = 7 | 3
    project_id IN (SELECT id FROM projects WHERE counter <= state) | 3
    project_id NOT IN (SELECT code FROM projects) | 3
    EXISTS (SELECT FROM projects p WHERE p.id = project_id OFFSET 0) | 3
    EXISTS (SELECT count(*) FROM projects p WHERE p.id = project_id) | 3
    EXISTS (SELECT FROM projects p WHERE code > project_id) | 3
    EXISTS (SELECT FROM projects p JOIN projects q ON q.counter <= state WHERE p.id = project_id) | 3
    EXISTS (SELECT FROM (SELECT id FROM projects WHERE counter <= state) p WHERE p.id = project_id) | 3
    EXISTS (SELECT FROM projects WHERE project_id = (SELECT id FROM projects q WHERE q.id = project_id)) | 3
    EXISTS (SELECT FROM generate_series(state, 2) g WHERE g = project_id) | 3
    EXISTS (SELECT FROM projects p WHERE p.id = project_id AND random() < 2) | 3
    EXISTS (SELECT FROM projects WHERE project_id IN (SELECT id FROM projects)) | 2
    EXISTS (SELECT FROM projects p WHERE project_id + p.counter IN (SELECT id FROM projects)) | 3
    """)
  void semiJoinIsRecheckedWithTheRowThatMatched(String condition, int expectedRowCount) {
    for (String statementFormat :
        List.of(
            "UPDATE tasks SET state = 1 WHERE %s",
            "DELETE FROM tasks WHERE %s", "SELECT id FROM tasks WHERE %s FOR UPDATE")) {
      client.query("UPDATE tasks SET project_id = 1");
      client.query("BEGIN; UPDATE tasks SET project_id = 2 WHERE id = 11");
      var waiter = startBlocked(otherClient, "BEGIN; " + statementFormat.formatted(condition));
      client.query("COMMIT");

      assertThat(awaitUnblocked(waiter).commandTag()).endsWith(" " + expectedRowCount);
      otherClient.query("ROLLBACK");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"UPDATE tasks SET state = 1", "DELETE FROM tasks"})
  void queueConsumerPassesFinishedJobsInBatches(String finishJobs) {
    cluster.waitUntilLatestVersionIsActive();
    client.query("INSERT INTO tasks SELECT generate_series(14, 3000), NULL, 0");
    client.query("BEGIN; SELECT FROM tasks WHERE id = 11 FOR UPDATE");
    var consumer =
        startBlocked(
            otherClient, "SELECT id FROM tasks WHERE state = 0 ORDER BY id LIMIT 1 FOR UPDATE");
    thirdClient.query(finishJobs + " WHERE id BETWEEN 12 AND 2900");
    client.query(finishJobs + " WHERE id = 11; COMMIT");

    assertThat(format(awaitUnblocked(consumer))).isEqualTo("[[2901]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
    UPDATE tasks SET state = 1 FROM generate_series(1, 300) g WHERE id = 11 + g % 3 | UPDATE 2
    SELECT FROM tasks, generate_series(1, 300) g WHERE id = 11 + g % 3 FOR UPDATE OF tasks | SELECT 200
    """)
  void joinLocksARepeatedRowOnce(String statement, String expectedTag) {
    cluster.waitUntilLatestVersionIsActive();
    client.query("BEGIN; DELETE FROM tasks WHERE id = 11; INSERT INTO tasks VALUES (11)");
    int[] lockCount = {0};
    simulation.addCallObserver(
        (_, _, request, _) -> {
          if (request instanceof PartitionRequest.Envelope envelope
              && envelope.request() instanceof PartitionRequest.AcquireLocks acquisition) {
            lockCount[0] += acquisition.locks().size();
          }
        });
    var waiter = startBlocked(otherClient, statement);
    client.query("COMMIT");

    assertThat(awaitUnblocked(waiter).commandTag()).isEqualTo(expectedTag);
    assertThat(lockCount[0]).isBetween(3, 30);
  }

  @Test
  void joinSharesTheLookupsOfARepeatedUniqueValue() {
    int[] readCount = {0};
    simulation.addCallObserver(
        (_, _, request, _) -> {
          if (request instanceof PartitionRequest.Envelope envelope
              && envelope.request() instanceof PartitionRequest.Read) {
            readCount[0]++;
          } else if (request instanceof ReadBatch batch) {
            readCount[0] += batch.items().size();
          }
        });

    assertThat(
            format(
                client.awaitResult(
                    "UPDATE projects SET counter = 1 FROM generate_series(1, 4000) g WHERE code = 10 + g % 2 * 10")))
        .isEqualTo("UPDATE 2");
    assertThat(readCount[0]).isBetween(2, 400);
  }

  @Test
  void semiJoinOnASubqueryValueIsRecheckedWithTheRowThatMatched() {
    client.query("BEGIN; UPDATE tasks SET project_id = 2 WHERE id = 11");
    var delete =
        startBlocked(
            otherClient,
            """
            DELETE FROM tasks
            WHERE (SELECT code FROM projects p WHERE p.id = project_id) IN (SELECT code FROM projects)""");
    client.query("COMMIT");

    assertThat(format(awaitUnblocked(delete))).isEqualTo("DELETE 2");
  }

  /** PostgreSQL deletes that row too, although its newest version fails the condition. */
  @Test
  void deleteSkipsAChangedRowThatFailsItsAntiJoin() {
    client.query("BEGIN; UPDATE tasks SET state = 1 WHERE id = 11");
    var delete =
        startBlocked(
            otherClient,
            "DELETE FROM tasks WHERE NOT EXISTS (SELECT FROM projects p WHERE p.id = state)");
    client.query("COMMIT");

    assertThat(format(simulation.await(delete))).isEqualTo("DELETE 2");
    assertThat(countRows("tasks WHERE id = 11")).isEqualTo(1);
  }

  @Test
  void keyShareKeepsItsVersionAfterSeveralDeletedRows() {
    client.query("INSERT INTO tasks SELECT generate_series(14, 30), NULL, 0");
    cluster.waitUntilLatestVersionIsActive();
    client.query(
        "BEGIN; DELETE FROM tasks WHERE id < 17; UPDATE tasks SET state = 1 WHERE id < 20");
    var query =
        startBlocked(
            otherClient, "SELECT id FROM tasks WHERE state = 0 ORDER BY id LIMIT 1 FOR KEY SHARE");
    client.query("COMMIT");

    assertThat(format(awaitUnblocked(query))).isEqualTo("[[17]]");
  }

  @Test
  void queueConsumerWaitsForAnUncommittedJobAmongFinishedOnes() {
    client.query("INSERT INTO tasks SELECT generate_series(14, 100), NULL, 0");
    client.query("BEGIN; UPDATE tasks SET state = 1 WHERE id = 11");
    var consumer =
        startBlocked(
            otherClient, "SELECT id FROM tasks WHERE state = 0 ORDER BY id LIMIT 1 FOR UPDATE");
    thirdClient.query("UPDATE tasks SET state = 1 WHERE id BETWEEN 12 AND 90 AND id <> 70");
    thirdClient.query("BEGIN; UPDATE tasks SET state = 1 WHERE id = 70");
    client.query("COMMIT");
    simulation.runFor(300);
    thirdClient.query("ROLLBACK");

    assertThat(format(awaitUnblocked(consumer))).isEqualTo("[[70]]");
  }

  @Test
  void waiterDeletesNoReplacementOfATargetAfterARewrite() {
    client.query("BEGIN; SELECT FROM projects WHERE id = 1 FOR UPDATE");
    var waiter = startBlocked(otherClient, "DELETE FROM projects WHERE counter = 0");
    thirdClient.query("DELETE FROM projects WHERE id = 3; INSERT INTO projects VALUES (3, 31, 0)");
    thirdClient.query("ALTER TABLE projects ALTER counter TYPE numeric");
    client.query("ROLLBACK");

    assertThat(format(awaitUnblocked(waiter))).isEqualTo("40001");
    assertThat(client.query("SELECT FROM projects WHERE code = 31")).hasSize(1);
  }

  @Test
  @ExpectedFailure("the update replaces the key stamp, which identifies the source of the copy")
  void waiterFindsARewrittenRowWhoseReferenceHasChanged() {
    client.query("BEGIN; SELECT FROM tasks WHERE id = 11 FOR UPDATE");
    var waiter = startBlocked(otherClient, "UPDATE tasks SET state = 1 WHERE id IN (11, 12)");
    thirdClient.query(
        "ALTER TABLE tasks ALTER state TYPE numeric; UPDATE tasks SET project_id = 2 WHERE id = 12");
    client.query("ROLLBACK");

    assertThat(format(awaitUnblocked(waiter))).isEqualTo("UPDATE 2");
  }

  @Test
  @ExpectedFailure("each delete locks a child of the other's parent, and the commit gets 40P01")
  void deletesOfTwoParentsOfOneChildDoNotDeadlock() {
    client.query(
        "CREATE TABLE links (id int PRIMARY KEY, source_id int REFERENCES projects ON DELETE CASCADE, target_id int REFERENCES projects ON DELETE CASCADE)");
    client.query("INSERT INTO links VALUES (1, 2, 1), (2, 1, 1), (3, 2, 2)");
    client.query("BEGIN; DELETE FROM projects WHERE id = 1; SELECT FROM links WHERE id = 1");
    var waiter =
        startBlocked(
            otherClient, "DELETE FROM projects WHERE id = 2; SELECT FROM links WHERE id = 2");

    assertThat(format(client.awaitResult("COMMIT"))).isEqualTo("COMMIT");
    assertThat(simulation.await(waiter).error()).isNull();
  }

  /** Returns the result of {@code statement}, during whose wait a column is added. */
  private String runBehindHolder(String holderWrite, String statement) {
    client.query("BEGIN; SELECT FROM projects WHERE id = 3 FOR UPDATE; " + holderWrite);
    var waiter = startBlocked(otherClient, statement);
    thirdClient.query("ALTER TABLE projects ADD extra int");
    client.query("COMMIT");
    return format(awaitUnblocked(waiter));
  }

  private void checkReplacementIsSkipped(String schemaChangeFormat, String condition) {
    for (int index = 0; index < 5; index++) {
      client.query("BEGIN; DELETE FROM projects WHERE id = 3; INSERT INTO projects VALUES (3)");
      var delete = startBlocked(otherClient, "BEGIN; DELETE FROM projects WHERE " + condition);
      simulation.runFor(20L * index);
      thirdClient.query(schemaChangeFormat.formatted(index));
      client.query("COMMIT");

      assertThat(format(awaitUnblocked(delete))).isEqualTo("DELETE 0");
      otherClient.query("COMMIT");
    }
  }
}
