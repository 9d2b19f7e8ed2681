package io.kindb.simulator.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.RowLockTestBase;
import io.kindb.simulator.cluster.SqlResult;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Locks and writes at REPEATABLE READ. The expected values are PostgreSQL's. */
class RepeatableReadLockTest extends RowLockTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"SHARE", "KEY SHARE"})
  void repeatableReadFailsAtADeletedRowBeforeItWaitsForTheNext(String strength) {
    client.query("BEGIN; DELETE FROM tasks WHERE id = 11");
    thirdClient.query("BEGIN; DELETE FROM tasks WHERE id = 12");
    Promise<SqlResult> reader =
        startBlocked(
            otherClient,
            "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM tasks ORDER BY id FOR " + strength);

    client.query("COMMIT");

    assertThat(format(awaitUnblocked(reader))).isEqualTo("40001");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UPDATE projects SET counter = 5 WHERE id = 1 | UPDATE projects SET counter = 6 WHERE id = 1      | 40001
          UPDATE projects SET counter = 5 WHERE id = 1 | SELECT id FROM projects WHERE id = 1 FOR SHARE     | 40001
          UPDATE projects SET counter = 5 WHERE id = 1 | SELECT counter FROM projects WHERE id = 1 FOR KEY SHARE | [[0]]
          UPDATE projects SET counter = 5 WHERE id = 1 | INSERT INTO tasks VALUES (14, 1)                  | INSERT 0 1
          SELECT FROM projects WHERE id = 1 FOR UPDATE; UPDATE projects SET counter = 5 WHERE id = 1 | SELECT FROM projects WHERE id = 1 FOR KEY SHARE | 40001
          SELECT FROM projects WHERE id = 1 FOR UPDATE; UPDATE projects SET counter = 5 WHERE id = 1 | INSERT INTO tasks VALUES (14, 1) | 40001
          SELECT FROM projects WHERE id = 1 FOR UPDATE | INSERT INTO tasks VALUES (14, 1)                  | INSERT 0 1
          UPDATE projects SET code = 11 WHERE id = 1; UPDATE projects SET code = 10 WHERE id = 1 | INSERT INTO tasks VALUES (14, 1) | 40001
          UPDATE projects SET code = 21 WHERE id = 2   | UPDATE tasks SET id = 21, project_id = 2 WHERE id = 11 | 40001
          DELETE FROM projects WHERE id = 3            | DELETE FROM projects WHERE id = 3                 | 40001
          DELETE FROM projects WHERE id = 3            | INSERT INTO tasks VALUES (31, 3)                  | 40001
          DELETE FROM tasks WHERE id = 11              | DELETE FROM projects WHERE id = 1                 | DELETE 1
          INSERT INTO tasks VALUES (31, 3)             | DELETE FROM projects WHERE id = 3                 | 40001
          UPDATE tasks SET state = 1 WHERE id = 11     | DELETE FROM projects WHERE id = 1                 | 40001
          INSERT INTO holds VALUES (1, 11)             | DELETE FROM projects WHERE id = 1                 | 23503
          INSERT INTO projects VALUES (4, 40)          | INSERT INTO projects VALUES (1, 40) ON CONFLICT DO NOTHING | INSERT 0 0
          INSERT INTO projects VALUES (4, 40)          | INSERT INTO projects VALUES (4, 10) ON CONFLICT DO NOTHING | 40001
          INSERT INTO projects VALUES (4)              | INSERT INTO tasks VALUES (41, 4)                  | 23503
          INSERT INTO projects VALUES (4)              | INSERT INTO projects VALUES (4)                   | 23505
          INSERT INTO projects VALUES (4)              | INSERT INTO projects VALUES (4) ON CONFLICT DO NOTHING | 40001
          DELETE FROM projects WHERE id = 3            | INSERT INTO projects VALUES (3, 30) ON CONFLICT DO NOTHING | INSERT 0 1
          UPDATE projects SET counter = 5 WHERE id = 1 | INSERT INTO projects VALUES (1) ON CONFLICT DO NOTHING | 40001
          BEGIN; UPDATE projects SET counter = 5; COMMIT; BEGIN; DELETE FROM projects | DELETE FROM projects WHERE id = 3 | 40001
          """)
  void repeatableReadMeetsChangeAfterItsSnapshot(String change, String statement, String expected) {
    client.query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM tasks");
    otherClient.query(change);

    assertThat(format(runUnblocked(client, statement))).isEqualTo(expected);
    client.query("COMMIT");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          DELETE FROM projects WHERE id = 3; INSERT INTO projects VALUES (3, 30) | id | 3 | 40001
          DELETE FROM projects WHERE id = 3; INSERT INTO projects VALUES (3, 30) | code | 30 | 40001
          UPDATE projects SET id = 4 WHERE id = 3; UPDATE projects SET id = 3 WHERE id = 2 | id | 3 | 40001
          UPDATE projects SET code = 31 WHERE id = 3; UPDATE projects SET code = 30 WHERE id = 2 | code | 30 | 40001
          UPDATE projects SET id = 4 WHERE id = 3      | code | 30 | 40001
          UPDATE projects SET code = 31 WHERE id = 3   | id   | 3  | 40001
          UPDATE projects SET counter = 5 WHERE id = 3 | id   | 3  | COMMIT
          UPDATE projects SET counter = 5 WHERE id = 3 | code | 30 | COMMIT
          """)
  void repeatableReadReferenceRequiresTheParentOfItsSnapshot(
      String change, String column, int value, String expected) {
    for (String timing : List.of("IMMEDIATE", "DEFERRED")) {
      for (boolean commitsFirst : List.of(true, false)) {
        client.query(
            "CREATE TABLE links (id int PRIMARY KEY, target int REFERENCES projects (%s) DEFERRABLE INITIALLY %s)"
                .formatted(column, timing));
        client.query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM projects");
        otherClient.query("BEGIN; " + change + (commitsFirst ? "; COMMIT" : ""));
        Promise<SqlResult> result =
            client.execute("INSERT INTO links VALUES (1, %d); COMMIT".formatted(value));
        simulation.runFor(300);
        otherClient.query("COMMIT");

        assertThat(format(awaitUnblocked(result)))
            .as("timing=%s, commitsFirst=%s", timing, commitsFirst)
            .isEqualTo(expected);
        client.query("ROLLBACK");
        assertThat(countRows("links")).isEqualTo(expected.equals("COMMIT") ? 1 : 0);
        client.query("DROP TABLE links, holds, tasks, projects");
        createTracker();
      }
    }
  }

  @Test
  void repeatableReadRefusesAReplacedParentForARowWithANewPrimaryKey() {
    client.query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM projects");
    otherClient.query("DELETE FROM projects WHERE id = 3; INSERT INTO projects VALUES (3, 30)");

    assertThat(
            format(runUnblocked(client, "UPDATE tasks SET id = 14, project_id = 3 WHERE id = 11")))
        .isEqualTo("40001");
  }

  @Test
  void repeatableReadCommitReportsARemovedKeyBeforeADeletedParent() {
    client.query(
        "CREATE TABLE links (id int PRIMARY KEY, target int REFERENCES projects DEFERRABLE INITIALLY DEFERRED)");
    client.query("INSERT INTO links VALUES (1, 2)");
    client.query("DROP TABLE holds, tasks");
    client.query("BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM projects WHERE id = 2");
    client.query("INSERT INTO links VALUES (2, 3)");
    otherClient.query("DELETE FROM projects WHERE id = 3");

    assertThat(format(runUnblocked(client, "COMMIT"))).isEqualTo("23503");
  }

  @Test
  void repeatableReadKeepsTheReferenceOfARowWithANewPrimaryKey() {
    client.query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM projects");
    otherClient.query("UPDATE projects SET code = 11 WHERE id = 1");

    client.query("UPDATE tasks SET id = 14 WHERE id = 11; COMMIT");

    assertThat(countRows("tasks WHERE id = 14 AND project_id = 1")).isEqualTo(1);
  }
}
