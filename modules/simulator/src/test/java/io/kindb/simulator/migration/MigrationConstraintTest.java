package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.control.metadata.MetadataRequest;
import io.kindb.control.scan.ScanTask;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Constraints that a migration adds or moves hold for all rows, and refuse no valid one. */
class MigrationConstraintTest {
  private static final String ADD_KEY =
      "ALTER TABLE tasks ADD CONSTRAINT project FOREIGN KEY (project_id) REFERENCES projects ";
  private static final String WIDEN = "ALTER TABLE tasks ALTER size TYPE bigint";
  private static final String ADD_SHIFT_CHECK = "ADD CHECK (size << 20 <= 1073741824)";

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, 8);
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedConnection migration = cluster.connect(0);
  private final SimulatedConnection other = cluster.connect(1);
  private final SimulatedConnection holder = cluster.connect(2);

  @BeforeEach
  void createTables() {
    migration.query(
        """
        CREATE TABLE projects (id int PRIMARY KEY, code int UNIQUE, size int);
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int, size int);
        INSERT INTO projects VALUES (1, 1), (2, 2); INSERT INTO tasks VALUES (1, 1)""");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "code"})
  void validationFindsTheOrphanOfADeleteThatPrecedesTheKey(String parentColumn) {
    migration.query(
        "CREATE TABLE notes (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE); INSERT INTO notes SELECT generate_series(1, 9), 1");
    holder.query("BEGIN; SELECT FROM notes FOR UPDATE");
    other.query("SET cascade_wait = 0; DELETE FROM projects WHERE id = 1");
    migration.query(ADD_KEY + "(%s) ON DELETE CASCADE NOT VALID".formatted(parentColumn));
    Promise<SqlResult> validation =
        migration.execute("ALTER TABLE tasks VALIDATE CONSTRAINT project");
    simulation.runFor(2_000);
    holder.query("COMMIT");

    assertThat(simulation.await(validation).getSqlState())
        .isEqualTo(SqlState.FOREIGN_KEY_VIOLATION);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          NOT VALID | projects | DELETE FROM projects WHERE id = 1 | INSERT INTO projects VALUES (1)
          NOT VALID | projects | INSERT INTO tasks VALUES (2, 99)  | INSERT INTO projects VALUES (99)
          NOT VALID | tasks    | DELETE FROM projects WHERE id = 1 | DELETE FROM tasks WHERE id = 1
          NOT VALID | tasks    | INSERT INTO tasks VALUES (2, 99)  | UPDATE tasks SET project_id = 2 WHERE id = 2
          ''        | projects | DELETE FROM projects WHERE id = 1 | DELETE FROM tasks WHERE id = 1
          ''        | projects | INSERT INTO tasks VALUES (2, 99)  | INSERT INTO projects VALUES (99)
          ''        | tasks    | INSERT INTO tasks VALUES (2, 99)  | INSERT INTO projects VALUES (99)
          """)
  void deferredCheckRunsBeforeEachRewrite(
      String validity, String table, String violation, String repair) {
    if (!validity.isEmpty()) {
      migration.query("INSERT INTO tasks VALUES (7, 77)");
    }
    migration.query(ADD_KEY + "DEFERRABLE " + validity);
    String begin = "BEGIN; SET CONSTRAINTS project DEFERRED; ";
    String rewrite = "ALTER TABLE %s ALTER size TYPE int USING 0; ".formatted(table);
    for (String check : List.of(rewrite, "COMMIT", "SET CONSTRAINTS ALL IMMEDIATE")) {
      for (String prefix : List.of(begin, begin + rewrite)) {
        migration.query(prefix + violation);
        assertThat(migration.awaitResult(check).getSqlState())
            .as("%s after %s", check, prefix)
            .isEqualTo(SqlState.FOREIGN_KEY_VIOLATION);
        migration.query("ROLLBACK");
      }
    }

    migration.query("%s %s; %s; %s COMMIT".formatted(begin, violation, repair, rewrite.repeat(2)));
  }

  /** The cascade removes the status at once, and the task only when its lock is released. */
  @Test
  void validationIgnoresAChildThatIsPendingDeleteThroughAnotherKey() {
    migration.query(ADD_KEY + "ON DELETE CASCADE");
    migration.query(
        """
        CREATE TABLE statuses (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE);
        INSERT INTO statuses VALUES (5, 1); INSERT INTO tasks SELECT generate_series(2, 9), 1, 5;
        ALTER TABLE tasks ADD CONSTRAINT status FOREIGN KEY (size) REFERENCES statuses NOT VALID""");
    holder.query("BEGIN; SELECT FROM tasks WHERE id > 1 FOR UPDATE");
    simulation.setCallDelay(call -> call instanceof ScanTask ? 1_000 : 0);
    Promise<SqlResult> validation =
        migration.execute("ALTER TABLE tasks VALIDATE CONSTRAINT status");
    simulation.runFor(500);
    other.query("SET cascade_wait = 0; DELETE FROM projects WHERE id = 1");
    simulation.runFor(2_000);
    holder.query("COMMIT");

    assertThat(simulation.await(validation).error()).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE projects SET size = 1; REWRITE; DELETE FROM projects WHERE id = 1",
        "UPDATE projects SET size = 1; REWRITE; UPDATE projects SET id = 9 WHERE id = 1; REWRITE",
        "CREATE TABLE teams (id int PRIMARY KEY); INSERT INTO teams VALUES (1); ALTER TABLE tasks ADD FOREIGN KEY (id) REFERENCES teams INITIALLY DEFERRED; DELETE FROM teams",
        "DELETE FROM projects; REWRITE; REPLACE",
        "DELETE FROM projects WHERE id = 1; REPLACE; REWRITE"
      })
  void blockCommitsNoOrphanOfAParentThatItRemoved(String block) {
    migration.query(ADD_KEY + "INITIALLY DEFERRED");
    String query =
        block
            .replace("REWRITE", "ALTER TABLE projects ALTER size TYPE int USING 0")
            .replace(
                "REPLACE",
                "ALTER TABLE tasks DROP CONSTRAINT project, ADD FOREIGN KEY (project_id) REFERENCES projects");

    assertThat(migration.awaitResult(query).getSqlState())
        .isEqualTo(SqlState.FOREIGN_KEY_VIOLATION);
  }

  @Test
  void conversionOfAKeyColumnRunsItsDeferredChecks() {
    migration.query(ADD_KEY + "INITIALLY DEFERRED NOT VALID");
    migration.query("BEGIN; INSERT INTO tasks VALUES (2, 99)");

    assertThat(
            migration
                .awaitResult(
                    "ALTER TABLE tasks ALTER project_id TYPE int USING project_id + 1; COMMIT")
                .getSqlState())
        .isEqualTo(SqlState.FOREIGN_KEY_VIOLATION);
  }

  @ParameterizedTest
  @ValueSource(strings = {"id", "code"})
  void deleteWaitsForAReferenceThatPrecedesANotValidKey(String parentColumn) {
    migration.query(
        "BEGIN; UPDATE tasks SET project_id = 2; %s (%s) NOT VALID"
            .formatted(ADD_KEY, parentColumn));
    Promise<SqlResult> delete = other.execute("DELETE FROM projects WHERE id = 2");
    simulation.runFor(1_000);
    migration.query("COMMIT");

    assertThat(simulation.await(delete).getSqlState()).isEqualTo(SqlState.FOREIGN_KEY_VIOLATION);
  }

  @ParameterizedTest
  @ValueSource(strings = {"(id) ON DELETE CASCADE", "(code) ON DELETE SET NULL"})
  void replacedKeyIsValidatedBesideCascades(String reference) {
    migration.query(ADD_KEY + reference);
    migration.query(
        "INSERT INTO projects SELECT n, n FROM generate_series(3, 62) n; INSERT INTO tasks SELECT n, n / 20 FROM generate_series(60, 1259) n");
    migration.query(
        "BEGIN; UPDATE tasks SET size = 1 WHERE id = 1; ALTER TABLE tasks DROP CONSTRAINT project");
    Promise<SqlResult> addition = migration.execute(ADD_KEY + reference);
    List<Promise<SqlResult>> deletes = deleteProjectsDuring(addition);
    addition.getValue().requireSuccess();
    migration.query("COMMIT");

    deletes.forEach(delete -> simulation.await(delete).requireSuccess());
    assertThat(other.query("SELECT * FROM kindb.check")).isEmpty();
  }

  @Test
  void deleteDuringTheDropOfAReferencingColumnWaits() {
    migration.query(ADD_KEY + "ON DELETE SET NULL");
    migration.query(
        "INSERT INTO projects SELECT generate_series(3, 200); INSERT INTO tasks SELECT n, n FROM generate_series(3, 200) n");
    migration.query(
        "BEGIN; LOCK TABLE tasks; UPDATE tasks SET size = project_id; ALTER TABLE tasks DROP project_id");
    simulation.setCallDelay(call -> call instanceof MetadataRequest.EndBlock ? 30 : 0);
    Promise<SqlResult> commit = migration.execute("COMMIT");

    deleteProjectsDuring(commit).forEach(delete -> simulation.await(delete).requireSuccess());
    commit.getValue().requireSuccess();
  }

  @Test
  void uncommittedCheckHasTheWidenedType() {
    migration.query(
        "BEGIN; %s; ALTER TABLE tasks %s, ADD CHECK (size * 10000000 > 0)"
            .formatted(WIDEN, ADD_SHIFT_CHECK));
    other.query("INSERT INTO tasks VALUES (2, 1, 1000)");
    Promise<SqlResult> insert = other.execute("INSERT INTO tasks VALUES (3, 1, 4096)");
    simulation.runFor(1_000);
    migration.query("COMMIT");

    assertThat(simulation.await(insert).getSqlState()).isEqualTo(SqlState.CHECK_VIOLATION);
  }

  @Test
  void checkIsValidatedInTheTypeThatItsStatementSets() {
    migration.query("UPDATE tasks SET size = 4096");

    assertThat(migration.awaitResult(WIDEN + ", " + ADD_SHIFT_CHECK).getSqlState())
        .isEqualTo(SqlState.CHECK_VIOLATION);
    migration.query(WIDEN + ", ADD CHECK (size * 10000000 > 0)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE tasks ADD CHECK (1 / size >= 0)",
        "CREATE INDEX ON tasks ((1 / size))"
      })
  void errorOfAnUncommittedExpressionWaitsForItsOutcome(String change) {
    migration.query("BEGIN; " + change);
    Promise<SqlResult> insert = other.execute("INSERT INTO tasks VALUES (2, 1, 0)");
    simulation.runFor(1_000);
    migration.query("ROLLBACK");

    assertThat(simulation.await(insert).error()).isNull();
  }

  @Test
  void checkIsValidatedWithTheRenamedLabel() {
    migration.query(
        "CREATE TYPE color AS ENUM ('red'); CREATE TABLE labels (value color); INSERT INTO labels VALUES ('red')");
    migration.query(
        "ALTER TABLE labels ADD CONSTRAINT allowed CHECK (value::text <> 'blue') NOT VALID");

    assertThat(
            migration
                .awaitResult(
                    "ALTER TYPE color RENAME VALUE 'red' TO 'blue'; ALTER TABLE labels VALIDATE CONSTRAINT allowed")
                .getSqlState())
        .isEqualTo(SqlState.CHECK_VIOLATION);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE events ADD %s",
        "SELECT 1; ALTER TABLE events ADD %s",
        "UPDATE events SET project_id = 2; ALTER TABLE events ADD %s",
        "ALTER TABLE events ADD token serial, ADD %s"
      })
  void checkIsValidatedInTheTimeZoneOfTheSession(String change) {
    createEvent();

    assertThat(
            migration
                .awaitResult(change.formatted("CHECK (due_at::date = '2020-01-02')"))
                .getSqlState())
        .isEqualTo(SqlState.CHECK_VIOLATION);
    migration.query(change.formatted("CHECK (due_at::date = '2020-01-01')"));
    migration.query("UPDATE projects SET id = id + 10");
  }

  @Test
  void bufferedRowMeetsANewCheckInTheTimeZoneOfItsSession() {
    createEvent();
    migration.query("BEGIN; INSERT INTO events VALUES (1, '2020-05-01 22:00')");
    other.query("ALTER TABLE events ADD CHECK (due_at::date <> '2020-05-01')");

    assertThat(migration.awaitResult("COMMIT").getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  /** The event's date is 2 January in UTC. */
  private void createEvent() {
    migration.query(
        """
        SET TimeZone = 'America/New_York';
        CREATE TABLE events (project_id int REFERENCES projects ON UPDATE CASCADE, due_at timestamptz);
        INSERT INTO events VALUES (1, '2020-01-01 22:00')""");
  }

  private List<Promise<SqlResult>> deleteProjectsDuring(Promise<SqlResult> statement) {
    var deletes = new ArrayList<Promise<SqlResult>>();
    while (!statement.isDone()) {
      deletes.add(
          cluster
              .connect(1)
              .execute(
                  "BEGIN; DELETE FROM projects WHERE id = %d; COMMIT"
                      .formatted(3 + deletes.size())));
      simulation.runFor(1);
    }
    return deletes;
  }
}
