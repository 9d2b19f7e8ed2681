package io.kindb.simulator.sql;

import static io.kindb.simulator.sql.SqlAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Role;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.runtime.Simulation;
import io.kindb.sql.session.SessionFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements on a node that has missed acknowledged DDL follow the new catalog. */
class StaleCatalogTest {
  private static final int STALE_NODE_INDEX = 2;

  private static final List<String> CHANGES =
      List.of(
          "REVOKE pg_write_all_data FROM app; REVOKE kindb FROM migrator",
          "DROP ROLE app; DROP ROLE migrator",
          """
      ALTER TABLE tasks RENAME TO old_tasks; CREATE TABLE tasks (id int PRIMARY KEY, zip int);
      ALTER SEQUENCE ids RENAME TO old_ids; CREATE SEQUENCE ids""",
          """
      CREATE SCHEMA tenant; CREATE TABLE tenant.tasks (id int PRIMARY KEY, zip int);
      CREATE SEQUENCE tenant.ids; CREATE SEQUENCE tenant.tickets START 500""",
          "ALTER TABLE tasks ALTER zip TYPE text");

  /** No statement reads what another one writes, so they can run concurrently. */
  private static final List<String> STATEMENTS =
      List.of(
          "SELECT id FROM tasks WHERE id = 1",
          "SELECT id FROM tasks WHERE id = 1 FOR UPDATE",
          "COPY (SELECT * FROM tasks WHERE id = 1) TO STDOUT",
          "UPDATE tasks SET zip = $1 WHERE id = 2",
          "DELETE FROM tasks WHERE id = 3",
          "INSERT INTO tasks VALUES (4, $1) ON CONFLICT (id) DO UPDATE SET zip = excluded.zip",
          "INSERT INTO tasks VALUES (10, $1)",
          "COPY tasks FROM STDIN",
          "INSERT INTO tasks SELECT 12 WHERE pg_try_advisory_xact_lock(12)",
          "INSERT INTO tasks VALUES (13) RETURNING pg_advisory_unlock(id)",
          "SELECT pg_try_advisory_lock(14)",
          "SELECT nextval('tickets')",
          "SELECT setval('ids', 7)",
          "EXPLAIN UPDATE tasks SET zip = zip + 1 WHERE id = 1",
          "DECLARE held CURSOR WITH HOLD FOR SELECT * FROM tasks WHERE id = 1; FETCH ALL FROM held",
          "BEGIN; INSERT INTO tasks VALUES (15, $1); SAVEPOINT inserted; COMMIT",
          "INSERT INTO tasks SELECT 16, zip FROM tasks WHERE id = 1");

  /** The statements of one group commute. */
  private static final List<List<String>> DDL_GROUPS =
      List.of(
          List.of(
              "CREATE INDEX by_zip ON tasks (zip)",
              "ALTER TABLE tasks ALTER zip SET DEFAULT '00501'",
              "CREATE TABLE public.notes (id int PRIMARY KEY REFERENCES tasks)",
              "ALTER SEQUENCE ids RENAME TO renamed_ids",
              "CREATE ROLE added",
              "GRANT pg_write_all_data TO other"),
          List.of("BEGIN; LOCK TABLE tasks; UPDATE tasks SET zip = $1; COMMIT"),
          List.of("TRUNCATE tasks", "DROP SEQUENCE ids"),
          List.of("DROP TABLE tasks"));

  /** The name of a statement that is prepared before the change. */
  private static final String EARLIER_NAME = "earlier";

  static Stream<Arguments> listCases() {
    return CHANGES.stream()
        .flatMap(
            change ->
                Stream.of(null, "", "named", EARLIER_NAME)
                    .map(statementName -> Arguments.of(change, statementName)));
  }

  /** {@code statementName} is null for the simple protocol. */
  @ParameterizedTest
  @MethodSource("listCases")
  void statementsHaveTheResultsOfACurrentNode(String change, String statementName) {
    compareWithCurrentNode("app", STATEMENTS, change, statementName);
  }

  @ParameterizedTest
  @FieldSource("CHANGES")
  void ddlHasTheResultsOfACurrentNode(String change) {
    for (List<String> statements : DDL_GROUPS) {
      compareWithCurrentNode("migrator", statements, change, null);
      compareWithCurrentNode("migrator", statements, change, "");
    }
  }

  private static void compareWithCurrentNode(
      String roleName, List<String> statements, String change, String statementName) {
    assertThat(
            new Fixture()
                .runStatements(roleName, statements, change, statementName, /* isStale= */ true))
        .containsExactlyElementsOf(
            new Fixture()
                .runStatements(roleName, statements, change, statementName, /* isStale= */ false));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, STALE_NODE_INDEX})
  void revokedRoleCannotTerminateASession(int senderNodeIndex) {
    var fixture = new Fixture();
    RecordingClient sender = fixture.connect(senderNodeIndex, "app");
    RecordingClient target = fixture.connect(STALE_NODE_INDEX, "other");
    fixture.applyChange("REVOKE pg_signal_backend FROM app", /* isStale= */ true);

    fixture.simulation.getNetwork().heal();
    String signal =
        "SELECT pg_terminate_backend(%d)".formatted(target.session.createCancelKey(0).processId());

    assertFails(SqlState.INSUFFICIENT_PRIVILEGE, () -> sender.executeQuery(signal));
    assertThat(target.disconnectReason).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE kindb.nodes",
        "TABLE kindb.partitions",
        "TABLE kindb.cascades",
        "TABLE kindb.schema_changes",
        "SELECT * FROM kindb.check",
        "SELECT pg_blocking_pids(pg_backend_pid())"
      })
  void revokedRoleCannotReadClusterState(String sql) {
    var fixture = new Fixture();
    RecordingClient reader = fixture.connect(STALE_NODE_INDEX, "other");
    fixture.applyChange("REVOKE pg_read_all_data FROM other", /* isStale= */ true);
    fixture.simulation.getNetwork().heal();

    assertFails(SqlState.INSUFFICIENT_PRIVILEGE, () -> reader.executeQuery(sql));
  }

  @Test
  void loginWaitsForAChangedPassword() {
    var fixture = new Fixture();
    SessionFactory factory = fixture.cluster.getSessionFactory(STALE_NODE_INDEX);
    Role oldRole = factory.findRole("app");
    fixture.applyChange("ALTER ROLE app PASSWORD 'changed'", /* isStale= */ true);

    assertFails(
        SqlState.CANNOT_CONNECT_NOW, () -> fixture.simulation.await(factory.prepareLogin("app")));
    fixture.simulation.await(factory.prepareLogin("kindb"));
    fixture.simulation.getNetwork().heal();
    fixture.simulation.await(factory.prepareLogin("app"));

    assertThat(factory.findRole("app")).isNotNull().isNotEqualTo(oldRole);
  }

  private static final class Fixture {
    final SimulatedCluster cluster = SimulatedCluster.start(1, 3, 4);
    final Simulation simulation = cluster.getSimulation();
    final RecordingClient admin = new RecordingClient(simulation, cluster.getSessionFactory(0));

    Fixture() {
      admin.executeQuery(
          """
          CREATE TABLE tasks (id int PRIMARY KEY, zip int); CREATE SEQUENCE ids; CREATE SEQUENCE tickets;
          CREATE ROLE app LOGIN; GRANT pg_read_all_data, pg_write_all_data, pg_signal_backend TO app;
          CREATE ROLE migrator LOGIN; GRANT kindb TO migrator;
          CREATE ROLE other LOGIN; GRANT pg_read_all_data TO other;
          INSERT INTO tasks SELECT generate_series(1, 4)""");
      simulation.runFor(1_000);
    }

    RecordingClient connect(int nodeIndex, String roleName) {
      return new RecordingClient(
          simulation,
          cluster.getSessionFactory(nodeIndex),
          cluster.getLatestSchema().getCatalog().findObject(Role.class, roleName).orElseThrow());
    }

    void applyChange(String change, boolean isStale) {
      if (isStale) {
        simulation.getNetwork().isolate(cluster.getMachine(STALE_NODE_INDEX));
        simulation.runFor(3_000);
      }
      admin.executeQuery(change);
      simulation.runFor(500);
      assertThat(
              cluster.findClusterView(STALE_NODE_INDEX).getSchemas().getLatestVersion()
                  < cluster.getLatestSchema().getVersion())
          .isEqualTo(isStale);
    }

    /** Returns the outcome of each statement, followed by all rows and sequence values. */
    List<String> runStatements(
        String roleName,
        List<String> statements,
        String change,
        String statementName,
        boolean isStale) {
      List<RecordingClient> clients =
          statements.stream().map(_ -> connect(STALE_NODE_INDEX, roleName)).toList();
      for (int index = 0; EARLIER_NAME.equals(statementName) && index < clients.size(); index++) {
        for (String part : splitStatements(statements.get(index))) {
          clients.get(index).prepare(EARLIER_NAME + part.hashCode(), part);
        }
      }
      applyChange(change, isStale);
      var outcomes = new ArrayList<Promise<String>>();
      for (String sql : statements) {
        RecordingClient client = clients.get(outcomes.size());
        outcomes.add(
            startStatement(client, statementName, sql)
                // SQLSTATE 40001 promises that the statement had no effect.
                .then(
                    outcome ->
                        outcome.equals("40001")
                            ? startStatement(client, statementName, sql)
                            : Promise.of(outcome))
                .map(outcome -> sql + ": " + outcome));
      }
      simulation.runFor(50);
      simulation.getNetwork().heal();
      var results = new ArrayList<>(simulation.await(Promise.all(outcomes)));
      for (List<String> table :
          admin.executeQuery(
              "SELECT table_schema || '.' || table_name FROM information_schema.tables WHERE table_name LIKE '%tasks' ORDER BY 1")) {
        results.add(
            table + ": " + admin.executeQuery("TABLE " + table.getFirst() + " ORDER BY id"));
      }
      results.add(
          admin
              .executeQuery("SELECT * FROM kindb.sequences ORDER BY schema_name, sequence_name")
              .toString());
      for (String query :
          List.of(
              "SELECT table_schema, table_name, column_default FROM information_schema.columns WHERE column_name = 'zip' ORDER BY 1, 2",
              "SELECT indexdef FROM pg_indexes WHERE indexname = 'by_zip'",
              "SELECT confrelid::regclass::text FROM pg_constraint WHERE contype = 'f'",
              "SELECT rolname, (SELECT count(*) FROM pg_auth_members WHERE member = r.oid) FROM pg_roles r ORDER BY 1")) {
        results.add(admin.executeQuery(query).toString());
      }
      results.add(admin.queryValue("SELECT pg_try_advisory_lock(14)"));
      return results;
    }

    /** Yields the SQLSTATE of a failure, or else the result. */
    private static Promise<String> startStatement(
        RecordingClient client, String statementName, String sql) {
      client.clearResults("11\t00501\n");
      Promise<Unit> completion = Promise.done();
      for (String part : splitStatements(sql)) {
        completion = completion.then(_ -> sendStatement(client, statementName, part));
      }
      return completion.handle(
          _ -> Promise.of(client.getOutcome().toString()),
          failure ->
              client
                  .session
                  .executeQuery("ROLLBACK")
                  .map(_ -> ((SqlException) failure).getSqlState().getCode()));
    }

    private static Promise<Unit> sendStatement(
        RecordingClient client, String statementName, String sql) {
      return switch (statementName) {
        case null -> client.session.executeQuery(sql.replace("$1", "'00501'"));
        case EARLIER_NAME -> client.startPreparedQuery(EARLIER_NAME + sql.hashCode(), "00501");
        default -> client.startExtendedQuery(statementName, sql, "00501");
      };
    }

    private static List<String> splitStatements(String sql) {
      return List.of(sql.split("; ", -1));
    }
  }
}
