package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.TwoClientTestBase;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A COPY cannot run again, so neither a wait nor unrelated DDL may end its attempt. */
class CopyTriggerTest extends TwoClientTestBase {
  /** Commits a row with one of the copied codes. The statement that follows frees the code. */
  private static final String FREE_CODE = "INSERT INTO tasks VALUES (9, 20, 2); COMMIT; BEGIN; ";

  private static final List<String> TRIGGERS =
      List.of(
          "BEFORE INSERT ON tasks FOR EACH ROW EXECUTE FUNCTION audit_task()",
          "BEFORE INSERT ON tasks FOR EACH ROW EXECUTE FUNCTION count_tasks()",
          "AFTER INSERT ON tasks FOR EACH ROW EXECUTE FUNCTION audit_task()");

  private final RecordingClient copier =
      new RecordingClient(simulation, cluster.getSessionFactory(0));

  @BeforeEach
  void createTables() {
    cluster.waitUntilLatestVersionIsActive();
    client.query(
        """
        CREATE SCHEMA unused; CREATE TYPE mood AS ENUM ('low'); CREATE TYPE color AS ENUM ('red');
        CREATE TABLE projects (id int PRIMARY KEY); INSERT INTO projects VALUES (1), (2);
        CREATE TABLE tasks (id int PRIMARY KEY, code int UNIQUE, project_id int DEFAULT 1 REFERENCES projects ON DELETE CASCADE);
        CREATE TABLE audit (id serial PRIMARY KEY, task_id int);
        CREATE FUNCTION audit_task() RETURNS trigger LANGUAGE plpgsql AS $$
          DECLARE shade color;
          BEGIN INSERT INTO audit (task_id) VALUES (NEW.id); PERFORM pg_sleep(0.5); RETURN NEW; END $$;
        CREATE FUNCTION count_tasks() RETURNS trigger LANGUAGE plpgsql AS $$
          BEGIN INSERT INTO audit (task_id) VALUES (NEW.id); PERFORM FROM tasks WHERE id = 1 FOR SHARE; PERFORM pg_sleep(0.5); RETURN NEW; END $$""");
    client.query("CREATE ROLE reader");
  }

  static Stream<Arguments> listWaits() {
    return TRIGGERS.stream()
        .flatMap(
            trigger ->
                Stream.of(
                    Arguments.of(trigger, "INSERT INTO tasks VALUES (9, 20)", "ROLLBACK", "00000"),
                    Arguments.of(trigger, "INSERT INTO tasks VALUES (9, 20)", "COMMIT", "23505"),
                    Arguments.of(trigger, "INSERT INTO tasks VALUES (2, 90)", "ROLLBACK", "00000"),
                    Arguments.of(trigger, FREE_CODE + "DELETE FROM tasks", "COMMIT", "00000"),
                    Arguments.of(
                        trigger, FREE_CODE + "UPDATE tasks SET code = 90", "COMMIT", "00000"),
                    Arguments.of(
                        trigger,
                        FREE_CODE + "DELETE FROM projects WHERE id = 2; SELECT FROM tasks",
                        "COMMIT",
                        "00000"),
                    Arguments.of(trigger, FREE_CODE + "DELETE FROM tasks", "ROLLBACK", "23505"),
                    Arguments.of(
                        trigger,
                        "DELETE FROM projects; INSERT INTO projects VALUES (1)",
                        "COMMIT",
                        "00000"),
                    Arguments.of(trigger, "SELECT FROM projects FOR UPDATE", "COMMIT", "00000"),
                    Arguments.of(trigger, "DELETE FROM projects", "COMMIT", "23503"),
                    Arguments.of(
                        trigger,
                        "INSERT INTO tasks VALUES (9, 20)",
                        "ROLLBACK; CREATE SCHEMA app",
                        "00000")));
  }

  @ParameterizedTest
  @MethodSource("listWaits")
  void waitsForAnotherTransaction(String trigger, String write, String end, String expectedCode) {
    client.query("CREATE TRIGGER audit " + trigger);
    otherClient.query("BEGIN; " + write);
    Promise<Unit> copy = startCopy();
    simulation.runFor(3_000);
    otherClient.query(end);

    assertThat(awaitSqlState(copy).getCode()).isEqualTo(expectedCode);
    long rowCount = expectedCode.equals("00000") ? 3 : 0;
    assertThat(countRows("tasks WHERE id < 9")).isEqualTo(rowCount);
    assertThat(countRows("audit WHERE task_id < 9")).isEqualTo(rowCount);
  }

  static Stream<Arguments> listUnrelatedChanges() {
    return Stream.of(
            "CREATE SCHEMA app",
            "DROP SCHEMA unused",
            "CREATE TYPE size AS ENUM ('small')",
            "ALTER TYPE mood ADD VALUE 'high'",
            "DROP TYPE mood",
            "CREATE DOMAIN amount AS int",
            "CREATE DATABASE other",
            "CREATE ROLE writer",
            "GRANT SELECT ON tasks TO reader",
            "CREATE SEQUENCE numbers")
        .flatMap(ddl -> TRIGGERS.stream().map(trigger -> Arguments.of(trigger, ddl)));
  }

  @ParameterizedTest
  @MethodSource("listUnrelatedChanges")
  void outlastsUnrelatedDdl(String trigger, String ddl) {
    client.query("CREATE TRIGGER audit " + trigger);
    Promise<Unit> copy = startCopy();
    simulation.runFor(300);
    otherClient.query(ddl);

    assertThat(awaitSqlState(copy)).isEqualTo(SqlState.SUCCESSFUL_COMPLETION);
    assertThat(countRows("tasks JOIN audit ON task_id = tasks.id")).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ALTER TYPE color ADD VALUE 'blue'", "ALTER TABLE audit ADD note text"})
  void failsWithoutEffectAfterRelatedDdl(String ddl) {
    client.query(
        "CREATE TRIGGER audit BEFORE INSERT ON tasks FOR EACH ROW EXECUTE FUNCTION audit_task()");
    Promise<Unit> copy = startCopy();
    simulation.runFor(300);
    otherClient.query(ddl);

    assertThat(awaitSqlState(copy)).isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(countRows("audit")).isZero();
  }

  private Promise<Unit> startCopy() {
    copier.clearResults("1\t10\n2\t20\n3\t30\n");
    return copier.session.executeQuery("COPY tasks (id, code) FROM STDIN");
  }

  private SqlState awaitSqlState(Promise<Unit> copy) {
    return simulation.await(
        copy.handle(
            _ -> Promise.of(SqlState.SUCCESSFUL_COMPLETION),
            failure -> Promise.of(((SqlException) failure).getSqlState())));
  }
}
