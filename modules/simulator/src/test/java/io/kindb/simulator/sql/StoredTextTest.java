package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.testing.PostgresServer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Crosses each kind of stored expression with each change of what it can name. KinDB either refuses
 * a change with 0A000, or the expression then behaves as in PostgreSQL.
 */
class StoredTextTest {
  /** The last statement of {@code probe} shows the behavior of the expression. */
  record Kind(String definition, String probe) {}

  @RegisterExtension static final PostgresServer POSTGRES = new PostgresServer();

  private static final String SETUP =
      """
      SET TimeZone = 'Asia/Tokyo';
      CREATE TYPE state AS ENUM ('open', 'done');
      CREATE TABLE marker (id int PRIMARY KEY);
      CREATE TABLE tasks (id int PRIMARY KEY, spare int, state state, due timestamptz);
      CREATE TABLE audit (value text);
      CREATE FUNCTION get_limit() RETURNS int LANGUAGE sql AS 'SELECT 4';
      CREATE FUNCTION format_state(state, timestamptz) RETURNS text LANGUAGE sql
        AS 'SELECT $1::text || extract(epoch FROM $2)';
      CREATE FUNCTION list_tasks() RETURNS SETOF tasks LANGUAGE sql AS 'SELECT * FROM tasks';
      CREATE FUNCTION audit_task() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO audit VALUES (NEW.id); RETURN NULL; END';
      CREATE SCHEMA other;
      CREATE FUNCTION other.get_limit() RETURNS int LANGUAGE sql AS 'SELECT 5';
      INSERT INTO tasks VALUES (1, 7, 'open', '2020-01-01 00:00'), (2, 8, 'done', '2020-01-01 05:00')""";

  private static final String WRITE = "UPDATE tasks SET id = id; SELECT * FROM audit";
  private static final String INSERT = "INSERT INTO probes (id) VALUES (1) RETURNING value";

  private static final List<Kind> KINDS =
      List.of(
          createTrigger("NEW.state = 'done'"),
          createTrigger("(NEW).state = ANY ('{done}'::state[])"),
          createTrigger("NEW.due > '2020-01-01 02:00'"),
          createTrigger("'marker'::regclass::text = 'marker'"),
          createParameter("state DEFAULT 'done'"),
          createParameter("text DEFAULT 'done'::state::text"),
          createParameter("timestamptz DEFAULT '2020-01-01 02:00'"),
          createParameter("text DEFAULT 'marker'::regclass::text"),
          createColumn("state DEFAULT 'done'"),
          createColumn("int DEFAULT get_limit()"),
          new Kind(
              "CREATE FUNCTION get_task() RETURNS tasks LANGUAGE sql AS 'SELECT * FROM tasks WHERE id = 1';"
                  + "CREATE TABLE probes (id int, value text DEFAULT (get_task()).state)",
              INSERT),
          createColumn("text DEFAULT format_state('done', '2020-01-01 02:00')"),
          createColumn("text DEFAULT 'marker'::regclass::text"),
          new Kind(
              "CREATE DOMAIN seats AS int DEFAULT get_limit(); CREATE TABLE probes (id int, value seats)",
              INSERT),
          new Kind(
              "ALTER TABLE tasks ADD CHECK (state <> 'done' OR id = 2)",
              "UPDATE tasks SET id = id + 2 WHERE id = 1"),
          new Kind(
              "ALTER TABLE tasks ADD is_done boolean GENERATED ALWAYS AS (state = 'done') STORED",
              "UPDATE tasks SET id = id RETURNING id, is_done"),
          new Kind(
              "CREATE UNIQUE INDEX ON tasks ((id % 2)) WHERE state = 'done'",
              "UPDATE tasks SET id = 4 WHERE id = 1"),
          createView("SELECT id, due > '2020-01-01 02:00' FROM tasks WHERE state = 'done'"),
          createView("SELECT id, state::text, get_limit() FROM list_tasks()"),
          createView(
              "SELECT t.id, t.state::text, ordinality FROM list_tasks() WITH ORDINALITY t WHERE id = 0"),
          createView("SELECT a, c::text FROM list_tasks() t (a, b, c)"),
          createView("SELECT (list_tasks()).spare"));

  private static final List<List<String>> CHANGES =
      List.of(
          List.of("SET TimeZone = 'UTC'"),
          List.of("SET search_path = other, public", "CREATE TABLE other.marker (id int)"),
          List.of(
              "ALTER TYPE state RENAME VALUE 'done' TO 'closed'",
              "ALTER TYPE state RENAME VALUE 'open' TO 'done'"),
          List.of("ALTER TYPE state RENAME TO phase", "CREATE TYPE state AS ENUM ('done')"),
          List.of("DROP TYPE state"),
          List.of("DROP TYPE state CASCADE"),
          List.of("ALTER TABLE marker RENAME TO flag", "CREATE TABLE marker (id int)"),
          List.of("DROP TABLE marker"),
          List.of("DROP TABLE marker CASCADE"),
          List.of(
              "ALTER TABLE tasks RENAME state TO phase", "ALTER TABLE tasks RENAME spare TO state"),
          List.of("ALTER TABLE tasks DROP spare", "ALTER TABLE tasks ADD salary int DEFAULT 9"),
          List.of("ALTER TABLE tasks DROP state CASCADE"),
          List.of("ALTER TABLE tasks ALTER spare TYPE text"),
          List.of(
              "ALTER FUNCTION get_limit RENAME TO get_old_limit",
              "CREATE FUNCTION get_limit() RETURNS int LANGUAGE sql AS 'SELECT 1000'"),
          List.of("DROP FUNCTION public.get_limit"),
          List.of("DROP FUNCTION public.get_limit CASCADE"),
          List.of("DROP FUNCTION other.get_limit CASCADE"));

  static Stream<Kind> streamKinds() {
    return KINDS.stream();
  }

  @ParameterizedTest
  @MethodSource("streamKinds")
  void expressionFollowsEachChangeOrRefusesIt(Kind kind) throws SQLException {
    for (List<String> change : CHANGES) {
      var target =
          new SimulatedTarget(SimulatedCluster.start(1, 1, 1), SimulatedTarget.Protocol.SIMPLE);
      try (var postgres = new PostgresTarget(POSTGRES.getJdbcUrl())) {
        for (String sql : List.of(SETUP, kind.definition)) {
          assertThat(List.of(runStatement(target, sql), runStatement(postgres, sql)))
              .allMatch(outcome -> outcome.startsWith("statement ok"));
        }
        var statements = new ArrayList<>(change);
        statements.addAll(List.of(kind.probe.split("; ")));
        for (String sql : statements) {
          String actual = runStatement(target, sql);
          if (!change.contains(sql) || !actual.startsWith("statement error 0A000")) {
            assertThat(actual).as("change=%s", change).isEqualTo(runStatement(postgres, sql));
          }
        }
      }
    }
  }

  private static String runStatement(ScriptTarget target, String sql) {
    return SqlScript.runScript(RandomScript.formatScript(List.of(sql)), target);
  }

  private static Kind createTrigger(String condition) {
    return new Kind(
        "CREATE TRIGGER log AFTER UPDATE ON tasks FOR EACH ROW WHEN (%s) EXECUTE FUNCTION audit_task()"
            .formatted(condition),
        WRITE);
  }

  private static Kind createParameter(String declaration) {
    return new Kind(
        "CREATE FUNCTION probe(value %s) RETURNS text LANGUAGE sql AS 'SELECT $1::text'"
            .formatted(declaration),
        "SELECT probe()");
  }

  private static Kind createColumn(String declaration) {
    return new Kind("CREATE TABLE probes (id int, value %s)".formatted(declaration), INSERT);
  }

  private static Kind createView(String query) {
    return new Kind("CREATE VIEW probes AS " + query, "SELECT * FROM probes");
  }
}
