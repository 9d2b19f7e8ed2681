package io.kindb.simulator.sql;

import static io.kindb.simulator.sql.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.sql.session.TransactionStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a statement that reports an error leaves behind. */
class FailedStatementTest extends TwoSessionTestBase {
  @Test
  void failedCommitEndsItsBlockAndAdvisoryLock() {
    client.executeQuery("BEGIN; SELECT pg_advisory_xact_lock(7)");
    simulation.getNetwork().isolate(cluster.getMachine(0));

    assertFails(SqlState.SERIALIZATION_FAILURE, () -> client.executeQuery("COMMIT"));

    assertThat(client.session.getTransactionStatus()).isEqualTo(TransactionStatus.IDLE);
    simulation.getNetwork().heal();
    other.executeQuery("SET lock_timeout = '10s'; SELECT pg_advisory_xact_lock(7)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"SET %s = 1000; COMMIT; BEGIN", "BEGIN; SET LOCAL %s = 1000; SAVEPOINT s"})
  void failedBlockRevertsItsSettingsAtOnce(String format) {
    String name = "idle_in_transaction_session_timeout";
    client.executeQuery(format.formatted(name) + "; SET LOCAL " + name + " = 0");

    assertFails(SqlState.DIVISION_BY_ZERO, () -> client.executeQuery("SELECT 1 / 0"));

    assertThat(client.session.getConnectionSettings().idleInTransactionTimeoutMillis())
        .isEqualTo(1_000);
  }

  @Test
  void failedBlockReleasesItsAdvisoryLock() {
    assertFails(
        SqlState.DIVISION_BY_ZERO,
        () -> client.executeQuery("BEGIN; SELECT pg_advisory_xact_lock(7); SELECT 1 / 0"));

    assertThat(other.queryValue("SELECT pg_try_advisory_xact_lock(7)")).isEqualTo("t");
  }

  @Test
  void writeWhoseResultHasNoTextCommitsNothing() {
    client.executeQuery("CREATE TABLE documents (body text)");
    // Each level doubles the quotes.
    String insert =
        "INSERT INTO documents VALUES (repeat('\"', 600000)) RETURNING "
            + "ROW(".repeat(6)
            + "body"
            + ")".repeat(6);

    assertFails(SqlState.PROGRAM_LIMIT_EXCEEDED, () -> client.executeQuery(insert));

    assertThat(other.queryValue("SELECT count(*) FROM documents")).isEqualTo("0");
  }

  @Test
  void timeoutDuringACommitDoesNotFailTheNextStatement() {
    client.executeQuery(
        """
        CREATE TABLE projects (id int PRIMARY KEY);
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE);
        INSERT INTO projects VALUES (1); INSERT INTO tasks VALUES (2, 1)""");
    other.executeQuery("BEGIN; SELECT * FROM tasks FOR UPDATE");
    client.executeQuery("SET statement_timeout = '1s'");

    client.executeQuery("BEGIN; DELETE FROM projects; COMMIT; RESET statement_timeout");

    assertThat(client.commandTags).containsExactly("BEGIN", "DELETE 1", "COMMIT", "RESET");
    assertThat(client.notices).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM t WHERE id = 1",
        "SELECT * FROM t WHERE id IN (1, 2, 3)",
        "SELECT count(*) FROM t",
        "SELECT current_schema()",
        "CREATE TABLE z (id int)",
        "BEGIN; CREATE TABLE z (id int)",
        "TABLE kindb.cascades",
        "TABLE kindb.sequences",
        "INSERT INTO t DEFAULT VALUES",
        "BEGIN; INSERT INTO t VALUES (1)",
        "BEGIN; DELETE FROM t WHERE id = 1"
      })
  void timeoutEndsTheWaitForALeader(String sql) {
    client.executeQuery("CREATE TABLE t (id serial PRIMARY KEY)");
    client.executeQuery("SET statement_timeout = '300ms'");
    cluster.killNode(1);
    cluster.killNode(2);
    long startMillis = simulation.getNowMillis();

    assertFails(SqlState.QUERY_CANCELED, () -> client.executeQuery(sql));

    assertThat(simulation.getNowMillis() - startMillis).isLessThan(1_000);
  }

  @Test
  void timeoutEndsTheConfirmationOfAdvisoryLocks() {
    client.executeQuery("SELECT pg_advisory_lock(7)");

    timeoutEndsTheWaitForALeader("SELECT 1");
  }

  @Test
  void setvalThatTimesOutHasNoLaterEffect() {
    client.executeQuery("CREATE SEQUENCE ids");

    assertTimesOut("SELECT setval('ids', 50)", PartitionRequest.AllocateSequenceValues.class);

    assertThat(client.queryValue("SELECT nextval('ids')")).isEqualTo("1");
  }

  @Test
  void advisoryLockRequestThatTimesOutKeepsNoLock() {
    assertTimesOut("SELECT pg_advisory_lock(7)", PartitionRequest.Prepare.class);

    assertThat(other.queryValue("SELECT pg_try_advisory_lock(7)")).isEqualTo("t");
  }

  /** Returns after the delayed requests have been handled. */
  private void assertTimesOut(String sql, Class<?> delayedRequestType) {
    client.executeQuery("SET statement_timeout = '300ms'");
    simulation.setCallDelay(
        request ->
            request instanceof PartitionRequest.Envelope envelope
                    && delayedRequestType.isInstance(envelope.request())
                ? 900
                : 0);
    long startMillis = simulation.getNowMillis();

    assertFails(SqlState.QUERY_CANCELED, () -> client.executeQuery(sql));

    assertThat(simulation.getNowMillis() - startMillis).isLessThan(500);
    simulation.setCallDelay(_ -> 0);
    simulation.runFor(3_000);
  }
}
