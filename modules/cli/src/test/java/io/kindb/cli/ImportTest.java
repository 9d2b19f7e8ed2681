package io.kindb.cli;

import static io.kindb.cli.TestCluster.waitUntil;
import static io.kindb.cli.TestQueries.assertEqualTables;
import static io.kindb.cli.TestQueries.assertSqlState;
import static io.kindb.cli.TestQueries.execute;
import static io.kindb.cli.TestQueries.queryLines;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kindb.catalog.DatabaseLock;
import io.kindb.cli.client.LockSession;
import io.kindb.cli.client.SqlConnections;
import io.kindb.testing.PostgresServer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Imports from a real PostgreSQL into real nodes. Each test has a database of its own in both. */
@Timeout(300)
class ImportTest {
  private static final String PASSWORD = "s3cret-of-the-source";
  private static final List<String> TRACKER_TABLES =
      List.of("workspaces", "users", "tasks", "\"Audit Log\".events", "labels", "samples");
  private static final String TRACKER =
      """
      CREATE TYPE status AS ENUM ('open', 'it''s done');
      CREATE SCHEMA "Audit Log";
      CREATE TABLE workspaces (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, slug text NOT NULL UNIQUE);
      CREATE TABLE users (id serial PRIMARY KEY, obsolete int, email varchar(40));
      ALTER TABLE users DROP obsolete;
      CREATE UNIQUE INDEX ON users (lower(email)) WHERE email IS NOT NULL;
      CREATE TABLE tasks (
        id bigserial PRIMARY KEY, workspace_id bigint NOT NULL REFERENCES workspaces ON DELETE CASCADE,
        assignee_id int REFERENCES users ON DELETE SET NULL, status status DEFAULT 'open', body text, position int CHECK (position >= 0));
      CREATE INDEX ON tasks (workspace_id);
      CREATE INDEX ON tasks (position, status);
      ALTER TABLE tasks ALTER body SET STORAGE EXTERNAL;
      CREATE TABLE "Audit Log".events (kind text, payload jsonb);
      ALTER TABLE "Audit Log".events REPLICA IDENTITY FULL;
      CREATE TABLE labels (name text NOT NULL UNIQUE, slug text REFERENCES workspaces (slug) ON UPDATE CASCADE ON DELETE CASCADE);
      ALTER TABLE labels REPLICA IDENTITY USING INDEX labels_name_key;
      CREATE TABLE samples (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), a numeric(8, 2) DEFAULT 1.5, b float8 DEFAULT random(),
        c timestamptz DEFAULT now(), d interval DEFAULT '1 day 2 s', e bytea DEFAULT '\\x00ff', f text[] DEFAULT '{"a b",NULL,é}',
        g char(3) DEFAULT 'x', h boolean DEFAULT true, i json DEFAULT '{"b":  1}');
      INSERT INTO workspaces (slug) SELECT 'w' || i FROM generate_series(1, 20) i;
      INSERT INTO users (email) SELECT 'U' || i FROM generate_series(1, 100) i;
      INSERT INTO tasks (workspace_id, assignee_id, body, position)
        SELECT CASE WHEN i <= 25000 THEN 1 ELSE 2 + i % 19 END, 1 + i % 100, E'a\\tb\\n' || i, i FROM generate_series(1, 30000) i;
      UPDATE tasks SET body = repeat('x', 100000) WHERE id > 29900;
      ALTER TABLE tasks ADD CONSTRAINT not_first CHECK (position <> 1) NOT VALID;
      INSERT INTO "Audit Log".events SELECT 'k' || i % 3, '{"a": 1}' FROM generate_series(1, 30) i;
      INSERT INTO labels SELECT 'l' || i, 'w' || i FROM generate_series(1, 20) i;
      INSERT INTO samples DEFAULT VALUES""";
  private static final String TRAFFIC =
      """
      INSERT INTO tasks (workspace_id, position) VALUES (2, 7);
      UPDATE tasks SET position = position + 1, status = 'it''s done' WHERE id = 25001;
      INSERT INTO "Audit Log".events VALUES ('same', NULL), ('same', NULL);
      DELETE FROM "Audit Log".events WHERE ctid = (SELECT min(ctid) FROM "Audit Log".events WHERE kind = 'same');
      INSERT INTO samples DEFAULT VALUES""";

  /** Gives each server the same start time, as a snapshot of its memory does. */
  private static final String CONSTANT_START_TIME =
      """
      CREATE OR REPLACE FUNCTION pg_catalog.pg_postmaster_start_time() RETURNS timestamptz
        LANGUAGE sql AS $$SELECT timestamptz '2026-01-01'$$""";

  @RegisterExtension static final PostgresServer POSTGRES = new PostgresServer();
  @TempDir static Path directory;
  private static TestCluster cluster;
  private static int databaseCount;

  private final String databaseName = "import" + ++databaseCount;
  private Connection source;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(directory);
    cluster.start();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.stop();
    try (Stream<Path> files = Files.list(directory)) {
      assertThat(files.filter(file -> file.toString().endsWith(".log")))
          .hasSize(3)
          .allSatisfy(log -> assertThat(log).content().doesNotContain(PASSWORD, "internal error"));
    }
  }

  @BeforeEach
  void createDatabases() throws SQLException {
    cluster.execute("CREATE DATABASE " + databaseName);
    try (Connection connection = DriverManager.getConnection(POSTGRES.getJdbcUrl())) {
      execute(connection, "CREATE DATABASE " + databaseName);
    }
    source = connectToSource();
  }

  @AfterEach
  void checkSourceIsClean() throws Exception {
    try (Connection connection = source) {
      assertThat(
              queryLines(
                  connection,
                  "SELECT slot_name FROM pg_replication_slots WHERE database = current_database() UNION SELECT pubname FROM pg_publication"))
          .isEmpty();
    }
  }

  @Test
  void followsEveryKindOfChangeThroughTheLossOfItsNode() throws Exception {
    execute(source, TRACKER);
    var stopsTraffic = new AtomicBoolean();
    var traffic =
        new FutureTask<>(
            () -> {
              try (Connection connection = connectToSource()) {
                while (!stopsTraffic.get()) {
                  execute(connection, TRAFFIC);
                  Thread.sleep(20);
                }
              }
              return true;
            });
    Thread.ofVirtual().start(traffic);
    assertSuccess(startImport());
    assertThat(getStatus().get("state").asText()).isEqualTo("following");
    try (Connection target = connectToTarget(0)) {
      assertThat(queryLines(target, "SELECT count(*) FROM users")).containsExactly("100");
      for (String sql :
          List.of(
              "DELETE FROM users",
              "SELECT nextval('users_id_seq')",
              "DROP TABLE samples",
              "SELECT * FROM users FOR UPDATE",
              "EXPLAIN ANALYZE DELETE FROM users")) {
        assertSqlState(target, sql, "25006");
      }
      assertSqlState(target, "TABLE kindb_import.settings", "42501");
      assertThat(
              queryLines(
                      target,
                      "SELECT statement FROM kindb.schema_changes UNION ALL SELECT query FROM pg_stat_activity")
                  .toString())
          .doesNotContain(PASSWORD);
    }
    for (String sql :
        List.of(
            "UPDATE tasks SET id = id + 1000000 WHERE id BETWEEN 29901 AND 30000",
            "UPDATE workspaces SET slug = 'free' WHERE id = 3; UPDATE workspaces SET slug = 'w3' WHERE id = 4; UPDATE workspaces SET slug = 'w4' WHERE id = 3",
            "UPDATE labels SET name = name || '!' WHERE slug > 'w5'",
            "UPDATE \"Audit Log\".events SET payload = '[]' WHERE kind = 'k1'",
            "DELETE FROM users WHERE id = 5; INSERT INTO users VALUES (5, 'u5')",
            "DELETE FROM workspaces WHERE id = 1")) {
      execute(source, sql);
    }
    int ownerIndex = killOwner();
    assertThat(assertSuccess(runImportCommand((ownerIndex + 1) % 3, "verify")))
        .contains("of 6 tables are equal");
    cluster.runClusterCommand("start-node", "--node", ownerIndex);
    assertFailure(runImportCommand(0, "finish"), "still being written");
    stopsTraffic.set(true);
    traffic.get();
    execute(source, "BEGIN; DELETE FROM labels WHERE name = 'l2'");
    assertFailure(runImportCommand(0, "finish"), "an open transaction has written public.labels");
    execute(source, "COMMIT");

    assertSuccess(runImportCommand(1, "finish"));

    assertThat(getStatus().get("state").asText()).isEqualTo("none");
    try (Connection target = connectToTarget(2)) {
      for (Connection connection : List.of(source, target)) {
        execute(
            connection,
            "INSERT INTO workspaces (slug) VALUES ('new'); INSERT INTO tasks (workspace_id) VALUES (21); DELETE FROM workspaces WHERE id = 3");
        assertSqlState(connection, "INSERT INTO users (email) VALUES ('u7')", "23505");
      }
      assertEqualTables(target, source, TRACKER_TABLES);
      assertThat(queryLines(target, "SELECT conname FROM pg_constraint WHERE NOT convalidated"))
          .containsExactly("not_first");
    }
    cluster.assertClean();
  }

  @Test
  void backupHasNoPasswordAndItsClusterLeavesTheSourceAlone(@TempDir Path backupDirectory)
      throws Exception {
    execute(
        source,
        "CREATE TABLE notes (body text PRIMARY KEY); INSERT INTO notes VALUES ('an imported row')");
    Path archive = backupDirectory.resolve("archive");
    assertSuccess(startImport());
    assertSuccess(
        TestCluster.runCommand(
            "backup", "start", "--host", cluster.getAddress(0), "--to", "file://" + archive));
    // The first start has stored the URL for the base, and this one stores it for the log.
    assertSuccess(startImport());
    cluster.execute("CREATE ROLE " + databaseName + " LOGIN PASSWORD '" + PASSWORD + "'");
    assertSuccess(TestCluster.runCommand("backup", "stop", "--host", cluster.getAddress(0)));

    String content = TestArchives.readContent(archive);
    assertThat(content.contains("an imported row")).isTrue();
    assertThat(content.contains(PASSWORD)).isFalse();
    String key;
    try (Connection target = connectToTarget(1)) {
      key = queryLines(target, "SELECT encode(kindb_encryption_key(), 'hex')").getFirst();
    }
    assertThat(
            content.contains(new String(HexFormat.of().parseHex(key), StandardCharsets.ISO_8859_1)))
        .isFalse();

    var restored = new TestCluster(backupDirectory.resolve("restored"));
    try {
      restored.restore(1, "--from", "file://" + archive);
      assertThat(
              assertSuccess(
                  TestCluster.runCommand(
                      "import",
                      "abort",
                      "--host",
                      restored.getAddress(0),
                      "--database",
                      databaseName)))
          .contains(queryLines(source, "SELECT pubname FROM pg_publication").getFirst());
    } finally {
      restored.stop();
    }
    execute(source, "INSERT INTO notes VALUES ('a later row')");
    assertSuccess(runImportCommand(0, "finish"));
    try (Connection target = connectToTarget(0)) {
      assertEqualTables(target, source, List.of("notes"));
    }
  }

  @Test
  void resumesAnInterruptedCopyFromANewSnapshot() throws Exception {
    execute(source, TRACKER);
    execute(
        source,
        """
        CREATE TABLE estimates (task_id bigint REFERENCES tasks ON DELETE CASCADE, hours int[]);
        ALTER TABLE estimates REPLICA IDENTITY FULL;
        INSERT INTO estimates SELECT id, '{1}' FROM tasks;
        INSERT INTO estimates VALUES (1, '{{1},{2}}')""");
    assertFailure(startImport("--jobs", "1"), "estimates", "hours");
    execute(
        source,
        "DELETE FROM estimates WHERE task_id = 1; DELETE FROM workspaces WHERE id = 7;" + TRAFFIC);

    assertSuccess(startImport());

    assertSuccess(runImportCommand(0, "finish"));
    try (Connection target = connectToTarget(0)) {
      assertEqualTables(target, source, TRACKER_TABLES);
      assertEqualTables(target, source, List.of("estimates"));
    }
    cluster.assertClean();
  }

  @Test
  void listsAllProblemsOfTheSchemaBeforeItChangesAnything() throws Exception {
    execute(
        source,
        """
        CREATE DOMAIN quantity AS int DEFAULT 1 CHECK (VALUE > 0);
        CREATE TABLE hosts (id int PRIMARY KEY, address cidr, n quantity, tags text[], twice int GENERATED ALWAYS AS (2 * n) STORED,
          bits text GENERATED ALWAYS AS (id::bit(4)::varbit::text) STORED);
        CREATE INDEX hosts_tags ON hosts USING brin (id);
        CREATE INDEX ON hosts USING gin (tags);
        CREATE TABLE keyless (host_id int REFERENCES hosts);
        CREATE MATERIALIZED VIEW all_hosts AS TABLE hosts;
        CREATE VIEW doubles AS SELECT 0 AS twice;
        CREATE VIEW numbers AS SELECT n, twice FROM hosts;
        CREATE OR REPLACE VIEW doubles AS SELECT twice FROM numbers;
        CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
        CREATE PROCEDURE do_nothing() LANGUAGE sql AS '';
        CREATE TRIGGER keep_row INSTEAD OF INSERT ON numbers FOR EACH ROW EXECUTE FUNCTION keep_row();
        CREATE SCHEMA app;
        CREATE TYPE app.state AS ENUM ('a');
        CREATE TABLE app.jobs (id int PRIMARY KEY, state app.state DEFAULT 'a');
        INSERT INTO app.jobs VALUES (1);
        COMMENT ON COLUMN app.jobs.state IS 'column';
        COMMENT ON CONSTRAINT quantity_check ON DOMAIN quantity IS 'check';
        COMMENT ON INDEX hosts_tags IS 'omitted';
        COMMENT ON FUNCTION keep_row IS 'function';
        INSERT INTO hosts VALUES (1, '192.0.2.1', 3, '{a}')""");
    assertFailure(
        startImport(),
        "8 problems",
        "COMMENT ON index public.hosts_tags",
        "type cidr",
        "hosts_tags",
        "public.keyless cannot be followed",
        "view public.all_hosts",
        "trigger keep_row",
        "generated column public.hosts.bits");
    assertTargetIsEmpty();

    assertSuccess(startImport("--skip-unsupported"));
    execute(
        source,
        "INSERT INTO hosts VALUES (2, '192.0.2.2', 2, NULL); UPDATE hosts SET n = 4 WHERE id = 2; DELETE FROM keyless");
    assertSuccess(runImportCommand(0, "verify"));
    assertSuccess(runImportCommand(0, "finish"));

    try (Connection target = connectToTarget(0)) {
      assertThat(queryLines(target, "SELECT address, n + 1 FROM hosts"))
          .containsExactly("192.0.2.1/32\t4", "192.0.2.2/32\t5");
      assertThat(queryLines(target, "TABLE doubles")).containsExactly("6", "8");
      assertThat(queryLines(target, "SELECT state, pg_typeof(state) FROM app.jobs"))
          .containsExactly("a\tapp.state");
      assertThat(queryLines(target, "SELECT description FROM pg_description"))
          .containsExactlyInAnyOrder("column", "check", "function");
    }
    assertFailure(startImport("--skip-unsupported"), "needs an empty database");
  }

  @Test
  void importsFunctionsAndTriggersThatFireOnlyAfterTheFinish() throws Exception {
    execute(
        source,
        """
        CREATE FUNCTION get_start() RETURNS int LANGUAGE sql AS 'SELECT 10';
        CREATE TABLE items (id int PRIMARY KEY, write_count int DEFAULT get_start());
        CREATE FUNCTION list_items() RETURNS SETOF items LANGUAGE sql AS 'TABLE items';
        CREATE VIEW listed AS SELECT * FROM list_items();
        CREATE FUNCTION count_write() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN NEW.write_count := NEW.write_count + 1; RETURN NEW; END';
        CREATE TRIGGER counted BEFORE INSERT OR UPDATE ON items FOR EACH ROW EXECUTE FUNCTION count_write();
        CREATE TRIGGER disabled BEFORE INSERT ON items FOR EACH ROW EXECUTE FUNCTION count_write();
        ALTER TABLE items DISABLE TRIGGER disabled;
        CREATE TABLE totals (id serial PRIMARY KEY, total bigint);
        CREATE FUNCTION add_total() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN INSERT INTO totals (total) SELECT sum(id) FROM new_rows; RETURN NULL; END';
        CREATE TRIGGER totaled AFTER INSERT ON items REFERENCING NEW TABLE new_rows EXECUTE FUNCTION add_total();
        INSERT INTO items VALUES (1)""");
    assertSuccess(startImport());
    execute(source, "INSERT INTO items VALUES (2); UPDATE items SET id = 2 WHERE id = 2");
    assertSuccess(runImportCommand(0, "finish"));

    try (Connection target = connectToTarget(0)) {
      execute(target, "INSERT INTO items VALUES (3)");
      assertThat(queryLines(target, "TABLE listed")).containsExactly("1\t11", "2\t12", "3\t11");
      assertThat(queryLines(target, "SELECT total FROM totals ORDER BY id"))
          .containsExactly("1", "2", "3");
    }
  }

  @Test
  void stopsAtDdlAndResumesIfThatIsUndone() throws Exception {
    execute(
        source,
        "CREATE TABLE items (id int PRIMARY KEY, price int); INSERT INTO items VALUES (1, 5)");
    assertSuccess(startImport());
    execute(source, "CREATE INDEX items_price ON items (price)");
    waitUntil(() -> getStatus().get("state").asText().equals("failed"));
    assertThat(getStatus().get("error").asText()).contains("now: CREATE INDEX items_price");
    execute(source, "INSERT INTO items VALUES (2, 6); DROP INDEX items_price");
    assertSuccess(startImport());
    assertThat(assertSuccess(runImportCommand(0, "verify"))).contains("All 2 rows");

    execute(source, "ALTER TABLE items ALTER price TYPE int USING price * 100");

    assertFailure(runImportCommand(0, "finish"), "public.items has relfilenode");
    assertSuccess(runImportCommand(0, "abort"));
    assertTargetIsEmpty();
  }

  /** The holder's index stands for one that the end of an upgrade rebuilds. */
  @Test
  void abortWaitsForAnIndexBuild() throws Exception {
    execute(
        source,
        "CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items SELECT generate_series(1, 100000)");
    assertSuccess(startImport());
    try (Connection monitor = connectToTarget(0);
        Connection builder = connectToTarget(0)) {
      String token =
          queryLines(
                  monitor,
                  "SELECT split_part(statement, '''', 2) FROM kindb.schema_changes WHERE statement LIKE '%readable' ORDER BY job_id DESC LIMIT 1")
              .getFirst();
      execute(builder, LockSession.formatTokenSetting(token));
      String processId = queryLines(builder, "SELECT pg_backend_pid()").getFirst();
      var build =
          new FutureTask<>(
              () -> {
                try {
                  execute(builder, "CREATE INDEX ON items (md5(repeat(id::text, 30000)))");
                } catch (SQLException exception) {
                  // The cancel request only shortens the test, so the build may also end first.
                  assertThat(exception.getSQLState()).isEqualTo("57014");
                }
                return true;
              });
      Thread.startVirtualThread(build);
      String query = "SELECT 1 FROM kindb.schema_changes WHERE ";
      waitUntil(() -> !queryLines(monitor, query + "state = 'backfilling'").isEmpty());
      String conflictQuery =
          query
              + "state = 'failed' AND statement LIKE 'DROP%' AND job_id > "
              + queryLines(monitor, "SELECT max(job_id) FROM kindb.schema_changes").getFirst();

      var abort = new FutureTask<>(() -> runImportCommand(0, "abort"));
      Thread.startVirtualThread(abort);
      waitUntil(() -> !queryLines(monitor, conflictQuery).isEmpty());
      execute(monitor, "SELECT pg_cancel_backend(%s)".formatted(processId));

      build.get();
      assertSuccess(abort.get());
    }
    assertTargetIsEmpty();
  }

  @Test
  void rowLargerThanTheHeapStopsTheImportAndNoNode() throws Exception {
    execute(source, "CREATE TABLE items (id int PRIMARY KEY, body text)");
    assertSuccess(startImport());

    execute(source, "INSERT INTO items VALUES (1, repeat('x', 150000000))");

    assertFailure(runImportCommand(0, "finish"), "a row of the source has 150,000,");
    assertSuccess(runImportCommand(0, "abort"));
    assertFailure(startImport(), "cannot copy public.items: a row of the source has 150,000,");
    assertSuccess(runImportCommand(0, "abort"));
  }

  @Test
  void followsAnInsertWithMillionsOfIndexEntries() throws Exception {
    execute(
        source,
        """
        CREATE EXTENSION pg_trgm;
        CREATE TABLE notes (id int PRIMARY KEY, body text);
        CREATE INDEX ON notes USING gin (body gin_trgm_ops)""");
    assertSuccess(startImport());

    execute(
        source,
        """
        INSERT INTO notes
        SELECT id, (SELECT string_agg(left(md5(id || ' ' || n), 6), ' ') FROM generate_series(1, 100) n)
        FROM generate_series(1, 4000) id""");

    assertSuccess(runImportCommand(0, "finish"));
    try (Connection target = connectToTarget(0)) {
      String query = "SELECT count(*) FROM notes WHERE body LIKE '%abc%'";
      assertThat(queryLines(target, query)).isEqualTo(queryLines(source, query));
    }
  }

  @Test
  void verifyFindsADifferentValue() throws Exception {
    execute(
        source,
        "CREATE TABLE items (id int PRIMARY KEY, price int); INSERT INTO items VALUES (1, 5)");
    assertSuccess(startImport());
    String publication = queryLines(source, "SELECT pubname FROM pg_publication").getFirst();
    execute(source, "ALTER PUBLICATION %s SET (publish = 'insert')".formatted(publication));
    execute(source, "UPDATE items SET price = 6");

    assertFailure(runImportCommand(0, "verify"), "public.items: 1 rows with checksum");
    assertFailure(runImportCommand(0, "finish"), "was altered or dropped");
    assertSuccess(runImportCommand(0, "abort"));
  }

  @Test
  void keepsTablesHiddenIfTheSourceHasAnOrphan() throws Exception {
    execute(
        source,
        """
        CREATE TABLE parents (id int PRIMARY KEY);
        CREATE TABLE children (id int PRIMARY KEY, parent_id int REFERENCES parents);
        SET session_replication_role = replica;
        INSERT INTO children VALUES (1, 7)""");

    assertFailure(startImport(), "children_parent_id_fkey", "(parent_id)=(7)");

    try (Connection target = connectToTarget(1)) {
      assertSqlState(target, "TABLE children", "55000");
    }
    assertSuccess(runImportCommand(0, "abort"));
    assertTargetIsEmpty();
  }

  @Test
  void resumesAfterTheCorrectionOfAnOrphan() throws Exception {
    execute(
        source,
        """
        CREATE TABLE parents (id int PRIMARY KEY);
        CREATE TABLE children (id int PRIMARY KEY, parent_id int REFERENCES parents);
        SET session_replication_role = replica;
        INSERT INTO children VALUES (1, 7), (2, NULL)""");
    assertFailure(startImport(), "children_parent_id_fkey");
    execute(source, "DELETE FROM children WHERE id = 1");

    assertSuccess(startImport());

    assertFinishWithEqualTables("parents", "children");
  }

  @Test
  void finishWaitsForGeneratedValuesToBeEqual() throws Exception {
    execute(
        source,
        """
        CREATE TABLE names (id int PRIMARY KEY, name text, folded text GENERATED ALWAYS AS (lower(name)) STORED);
        INSERT INTO names VALUES (1, 'Ann')""");
    assertSuccess(startImport());
    // The source's locale is C, which maps only ASCII letters.
    execute(source, "INSERT INTO names VALUES (2, 'Émile')");

    assertFailure(runImportCommand(0, "verify"), "public.names: 2 rows", "generated columns");
    assertFailure(runImportCommand(0, "finish"), "public.names: 2 rows", "keeps following");

    execute(source, "UPDATE names SET name = 'Emile' WHERE id = 2");
    assertFinishWithEqualTables("names");
  }

  @Test
  void finishWaitsForConstraintsThatOnlyTheSourceSatisfies() throws Exception {
    execute(
        source,
        """
        CREATE EXTENSION citext;
        CREATE DOMAIN code AS text CHECK (VALUE = lower(VALUE));
        CREATE TABLE users (email citext PRIMARY KEY, code code, name text CHECK (name = lower(name)), kind text CHECK (kind IN ('a', 'b')),
          data jsonb CHECK (data ? 'a' OR data ->> 'b' ~ '^x'), alias citext CHECK (alias = email));
        CREATE TABLE comments (id int PRIMARY KEY, author citext REFERENCES users ON DELETE CASCADE);
        INSERT INTO users VALUES ('Ann'); INSERT INTO comments VALUES (1, 'Ann'), (2, NULL)""");
    assertSuccess(startImport("--skip-unsupported"));
    execute(
        source,
        """
        INSERT INTO comments VALUES (3, 'ann'); INSERT INTO users VALUES ('Bob', 'É', 'Ö', 'a', '{"a": 1}', 'BOB')""");

    assertFailure(
        runImportCommand(0, "finish"),
        "(ann) violates the constraint public.comments.comments_author_fkey",
        "(É) violates the constraint public.users.code_check",
        "(Ö) violates the constraint public.users.users_name_check");

    execute(
        source,
        "UPDATE comments SET author = 'Ann' WHERE id = 3; DELETE FROM users WHERE email = 'Bob'");
    assertFinishWithEqualTables("users", "comments");
  }

  @Test
  void finishChecksAConvertedForeignKeyThatIsNotValid() throws Exception {
    execute(
        source,
        """
        CREATE EXTENSION citext;
        CREATE TABLE users (email citext PRIMARY KEY);
        CREATE TABLE comments (id int PRIMARY KEY, author citext);
        ALTER TABLE comments ADD FOREIGN KEY (author) REFERENCES users NOT VALID;
        INSERT INTO users VALUES ('Ann'); INSERT INTO comments VALUES (1, 'ann')""");
    assertSuccess(startImport("--skip-unsupported"));

    assertFailure(
        runImportCommand(0, "finish"),
        "(ann) violates the constraint public.comments.comments_author_fkey");

    execute(source, "UPDATE comments SET author = 'Ann'");
    assertFinishWithEqualTables("users", "comments");
  }

  @Test
  void checksADeferrableKeyOnlyForWholeTransactions() throws Exception {
    execute(
        source,
        """
        CREATE TABLE tasks (id int PRIMARY KEY, position int UNIQUE DEFERRABLE);
        INSERT INTO tasks SELECT i, CASE WHEN i > 2 THEN i END FROM generate_series(1, 11000) i""");
    assertSuccess(startImport());
    execute(source, "UPDATE tasks SET position = position + 1");
    assertSuccess(runImportCommand(0, "verify"));
    execute(source, "SET session_replication_role = replica; INSERT INTO tasks VALUES (0, 5)");

    assertFailure(
        runImportCommand(0, "finish"),
        "(5) violates the constraint public.tasks.tasks_position_key");

    execute(source, "DELETE FROM tasks WHERE id = 0");
    assertFinishWithEqualTables("tasks");
    cluster.assertClean();
  }

  @Test
  void acceptsAnalyzeOfAllTablesWhileFollowing() throws Exception {
    execute(source, "CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1)");
    assertSuccess(startImport());

    cluster.execute("ANALYZE");
    cluster.execute("VACUUM");

    assertFinishWithEqualTables("items");
  }

  @Test
  void keepsFollowingIfTheReverseSlotCannotBeCreated() throws Exception {
    execute(source, "CREATE TABLE items (id int PRIMARY KEY)");
    assertSuccess(startImport());
    cluster.execute("SELECT pg_create_logical_replication_slot('taken', 'pgoutput')");
    assertFailure(runImportCommand(0, "finish", "--reverse-slot", "taken"), "already exists");
    cluster.execute("SELECT pg_drop_replication_slot('taken')");
    execute(source, "INSERT INTO items VALUES (1)");

    assertSuccess(runImportCommand(0, "finish", "--reverse-slot", "fallback"));

    try (Connection target = connectToTarget(0)) {
      assertEqualTables(target, source, List.of("items"));
      assertThat(queryLines(target, "SELECT pubname FROM pg_publication"))
          .containsExactly("fallback");
      execute(target, "SELECT pg_drop_replication_slot('fallback')");
      execute(target, "DROP PUBLICATION fallback");
    }
  }

  @Test
  void requestOfAnEndedFinishDrainsNothing() throws Exception {
    execute(source, "CREATE TABLE items (id int PRIMARY KEY)");
    assertSuccess(startImport());
    try (Connection target = connectToControlTables()) {
      execute(target, "INSERT INTO kindb_import.requests VALUES (1, 'FINISH', NULL, '')");
      waitUntil(
          () ->
              queryLines(target, "SELECT 1 FROM kindb_import.requests WHERE succeeded IS NULL")
                  .isEmpty());
    }
    execute(source, "INSERT INTO items VALUES (1)");

    assertFinishWithEqualTables("items");
  }

  @Test
  void finishAfterAnEarlierDrainComparesAllRows() throws Exception {
    execute(source, "CREATE TABLE items (id serial PRIMARY KEY); INSERT INTO items DEFAULT VALUES");
    assertSuccess(startImport());
    try (Connection target = connectToControlTables()) {
      // The request of release 0.4.0, which a node serves without its command.
      execute(target, "INSERT INTO kindb_import.requests VALUES (1, 'FINISH')");
      waitUntil(
          () ->
              queryLines(target, "SELECT 1 FROM kindb_import.settings WHERE final_warning IS NULL")
                  .isEmpty());
    }
    execute(source, "INSERT INTO items DEFAULT VALUES");

    assertFailure(runImportCommand(0, "finish"), "public.items: 2 rows", "kindb import abort");

    execute(source, "DELETE FROM items WHERE id = 2");
    assertFinishWithEqualTables("items");
    try (Connection target = connectToTarget(0)) {
      assertThat(queryLines(target, "SELECT nextval('items_id_seq')")).containsExactly("3");
    }
  }

  @Test
  void refusesARestoredSourceEvenAfterItsWalHasGrown() throws Exception {
    execute(source, "CREATE TABLE items (id int PRIMARY KEY)");
    assertSuccess(startImport());
    source.close();
    POSTGRES.saveFiles();
    POSTGRES.startServer();
    try (Connection connection = connectToSource();
        Connection target = connectToTarget(0)) {
      execute(connection, "INSERT INTO items SELECT generate_series(1, 5000)");
      waitUntil(() -> !queryLines(target, "SELECT 1 FROM items WHERE id = 5000").isEmpty());
    }
    POSTGRES.restoreFiles();
    POSTGRES.startServer();
    source = connectToSource();
    assertFailure(runImportCommand(0, "finish"), "restored to an earlier state");

    execute(
        source,
        "INSERT INTO items VALUES (0); SELECT pg_logical_emit_message(true, 'filler', repeat('x', 2000000))");
    assertSuccess(startImport());

    assertFailure(runImportCommand(0, "finish"), "public.items: 1 rows");
    assertSuccess(runImportCommand(0, "abort"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"discarded", "added", "none"})
  void comparesAllRowsOnlyIfARevertedSourceHasAnotherHistory(String differingWrite)
      throws Exception {
    execute(source, "CREATE TABLE items (id int PRIMARY KEY); " + CONSTANT_START_TIME);
    assertSuccess(startImport());
    execute(source, "INSERT INTO items VALUES (1)");
    source.close();
    POSTGRES.saveFiles();
    POSTGRES.startServer();
    try (Connection connection = connectToSource();
        Connection target = connectToTarget(0)) {
      if (differingWrite.equals("discarded")) {
        execute(connection, "INSERT INTO items VALUES (2)");
      }
      String lsn =
          queryLines(
                  connection,
                  "SELECT pg_logical_emit_message(true, 'filler', repeat('x', 1000000))")
              .getFirst();
      String query =
          "SELECT 1 FROM pg_replication_slots WHERE confirmed_flush_lsn >= '%s'".formatted(lsn);
      waitUntil(() -> !queryLines(connection, query).isEmpty());
      assertThat(queryLines(target, "TABLE items")).contains("1");
    }
    POSTGRES.restoreFiles();
    POSTGRES.startServer();
    source = connectToSource();
    assertFailure(runImportCommand(0, "finish"), "restored to an earlier state");
    if (differingWrite.equals("added")) {
      execute(source, "INSERT INTO items VALUES (3)");
    }
    execute(source, "SELECT pg_logical_emit_message(true, 'filler', repeat('x', 2000000))");
    assertSuccess(startImport());

    if (differingWrite.equals("none")) {
      execute(source, "INSERT INTO items VALUES (4)");
      try (Connection target = connectToTarget(0)) {
        waitUntil(() -> queryLines(target, "TABLE items").contains("4"));
        execute(target, LockSession.formatTokenSetting(DatabaseLock.CONTROL_TOKEN));
        assertThat(queryLines(target, "TABLE kindb_import.verified_source")).hasSize(1);
      }
      assertFinishWithEqualTables("items");
    } else {
      assertFailure(runImportCommand(0, "finish"), "public.items: ");
      assertSuccess(runImportCommand(0, "abort"));
    }
  }

  /** A key of 9,000 bytes fails its table's copy, so the stream has not started at the revert. */
  @Test
  void refusesASourceThatWasRevertedToBeforeACopiedSnapshot() throws Exception {
    execute(
        source,
        """
        CREATE TABLE items (name text PRIMARY KEY); INSERT INTO items VALUES ('kept'), (repeat('x', 9000));
        CREATE TABLE notes (name text PRIMARY KEY); INSERT INTO notes VALUES (repeat('x', 9000));"""
            + CONSTANT_START_TIME);
    assertFailure(startImport(), "index row size");
    source.close();
    POSTGRES.saveFiles();
    POSTGRES.startServer();
    try (Connection connection = connectToSource()) {
      execute(connection, "DELETE FROM items");
      execute(connection, "VACUUM items");
      execute(connection, "SELECT pg_logical_emit_message(true, 'filler', repeat('x', 1000000))");
    }
    assertFailure(startImport(), "COPY notes");
    POSTGRES.restoreFiles();
    POSTGRES.startServer();
    source = connectToSource();
    execute(source, "DELETE FROM items WHERE name <> 'kept'; DELETE FROM notes");
    execute(source, "SELECT pg_logical_emit_message(true, 'filler', repeat('x', 2000000))");
    assertSuccess(startImport());

    assertFailure(runImportCommand(0, "finish"), "public.items: ");
    assertSuccess(runImportCommand(0, "abort"));
  }

  @Test
  void followsWhileVerifyWaitsForAnOpenTransaction() throws Exception {
    execute(source, "CREATE TABLE items (id int PRIMARY KEY)");
    assertSuccess(startImport());
    execute(
        source,
        "SELECT pg_create_physical_replication_slot('filler' || i) FROM generate_series(2, current_setting('max_replication_slots')::int) i");
    assertFailure(runImportCommand(0, "verify"), "all replication slots are in use");
    execute(
        source,
        "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_type = 'physical'");
    try (Connection writer = connectToSource();
        Connection target = connectToTarget(0)) {
      execute(writer, "BEGIN; INSERT INTO items VALUES (1)");
      var verification = new FutureTask<>(() -> runImportCommand(0, "verify"));
      Thread.ofVirtual().start(verification);
      waitUntil(() -> !queryLines(source, "SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty());

      execute(source, "INSERT INTO items VALUES (2)");

      waitUntil(() -> !queryLines(target, "TABLE items").isEmpty());
      execute(writer, "COMMIT");
      assertThat(assertSuccess(verification.get())).contains("All 2 rows");
    }
    assertFinishWithEqualTables("items");
  }

  @Test
  void followsAChangeOfTheReplicaIdentityIndex() throws Exception {
    execute(
        source,
        """
        CREATE TABLE items (a int NOT NULL UNIQUE, b int NOT NULL UNIQUE, price int);
        ALTER TABLE items REPLICA IDENTITY USING INDEX items_a_key;
        INSERT INTO items VALUES (1, 2), (2, 1)""");
    assertSuccess(startImport());

    execute(
        source,
        """
        UPDATE items SET price = 5 WHERE a = 1;
        ALTER TABLE items REPLICA IDENTITY USING INDEX items_b_key;
        DELETE FROM items WHERE b = 1""");

    assertFinishWithEqualTables("items");
  }

  @Test
  void namesALinguisticLocaleBeforeItCopies() throws Exception {
    source.close();
    try (Connection connection = DriverManager.getConnection(POSTGRES.getJdbcUrl())) {
      execute(connection, "DROP DATABASE " + databaseName);
      execute(
          connection,
          "CREATE DATABASE %s TEMPLATE template0 LOCALE_PROVIDER icu ICU_LOCALE 'en-US'"
              .formatted(databaseName));
    }
    source = connectToSource();
    execute(source, "CREATE TABLE items (id int PRIMARY KEY, name text)");

    assertThat(assertSuccess(startImport()))
        .containsSubsequence("orders text by the locale en-US", "Checking the definitions");
    assertFinishWithEqualTables("items");
  }

  @Test
  void listsWhatNeedsAnOmittedTableOrAsciiCaseMapping() throws Exception {
    execute(
        source,
        """
        CREATE FUNCTION get_start() RETURNS int LANGUAGE sql AS 'SELECT 10';
        CREATE DOMAIN amount AS int DEFAULT get_start();
        CREATE TABLE keyless (id serial, number int GENERATED ALWAYS AS IDENTITY UNIQUE);
        CREATE TABLE items (id int PRIMARY KEY DEFAULT nextval('keyless_id_seq'), amount amount, number int REFERENCES keyless (number),
          copy int DEFAULT nextval('keyless_number_seq'), name text COLLATE "C" UNIQUE CHECK (name <> ''));
        CREATE UNIQUE INDEX folded_name ON items (lower(name))""");
    assertFailure(
        startImport(),
        "4 problems",
        "public.keyless cannot be followed",
        "ADD CONSTRAINT items_number_fkey",
        "ALTER copy SET DEFAULT",
        "case mapping under the collation \"C\" in index public.folded_name");

    assertSuccess(startImport("--skip-unsupported"));
    assertSuccess(runImportCommand(0, "finish"));

    try (Connection target = connectToTarget(0)) {
      execute(target, "INSERT INTO items DEFAULT VALUES");
      assertThat(queryLines(target, "SELECT id, amount FROM items")).containsExactly("1\t10");
    }
  }

  @Test
  void checkFindsAPartlyNullMatchFullReference() throws Exception {
    execute(
        source,
        """
        CREATE TABLE parents (a int, b int, PRIMARY KEY (a, b));
        CREATE TABLE children (id int PRIMARY KEY, a int, b int, FOREIGN KEY (a, b) REFERENCES parents MATCH FULL)""");
    assertSuccess(startImport());
    execute(
        source,
        "SET session_replication_role = replica; INSERT INTO children VALUES (1, 1, NULL), (2, NULL, NULL)");
    assertSuccess(runImportCommand(0, "verify"));

    assertFailure(
        TestCluster.runCommand("check", "--host", cluster.getAddress(0)),
        "(a, b)=(1, null) is partly NULL",
        "found 1 violations");

    assertSuccess(runImportCommand(0, "abort"));
  }

  @Test
  void refusesABulkCopyWithoutTheLockAndAMalformedUrl() throws Exception {
    try (Connection target = connectToTarget(0)) {
      execute(target, "CREATE TABLE items (id int PRIMARY KEY); SET kindb.copy_bulk_chunk = 1");
      assertSqlState(target, "COPY items FROM STDIN", "55006");
      assertSqlState(
          target,
          "ALTER DATABASE %s SET kindb.lock = 'mine', hidden".formatted(databaseName),
          "55000");
    }
    assertFailure(
        runImportCommand(
            0, "start", "--from", "postgresql://kindb:" + PASSWORD + "@" + POSTGRES.getHost()),
        "--from must be");
  }

  /** Kills the node that runs the import, and returns its index. */
  private int killOwner() throws Exception {
    for (int index = 0; ; index++) {
      JsonNode node = cluster.getNodeStatus(index);
      if (Files.readString(directory.resolve("node" + index + ".log"))
          .contains("running the import into database " + databaseName + "\n")) {
        ProcessHandle process = ProcessHandle.of(node.get("pid").asLong()).orElseThrow();
        process.destroyForcibly();
        process.onExit().join();
        return index;
      }
    }
  }

  private void assertFinishWithEqualTables(String... tableNames) throws Exception {
    assertSuccess(runImportCommand(0, "finish"));
    try (Connection target = connectToTarget(0)) {
      assertEqualTables(target, source, List.of(tableNames));
    }
  }

  private Connection connectToControlTables() throws SQLException {
    Connection connection = connectToTarget(0);
    execute(connection, "SET kindb.lock_token = 'control'");
    return connection;
  }

  private void assertTargetIsEmpty() throws Exception {
    try (Connection target = connectToTarget(0)) {
      assertThat(queryLines(target, "SELECT relname FROM pg_class WHERE relkind = 'r'")).isEmpty();
      execute(target, "CREATE TABLE writable (id int); DROP TABLE writable");
    }
  }

  private JsonNode getStatus() throws IOException {
    return new ObjectMapper().readTree(assertSuccess(runImportCommand(0, "status", "--json")));
  }

  private TestCluster.Result startImport(String... options) {
    String url =
        "postgresql://kindb:%s@%s/%s".formatted(PASSWORD, POSTGRES.getHost(), databaseName);
    return runImportCommand(
        0,
        "start",
        Stream.concat(Stream.of("--from", url), Stream.of(options)).toArray(String[]::new));
  }

  private TestCluster.Result runImportCommand(int nodeIndex, String name, String... options) {
    TestCluster.Result result =
        TestCluster.runCommand(
            Stream.concat(
                    Stream.of(
                        "import",
                        name,
                        "--host",
                        cluster.getAddress(nodeIndex),
                        "--database",
                        databaseName),
                    Stream.of(options))
                .toArray());
    assertThat(result.output()).doesNotContain(PASSWORD);
    return result;
  }

  private static String assertSuccess(TestCluster.Result result) {
    assertThat(result.exitStatus()).as(result.output()).isZero();
    return result.output();
  }

  private static void assertFailure(TestCluster.Result result, String... expectedTexts) {
    assertThat(result.output()).contains(expectedTexts);
    assertThat(result.exitStatus()).isOne();
  }

  private Connection connectToSource() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://%s/%s?user=kindb".formatted(POSTGRES.getHost(), databaseName));
  }

  private Connection connectToTarget(int nodeIndex) throws SQLException {
    return SqlConnections.connectToPeer(cluster.getAddress(nodeIndex), databaseName, "");
  }
}
