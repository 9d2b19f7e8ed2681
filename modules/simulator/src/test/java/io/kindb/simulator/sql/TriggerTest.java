package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.cluster.TwoClientTestBase;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Triggers and functions beside other sessions, cascades, schema changes and faults. */
class TriggerTest extends TwoClientTestBase {
  private static final String CREATE_COUNTER =
      "CREATE TRIGGER counter AFTER INSERT OR DELETE OR UPDATE OF project_id ON tasks FOR EACH ROW EXECUTE FUNCTION count_tasks()";
  private static final String WRONG_COUNTERS =
      "projects p WHERE task_count <> (SELECT count(*) FROM tasks WHERE project_id = p.id)";

  @BeforeEach
  void createTables() {
    cluster.waitUntilLatestVersionIsActive();
    client.query(
        """
        CREATE TABLE users (id int PRIMARY KEY);
        CREATE TABLE projects (id int PRIMARY KEY, task_count int NOT NULL DEFAULT 0);
        CREATE TABLE tasks (id bigserial PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE,
          owner_id int REFERENCES users ON DELETE CASCADE, reviewer_id int REFERENCES users ON DELETE SET NULL, updated_at timestamptz);
        CREATE FUNCTION count_tasks() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          UPDATE projects SET task_count = task_count - 1 WHERE id = OLD.project_id;
          UPDATE projects SET task_count = task_count + 1 WHERE id = NEW.project_id;
          RETURN NULL; END $$;
        CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.updated_at = now(); RETURN NEW; END';
        INSERT INTO users SELECT generate_series(0, 7);
        INSERT INTO projects SELECT generate_series(0, 3)""");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void countersStayExactUnderConflictsSchemaChangesAndACrash(long seed) {
    client.query(CREATE_COUNTER);
    var random = new Random(seed);
    var results = new ArrayList<SqlResult>();
    List<Promise<Unit>> workers =
        IntStream.range(0, 6)
            .mapToObj(
                index -> {
                  SimulatedConnection connection = cluster.connect(index % 2);
                  return Promise.repeatWhile(
                      () ->
                          connection
                              .execute(drawStatement(random))
                              .map(result -> results.add(result) && results.size() < 600));
                })
            .toList();
    for (int round = 0; round < 4; round++) {
      int resultCount = 100 * (round + 1);
      simulation.runUntil(() -> results.size() >= resultCount);
      if (round == 2) {
        cluster.crashNode(2);
      }
      client.query(
          "ALTER TABLE %s ADD extra%d int".formatted(round % 2 == 0 ? "tasks" : "projects", round));
    }
    simulation.await(Promise.all(workers));
    cluster.startNode(2);
    cluster.waitUntilReady();

    assertThat(
            results.stream()
                .filter(result -> result.getSqlState() == SqlState.SUCCESSFUL_COMPLETION)
                .count())
        .isGreaterThan(400);
    assertThat(results.stream().map(result -> result.getSqlState().getCode()))
        .allMatch(code -> code.matches("00000|23503|40..."));
    assertThat(countRows("tasks")).isPositive();
    assertThat(countRows(WRONG_COUNTERS)).isZero();
    assertThat(client.query("SELECT * FROM kindb.check")).isEmpty();
  }

  private static String drawStatement(Random random) {
    int projectId = random.nextInt(4);
    int userId = random.nextInt(8);
    return switch (random.nextInt(10)) {
      case 0 -> "DELETE FROM users WHERE id = " + userId;
      case 1, 2 -> "INSERT INTO users VALUES (%d) ON CONFLICT DO NOTHING".formatted(userId);
      case 3 -> "UPDATE tasks SET project_id = %d WHERE owner_id = %d".formatted(projectId, userId);
      case 4 ->
          "DELETE FROM tasks WHERE project_id = %d AND owner_id = %d".formatted(projectId, userId);
      default ->
          "INSERT INTO tasks (project_id, owner_id) VALUES (%d, %2$d), (%1$d, %2$d)"
              .formatted(projectId, userId);
    };
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"INSERT INTO tasks (project_id) VALUES (1)", "DELETE FROM users WHERE id = 1"})
  void blockThatHasMissedANewTriggerCannotCommit(String write) {
    client.query(
        "INSERT INTO tasks (project_id, owner_id) VALUES (1, 1); UPDATE projects SET task_count = 1 WHERE id = 1");
    client.query("BEGIN; " + write);
    otherClient.query(CREATE_COUNTER);

    assertThat(client.awaitResult("COMMIT").getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(countRows(WRONG_COUNTERS)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyTheBlocksOwnDropDiscardsItsDeferredFirings(boolean isOwnDrop) {
    client.query(
        "CREATE CONSTRAINT TRIGGER counter AFTER INSERT ON tasks INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION count_tasks()");
    client.query("BEGIN; INSERT INTO tasks (project_id) VALUES (1)");
    (isOwnDrop ? client : otherClient).query("DROP TRIGGER counter ON tasks");

    if (isOwnDrop) {
      client.query("COMMIT");
    } else {
      assertThat(client.awaitResult("COMMIT").getSqlState())
          .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    }

    assertThat(countRows("tasks")).isEqualTo(isOwnDrop ? 1 : 0);
    assertThat(countRows("projects WHERE task_count > 0")).isZero();
  }

  @Test
  void migrationThatAddsATriggerAndFillsItsCountersMissesNoWrite() {
    client.query("INSERT INTO tasks (project_id) VALUES (1)");
    client.query(
        "BEGIN; "
            + CREATE_COUNTER
            + "; UPDATE projects p SET task_count = (SELECT count(*) FROM tasks WHERE project_id = p.id)");
    Promise<SqlResult> insert = otherClient.execute("INSERT INTO tasks (project_id) VALUES (1)");
    simulation.runFor(500);
    client.query("COMMIT");
    simulation.await(insert).requireSuccess();

    assertThat(countRows("tasks")).isEqualTo(2);
    assertThat(countRows(WRONG_COUNTERS)).isZero();
  }

  @Test
  void stepsRunATimestampTriggerAfterTheCommit() {
    client.query(
        "CREATE TRIGGER touch BEFORE UPDATE ON tasks FOR EACH ROW EXECUTE FUNCTION touch(); CREATE INDEX ON tasks (updated_at)");
    client.query("INSERT INTO tasks (reviewer_id) SELECT n % 2 FROM generate_series(1, 4000) n");
    client.query("SET cascade_wait = 0");
    client.query("DELETE FROM users WHERE id = 1");

    assertThat(client.query("SELECT * FROM kindb.cascades")).isNotEmpty();
    simulation.runFor(20_000);
    assertThat(
            countRows(
                "tasks WHERE reviewer_id IS NULL AND updated_at BETWEEN now() - interval '21 s' AND now()"))
        .isEqualTo(2000);
    assertThat(countRows("tasks WHERE updated_at IS NULL")).isEqualTo(2000);
    assertThat(client.query("SELECT * FROM kindb.check")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE INDEX ON tasks (updated_at) WHERE id > 0",
        "ALTER TABLE tasks ADD CHECK (updated_at > '2001-01-01')"
      })
  void deleteWhoseStepsWouldSkipATimestampTriggerCannotCommit(String change) {
    client.query(
        "CREATE TRIGGER touch BEFORE UPDATE ON tasks FOR EACH ROW EXECUTE FUNCTION touch()");
    client.query("INSERT INTO tasks (reviewer_id) VALUES (1)");
    client.query("BEGIN; DELETE FROM users WHERE id = 1");
    otherClient.query(change);

    assertThat(client.awaitResult("COMMIT").getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(countRows("tasks WHERE reviewer_id = 1")).isOne();
  }

  @Test
  void timestampTriggerThatCanFailRefusesTheDelete() {
    client.query(
        "CREATE TRIGGER touch BEFORE UPDATE ON tasks FOR EACH ROW EXECUTE FUNCTION touch()");
    client.query(
        "ALTER TABLE tasks ADD CHECK (updated_at < '2001-01-01'); INSERT INTO tasks (reviewer_id) VALUES (1)");

    assertThat(client.awaitResult("DELETE FROM users WHERE id = 1").getSqlState())
        .isEqualTo(SqlState.CHECK_VIOLATION);
    assertThat(countRows("tasks WHERE reviewer_id = 1")).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTC", "Asia/Tokyo"})
  void timestampWithoutZoneGetsTheSessionsLocalTime(String zoneName) {
    client.query("ALTER TABLE tasks ALTER updated_at TYPE timestamp(3)");
    client.query(
        "CREATE TRIGGER touch BEFORE UPDATE ON tasks FOR EACH ROW EXECUTE FUNCTION touch()");
    client.query(
        "INSERT INTO tasks (reviewer_id) VALUES (1); SET TIME ZONE '%s'".formatted(zoneName));
    client.query("DELETE FROM users WHERE id = 1");

    assertThat(
            client.query(
                "SELECT abs(extract(epoch FROM localtimestamp - updated_at)) < 5, updated_at = updated_at::timestamp(3) FROM tasks"))
        .containsExactly(List.of(true, true));
  }

  @Test
  void triggerSeesTheCommitThatItsStatementHasWaitedFor() {
    client.query(
        """
        CREATE FUNCTION recount() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN NEW.task_count := (SELECT count(*) FROM tasks WHERE project_id = NEW.id); RETURN NEW; END';
        CREATE TRIGGER recount BEFORE UPDATE ON projects FOR EACH ROW EXECUTE FUNCTION recount()""");
    client.query(
        "BEGIN; SELECT FROM projects WHERE id = 1 FOR UPDATE; INSERT INTO tasks (project_id) VALUES (1)");
    Promise<SqlResult> update =
        otherClient.execute("UPDATE projects SET task_count = 0 WHERE id < 2");
    simulation.runFor(500);
    client.query("COMMIT");
    simulation.await(update).requireSuccess();

    assertThat(countRows(WRONG_COUNTERS)).isZero();
  }

  @Test
  void repeatedStatementUndoesTheWritesOfItsFunctions() {
    client.query(
        "CREATE FUNCTION add_task() RETURNS int LANGUAGE sql AS 'INSERT INTO tasks DEFAULT VALUES; SELECT pg_sleep(0.5); SELECT count(*) FROM tasks'");
    Promise<SqlResult> calls = client.execute("SELECT add_task(), add_task()");
    simulation.runFor(100);
    otherClient.query("ALTER TABLE tasks ADD extra int");

    assertThat(simulation.await(calls).requireSuccess().rows()).containsExactly(List.of(1L, 2L));
    assertThat(client.query("SELECT count(*), min(id) > 1 FROM tasks"))
        .containsExactly(List.of(2L, true));
  }

  @Test
  void triggerRescuesARowFromALaterAction() {
    client.query(
        """
    CREATE TABLE notes (id int PRIMARY KEY, author_id int REFERENCES users ON DELETE SET NULL, task_id bigint REFERENCES tasks ON DELETE CASCADE);
    CREATE FUNCTION detach() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.task_id := NULL; RETURN NEW; END';
    CREATE TRIGGER detach BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION detach()""");
    client.query(
        "INSERT INTO tasks (id, owner_id) VALUES (1, 1); INSERT INTO notes VALUES (1, 1, 1)");

    client.query("DELETE FROM users WHERE id = 1");
    assertThat(countRows("tasks WHERE id = 1")).isZero();
    assertThat(countRows("notes WHERE author_id IS NULL AND task_id IS NULL")).isOne();
  }

  @Test
  void triggerReplacesTheNullOfAnAction() {
    client.query(
        """
    CREATE TABLE notes (id int PRIMARY KEY, author_id int NOT NULL REFERENCES users ON DELETE SET NULL);
    CREATE FUNCTION reassign() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.author_id := 0; RETURN NEW; END';
    CREATE TRIGGER reassign BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION reassign()""");
    client.query("INSERT INTO notes VALUES (1, 1)");

    assertThat(client.awaitResult("DELETE FROM users WHERE id = 1").getSqlState())
        .isEqualTo(SqlState.SUCCESSFUL_COMPLETION);
  }

  @Test
  void statementTriggersNeedClusterVersion7() {
    SimulatedConnection old = SimulatedCluster.startInVersion(1, 1, 1, 6).connect(0);
    old.query(
        """
        CREATE TABLE items (id int PRIMARY KEY);
        CREATE FUNCTION pass() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'""");
    String sql = "CREATE TRIGGER pass AFTER INSERT ON items %s EXECUTE FUNCTION pass()";
    for (String clause : List.of("FOR EACH STATEMENT", "REFERENCING NEW TABLE n FOR EACH ROW")) {
      assertThat(old.awaitResult(sql.formatted(clause)).getSqlState())
          .isEqualTo(SqlState.FEATURE_NOT_SUPPORTED);
    }
    old.query(sql.formatted("FOR EACH ROW"));
  }

  @Test
  void childPrecedesItsParentBesideATriggerThatReadsTheirTable() {
    client.query(
        """
    CREATE TABLE notes (id int PRIMARY KEY, parent_id int REFERENCES notes);
    CREATE FUNCTION count_notes() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM count(*) FROM notes; RETURN NEW; END';
    CREATE TRIGGER count_notes BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION count_notes()""");

    assertThat(client.awaitResult("INSERT INTO notes VALUES (1, 2), (2, NULL)").getSqlState())
        .isEqualTo(SqlState.SUCCESSFUL_COMPLETION);
  }

  @Test
  void deleteIgnoresItsCascadesBesideAFunctionThatWritesItsTable() {
    client.query(
        """
    CREATE TABLE members (id int PRIMARY KEY, visit_count int);
    CREATE TABLE follows (source_id int PRIMARY KEY REFERENCES members ON DELETE CASCADE, target_id int);
    CREATE FUNCTION has_follower(member_id int) RETURNS bool LANGUAGE sql AS
      'UPDATE members SET visit_count = 1 WHERE id = 0; SELECT EXISTS (SELECT FROM follows WHERE target_id = member_id)'""");
    client.query("INSERT INTO members VALUES (1), (2); INSERT INTO follows VALUES (1, 2), (2, 1)");

    client.query("DELETE FROM members WHERE has_follower(id)");

    assertThat(countRows("members")).isZero();
  }

  /** The second call of {@code visit} finds the children of the first row as they were. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE follows SET target_id = 0 WHERE target_id = 3 - member_id",
        "UPDATE follows SET target_id = target_id + 10 WHERE source_id = 3 - member_id",
        "DELETE FROM follows WHERE source_id = 3 - member_id",
        "PERFORM FROM follows WHERE source_id = 3 - member_id FOR SHARE",
        "PERFORM FROM follows WHERE source_id = 3 - member_id FOR UPDATE SKIP LOCKED",
        "INSERT INTO follows VALUES (3 - member_id, 9) ON CONFLICT (source_id) DO NOTHING; FOUND := NOT FOUND",
        "INSERT INTO follows VALUES (0, 3 - member_id) ON CONFLICT (target_id) DO NOTHING; FOUND := NOT FOUND",
        "UPDATE notes SET id = id + 10 WHERE author_id = 3 - member_id",
        "BEGIN DELETE FROM follows; EXCEPTION WHEN OTHERS THEN FOUND := false; END"
      })
  void nestedWriteFindsTheChildrenOfAnEarlierRow(String statement) {
    createMembers(statement + "; ASSERT FOUND");

    client.query("DELETE FROM members WHERE id > 0 AND visit(id)");

    assertThat(client.query("SELECT id, visit_count FROM members")).hasSize(1);
    assertThat(countRows("follows")).isZero();
    assertThat(countRows("notes WHERE author_id IS NULL")).isEqualTo(2);
    assertThat(client.query("SELECT * FROM kindb.check")).isEmpty();
  }

  @Test
  void nestedInsertReferencesARowThatTheCallersCascadeDeletes() {
    createMembers("INSERT INTO likes VALUES (3 - member_id)");
    client.query("CREATE TABLE likes (id int PRIMARY KEY REFERENCES follows ON DELETE CASCADE)");

    assertThat(client.awaitResult("DELETE FROM members WHERE id > 0 AND visit(id)").getSqlState())
        .isEqualTo(SqlState.SUCCESSFUL_COMPLETION);
    assertThat(countRows("likes")).isZero();
  }

  @Test
  void earlyDeletesKeepTheirTombstones() {
    createMembers("NULL");
    client.query("INSERT INTO notes SELECT id, 1 FROM generate_series(3, 5000) id");

    client.query("SET cascade_wait = 0");
    SqlResult result = client.awaitResult("DELETE FROM members WHERE id > 0 AND visit(id)");

    // Only a cascade that runs after the commit has a notice.
    assertThat(result.requireSuccess().notices()).hasSize(1);
    simulation.runFor(10_000);
    assertThat(countRows("notes WHERE author_id IS NULL")).isEqualTo(5_000);
  }

  private void createMembers(String statement) {
    client.query(
        """
        CREATE TABLE members (id int PRIMARY KEY, visit_count int DEFAULT 0);
        CREATE TABLE follows (source_id int PRIMARY KEY REFERENCES members ON DELETE CASCADE, target_id int UNIQUE);
        CREATE TABLE notes (id int PRIMARY KEY, author_id int REFERENCES members ON DELETE SET NULL);
        CREATE FUNCTION visit(member_id int) RETURNS bool LANGUAGE plpgsql AS $$ DECLARE call_count int; BEGIN
          UPDATE members SET visit_count = visit_count + 1 WHERE id = 0 RETURNING visit_count INTO call_count;
          IF call_count = 2 THEN %s; END IF;
          RETURN true; END $$"""
            .formatted(statement));
    client.query(
        "INSERT INTO members VALUES (0), (1), (2); INSERT INTO follows VALUES (1, 1), (2, 2); INSERT INTO notes VALUES (1, 1), (2, 2)");
  }

  @Test
  void variablesAndResultsAreLimitedInMemory() {
    client.query(
        "CREATE FUNCTION endless() RETURNS SETOF text LANGUAGE plpgsql AS $$ BEGIN LOOP RETURN NEXT repeat('x', 1000000); END LOOP; END $$");

    assertThat(client.awaitResult("SELECT count(*) FROM endless()").getSqlState())
        .isIn(SqlState.PROGRAM_LIMIT_EXCEEDED, SqlState.OUT_OF_MEMORY);
    assertThat(countRows("users")).isEqualTo(8);
  }
}
