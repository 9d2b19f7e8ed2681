package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.bench.jdbc.Database;
import io.kindb.bench.mix.Interval;
import io.kindb.bench.mix.Mix;
import io.kindb.bench.mix.MixReport;
import io.kindb.bench.mix.MixSettings;
import io.kindb.bench.mix.Traffic;
import io.kindb.bench.schema.Share;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.IntStream;
import org.flywaydb.core.Flyway;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/**
 * Migrations of the table {@code tasks}, by Flyway and in batches, while the mix reads, writes and
 * cascades through it. {@code -Dkindb.taskCount=200000} runs it at full size.
 */
@Timeout(900)
class FlywayMigrationTest {
  private static final int TASK_COUNT = Integer.getInteger("kindb.taskCount", 2000);
  private static final int ROWS_PER_TASK = 7;
  private static final int REQUESTS_PER_SECOND = Integer.getInteger("kindb.mixRate", 200);

  /**
   * The mix deletes users meanwhile. The last statement fails while {@code quotas} has a negative
   * row.
   */
  private static final String MIGRATION =
      """
      CREATE TABLE priorities (id integer PRIMARY KEY);
      INSERT INTO priorities SELECT generate_series(0, 99);
      ALTER TABLE tasks ADD COLUMN priority_id integer;
      ALTER TABLE tasks ADD COLUMN reviewer_id bigint REFERENCES users ON DELETE SET NULL;
      UPDATE tasks SET priority_id = abs(id % 100), reviewer_id = assignee_id;
      ALTER TABLE tasks ADD CONSTRAINT task_priority FOREIGN KEY (priority_id) REFERENCES priorities;
      CREATE INDEX task_priority_index ON tasks (project_id, priority_id);
      ALTER TABLE quotas ADD CHECK (seat_count >= 0);
      """;

  private static final String COUNT_NEW_OBJECTS =
      """
      SELECT (SELECT count(*) FROM pg_class WHERE relname IN ('priorities', 'task_priority_index'))
        + (SELECT count(*) FROM pg_constraint WHERE conname = 'task_priority')
        + (SELECT count(*) FROM information_schema.columns WHERE column_name = 'priority_id')
      """;

  @TempDir Path directory;

  private TestCluster cluster;
  private Flyway flyway;

  @BeforeEach
  void loadCluster() throws IOException, SQLException {
    cluster = new TestCluster(directory.resolve("kindb"));
    cluster.start(TASK_COUNT > 20_000 ? "4G" : "512M");
    cluster.runBenchmark("load --rows " + ROWS_PER_TASK * TASK_COUNT);
    cluster.execute("CREATE TABLE quotas (seat_count integer PRIMARY KEY)");
    cluster.execute("INSERT INTO quotas VALUES (-1)");
    Path migrations = Files.createDirectory(directory.resolve("migrations"));
    Files.writeString(migrations.resolve("V2__priorities.sql"), MIGRATION);
    flyway =
        Flyway.configure()
            .dataSource("jdbc:postgresql://" + cluster.getAddress(0) + "/kindb", "kindb", "")
            .locations("filesystem:" + migrations)
            .load();
    flyway.baseline();
  }

  @AfterEach
  void stopCluster() {
    cluster.stop();
  }

  @Test
  void failedMigrationLeavesNothingAndSucceedsLaterWithoutFailingOtherRequests() throws Exception {
    var phases = new LinkedHashMap<String, Interval>();
    try (var mix = createMix()) {
      try (Traffic traffic = mix.startTraffic(REQUESTS_PER_SECOND)) {
        // Long enough at full size for the nodes to compile their code.
        Thread.sleep(TASK_COUNT / 10);
        phases.put("Failed migration", traffic.startInterval());
        assertThatThrownBy(flyway::migrate).hasMessageContaining("23514");
        assertThat(cluster.queryNumbers(1, COUNT_NEW_OBJECTS)).containsExactly(0L);

        cluster.execute("DELETE FROM quotas");
        phases.put("Repeated migration", traffic.startInterval());
        assertThat(flyway.migrate().migrationsExecuted).isEqualTo(1);
        assertThat(cluster.queryNumbers(2, COUNT_NEW_OBJECTS)).containsExactly(4L);
      }
      phases.forEach((name, phase) -> assertNoRequestFailed(name, phase.createReport()));
      assertThat(mix.verifyContents().violations()).isEmpty();
    }
    assertOldTasksAreFilled();
    cluster.assertClean();
  }

  /** The first recipe of docs/migrations.md. A default replaces the code that sets the column. */
  @Test
  void backfillInBatchesFailsNoRequest() throws Exception {
    cluster.execute("CREATE TABLE priorities (id integer PRIMARY KEY)");
    cluster.execute("INSERT INTO priorities SELECT generate_series(0, 100)");

    try (var mix = createMix()) {
      Interval migration;
      try (Traffic traffic = mix.startTraffic(REQUESTS_PER_SECOND)) {
        Thread.sleep(TASK_COUNT / 10);
        migration = traffic.startInterval();
        cluster.execute("ALTER TABLE tasks ADD priority_id integer");
        cluster.execute("ALTER TABLE tasks ALTER priority_id SET DEFAULT 100");
        fillInBatches();
        cluster.execute(
            "ALTER TABLE tasks ALTER priority_id SET NOT NULL, ADD FOREIGN KEY (priority_id) REFERENCES priorities");
        cluster.execute("CREATE INDEX ON tasks (priority_id, id)");
      }
      assertNoRequestFailed("Migration in batches", migration.createReport());
      assertThat(mix.verifyContents().violations()).isEmpty();
    }

    assertThat(
            cluster.queryNumbers(
                1, "SELECT count(*) FROM tasks WHERE priority_id NOT IN (100, abs(id % 100))"))
        .containsExactly(0L);
    assertThat(
            cluster
                .queryNumbers(1, "SELECT count(*) FROM tasks WHERE priority_id < 100")
                .getFirst())
        .isGreaterThan(TASK_COUNT / 2);
    cluster.assertClean();
  }

  private void fillInBatches() throws SQLException {
    String batch =
        """
        WITH filled AS (
          UPDATE tasks SET priority_id = abs(id %% 100)
          WHERE id IN (SELECT id FROM tasks WHERE priority_id IS NULL LIMIT %d) RETURNING 1)
        SELECT count(*) FROM filled"""
            .formatted(Math.min(1_000, TASK_COUNT / 10));
    for (boolean hasRows = true; hasRows; ) {
      try {
        hasRows = cluster.queryNumbers(0, batch).getFirst() > 0;
      } catch (SQLException error) {
        assertThat(error.getSQLState()).as(error.getMessage()).isIn("40001", "40P01");
      }
    }
  }

  private Mix createMix() throws SQLException, InterruptedException {
    var database =
        Database.createLocal(
            IntStream.range(0, 3).mapToObj(index -> cluster.getAddress(index).toString()).toList());
    return new Mix(database, new MixSettings(Share.ALL, 32, 1, List.of()));
  }

  private static void assertNoRequestFailed(String phaseName, MixReport report) {
    LoggerFactory.getLogger(FlywayMigrationTest.class)
        .info("{}:\n{}", phaseName, report.formatText());
    assertThat(report.allRequests().count()).isPositive();
    assertThat(report.events().retries()).as(report.formatText()).isZero();
    assertThat(report.events().unknownOutcomes()).as(report.formatText()).isZero();
  }

  /** Only the tasks that the mix inserted after the migration have no priority. */
  private void assertOldTasksAreFilled() throws SQLException {
    long filledCount = cluster.queryNumbers(1, "SELECT count(priority_id) FROM tasks").getFirst();
    long taskCount = cluster.queryNumbers(1, "SELECT count(*) FROM tasks").getFirst();
    LoggerFactory.getLogger(FlywayMigrationTest.class)
        .info("{} of {} tasks are filled", filledCount, taskCount);
    assertThat(filledCount).isGreaterThan(taskCount / 2);
    assertThat(
            cluster.queryNumbers(
                2, "SELECT count(*) FROM tasks WHERE priority_id <> abs(id % 100)"))
        .containsExactly(0L);
    assertThatThrownBy(() -> cluster.execute("DELETE FROM priorities"))
        .hasMessageContaining("task_priority");
  }
}
