package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.cli.backup.ConnectionSource;
import io.kindb.cli.backup.Restore;
import io.kindb.cli.client.LockSession;
import io.kindb.cli.client.SqlConnections;
import io.kindb.cli.client.SqlSession;
import io.kindb.testing.PostgresServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores scripts that are not plain dumps: with transactions, or in another layout. */
@Timeout(300)
class RestoreScriptTest {
  @RegisterExtension static final PostgresServer POSTGRES = new PostgresServer();
  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster = new TestCluster(directory.resolve("kindb"));
    cluster.start();
    cluster.execute("CREATE ROLE reporter");
  }

  @AfterAll
  static void stopCluster() {
    cluster.stop();
  }

  @BeforeEach
  void createTable() throws SQLException {
    cluster.execute(
        """
        DROP SCHEMA IF EXISTS archive CASCADE; DROP TABLE IF EXISTS tasks;
        CREATE TABLE tasks (id int); INSERT INTO tasks VALUES (100)
        """);
  }

  @Test
  void dumpIntoAnEmptyDatabaseCreatesItsKeysFirstAndRemovesAnInterruptedRestore() throws Exception {
    cluster.execute("CREATE DATABASE bulk");
    assertThatThrownBy(
            () ->
                restoreDump(
                    "bulk",
                    "1\t2\ta\n2\t\\N\tb",
                    line -> {
                      if (line.contains("VALIDATE")) {
                        throw new IllegalStateException("interrupted");
                      }
                    }))
        .hasMessage("interrupted");
    try (Connection connection = SqlConnections.connectToPeer(cluster.getAddress(1), "bulk", "")) {
      TestQueries.assertSqlState(connection, "TABLE nodes", "55000");
      var log = new ArrayList<String>();

      restoreDump("bulk", "1\t3\ta\n3\t\\N\tb", log::add);

      assertThat(String.join("\n", log))
          .containsSubsequence(
              "interrupted restore", "FOREIGN KEY", "COPY", "VALIDATE", "Restored 2 rows")
          .doesNotContain("Repeating");
      assertThat(TestQueries.queryLines(connection, "SELECT id FROM nodes WHERE name = 'b'"))
          .containsExactly("3");
      assertThat(
              TestQueries.queryLines(
                  connection, "SELECT conname FROM pg_constraint WHERE NOT convalidated"))
          .isEmpty();
    }
    cluster.assertClean();
  }

  @ParameterizedTest
  @CsvSource({"nodes_pkey, 1 1 b", "nodes_name_key, 2 1 a", "nodes_parent_fkey, 2 9 b"})
  void dumpThatViolatesAKeyStopsAtThatKeyWithItsRows(String constraintName, String secondRow)
      throws Exception {
    cluster.execute("CREATE DATABASE " + constraintName);

    assertThatThrownBy(
            () -> restoreDump(constraintName, "1\t1\ta\n" + secondRow.replace(' ', '\t'), _ -> {}))
        .hasMessageContaining(constraintName);

    try (Connection connection =
        SqlConnections.connectToPeer(cluster.getAddress(1), constraintName, "")) {
      assertThat(TestQueries.queryLines(connection, "TABLE nodes")).hasSize(2);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          kept_function | CREATE FUNCTION kept() RETURNS int LANGUAGE sql AS 'SELECT 1' | SELECT kept()
          kept_view     | CREATE VIEW kept AS SELECT 1                                  | TABLE kept
          kept_domain   | CREATE DOMAIN kept AS int                                     | SELECT 1::kept
          """)
  void failedRestoreKeepsTheDefinitionsOfItsTarget(
      String databaseName, String definition, String query) throws Exception {
    cluster.execute("CREATE DATABASE " + databaseName);
    try (var session =
        SqlSession.open(
            SqlConnections.connectToPeer(cluster.getAddress(0), databaseName, ""), definition)) {
      assertThatThrownBy(() -> restoreDump(databaseName, "1\t1\ta\n1\t1\tb", _ -> {}))
          .hasMessageContaining("nodes_pkey");

      assertThat(session.queryLong(query)).isEqualTo(1);
      assertThat(new LockSession(session).isDatabaseEmpty()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "BEGIN;\n%sCOMMIT;\n"})
  void rowsFireNoTriggerOfAnExistingTableButOtherStatementsDo(String layout) throws Exception {
    cluster.execute(
        """
        CREATE OR REPLACE FUNCTION negate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.id := -NEW.id; RETURN NEW; END';
        CREATE TRIGGER negate BEFORE INSERT OR UPDATE ON tasks FOR EACH ROW EXECUTE FUNCTION negate()""");

    restoreScript(
        layout.formatted(
            """
            COPY tasks (id) FROM stdin;
            1
            \\.
            RESET ALL;
            COPY tasks (id) FROM stdin;
            2
            \\.
            INSERT INTO tasks VALUES (3);
            INSERT INTO tasks VALUES (4) ON CONFLICT DO NOTHING;
            UPDATE tasks SET id = id WHERE id = 100;
            """),
        _ -> {});

    assertThat(listTaskIds()).containsExactly(-100L, 1L, 2L, 3L, 4L);
  }

  /** Like a node of release 0.4.0, PostgreSQL accepts the restore's setting and ignores it. */
  @Test
  void serverThatCannotSkipTriggersGetsRowsOnlyWhileItHasNone() throws Exception {
    ConnectionSource target = () -> DriverManager.getConnection(POSTGRES.getJdbcUrl());
    Path file =
        Files.writeString(directory.resolve("rows.sql"), "COPY items (id) FROM stdin;\n1\n\\.\n");
    try (var session = SqlSession.open(target.openConnection(), "CREATE TABLE items (id int)")) {
      session.execute(
          """
          CREATE FUNCTION negate() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.id := -NEW.id; RETURN NEW; END';
          CREATE TRIGGER negate BEFORE INSERT ON items FOR EACH ROW EXECUTE FUNCTION negate()""");
      assertThatThrownBy(() -> Restore.runScript(target, file, 1, _ -> {}))
          .hasMessageContaining("would fire the INSERT triggers of items");

      session.execute("ALTER TABLE items DISABLE TRIGGER negate");
      Restore.runScript(target, file, 1, _ -> {});

      assertThat(session.queryStrings("TABLE items")).containsExactly("1");
    }
  }

  @Test
  void roleThatCannotDisableATriggerCannotSkipIt() throws Exception {
    cluster.execute(
        """
        CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
        CREATE TRIGGER audit AFTER INSERT ON tasks FOR EACH ROW EXECUTE FUNCTION audit();
        CREATE ROLE writer LOGIN; GRANT INSERT ON tasks TO writer""");
    try (Connection connection =
        DriverManager.getConnection(
            "jdbc:postgresql://%s/kindb?user=writer".formatted(cluster.getAddress(0)))) {
      TestQueries.assertSqlState(
          connection, "SET kindb.skip_insert_triggers = on; INSERT INTO tasks VALUES (1)", "42501");
      new SqlSession(connection).execute("INSERT INTO tasks VALUES (2)");
    }
    assertThat(listTaskIds()).containsExactly(2L, 100L);
  }

  @Test
  void interruptedRestoreOfADumpWithOnlyPrimaryKeysCanBeRepeated() throws Exception {
    cluster.execute("CREATE DATABASE keyed");
    Path file =
        Files.writeString(
            directory.resolve("keyed.sql"),
            """
            CREATE TABLE public.a (id int PRIMARY KEY);
            CREATE TABLE public.b (id int);
            COPY public.a (id) FROM stdin;
            1
            \\.
            COPY public.b (id) FROM stdin;
            1
            1
            \\.
            """);
    ConnectionSource target =
        () -> SqlConnections.connectToPeer(cluster.getAddress(0), "keyed", "");
    Consumer<String> interrupter =
        line -> {
          if (line.startsWith("COPY public.b")) {
            throw new IllegalStateException("interrupted");
          }
        };
    assertThatThrownBy(() -> Restore.runScript(target, file, 2, interrupter))
        .hasMessage("interrupted");
    try (Connection connection = target.openConnection()) {
      TestQueries.assertSqlState(connection, "TABLE a", "55000");

      Restore.runScript(target, file, 2, _ -> {});

      assertThat(TestQueries.queryLines(connection, "TABLE a UNION ALL TABLE b")).hasSize(3);
    }
  }

  @ParameterizedTest
  @CsvSource({"later_key, FOREIGN KEY (p) REFERENCES t", "later_check, CHECK (p < 9)"})
  void notValidConstraintAppliesToTheRowsThatFollowIt(String name, String definition)
      throws Exception {
    cluster.execute("CREATE DATABASE " + name);
    Path file =
        Files.writeString(
            directory.resolve(name + ".sql"),
            """
            CREATE TABLE t (id int PRIMARY KEY, p int);
            ALTER TABLE t ADD CONSTRAINT %s %s not valid;
            COPY t FROM stdin;
            1\t9
            \\.
            """
                .formatted(name, definition));
    ConnectionSource target = () -> SqlConnections.connectToPeer(cluster.getAddress(0), name, "");

    assertThatThrownBy(() -> Restore.runScript(target, file, 2, _ -> {}))
        .hasMessageContaining("constraint \"%s\"", name);

    try (Connection connection = target.openConnection()) {
      assertThat(TestQueries.queryLines(connection, "TABLE t")).isEmpty();
    }
  }

  /** Release 0.4.0 locked a database with such definitions, for a restore or an import. */
  @Test
  void removalOfAnInterruptedLoadKeepsTheDefinitionsBeforeItsLock() throws Exception {
    cluster.execute("CREATE DATABASE locked");
    String definitions =
        """
        CREATE DOMAIN "%1$s domain" AS int; CREATE VIEW "%1$s view" AS SELECT 1;
        CREATE FUNCTION "%1$s function"(value bigint, int DEFAULT 1) RETURNS int LANGUAGE sql AS 'SELECT 1'""";
    try (var session =
        SqlSession.open(
            SqlConnections.connectToPeer(cluster.getAddress(0), "locked", ""),
            definitions.formatted("old"))) {
      String query =
          """
          SELECT relname FROM pg_class WHERE relname ~ '^(old|new)' UNION SELECT typname FROM pg_type WHERE typname ~ '^(old|new)'
          UNION SELECT proname FROM pg_proc WHERE proname ~ '^(old|new)' UNION SELECT nspname FROM pg_namespace ORDER BY 1""";
      List<String> expectedNames = session.queryStrings(query);
      var lock = new LockSession(session);
      lock.replaceLock("interrupted", /* allowsReads= */ false);
      session.execute("CREATE SCHEMA kindb_import; " + definitions.formatted("new"));
      session.execute(
          """
          CREATE SCHEMA new_schema; CREATE TYPE new_enum AS ENUM ('a'); CREATE SEQUENCE new_sequence;
          CREATE TABLE new_table (id serial PRIMARY KEY, a new_enum, b "new domain", c int DEFAULT "new function"(1),
            d int GENERATED ALWAYS AS IDENTITY);
          CREATE FUNCTION new_rows(new_enum) RETURNS SETOF new_table LANGUAGE sql AS 'TABLE new_table';
          CREATE FUNCTION new_trigger() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
          CREATE TRIGGER t BEFORE INSERT ON new_table FOR EACH ROW EXECUTE FUNCTION new_trigger();
          CREATE TABLE new_schema.child (id int REFERENCES new_table)""");

      lock.discardAndUnlock();

      assertThat(session.queryStrings(query)).contains("old function").isEqualTo(expectedNames);
    }
  }

  private static void restoreDump(String databaseName, String rows, Consumer<String> log)
      throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("dump.sql"),
            """
      CREATE FUNCTION public.fail() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''fired''; END';
      CREATE TABLE public.nodes (id int NOT NULL, parent int, name text);
      COPY public.nodes (id, parent, name) FROM stdin;
      %s
      \\.
      ALTER TABLE ONLY public.nodes ADD CONSTRAINT nodes_pkey PRIMARY KEY (id);
      ALTER TABLE ONLY public.nodes ADD CONSTRAINT nodes_name_key UNIQUE (name);
      CREATE TRIGGER fail BEFORE INSERT ON public.nodes FOR EACH ROW EXECUTE FUNCTION public.fail();
      ALTER TABLE ONLY public.nodes ADD CONSTRAINT nodes_parent_fkey FOREIGN KEY (parent) REFERENCES public.nodes (id);
      ALTER TABLE public.nodes DISABLE TRIGGER fail;
      CREATE OR REPLACE VIEW public.names AS SELECT id, name FROM public.nodes GROUP BY id;
      GRANT SELECT ON TABLE public.nodes TO reporter;
      """
                .formatted(rows));
    Restore.runScript(
        () -> SqlConnections.connectToPeer(cluster.getAddress(0), databaseName, ""), file, 2, log);
  }

  @Test
  void copyIsPartOfTheTransaction() throws Exception {
    List<String> log =
        restoreScript(
            """
            BEGIN;
            DROP TABLE tasks;
            CREATE TABLE tasks (id int);
            COPY tasks FROM stdin;
            1
            2
            \\.
            COMMIT;
            """);
    assertThat(log.getLast()).contains("Restored 2 rows.");
    assertThat(listTaskIds()).containsExactly(1L, 2L);
  }

  @Test
  void rollbackUndoesRowsAndSettings() throws Exception {
    List<String> log =
        restoreScript(
            """
            CREATE SCHEMA archive;
            CREATE TABLE archive.tasks (id int);
            START TRANSACTION;
            COPY tasks FROM stdin;
            1
            \\.
            SET search_path = archive;
            ROLLBACK;
            COPY tasks FROM stdin;
            2
            \\.
            """);
    assertThat(log.getLast()).contains("rolled back");
    assertThat(listTaskIds()).containsExactly(2L, 100L);
  }

  @Test
  void failedCommitFailsTheRestore() throws Exception {
    Consumer<String> truncateBeforeCommit =
        line -> {
          if (line.endsWith("COMMIT")) {
            assertThatNoException().isThrownBy(() -> cluster.execute("TRUNCATE tasks"));
          }
        };
    assertThatThrownBy(
            () ->
                restoreScript(
                    "BEGIN;\nINSERT INTO tasks VALUES (1);\nCOMMIT;\n", truncateBeforeCommit))
        .hasMessageContaining("line 3 failed");
    assertThat(listTaskIds()).isEmpty();
  }

  @Test
  void settingsApplyInAnyLayout() throws Exception {
    restoreScript(
        """
        CREATE SCHEMA archive; /* it's the target */ SET search_path = archive;
        CREATE TABLE tasks (id int); -- a comment
        COPY tasks
        FROM STDIN;
        1
        \\.
        """);
    assertThat(cluster.queryNumbers(0, "TABLE archive.tasks")).containsExactly(1L);
  }

  @Test
  void statementAfterASettingRunsOnce() throws Exception {
    restoreScript("SET statement_timeout = 0; -- a comment\nUPDATE tasks SET id = id + 1;\n");
    assertThat(listTaskIds()).containsExactly(101L);
  }

  @Test
  void scriptWithoutRowsIsCheckedBeforeItDropsATable() throws Exception {
    assertThatThrownBy(() -> restoreScript("DROP TABLE tasks;\nCREATE TABLE tasks (id cidr);\n"))
        .hasMessageContaining("nothing was restored");
    assertThat(listTaskIds()).containsExactly(100L);
  }

  @Test
  void supplementaryCharactersSurviveAtEveryOffset() throws Exception {
    String emoji = "😀".repeat(50_000);
    restoreScript(
        "ALTER TABLE tasks ADD title text;\nCOPY tasks FROM stdin;\n1\t%s\n2\t%s\n\\.\n"
            .formatted(emoji, emoji));
    assertThat(
            cluster.queryNumbers(0, "SELECT count(*) FROM tasks WHERE title = repeat('😀', 50000)"))
        .containsExactly(2L);
  }

  @Test
  void computedSettingRunsOnceAndAppliesToRows() throws Exception {
    restoreScript(
        """
        CREATE SCHEMA archive; CREATE TABLE archive.tasks (id int); CREATE SEQUENCE archive.calls;
        SELECT nextval('archive.calls'), set_config('search_path', 'archive', false);
        SELECT set_config('app.batch', nextval('archive.calls')::text, false);
        COPY tasks FROM stdin;
        1
        \\.
        """);
    assertThat(cluster.queryNumbers(0, "TABLE archive.tasks")).containsExactly(1L);
    assertThat(cluster.queryNumbers(0, "SELECT nextval('archive.calls')")).containsExactly(3L);
  }

  @Test
  void discardAllResetsTheSettingsOfRows() throws Exception {
    restoreScript(
        """
        CREATE SCHEMA archive; SET search_path = archive; CREATE TABLE tasks (id int); DISCARD ALL;
        COPY tasks FROM stdin;
        1
        \\.
        """);
    assertThat(listTaskIds()).containsExactly(1L, 100L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN; INSERT INTO tasks VALUES (2)",
        "BEGIN;\nSAVEPOINT a;\nROLLBACK TO a",
        "CREATE INDEX ON tasks USING gist (string_to_array(id::text, ';'))",
        "DROP TABLE tasks;\nCREATE TABLE tasks (id int, address cidr)",
        "BEGIN;\nSAVEPOINT a;\nROLLBACK /* only */ TO a",
        "BEGIN; ALTER TABLE tasks RENAME TO old; ROLLBACK; ALTER TABLE tasks ADD address cidr",
        "BEGIN; COMMIT AND CHAIN; COMMIT",
        "DO LANGUAGE plperl $$ my $a; return; $$",
        "SELECT pg_catalog.lo_create('1')",
        "COPY tasks FROM stdin WITH (FORMAT csv);\n2\n\\.\nSELECT 1"
      })
  void truncatedOrUnsupportedScriptChangesNothing(String ending) throws Exception {
    assertThatThrownBy(() -> restoreScript("COPY tasks FROM stdin;\n1\n\\.\n" + ending + ";\n"))
        .hasMessageMatching("(?s).*(truncated|unsupported).*");
    assertThat(listTaskIds()).containsExactly(100L);
  }

  private static List<String> restoreScript(String script) throws Exception {
    var log = new ArrayList<String>();
    restoreScript(script, log::add);
    return log;
  }

  private static void restoreScript(String script, Consumer<String> log) throws Exception {
    Path file = Files.writeString(directory.resolve("script.sql"), script);
    Restore.runScript(() -> cluster.connect(0), file, 2, log);
  }

  private static List<Long> listTaskIds() throws SQLException {
    return cluster.queryNumbers(0, "SELECT id FROM tasks ORDER BY id");
  }
}
