package io.kindb.simulator.cascade;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.Write;
import io.kindb.runtime.Promise;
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

/** Deletes that remove all descendants in their own commit, and the races with their search. */
class TreeDeleteTest {
  private static final String DELETE = "DELETE FROM workspaces WHERE id = 0";
  private static final long COMMIT_DELAY_MILLIS = 100;

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, 256);
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedConnection client = cluster.connect(0);
  private final SimulatedConnection other = cluster.connect(1);
  private int searchCount;
  private int treePrepareCount;
  private int stepCount;

  /** Each of the two workspaces has 2 users, 2 projects, 4 tasks and 8 comments. */
  @BeforeEach
  void createWorkspaces() {
    client.query(
        """
        CREATE TABLE workspaces (id int PRIMARY KEY, name text);
        CREATE TABLE users (id int PRIMARY KEY, workspace_id int REFERENCES workspaces ON DELETE CASCADE,
          email text UNIQUE);
        CREATE TABLE projects (id int PRIMARY KEY, workspace_id int REFERENCES workspaces ON DELETE CASCADE);
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE,
          assignee_id int REFERENCES users ON DELETE SET NULL, body text);
        CREATE TABLE comments (id int PRIMARY KEY, task_id int REFERENCES tasks ON DELETE CASCADE,
          parent_id int REFERENCES comments ON DELETE CASCADE);
        CREATE TABLE invoices (id int PRIMARY KEY, task_id int REFERENCES tasks ON DELETE RESTRICT)
        """);
    client.query(
        """
        INSERT INTO workspaces VALUES (0), (1);
        INSERT INTO users SELECT 10 + n, n / 2, n FROM generate_series(0, 3) n;
        INSERT INTO projects SELECT 100 + n, n / 2 FROM generate_series(0, 3) n;
        INSERT INTO tasks SELECT 200 + n, 100 + n / 2, 10 + n / 2 FROM generate_series(0, 7) n;
        INSERT INTO comments SELECT 300 + n, 200 + n / 2 FROM generate_series(0, 15) n
        """);
    simulation.runFor(1_000);
    simulation.addCallObserver((_, _, request, _) -> countRequest(request));
  }

  @AfterEach
  void checkEntries() {
    simulation.runUntil(
        () ->
            cluster.listBacklogs().stream()
                .allMatch(backlog -> backlog.staleEntryCount() + backlog.tombstoneCount() == 0));
    assertThat(other.query("SELECT * FROM kindb.check")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " RETURNING name", " AND name IS NULL"})
  void oneCommitDeletesAllRowsAndEntries(String suffix) {
    client.query(DELETE + suffix);

    assertThat(countRows()).isEqualTo("[[1, 2, 2, 4, 8]]");
    assertThat(stepCount).isZero();
    other.query("INSERT INTO users VALUES (10, 1, '0')");
  }

  @Test
  void treeOfEightThousandEntriesTakesOneCommit() {
    client.query(
        "INSERT INTO comments SELECT 1000 + n, 200 + n % 4 FROM generate_series(1, 8000) n");

    client.query(DELETE);

    assertThat(countRows()).isEqualTo("[[1, 2, 2, 4, 8]]");
    assertThat(stepCount).isZero();
  }

  @Test
  void undoRestoresTheWholeTree() {
    client.query(DELETE);

    client.query("SELECT kindb.undo_delete(delete_id, true) FROM kindb.deletes");

    assertThat(stepCount).isZero();
    assertThat(countRows()).isEqualTo("[[2, 4, 4, 8, 16]]");
    assertThat(other.query("SELECT count(assignee_id) FROM tasks")).hasToString("[[8]]");
  }

  @Test
  void cycleAndSecondPathTakeOneCommit() {
    client.query("UPDATE comments SET parent_id = 300 + (id - 299) % 4 WHERE id < 304");

    client.query(DELETE);

    assertThat(countRows()).isEqualTo("[[1, 2, 2, 4, 8]]");
    assertThat(stepCount).isZero();
  }

  @Test
  void rowThatMovesAwayAfterTheSearchSurvivesWithItsChildren() {
    runDeleteAround(DELETE, "UPDATE tasks SET project_id = 102 WHERE id = 200").requireSuccess();

    assertThat(countRows()).isEqualTo("[[1, 2, 2, 5, 10]]");
    assertThat(other.query("SELECT assignee_id FROM tasks WHERE id = 200")).hasToString("[[null]]");
  }

  @Test
  void rowThatIsCreatedAgainElsewhereAfterTheSearchSurvives() {
    runDeleteAround(
            DELETE, "DELETE FROM comments WHERE id = 300; INSERT INTO comments VALUES (300, 207)")
        .requireSuccess();

    assertThat(countRows()).isEqualTo("[[1, 2, 2, 4, 9]]");
  }

  @Test
  void childThatIsAddedAfterTheSearchIsDeleted() {
    runDeleteAround(DELETE, "INSERT INTO comments VALUES (400, 200)").requireSuccess();

    assertThat(countRows()).isEqualTo("[[1, 2, 2, 4, 8]]");
  }

  @Test
  void blockerThatIsAddedAfterTheSearchRefusesTheDelete() {
    SqlResult result = runDeleteAround(DELETE, "INSERT INTO invoices VALUES (1, 200)");

    assertThat(result.getSqlState().getCode()).isEqualTo("23503");
    assertThat(countRows()).isEqualTo("[[2, 4, 4, 8, 16]]");
  }

  @Test
  void rootThatNoLongerMatchesSurvives() {
    runDeleteAround(DELETE + " AND name IS NULL", "UPDATE workspaces SET name = 'a' WHERE id = 0")
        .requireSuccess();

    assertThat(countRows()).isEqualTo("[[2, 4, 4, 8, 16]]");
  }

  @Test
  void blockerEndsTheSearchWithoutACommit() {
    client.query("INSERT INTO invoices VALUES (1, 200)");

    assertThat(client.awaitResult(DELETE).getSqlState().getCode()).isEqualTo("23503");
    assertThat(treePrepareCount).isZero();
  }

  @Test
  void refusedDeletesDoNotStopTheSearches() {
    client.query("INSERT INTO invoices VALUES (1, 207)");
    for (int count = 0; count < 10; count++) {
      SqlResult result = client.awaitResult("DELETE FROM workspaces WHERE id = 1");
      assertThat(result.getSqlState().getCode()).isEqualTo("23503");
    }

    client.query(DELETE);

    assertThat(countRows()).isEqualTo("[[1, 2, 2, 4, 8]]");
    assertThat(stepCount).isZero();
  }

  @Test
  void referenceFromOutsideTheTreeIsNulledByAStep() {
    client.query("UPDATE tasks SET assignee_id = 10 WHERE id = 207");

    client.query(DELETE);

    assertThat(countRows()).isEqualTo("[[1, 2, 2, 4, 8]]");
    assertThat(other.query("SELECT assignee_id FROM tasks WHERE id = 207")).hasToString("[[null]]");
  }

  @Test
  void lockedDescendantDelaysOnlyItsOwnStep() {
    other.query("BEGIN; SELECT FROM comments WHERE id = 300 FOR UPDATE");

    Promise<SqlResult> delete = client.execute(DELETE);
    simulation.runFor(1_000);

    assertThat(delete.isDone()).isFalse();
    assertThat(countRows()).isEqualTo("[[1, 2, 2, 4, 9]]");
    other.query("COMMIT");
    simulation.await(delete).requireSuccess();
    assertThat(countRows()).isEqualTo("[[1, 2, 2, 4, 8]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE tasks SET body = repeat('x', 1500000) WHERE id = 200",
        "INSERT INTO comments SELECT 1000 + n, 200 + n % 4 FROM generate_series(1, 8200) n",
        "INSERT INTO comments SELECT 300 - n, NULL, greatest(301 - n, 290) FROM generate_series(1, 8300) n",
        "SET cascade_wait = '5s'"
      })
  void treeBeyondALimitTakesSteps(String statement) {
    client.query(statement);

    client.query(DELETE);

    assertThat(countRows()).isEqualTo("[[1, 2, 2, 4, 8]]");
    assertThat(stepCount).isPositive();
  }

  @Test
  void chainAboveTheLimitOfAShallowTreeNeedsNoStep() {
    insertChain(9_000);

    client.query(DELETE);

    assertThat(countRows()).isEqualTo("[[1, 2, 2, 4, 8]]");
    assertThat(stepCount).isZero();
  }

  @Test
  void rowThatLeavesAChainDuringTheSearchSurvivesWithItsDescendants() {
    insertChain(500);

    Promise<SqlResult> delete = client.execute(DELETE);
    simulation.runUntil(() -> searchCount > 300);
    other.query("UPDATE comments SET parent_id = 315 WHERE id = 200");
    simulation.await(delete).requireSuccess();

    assertThat(treePrepareCount).isPositive();
    assertThat(countRows()).isEqualTo("[[1, 2, 2, 4, 409]]");
  }

  @Test
  void searchOfAChainLeavesTimeForTheCommitBeforeTheStatementTimeout() {
    insertChain(1_000);
    delaySearches();
    client.query("SET statement_timeout = '8s'");

    client.query(DELETE);

    assertThat(treePrepareCount).isZero();
    assertThat(other.query("SELECT id FROM workspaces")).hasToString("[[1]]");
  }

  @Test
  void searchOfAChainCanBeCancelled() {
    insertChain(1_000);
    delaySearches();

    Promise<SqlResult> delete = client.execute(DELETE);
    simulation.runUntil(() -> searchCount > 100);
    other.query("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE query LIKE 'DELETE%'");
    simulation.runUntil(delete::isDone, 1_000);

    assertThat(delete.getValue().error()).hasMessageContaining("canceling statement");
    assertThat(countRows()).isEqualTo("[[2, 4, 4, 8, 1016]]");
  }

  @Test
  void deletesOfChildlessRowsStopSearching() {
    client.query("INSERT INTO comments SELECT 1000 + n, 200 FROM generate_series(0, 99) n");

    for (int id = 1_000; id < 1_100; id++) {
      client.query("DELETE FROM comments WHERE id = " + id);
    }

    assertThat(searchCount).isBetween(5, 12);
  }

  @Test
  void chainNeedsNoStepAfterDeletesOfChildlessRows() {
    insertChain(500);
    client.query("INSERT INTO comments SELECT 1000 + n, 200 FROM generate_series(0, 5) n");
    for (int id = 1_000; id < 1_006; id++) {
      client.query("DELETE FROM comments WHERE id = " + id);
    }

    client.query("DELETE FROM comments WHERE id = 300");

    assertThat(countRows()).isEqualTo("[[2, 4, 4, 8, 15]]");
    assertThat(stepCount).isZero();
  }

  @Test
  void chainNeedsNoStepBesideUnrelatedSchemaChanges() {
    insertChain(200);
    delaySearches();

    Promise<SqlResult> delete = client.execute(DELETE);
    for (int number = 0; !delete.isDone(); number++) {
      simulation.runFor(500);
      other.query("CREATE TABLE unrelated_%d (id int PRIMARY KEY)".formatted(number));
    }

    delete.getValue().requireSuccess();
    assertThat(countRows()).isEqualTo("[[1, 2, 2, 4, 8]]");
    assertThat(stepCount).isZero();
  }

  @Test
  void restrictingKeyThatIsAddedDuringTheSearchOfAChainRefusesTheDelete() {
    insertChain(200);
    delaySearches();

    Promise<SqlResult> delete = client.execute(DELETE);
    simulation.runUntil(() -> searchCount > 50);
    other.query("CREATE TABLE holds (id int PRIMARY KEY REFERENCES comments ON DELETE RESTRICT)");
    other.query("INSERT INTO holds VALUES (290)");

    assertThat(simulation.await(delete).getSqlState().getCode()).isEqualTo("23503");
    assertThat(countRows()).isEqualTo("[[2, 4, 4, 8, 216]]");
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 2_000})
  void chainNeedsNoStepAfterAPauseDuringItsSearch(int pauseMillis) {
    insertChain(500);

    Promise<SqlResult> delete = client.execute(DELETE);
    simulation.runUntil(() -> searchCount > 200);
    List.of(1, 2).forEach(nodeIndex -> cluster.getMachine(nodeIndex).pause());
    simulation.runFor(pauseMillis);
    List.of(1, 2).forEach(nodeIndex -> cluster.getMachine(nodeIndex).resume());
    simulation.await(delete).requireSuccess();

    assertThat(countRows()).isEqualTo("[[1, 2, 2, 4, 8]]");
    assertThat(stepCount).isZero();
  }

  /** The comments from 299 downwards each reference the next higher one. */
  private void insertChain(int rowCount) {
    client.query(
        "INSERT INTO comments SELECT 300 - n, NULL, 301 - n FROM generate_series(1, %d) n"
            .formatted(rowCount));
    simulation.runFor(1_000);
    searchCount = 0;
  }

  private void delaySearches() {
    simulation.setCallDelay(
        request ->
            request instanceof PartitionRequest.Envelope envelope
                    && envelope.request() instanceof PartitionRequest.ListChildEntries
                ? 20
                : 0);
  }

  /** Runs {@code statement} in another session, between the delete's search and its commit. */
  private SqlResult runDeleteAround(String delete, String statement) {
    boolean[] isCommitSent = {false};
    simulation.setCallDelay(
        request -> {
          boolean isDelayed = isTreePrepare(request);
          isCommitSent[0] |= isDelayed;
          return isDelayed ? COMMIT_DELAY_MILLIS : 0;
        });
    Promise<SqlResult> result = client.execute(delete);
    simulation.runUntil(() -> isCommitSent[0]);
    long startMillis = simulation.getNowMillis();
    other.query(statement);
    assertThat(simulation.getNowMillis() - startMillis).isLessThan(COMMIT_DELAY_MILLIS);
    return simulation.await(result);
  }

  private void countRequest(Object request) {
    treePrepareCount += isTreePrepare(request) ? 1 : 0;
    if (request instanceof PartitionRequest.Envelope envelope) {
      searchCount += envelope.request() instanceof PartitionRequest.ListChildEntries ? 1 : 0;
      stepCount += envelope.request() instanceof PartitionRequest.ApplySteps ? 1 : 0;
    }
  }

  private static boolean isTreePrepare(Object request) {
    return request instanceof PartitionRequest.Envelope envelope
        && envelope.request() instanceof PartitionRequest.Prepare prepare
        && prepare.writes().stream().anyMatch(Write.DeleteTreeRow.class::isInstance);
  }

  private String countRows() {
    return cluster
        .connect(2)
        .query(
            """
            SELECT (SELECT count(*) FROM workspaces), (SELECT count(*) FROM users),
              (SELECT count(*) FROM projects), (SELECT count(*) FROM tasks), (SELECT count(*) FROM comments)""")
        .toString();
  }
}
