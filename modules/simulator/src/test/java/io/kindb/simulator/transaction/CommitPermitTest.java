package io.kindb.simulator.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.partition.protocol.CommitPermitRequest;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionRequest.UpdateCascadePermit.Action;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.cluster.TwoClientTestBase;
import io.kindb.testing.ExpectedFailure;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node with a budget of 64 MiB receives at most 8 MiB of large prepares at a time. */
class CommitPermitTest extends TwoClientTestBase {
  private static final int LARGE_ROW_COUNT = 50;

  private final Set<TransactionId> openAttemptIds = new HashSet<>();
  private int maxOpenAttemptCount;
  private int permitRequestCount;

  @BeforeEach
  void createTables() {
    client.query(
        """
        CREATE TABLE workspaces (id int PRIMARY KEY);
        CREATE TABLE files (workspace_id int REFERENCES workspaces ON DELETE CASCADE, id int, body text,
          PRIMARY KEY (workspace_id, id));
        CREATE TABLE scattered_files (workspace_id int, id int PRIMARY KEY, body text);
        INSERT INTO workspaces VALUES (1)""");
    simulation.runFor(1_000);
    simulation.setCallObserver((_, _, request, response) -> recordCall(request, response));
  }

  @ParameterizedTest
  @ValueSource(strings = {"files", "scattered_files"})
  void gatewaysSendLargeCommitsOneAtATime(String table) {
    List<Promise<SqlResult>> results = startInserts(table, 6, LARGE_ROW_COUNT);

    results.forEach(result -> simulation.await(result).requireSuccess());

    assertThat(maxOpenAttemptCount).isEqualTo(1);
    assertThat(countRows(table)).isEqualTo(6 * LARGE_ROW_COUNT);
  }

  @Test
  void commitsThatFitTogetherAreConcurrent() {
    startInserts("files", 3, 15).forEach(result -> simulation.await(result).requireSuccess());

    assertThat(maxOpenAttemptCount).isGreaterThan(1);
  }

  @Test
  void smallCommitNeedsNoPermit() {
    client.query(formatInsert("files", 0, 5));
    client.query("INSERT INTO scattered_files SELECT 1, generate_series(1, 2000)");

    assertThat(permitRequestCount).isZero();
  }

  @Test
  void waitEndsAtTheStatementTimeoutAndLeavesNoPermit() {
    takeLastPermit();
    client.query("SET statement_timeout = 500");

    assertThat(client.awaitResult(formatInsert("files", 0, LARGE_ROW_COUNT)).getSqlState())
        .isEqualTo(SqlState.QUERY_CANCELED);

    assertThat(maxOpenAttemptCount).isZero();
    assertThat(acquirePermit(0)).isTrue();
  }

  @Test
  void smallerCommitPassesAHugeOne() {
    takeLastPermit();
    client.query("SET statement_timeout = 1000");

    client.query(formatInsert("files", 0, 15));
  }

  @Test
  void permitOfALostGatewayExpires() {
    takeLastPermit();

    Promise<SqlResult> result = client.execute(formatInsert("files", 0, LARGE_ROW_COUNT));

    simulation.runFor(CommitPermitRequest.LEASE_MILLIS - 1_000);
    assertThat(result.isDone()).isFalse();
    simulation.await(result).requireSuccess();
  }

  @Test
  void isolatedReplicaDelaysOnlyTheFirstCommit() {
    simulation.getNetwork().isolate(cluster.getMachine(2));
    simulation.runFor(5_000);
    client.query(formatInsert("files", 0, LARGE_ROW_COUNT));
    client.query("SET statement_timeout = 1000");

    client.query(formatInsert("files", 1, LARGE_ROW_COUNT));
  }

  @Test
  @ExpectedFailure("a gateway awaits the permit of a degraded follower")
  void commitDoesNotWaitForADegradedFollower() {
    cluster.getMachine(2).setMaxBlockingLatencyMicros(1_000_000);
    simulation.getNetwork().setDistanceMicros(cluster.getMachine(2), 300_000);
    simulation.runFor(30_000);
    for (int batchIndex = 0; batchIndex < 4; batchIndex++) {
      client.query(formatInsert("files", batchIndex, 15));
    }
    client.query("SET statement_timeout = 500");

    SqlResult result = client.awaitResult(formatInsert("files", 4, 15));

    assertThat(result.getSqlState()).isEqualTo(SqlState.SUCCESSFUL_COMPLETION);
  }

  /** Takes the permit that a gateway asks for last, and never renews it. */
  private void takeLastPermit() {
    int nodeIndex = cluster.getNodeId(1) > cluster.getNodeId(2) ? 1 : 2;
    assertThat(acquirePermit(nodeIndex)).isTrue();
  }

  private boolean acquirePermit(int nodeIndex) {
    var request =
        new CommitPermitRequest(TransactionId.create(1, 1, 0), Action.ACQUIRE, Long.MAX_VALUE);
    var loop = cluster.getMachine(0).getProcess().getEventLoop(0);
    var response = new Promise<Boolean>();
    loop.execute(
        () ->
            loop.getMessenger()
                .call(
                    CommitPermitRequest.SERVICE,
                    cluster.getNodeId(nodeIndex),
                    CommitPermitRequest.SHARD,
                    request,
                    1_000)
                .forwardTo(response));
    return simulation.await(response);
  }

  private List<Promise<SqlResult>> startInserts(String table, int clientCount, int rowCount) {
    return IntStream.range(0, clientCount)
        .mapToObj(index -> cluster.connect(index % 3).execute(formatInsert(table, index, rowCount)))
        .toList();
  }

  private static String formatInsert(String table, int batchIndex, int rowCount) {
    return "INSERT INTO %s SELECT 1, %d + id, repeat('x', 100000) FROM generate_series(1, %d) id"
        .formatted(table, batchIndex * rowCount, rowCount);
  }

  private void recordCall(Object request, Promise<?> response) {
    if (request instanceof CommitPermitRequest) {
      permitRequestCount++;
    } else if (request instanceof PartitionRequest.Envelope envelope
        && envelope.request() instanceof PartitionRequest.Prepare prepare) {
      openAttemptIds.add(prepare.id());
      maxOpenAttemptCount = Math.max(maxOpenAttemptCount, openAttemptIds.size());
      response.onComplete((_, _) -> openAttemptIds.remove(prepare.id()));
    }
  }
}
