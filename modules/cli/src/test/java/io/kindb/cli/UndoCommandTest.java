package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code kindb undo} on real nodes. The simulator's {@code UndoTest} covers what it restores. */
@Timeout(300)
class UndoCommandTest {
  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws SQLException {
    cluster = new TestCluster(directory);
    cluster.start();
    cluster.execute(
        """
        CREATE TABLE users (id int PRIMARY KEY);
        CREATE TABLE projects (id int PRIMARY KEY);
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE,
          assignee_id int REFERENCES users ON DELETE SET NULL);
        CREATE USER writer PASSWORD 'secret' IN ROLE pg_read_all_data, pg_write_all_data""");
    cluster.execute(
        """
        INSERT INTO users VALUES (1), (2), (3);
        INSERT INTO projects VALUES (1), (2);
        INSERT INTO tasks VALUES (1, 2, 1), (2, 2, 1)""");
  }

  @AfterAll
  static void stopCluster() {
    cluster.stop();
  }

  @Test
  void undoContinuesAfterTheLossOfItsNode() throws Exception {
    for (int start = 100; start < 40_100; start += 10_000) {
      cluster.execute(
          "INSERT INTO tasks SELECT %d + n, 1, 2 FROM generate_series(1, 10000) n"
              .formatted(start));
    }
    String countQuery = "SELECT count(*) FROM tasks WHERE project_id = 1 AND assignee_id = 2";
    cluster.execute("DELETE FROM projects WHERE id = 1");
    String id = findDeleteId("table_name = 'projects' AND row_count = 40001");
    assertThat(runUndo(0, id))
        .isEqualTo(
            new TestCluster.Result(
                0,
                """
                Would restore 1 row of projects
                Would restore 40000 rows of tasks
                Nothing was changed. --apply would restore 40001 rows and references, and skip 0.
                """));

    var interrupted = new FutureTask<>(() -> runUndo(2, id, "--apply"));
    Thread.ofVirtual().start(interrupted);
    while (cluster.queryNumbers(0, "SELECT id FROM tasks WHERE project_id = 1 LIMIT 1").isEmpty()) {
      assertThat(interrupted).isNotDone();
    }
    cluster.getNode(2).kill();
    assertThat(interrupted.get().output()).contains("Repeat the command");
    TestCluster.Result resumed = runUndo(1, id, "--apply");

    assertThat(resumed.exitStatus()).as(resumed.output()).isZero();
    assertThat(resumed.output()).contains("Already restored 1 row of projects", "skipped none");
    assertThat(cluster.queryNumbers(0, countQuery)).containsExactly(40_000L);
    cluster.runClusterCommand("start-node", "--node", 2);
    cluster.assertClean();
  }

  @Test
  void onlyASuperuserUndoesAndASkippedReferenceFailsTheCommand() throws Exception {
    try (Connection writer =
        DriverManager.getConnection(
            "jdbc:postgresql://" + cluster.getAddress(1) + "/kindb", "writer", "secret")) {
      TestQueries.execute(writer, "DELETE FROM users WHERE id = 1");
      TestQueries.execute(writer, "UPDATE tasks SET assignee_id = 3 WHERE id = 2");
      String id = findDeleteId("key = '(1)' AND role_name = 'writer'");
      TestQueries.assertSqlState(writer, "TABLE kindb.deletes", "42501");
      TestQueries.assertSqlState(
          writer, "SELECT kindb.undo_delete('%s', false)".formatted(id), "42501");

      TestCluster.Result result = runUndo(0, id, "--apply");
      assertThat(result.exitStatus()).isOne();
      assertThat(result.output())
          .contains("Skipped 1 reference of tasks: the reference was written since\n  (2)\n");
    }
    assertThat(cluster.queryNumbers(0, "SELECT assignee_id FROM tasks WHERE id < 3 ORDER BY id"))
        .containsExactly(1L, 3L);
  }

  @Test
  void triggerOfARestoredTableFailsTheCommand() throws Exception {
    cluster.execute(
        """
        CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO notes VALUES (1);
        CREATE TABLE totals (note_count int); INSERT INTO totals VALUES (1);
        CREATE FUNCTION count_notes() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN UPDATE totals SET note_count = note_count - 1; RETURN NULL; END';
        CREATE TRIGGER counted AFTER DELETE ON notes FOR EACH ROW EXECUTE FUNCTION count_notes();
        CREATE TRIGGER unrelated AFTER UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION count_notes()""");
    cluster.execute("DELETE FROM notes");

    TestCluster.Result result = runUndo(0, findDeleteId("table_name = 'notes'"), "--apply");
    assertThat(result.exitStatus()).isOne();
    assertThat(result.output())
        .contains("Restored 1 row of notes", "Skipped 1 trigger of notes: ", "\n  counted\n")
        .contains("The undo is incomplete")
        .doesNotContain("unrelated");
  }

  @Test
  void zeroRetentionRemovesTheDeletes() throws Exception {
    cluster.execute("INSERT INTO users VALUES (9)");
    cluster.execute("DELETE FROM users WHERE id = 9");
    String id = findDeleteId("key = '(9)'");

    assertThat(setRetention("8d").output()).contains("at most 7d");
    assertThat(setRetention("0").exitStatus()).isZero();
    TestCluster.waitUntil(() -> cluster.queryNumbers(0, "SELECT 1 FROM kindb.deletes").isEmpty());
    assertThat(runUndo(0, id, "--apply").output()).contains("are not retained");
    assertThat(setRetention("1h").exitStatus()).isZero();
    TestCluster.waitUntil(
        () -> {
          cluster.execute("INSERT INTO users VALUES (9)");
          cluster.execute("DELETE FROM users WHERE id = 9");
          return !cluster.queryNumbers(0, "SELECT 1 FROM kindb.deletes").isEmpty();
        });
  }

  private static TestCluster.Result setRetention(String duration) {
    return TestCluster.runCommand(
        "configure", "--host", cluster.getAddress(0), "--undo-retention", duration);
  }

  private static TestCluster.Result runUndo(int nodeIndex, String id, String... options) {
    return TestCluster.runCommand(
        Stream.concat(
                Stream.of("undo", "--host", cluster.getAddress(nodeIndex), "--delete", id),
                Stream.of(options))
            .toArray());
  }

  private static String findDeleteId(String condition) throws SQLException, IOException {
    try (Connection connection = cluster.connect(0)) {
      return TestQueries.queryLines(
              connection, "SELECT delete_id FROM kindb.deletes WHERE " + condition)
          .getFirst();
    }
  }
}
