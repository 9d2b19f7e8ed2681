package io.kindb.simulator.cascade;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.RowLockTestBase;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The referential actions that a transaction performs itself, on rows that another session writes.
 * The expected values are PostgreSQL's.
 */
class ActionRaceTest extends RowLockTestBase {
  private static final int MAX_DELAY_MILLIS = 6;

  @BeforeEach
  void createIssues() {
    client.query("CREATE TABLE users (id int PRIMARY KEY, name text)");
    client.query(
        """
        CREATE TABLE issues (id int PRIMARY KEY,
          reporter int REFERENCES users ON DELETE SET NULL ON UPDATE CASCADE,
          assignee int REFERENCES users ON DELETE SET NULL ON UPDATE CASCADE, hours int)""");
    insertRows();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE users SET id = 100 WHERE id = 1",
        "BEGIN; UPDATE users SET id = 100 WHERE id = 1; COMMIT",
        "BEGIN; DELETE FROM users WHERE id = 1; SELECT FROM issues WHERE id = 2; COMMIT"
      })
  void actionKeepsAReferenceThatWasReassignedBetweenTwoReads(String statement) {
    for (int delayMillis = 0; delayMillis <= MAX_DELAY_MILLIS; delayMillis++) {
      commitDuringActions("UPDATE issues SET assignee = 2 WHERE id = 1", statement, delayMillis);

      assertThat(format(client.awaitResult("SELECT assignee FROM issues WHERE id = 1")))
          .as("delayMillis=%d", delayMillis)
          .isEqualTo("[[2]]");
      client.query("DELETE FROM issues; DELETE FROM users");
      insertRows();
    }
  }

  @Test
  void bothActionsApplyToTheVersionThatTheyWaitedFor() {
    otherClient.query("BEGIN; UPDATE issues SET hours = 5");
    var read = startBlocked(client, "BEGIN; DELETE FROM users WHERE id = 1; TABLE issues");
    otherClient.query("COMMIT");

    assertThat(format(awaitUnblocked(read))).isEqualTo("[[1, null, null, 5]]");
    assertThat(format(client.awaitResult("COMMIT"))).isEqualTo("COMMIT");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT hours FROM projects p JOIN issues i ON i.id = p.counter + 1 WHERE p.id = 1 FOR NO KEY UPDATE OF i",
        "SELECT hours FROM issues WHERE id = (SELECT min(id) FROM projects) FOR SHARE",
        "UPDATE issues SET hours = hours WHERE id = (SELECT min(id) FROM projects) RETURNING hours"
      })
  void lockOfAnExpansionYieldsTheNewestVersion(String statement) {
    otherClient.query("BEGIN; UPDATE issues SET reporter = 2, assignee = 2, hours = 10");
    client.query("BEGIN; DELETE FROM users WHERE id = 1");
    var read = startBlocked(client, statement);
    otherClient.query("COMMIT");

    assertThat(format(awaitUnblocked(read))).isEqualTo("[[10]]");
    assertThat(format(client.awaitResult("COMMIT"))).isEqualTo("COMMIT");
  }

  @Test
  void lockOfAnExpansionDoesNotHideAChangeFromRepeatableRead() {
    otherClient.query("BEGIN; UPDATE issues SET reporter = 2, assignee = 2, hours = 10");
    var delete =
        startBlocked(
            client, "BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM users WHERE id = 1");
    otherClient.query("COMMIT");
    awaitUnblocked(delete).requireSuccess();

    assertThat(format(client.awaitResult("SELECT hours FROM issues FOR NO KEY UPDATE")))
        .isEqualTo("40001");
  }

  /** Issue 1 is on the assignee's first page of many, and on the reporter's last page of two. */
  private void commitDuringActions(String update, String statement, int delayMillis) {
    client.query("INSERT INTO issues SELECT generate_series(-40, 0), 1");
    client.query("INSERT INTO issues SELECT generate_series(2, 1200), NULL, 1");
    otherClient.query("BEGIN; " + update);
    var result = client.execute(statement);
    simulation.runFor(delayMillis);
    otherClient.query("COMMIT");
    simulation.await(result).requireSuccess();
  }

  private void insertRows() {
    client.query("INSERT INTO users VALUES (1, 'ann'), (2, 'bob')");
    client.query("INSERT INTO issues VALUES (1, 1, 1, 0)");
  }
}
