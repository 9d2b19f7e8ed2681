package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.control.metadata.MetadataRequest;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.Simulation;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Migrations in a transaction block, beside other sessions that use the same tables. */
class OnlineMigrationTest {
  private static final long TASK_COUNT = 3_000;

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, 8);
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedConnection migration = cluster.connect(0);
  private final SimulatedConnection other = cluster.connect(1);

  @BeforeEach
  void createTables() {
    migration.query(
        """
        CREATE TABLE projects (id int PRIMARY KEY);
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE, points int);
        INSERT INTO projects SELECT generate_series(0, 9);
        INSERT INTO tasks SELECT n, n %% 10, 1 FROM generate_series(1, %d) n"""
            .formatted(TASK_COUNT));
  }

  @AfterEach
  void checkAudit() {
    simulation.runFor(2_000);
    assertThat(other.query("SELECT * FROM kindb.check")).isEmpty();
    assertThat(cluster.listAbandonedRelationIds()).isEmpty();
  }

  @Test
  void backfillInBatchesOutsideABlockLosesNoUpdate() {
    other.query("SET lock_timeout = '1s'");
    migration.query("ALTER TABLE tasks ADD origin_id int");
    long updateCount = 0;
    long filledCount;
    do {
      Promise<SqlResult> batch =
          migration.execute(
              "UPDATE tasks SET origin_id = project_id WHERE id IN (SELECT id FROM tasks WHERE origin_id IS NULL LIMIT 500)");
      while (!batch.isDone()) {
        updateCount +=
            other
                .awaitResult(
                    "UPDATE tasks SET points = points + 1 WHERE id IN (1, 501, 1001, 2001)")
                .requireSuccess()
                .getRowCount();
      }
      filledCount = batch.getValue().requireSuccess().getRowCount();
    } while (filledCount > 0);
    other.query(
        "UPDATE tasks SET points = points + 1 WHERE id = 1; DELETE FROM projects WHERE id = 0");
    migration.query(
        """
        ALTER TABLE tasks ALTER origin_id SET NOT NULL, ADD FOREIGN KEY (origin_id) REFERENCES projects;
        CREATE INDEX ON tasks (origin_id, points)""");

    long remainingCount = TASK_COUNT - TASK_COUNT / 10;
    assertThat(other.query("SELECT count(*), sum(points) FROM tasks WHERE origin_id = project_id"))
        .containsExactly(List.of(remainingCount, remainingCount + updateCount + 1));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "projects WHERE projects.id = project_id",
        "(SELECT n / 2 AS id FROM generate_series(0, 19) n) projects WHERE projects.id = project_id + 0"
      })
  void backfillWithAJoinHasNoSizeLimit(String source) {
    migration.query("ALTER TABLE tasks ADD body text DEFAULT repeat('x', 4000)");
    migration.query("BEGIN; ALTER TABLE tasks ADD origin_id int");
    SqlResult backfill =
        migration.awaitResult("UPDATE tasks SET origin_id = projects.id FROM " + source);
    migration.query("COMMIT");

    assertThat(backfill.requireSuccess().getRowCount()).isEqualTo(TASK_COUNT);
    assertThat(other.query("SELECT count(*) FROM tasks WHERE origin_id = project_id"))
        .containsExactly(List.of(TASK_COUNT));
  }

  @Test
  void backfillWithAnUngroupedJoinReservesOnlyItsKeys() {
    migration.query("ALTER TABLE tasks ADD body text DEFAULT repeat('x', 4000)");

    assertThat(
            migration
                .awaitResult(
                    "ALTER TABLE tasks ADD rank int; UPDATE tasks SET rank = n FROM generate_series(0, 9) n WHERE project_id = n")
                .error())
        .isNull();
    assertThat(other.query("SELECT count(rank) FROM tasks")).containsExactly(List.of(TASK_COUNT));
  }

  @Test
  void backfillWithAnUngroupedJoinSpillsItsKeys() {
    migration.query(
        "CREATE TABLE files (path text PRIMARY KEY, project_id int REFERENCES projects)");
    for (int projectId = 0; projectId < 10; projectId++) {
      migration.query(
          "INSERT INTO files SELECT repeat('x', 2000) || id || '/' || n, project_id FROM tasks, generate_series(1, 2) n WHERE project_id = "
              + projectId);
    }

    migration.query(
        "ALTER TABLE files ADD rank int; UPDATE files SET rank = n FROM generate_series(0, 9) n WHERE project_id = n");

    assertThat(other.query("SELECT count(*) FROM files WHERE rank = project_id"))
        .containsExactly(List.of(2 * TASK_COUNT));
  }

  @Test
  void backfillOfAReferenceToALockedParentHasNoSizeLimit() {
    migration.query("ALTER TABLE tasks ADD body text");
    for (int projectId = 0; projectId < 10; projectId++) {
      migration.query("UPDATE tasks SET body = repeat('x', 8000) WHERE project_id = " + projectId);
    }
    migration.query("BEGIN; SELECT FROM projects WHERE id = 1 FOR UPDATE");
    migration.query("ALTER TABLE tasks ADD origin_id int REFERENCES projects");

    SqlResult backfill = migration.awaitResult("UPDATE tasks SET origin_id = 1");
    migration.query("ROLLBACK");

    assertThat(backfill.error()).isNull();
  }

  @Test
  void backfillBesideAWideAddedDefaultExceedsTheReadLimit() {
    migration.query("ALTER TABLE tasks ADD body text DEFAULT repeat('x', 8000)");

    SqlResult backfill =
        migration.awaitResult("ALTER TABLE tasks ADD rank int; UPDATE tasks SET rank = 1");

    assertThat(backfill.getSqlState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
  }

  @Test
  void backfillWaitsForLockedRowAndKeepsItsUpdate() {
    other.query("BEGIN; UPDATE tasks SET points = 5 WHERE id = 7");
    migration.query(
        "BEGIN; SELECT * FROM tasks WHERE id = 8 FOR UPDATE; ALTER TABLE tasks ADD rank int");
    Promise<SqlResult> backfill = migration.execute("UPDATE tasks SET rank = id");
    simulation.runFor(4_000);
    assertThat(backfill.isDone()).isFalse();
    other.query("COMMIT");
    simulation.await(backfill).requireSuccess();
    migration.query("COMMIT");

    assertThat(other.query("SELECT count(*), sum(points) FROM tasks WHERE rank = id"))
        .containsExactly(List.of(TASK_COUNT, TASK_COUNT + 4));
  }

  @Test
  void backfillIsEvaluatedOncePerRowAndFollowsSavepoints() {
    migration.query(
        """
        BEGIN; ALTER TABLE tasks ADD rank int DEFAULT 0; CREATE INDEX ON tasks (rank);
        UPDATE tasks SET rank = rank + 1 WHERE rank >= 0;
        SAVEPOINT filled; UPDATE tasks SET rank = 9; ROLLBACK TO filled; COMMIT""");

    assertThat(other.query("SELECT count(*) FROM tasks WHERE rank = 1"))
        .containsExactly(List.of(TASK_COUNT));
  }

  /**
   * The delete begins after the backfill's snapshot, and before its first reference to that user.
   */
  @Test
  void deleteOfAParentDuringTheBackfillClearsTheNewReference() {
    migration.query(
        """
        CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (1), (2);
        ALTER TABLE tasks ADD assignee_id int DEFAULT 1 REFERENCES users ON DELETE SET NULL;
        UPDATE tasks SET assignee_id = 2 WHERE id = 7; COMMIT""");
    migration.query(
        "BEGIN; ALTER TABLE tasks ADD reviewer_id int REFERENCES users ON DELETE SET NULL");
    Promise<SqlResult> backfill =
        migration.execute(
            "UPDATE tasks SET reviewer_id = assignee_id WHERE id <> 7 OR pg_sleep(1) IS NOT NULL");
    simulation.runFor(500);
    Promise<SqlResult> delete = other.execute("DELETE FROM users WHERE id = 2");
    assertThat(simulation.await(backfill).requireSuccess().getRowCount()).isEqualTo(TASK_COUNT);
    migration.query("COMMIT");
    simulation.await(delete).requireSuccess();
    assertThat(other.query("SELECT id FROM tasks WHERE reviewer_id IS NULL"))
        .containsExactly(List.of(7L));
  }

  @Test
  void backfillObeysTheTimingOfItsForeignKey() {
    migration.query(
        """
        BEGIN; ALTER TABLE tasks ADD origin_id int REFERENCES projects DEFERRABLE INITIALLY DEFERRED;
        UPDATE tasks SET origin_id = 77 WHERE id < 5; INSERT INTO projects VALUES (77); COMMIT""");
    SqlResult refused =
        migration.awaitResult(
            "ALTER TABLE tasks ADD target_id int REFERENCES projects; UPDATE tasks SET target_id = 78");

    assertThat(refused.getSqlState()).isEqualTo(SqlState.FOREIGN_KEY_VIOLATION);
    assertThat(other.query("SELECT count(*) FROM tasks WHERE origin_id = 77"))
        .containsExactly(List.of(4L));
  }

  @Test
  void lockTableHoldsBackWritersAndCascadesButNotReaders() {
    assertThat(migration.awaitResult("LOCK TABLE tasks").getSqlState())
        .isEqualTo(SqlState.NO_ACTIVE_SQL_TRANSACTION);
    migration.query(
        "BEGIN; LOCK TABLE tasks IN SHARE ROW EXCLUSIVE MODE; ALTER TABLE tasks ADD score int; UPDATE tasks SET score = points");
    List<Promise<SqlResult>> writes =
        List.of(
            cluster.connect(1).execute("INSERT INTO tasks VALUES (0, 1)"),
            cluster.connect(2).execute("DELETE FROM projects WHERE id = 0"));
    simulation.runFor(1_000);
    assertThat(writes).noneMatch(Promise::isDone);
    assertThat(other.query("SELECT count(*) FROM tasks")).containsExactly(List.of(TASK_COUNT));
    migration.query("ALTER TABLE tasks DROP points; COMMIT");

    writes.forEach(write -> simulation.await(write).requireSuccess());
    assertThat(other.query("SELECT count(*), count(score) FROM tasks"))
        .containsExactly(List.of(TASK_COUNT * 9 / 10 + 1, TASK_COUNT * 9 / 10));
  }

  @Test
  void violationOfStagedConstraintWaitsForItsOutcome() {
    for (String ending : List.of("ROLLBACK", "COMMIT")) {
      migration.query(
          "BEGIN; DELETE FROM tasks WHERE points < 0; ALTER TABLE tasks ADD CHECK (points >= 0)");
      Promise<SqlResult> insert =
          other.execute("INSERT INTO tasks VALUES (%d, 1, -1)".formatted(-ending.length()));
      simulation.runFor(1_000);
      assertThat(insert.isDone()).isFalse();
      migration.query(ending);
      assertThat(simulation.await(insert).getSqlState())
          .isEqualTo(
              ending.equals("COMMIT") ? SqlState.CHECK_VIOLATION : SqlState.SUCCESSFUL_COMPLETION);
    }
  }

  @Test
  void deleteThatWaitsForTheBlockHoldsNoLock() {
    migration.query(
        "BEGIN; ALTER TABLE tasks ADD origin_id int REFERENCES projects; UPDATE tasks SET origin_id = 1 WHERE id = 2");
    Promise<SqlResult> delete = other.execute("BEGIN; DELETE FROM projects WHERE id = 1");
    simulation.runFor(1_000);
    migration.query("SET lock_timeout = '1s'; UPDATE tasks SET origin_id = 1 WHERE id = 3; COMMIT");

    assertThat(simulation.await(delete).getSqlState()).isEqualTo(SqlState.FOREIGN_KEY_VIOLATION);
    other.query("ROLLBACK");
  }

  /**
   * The delete's cascade follows the key until the block is published, so it can reach the new
   * hold.
   */
  @Test
  void deleteUnderDroppedKeyDoesNotOrphanRowOfTheBlock() {
    migration.query(
        "CREATE TABLE holds (task_id int PRIMARY KEY REFERENCES tasks ON DELETE RESTRICT)");
    migration.query(
        "BEGIN; ALTER TABLE tasks DROP CONSTRAINT tasks_project_id_fkey; INSERT INTO holds VALUES (1)");
    simulation.setCallDelay(
        call ->
            call instanceof PartitionRequest.Envelope envelope
                    && envelope.request() instanceof PartitionRequest.Prepare
                ? 400
                : 0);
    Promise<SqlResult> commit = migration.execute("COMMIT");
    simulation.runFor(100);
    simulation.setCallDelay(_ -> 0);
    other.awaitResult("DELETE FROM projects WHERE id = 1");
    simulation.await(commit);

    assertThat(other.query("SELECT * FROM holds WHERE task_id NOT IN (SELECT id FROM tasks)"))
        .isEmpty();
  }

  @Test
  void blockThatHoldsTheAwaitedRowAbandonsItsWaitForTheDdlLock() {
    migration.query("BEGIN; CREATE TABLE first (id int)");
    other.query("BEGIN; UPDATE tasks SET points = 2 WHERE id = 1");
    Promise<SqlResult> update = migration.execute("UPDATE tasks SET points = 3 WHERE id = 1");

    assertThat(other.awaitResult("CREATE TABLE second (id int)").getSqlState())
        .isEqualTo(SqlState.DEADLOCK_DETECTED);
    other.query("ROLLBACK");
    simulation.await(update).requireSuccess();
    migration.query("COMMIT");
  }

  @Test
  void rollbackToSavepointThatFailedIsRepeatedInFull() {
    migration.query("BEGIN; SAVEPOINT s; ALTER TABLE tasks ALTER points TYPE text");
    simulation.setCallDelay(call -> call instanceof MetadataRequest.AwaitCascades ? 60_000 : 0);
    assertThat(migration.awaitResult("ROLLBACK TO s").getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    simulation.setCallDelay(_ -> 0);
    migration.query("ROLLBACK TO s; INSERT INTO tasks (id) VALUES (0); COMMIT");

    assertThat(other.query("SELECT count(*), sum(points) FROM tasks"))
        .containsExactly(List.of(TASK_COUNT + 1, TASK_COUNT));
  }

  @ParameterizedTest
  @ValueSource(strings = {"CREATE INDEX ON projects (id)", "INSERT INTO tasks (id) VALUES (0)"})
  void waitForABlockEndsAfterLockTimeout(String statement) {
    migration.query("BEGIN; LOCK TABLE tasks");
    other.query("SET lock_timeout = '500ms'");
    Promise<SqlResult> waiting = other.execute(statement);
    simulation.runFor(3_000);
    migration.query("ROLLBACK");

    assertThat(simulation.await(waiting).getSqlState()).isEqualTo(SqlState.LOCK_NOT_AVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ROLLBACK TO s", "COMMIT"})
  void waitForACascadeEndsAfterStatementTimeout(String statement) {
    SimulatedConnection holder = cluster.connect(2);
    migration.query(
        "BEGIN; SAVEPOINT s; CREATE INDEX by_points ON tasks (points); SET statement_timeout = '1s'");
    holder.query("BEGIN; SELECT FROM tasks WHERE id < 100 FOR UPDATE");
    other.query("SET cascade_wait = 0; DELETE FROM projects WHERE id = 1");
    Promise<SqlResult> waiting = migration.execute(statement);
    simulation.runFor(3_000);
    assertThat(waiting.isDone()).isTrue();
    holder.query("COMMIT");

    assertThat(simulation.await(waiting).getSqlState()).isEqualTo(SqlState.QUERY_CANCELED);
    migration.query("ROLLBACK; CREATE INDEX by_points ON tasks (points)");
  }

  /**
   * The gateway gets no vote, so only the job learns that the block has committed. The attempt
   * before the cascade permit is refused.
   */
  @Test
  void commitWithUnknownOutcomeReportsItsUnfinishedCascade() {
    migration.query(
        "SET cascade_wait = 0; BEGIN; CREATE TABLE labels (id int); DELETE FROM projects");
    var isolated = new Promise<Unit>();
    simulation.setCallDelay(
        call -> {
          if (call instanceof PartitionRequest.Envelope envelope
              && envelope.request() instanceof PartitionRequest.Prepare prepare
              && prepare.hasCascadePermit()) {
            isolated.complete(Unit.VALUE);
          }
          return 0;
        });
    isolated.onValue(
        _ -> {
          simulation.getNetwork().block(cluster.getMachine(1), cluster.getMachine(0));
          simulation.getNetwork().block(cluster.getMachine(2), cluster.getMachine(0));
          simulation.schedule(29_000, simulation.getNetwork()::heal);
        });

    assertThat(migration.awaitResult("COMMIT").requireSuccess().notices())
        .singleElement()
        .asString()
        .contains("its cascade continues");
  }

  @Test
  void newTablesPublishNoVersionBeforeTheCommit() {
    long version = cluster.getLatestSchema().getVersion();
    migration.query("BEGIN");
    for (int index = 0; index < 100; index++) {
      migration.query(
          "CREATE TABLE t%1$d (id serial PRIMARY KEY, task_id int REFERENCES tasks); CREATE INDEX ON t%1$d (task_id, id)"
              .formatted(index));
    }
    assertThat(cluster.getLatestSchema().getVersion()).isEqualTo(version);
    migration.query("COMMIT");

    assertThat(cluster.getLatestSchema().getVersion()).isEqualTo(version + 2);
  }
}
