package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.cluster.TwoClientTestBase;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The snapshots, settings, catalogs and retries of the statements of functions and triggers. */
class NestedStatementTest extends TwoClientTestBase {
  @BeforeEach
  void createTables() {
    cluster.waitUntilLatestVersionIsActive();
    client.query(
        """
        CREATE TABLE tasks (id int PRIMARY KEY, value int);
        CREATE TABLE audit (id serial PRIMARY KEY, task_id int);
        INSERT INTO tasks VALUES (1, 0), (2, 0)""");
  }

  @ParameterizedTest
  @CsvSource({
    "VOLATILE, SELECT 1, 5",
    "VOLATILE, BEGIN; INSERT INTO audit DEFAULT VALUES, 5",
    "VOLATILE, BEGIN ISOLATION LEVEL REPEATABLE READ, 0",
    "STABLE, SELECT 1, 0"
  })
  void volatileFunctionSeesNewCommits(String volatility, String preparation, long difference) {
    client.query(
        """
        CREATE FUNCTION measure() RETURNS bigint %s LANGUAGE plpgsql AS $$
        DECLARE total bigint := (SELECT sum(value) FROM tasks);
        BEGIN PERFORM pg_sleep(1); RETURN (SELECT sum(value) FROM tasks) - total; END $$"""
            .formatted(volatility));
    client.query(preparation);
    Promise<SqlResult> call = client.execute("SELECT measure()");
    simulation.runFor(500);
    otherClient.query("UPDATE tasks SET value = 5 WHERE id = 1");

    assertThat(simulation.await(call).requireSuccess().rows()).containsExactly(List.of(difference));
  }

  @Test
  void closingACursorKeepsTheWritesThatFollowedItsFunctions() {
    client.query(
        "CREATE FUNCTION read_value() RETURNS text LANGUAGE sql AS $$ SELECT repeat('x', 100000) FROM tasks WHERE id = 1 $$");
    client.query("BEGIN; DECLARE c CURSOR FOR SELECT read_value() FROM generate_series(1, 50)");
    client.query("FETCH 1 FROM c; INSERT INTO tasks VALUES (3, 0); FETCH 10 FROM c");
    client.query("CLOSE c; COMMIT");

    assertThat(countRows("tasks")).isEqualTo(3);
  }

  @Test
  void functionsOfAHeldCursorKeepTheSettingsOfItsDeclaration() {
    client.query(
        "CREATE FUNCTION read_tenant() RETURNS text STABLE LANGUAGE sql AS $$ SELECT current_setting('app.tenant') $$");
    client.query("SET app.tenant = 1");
    client.query(
        "DECLARE c CURSOR WITH HOLD FOR SELECT read_tenant(), repeat('x', 1000 + g) FROM generate_series(1, 2000) g");
    client.query("SET app.tenant = 2");

    assertThat(client.query("FETCH ALL FROM c"))
        .hasSize(2000)
        .allMatch(row -> "1".equals(row.getFirst()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"BEFORE", "AFTER"})
  void unrelatedSchemaChangesDoNotRepeatAStatement(String timing) {
    client.query(
        """
        CREATE FUNCTION audit_task() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN INSERT INTO audit (task_id) VALUES (NEW.id); PERFORM pg_sleep(1); RETURN NEW; END';
        CREATE TRIGGER audit %s INSERT ON tasks FOR EACH ROW EXECUTE FUNCTION audit_task()"""
            .formatted(timing));
    Promise<SqlResult> insert = client.execute("INSERT INTO tasks SELECT generate_series(3, 7)");
    for (String change :
        List.of(
            "CREATE TABLE notes (id serial PRIMARY KEY)",
            "CREATE VIEW note_ids AS SELECT id FROM notes",
            "CREATE FUNCTION get_one() RETURNS int LANGUAGE sql AS 'SELECT 1'",
            "ALTER TABLE notes ADD body text")) {
      simulation.runFor(700);
      otherClient.query(change);
    }
    assertThat(insert.isDone()).isFalse();
    simulation.await(insert).requireSuccess();

    assertThat(client.query("SELECT count(*), max(id) FROM audit"))
        .containsExactly(List.of(5L, 5L));
  }

  @Test
  void unrelatedSchemaChangeDoesNotRepeatAFunctionWithoutTables() {
    client.query("CREATE FUNCTION pause() RETURNS void LANGUAGE sql AS 'SELECT pg_sleep(2)'");
    Promise<SqlResult> call = client.execute("SELECT pause()");
    simulation.runFor(500);
    otherClient.query("CREATE TABLE notes (id int PRIMARY KEY)");
    simulation.runFor(2_000);

    assertThat(call.isDone()).isTrue();
    call.getValue().requireSuccess();
  }

  @Test
  void copyWhoseDefaultReadsOutlastsAnUnrelatedSchemaChange() {
    client.query(
        """
  CREATE FUNCTION read_value() RETURNS int STABLE LANGUAGE sql AS 'SELECT pg_sleep(2); SELECT value FROM tasks WHERE id = 1';
  ALTER TABLE audit ALTER task_id SET DEFAULT read_value()""");
    var copier = new RecordingClient(simulation, cluster.getSessionFactory(0));
    copier.clearResults("1\n2\n");
    Promise<Unit> copy = copier.session.executeQuery("COPY audit (id) FROM STDIN");
    simulation.runFor(500);
    otherClient.query("CREATE TABLE notes (id int PRIMARY KEY)");
    simulation.await(copy);

    assertThat(countRows("audit WHERE task_id = 0")).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({
    "CREATE TABLE notes (id int PRIMARY KEY), SUCCESSFUL_COMPLETION",
    "ALTER TABLE tasks ALTER value SET DEFAULT 1, SERIALIZATION_FAILURE"
  })
  void waitingDeleteInAFunctionKeepsItsTargets(String change, SqlState expectedState) {
    client.query("CREATE FUNCTION purge() RETURNS void LANGUAGE sql AS 'DELETE FROM tasks'");
    SimulatedConnection holder = cluster.connect(2);
    holder.query("BEGIN; SELECT FROM tasks WHERE id = 1 FOR UPDATE");
    Promise<SqlResult> call = client.execute("SELECT purge()");
    simulation.runFor(2_000);
    otherClient.query("INSERT INTO tasks VALUES (3, 0)");
    otherClient.query(change);
    holder.query("COMMIT");

    assertThat(simulation.await(call).getSqlState()).isEqualTo(expectedState);
    assertThat(countRows("tasks WHERE id = 3")).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET lock_timeout = 200 AS 'BEGIN UPDATE tasks SET value = 1; END'",
        "AS 'BEGIN SET LOCAL lock_timeout = 200; UPDATE tasks SET value = 1; END'"
      })
  void functionHasItsOwnLockTimeout(String definition) {
    client.query("CREATE FUNCTION change() RETURNS void LANGUAGE plpgsql " + definition);
    otherClient.query("BEGIN; UPDATE tasks SET value = 2");
    Promise<SqlResult> call = client.execute("SELECT change()");
    simulation.runFor(2_000);
    otherClient.query("ROLLBACK");

    assertThat(simulation.await(call).getSqlState()).isEqualTo(SqlState.LOCK_NOT_AVAILABLE);
  }

  @Test
  void autocommitStatementRunsAgainAfterADeadlock() {
    client.query(
        """
        CREATE FUNCTION raise_values() RETURNS void LANGUAGE sql AS
          'UPDATE tasks SET value = value + 1 WHERE id = 1; UPDATE tasks SET value = value + 1 WHERE id = 2'""");
    otherClient.query("BEGIN; UPDATE tasks SET value = value + 10 WHERE id = 2");
    Promise<SqlResult> call = client.execute("SELECT raise_values()");
    simulation.runFor(200);
    otherClient.query("UPDATE tasks SET value = value + 10 WHERE id = 1; COMMIT");
    simulation.await(call).requireSuccess();

    assertThat(countRows("tasks WHERE value = 11")).isEqualTo(2);
  }

  @Test
  void anonymousBlockOnAStaleNodeDeclaresTheCurrentTypes() {
    SimulatedConnection staleClient = cluster.connect(2);
    simulation.getNetwork().isolate(cluster.getMachine(2));
    simulation.runFor(3_000);
    client.query("ALTER TABLE tasks ALTER value TYPE numeric(10, 2)");
    Promise<SqlResult> block =
        staleClient.execute(
            "DO 'DECLARE price tasks.value%TYPE := 9.99; BEGIN UPDATE tasks SET value = price; END'");
    simulation.runFor(100);
    simulation.getNetwork().heal();
    simulation.await(block).requireSuccess();

    assertThat(countRows("tasks WHERE value = 9.99")).isEqualTo(2);
  }
}
