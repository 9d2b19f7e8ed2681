package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The status page in a browser. It needs chromium, Node.js and npm. */
@Timeout(600)
class StatusPageTest {
  private static final List<String> ACTIONS =
      List.of("CASCADE", "SET NULL", "RESTRICT", "NO ACTION");

  @TempDir Path directory;

  @Test
  void showsFortyTablesASchemaChangeAndItsOwnNodeHanging() throws Exception {
    Path script = Programs.installNodeProject("status-page", directory).resolve("check-page.js");
    var cluster = new TestCluster(directory.resolve("cluster"));
    cluster.start();
    try (ScheduledExecutorService traffic = Executors.newSingleThreadScheduledExecutor();
        Connection migration = cluster.connect(1);
        Statement statement = migration.createStatement()) {
      cluster.execute(createSchema());
      statement.execute("BEGIN; ALTER TABLE table_1 ADD COLUMN due date");
      var _ =
          traffic.scheduleWithFixedDelay(() -> runQuery(cluster), 0, 100, TimeUnit.MILLISECONDS);
      Path screenshot = Path.of("target", "status-page.png");

      Programs.runProgram(
          List.of(
              "node",
              script.toString(),
              "http://127.0.0.1:" + cluster.getAddress(0).getAdminPort(),
              Long.toString(cluster.getNode(0).findProcess().orElseThrow().pid()),
              screenshot.toString()));

      assertThat(screenshot).isNotEmptyFile();
    } finally {
      cluster.stop();
    }
  }

  @Test
  void namesALockHolderAndAFailingStatement() throws Exception {
    Path script =
        Programs.installNodeProject("status-page", directory).resolve("check-diagnosis.js");
    var cluster = new TestCluster(directory.resolve("cluster"));
    cluster.start();
    try (ScheduledExecutorService traffic = Executors.newScheduledThreadPool(2);
        Connection failing = cluster.connect(2);
        Connection holder = cluster.connect(1);
        Statement statement = holder.createStatement()) {
      cluster.execute(
          "CREATE TABLE tasks (id int PRIMARY KEY, title text); INSERT INTO tasks VALUES (1)");
      statement.execute("BEGIN; SELECT * FROM tasks WHERE id = 1 FOR UPDATE");
      var _ =
          traffic.submit(
              () ->
                  cluster.queryNumbers(
                      0, "UPDATE tasks SET title = 'confidential' WHERE id = 1 RETURNING id"));
      var _ =
          traffic.scheduleWithFixedDelay(
              () ->
                  assertThatThrownBy(
                      () -> failing.createStatement().execute("SELECT due FROM tasks")),
              0,
              50,
              TimeUnit.MILLISECONDS);
      Path screenshot = Path.of("target", "status-page-diagnosis.png");

      Programs.runProgram(
          List.of(
              "node",
              script.toString(),
              "http://127.0.0.1:" + cluster.getAddress(0).getAdminPort(),
              screenshot.toString()));

      assertThat(screenshot).isNotEmptyFile();
    } finally {
      cluster.stop();
    }
  }

  /** Returns 40 tables. Most have two parents, and some a long name. */
  private static String createSchema() {
    var sql =
        new StringBuilder(
            """
            CREATE TABLE "<b>links</b>" (id int PRIMARY KEY,
              parent_id int CONSTRAINT "<i>parent</i>" REFERENCES "<b>links</b>");
            CREATE TABLE table_1 (id int PRIMARY KEY);
            """);
    for (int number = 2; number < 40; number++) {
      sql.append(
          """
          CREATE TABLE %s (id int PRIMARY KEY,
            first_id int REFERENCES table_%d ON DELETE CASCADE,
            second_id int REFERENCES table_%d ON DELETE %s);
          """
              .formatted(
                  (number > 33 ? "notification_preference_history_" : "table_") + number,
                  number / 2,
                  1 + number * 7 % (number / 2),
                  ACTIONS.get(number % ACTIONS.size())));
    }
    return sql.toString();
  }

  private static void runQuery(TestCluster cluster) {
    try {
      cluster.queryNumbers(2, "SELECT 1");
    } catch (SQLException exception) {
      throw new IllegalStateException(exception);
    }
  }
}
