package io.kindb.transaction;

import static io.kindb.transaction.Statements.insertRow;
import static io.kindb.transaction.Statements.updateColumn;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.DataType;
import io.kindb.catalog.NamespaceKey;
import io.kindb.catalog.Sequence;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Concurrent autocommit statements on the same rows all succeed, and none is lost. */
class ContentionTest extends IntegrityTestBase {
  private static final int SESSION_COUNT = 40;
  private static final int STATEMENTS_PER_SESSION = 10;

  @Test
  void incrementsOfOneRowAllSucceed() {
    startTracker();
    runSessions(_ -> updateColumn("workspaces", List.of(1), "counter", counter -> counter + 1));
    assertThat(selectAll("workspaces")).contains("[1, 400]");
  }

  @Test
  void incrementsOfOverlappingRowsAllSucceed() {
    startTracker();
    List<List<Integer>> idLists = List.of(List.of(1, 2), List.of(2, 1), List.of(1), List.of(2));
    runSessions(
        session ->
            updateColumn(
                "workspaces", idLists.get(session % 4), "counter", counter -> counter + 1));
    assertThat(selectAll("workspaces")).containsExactly("[1, 300]", "[2, 300]");
  }

  @Test
  void transactionBlocksQueueForTheirRow() {
    startTracker();
    StatementBody<Integer> increment =
        updateColumn("workspaces", List.of(1), "counter", counter -> counter + 1);

    var commits = new ArrayList<Promise<Unit>>();
    for (int index = 0; index < SESSION_COUNT; index++) {
      TestClient session = index % 2 == 0 ? client : otherClient;
      Transaction block = session.database.beginTransaction(IsolationLevel.READ_COMMITTED);
      commits.add(
          block
              .executeStatement(session.getSettings(), increment)
              .then(_ -> block.commit(session.getSettings())));
    }
    await(Promise.all(commits));
    assertThat(selectAll("workspaces")).contains("[1, 40]");
  }

  @Test
  void upsertsOfAbsentRowAllSucceed() {
    startTracker();
    runSessions(_ -> Statements.upsertCounter("workspaces", 3));
    assertThat(selectAll("workspaces")).contains("[3, 400]");
  }

  @Test
  void nodesDrawDistinctSequenceValuesUpToMaximum() {
    startTracker();
    var sequence =
        new Sequence(99, "numbers", DataType.BIGINT, 10, 2, 10, 1_000, 1, 0, NamespaceKey.DEFAULT);
    assertThat(
            IntStream.range(0, 4).mapToObj(_ -> await(client.database.getNextValue(sequence, 1))))
        .containsExactly(10L, 12L, 14L, 16L);
    List<Promise<Long>> values =
        IntStream.range(0, 200)
            .mapToObj(
                index -> (index % 2 == 0 ? client : otherClient).database.getNextValue(sequence, 1))
            .toList();
    assertThat(await(Promise.all(values))).doesNotHaveDuplicates();
    await(client.database.setValue(sequence, 1, 998, true, () -> {}, CommitGuard.NONE));
    assertThat(await(client.database.getNextValue(sequence, 1))).isEqualTo(1_000);
    client.awaitError(
        SqlState.SEQUENCE_GENERATOR_LIMIT_EXCEEDED, client.database.getNextValue(sequence, 1));
  }

  @Test
  void cancellationEndsWaitForCascade() {
    startTracker();
    deleteWithoutCascade("workspaces", 1);
    Promise<Integer> insert = client.start(insertRow("workspaces", 1, 0));
    cluster.simulation.runFor(1_000);
    client.cancellation.cancel(new SqlException(SqlState.QUERY_CANCELED, "canceled"));
    client.awaitError(SqlState.QUERY_CANCELED, insert);
  }

  private void runSessions(IntFunction<StatementBody<Integer>> bodyFactory) {
    var sessions = new ArrayList<Promise<Unit>>();
    for (int session = 0; session < SESSION_COUNT; session++) {
      TestClient sessionClient = session % 3 == 0 ? client : otherClient;
      StatementBody<Integer> body = bodyFactory.apply(session);
      var doneCount = new AtomicInteger();
      sessions.add(
          Promise.repeatWhile(
              () ->
                  sessionClient
                      .start(body)
                      .map(_ -> doneCount.incrementAndGet() < STATEMENTS_PER_SESSION)));
    }
    await(Promise.all(sessions));
  }
}
