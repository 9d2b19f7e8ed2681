package io.kindb.simulator.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.RowLockTestBase;
import io.kindb.simulator.cluster.SqlResult;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Timeouts, rollbacks, disconnections and deadlocks end lock waits and release locks. */
class RowLockReleaseTest extends RowLockTestBase {
  @Test
  void lockTimeoutEndsTheWaitAndLeavesTheQueue() {
    client.query("BEGIN; " + LOCK_PROJECT + "SHARE");
    otherClient.query("SET lock_timeout = 500");
    Promise<SqlResult> waiter =
        startBlocked(otherClient, "UPDATE projects SET counter = 1 WHERE id = 1");

    assertThat(format(awaitUnblocked(waiter))).isEqualTo("55P03");
    client.query("COMMIT");
    assertThat(format(runUnblocked(thirdClient, LOCK_PROJECT + "UPDATE NOWAIT")))
        .isEqualTo("[[1]]");
  }

  @Test
  void statementTimeoutEndsTheWait() {
    client.query("BEGIN; " + LOCK_PROJECT + "UPDATE");
    otherClient.query("SET statement_timeout = 400");

    assertThat(format(awaitUnblocked(startBlocked(otherClient, LOCK_PROJECT + "SHARE"))))
        .isEqualTo("57014");
  }

  @Test
  void rollbackToSavepointReleasesOnlyLaterLocks() {
    client.query(
        "BEGIN; " + LOCK_PROJECT + "SHARE; SAVEPOINT marker; DELETE FROM projects WHERE id = 1");
    Promise<SqlResult> reader = startBlocked(otherClient, LOCK_PROJECT + "SHARE");

    client.query("ROLLBACK TO marker");

    assertThat(format(awaitUnblocked(reader))).isEqualTo("[[1]]");
    startBlocked(otherClient, "UPDATE projects SET counter = 1 WHERE id = 1");
  }

  @Test
  void errorReleasesLocksBeforeTheRollback() {
    client.query("BEGIN; " + LOCK_PROJECT + "UPDATE");

    client.awaitResult("SELECT 1 / 0");

    assertThat(format(otherClient.awaitResult(LOCK_PROJECT + "UPDATE NOWAIT"))).isEqualTo("[[1]]");
  }

  @Test
  void disconnectionReleasesLocks() {
    client.query("BEGIN; " + LOCK_PROJECT + "UPDATE");
    Promise<SqlResult> waiter = startBlocked(otherClient, LOCK_PROJECT + "UPDATE");

    client.close();

    assertThat(format(awaitUnblocked(waiter))).isEqualTo("[[1]]");
  }

  @Test
  void waitThatClosesACycleOverThreeNodesIsItsOnlyVictim() {
    String update = "UPDATE projects SET counter = counter + 1 WHERE id = ";
    thirdClient.query("BEGIN; " + update + 3);
    otherClient.query("BEGIN; " + update + 2);
    client.query("BEGIN; " + update + 1);
    Promise<SqlResult> first = startBlocked(client, update + "2; COMMIT");
    Promise<SqlResult> second = startBlocked(otherClient, update + "3; COMMIT");
    Promise<SqlResult> third = startBlocked(thirdClient, update + "1; COMMIT");

    simulation.runFor(1_000);

    assertThat(Stream.of(first, second, third).map(result -> format(result.getValue())))
        .containsExactly("COMMIT", "COMMIT", "40P01");
  }

  @Test
  void autocommitStatementInACycleRunsAgainWithoutAnError() {
    client.query("BEGIN; UPDATE projects SET counter = 1 WHERE id = 2");
    Promise<SqlResult> statement =
        startBlocked(otherClient, "UPDATE projects SET counter = counter + 1");

    client.query("UPDATE projects SET counter = 1 WHERE id = 1; COMMIT");

    assertThat(format(awaitUnblocked(statement))).isEqualTo("UPDATE 3");
    assertThat(countRows("projects WHERE counter = 2")).isEqualTo(2);
  }
}
