package io.kindb.simulator.sql;

import static io.kindb.simulator.sql.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.runtime.Simulation;
import io.kindb.sql.session.ResultColumn;
import io.kindb.sql.session.Session;
import io.kindb.sql.session.StatementDescription;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The parts of a session that scripts cannot reach: portals, pipelines, pacing and cancellation.
 */
class SessionTest {
  private static final String LONG_QUERY = "SELECT n FROM generate_series(1, 100000) n";

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, 4);
  private final Simulation simulation = cluster.getSimulation();
  private final RecordingClient client =
      new RecordingClient(simulation, cluster.getSessionFactory(0));
  private final RecordingClient other =
      new RecordingClient(simulation, cluster.getSessionFactory(1));
  private final Session session = client.session;

  @BeforeEach
  void createTable() {
    client.executeQuery("CREATE TABLE t (id bigint PRIMARY KEY, note varchar(3))");
    client.clearResults("");
  }

  @Test
  void infersParameterTypesAndNamesColumns() {
    client.prepare(
        "s", "SELECT id, note::text, count(*) OVER (), $3 FROM t WHERE id = $1 LIMIT $2");
    StatementDescription description = session.describeStatement("s");
    assertThat(description.parameterTypeOids()).containsExactly(20, 20, 25);
    assertThat(description.columns())
        .extracting(ResultColumn::name)
        .containsExactly("id", "note", "count", "?column?");
  }

  @Test
  void statementsBeforeOneSyncAreAtomic() {
    client.prepare("s", "INSERT INTO t VALUES ($1)");
    client.executePrepared("s", false, 1L);
    assertThat(other.executeQuery("SELECT id FROM t")).isEmpty();
    assertFails(SqlState.UNIQUE_VIOLATION, () -> client.executePrepared("s", true, 1L));
    client.executePrepared("s", false, 2L);
    client.executePrepared("s", true, 3L);
    assertThat(other.executeQuery("SELECT id FROM t ORDER BY id"))
        .containsExactly(List.of("2"), List.of("3"));
  }

  @Test
  void preparedStatementFollowsSchemaChanges() {
    client.prepare("insert", "INSERT INTO t (id) VALUES ($1)");
    client.prepare("all", "SELECT * FROM t");
    other.executeQuery("ALTER TABLE t ADD COLUMN rank integer DEFAULT 7 CHECK (id > 0)");
    assertFails(SqlState.CHECK_VIOLATION, () -> client.executePrepared("insert", true, 0L));
    client.executePrepared("insert", true, 1L);
    assertFails(SqlState.FEATURE_NOT_SUPPORTED, () -> client.executePrepared("all", true));
    assertThat(client.executeQuery("SELECT rank FROM t")).containsExactly(List.of("7"));
  }

  @Test
  void suspendedPortalResumesAndIgnoresLaterWrites() {
    client.executeQuery("INSERT INTO t SELECT generate_series(1, 6000)");
    client.executeQuery("BEGIN");
    client.prepare("", "SELECT id FROM t ORDER BY id");
    session.bind("cursor", "", new Object[0], new short[0]);
    assertThat(simulation.await(session.execute("cursor", 10, true))).isTrue();
    simulation.await(session.sync());
    client.executeQuery("DELETE FROM t WHERE id = 6000");
    assertThat(simulation.await(session.execute("cursor", 0, true))).isFalse();
    assertThat(client.rows).hasSize(5990).startsWith(List.of("11")).endsWith(List.of("6000"));
    assertThat(client.commandTags).endsWith("SELECT 5990");
  }

  @Test
  void portalEndsWithItsTransaction() {
    client.prepare("", LONG_QUERY);
    session.bind("cursor", "", new Object[0], new short[0]);
    assertThat(simulation.await(session.execute("cursor", 1, true))).isTrue();
    simulation.await(session.sync());
    assertFails(
        SqlState.INVALID_CURSOR_NAME, () -> simulation.await(session.execute("cursor", 1, true)));
  }

  @Test
  void rollbackToSavepointClosesOnlyLaterPortals() {
    client.executeQuery("INSERT INTO t SELECT generate_series(1, 6000)");
    client.executeQuery("BEGIN");
    client.prepare("s", "SELECT id FROM t ORDER BY id");
    session.bind("earlier", "s", new Object[0], new short[0]);
    assertThat(simulation.await(session.execute("earlier", 10, true))).isTrue();
    client.executeQuery("SAVEPOINT a; UPDATE t SET note = 'x' WHERE id = 6000");
    session.bind("later", "s", new Object[0], new short[0]);
    assertThat(simulation.await(session.execute("later", 10, true))).isTrue();

    client.executeQuery("ROLLBACK TO a");

    assertThat(simulation.await(session.execute("earlier", 0, true))).isFalse();
    assertThat(client.commandTags).endsWith("SELECT 5990");
    assertFails(
        SqlState.INVALID_CURSOR_NAME, () -> simulation.await(session.execute("later", 0, true)));
  }

  @Test
  void slowClientPausesLongResult() {
    client.writable = new Promise<>();
    Promise<Unit> query = session.executeQuery(LONG_QUERY);
    simulation.runFor(1000);
    assertThat(client.rows).hasSizeBetween(1, 10_000);
    client.writable.complete(Unit.VALUE);
    simulation.await(query);
    assertThat(client.rows).hasSize(100_000);
  }

  @Test
  void longComputationYieldsAndCanBeCancelled() {
    Promise<Unit> query =
        session.executeQuery("SELECT count(*) FROM generate_series(1, 1000000000000)");
    assertThat(query.isDone()).isFalse();
    session.cancel();
    assertFails(SqlState.QUERY_CANCELED, () -> simulation.await(query));
    assertThat(client.executeQuery("SELECT 1")).containsExactly(List.of("1"));
  }

  @Test
  void statementTimeoutEndsStalledCopy() {
    client.executeQuery("SET statement_timeout = '2s'");
    client.copyEnd = new Promise<>();
    client.clearResults("1\ta\n2\tb\n");
    assertFails(
        SqlState.QUERY_CANCELED, () -> simulation.await(session.executeQuery("COPY t FROM STDIN")));
    assertThat(other.executeQuery("SELECT id FROM t")).isEmpty();
  }

  @Test
  void copyErrorNamesFirstBadLineAndColumn() {
    assertCopyFails("1\ta\n2\tlong\n", "line 2, column note: \"long\"");
    assertCopyFails("1\ta\n\\N\tb\nx\tc\n", "line 2: \"\\N\tb\"");
  }

  private void assertCopyFails(String data, String context) {
    client.clearResults(data);
    assertThatThrownBy(() -> simulation.await(session.executeQuery("COPY t FROM STDIN")))
        .isInstanceOfSatisfying(
            SqlException.class,
            error ->
                assertThat(error.getFields())
                    .containsEntry(SqlException.Field.CONTEXT, "COPY t, " + context));
  }

  @Test
  void sortWithoutDiskSpaceFailsAndReleasesItsMemory() {
    cluster.getMachine(0).setDiskCapacityBytes(4L << 30);
    String sort = "SELECT repeat('x', 100000) || n FROM generate_series(1, 100000) n ORDER BY 1";
    for (int attempt = 0; attempt < 3; attempt++) {
      assertFails(SqlState.PROGRAM_LIMIT_EXCEEDED, () -> client.executeQuery(sort));
    }
  }

  @Test
  void largeComputedValuesStreamOrAreRefused() {
    String values = "repeat('x', 100000 + n)";
    assertThat(
            client.executeQuery(
                "SELECT count(v) FROM (SELECT "
                    + values
                    + " AS v FROM generate_series(1, 300) n) s"))
        .containsExactly(List.of("300"));
    assertFails(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        () -> client.executeQuery("SELECT max(" + values + ") FROM generate_series(1, 300) n"));
  }

  @Test
  void closingRollsBack() {
    client.executeQuery("BEGIN; INSERT INTO t VALUES (1)");
    session.close();
    assertThat(other.executeQuery("INSERT INTO t VALUES (1) RETURNING id")).hasSize(1);
  }

  @Test
  void reportsSettingChangesAndTheirRollback() {
    client.executeQuery("BEGIN; SET application_name = 'app'");
    assertThat(client.parameters).containsEntry("application_name", "app");
    client.executeQuery("ROLLBACK; ROLLBACK");
    assertThat(client.parameters).containsEntry("application_name", "");
    assertThat(client.notices)
        .extracting(SqlException::getSqlState)
        .containsExactly(SqlState.NO_ACTIVE_SQL_TRANSACTION);
  }
}
