package io.kindb.cli;

import static io.kindb.cli.TestCluster.waitUntil;
import static io.kindb.cli.TestQueries.assertEqualTables;
import static io.kindb.cli.TestQueries.assertSqlState;
import static io.kindb.cli.TestQueries.execute;
import static io.kindb.cli.TestQueries.queryLines;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.debezium.engine.DebeziumEngine;
import io.debezium.engine.format.Json;
import io.kindb.testing.PostgresServer;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringReader;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Properties;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyDual;
import org.postgresql.replication.LogSequenceNumber;

/** Streams changes from real nodes to unmodified consumers. Each test has a database of its own. */
@Timeout(300)
class ReplicationTest {
  private static final String SCHEMA =
      """
      CREATE TYPE status AS ENUM ('open', 'done');
      CREATE TABLE workspaces (id int PRIMARY KEY, slug text UNIQUE);
      CREATE TABLE users (id int PRIMARY KEY);
      CREATE TABLE tasks (id int PRIMARY KEY, workspace_id int REFERENCES workspaces ON DELETE CASCADE,
        assignee_id int REFERENCES users ON DELETE SET NULL, status status DEFAULT 'open', tags text[] DEFAULT '{"a b",é}',
        created timestamptz DEFAULT now(), cost numeric(6, 2) DEFAULT 1.5, details jsonb DEFAULT '{"a": [1]}');
      CREATE TABLE notes (workspace_id int REFERENCES workspaces ON DELETE CASCADE, id int, PRIMARY KEY (workspace_id, id));
      CREATE TABLE events (kind text);
      ALTER TABLE events REPLICA IDENTITY FULL""";
  private static final String ROWS =
      """
      INSERT INTO workspaces SELECT i, 'w' || i FROM generate_series(1, 5) i;
      INSERT INTO users SELECT generate_series(1, 5);
      INSERT INTO tasks SELECT i, 1 + i % 5, 1 + i % 4 FROM generate_series(1, 5000) i;
      INSERT INTO notes SELECT 1 + i % 2, i FROM generate_series(1, 5000) i;
      INSERT INTO events VALUES ('a'), ('a'), ('b')""";
  private static final List<String> TABLES =
      List.of("workspaces", "users", "tasks", "notes", "events");
  private static final List<String> BOARD_TABLES =
      List.of("teams", "members", "cards", "files", "history");

  @RegisterExtension static final PostgresServer POSTGRES = new PostgresServer();
  @TempDir static Path directory;
  private static TestCluster cluster;
  private static int databaseCount;

  private final String name = "stream" + ++databaseCount;
  private Connection kindb;
  private Connection postgres;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(directory);
    cluster.start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.stop();
  }

  @BeforeEach
  void createDatabases() throws SQLException {
    cluster.execute("CREATE DATABASE " + name);
    try (Connection connection = DriverManager.getConnection(POSTGRES.getJdbcUrl())) {
      execute(connection, "CREATE DATABASE " + name);
    }
    kindb = connect(cluster.getAddress(0), "user=kindb");
    postgres = connect(POSTGRES.getHost(), "user=kindb");
  }

  @AfterEach
  void closeConnections() throws SQLException {
    kindb.close();
    postgres.close();
  }

  @Test
  void subscriberStaysEqualThroughCascadesDdlAndTheLossOfItsNode() throws Exception {
    execute(
        kindb,
        SCHEMA
            + ";"
            + ROWS
            + "; CREATE PUBLICATION everything FOR TABLE "
            + String.join(", ", TABLES));
    execute(postgres, SCHEMA);
    subscribe("everything", "binary = true");
    waitUntil(
        () -> {
          execute(
              kindb,
              "INSERT INTO events VALUES ('during the copy'); UPDATE tasks SET cost = cost + 1 WHERE id < 9");
          return queryLines(postgres, "SELECT 1 FROM pg_subscription_rel WHERE srsubstate <> 'r'")
              .isEmpty();
        });
    assertSqlState(kindb, "SELECT pg_drop_replication_slot('%s')".formatted(name), "55006");
    execute(
        kindb,
        "UPDATE workspaces SET slug = 'w' || 7 - id WHERE id IN (3, 4); UPDATE tasks SET id = -id WHERE id < 5");
    execute(kindb, "DELETE FROM workspaces WHERE id = 1");
    ProcessHandle.of(cluster.getNodeStatus(1).get("pid").asLong()).orElseThrow().destroyForcibly();
    execute(postgres, "ALTER TABLE tasks ADD doubled int");
    for (String sql :
        List.of(
            "DELETE FROM users WHERE id = 2",
            "UPDATE events SET kind = 'c' WHERE kind = 'a'; DELETE FROM events WHERE kind = 'b'",
            "BEGIN; ALTER TABLE tasks ADD abandoned int; UPDATE tasks SET abandoned = 1; ROLLBACK",
            "BEGIN; ALTER TABLE tasks ADD doubled int; UPDATE tasks SET doubled = 2 * id; COMMIT",
            "ALTER TABLE users ALTER id TYPE int USING id + 0",
            "INSERT INTO users VALUES (9)",
            "TRUNCATE notes")) {
      execute(kindb, sql);
    }
    assertSubscriberIsEqual(TABLES);
    execute(kindb, "INSERT INTO notes VALUES (2, 1)");
    execute(
        kindb,
        "BEGIN; INSERT INTO notes VALUES (2, 2); TRUNCATE notes; INSERT INTO notes VALUES (2, 3); COMMIT");
    execute(
        kindb,
        "BEGIN; ALTER TABLE notes ALTER id TYPE int USING id + 0; INSERT INTO notes VALUES (2, 4); COMMIT");
    assertSqlState(
        kindb, "DELETE FROM notes; ALTER TABLE notes ALTER id TYPE int USING id + 0", "0A000");
    cluster.runClusterCommand("start-node", "--node", 1);

    assertSubscriberIsEqual(TABLES);
    execute(postgres, "DROP SUBSCRIPTION " + name);
    assertThat(
            queryLines(
                kindb,
                "SELECT slot_name FROM pg_replication_slots WHERE database = current_database()"))
        .isEmpty();
  }

  @Test
  void sourceOfAnImportFollowsFromTheCutover() throws Exception {
    execute(postgres, SCHEMA + ";" + ROWS);
    execute(
        postgres,
        "ALTER TABLE workspaces ALTER slug SET NOT NULL, REPLICA IDENTITY USING INDEX workspaces_slug_key");
    startImport();
    runImport("finish --reverse-slot " + name);
    execute(kindb, "DELETE FROM workspaces WHERE id = 2; INSERT INTO tasks VALUES (0, 1, 1)");

    subscribe(name, "create_slot = false, copy_data = false");

    assertSubscriberIsEqual(TABLES);
    execute(postgres, "DROP SUBSCRIPTION " + name);
  }

  @Test
  void importAndTheWayBackCarryTriggersDomainsGeneratedColumnsRewritesAndUndo() throws Exception {
    execute(postgres, readScript("schema"));
    startImport();
    List<String> changes = readScript("changes").lines().toList();
    for (String sql : changes) {
      execute(postgres, sql.replace("$1", "1"));
    }
    runImport("verify");
    runImport("finish --reverse-slot " + name);
    subscribe(name, "create_slot = false, copy_data = false");

    for (String sql : changes) {
      execute(kindb, sql.replace("$1", "2"));
      assertSubscriberIsEqual(BOARD_TABLES);
    }
    execute(
        kindb,
        "SELECT kindb.undo_delete(delete_id, true) FROM kindb.deletes WHERE table_name = 'teams'");
    assertThat(queryLines(kindb, "SELECT 1 FROM cards WHERE team_id = 2")).isNotEmpty();
    assertSubscriberIsEqual(BOARD_TABLES);
    for (Connection connection : List.of(postgres, kindb)) {
      execute(
          connection,
          "ALTER TABLE cards ADD is_large boolean GENERATED ALWAYS AS (points > 5) STORED");
      execute(connection, "ALTER TABLE files ALTER size TYPE numeric(12, 1)");
      execute(connection, "ALTER DOMAIN color ADD CHECK (length(VALUE) = 7)");
    }
    for (String sql : changes) {
      execute(kindb, sql.replace("$1", "3"));
    }

    assertSubscriberIsEqual(BOARD_TABLES);
    execute(postgres, "DROP SUBSCRIPTION " + name);
  }

  @Test
  void subscriberThatEnforcesForeignKeysFollowsUpdatesOfAReferencedKey() throws Exception {
    for (Connection connection : List.of(postgres, kindb)) {
      execute(connection, readScript("schema"));
    }
    execute(kindb, "CREATE PUBLICATION everything FOR ALL TABLES");
    for (String sql :
        queryLines(
            postgres,
            "SELECT format('ALTER TABLE %s ENABLE ALWAYS TRIGGER %I', tgrelid::regclass, tgname) FROM pg_trigger WHERE tgconstrrelid <> 0")) {
      execute(postgres, sql);
    }
    subscribe("everything", "copy_data = false");

    execute(kindb, "UPDATE members SET login = login || '!'");
    execute(
        kindb, "UPDATE members SET login = 'first' WHERE id = 1; DELETE FROM teams WHERE id = 2");
    execute(kindb, "DELETE FROM teams WHERE id = 1; UPDATE members SET code = 0 WHERE id = 7");
    execute(kindb, "UPDATE members SET code = -9 WHERE id = 9; DELETE FROM teams WHERE id = 3");

    assertSubscriberIsEqual(List.of("teams", "members", "files"));
    assertThat(queryLines(postgres, "SELECT id, login FROM cards"))
        .isEqualTo(queryLines(kindb, "SELECT id, login FROM cards"));
    execute(postgres, "DROP SUBSCRIPTION " + name);
  }

  @Test
  void recvlogicalReceivesEachPublishedChangeOnce() throws Exception {
    execute(
        kindb,
        SCHEMA + "; CREATE PUBLICATION additions FOR TABLE workspaces WITH (publish = 'insert')");
    runRecvlogical("--create-slot --plugin pgoutput");
    execute(
        kindb,
        "INSERT INTO workspaces VALUES (1, 'first'); INSERT INTO events VALUES ('unlisted')");
    execute(kindb, "UPDATE workspaces SET slug = 'updated'");
    assertThat(receiveChanges())
        .contains("workspaces", "first")
        .doesNotContain("unlisted", "updated");

    execute(kindb, "ALTER PUBLICATION additions ADD TABLE events");
    execute(kindb, "INSERT INTO events VALUES ('second')");

    assertThat(receiveChanges()).contains("second").doesNotContain("first");
    runRecvlogical("--drop-slot");
  }

  @Test
  void debeziumGetsASnapshotAndThenTheRowsOfACascade() throws Exception {
    execute(
        kindb,
        SCHEMA
            + "; ALTER TABLE tasks REPLICA IDENTITY FULL; INSERT INTO workspaces VALUES (1, 'w'); INSERT INTO tasks VALUES (7, 1)");
    var events = new LinkedBlockingQueue<String>();
    try (var _ = startDebezium(events)) {
      assertThat(List.of(takeEvent(events), takeEvent(events)))
          .extracting(event -> event.at("/op").asText() + event.at("/after/id"))
          .containsExactlyInAnyOrder("r1", "r7");
      execute(kindb, "UPDATE tasks SET status = 'done'");
      assertThat(takeEvent(events).at("/after/status").asText()).isEqualTo("done");
    }
    execute(kindb, "DELETE FROM workspaces");

    try (var _ = startDebezium(events)) {
      JsonNode event = takeEvent(events);
      // Debezium may not have stored the offset of its last event.
      event = event.at("/op").asText().equals("u") ? takeEvent(events) : event;
      assertThat(event.at("/before/tags")).hasToString("[\"a b\",\"é\"]");
      event = takeEvent(events);
      assertThat(event.at("/op").asText() + event.at("/before/id")).isEqualTo("d1");
    }
  }

  @Test
  void slotNeedsThePrivilegeAndExportsItsSnapshotToOtherNodes() throws Exception {
    execute(
        kindb,
        "CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1); CREATE USER consumer IN ROLE pg_read_all_data");
    String creation = "CREATE_REPLICATION_SLOT %s TEMPORARY LOGICAL pgoutput".formatted(name);
    try (Connection consumer =
            connect(
                cluster.getAddress(2),
                "user=consumer&replication=database&preferQueryMode=simple&assumeMinServerVersion=10");
        Statement statement = consumer.createStatement()) {
      assertSqlState(consumer, creation, "42501");
      assertSqlState(consumer, "ALTER ROLE consumer REPLICATION", "42501");
      execute(kindb, "ALTER ROLE consumer REPLICATION");
      ResultSet slot = statement.executeQuery(creation);
      assertThat(slot.next()).isTrue();
      execute(kindb, "UPDATE items SET id = 2");

      execute(
          kindb,
          "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '%s'"
              .formatted(slot.getString("snapshot_name")));

      assertThat(queryLines(kindb, "TABLE items")).containsExactly("1");
      execute(kindb, "COMMIT");
      assertSqlState(
          kindb,
          "SELECT * FROM pg_create_logical_replication_slot('%s', 'pgoutput')".formatted(name),
          "42710");
    }
    waitUntil(
        () -> queryLines(kindb, "SELECT 1 FROM pg_replication_slots WHERE temporary").isEmpty());
    assertThat(
            queryLines(
                kindb,
                "SELECT slot_name, lsn <= pg_current_wal_lsn() FROM pg_create_logical_replication_slot('%s', 'pgoutput', true)"
                    .formatted(name)))
        .containsExactly(name + "\tt");
  }

  @Test
  void streamSendsNothingThatFollowsARevocation() throws Exception {
    execute(
        kindb,
        "CREATE TABLE items (id text PRIMARY KEY); CREATE PUBLICATION items FOR TABLE items");
    execute(kindb, "CREATE USER streamer IN ROLE pg_read_all_data");
    for (int round = 0; round < 3; round++) {
      execute(kindb, "ALTER ROLE streamer REPLICATION");
      try (Connection consumer =
          connect(
              cluster.getAddress(2),
              "user=streamer&replication=database&preferQueryMode=simple&assumeMinServerVersion=10")) {
        execute(
            consumer,
            "CREATE_REPLICATION_SLOT %s_%d TEMPORARY LOGICAL pgoutput".formatted(name, round));
        CopyDual stream =
            consumer
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyDual(
                    "START_REPLICATION SLOT %s_%d LOGICAL 0/0 (proto_version '1', publication_names 'items')"
                        .formatted(name, round));
        execute(kindb, "INSERT INTO items VALUES ('before %d')".formatted(round));
        readUntil(stream, "before");

        execute(kindb, "ALTER ROLE streamer NOREPLICATION");
        execute(kindb, "INSERT INTO items VALUES ('after %d')".formatted(round));

        assertThatThrownBy(() -> readUntil(stream, "after"))
            .hasMessageContaining("permission denied");
      }
    }
  }

  /** A subscriber ends the catch-up of a copied table at the LSN of a keepalive. */
  @Test
  void firstKeepaliveReportsTheConfirmedLsn() throws Exception {
    execute(
        kindb, "CREATE TABLE items (id int PRIMARY KEY); CREATE PUBLICATION items FOR TABLE items");
    try (Connection consumer =
        connect(
            cluster.getAddress(2),
            "user=kindb&replication=database&preferQueryMode=simple&assumeMinServerVersion=10")) {
      execute(consumer, "CREATE_REPLICATION_SLOT %s TEMPORARY LOGICAL pgoutput".formatted(name));
      List<String> confirmedLsns =
          queryLines(
              kindb,
              "SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_name = '%s'"
                  .formatted(name));
      CopyDual stream =
          consumer
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyDual(
                  "START_REPLICATION SLOT %s LOGICAL 0/0 (proto_version '1', publication_names 'items')"
                      .formatted(name));

      ByteBuffer message = ByteBuffer.wrap(stream.readFromCopy());

      assertThat((char) message.get()).isEqualTo('k');
      assertThat(message.getLong())
          .isGreaterThanOrEqualTo(LogSequenceNumber.valueOf(confirmedLsns.getFirst()).asLong());
      stream.endCopy();
      execute(consumer, "DROP_REPLICATION_SLOT " + name);
    }
  }

  private static void readUntil(CopyDual stream, String text) throws SQLException {
    String message;
    do {
      message = new String(stream.readFromCopy(), StandardCharsets.ISO_8859_1);
    } while (!message.contains(text));
  }

  private static String readScript(String suffix) throws IOException {
    try (InputStream input =
        requireNonNull(
            ReplicationTest.class.getResourceAsStream("/replication/board-" + suffix + ".sql"))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private void startImport() {
    runImport("start --from postgresql://kindb@%s/%s".formatted(POSTGRES.getHost(), name));
  }

  private void runImport(String arguments) {
    TestCluster.Result result =
        TestCluster.runCommand(
            (Object[])
                "import %s --host %s --database %s"
                    .formatted(arguments, cluster.getAddress(0), name)
                    .split(" "));
    assertThat(result.exitStatus()).as(result.output()).isZero();
  }

  private AutoCloseable startDebezium(Queue<String> events) throws IOException {
    var properties = new Properties();
    properties.load(
        new StringReader(
            """
        name=test
        connector.class=io.debezium.connector.postgresql.PostgresConnector
        plugin.name=pgoutput
        topic.prefix=test
        tombstones.on.delete=false
        offset.storage.file.filename=%s
        database.hostname=127.0.0.1
        database.port=%d
        database.user=kindb
        database.dbname=%s"""
                .formatted(directory.resolve("offsets"), cluster.getAddress(0).port(), name)));
    var engine =
        DebeziumEngine.create(Json.class)
            .using(properties)
            .notifying(event -> events.add(event.value()))
            .using(
                (success, message, failure) -> {
                  if (!success) {
                    events.add(message + failure);
                  }
                })
            .build();
    Thread.ofPlatform().daemon().start(engine);
    return engine;
  }

  private static JsonNode takeEvent(BlockingQueue<String> events) throws Exception {
    String event = events.take();
    assertThat(event).startsWith("{");
    return new ObjectMapper().readTree(event).get("payload");
  }

  private String receiveChanges() throws Exception {
    return runRecvlogical(
        "--start --file - --no-loop -o proto_version=1 -o publication_names=additions --endpos "
            + queryLines(kindb, "SELECT pg_current_wal_lsn()").getFirst());
  }

  private String runRecvlogical(String arguments) throws Exception {
    waitUntil(
        () ->
            queryLines(
                    kindb,
                    "SELECT 1 FROM pg_replication_slots WHERE active AND database = current_database()")
                .isEmpty());
    return Programs.runProgram(
        List.of(
            "pg_recvlogical -h 127.0.0.1 -p %d -U kindb -d %s --slot %s %s"
                .formatted(cluster.getAddress(2).port(), name, name, arguments)
                .split(" ")));
  }

  private void subscribe(String publicationName, String options) throws SQLException {
    execute(
        postgres,
        "CREATE SUBSCRIPTION %s CONNECTION 'postgresql://kindb@%s,%s/%s' PUBLICATION %s WITH (%s)"
            .formatted(
                name,
                cluster.getAddress(1),
                cluster.getAddress(2),
                name,
                publicationName,
                options));
  }

  private void assertSubscriberIsEqual(List<String> tableNames) throws Exception {
    String lsn = queryLines(kindb, "SELECT pg_current_wal_lsn()").getFirst();
    waitUntil(
        () ->
            !queryLines(
                    kindb,
                    "SELECT 1 FROM pg_replication_slots WHERE slot_name = '%s' AND confirmed_flush_lsn >= '%s'"
                        .formatted(name, lsn))
                .isEmpty());
    assertEqualTables(postgres, kindb, tableNames);
  }

  private Connection connect(Object address, String parameters) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://%s/%s?%s".formatted(address, name, parameters));
  }
}
