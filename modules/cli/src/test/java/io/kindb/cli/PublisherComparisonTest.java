package io.kindb.cli;

import static io.kindb.cli.PublisherWorkload.PUBLISH_LISTS;
import static io.kindb.cli.PublisherWorkload.SCHEMA;
import static io.kindb.cli.PublisherWorkload.TABLE_NAMES;
import static io.kindb.cli.TestCluster.waitUntil;
import static io.kindb.cli.TestQueries.execute;
import static io.kindb.cli.TestQueries.queryLines;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.testing.PostgresServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the same random transactions on KinDB and on a PostgreSQL publisher, and compares their
 * subscribers, which restart at random. A seed selects the {@code publish} list, and whether the
 * subscribers enforce their foreign keys. Set {@code kindb.seedCount} for more seeds.
 */
@Timeout(300)
class PublisherComparisonTest {
  private static final int CASE_COUNT = 50;
  private static final int SETUP_COUNT = PUBLISH_LISTS.size() + 1;

  @RegisterExtension static final PostgresServer POSTGRES = new PostgresServer();
  @TempDir static Path directory;
  private static TestCluster cluster;

  /** A publisher, and the PostgreSQL database with its subscription {@code name}. */
  private record Pair(String name, Connection publisher, Connection subscriber)
      implements AutoCloseable {
    @Override
    public void close() throws SQLException {
      execute(subscriber, "DROP SUBSCRIPTION IF EXISTS " + name);
      subscriber.close();
      publisher.close();
    }
  }

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(directory);
    cluster.start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.stop();
  }

  static IntStream listSeeds() {
    int firstSeed = Integer.getInteger("kindb.seed", 0);
    return IntStream.range(
        firstSeed, firstSeed + Integer.getInteger("kindb.seedCount", SETUP_COUNT));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void subscribersOfBothPublishersAreEqual(int seed) throws Exception {
    var random = new Random(seed);
    boolean enforcesKeys = seed % SETUP_COUNT == PUBLISH_LISTS.size();
    int listIndex = enforcesKeys ? 0 : seed % SETUP_COUNT;
    String publish = PUBLISH_LISTS.get(listIndex);
    try (Pair expected = createPair("postgres" + seed, POSTGRES.getHost(), publish, enforcesKeys);
        Pair actual =
            createPair("kindb" + seed, cluster.getAddress(seed % 3), publish, enforcesKeys)) {
      var workload = new PublisherWorkload(expected.publisher, random, listIndex == 0);
      var history = new ArrayList<String>();
      for (int count = 0; count < 6; count++) {
        runStatements(actual, workload.insertRows(), history);
      }
      for (Pair pair : List.of(expected, actual)) {
        awaitMarker(pair, 1);
        execute(pair.publisher, "ALTER PUBLICATION board SET (publish = '%s')".formatted(publish));
        for (String tableName : TABLE_NAMES) {
          execute(pair.subscriber, "UPDATE %s SET update_count = 100".formatted(tableName));
        }
      }
      for (int count = 0; count < CASE_COUNT; count++) {
        runStatements(actual, workload.runCase(), history);
        if (random.nextInt(12) == 0) {
          execute(actual.subscriber, "SELECT pg_terminate_backend(pid) FROM pg_stat_subscription");
        }
      }
      awaitMarker(expected, 2);
      awaitMarker(actual, 2);

      for (String tableName : TABLE_NAMES) {
        String query =
            "SELECT to_jsonb(t) - 'arrival', rank() OVER (ORDER BY arrival) FROM %s t"
                .formatted(tableName);
        assertThat(queryLines(actual.subscriber, query))
            .as("table=%s publish=%s after %s", tableName, publish, history)
            .isEqualTo(queryLines(expected.subscriber, query));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE staged; INSERT INTO staged VALUES (2, 2); ALTER TABLE events RENAME TO retired; ALTER TABLE staged RENAME TO events; ALTER TABLE retired RENAME TO staged",
        "ALTER TABLE events RENAME TO retired; ALTER TABLE staged RENAME TO events; TRUNCATE events; ALTER TABLE events RENAME TO staged",
        "TRUNCATE events; ALTER TABLE events RENAME TO retired; ALTER TABLE staged RENAME TO events; TRUNCATE events",
        "INSERT INTO cards VALUES (2); ALTER TABLE cards ADD label text; UPDATE cards SET label = 'a'",
        "INSERT INTO cards VALUES (2); ALTER TABLE cards ADD label text DEFAULT 'none'"
      })
  void subscribersAreEqualAfterAMigration(String sql) throws Exception {
    String suffix = Integer.toHexString(sql.hashCode());
    String publish = PUBLISH_LISTS.getFirst();
    try (Pair expected = createPair("postgres" + suffix, POSTGRES.getHost(), publish, false);
        Pair actual = createPair("kindb" + suffix, cluster.getAddress(0), publish, false)) {
      for (Pair pair : List.of(expected, actual)) {
        String createTable = "CREATE TABLE staged (id int PRIMARY KEY, points int)";
        execute(pair.publisher, createTable + "; ALTER PUBLICATION outbox ADD TABLE staged");
        execute(
            pair.subscriber,
            createTable
                + "; ALTER TABLE cards ALTER label SET DEFAULT 'none', ALTER label SET NOT NULL");
        execute(
            pair.subscriber,
            "ALTER SUBSCRIPTION %s REFRESH PUBLICATION WITH (copy_data = false)"
                .formatted(pair.name));
        execute(
            pair.publisher,
            "INSERT INTO staged VALUES (1); INSERT INTO events VALUES (1); INSERT INTO cards VALUES (1)");
        execute(pair.publisher, "BEGIN; %s; COMMIT".formatted(sql));
        awaitMarker(pair, 1);
      }
      for (String tableName : List.of("cards", "events", "staged")) {
        String query = "TABLE %s ORDER BY id".formatted(tableName);
        assertThat(queryLines(actual.subscriber, query))
            .as("table=%s", tableName)
            .isEqualTo(queryLines(expected.subscriber, query));
      }
    }
  }

  private static void runStatements(Pair pair, List<String> statements, List<String> history)
      throws SQLException {
    for (String sql : statements) {
      history.add(sql);
      execute(pair.publisher, sql);
    }
  }

  private static Pair createPair(String name, Object address, String publish, boolean enforcesKeys)
      throws Exception {
    var pair =
        new Pair(
            name,
            createDatabase(address, name),
            createDatabase(POSTGRES.getHost(), name + "_copy"));
    execute(pair.publisher, SCHEMA);
    execute(
        pair.publisher,
        """
        CREATE PUBLICATION board FOR TABLE users, lists, cards, notes;
        CREATE PUBLICATION outbox FOR TABLE events WITH (publish = '%s');
        CREATE PUBLICATION markers FOR TABLE markers"""
            .formatted(publish));
    execute(
        pair.publisher,
        "SELECT pg_create_logical_replication_slot('%s', 'pgoutput')".formatted(name));
    execute(pair.subscriber, SCHEMA + "; ALTER TABLE cards ADD label text");
    addOwnColumns(pair.subscriber, /* countsUpdates= */ !enforcesKeys);
    if (enforcesKeys) {
      for (String sql :
          queryLines(
              pair.subscriber,
              "SELECT format('ALTER TABLE %s ENABLE ALWAYS TRIGGER %I', tgrelid::regclass, tgname) FROM pg_trigger WHERE tgisinternal")) {
        execute(pair.subscriber, sql);
      }
    }
    execute(
        pair.subscriber,
        "CREATE SUBSCRIPTION %1$s CONNECTION 'postgresql://kindb@%2$s/%1$s' PUBLICATION board, outbox, markers WITH (create_slot = false, copy_data = false)"
            .formatted(name, address));
    return pair;
  }

  /**
   * A row keeps these columns only if it gets the same events from both publishers. A subscriber's
   * own referential actions would count as updates too, depending on the order within a cascade.
   */
  private static void addOwnColumns(Connection subscriber, boolean countsUpdates)
      throws SQLException {
    execute(
        subscriber,
        "CREATE FUNCTION count_update() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.update_count = OLD.update_count + 1; RETURN NEW; END'");
    for (String tableName : TABLE_NAMES) {
      execute(
          subscriber,
          """
          ALTER TABLE %1$s ADD update_count int NOT NULL DEFAULT 0, ADD arrival bigserial;
          CREATE TRIGGER counter BEFORE UPDATE ON %1$s FOR EACH ROW EXECUTE FUNCTION count_update();
          ALTER TABLE %1$s %2$s TRIGGER counter"""
              .formatted(tableName, countsUpdates ? "ENABLE ALWAYS" : "DISABLE"));
    }
  }

  private static Connection createDatabase(Object address, String name) throws SQLException {
    String url = "jdbc:postgresql://%s/%s?user=kindb";
    try (Connection connection = DriverManager.getConnection(url.formatted(address, "kindb"))) {
      execute(connection, "CREATE DATABASE " + name);
    }
    return DriverManager.getConnection(url.formatted(address, name));
  }

  /** The current LSN awaits the tombstones of the ended cascades, which delay their deletes. */
  private static void awaitMarker(Pair pair, int id) throws Exception {
    execute(pair.publisher, "SELECT pg_current_wal_lsn()");
    execute(pair.publisher, "INSERT INTO markers VALUES (%d)".formatted(id));
    String errorQuery =
        "SELECT subname FROM pg_stat_subscription_stats WHERE apply_error_count > 0 AND subname = '%s'"
            .formatted(pair.name);
    waitUntil(
        () -> {
          assertThat(queryLines(pair.subscriber, errorQuery)).as("stopped subscription").isEmpty();
          return !queryLines(pair.subscriber, "SELECT 1 FROM markers WHERE id = " + id).isEmpty();
        });
  }
}
