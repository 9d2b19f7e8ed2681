package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.RowLockTestBase;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.Simulation;
import io.kindb.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Additive blocks with several fills, between which other sessions write. */
class FillReplayTest {
  private static final String BEGIN_BLOCK =
      "BEGIN; ALTER TABLE tasks ADD first int DEFAULT 0, ADD second int; ";
  private static final String FIRST_FILL = "UPDATE tasks SET first = points";
  private static final String SECOND_FILL = "UPDATE tasks SET second = points";
  private static final String WRITES =
      "UPDATE tasks SET points = 101 WHERE id = 1; INSERT INTO tasks VALUES (0, 0, 102)";

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, 8);
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedConnection migration = cluster.connect(0);
  private final SimulatedConnection other = cluster.connect(1);

  @BeforeEach
  void createTables() {
    migration.query(
        """
        CREATE TABLE projects (id int PRIMARY KEY);
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE SET NULL, points int);
        INSERT INTO projects SELECT generate_series(0, 9);
        INSERT INTO tasks SELECT n, n % 10, n FROM generate_series(1, 100) n""");
  }

  @AfterEach
  void checkAudit() {
    simulation.runFor(2_000);
    assertThat(other.query("SELECT * FROM kindb.check")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        SECOND_FILL,
        "UPDATE tasks SET second = first",
        "UPDATE tasks SET second = points WHERE id < 50; UPDATE tasks SET second = points WHERE id >= 50",
        "UPDATE tasks SET second = 0; UPDATE tasks SET second = second + points",
        "ALTER TABLE tasks ADD third int DEFAULT 2; UPDATE tasks SET third = third * points; UPDATE tasks SET second = third / 2; ALTER TABLE tasks DROP third",
        SECOND_FILL + "; CREATE INDEX ON tasks (first, second)",
        SECOND_FILL + "; ALTER TABLE tasks ADD UNIQUE (second)",
        SECOND_FILL + "; LOCK TABLE tasks",
        SECOND_FILL + "; SAVEPOINT s; ALTER TABLE tasks ADD UNIQUE (second); ROLLBACK TO s",
        SECOND_FILL
            + "; SAVEPOINT s; ALTER TABLE tasks DROP first; ALTER TABLE tasks ADD UNIQUE (second); ROLLBACK TO s",
        SECOND_FILL + " WHERE project_id IN (0, 1); " + SECOND_FILL,
        SECOND_FILL + "; ALTER TABLE tasks ADD CHECK (first >= 0); SAVEPOINT s; ROLLBACK TO s",
        "ALTER TABLE tasks ADD UNIQUE (id, first); " + SECOND_FILL,
        SECOND_FILL
            + "; SAVEPOINT s; ALTER TABLE tasks ADD third int; UPDATE tasks SET third = 1 / (first - 101); ROLLBACK TO s"
      })
  void writeBetweenTwoFillsReachesBoth(String ending) {
    migration.query(BEGIN_BLOCK + FIRST_FILL);
    other.query(WRITES);
    migration.query(ending + "; COMMIT");

    assertAllRowsAreFilled();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "LOCK TABLE tasks; " + FIRST_FILL + " WHERE first = 0",
        "ALTER TABLE tasks ADD CHECK (second <= first)",
        "ALTER TABLE tasks ADD CHECK (id > 5) NOT VALID",
        "ALTER TABLE tasks ADD FOREIGN KEY (first) REFERENCES projects NOT VALID",
        "CREATE TABLE scores (id int PRIMARY KEY); INSERT INTO scores SELECT generate_series(0, 200); ALTER TABLE tasks ADD FOREIGN KEY (first) REFERENCES scores"
      })
  @ExpectedFailure("the ending excludes the replay, or validates the rows before it")
  void writeBetweenTwoFillsReachesBothBeforeALockOrConstraint(String ending) {
    migration.query(BEGIN_BLOCK + FIRST_FILL);
    other.query(WRITES);
    SqlResult result = migration.awaitResult(SECOND_FILL + "; " + ending + "; COMMIT");
    migration.query("ROLLBACK");

    assertThat(result.getSqlState())
        .isNotIn(SqlState.SERIALIZATION_FAILURE, SqlState.CHECK_VIOLATION);
    assertAllRowsAreFilled();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
    ADD c int DEFAULT 1 CHECK (c IS NOT NULL); ALTER TABLE fees DROP c | COMMIT
    ADD c int DEFAULT 50 CHECK (c > a); ALTER TABLE fees DROP c | 40001
    ADD CHECK (a < 0) NOT VALID; ALTER TABLE fees DROP a | COMMIT
    ADD e int; UPDATE fees SET e = 1; ALTER TABLE fees ADD CHECK (a < 50); ALTER TABLE fees DROP a, DROP e | 40001
    """)
  void droppedCheckAfterTheFillsAppliesAsItDid(String alteration, String expectedResult) {
    other.query("CREATE TABLE fees (id int PRIMARY KEY, amount int)");
    migration.query("BEGIN; ALTER TABLE fees ADD a int, ADD b int; UPDATE fees SET a = amount");
    other.query("INSERT INTO fees VALUES (1, 99)");
    migration.query("UPDATE fees SET b = amount; ALTER TABLE fees " + alteration);

    assertThat(RowLockTestBase.format(migration.awaitResult("COMMIT"))).isEqualTo(expectedResult);
  }

  @ParameterizedTest
  @CsvSource({"5, COMMIT", "-5, 40001"})
  void replayEnforcesTheCheckOfADroppedColumn(int amount, String expectedResult) {
    other.query("CREATE TABLE fees (id int PRIMARY KEY, amount int)");
    migration.query(
        "BEGIN; ALTER TABLE fees ADD scratch int CHECK (scratch > 0), ADD total int; UPDATE fees SET scratch = amount");
    other.query("INSERT INTO fees VALUES (1, %d)".formatted(amount));
    migration.query("UPDATE fees SET total = coalesce(scratch, 0); ALTER TABLE fees DROP scratch");

    assertThat(RowLockTestBase.format(migration.awaitResult("COMMIT"))).isEqualTo(expectedResult);
    assertThat(other.query("SELECT FROM fees WHERE to_jsonb(fees)->>'total' = '0'")).isEmpty();
  }

  @Test
  @ExpectedFailure("the key is validated before the replay fills the inserted rows")
  void uniqueKeyOnAFilledColumnAcceptsInsertedRows() {
    assertConstraintAcceptsInsertedRows("UNIQUE (first)", SqlState.UNIQUE_VIOLATION);
  }

  @Test
  @ExpectedFailure("the key is validated before the replay fills the inserted rows")
  void foreignKeyOnAFilledColumnAcceptsInsertedRows() {
    assertConstraintAcceptsInsertedRows(
        "FOREIGN KEY (first) REFERENCES scores", SqlState.FOREIGN_KEY_VIOLATION);
  }

  @Test
  void writeAfterTheLastFillReachesNone() {
    migration.query(BEGIN_BLOCK + FIRST_FILL + "; " + SECOND_FILL);
    other.query(WRITES);
    migration.query("COMMIT");

    assertThat(other.query("SELECT points, first, second FROM tasks WHERE id < 2 ORDER BY id"))
        .hasToString("[[102, 0, null], [101, 1, 1]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"project_id = 1", "id IN (1, 2) AND project_id = 1"})
  void fillFollowsTheRowsThatEnterAndLeaveItsCondition(String condition) {
    migration.query(BEGIN_BLOCK + "UPDATE tasks SET first = first + 1 WHERE " + condition);
    other.query("UPDATE tasks SET project_id = 3 - id WHERE id IN (1, 2)");
    migration.query("UPDATE tasks SET second = 1 WHERE id = 3; COMMIT");

    assertThat(other.query("SELECT id, first FROM tasks WHERE id < 3 ORDER BY id"))
        .hasToString("[[1, 0], [2, 1]]");
  }

  @Test
  void fillKeepsTheSettingsOfItsStatement() {
    migration.query(
        """
        BEGIN; ALTER TABLE tasks ADD hour int, ADD second int; SET LOCAL TIME ZONE 'Asia/Tokyo';
        UPDATE tasks SET hour = extract(hour FROM to_timestamp(points)); SET LOCAL TIME ZONE 'UTC'""");
    other.query(WRITES);
    migration.query(SECOND_FILL + "; COMMIT");

    assertThat(other.query("SELECT DISTINCT hour FROM tasks")).containsExactly(List.of(9L));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          level                     | (CASE WHEN points > 100 THEN 'high' ELSE 'low' END)::level
          jsonb DEFAULT '{}'        | jsonb_build_object('points', points)
          int[]                     | ARRAY[points, id]
          numeric(6, 2) DEFAULT 1   | round(points / 7.0, 2)
          timestamptz DEFAULT now() | to_timestamp(points)
          text                      | regexp_replace(points::text, '1(.)', 'x')
          """)
  void replayStoresValuesOfEachKind(String definition, String expression) {
    migration.query(
        "CREATE TYPE level AS ENUM ('low', 'high'); %s ALTER TABLE tasks ADD value %s; UPDATE tasks SET value = %s"
            .formatted(BEGIN_BLOCK, definition, expression));
    other.query(WRITES);
    migration.query(SECOND_FILL + "; COMMIT");

    assertThat(other.query("SELECT count(*) FROM tasks WHERE value = " + expression))
        .containsExactly(List.of(101L));
  }

  @Test
  void restartOfANodeDoesNotFailTheBlock() {
    migration.query(BEGIN_BLOCK + FIRST_FILL);
    other.query(WRITES);
    migration.query(SECOND_FILL);
    simulation.runFor(2_000);
    cluster.crashNode(2);
    simulation.runFor(5_000);
    cluster.startNode(2);
    simulation.runFor(90_000);
    migration.query("COMMIT");

    assertAllRowsAreFilled();
  }

  @Test
  void transactionThatTheLastFillHasAwaitedReachesBoth() {
    migration.query(BEGIN_BLOCK + FIRST_FILL);
    runBehindWriter(SECOND_FILL);
    migration.query("COMMIT");

    assertAllRowsAreFilled();
  }

  @Test
  void singleFillSeesAllOrNoneOfAnAwaitedTransaction() {
    migration.query(BEGIN_BLOCK);
    runBehindWriter(FIRST_FILL);
    migration.query("COMMIT");

    assertThat(other.query("SELECT first FROM tasks WHERE id < 2 ORDER BY id").toString())
        .isIn("[[102], [101]]", "[[0], [1]]");
  }

  @Test
  void deletedParentIsNotReferenced() {
    migration.query(
        "BEGIN; ALTER TABLE tasks ADD owner_id int REFERENCES projects, ADD second int; UPDATE tasks SET owner_id = project_id");
    other.query("INSERT INTO projects VALUES (10); INSERT INTO tasks VALUES (0, 10, 0)");
    migration.query(SECOND_FILL);
    other.query("DELETE FROM projects WHERE id = 10");
    migration.query("COMMIT");

    assertThat(other.query("SELECT project_id, owner_id, second FROM tasks WHERE id = 0"))
        .hasToString("[[null, null, 0]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE tasks SET first = 1 / (points - 102)",
        FIRST_FILL + "; ALTER TABLE tasks ADD CHECK (first <= 100)"
      })
  void rowThatCannotBeFilledFailsTheCommit(String fill) {
    migration.query(BEGIN_BLOCK + fill);
    other.query(WRITES);
    migration.query(SECOND_FILL);

    assertThat(migration.awaitResult("COMMIT").getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(other.query("SELECT * FROM tasks WHERE id < 2 ORDER BY id"))
        .hasToString("[[0, 0, 102], [1, 1, 101]]");
  }

  @Test
  void replayReachesTheRowsOfManyPages() {
    migration.query(BEGIN_BLOCK + FIRST_FILL);
    other.query("INSERT INTO tasks SELECT n, 0, n FROM generate_series(101, 3000) n");
    migration.query(SECOND_FILL + "; COMMIT");

    assertThat(other.query("SELECT count(*) FROM tasks WHERE first = points AND second = points"))
        .containsExactly(List.of(3_000L));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          UPDATE scores SET id = 500 WHERE id = 1                                  | [[500]]
          DELETE FROM scores WHERE id = 1                                          | [[null]]
          DELETE FROM scores WHERE id = 1; ALTER TABLE tasks DROP CONSTRAINT score | [[null]]
          """)
  void replayKeepsTheResultOfAReferentialAction(String parentWrite, String expectedRows) {
    migration.query(BEGIN_BLOCK + FIRST_FILL);
    other.query("UPDATE tasks SET project_id = 2 WHERE id = 1");
    migration.query(
        """
        CREATE TABLE scores (id int PRIMARY KEY); INSERT INTO scores SELECT generate_series(0, 200);
        ALTER TABLE tasks ADD CONSTRAINT score FOREIGN KEY (first) REFERENCES scores ON UPDATE CASCADE ON DELETE SET NULL;
        %s; INSERT INTO scores VALUES (1); %s; COMMIT"""
            .formatted(parentWrite, SECOND_FILL));

    assertThat(other.query("SELECT first FROM tasks WHERE id = 1")).hasToString(expectedRows);
  }

  @Test
  void replayRunsNoReferentialAction() {
    migration.query("CREATE TABLE awards (points int); INSERT INTO awards VALUES (1)");
    migration.query(
        BEGIN_BLOCK
            + SECOND_FILL
            + "; ALTER TABLE tasks ADD UNIQUE (second); ALTER TABLE awards ADD FOREIGN KEY (points) REFERENCES tasks (second) ON UPDATE SET NULL");
    other.query("UPDATE tasks SET points = 101 WHERE id = 1");
    migration.query("UPDATE tasks SET first = id; COMMIT");

    assertThat(other.query("SELECT points FROM awards")).hasToString("[[1]]");
  }

  /** Each block is serial only if the write follows it, so {@code first} must keep its value. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ALTER TABLE tasks ADD CONSTRAINT low CHECK (first <= 100) | 101  | ALTER TABLE tasks DROP CONSTRAINT low
          ALTER TABLE tasks ALTER first SET NOT NULL                | NULL | ALTER TABLE tasks ALTER first DROP NOT NULL
          SELECT 1                                                  | 101  | ALTER TABLE tasks ADD CHECK (first <= 100) NOT VALID
          SELECT count(*) FROM projects                             | 101  | SELECT 1
          SELECT 1 | 2   | ALTER TABLE tasks ADD CONSTRAINT k UNIQUE (first); ALTER TABLE tasks DROP CONSTRAINT k
          SELECT 1 | 101 | ALTER TABLE tasks ADD CONSTRAINT k CHECK (first = id); ALTER TABLE tasks DROP CONSTRAINT k
          """)
  void writeThatCannotPrecedeTheBlockReachesNoFill(
      String beforeFills, String points, String betweenFills) {
    migration.query(BEGIN_BLOCK + beforeFills + "; " + FIRST_FILL);
    other.query(
        "INSERT INTO projects VALUES (10); UPDATE tasks SET points = %s WHERE id = 1"
            .formatted(points));
    migration.query(betweenFills + "; UPDATE tasks SET second = id; COMMIT");

    assertThat(other.query("SELECT first FROM tasks WHERE id = 1")).hasToString("[[1]]");
  }

  @Test
  void fillKeepsTheCatalogOfItsStatement() {
    migration.query(
        BEGIN_BLOCK
            + "UPDATE tasks SET first = points WHERE to_regclass(left('z' || id, 1)) IS NULL");
    other.query(WRITES);
    migration.query("CREATE TABLE z (id int); " + SECOND_FILL + "; COMMIT");

    assertAllRowsAreFilled();
  }

  @Test
  void fillsAreComparedAfterTheDropOfACheck() {
    migration.query(
        BEGIN_BLOCK + "ALTER TABLE tasks ADD CONSTRAINT low CHECK (first <= 100); " + FIRST_FILL);
    other.query(WRITES);
    migration.query(SECOND_FILL);

    assertThat(migration.awaitResult("ALTER TABLE tasks DROP CONSTRAINT low; COMMIT").getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    migration.query("ROLLBACK");
  }

  @Test
  void columnThatARollbackRestoresAgreesWithTheOthers() {
    migration.query(
        BEGIN_BLOCK + "ALTER TABLE tasks ADD third int; " + FIRST_FILL + ", third = points");
    other.query("UPDATE tasks SET points = 101 WHERE id = 1");
    migration.query(
        """
        UPDATE tasks SET second = id; SAVEPOINT s; ALTER TABLE tasks DROP first;
        ALTER TABLE tasks ADD UNIQUE (third); ROLLBACK TO s; SELECT count(*) FROM tasks; COMMIT""");

    assertThat(other.query("SELECT first, third FROM tasks WHERE id = 1")).hasToString("[[1, 1]]");
  }

  /** With {@code divisor} 0, the first attempt fails after it has filled task 2. */
  @ParameterizedTest
  @CsvSource({
    "1, ALTER TABLE tasks ADD CHECK (first >= 0), UPDATE tasks SET second = 4 WHERE id = 4",
    "0, SELECT 1, SELECT 1"
  })
  void rowThatEntersAndLeavesAnIndexRangeAgreesWithTheOthers(
      int divisor, String betweenWrites, String ending) {
    migration.query(
        "CREATE TABLE rates (id int PRIMARY KEY, divisor int); INSERT INTO rates VALUES (1, 1)");
    migration.query(
        BEGIN_BLOCK
            + "ALTER TABLE rates ADD rate int; UPDATE rates SET rate = 1 / divisor; UPDATE tasks SET first = 1 WHERE project_id = 1");
    other.query(
        "UPDATE tasks SET project_id = 1 WHERE id = 2; UPDATE rates SET divisor = " + divisor);
    migration.query(SECOND_FILL + " WHERE id = 3; " + betweenWrites);
    other.query("UPDATE tasks SET project_id = 9 WHERE id < 3; UPDATE rates SET divisor = 1");
    migration.query(ending + "; COMMIT");

    assertThat(other.query("SELECT DISTINCT first FROM tasks WHERE id < 3")).hasSize(1);
  }

  @Test
  void writeThatAReadBeforeTheFirstDdlMissedReachesNoFill() {
    migration.query("CREATE TABLE awards (points int)");
    migration.query(
        "BEGIN; INSERT INTO awards SELECT points FROM tasks WHERE id = 1; ALTER TABLE tasks ADD first int, ADD second int; "
            + FIRST_FILL);
    other.query("UPDATE tasks SET points = 101 WHERE id = 1");
    migration.query("UPDATE tasks SET second = id; COMMIT");

    assertThat(other.query("SELECT first, awards.points FROM tasks, awards WHERE id = 1"))
        .hasToString("[[1, 1]]");
  }

  @Test
  void fillWithAJoinAfterAConstraintAgreesWithTheFirstFill() {
    migration.query(BEGIN_BLOCK + FIRST_FILL);
    other.query("UPDATE tasks SET points = 101 WHERE id = 1");
    migration.query("UPDATE tasks SET second = 0; ALTER TABLE tasks ALTER second SET NOT NULL");
    other.query("UPDATE tasks SET points = 1, project_id = 2 WHERE id = 1");
    migration.query(
        "UPDATE tasks SET second = p.id FROM projects p WHERE p.id = project_id; COMMIT");

    assertThat(other.query("SELECT first, second FROM tasks WHERE id = 1")).hasToString("[[1, 2]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "FOREIGN KEY (first) REFERENCES projects; SAVEPOINT s; ROLLBACK TO s",
        "CHECK (first >= 0); SELECT count(*) FROM tasks"
      })
  void statementAfterAConstraintDoesNotFailTheCommit(String ending) {
    migration.query(BEGIN_BLOCK + FIRST_FILL + " WHERE id = 1");
    other.query("UPDATE tasks SET points = 7 WHERE id = 1");
    migration.query(SECOND_FILL + " WHERE first > 5; ALTER TABLE tasks ADD " + ending + "; COMMIT");

    assertThat(other.query("SELECT first, second FROM tasks WHERE id = 1").toString())
        .isIn("[[1, null]]", "[[7, 7]]");
  }

  @Test
  @ExpectedFailure("a foreign key on an added column excludes the replay")
  void fillsOfAReferenceReachTheSameRows() {
    migration.query(
        "BEGIN; ALTER TABLE tasks ADD owner_id int REFERENCES projects, ADD second int; UPDATE tasks SET owner_id = project_id");
    other.query(WRITES);
    migration.query(SECOND_FILL + "; COMMIT");

    assertThat(other.query("SELECT FROM tasks WHERE (owner_id IS NULL) <> (second IS NULL)"))
        .isEmpty();
  }

  @Test
  @ExpectedFailure("the second fill is validated before the replay corrects the first")
  void checkThatPrecedesTheFillsAcceptsAnInsertedRow() {
    migration.query(BEGIN_BLOCK + "ALTER TABLE tasks ADD CHECK (second <= first); " + FIRST_FILL);
    other.query(WRITES);
    SqlResult result = migration.awaitResult(SECOND_FILL + "; COMMIT");
    migration.query("ROLLBACK");

    assertThat(result.getSqlState()).isNotEqualTo(SqlState.CHECK_VIOLATION);
  }

  @Test
  @ExpectedFailure("the replay must write the locked row")
  void commitDoesNotWaitForARowThatIsLockedAfterTheFills() {
    migration.query(BEGIN_BLOCK + "SET LOCAL lock_timeout = '3s'; " + FIRST_FILL);
    other.query(WRITES);
    migration.query(SECOND_FILL);
    other.query("BEGIN; UPDATE tasks SET points = 3 WHERE id = 1");
    SqlResult result = migration.awaitResult("COMMIT");
    other.query("ROLLBACK");

    assertThat(result.getSqlState()).isNotEqualTo(SqlState.LOCK_NOT_AVAILABLE);
  }

  @Test
  @ExpectedFailure("a self-assignment is no fill, so its read excludes the replay")
  void writeBetweenTwoFillsReachesBothBeforeASelfAssignment() {
    migration.query(BEGIN_BLOCK + FIRST_FILL);
    other.query("INSERT INTO tasks VALUES (0, 0, 102)");
    migration.query(SECOND_FILL + "; UPDATE tasks SET second = second; COMMIT");

    assertAllRowsAreFilled();
  }

  @Test
  @ExpectedFailure("the DDL gets 55P03 after 30 s")
  void deadlockBetweenFillAndQueuedDdlIsDetected() {
    migration.query(BEGIN_BLOCK);
    other.query("BEGIN; SELECT FROM tasks WHERE id = 1 FOR UPDATE");
    Promise<SqlResult> ddl = other.execute("CREATE TABLE awards (points int)");
    simulation.runFor(500);
    Promise<SqlResult> fill = migration.execute(FIRST_FILL + "; COMMIT");
    SqlResult ddlResult = simulation.await(ddl);
    other.query("ROLLBACK");

    assertThat(List.of(ddlResult.getSqlState(), simulation.await(fill).getSqlState()))
        .containsExactlyInAnyOrder(SqlState.SUCCESSFUL_COMPLETION, SqlState.DEADLOCK_DETECTED);
  }

  @Test
  @ExpectedFailure("the deadlock lasts until the DDL gets 55P03 after 30 s")
  void deadlockBetweenCommitAndQueuedDdlIsDetected() {
    migration.query(BEGIN_BLOCK + FIRST_FILL);
    other.query(WRITES);
    migration.query("UPDATE tasks SET second = id");
    other.query("BEGIN; SELECT FROM tasks WHERE id = 1 FOR UPDATE");
    Promise<SqlResult> ddl = other.execute("CREATE TABLE awards (points int); COMMIT");
    simulation.runFor(500);
    Promise<SqlResult> commit = migration.execute("COMMIT");
    SqlResult ddlResult = simulation.await(ddl);
    other.query("ROLLBACK");

    assertThat(List.of(ddlResult.getSqlState(), simulation.await(commit).getSqlState()))
        .contains(SqlState.SUCCESSFUL_COMPLETION)
        .isSubsetOf(SqlState.SUCCESSFUL_COMPLETION, SqlState.DEADLOCK_DETECTED);
  }

  @Test
  @ExpectedFailure("the replayed rows fit the size limit, but their index entries give 54000")
  void indexEntriesOfReplayedRowsDoNotFailTheCommit() {
    migration.query(
        "ALTER TABLE tasks ADD body text DEFAULT repeat('x', 2000); INSERT INTO tasks SELECT n, 0, n FROM generate_series(101, 1400) n");
    migration.query(BEGIN_BLOCK + FIRST_FILL);
    other.query("UPDATE tasks SET points = points + 1");
    migration.query("UPDATE tasks SET second = id");
    migration.query(
        "CREATE INDEX ON tasks (first, body); CREATE INDEX ON tasks (body, first); LOCK TABLE tasks");

    assertThat(migration.awaitResult("COMMIT").error()).isNull();
  }

  /** The CHECK has accepted all projects, so the write follows the block. */
  @Test
  @ExpectedFailure("a validation that is rolled back does not exclude the replay")
  void writeThatARolledBackValidationMissedReachesNoFill() {
    migration.query(
        "BEGIN; SAVEPOINT s; ALTER TABLE projects ADD CHECK (id < 10); ROLLBACK TO s; ALTER TABLE tasks ADD first int, ADD second int; "
            + FIRST_FILL);
    other.query("INSERT INTO projects VALUES (10); UPDATE tasks SET points = 101 WHERE id = 1");
    migration.query("UPDATE tasks SET second = id; COMMIT");

    assertThat(other.query("SELECT first FROM tasks WHERE id = 1")).hasToString("[[1]]");
  }

  /** The fills' own values are serial, with the write after the block. */
  @Test
  @ExpectedFailure("the replayed value violates NOT NULL, which gives 40001")
  void constraintThatOnlyTheReplayViolatesDoesNotFailTheCommit() {
    migration.query(BEGIN_BLOCK + FIRST_FILL);
    other.query("UPDATE tasks SET points = NULL WHERE id = 1");
    migration.query("UPDATE tasks SET second = id; ALTER TABLE tasks ALTER first SET NOT NULL");

    assertThat(migration.awaitResult("COMMIT").error()).isNull();
    assertThat(other.query("SELECT first FROM tasks WHERE id = 1")).hasToString("[[1]]");
  }

  private void assertConstraintAcceptsInsertedRows(String constraint, SqlState violationState) {
    migration.query(
        BEGIN_BLOCK
            + "CREATE TABLE scores (id int PRIMARY KEY); INSERT INTO scores SELECT generate_series(1, 200); "
            + FIRST_FILL);
    other.query(WRITES + "; INSERT INTO tasks VALUES (101, 0, 103)");
    SqlResult result = migration.awaitResult(SECOND_FILL + "; ALTER TABLE tasks ADD " + constraint);
    // While the constraint fails, NOWAIT follows an aborted block and so checks nothing.
    other.query("SELECT FROM tasks FOR UPDATE NOWAIT");
    migration.query("COMMIT");

    assertThat(result.getSqlState()).isNotEqualTo(violationState);
    assertThat(other.query("SELECT count(*) FROM tasks WHERE first = points AND second = points"))
        .containsExactly(List.of(102L));
  }

  /** The writer holds a row for longer than a batch of {@code fill} waits. */
  private void runBehindWriter(String fill) {
    other.query("BEGIN; " + WRITES);
    Promise<SqlResult> result = migration.execute(fill);
    simulation.runFor(4_000);
    other.query("COMMIT");
    simulation.await(result).requireSuccess();
  }

  private void assertAllRowsAreFilled() {
    assertThat(other.query("SELECT count(*) FROM tasks WHERE first = points AND second = points"))
        .containsExactly(List.of(101L));
  }
}
