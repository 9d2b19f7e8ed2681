package io.kindb.simulator.cascade;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.partition.state.DeleteLog;
import io.kindb.partition.state.Effect;
import io.kindb.simulator.cluster.SimulatedConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code kindb.deletes} and {@code kindb.undo_delete}. {@code UndoWorkload} covers the faults. */
class UndoTest extends UndoTestBase {
  private static final List<String> TABLES = List.of("workspaces", "users", "projects", "tasks");

  @BeforeEach
  void createTables() {
    client.query(
        """
        CREATE TABLE workspaces (id int PRIMARY KEY, name text UNIQUE);
        CREATE TABLE users (id int PRIMARY KEY, workspace_id int REFERENCES workspaces ON DELETE CASCADE);
        CREATE TABLE projects (id int PRIMARY KEY, workspace_id int REFERENCES workspaces ON DELETE CASCADE);
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE,
          assignee_id int REFERENCES users ON DELETE SET NULL, title text);
        INSERT INTO workspaces VALUES (1, 'one'), (2, 'two');
        INSERT INTO users VALUES (1, 1), (2, 1), (3, 2);
        INSERT INTO projects VALUES (1, 1), (2, 1), (3, 2);
        INSERT INTO tasks SELECT n, 1 + n % 3, 1 + n % 2, 'task ' || n FROM generate_series(1, 30) n""");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM workspaces WHERE id = 1",
        "DELETE FROM workspaces",
        "DELETE FROM users WHERE id = 1",
        "DELETE FROM tasks",
        "BEGIN ISOLATION LEVEL REPEATABLE READ; DELETE FROM workspaces WHERE id = 1; COMMIT",
        "BEGIN; DELETE FROM workspaces WHERE id = 1; SELECT count(*) FROM tasks; COMMIT",
        "BEGIN; UPDATE tasks SET assignee_id = NULL WHERE assignee_id = 1; DELETE FROM users WHERE id = 1; COMMIT",
        "BEGIN; UPDATE tasks SET id = 99 WHERE id = 1; DELETE FROM tasks WHERE id = 99; COMMIT",
        "BEGIN; UPDATE tasks SET title = 'x' WHERE id = 1; DELETE FROM tasks WHERE id = 1; COMMIT"
      })
  void undoRestoresEveryRowAndReference(String delete) {
    List<Object> original = readTables(TABLES);
    client.query(delete);
    List<Object> deleted = readTables(TABLES);
    String id = findNewestId();

    List<String> plan = undoDelete(id, false);
    assertThat(readTables(TABLES)).isEqualTo(deleted).isNotEqualTo(original);
    assertThat(undoDelete(id, true)).isEqualTo(plan).allMatch(line -> line.startsWith("restored"));
    assertThat(readTables(TABLES)).isEqualTo(original);
    assertThat(undoDelete(id, true)).allMatch(line -> line.startsWith("already_restored"));
    simulation.runFor(2_000);
    assertThat(client.query("SELECT * FROM kindb.check")).isEmpty();
  }

  @Test
  void viewListsEachRootWithItsRoleAndTheSizeOfItsDelete() {
    client.query("DELETE FROM projects WHERE id = 3");
    client.query("UPDATE tasks SET id = -id WHERE id = 1");
    client.query("BEGIN; DELETE FROM tasks; ROLLBACK");
    client.query("DELETE FROM users WHERE id <> 2");

    assertThat(
            otherClient.query(
                """
                SELECT table_name, key, role_name, row_count, reference_count,
                  now() - deleted_at BETWEEN '-1 s' AND '1 min' FROM kindb.deletes ORDER BY deleted_at, key"""))
        .containsExactly(
            List.of("projects", "(3)", "kindb", 11L, 0L, true),
            List.of("users", "(1)", "kindb", 2L, 10L, true),
            List.of("users", "(3)", "kindb", 2L, 10L, true));
  }

  @Test
  void viewMergesManyResponsesFromTheNewestDelete() {
    client.query("CREATE TABLE files (name text PRIMARY KEY)");
    for (int number = 100; number < 700; number += 2) {
      client.query(
          "INSERT INTO files SELECT %d + n || repeat('x', 8000) FROM generate_series(0, 1) n"
              .formatted(number));
      client.query("DELETE FROM files");
    }

    assertThat(client.query("SELECT substr(key, 2, 3)::int / 2, row_count FROM kindb.deletes"))
        .isEqualTo(
            LongStream.range(0, 600).mapToObj(index -> List.of((699 - index) / 2, 2L)).toList());
  }

  @Test
  void laterWritesOfAReferenceAreKept() {
    client.query("DELETE FROM users WHERE id = 1");
    String id = findNewestId();
    client.query("UPDATE tasks SET assignee_id = 2 WHERE id IN (2, 4)");
    client.query("UPDATE tasks SET assignee_id = NULL WHERE id = 4");
    client.query("UPDATE tasks SET title = 'new' WHERE id = 6");
    client.query("DELETE FROM tasks WHERE id IN (8, 10)");
    client.query("INSERT INTO tasks VALUES (10, 1)");

    assertThat(undoDelete(id, true))
        .containsExactly(
            "restored 1 row users",
            "restored 11 reference tasks",
            "skipped 3 reference tasks: the reference was written since (10) (2) (4)",
            "skipped 1 reference tasks: the row no longer exists (8)");
    assertThat(
            client.query(
                "SELECT concat(id, ' ', assignee_id, ' ', title) FROM tasks WHERE id IN (2, 4, 6, 10) ORDER BY id"))
        .containsExactly(
            List.of("2 2 task 2"), List.of("4  task 4"), List.of("6 1 new"), List.of("10  "));
  }

  @Test
  void takenKeySkipsItsSubtreeUntilItIsFreeAgain() {
    List<Object> original = readTables(TABLES);
    client.query("DELETE FROM workspaces WHERE id = 1");
    String id = findNewestId();
    client.query("INSERT INTO projects VALUES (2, 2)");

    assertThat(undoDelete(id, true))
        .contains(
            "restored 1 row projects",
            "restored 10 row tasks",
            "skipped 1 row projects: another row has its key in \"projects_pkey\" (2)")
        .anyMatch(line -> line.startsWith("skipped 10 row tasks: its parent in \"projects\""));
    assertThat(countRows("tasks WHERE project_id = 2")).isZero();
    client.query("DELETE FROM projects WHERE id = 2");
    assertThat(undoDelete(id, true)).noneMatch(line -> line.startsWith("skipped"));
    assertThat(readTables(TABLES)).isEqualTo(original);
  }

  @Test
  void takenUniqueValueSkipsItsRow() {
    client.query("DELETE FROM workspaces WHERE id = 2");
    String id = findNewestId();
    client.query("INSERT INTO workspaces VALUES (3, 'two')");

    assertThat(undoDelete(id, true))
        .allMatch(line -> line.startsWith("skipped"))
        .contains(
            "skipped 1 row workspaces: another row has its key in \"workspaces_name_key\" (2)");
  }

  @Test
  void repetitionRestoresNoRowThatWasDeletedAgain() {
    client.query("DELETE FROM projects WHERE id = 1");
    String id = findNewestId();
    undoDelete(id, true);
    client.query("DELETE FROM tasks WHERE id = 3");

    assertThat(undoDelete(id, true))
        .containsExactly("already_restored 1 row projects", "already_restored 10 row tasks");
    assertThat(countRows("tasks WHERE id = 3")).isZero();
  }

  @Test
  void deletesAreUndoneInReverseOrder() {
    List<Object> original = readTables(TABLES);
    client.query("DELETE FROM users WHERE id = 1");
    String firstId = findNewestId();
    client.query("DELETE FROM projects WHERE id = 1");

    undoDelete(findNewestId(), true);
    undoDelete(firstId, true);
    assertThat(readTables(TABLES)).isEqualTo(original);
  }

  @Test
  void laterDeleteOfAParentAppliesItsAction() {
    client.query("DELETE FROM tasks WHERE id IN (2, 3, 6)");
    String id = findNewestId();
    client.query("DELETE FROM users WHERE id = 1");
    client.query("DELETE FROM projects WHERE id = 3");

    assertThat(undoDelete(id, true))
        .containsExactly(
            "restored 2 row tasks",
            "skipped 1 row tasks: its parent in \"projects\" is missing or was skipped (2)",
            "skipped 1 reference tasks: the referenced row no longer exists (6)");
    assertThat(countRows("tasks WHERE id = 6 AND assignee_id IS NULL")).isOne();
    assertThat(undoDelete(id, true)).filteredOn(line -> line.startsWith("skipped")).hasSize(2);
  }

  @Test
  void rowsAreRestoredUnderTheCurrentSchema() {
    client.query(
        "CREATE TABLE labels (project_id int REFERENCES projects ON DELETE CASCADE); INSERT INTO labels VALUES (1)");
    client.query("DELETE FROM projects WHERE id = 1");
    String id = findNewestId();
    client.query(
        """
        DROP TABLE labels;
        ALTER TABLE tasks DROP title, ADD priority int NOT NULL DEFAULT 7, ADD CONSTRAINT other CHECK (id <> 3);
        CREATE INDEX ON tasks (priority)""");

    assertThat(undoDelete(id, true))
        .containsExactly(
            "restored 1 row projects",
            "restored 9 row tasks",
            "skipped 1 row tasks: new row for relation \"tasks\" violates check constraint \"other\" (3)",
            "skipped 1 row : the table was dropped, truncated or rewritten");
    assertThat(countRows("tasks WHERE priority = 7")).isEqualTo(29);
    assertThat(client.query("SELECT * FROM kindb.check")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void undoFiresNoTriggerAndNamesThem(boolean cascadesInTransaction) {
    client.query(
        """
        ALTER TABLE tasks ADD updated_at timestamptz;
        CREATE TABLE events (name text);
        CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at := now(); RETURN NEW; END';
        CREATE FUNCTION log_event() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO events VALUES (TG_OP); RETURN NULL; END';
        CREATE TRIGGER touch BEFORE UPDATE ON tasks FOR EACH ROW EXECUTE FUNCTION touch();
        CREATE TRIGGER log_event AFTER INSERT %s ON tasks FOR EACH ROW EXECUTE FUNCTION log_event()"""
            .formatted(cascadesInTransaction ? "OR UPDATE OR DELETE" : ""));
    client.query("DELETE FROM workspaces WHERE id = 1");
    String query =
        "SELECT (SELECT count(*) FROM events), max(updated_at) FROM tasks WHERE project_id = 3";
    List<List<Object>> afterDelete = client.query(query);

    String id = findNewestId();
    for (boolean applies : List.of(false, true, true)) {
      assertThat(undoDelete(id, applies))
          .filteredOn(line -> line.startsWith("skipped"))
          .containsExactly(
              "skipped 2 trigger tasks: an undo neither fires triggers nor reverts their writes log_event touch");
    }
    assertThat(countRows("tasks WHERE assignee_id = 1 + id % 2")).isEqualTo(30);
    assertThat(client.query(query)).isEqualTo(afterDelete);
    assertThat(afterDelete.getFirst()).doesNotContainNull();
  }

  @Test
  void chainsAndCyclesAreRestoredAcrossBatches() {
    client.query(
        """
        CREATE TABLE links (id int PRIMARY KEY, next int NOT NULL REFERENCES links ON DELETE CASCADE);
        INSERT INTO links SELECT n, CASE n WHEN 5000 THEN 2800 ELSE n + 1 END FROM generate_series(1, 5000) n;
        ALTER TABLE projects ADD lead_id int REFERENCES tasks;
        UPDATE projects SET lead_id = 3 WHERE id = 1""");
    List<String> tables = List.of("links", "projects", "tasks");
    List<Object> original = readTables(tables);
    client.query("BEGIN; DELETE FROM links; DELETE FROM projects WHERE id = 1; COMMIT");

    assertThat(undoDelete(findNewestId(), false)).allMatch(line -> line.startsWith("restored"));
    undoDelete(findNewestId(), true);
    assertThat(readTables(tables)).isEqualTo(original);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void subtreeThatIsRemovedByRangeIsRetainedOnce(boolean losesLeader) {
    client.query(
        """
        CREATE TABLE files (workspace_id int REFERENCES workspaces ON DELETE CASCADE, id int, body text,
          PRIMARY KEY (workspace_id, id));
        INSERT INTO files SELECT 2, n, repeat('x', 400) || n FROM generate_series(1, 4000) n;
        SET cascade_wait = 0""");
    List<Object> original = readTables(List.of("files"));
    var effects = new ArrayList<Effect>();
    cluster.addEffectListener(effects::add);
    client.query("DELETE FROM workspaces WHERE id = 2");
    if (losesLeader) {
      simulation.runUntil(
          () -> effects.stream().filter(Effect.StageDeletePage.class::isInstance).count() > 6);
      IntStream.range(0, 3).forEach(cluster::crashNode);
      IntStream.range(0, 3).forEach(cluster::startNode);
      cluster.waitUntilReady();
    }
    SimulatedConnection connection = cluster.connect(2);

    String id =
        (String) connection.query("SELECT delete_id FROM kindb.deletes").getFirst().getFirst();
    assertThat(connection.query("SELECT kindb.undo_delete('%s', true)".formatted(id)).toString())
        .doesNotContain("skipped");
    assertThat(effects)
        .anyMatch(
            effect -> effect instanceof Effect.Mutate mutate && !mutate.removedRanges().isEmpty());
    assertThat(connection.query("SELECT row_count FROM kindb.deletes"))
        .containsExactly(List.of(4_013L));
    assertThat(connection.query("SELECT * FROM files ORDER BY id")).isEqualTo(original.getFirst());
  }

  @Test
  void retentionEndsTheUndoAndFreesTheRows() {
    client.query("DELETE FROM projects WHERE id = 1");
    String id = findNewestId();
    assertThat(cluster.listStoredRelationIds()).contains(DeleteLog.RELATION_ID);
    setRetention(30);
    assertThat(undoDelete(id, false)).isNotEmpty();

    simulation.runFor(30_000);
    assertThat(countRows("kindb.deletes")).isZero();
    assertUndoFails(id, SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
    simulation.runFor(301_000);
    assertThat(cluster.listStoredRelationIds()).doesNotContain(DeleteLog.RELATION_ID);
  }

  @Test
  void zeroRetentionKeepsNothing() {
    client.query("DELETE FROM projects WHERE id = 1");
    String id = findNewestId();
    setRetention(0);
    client.query("DELETE FROM projects WHERE id = 2");
    simulation.runFor(1_000);
    assertThat(cluster.listStoredRelationIds()).doesNotContain(DeleteLog.RELATION_ID);

    setRetention(3_600);
    assertUndoFails(id, SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
    client.query("DELETE FROM projects WHERE id = 3");
    assertThat(client.query("SELECT key FROM kindb.deletes")).containsExactly(List.of("(3)"));
  }

  @Test
  void invalidRequestsAreRefused() {
    client.query("DELETE FROM projects WHERE id = 1");
    String id = findNewestId();

    assertUndoFails("1", SqlState.INVALID_TEXT_REPRESENTATION);
    assertUndoFails("7fffffffffffffff-fffffff", SqlState.UNDEFINED_OBJECT);
    assertUndoFails("0000000000000000-0", SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
    otherClient.query("BEGIN READ ONLY");
    assertUndoFails(id, SqlState.READ_ONLY_SQL_TRANSACTION);
    assertThat(client.query("SELECT 1 FROM projects WHERE id = 1")).isEmpty();
  }

  private void assertUndoFails(String id, SqlState expected) {
    assertThat(
            otherClient
                .awaitResult("SELECT kindb.undo_delete('%s', true)".formatted(id))
                .getSqlState())
        .isEqualTo(expected);
  }
}
