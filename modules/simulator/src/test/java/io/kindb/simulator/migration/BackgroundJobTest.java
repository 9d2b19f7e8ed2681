package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.SqlState;
import io.kindb.control.plan.Work;
import io.kindb.control.scan.ScanTask;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.cluster.TwoClientTestBase;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** DDL during the long backfill or validation of another statement. */
class BackgroundJobTest extends TwoClientTestBase {
  private static final int ROW_COUNT = 30_000;
  private static final long PAGE_DELAY_MILLIS = 400;
  private static final String CREATE_INDEX = "CREATE INDEX tasks_points ON tasks (points)";
  private static final String ADD_KEY =
      "ALTER TABLE tasks ADD FOREIGN KEY (project_id) REFERENCES projects ON DELETE CASCADE";

  private final List<Work> executedWorks = new ArrayList<>();

  @BeforeEach
  void createTables() {
    cluster.waitUntilLatestVersionIsActive();
    client.query("CREATE TYPE mood AS ENUM ('good')");
    client.query("CREATE TABLE projects (id int PRIMARY KEY)");
    client.query("CREATE TABLE tasks (id int PRIMARY KEY, project_id int, points int)");
    client.query("CREATE TABLE notes (id int PRIMARY KEY, body text)");
    client.query("INSERT INTO projects VALUES (0), (1)");
    client.query(
        "INSERT INTO tasks SELECT n, n %% 2, n FROM generate_series(1, %d) n".formatted(ROW_COUNT));
  }

  @ParameterizedTest
  @ValueSource(strings = {CREATE_INDEX, ADD_KEY, "ALTER TABLE tasks ADD CHECK (points > 0)"})
  void unrelatedStatementsDoNotWait(String longStatement) {
    Promise<SqlResult> change = startLongChange(longStatement);

    for (String statement :
        List.of(
            "ALTER TABLE notes ADD COLUMN created_at timestamptz DEFAULT now()",
            "CREATE TABLE labels (id serial PRIMARY KEY, note_id int REFERENCES notes)",
            "CREATE TABLE IF NOT EXISTS notes (id int)",
            "CREATE ROLE reader PASSWORD 'secret'",
            "GRANT SELECT ON tasks TO reader",
            "REVOKE SELECT ON tasks FROM reader",
            "BEGIN; ALTER TABLE labels ADD COLUMN name text; CREATE TABLE tags (id int PRIMARY KEY); COMMIT",
            "TRUNCATE labels",
            "DROP TABLE labels")) {
      Promise<SqlResult> result = otherClient.execute(statement);
      assertThat(simulation.tryRunUntil(result::isDone, 1_000)).as(statement).isTrue();
      result.getValue().requireSuccess();
    }
    assertThat(change.isDone()).isFalse();

    awaitResult(change).requireSuccess();
    assertThat(executedWorks).noneMatch(Work.RemoveStaleEntries.class::isInstance);
    client.query("CREATE TABLE later (id int PRIMARY KEY); INSERT INTO later VALUES (1)");
    assertThat(countRows("tags")).isZero();
    Catalog catalog = cluster.getLatestSchema().getCatalog();
    assertThat(catalog.collectRelationIds()).allMatch(id -> id < catalog.nextId());
    assertIndexesAreComplete();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE tasks DROP COLUMN points",
        "DROP INDEX tasks_points",
        "CREATE INDEX IF NOT EXISTS tasks_points ON tasks (points)",
        "CREATE TABLE comments (id int PRIMARY KEY, task_id int REFERENCES tasks)",
        "TRUNCATE tasks",
        "BEGIN; LOCK TABLE tasks; COMMIT",
        "DROP SCHEMA public CASCADE"
      })
  void statementOnTheSameTableWaitsAndDelaysNoOther(String statement) {
    Promise<SqlResult> change = startLongChange(CREATE_INDEX);

    Promise<SqlResult> waiting = cluster.connect(2).execute(statement);
    simulation.runFor(1_000);
    otherClient.query("ALTER TABLE notes ADD COLUMN title text");
    assertThat(waiting.isDone()).isFalse();
    assertThat(change.isDone()).isFalse();

    awaitResult(change).requireSuccess();
    awaitResult(waiting).requireSuccess();
  }

  @Test
  void blockDoesNotWaitForTheJobThatItDelays() {
    Promise<SqlResult> change = startLongChange("CREATE UNIQUE INDEX ON tasks (points)");
    otherClient.query("BEGIN; CREATE TABLE labels (id int PRIMARY KEY)");

    Promise<SqlResult> insert =
        otherClient.execute("INSERT INTO tasks VALUES (-1, 0, -1), (-2, 0, -1)");

    assertThat(simulation.tryRunUntil(insert::isDone, 1_000)).isTrue();
    assertThat(insert.getValue().getSqlState()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
    awaitResult(change).requireSuccess();
  }

  @Test
  void nameOfAPendingIndexIsNotTakenTwice() {
    Promise<SqlResult> change = startLongChange(CREATE_INDEX);

    assertThat(awaitResult(otherClient.execute("CREATE TABLE tasks_points (id int)")).getSqlState())
        .isEqualTo(SqlState.DUPLICATE_TABLE);
    awaitResult(change).requireSuccess();
  }

  @Test
  void typeOfAPendingColumnIsNotDropped() {
    Promise<SqlResult> change =
        startLongChange("ALTER TABLE tasks ADD COLUMN mood mood, ADD CHECK (points > 0)");

    assertThat(awaitResult(otherClient.execute("DROP TYPE mood")).getSqlState())
        .isEqualTo(SqlState.DEPENDENT_OBJECTS_STILL_EXIST);
    awaitResult(change).requireSuccess();
  }

  @Test
  void blockThatReachesAReservedTableLaterIsRefused() {
    Promise<SqlResult> change = startLongChange(CREATE_INDEX);

    otherClient.query("BEGIN; ALTER TABLE notes ADD COLUMN title text");
    assertThat(otherClient.awaitResult("ALTER TABLE tasks ADD COLUMN title text").getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    otherClient.query("ROLLBACK");

    awaitResult(change).requireSuccess();
    assertThat(countRows("information_schema.columns WHERE column_name = 'title'")).isZero();
    assertIndexesAreComplete();
  }

  @Test
  void violationRollsBackOnlyItsOwnChange() {
    client.query("UPDATE tasks SET points = 1 WHERE id = 2");
    Promise<SqlResult> change = startLongChange("CREATE UNIQUE INDEX ON tasks (points)");
    otherClient.query("CREATE TABLE labels (id int PRIMARY KEY); INSERT INTO labels VALUES (1)");

    assertThat(awaitResult(change).getSqlState()).isEqualTo(SqlState.UNIQUE_VIOLATION);
    client.query("CREATE TABLE later (id int PRIMARY KEY)");
    assertThat(countRows("labels")).isOne();
    assertThat(countRows("later")).isZero();
    assertThat(cluster.getLatestSchema().findTable("tasks").getIndexes()).isEmpty();
  }

  @Test
  void backgroundJobShowsItsProgressAndCanBeCancelled() {
    Promise<SqlResult> change = startLongChange(CREATE_INDEX);
    otherClient.query("ALTER TABLE notes ADD COLUMN title text");

    assertThat(countRows("kindb.schema_changes WHERE state = 'backfilling' AND progress > 0"))
        .isOne();
    otherClient.query(
        "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE query LIKE 'CREATE INDEX%'");

    assertThat(simulation.tryRunUntil(change::isDone, 5_000)).isTrue();
    assertThat(change.getValue().getSqlState()).isEqualTo(SqlState.QUERY_CANCELED);
    assertThat(cluster.getLatestSchema().findTable("tasks").getIndexes()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 25, 700})
  void twoJobsSurviveACrashOfTheMetadataLeader(int delayMillis) {
    int leaderIndex = cluster.listMetadataLeaders().getFirst();
    client.query("INSERT INTO notes SELECT n, 'a' FROM generate_series(1, 5000) n");
    Promise<SqlResult> first = startLongChange(cluster.connect((leaderIndex + 1) % 3), ADD_KEY);
    Promise<SqlResult> second =
        cluster.connect((leaderIndex + 2) % 3).execute("CREATE INDEX ON notes (body)");
    simulation.runFor(delayMillis);

    cluster.crashNode(leaderIndex);
    simulation.runFor(2_000);
    cluster.startNode(leaderIndex);

    awaitResult(first).requireSuccess();
    awaitResult(second).requireSuccess();
    cluster.waitUntilReady();
    SimulatedConnection reader = cluster.connect(0);
    assertThat(reader.query("SELECT count(*) FROM notes WHERE body = 'a'"))
        .containsExactly(List.of(5_000L));
    assertThat(reader.query("SELECT count(*) FROM tasks WHERE project_id = 1"))
        .containsExactly(List.of(ROW_COUNT / 2L));
  }

  private Promise<SqlResult> startLongChange(String statement) {
    return startLongChange(client, statement);
  }

  private Promise<SqlResult> startLongChange(SimulatedConnection connection, String statement) {
    simulation.setCallDelay(
        call -> {
          if (call instanceof ScanTask task) {
            executedWorks.add(task.work());
          }
          return call instanceof PartitionRequest.Envelope envelope
                  && envelope.request() instanceof PartitionRequest.ScanRows
              ? PAGE_DELAY_MILLIS
              : 0;
        });
    Promise<SqlResult> change = connection.execute(statement);
    simulation.runFor(1_000);
    assertThat(change.isDone()).isFalse();
    return change;
  }

  private SqlResult awaitResult(Promise<SqlResult> result) {
    assertThat(simulation.tryRunUntil(result::isDone, 300_000)).isTrue();
    simulation.setCallDelay(_ -> 0);
    return result.getValue();
  }

  private void assertIndexesAreComplete() {
    assertThat(countRows("tasks WHERE project_id = 1")).isEqualTo(ROW_COUNT / 2);
    assertThat(countRows("tasks WHERE points IN (1, 2, 3, 5000, 10000, 20000, 29999, 30000)"))
        .isEqualTo(8);
  }
}
