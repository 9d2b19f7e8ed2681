package io.kindb.transaction;

import static io.kindb.transaction.Statements.deleteRow;
import static io.kindb.transaction.Statements.insertRow;
import static io.kindb.transaction.Statements.insertRows;
import static io.kindb.transaction.Statements.setColumn;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Unscripted races with random start offsets. The system property {@code kindb.raceCount} selects a
 * longer run. Race {@code n} has its own workspace, project and task, all with id {@code n}.
 */
class RandomRaceTest extends IntegrityTestBase {
  private static final int RACE_COUNT = Integer.getInteger("kindb.raceCount", 300);
  private static final int MAX_OFFSET_MILLIS = 15;
  private static final int ACCOUNT_COUNT = 8;

  /** A hold references a task, so its edge is three levels below a workspace. */
  @ParameterizedTest
  @ValueSource(strings = {"tasks", "workspaces"})
  void exactlyOneOfRestrictedDeleteAndInsertSucceeds(String deletedTable) {
    startRaces(RACE_COUNT);
    List<List<Boolean>> outcomes =
        runRaces(
            id ->
                List.of(
                    startSoon(client, deleteRow(deletedTable, id)),
                    startSoon(otherClient, insertRow("holds", id, id))));
    assertThat(outcomes).containsOnly(List.of(true, false), List.of(false, true));
  }

  @Test
  void movesDuringDeleteLoseNoLiveRowAndSaveNoPendingDeleteOne() {
    int liveId = RACE_COUNT + 1;
    startRaces(liveId);
    client.execute(insertRows("tasks", RACE_COUNT, id -> new Integer[] {-id, liveId}));
    client.cascadeWaitMillis = 0;
    List<List<Boolean>> outcomes =
        runRaces(
            id -> {
              Promise<Boolean> delete = startSoon(client, deleteRow("workspaces", id));
              return List.of(
                  startSoon(otherClient, setColumn("tasks", id, "project_id", liveId)),
                  startSoon(otherClient, setColumn("tasks", -id, "project_id", id)),
                  delete.then(
                      _ ->
                          isSuccess(
                              otherClient.start(
                                  setColumn("projects", id, "workspace_id", liveId)))));
            });
    cluster.waitUntilIdle();
    var expectedTasks = new ArrayList<>(List.of("[%d, %d, null]".formatted(liveId, liveId)));
    for (int id = 1; id <= RACE_COUNT; id++) {
      List<Boolean> outcome = outcomes.get(id - 1);
      assertThat(outcome.get(2)).as("project %d moved after the delete", id).isFalse();
      if (outcome.get(0)) {
        expectedTasks.add("[%d, %d, null]".formatted(id, liveId));
      }
      if (!outcome.get(1)) {
        expectedTasks.add("[%d, %d, null]".formatted(-id, liveId));
      }
    }
    assertThat(new TreeSet<>(selectAll("tasks"))).isEqualTo(new TreeSet<>(expectedTasks));
    assertThat(outcomes.stream().distinct()).hasSize(4);
  }

  @Test
  void transfersKeepSumUnderLeaderChangesAndClockSkew() {
    startCluster(new CatalogBuilder().addTable("accounts", "balance"));
    client.execute(insertRows("accounts", ACCOUNT_COUNT, id -> new Integer[] {id, 0}));
    List<Integer> allIds = IntStream.rangeClosed(1, ACCOUNT_COUNT).boxed().toList();
    long endMillis = cluster.simulation.getNowMillis() + 15_000;
    var sums = new ArrayList<Long>();
    List<Promise<Unit>> sessions =
        List.of(
            repeatUntil(endMillis, () -> client.start(createTransfer())),
            repeatUntil(endMillis, () -> otherClient.start(createTransfer())),
            repeatUntil(
                endMillis,
                () ->
                    client
                        .start(Statements.selectAll("accounts"))
                        .map(rows -> sums.add(sumBalances(rows)))),
            repeatUntil(
                endMillis,
                () ->
                    otherClient
                        .start(Statements.selectRows("accounts", allIds))
                        .map(rows -> sums.add(sumBalances(rows)))));
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      cluster.getNode(nodeId).jumpClock(nodeId % 2 == 0 ? -180_000 : nodeId * 120_000L);
      cluster.simulation.runFor(1_000);
      cluster.getNode(nodeId).pause();
      cluster.simulation.runFor(1_500);
      cluster.getNode(nodeId).resume();
      cluster.simulation.runFor(2_000);
    }
    await(Promise.all(sessions));
    assertThat(sums).hasSizeGreaterThan(100).containsOnly(0L);
  }

  private StatementBody<Integer> createTransfer() {
    int sourceId = 1 + cluster.simulation.getRandom().nextInt(ACCOUNT_COUNT);
    StatementBody<Integer> debit =
        Statements.updateColumn(
            "accounts", List.of(sourceId), "balance", balance -> balance - sourceId);
    StatementBody<Integer> credit =
        Statements.updateColumn(
            "accounts",
            List.of(sourceId % ACCOUNT_COUNT + 1),
            "balance",
            balance -> balance + sourceId);
    return rows -> debit.run(rows).then(_ -> credit.run(rows));
  }

  private static long sumBalances(List<String> rows) {
    return rows.stream()
        .mapToLong(row -> Long.parseLong(row.substring(row.indexOf(' ') + 1, row.length() - 1)))
        .sum();
  }

  private Promise<Unit> repeatUntil(long endMillis, Supplier<Promise<?>> statement) {
    return Promise.repeatWhile(
        () -> statement.get().map(_ -> cluster.simulation.getNowMillis() < endMillis));
  }

  private void startRaces(int treeCount) {
    startCluster(CatalogBuilder.createTracker());
    client.execute(insertRows("workspaces", treeCount, id -> new Integer[] {id}));
    client.execute(insertRows("projects", treeCount, id -> new Integer[] {id, id}));
    client.execute(insertRows("tasks", treeCount, id -> new Integer[] {id, id}));
  }

  private List<List<Boolean>> runRaces(IntFunction<List<Promise<Boolean>>> race) {
    List<Integer> ids = IntStream.rangeClosed(1, RACE_COUNT).boxed().toList();
    Promise<List<List<Boolean>>> outcomes = Parallel.map(ids, id -> Promise.all(race.apply(id)));
    cluster.simulation.runUntil(outcomes::isDone, 3_600_000);
    return outcomes.getValue();
  }

  private Promise<Boolean> startSoon(TestClient session, StatementBody<Integer> body) {
    long offsetMillis = cluster.simulation.getRandom().nextInt(MAX_OFFSET_MILLIS);
    return isSuccess(session.gateway.loop().sleep(offsetMillis).then(_ -> session.start(body)));
  }

  /**
   * Any failure but a foreign-key violation, such as the timeout of a starved statement, is passed
   * on.
   */
  private static Promise<Boolean> isSuccess(Promise<Integer> rowCount) {
    return rowCount.handle(
        count -> Promise.of(count == 1),
        failure ->
            failure instanceof SqlException error
                    && error.getSqlState() == SqlState.FOREIGN_KEY_VIOLATION
                ? Promise.of(false)
                : Promise.failed(failure));
  }
}
