package io.kindb.simulator.lock;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cascade.TreeDeleteSwitch;
import io.kindb.simulator.cluster.RowLockTestBase;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Row locks while nodes stop, leaders change and cascades need the locked rows (I17). */
class RowLockFaultTest extends RowLockTestBase {
  private static final String LOCK_ALL = "SELECT id FROM tasks ORDER BY id FOR UPDATE";

  /** Enough rows that every partition has one. */
  @BeforeEach
  void addTasks() {
    TreeDeleteSwitch.disableTreeDeletes(simulation);
    client.query("INSERT INTO tasks SELECT id, 2, 0 FROM generate_series(100, 163) id");
  }

  @Test
  void idleHolderKeepsItsLocks() {
    client.query("BEGIN; " + LOCK_ALL);

    simulation.runFor(120_000);

    assertLocksAreHeldUntilCommit();
  }

  @Test
  void locksFollowLeadershipWhenANodeStops() {
    client.query("BEGIN; " + LOCK_ALL);

    cluster.stopNode(2);

    assertLocksAreHeldUntilCommit();
  }

  @Test
  void locksAndWaitersFollowMoves() {
    client.query("BEGIN; " + LOCK_ALL);
    Promise<SqlResult> waiter = startBlocked(thirdClient, "UPDATE tasks SET state = state + 1");

    int nodeIndex = cluster.addNode();
    cluster.waitUntilReady();
    simulation.runUntil(() -> countLeadersOf(nodeIndex) > 0);
    simulation.runFor(30_000);

    assertThat(waiter.isDone()).isFalse();
    assertLocksAreHeldUntilCommit();
    assertThat(format(awaitUnblocked(waiter))).isEqualTo("UPDATE 67");
  }

  @Test
  void waiterOutlastsSchemaChangesForLongerThanAnyRetryTimeout() {
    client.query("BEGIN; " + LOCK_ALL);
    Promise<SqlResult> waiter =
        startBlocked(otherClient, "UPDATE tasks SET state = 1 WHERE id = 100");

    for (int index = 0; index < 3; index++) {
      thirdClient.query("ALTER TABLE tasks ADD COLUMN extra_%d int".formatted(index));
      simulation.runFor(40_000);
    }

    assertLocksAreHeldUntilCommit();
    assertThat(format(awaitUnblocked(waiter))).isEqualTo("UPDATE 1");
  }

  /** The holder ends at each phase of the waiter's request, which the rewrite overtakes in some. */
  @ParameterizedTest
  @ValueSource(ints = {0, 20, 40, 60, 80})
  void waiterFindsItsRowAfterTheTableIsRewritten(int delayMillis) {
    client.query("BEGIN; UPDATE projects SET counter = 1 WHERE id = 1");
    Promise<SqlResult> waiter =
        startBlocked(otherClient, "UPDATE projects SET counter = 2 WHERE id = 1");
    simulation.runFor(delayMillis);

    thirdClient.query("ALTER TABLE projects ALTER counter TYPE bigint USING counter + 0");
    client.query("ROLLBACK");

    assertThat(format(simulation.await(waiter))).isEqualTo("UPDATE 1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", "INSERT INTO tasks VALUES (1)"})
  void rewriteOfATableFailsTheHoldersOfItsRows(String holderStatement) {
    client.query("BEGIN; SELECT FROM projects WHERE id = 3 FOR UPDATE; " + holderStatement);

    otherClient.query("ALTER TABLE projects ALTER counter TYPE bigint USING counter + 0");
    otherClient.query("BEGIN; SELECT FROM projects WHERE id = 3 FOR UPDATE; COMMIT");

    assertThat(format(client.awaitResult("COMMIT"))).isEqualTo("40001");
  }

  /** The first statement took no lock on its parent, and the net effect is valid. */
  @ParameterizedTest
  @ValueSource(
      strings = {"UPDATE tasks SET state = NULL WHERE id = 11", "INSERT INTO projects VALUES (9)"})
  void statementThatViolatesALaterForeignKeyFailsTheBlock(String laterStatement) {
    client.query("UPDATE tasks SET state = NULL");
    client.query("BEGIN; UPDATE tasks SET state = 9 WHERE id = 11");
    otherClient.query("ALTER TABLE tasks ADD FOREIGN KEY (state) REFERENCES projects");

    client.query(laterStatement);

    assertThat(format(client.awaitResult("COMMIT"))).isEqualTo("40001");
  }

  @Test
  void duplicateOfARowThatAlwaysHasAWriterIsReported() {
    startWriters(3, _ -> "BEGIN; UPDATE projects SET counter = counter + 1 WHERE id = 3; COMMIT");

    assertThat(format(runUnblocked(client, "INSERT INTO projects VALUES (4, 30)")))
        .isEqualTo("23505");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1", "INSERT INTO projects VALUES (4)"})
  void crashOfALeaderFailsTheHolderThatOthersHaveOvertaken(String holderStatement) {
    client.query("BEGIN; " + LOCK_ALL + "; " + holderStatement);

    cluster.crashNode(2);
    List<?> freedRows = otherClient.query(LOCK_ALL + " SKIP LOCKED");

    assertThat(freedRows).isNotEmpty();
    assertThat(format(client.awaitResult("COMMIT"))).isEqualTo("40001");
    assertThat(countRows("projects")).isEqualTo(3);
  }

  @Test
  void locksOfADeadGatewayEndWithinSeconds() {
    client.query("BEGIN; UPDATE tasks SET state = 1");

    cluster.crashNode(0);
    simulation.runFor(7_000);

    assertThat(otherClient.query(LOCK_ALL + " NOWAIT")).hasSize(67);
  }

  @Test
  void cascadeWaitsForAHolderThatCommits() {
    client.query("BEGIN; UPDATE tasks SET state = 1 WHERE id = 100");
    Promise<SqlResult> delete = otherClient.execute("DELETE FROM projects WHERE id = 2");
    simulation.runFor(3_000);
    assertThat(thirdClient.query("SELECT id FROM tasks WHERE id >= 100"))
        .containsExactly(List.of(100L));

    client.query("COMMIT");

    awaitUnblocked(delete).requireSuccess();
    assertThat(countRows("tasks WHERE id >= 100")).isZero();
  }

  @Test
  void holderThatWaitsForTheCascadeIsADeadlock() {
    client.query("BEGIN; UPDATE tasks SET state = 1 WHERE id = 100");
    otherClient.execute("DELETE FROM projects WHERE id = 2");
    simulation.runFor(300);

    assertThat(format(runUnblocked(client, "INSERT INTO holds VALUES (1, 100)")))
        .isEqualTo("40P01");
    assertThat(countRows("tasks WHERE id >= 100")).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE tasks SET state = 1 WHERE id = 100",
        "SELECT FROM tasks WHERE id = 100 FOR KEY SHARE"
      })
  void cascadeBreaksTheLockOfAnIdleHolder(String holderStatement) {
    client.query("BEGIN; " + holderStatement);
    Promise<SqlResult> delete = otherClient.execute("DELETE FROM projects WHERE id = 2");

    simulation.runFor(5_500);

    delete.getValue().requireSuccess();
    assertThat(countRows("tasks WHERE id >= 100")).isZero();
    assertThat(format(client.awaitResult("COMMIT"))).isEqualTo("40001");
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 2_000})
  void colocatedCascadeWaitsForAHolder(int rowCount) {
    client.query(
        "CREATE TABLE notes (project_id int REFERENCES projects ON DELETE CASCADE, id int, PRIMARY KEY (project_id, id))");
    client.query("INSERT INTO notes SELECT 3, generate_series(1, %d)".formatted(rowCount));
    client.query("BEGIN; SELECT FROM notes WHERE project_id = 3 AND id = 7 FOR SHARE");
    otherClient.execute("DELETE FROM projects WHERE id = 3");
    simulation.runFor(3_000);
    assertThat(thirdClient.query("SELECT id FROM notes")).containsExactly(List.of(7L));

    client.query("COMMIT");

    simulation.runFor(300);
    assertThat(countRows("notes")).isZero();
  }

  @Test
  void setNullThatNeedsATransactionCompletesOnAFrequentlyUpdatedRow() {
    client.query(
        "CREATE TABLE reviews (id int PRIMARY KEY, kind int, project_id int REFERENCES projects ON DELETE SET NULL, view_count bigint)");
    client.query("CREATE INDEX ON reviews (kind, project_id)");
    client.query("INSERT INTO reviews VALUES (1, 2, 3, 0)");
    startWriters(4, _ -> "UPDATE reviews SET view_count = view_count + 1 WHERE id = 1");

    client.execute("DELETE FROM projects WHERE id = 3");
    simulation.runFor(500);

    assertThat(countRows("reviews WHERE project_id IS NULL")).isOne();
  }

  @Test
  void overlappingReferencesDoNotStarveALockOfTheirParent() {
    startWriters(
        6,
        id ->
            "BEGIN; INSERT INTO tasks VALUES (%d, 3); SELECT pg_sleep(0.02 + %d %% 7 * 0.01); COMMIT"
                .formatted(1_000 + id, id));

    Promise<SqlResult> lock = client.execute("SELECT id FROM projects WHERE id = 3 FOR UPDATE");
    simulation.runFor(2_000);

    assertThat(lock.isDone()).isTrue();
  }

  private void startWriters(int writerCount, IntFunction<String> statements) {
    int[] statementCount = {0};
    for (int index = 0; index < writerCount; index++) {
      SimulatedConnection writer = cluster.connect(index % 3);
      Promise.repeatWhile(
          () -> writer.execute(statements.apply(statementCount[0]++)).map(_ -> true));
    }
    simulation.runFor(100);
  }

  private long countLeadersOf(int nodeIndex) {
    return IntStream.rangeClosed(1, 8)
        .filter(
            partitionId ->
                cluster.findClusterView(0).getReplicaNodeIds(partitionId)[0]
                    == cluster.getNodeId(nodeIndex))
        .count();
  }

  private void assertLocksAreHeldUntilCommit() {
    assertThat(otherClient.query(LOCK_ALL + " SKIP LOCKED")).isEmpty();
    client.query("UPDATE tasks SET state = 5 WHERE id = 100; COMMIT");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30})
  void holdersOnAllLevelsOfACascadeShareOneDeadline(int holderCount) {
    createChain();
    for (int index = 0; index < holderCount; index++) {
      cluster
          .connect(0)
          .query(
              "BEGIN; SELECT FROM chain WHERE id > 0 AND id %% %d = %d FOR UPDATE"
                  .formatted(holderCount, index));
    }

    var delete = otherClient.execute("DELETE FROM chain WHERE id = 0");

    assertThat(simulation.tryRunUntil(delete::isDone, 4_900)).isFalse();
    assertThat(simulation.tryRunUntil(delete::isDone, 1_000)).isTrue();
    assertThat(countRows("chain")).isZero();
  }

  @Test
  void cascadeThatHasBrokenALockStillWaitsForALaterTransaction() {
    createChain();
    client.query("BEGIN; SELECT FROM chain WHERE id = 1 FOR UPDATE");
    var delete = otherClient.execute("DELETE FROM chain WHERE id = 0");
    simulation.runFor(4_500);
    thirdClient.query("BEGIN; SELECT FROM chain WHERE id = 2 FOR UPDATE");
    simulation.runFor(2_000);

    assertThat(format(thirdClient.awaitResult("COMMIT"))).isEqualTo("COMMIT");
    assertThat(format(awaitUnblocked(delete))).isEqualTo("DELETE 1");
  }

  @Test
  void successiveHoldersDoNotExtendTheDeadlineOfACascade() {
    createChain();
    client.query("BEGIN; SELECT FROM chain WHERE id = 1 FOR UPDATE");
    var delete = otherClient.execute("DELETE FROM chain WHERE id = 0");
    for (int id = 2; id <= 13; id++) {
      simulation.runFor(4_000);
      cluster.connect(0).query("BEGIN; SELECT FROM chain WHERE id = %d FOR UPDATE".formatted(id));
    }

    assertThat(format(awaitUnblocked(delete))).isEqualTo("DELETE 1");
  }

  @Test
  void oldCascadeWaitsFiveSecondsForItsFirstHolder() {
    client.query("BEGIN; UPDATE tasks SET state = 1 WHERE id = 11");
    long endMillis = simulation.getNowMillis() + 46_000;
    simulation.setCallDelay(
        request ->
            request instanceof PartitionRequest.Envelope envelope
                    && envelope.request() instanceof PartitionRequest.ApplySteps
                ? Math.max(0, endMillis - simulation.getNowMillis())
                : 0);
    var delete = otherClient.execute("DELETE FROM projects WHERE id = 1");
    simulation.runFor(46_000 + 4_800);

    assertThat(format(client.awaitResult("COMMIT"))).isEqualTo("COMMIT");
    assertThat(format(awaitUnblocked(delete))).isEqualTo("DELETE 1");
  }

  @Test
  void shortHoldersDoNotExtendTheDeadlineOfADeepCascade() {
    createChain();
    client.query("INSERT INTO chain SELECT id, id - 1 FROM generate_series(31, 450) id");
    String lockFormat = "BEGIN; SELECT FROM chain WHERE id = %d FOR SHARE";
    client.query(lockFormat.formatted(1));
    var delete = otherClient.execute("DELETE FROM chain WHERE id = 0");
    for (int id = 2; id <= 430; id++) {
      (id % 2 == 0 ? thirdClient : client).awaitResult(lockFormat.formatted(id));
      (id % 2 == 0 ? client : thirdClient).awaitResult("ROLLBACK");
      simulation.runFor(150);
    }

    assertThat(delete.isDone()).isTrue();
  }

  private void createChain() {
    client.query(
        "CREATE TABLE chain (id int PRIMARY KEY, parent_id int REFERENCES chain ON DELETE CASCADE)");
    client.query("INSERT INTO chain SELECT id, nullif(id - 1, -1) FROM generate_series(0, 30) id");
  }

  @Test
  void waitersKeepTheirOrderAndTimeoutDuringUnrelatedSchemaChanges() {
    client.query("BEGIN; " + LOCK_PROJECT + "UPDATE");
    var waiters = new ArrayList<Promise<SqlResult>>();
    for (int digit = 1; digit <= 6; digit++) {
      waiters.add(
          startBlocked(
              cluster.connect(digit % 3),
              "BEGIN; UPDATE projects SET counter = 10 * counter + %d WHERE id = 1; COMMIT"
                  .formatted(digit)));
    }
    var timedWait =
        startBlocked(otherClient, "SET lock_timeout = '2s'; " + LOCK_PROJECT + "UPDATE");
    for (int index = 0; index < 4; index++) {
      thirdClient.query("CREATE TABLE unrelated_%d (id serial PRIMARY KEY)".formatted(index));
      simulation.runFor(500);
    }

    assertThat(format(awaitUnblocked(timedWait))).isEqualTo("55P03");
    client.query("COMMIT");
    simulation.await(Promise.all(waiters));
    assertThat(client.query("SELECT counter FROM projects WHERE id = 1")).hasToString("[[123456]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CASCADE", "NO ACTION"})
  void keyUpdateWaitsForTheCascadeOfADeletedChild(String action) {
    client.query(
        "CREATE TABLE workspaces (id int PRIMARY KEY, code int UNIQUE); INSERT INTO workspaces SELECT id, code FROM projects");
    client.query(
        "ALTER TABLE projects ADD FOREIGN KEY (code) REFERENCES workspaces (code) ON DELETE CASCADE ON UPDATE "
            + action);
    client.query("BEGIN; " + LOCK_ALL);
    thirdClient.query("SET cascade_wait = 0; DELETE FROM projects WHERE id = 1");

    var update = startBlocked(otherClient, "UPDATE workspaces SET code = 11 WHERE id = 1");
    client.query("COMMIT");

    assertThat(format(awaitUnblocked(update))).isEqualTo("UPDATE 1");
    assertThat(countRows("tasks WHERE project_id = 1")).isZero();
  }

  private void delayReleases() {
    simulation.setCallDelay(
        request ->
            request instanceof PartitionRequest.Envelope envelope
                    && envelope.request() instanceof PartitionRequest.ReleaseLocks
                ? 400
                : 0);
  }

  @Test
  void failedImplicitBlockWaitsForALateRelease() {
    delayReleases();
    assertThat(format(client.awaitResult(LOCK_ALL + "; SELECT 1 / 0"))).isEqualTo("22012");

    assertThat(otherClient.query("BEGIN; " + LOCK_ALL + " SKIP LOCKED")).hasSize(67);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ROLLBACK", "ROLLBACK TO start", "COMMIT"})
  void endOfABlockWaitsForALateRelease(String statement) {
    delayReleases();
    for (String lastStatement : List.of("SELECT 1", "SELECT 1 / 0")) {
      client.awaitResult("BEGIN; SAVEPOINT start; %s; %s".formatted(LOCK_ALL, lastStatement));
      client.query(statement);

      assertThat(otherClient.query("BEGIN; " + LOCK_ALL + " SKIP LOCKED")).hasSize(67);
      otherClient.query("ROLLBACK");
      client.query("ROLLBACK");
    }
  }
}
