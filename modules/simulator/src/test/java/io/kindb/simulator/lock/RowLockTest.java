package io.kindb.simulator.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.RowLockTestBase;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.testing.ExpectedFailure;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Who waits for whom, and what a statement does after its wait. The expected values are
 * PostgreSQL's.
 */
class RowLockTest extends RowLockTestBase {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          KEY SHARE     | UPDATE
          SHARE         | NO KEY UPDATE, UPDATE
          NO KEY UPDATE | SHARE, NO KEY UPDATE, UPDATE
          UPDATE        | KEY SHARE, SHARE, NO KEY UPDATE, UPDATE
          """)
  void strengthsConflict(String held, String expectedConflicts) {
    client.query("BEGIN; " + LOCK_PROJECT + held);

    List<String> conflicts =
        Stream.of("KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE")
            .filter(
                strength ->
                    otherClient.awaitResult(LOCK_PROJECT + strength + " NOWAIT").getSqlState()
                        == SqlState.LOCK_NOT_AVAILABLE)
            .toList();

    assertThat(String.join(", ", conflicts)).isEqualTo(expectedConflicts);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UPDATE projects SET counter = 5 WHERE id = 1  | UPDATE projects SET counter = counter + 1 WHERE id = 1 RETURNING counter | [[6]] | [[1]]
          UPDATE projects SET counter = 5 WHERE id = 1  | UPDATE projects SET counter = counter + 1 WHERE id = 1 | UPDATE 1 | UPDATE 1
          UPDATE projects SET counter = 5 WHERE id = 1  | UPDATE projects SET counter = 7 WHERE id = 1 AND counter = 0 | UPDATE 0 | UPDATE 1
          UPDATE projects SET counter = 5 WHERE id = 1  | DELETE FROM projects WHERE counter = 0 | DELETE 2 | DELETE 3
          UPDATE projects SET counter = 5 WHERE id = 1  | SELECT id, counter FROM projects ORDER BY counter, id LIMIT 2 FOR SHARE | [[1, 5], [2, 0]] | [[1, 0], [2, 0]]
          UPDATE projects SET counter = 5 WHERE id = 1  | SELECT id FROM projects WHERE counter = 0 ORDER BY id LIMIT 1 FOR UPDATE | [[2]] | [[1]]
          UPDATE projects SET counter = 5 WHERE id = 1  | INSERT INTO projects VALUES (1) | 23505 | 23505
          UPDATE projects SET counter = 5 WHERE id = 1  | INSERT INTO projects VALUES (1) ON CONFLICT (id) DO UPDATE SET counter = projects.counter + 1 RETURNING counter | [[6]] | [[1]]
          UPDATE tasks SET state = 1 - state            | UPDATE tasks SET state = 2 WHERE state = 0 | UPDATE 0 | UPDATE 3
          UPDATE tasks SET project_id = 2 WHERE id = 11 | SELECT t.id, p.id FROM tasks t LEFT JOIN projects p ON p.id = project_id WHERE t.id = 11 FOR UPDATE OF t | [[11, null]] | [[11, 1]]
          UPDATE tasks SET project_id = 2 WHERE id = 11 | UPDATE tasks SET state = code FROM projects p WHERE p.id = project_id | UPDATE 2 | UPDATE 3
          UPDATE projects SET id = 4 WHERE id = 3       | UPDATE projects SET counter = 1 WHERE code = 30 RETURNING id | [[4]] | [[3]]
          UPDATE projects SET code = 31 WHERE id = 3    | INSERT INTO projects VALUES (4, 30) | INSERT 0 1 | 23505
          DELETE FROM projects WHERE id = 3             | UPDATE projects SET counter = 1 WHERE id = 3 | UPDATE 0 | UPDATE 1
          DELETE FROM projects WHERE id = 3             | DELETE FROM projects WHERE id = 3 | DELETE 0 | DELETE 1
          DELETE FROM projects WHERE id = 3             | INSERT INTO projects VALUES (3) | INSERT 0 1 | 23505
          DELETE FROM projects WHERE id = 3             | INSERT INTO tasks VALUES (31, 3) | 23503 | INSERT 0 1
          DELETE FROM projects WHERE id = 1             | INSERT INTO holds VALUES (1, 11) | 23503 | INSERT 0 1
          DELETE FROM projects WHERE id = 3; INSERT INTO projects VALUES (3) | UPDATE projects SET counter = 1 WHERE id = 3 AND code = 30 | UPDATE 0 | UPDATE 1
          INSERT INTO projects VALUES (4, 40)           | INSERT INTO projects VALUES (4, 41) | 23505 | INSERT 0 1
          INSERT INTO projects VALUES (4, 40)           | UPDATE projects SET code = 40 WHERE id = 3 | 23505 | UPDATE 1
          INSERT INTO projects VALUES (4, 40)           | INSERT INTO projects VALUES (5, 40) ON CONFLICT DO NOTHING | INSERT 0 0 | INSERT 0 1
          INSERT INTO projects VALUES (4, 40)           | INSERT INTO projects VALUES (5, 40) ON CONFLICT (code) DO UPDATE SET counter = 1 RETURNING id | [[4]] | [[5]]
          INSERT INTO projects VALUES (4, 40)           | INSERT INTO projects VALUES (4, 40) ON CONFLICT (code) DO NOTHING | INSERT 0 0 | INSERT 0 1
          INSERT INTO tasks VALUES (31, 3)              | SELECT id FROM projects WHERE id = 3 FOR UPDATE | [[3]] | [[3]]
          INSERT INTO tasks VALUES (31, 3)              | UPDATE projects SET id = 4 WHERE id = 3 | 23503 | UPDATE 1
          INSERT INTO holds VALUES (1, 11)              | DELETE FROM tasks WHERE id = 11 | 23503 | DELETE 1
          INSERT INTO holds VALUES (1, 11)              | DELETE FROM projects WHERE id = 1 | 23503 | DELETE 1
          SELECT FROM projects WHERE id = 3 FOR UPDATE; DELETE FROM projects WHERE id = 3 | INSERT INTO tasks VALUES (31, 3) | 23503 | INSERT 0 1
          """)
  void statementWaitsForTheHolder(
      String first, String second, String afterCommit, String afterRollback) {
    for (boolean inBlock : List.of(false, true)) {
      for (String end : List.of("COMMIT", "ROLLBACK")) {
        client.query("BEGIN; " + first);
        if (inBlock) {
          otherClient.query("BEGIN");
        }
        Promise<SqlResult> waiter = startBlocked(otherClient, second);

        client.query(end);

        assertThat(format(awaitUnblocked(waiter)))
            .as("inBlock=%s, end=%s", inBlock, end)
            .isEqualTo(end.equals("COMMIT") ? afterCommit : afterRollback);
        otherClient.query("COMMIT");
        client.query("DROP TABLE holds, tasks, projects");
        createTracker();
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UPDATE projects SET counter = 5 WHERE id = 1        | INSERT INTO tasks VALUES (14, 1) | INSERT 0 1
          UPDATE projects SET counter = 5 WHERE id = 1        | UPDATE projects SET counter = 6 WHERE id = 1 AND counter = 5 | UPDATE 0
          UPDATE projects SET counter = 5 WHERE id = 1        | SELECT counter FROM projects WHERE id = 1 | [[0]]
          UPDATE projects SET counter = 5 WHERE id = 1 AND counter = 9 | DELETE FROM projects WHERE id = 1 | DELETE 1
          UPDATE projects SET counter = 5 WHERE id = 4        | INSERT INTO projects VALUES (4) | INSERT 0 1
          INSERT INTO projects VALUES (4)                     | UPDATE projects SET counter = 5 WHERE id = 4 | UPDATE 0
          INSERT INTO projects VALUES (4)                     | INSERT INTO tasks VALUES (41, 4) | 23503
          INSERT INTO projects VALUES (1) ON CONFLICT DO NOTHING | DELETE FROM projects WHERE id = 1 | DELETE 1
          INSERT INTO projects VALUES (1) ON CONFLICT (id) DO UPDATE SET counter = 1 WHERE false | INSERT INTO projects VALUES (1) ON CONFLICT DO NOTHING | INSERT 0 0
          INSERT INTO projects VALUES (1) ON CONFLICT (id) DO UPDATE SET code = 1 WHERE false | INSERT INTO projects VALUES (1) | 23505
          INSERT INTO holds VALUES (1, 11)                    | UPDATE tasks SET project_id = 2 WHERE id = 11 | UPDATE 1
          SELECT FROM projects WHERE id = 1 FOR UPDATE        | INSERT INTO holds VALUES (1, 11) | INSERT 0 1
          SELECT FROM projects WHERE id = 1 FOR UPDATE        | INSERT INTO projects VALUES (1) | 23505
          SELECT FROM projects WHERE id = 1 FOR UPDATE        | INSERT INTO tasks VALUES (11, 1) | 23505
          SELECT FROM tasks ORDER BY state, id LIMIT 1 FOR UPDATE | SELECT id FROM tasks ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED | [[12]]
          SELECT FROM tasks WHERE id <> 12 FOR SHARE          | UPDATE tasks SET state = 1 WHERE id IN (SELECT id FROM tasks FOR UPDATE SKIP LOCKED) RETURNING id | [[12]]
          """)
  void statementDoesNotWait(String first, String second, String expected) {
    for (boolean inBlock : List.of(false, true)) {
      client.query("BEGIN; " + first);
      if (inBlock) {
        otherClient.query("BEGIN");
      }

      assertThat(format(runUnblocked(otherClient, second)))
          .as("inBlock=%s", inBlock)
          .isEqualTo(expected);

      otherClient.query("COMMIT");
      client.query("COMMIT");
      client.query("DROP TABLE holds, tasks, projects");
      createTracker();
    }
  }

  @Test
  void restrictedDeleteWaitsForTheDeleteOfItsBlocker() {
    client.query("INSERT INTO holds VALUES (1, 11)");
    client.query("BEGIN; DELETE FROM holds");
    Promise<SqlResult> delete = startBlocked(otherClient, "DELETE FROM projects WHERE id = 1");

    client.query("COMMIT");

    assertThat(format(awaitUnblocked(delete))).isEqualTo("DELETE 1");
  }

  @Test
  void insertOfAFreedValueDoesNotWaitForTheNextRowWithItsOldPrimaryKey() {
    client.query("BEGIN; DELETE FROM projects WHERE id = 3");
    startBlocked(otherClient, "BEGIN; INSERT INTO projects VALUES (3, 31)");
    Promise<SqlResult> insert = startBlocked(thirdClient, "INSERT INTO projects VALUES (4, 30)");

    client.query("COMMIT");

    assertThat(format(awaitUnblocked(insert))).isEqualTo("INSERT 0 1");
  }

  @Test
  void insertOfAFreedValueDoesNotWaitForTheNextWriterOfItsOldRow() {
    client.query("BEGIN; UPDATE projects SET code = 31 WHERE id = 3");
    startBlocked(otherClient, "BEGIN; UPDATE projects SET counter = 1 WHERE id = 3");
    Promise<SqlResult> insert = startBlocked(thirdClient, "INSERT INTO projects VALUES (4, 30)");

    client.query("COMMIT");

    assertThat(format(awaitUnblocked(insert))).isEqualTo("INSERT 0 1");
  }

  @ParameterizedTest
  @CsvSource({"CASCADE, 2", "SET NULL,", "RESTRICT, 13"})
  void childOfAConcurrentInsertIsNotPassedToTheRowThatTakesItsParentsKey(
      String action, Long expectedCode) {
    client.query("CREATE TABLE teams (id int PRIMARY KEY, code int UNIQUE)");
    client.query(
        "CREATE TABLE members (id int PRIMARY KEY, code int REFERENCES teams (code) ON UPDATE %s)"
            .formatted(action));
    client.query("INSERT INTO teams VALUES (1, 13), (2, 2)");
    client.query("BEGIN; INSERT INTO members VALUES (1, 13)");
    Promise<SqlResult> swap =
        startBlocked(otherClient, "UPDATE teams SET id = id + 10, code = 15 - code");

    client.query("COMMIT");

    assertThat(format(awaitUnblocked(swap)))
        .isEqualTo(action.equals("RESTRICT") ? "23503" : "UPDATE 2");
    assertThat(client.query("SELECT code FROM members").getFirst()).containsExactly(expectedCode);
  }

  @ParameterizedTest
  @ValueSource(strings = {"CASCADE", "SET NULL", "RESTRICT", "NO ACTION"})
  void movedParentKeepsItsChildrenIfItsOldPrimaryKeyIsReusedAndDeleted(String action) {
    client.query("CREATE TABLE teams (id int PRIMARY KEY, code int UNIQUE)");
    client.query(
        "CREATE TABLE members (id int PRIMARY KEY, code int REFERENCES teams (code) ON DELETE %s)"
            .formatted(action));
    client.query("INSERT INTO teams VALUES (1, 13); INSERT INTO members VALUES (1, 13)");

    client.query(
        "BEGIN; UPDATE teams SET id = 2; INSERT INTO teams VALUES (1, 5); DELETE FROM teams WHERE id = 1; COMMIT");

    assertThat(client.query("SELECT teams.id FROM members JOIN teams USING (code)"))
        .containsExactly(List.of(2L));
  }

  @ParameterizedTest
  @ValueSource(strings = {"UPDATE projects SET counter = 7", "DELETE FROM projects"})
  void rowThatFailsItsConditionAfterAWaitStaysLockedButDelaysNoDuplicate(String write) {
    client.query("BEGIN; UPDATE projects SET counter = 5 WHERE id = 3");
    Promise<SqlResult> waiter =
        startBlocked(otherClient, "BEGIN; " + write + " WHERE id = 3 AND counter = 0");
    client.query("COMMIT");
    assertThat(format(awaitUnblocked(waiter))).endsWith(" 0");

    assertThat(format(runUnblocked(client, "INSERT INTO projects VALUES (3)"))).isEqualTo("23505");
    assertThat(format(runUnblocked(client, "SELECT FROM projects WHERE id = 3 FOR SHARE NOWAIT")))
        .isEqualTo("55P03");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void deleteWaitsForTheMoveOfAChildOnlyIfItsConditionStillHolds(int counter) {
    client.query("BEGIN; UPDATE projects SET counter = %d WHERE id = 1".formatted(counter));
    thirdClient.query("BEGIN; UPDATE tasks SET project_id = 2 WHERE id = 11");
    Promise<SqlResult> delete =
        startBlocked(otherClient, "BEGIN; DELETE FROM projects WHERE id = 1 AND counter = 0");

    client.query("COMMIT");
    simulation.runFor(300);

    assertThat(delete.isDone()).isEqualTo(counter != 0);
    thirdClient.query("COMMIT");
    assertThat(format(awaitUnblocked(delete))).isEqualTo(counter == 0 ? "DELETE 1" : "DELETE 0");
    otherClient.query("COMMIT");
    assertThat(format(client.awaitResult("SELECT id FROM tasks WHERE project_id = 2")))
        .isEqualTo("[[11]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          NO KEY UPDATE | [[1, 5], [2, 0], [3, 0]]
          UPDATE        | [[1, 5], [2, 5], [3, 0]]
          """)
  void keyShareLockKeepsTheVersionThatItReadUnlessTheWriterExcludedIt(
      String strength, String expected) {
    client.query("BEGIN; " + LOCK_PROJECT + "UPDATE");
    Promise<SqlResult> reader =
        startBlocked(otherClient, "SELECT id, counter FROM projects ORDER BY id FOR KEY SHARE");

    client.query("SELECT FROM projects WHERE id = 2 FOR " + strength);
    client.query("UPDATE projects SET counter = 5 WHERE id < 3; COMMIT");

    assertThat(format(awaitUnblocked(reader))).isEqualTo(expected);
  }

  @Test
  void parentThatIsReferencedByAUniqueKeyCanGetANewPrimaryKeyTwice() {
    client.query(
        "CREATE TABLE links (id int PRIMARY KEY, code int REFERENCES projects (code) ON UPDATE RESTRICT)");
    client.query("INSERT INTO links VALUES (1, 30)");

    client.query("BEGIN; UPDATE projects SET id = 4 WHERE id = 3");
    client.query("UPDATE projects SET id = 5 WHERE id = 4");
    client.query("COMMIT");

    assertThat(
            format(client.awaitResult("SELECT projects.id FROM projects JOIN links USING (code)")))
        .isEqualTo("[[5]]");
  }

  @Test
  void skipLockedTakesExactlyTheFirstFreeRowsBeyondSeveralProbes() {
    client.query("INSERT INTO tasks SELECT generate_series(100, 299), 2, 0");
    client.query("BEGIN; SELECT FROM tasks WHERE id < 200 AND id <> 150 FOR UPDATE");
    String claim = "SELECT id FROM tasks ORDER BY id LIMIT 2 FOR UPDATE SKIP LOCKED";

    assertThat(format(otherClient.awaitResult("BEGIN; " + claim))).isEqualTo("[[150], [200]]");
    assertThat(format(thirdClient.awaitResult(claim))).isEqualTo("[[201], [202]]");
    assertThat(format(otherClient.awaitResult(claim))).isEqualTo("[[150], [200]]");
  }

  @Test
  void insertWaitsForABlockThatHasDeletedItsOwnRowWithThatKey() {
    client.query("BEGIN; INSERT INTO projects VALUES (4); DELETE FROM projects WHERE id = 4");
    Promise<SqlResult> insert = startBlocked(otherClient, "INSERT INTO projects VALUES (4)");

    assertThat(
            format(runUnblocked(client, "INSERT INTO projects VALUES (4) ON CONFLICT DO NOTHING")))
        .isEqualTo("INSERT 0 1");

    client.query("COMMIT");
    assertThat(format(awaitUnblocked(insert))).isEqualTo("23505");
  }

  @Test
  void deleteOfALockedEmptyProjectRemovesNoAcknowledgedTask() {
    client.query("BEGIN; SELECT id FROM projects WHERE id = 3 FOR UPDATE");
    assertThat(client.query("SELECT id FROM tasks WHERE project_id = 3")).isEmpty();
    Promise<SqlResult> insert = startBlocked(otherClient, "INSERT INTO tasks VALUES (31, 3)");

    client.query("DELETE FROM projects WHERE id = 3; COMMIT");

    assertThat(format(awaitUnblocked(insert))).isEqualTo("23503");
    assertThat(countRows("tasks WHERE id = 31")).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "BEGIN; "})
  void upsertThatMeetsAConflictAfterItsWaitDoesNotWaitForItsOtherKeys(String prefix) {
    client.query("BEGIN; INSERT INTO projects VALUES (4, 40, 0)");
    thirdClient.query("BEGIN; DELETE FROM projects WHERE id = 3");
    Promise<SqlResult> upsert =
        startBlocked(
            otherClient,
            prefix
                + "INSERT INTO projects VALUES (3, 40) ON CONFLICT (code) DO UPDATE SET counter = 1 RETURNING id");

    client.query("COMMIT");

    assertThat(format(awaitUnblocked(upsert))).isEqualTo("[[4]]");
  }

  @Test
  void upsertStopsWaitingForARowThatHasLostTheConflictingKey() {
    client.query("BEGIN; UPDATE projects SET code = 31 WHERE id = 3");
    Promise<SqlResult> reader =
        startBlocked(thirdClient, "BEGIN; SELECT id FROM projects WHERE id = 3 FOR SHARE");
    Promise<SqlResult> upsert =
        startBlocked(
            otherClient,
            "INSERT INTO projects VALUES (4, 30) ON CONFLICT (code) DO UPDATE SET counter = 1 RETURNING id");

    client.query("COMMIT");

    assertThat(format(awaitUnblocked(upsert))).isEqualTo("[[4]]");
    assertThat(format(awaitUnblocked(reader))).isEqualTo("[[3]]");
  }

  @Test
  void waitersAreServedInOrder() {

    client.query("BEGIN; " + LOCK_PROJECT + "UPDATE");
    List<Promise<SqlResult>> waiters =
        IntStream.rangeClosed(1, 5)
            .mapToObj(
                digit ->
                    startBlocked(
                        cluster.connect(digit % 3),
                        "BEGIN; UPDATE projects SET counter = 10 * counter + %d WHERE id = 1; COMMIT"
                            .formatted(digit)))
            .toList();

    client.query("COMMIT");

    simulation.await(Promise.all(waiters)).forEach(SqlResult::requireSuccess);
    assertThat(countRows("projects WHERE counter = 12345")).isOne();
  }

  @Test
  @ExpectedFailure("the waiters of a moved row race to the leader of its new key")
  void waitersKeepTheirOrderAtANewPrimaryKey() {
    List<SimulatedConnection> connections =
        IntStream.range(0, 5).mapToObj(index -> cluster.connect(index % 3)).toList();
    for (int round = 0; round < 5; round++) {
      client.query("BEGIN; UPDATE projects SET id = id + 10, counter = 0 WHERE code = 20");
      List<Promise<SqlResult>> waiters =
          IntStream.rangeClosed(1, 5)
              .mapToObj(
                  digit ->
                      startBlocked(
                          connections.get(digit - 1),
                          "BEGIN; UPDATE projects SET counter = 10 * counter + %d WHERE code = 20; COMMIT"
                              .formatted(digit)))
              .toList();

      client.query("COMMIT");

      simulation.await(Promise.all(waiters)).forEach(SqlResult::requireSuccess);
      assertThat(format(client.awaitResult("SELECT counter FROM projects WHERE code = 20")))
          .isEqualTo("[[12345]]");
    }
  }

  @Test
  void waiterHoldsNoRowThatFollowsTheOneItWaitsFor() {
    client.query("BEGIN; SELECT FROM tasks WHERE id = 12 FOR UPDATE");
    startBlocked(otherClient, "BEGIN; UPDATE tasks SET state = 1");

    assertThat(format(runUnblocked(thirdClient, "SELECT id FROM tasks FOR UPDATE SKIP LOCKED")))
        .isEqualTo("[[13]]");
  }

  @Test
  void limitIsReachedBeyondTheRowsThatItsSortKept() {
    client.query("INSERT INTO tasks SELECT id, 2, id FROM generate_series(100, 1299) id");
    client.query("BEGIN; SELECT FROM tasks WHERE state < 1200 FOR UPDATE");

    assertThat(
            format(
                otherClient.awaitResult(
                    "SELECT id FROM tasks ORDER BY state LIMIT 2 FOR UPDATE SKIP LOCKED")))
        .isEqualTo("[[1200], [1201]]");
  }

  @Test
  void lockedRowsOfAllStatementsCountTowardsTheTransactionLimit() {
    IntStream.range(1, 8)
        .forEach(
            part ->
                client.query(
                    "INSERT INTO tasks SELECT id, NULL, %d FROM generate_series(%d0000, %d9999) id"
                        .formatted(part, part, part)));
    client.query("BEGIN; SELECT FROM tasks WHERE state = 1 FOR SHARE");

    SqlResult result =
        client.awaitResult(
            IntStream.range(2, 8)
                .mapToObj("SELECT FROM tasks WHERE state = %d FOR SHARE;"::formatted)
                .collect(Collectors.joining()));

    assertThat(format(result)).isEqualTo("54000");
  }

  @Test
  void locksOnUniqueValuesCountTowardsTheTransactionLimit() {
    client.query(
        "CREATE TABLE codes (id int PRIMARY KEY, a int UNIQUE, b int UNIQUE, c int UNIQUE, d int UNIQUE, e int UNIQUE)");

    client.query("BEGIN; INSERT INTO codes (id) SELECT generate_series(1, 14000); ROLLBACK");
    SqlResult result =
        client.awaitResult(
            "BEGIN; INSERT INTO codes SELECT n, n, n, n, n, n FROM generate_series(1, 14000) n");

    assertThat(format(result)).isEqualTo("54000");
  }

  @Test
  void blockingPidsNameTheHolder() {
    Object holderId =
        client
            .query("BEGIN; SELECT pg_backend_pid() FROM projects WHERE id = 1 FOR UPDATE")
            .getFirst()
            .getFirst();
    String query =
        "SELECT pg_blocking_pids(%s)"
            .formatted(otherClient.query("SELECT pg_backend_pid()").getFirst().getFirst());
    startBlocked(otherClient, "DELETE FROM projects WHERE id = 1");

    assertThat(thirdClient.query(query)).containsExactly(List.of(List.of(holderId)));
    client.query("COMMIT");
    assertThat(thirdClient.query(query)).containsExactly(List.of(List.of()));
  }

  @Test
  void blocksThatAddTasksUpToALimitNeverExceedIt() {
    List<Promise<SqlResult>> results =
        IntStream.range(20, 50)
            .mapToObj(
                id ->
                    cluster
                        .connect(id % 3)
                        .execute(
                            """
        BEGIN; SELECT FROM projects WHERE id = 2 FOR UPDATE;
        INSERT INTO tasks SELECT %d, 2 WHERE (SELECT count(*) FROM tasks WHERE project_id = 2) < 5; COMMIT"""
                                .formatted(id)))
            .toList();

    simulation.await(Promise.all(results)).forEach(SqlResult::requireSuccess);

    assertThat(countRows("tasks WHERE project_id = 2")).isEqualTo(5);
  }

  @Test
  void blocksAndPatchesOfOneRowAllCommit() {
    String update = "UPDATE projects SET counter = counter + 1 WHERE id = 1";
    List<Promise<SqlResult>> results =
        IntStream.range(20, 80)
            .mapToObj(
                id ->
                    cluster
                        .connect(id % 3)
                        .execute(
                            id % 2 == 0
                                ? update
                                : "BEGIN; %s; INSERT INTO tasks VALUES (%d, 1); COMMIT"
                                    .formatted(update, id)))
            .toList();

    simulation.await(Promise.all(results)).forEach(SqlResult::requireSuccess);

    assertThat(countRows("projects WHERE counter = 60")).isOne();
  }

  @Test
  void autocommitLockingReadOmitsARowThatWasDeletedWhileItWaited() {
    client.query("SELECT pg_advisory_lock(741)");
    Promise<SqlResult> reader =
        startBlocked(
            otherClient,
            "SELECT id FROM tasks WHERE pg_advisory_xact_lock(741) IS NOT NULL FOR UPDATE");

    client.query("DELETE FROM tasks");
    client.query("SELECT pg_advisory_unlock(741)");

    assertThat(format(simulation.await(reader))).isEqualTo("SELECT 0");
  }
}
