package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Roles, through the protocol, on real nodes. Changes are made through another node. */
@Timeout(300)
class RoleTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws SQLException {
    cluster = new TestCluster(directory);
    cluster.start();
    cluster.execute(
        """
        CREATE TABLE tasks (id serial PRIMARY KEY, title text);
        INSERT INTO tasks (title) VALUES ('first');
        CREATE USER analyst PASSWORD 'reads' IN ROLE pg_read_all_data;
        CREATE ROLE app WITH LOGIN ENCRYPTED PASSWORD 'wrîtes';
        GRANT pg_read_all_data, pg_write_all_data TO app""");
  }

  @AfterAll
  static void stopCluster() {
    cluster.stop();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO tasks VALUES (9)",
        "UPDATE tasks SET title = 'x' WHERE id = 1",
        "DELETE FROM tasks WHERE id = 1",
        "SELECT * FROM tasks FOR UPDATE",
        "SELECT nextval('tasks_id_seq')",
        "SELECT setval('tasks_id_seq', 1)",
        "EXPLAIN ANALYZE DELETE FROM tasks",
        "EXPLAIN DELETE FROM tasks",
        "EXPLAIN SELECT * FROM tasks FOR UPDATE",
        "TRUNCATE tasks",
        "DROP TABLE tasks",
        "CREATE TABLE other (id int)",
        "BEGIN READ WRITE; LOCK TABLE tasks",
        "SET default_transaction_read_only = off; DELETE FROM tasks",
        "SET ROLE kindb",
        "SET SESSION AUTHORIZATION kindb",
        "ALTER ROLE analyst SUPERUSER",
        "ALTER ROLE app PASSWORD 'known'",
        "GRANT pg_write_all_data TO analyst",
        "CREATE USER accomplice SUPERUSER",
        "DROP ROLE app"
      })
  void readOnlyRoleCannotWriteOrLiftItsRestriction(String sql) throws SQLException {
    try (Connection analyst = connect("analyst", "reads")) {
      assertFails("42501", () -> execute(analyst, sql));
    }
    try (Connection analyst = connect("analyst", "reads")) {
      assertThat(queryText(analyst, "SELECT title FROM tasks WHERE id = 1")).isEqualTo("first");
    }
  }

  @Test
  void grantsAllowExactlyTheirStatements() throws SQLException {
    cluster.execute(
        """
        CREATE SCHEMA hr;
        CREATE TABLE hr.people (id serial PRIMARY KEY, salary int);
        CREATE TABLE hr.notes (id serial PRIMARY KEY, body text);
        CREATE TABLE hr.inbox (id serial PRIMARY KEY, secret text DEFAULT 'hidden', body text NOT NULL);
        CREATE VIEW hr.headcount AS SELECT count(*) FROM hr.people;
        CREATE FUNCTION hr.top_salary() RETURNS int LANGUAGE sql STABLE AS 'SELECT max(salary) FROM hr.people';
        INSERT INTO hr.people (salary) VALUES (7);
        CREATE USER clerk PASSWORD 'p';
        GRANT USAGE ON SCHEMA hr TO clerk;
        GRANT SELECT ON hr.headcount TO clerk;
        GRANT ALL ON TABLE hr.notes TO clerk;
        GRANT INSERT ON hr.inbox TO clerk""");
    try (Connection clerk = connect("clerk", "p")) {
      execute(
          clerk,
          "INSERT INTO hr.notes (body) SELECT count FROM hr.headcount; UPDATE hr.notes SET body = body || '!'");
      execute(clerk, "INSERT INTO hr.inbox (body) VALUES ('x')");
      assertThat(queryText(clerk, "SELECT body FROM hr.notes FOR UPDATE")).isEqualTo("1!");
      for (String sql :
          List.of(
              "TABLE hr.people",
              "TABLE hr.inbox",
              "SELECT hr.top_salary()",
              "EXPLAIN TABLE hr.people",
              "ANALYZE",
              "SELECT * FROM kindb.check",
              "SELECT * FROM hr.headcount, hr.people",
              "UPDATE hr.notes SET body = (SELECT salary FROM hr.people)",
              "INSERT INTO hr.inbox (body) VALUES ('x') RETURNING secret",
              "WITH gone AS (DELETE FROM hr.people) SELECT 1",
              "DELETE FROM hr.inbox",
              "SELECT nextval('hr.people_id_seq')",
              "SELECT setval('hr.notes_id_seq', 1)",
              "TRUNCATE hr.notes",
              "GRANT SELECT ON hr.people TO clerk")) {
        assertFails("42501", () -> execute(clerk, sql));
      }
      assertThatThrownBy(() -> execute(clerk, "INSERT INTO hr.inbox (body) VALUES (NULL)"))
          .hasMessageContaining("not-null")
          .hasMessageNotContaining("hidden");

      cluster.execute(
          """
          ALTER TABLE hr.notes RENAME TO memos; ALTER TABLE hr.people RENAME TO notes; ALTER TABLE hr.memos ALTER id TYPE bigint;
          DROP TABLE hr.inbox; CREATE TABLE hr.inbox (body text); REVOKE DELETE ON ALL TABLES IN SCHEMA hr FROM clerk""");
      assertThat(queryText(clerk, "SELECT body FROM hr.memos")).isEqualTo("1!");
      for (String sql :
          List.of("TABLE hr.notes", "INSERT INTO hr.inbox VALUES ('x')", "DELETE FROM hr.memos")) {
        assertFails("42501", () -> execute(clerk, sql));
      }
      assertThat(
              queryText(
                  clerk,
                  "SELECT string_agg(table_name || ' ' || privilege_type, ', ' ORDER BY table_name, privilege_type) FROM information_schema.table_privileges"))
          .isEqualTo("headcount SELECT, memos INSERT, memos SELECT, memos UPDATE");
    }
    cluster.execute("DROP SCHEMA hr CASCADE");
  }

  @Test
  void settingsOfARoleAreTheDefaultsOfItsNextSessions() throws SQLException {
    cluster.execute(
        """
        CREATE USER reporter PASSWORD 'p' IN ROLE pg_read_all_data;
        ALTER ROLE reporter SET statement_timeout = '7s';
        ALTER USER reporter SET search_path TO "Reports", public""");
    assertFails(
        "22023", () -> cluster.execute("ALTER ROLE reporter SET statement_timeout = 'soon'"));
    assertFails("42704", () -> cluster.execute("ALTER ROLE reporter SET missing = 1"));
    try (Connection session = connect("reporter", "p")) {
      execute(session, "SET statement_timeout = 0; RESET ALL");
      assertThat(queryText(session, "SHOW statement_timeout")).isEqualTo("7s");
      assertThat(queryText(session, "SHOW search_path")).isEqualTo("\"Reports\", public");
      assertFails("42501", () -> execute(session, "ALTER ROLE app SET lock_timeout = 1"));
      execute(session, "ALTER ROLE CURRENT_USER RESET search_path");
      assertThat(
              queryText(session, "SELECT rolconfig::text FROM pg_roles WHERE rolname = 'reporter'"))
          .isEqualTo("{statement_timeout=7s}");
    }
    cluster.execute("ALTER ROLE reporter RESET ALL");
    try (Connection session = connect("reporter", "p")) {
      assertThat(queryText(session, "SHOW statement_timeout")).isEqualTo("0");
    }
    cluster.execute("DROP ROLE reporter");
  }

  @Test
  void connectionLimitHoldsForConcurrentLoginsOnAllNodes() throws Exception {
    cluster.execute("CREATE USER pooled PASSWORD 'p' CONNECTION LIMIT 4 IN ROLE pg_read_all_data");
    List<Callable<Connection>> logins =
        IntStream.range(0, 12)
            .<Callable<Connection>>mapToObj(
                index ->
                    () ->
                        DriverManager.getConnection(
                            "jdbc:postgresql://" + cluster.getAddress(index % 3) + "/kindb",
                            "pooled",
                            "p"))
            .toList();
    var connections = new ArrayList<Connection>();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Connection> login : executor.invokeAll(logins)) {
        if (login.state() == Future.State.SUCCESS) {
          connections.add(login.resultNow());
        } else {
          assertThat(login.exceptionNow()).hasFieldOrPropertyWithValue("SQLState", "53300");
        }
      }
    }
    assertThat(connections).hasSize(4);
    assertFails(
        "42501", () -> execute(connections.getFirst(), "ALTER ROLE pooled CONNECTION LIMIT -1"));
    for (Connection connection : connections) {
      connection.close();
    }
    TestCluster.waitUntil(
        () ->
            cluster
                .queryNumbers(0, "SELECT pid FROM pg_stat_activity WHERE usename = 'pooled'")
                .isEmpty());
    connect("pooled", "p").close();
    cluster.execute("DROP ROLE pooled");
  }

  @Test
  void monitorSeesNoValueInAnyView() throws SQLException {
    cluster.execute("CREATE USER monitor PASSWORD 'p' IN ROLE pg_monitor");
    assertFails(
        "23514", () -> cluster.execute("ALTER TABLE tasks ADD CHECK (title = 'confidential')"));
    try (Connection app = cluster.connect(0);
        Connection monitor = connect("monitor", "p")) {
      execute(app, "SELECT id FROM tasks WHERE title = 'confidential'");
      assertThat(
              queryText(
                  monitor, "SELECT query FROM pg_stat_activity WHERE query LIKE 'SELECT id%'"))
          .isEqualTo("SELECT id FROM tasks WHERE title = ?");
      for (String sql :
          List.of(
              "TABLE tasks",
              "COPY tasks TO STDOUT",
              "SELECT (SELECT min(title) FROM tasks)",
              "TABLE kindb.sequences",
              "TABLE kindb.check",
              "SELECT pg_stat_statements_reset()")) {
        assertFails("42501", () -> execute(monitor, sql));
      }
      String viewNames =
          queryText(
              monitor,
              "SELECT string_agg(nspname || '.' || relname, ' ') FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname <> 'public'");
      assertThat(viewNames).contains("kindb.schema_changes", "pg_catalog.pg_stat_statements");
      for (String viewName : viewNames.split(" ")) {
        try (Statement statement = monitor.createStatement();
            ResultSet rows = statement.executeQuery("TABLE " + viewName)) {
          while (rows.next()) {
            for (int index = 1; index <= rows.getMetaData().getColumnCount(); index++) {
              assertThat(String.valueOf(rows.getString(index)))
                  .as(viewName)
                  .doesNotContain("confidential");
            }
          }
        } catch (SQLException refusal) {
          assertThat(refusal.getSQLState()).as(viewName).isEqualTo("42501");
        }
      }
    }
    cluster.execute("DROP ROLE monitor");
  }

  @Test
  void statementStatisticsSumAllNodesAndHideOtherRolesQueries() throws SQLException {
    cluster.execute("SELECT pg_stat_statements_reset()");
    for (int index = 0; index < 3; index++) {
      cluster.queryNumbers(index, "SELECT 6 / n FROM generate_series(1, " + (index + 1) + ") n");
    }
    assertFails("22012", () -> cluster.execute("SELECT 6 / n FROM generate_series(0, 0) n"));
    String sql =
        "SELECT concat_ws(' ', query, calls, rows, errors, last_sqlstate) FROM pg_stat_statements WHERE errors = 1";
    try (Connection administrator = cluster.connect(1);
        Connection analyst = connect("analyst", "reads")) {
      execute(administrator, "CREATE EXTENSION IF NOT EXISTS pg_stat_statements");
      assertThat(queryText(administrator, sql))
          .isEqualTo("SELECT $1 / n FROM generate_series($2, $3) n 4 6 1 22012");
      assertThat(queryText(analyst, sql)).isEqualTo("<insufficient privilege> 4 6 1 22012");
    }
  }

  @Test
  void lockViewHidesAdvisoryKeysFromAMonitor() throws SQLException {
    cluster.execute("CREATE USER observer PASSWORD 'p' IN ROLE pg_monitor");
    String sql =
        "SELECT concat_ws(' ', classid, objid, objsubid, granted) FROM pg_locks WHERE locktype = 'advisory'";
    try (Connection holder = cluster.connect(0);
        Connection analyst = connect("analyst", "reads");
        Connection observer = connect("observer", "p")) {
      execute(holder, "SELECT pg_advisory_lock(7, -1)");
      assertThat(queryText(analyst, sql)).isEqualTo("7 4294967295 2 t");
      assertThat(queryText(observer, sql)).isEqualTo("2 t");
    }
    cluster.execute("DROP ROLE observer");
  }

  @Test
  void setRoleAcceptsOnlyTheRoleOfTheSession() throws SQLException {
    cluster.execute("CREATE USER schema_owner PASSWORD 'p' IN ROLE kindb");
    try (Connection session = connect("schema_owner", "p")) {
      execute(session, "SET ROLE schema_owner; SET ROLE NONE; RESET SESSION AUTHORIZATION");
      for (String sql : List.of("SET ROLE kindb", "SET SESSION AUTHORIZATION kindb")) {
        assertThatThrownBy(() -> execute(session, sql))
            .hasFieldOrPropertyWithValue("SQLState", "0A000");
      }

      assertThat(queryText(session, "SELECT current_user")).isEqualTo("schema_owner");
      assertThat(queryText(session, "SHOW session_authorization")).isEqualTo("schema_owner");
    } finally {
      cluster.execute("DROP ROLE schema_owner");
    }
  }

  @Test
  void writerChangesRowsButNotTheSchema() throws SQLException {
    try (Connection app = connect("app", "wrîtes")) {
      execute(app, "INSERT INTO tasks (title) VALUES ('second')");
      execute(app, "BEGIN READ ONLY; EXPLAIN DELETE FROM tasks; COMMIT");
      assertFails("42501", () -> execute(app, "ALTER TABLE tasks ADD COLUMN due date"));
      assertThat(queryText(app, "SELECT current_user || current_setting('is_superuser')"))
          .isEqualTo("appoff");
    }
  }

  @Test
  void revocationAndRemovalApplyToOpenSessionsAndPreparedStatements() throws SQLException {
    cluster.execute("CREATE USER temporary PASSWORD 'p' IN ROLE kindb, pg_read_all_data");
    try (Connection session = connect("temporary", "p");
        PreparedStatement read = session.prepareStatement("SELECT * FROM tasks WHERE id = ?");
        PreparedStatement write = session.prepareStatement("DELETE FROM tasks WHERE id = ?")) {
      read.setInt(1, 1);
      write.setInt(1, -1);
      for (int count = 0; count < 10; count++) {
        read.execute();
        write.execute();
      }
      execute(session, "CREATE TABLE owned (id int)");

      cluster.execute("REVOKE kindb FROM temporary");
      assertFails("42501", write::execute);
      assertFails("42501", () -> execute(session, "DROP TABLE owned"));
      assertThat(read.execute()).isTrue();

      cluster.execute("DROP ROLE temporary; CREATE USER temporary SUPERUSER");
      assertFails("42501", read::execute);
    }
  }

  @Test
  void roleChangesItsOwnPasswordWhichNoViewShows() throws Exception {
    cluster.execute("CREATE USER changer PASSWORD 'old secret' IN ROLE pg_read_all_data");
    try (Connection changer = connect("changer", "old secret");
        Connection administrator = cluster.connect(1)) {
      execute(changer, "ALTER ROLE CURRENT_USER PASSWORD 'new secret'");
      assertThat(
              queryText(
                  administrator,
                  "SELECT string_agg(statement, ';') FROM (SELECT statement FROM kindb.schema_changes"
                      + " UNION ALL SELECT query FROM pg_stat_activity WHERE usename = 'changer') t"))
          .contains("PASSWORD ?")
          .doesNotContain("secret");
      assertFails("28P01", () -> connect("changer", "old secret"));
      changer
          .unwrap(PGConnection.class)
          .alterUserPassword("changer", "hashed by the driver".toCharArray(), null);
    }
    connect("changer", "hashed by the driver").close();
  }

  @Test
  void roleSeesAndSignalsOnlyItsOwnSessions() throws SQLException {
    try (Connection analyst = connect("analyst", "reads");
        Connection app = connect("app", "wrîtes")) {
      String processId = queryText(app, "SELECT pg_backend_pid()");
      assertThat(queryText(analyst, "SELECT query FROM pg_stat_activity WHERE pid = " + processId))
          .isEqualTo("<insufficient privilege>");
      String termination = "SELECT pg_terminate_backend(" + processId + ")";
      assertFails("42501", () -> execute(analyst, termination));

      cluster.execute(
          "CREATE USER watcher PASSWORD 'p' IN ROLE pg_read_all_data, pg_signal_backend");
      try (Connection watcher = connect("watcher", "p")) {
        assertThat(queryText(watcher, termination)).isEqualTo("t");
      }
    }
  }

  @Test
  void loginNeedsTheAttributeAndAPrivilege() throws SQLException {
    cluster.execute(
        "CREATE ROLE closed PASSWORD 'p' IN ROLE pg_read_all_data; CREATE USER empty PASSWORD 'p'");
    assertFails("28000", () -> connect("closed", "p"));
    assertFails("42501", () -> connect("empty", "p"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          CREATE ROLE analyst                                    | 42710
          CREATE ROLE pg_mine                                    | 42939
          CREATE ROLE twice LOGIN NOLOGIN                        | 42601
          CREATE ROLE expiring VALID UNTIL '2030-01-01'          | 0A000
          ALTER ROLE analyst IN DATABASE kindb SET statement_timeout = 1           | 0A000
          ALTER ROLE kindb PASSWORD 'x'                          | 0A000
          GRANT SELECT ON tasks TO PUBLIC                        | 0A000
          GRANT app TO analyst                                   | 0A000
          GRANT kindb TO analyst WITH ADMIN OPTION               | 0A000
          REVOKE ADMIN OPTION FOR pg_read_all_data FROM analyst  | 0A000
          GRANT pg_read_all_data TO nobody                       | 42704
          DROP ROLE nobody                                       | 42704
          BEGIN; CREATE ROLE undone; ROLLBACK; DROP ROLE undone  | 42704
          """)
  void refusesInvalidAndUnsupportedStatements(String sql, String sqlState) {
    assertFails(sqlState, () -> cluster.execute(sql));
  }

  private static Connection connect(String userName, String password) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://" + cluster.getAddress(1) + "/kindb", userName, password);
  }

  private static void execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private static String queryText(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      assertThat(rows.next()).isTrue();
      return rows.getString(1);
    }
  }

  private static void assertFails(String sqlState, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            SQLException.class,
            error -> assertThat(error.getSQLState()).as(error.getMessage()).isEqualTo(sqlState));
  }
}
