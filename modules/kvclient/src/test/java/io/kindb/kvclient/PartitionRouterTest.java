package io.kindb.kvclient;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.kvclient.ScriptedCluster.Received;
import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.runtime.Network;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.UnreachableException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PartitionRouterTest {
  private static final PartitionRequest.Unpin REQUEST = new PartitionRequest.Unpin(1);
  private static final PartitionRequest.Read<?> READ =
      new PartitionRequest.GetRows(FenceTag.forTransaction(1), ReadTime.LATEST, List.of());

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final PartitionRouter router = cluster.gateway.router();

  @Test
  void followsRedirectAndRemembersLeader() {
    cluster.leaderNodeId = 3;
    cluster.simulation.await(router.send(1, REQUEST));
    cluster.simulation.await(router.send(1, REQUEST));
    assertThat(cluster.received).extracting(Received::nodeId).containsExactly(1, 3, 3);
  }

  @Test
  void overloadedReadIsRepeatedUntilItIsAnswered() {
    cluster.leaderScript =
        _ ->
            Promise.of(
                cluster.received.size() % 4 == 0
                    ? new PartitionResponse.TooLarge(1)
                    : new PartitionResponse.Overloaded());

    assertThat(cluster.simulation.await(router.send(1, READ)))
        .isEqualTo(new PartitionResponse.TooLarge(1));
    assertThat(cluster.simulation.await(router.sendToNode(1, 1, READ, 1_000)))
        .isEqualTo(new PartitionResponse.TooLarge(1));
    assertThat(cluster.received).hasSize(8);
  }

  @Test
  void overloadedReadBacksOffAndIsRefusedAtItsDeadline() {
    cluster.leaderScript = _ -> Promise.of(new PartitionResponse.Overloaded());

    Promise<SqlState> sqlState =
        router
            .sendOrRefuse(1, READ)
            .handle(
                _ -> Promise.of(SqlState.INTERNAL_ERROR),
                failure -> Promise.of(((SqlException) failure).getSqlState()));

    assertThat(cluster.simulation.await(sqlState)).isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(cluster.received).hasSizeBetween(15, 18);
  }

  @Test
  void findsSuccessorOfPausedLeaderOutsidePlacement() {
    cluster.getNode(1).pause();
    Promise<? extends PartitionResponse> response = router.send(1, REQUEST);
    cluster.simulation.runFor(700);
    cluster.leaderNodeId = 4;
    cluster.simulation.runFor(100);
    assertThat(response.getValue()).isEqualTo(PartitionResponse.DONE);
  }

  @Test
  void longPollsCauseNoDuplicatesAndFewPings() {
    cluster.leaderScript =
        _ ->
            cluster
                .getNode(1)
                .getProcess()
                .getEventLoop(0)
                .sleep(2_000)
                .map(_ -> PartitionResponse.DONE);
    cluster.simulation.await(
        Parallel.forEachPartition(100, partitionId -> router.send(partitionId, REQUEST)));
    assertThat(cluster.received).hasSize(100);
    assertThat(cluster.pingCount).isLessThanOrEqualTo(20);
  }

  @Test
  void overloadedLeaderIsNotLostAfterCallTimesOut() {
    cluster.pingDelayMillis = 1_000;
    cluster.leaderScript =
        _ ->
            cluster
                .getNode(1)
                .getProcess()
                .getEventLoop(0)
                .sleep(4_000)
                .map(_ -> PartitionResponse.DONE);
    assertThat(cluster.simulation.await(router.send(1, REQUEST))).isEqualTo(PartitionResponse.DONE);
    assertThat(cluster.received).hasSize(2);
  }

  @Test
  void requestsAreSentOnceAfterElection() {
    cluster.getNode(1).kill();
    List<Promise<PartitionResponse.Done>> responses =
        Stream.generate(() -> router.send(1, REQUEST)).limit(50).toList();
    cluster.simulation.runFor(700);
    cluster.leaderNodeId = 2;
    cluster.simulation.await(Promise.all(responses));
    assertThat(cluster.received).hasSize(50);
  }

  @Test
  void commitIsRefusedUnsentOnceLeaderIsKnownToBeMissing() {
    cluster.leaderNodeId = Network.NO_NODE;
    assertThatThrownBy(() -> cluster.simulation.await(router.send(1, REQUEST)))
        .isInstanceOf(UnreachableException.class);
    assertThatThrownBy(
            () ->
                cluster.simulation.await(router.awaitAdmission(ScriptedCluster.createCommit(1, 2))))
        .isInstanceOfSatisfying(
            SqlException.class,
            error -> assertThat(error.getSqlState()).isEqualTo(SqlState.SERIALIZATION_FAILURE));
    cluster.leaderNodeId = 2;
    assertThat(cluster.simulation.await(router.awaitAdmission(ScriptedCluster.createCommit(1, 2))))
        .isEqualTo(Unit.VALUE);
  }

  @Test
  void backlogRefusesOnlyCommitsOfThatPartition() {
    IntStream.range(0, 2_000).forEach(_ -> router.send(1, REQUEST));
    assertThatThrownBy(router.awaitAdmission(ScriptedCluster.createCommit(1))::getValue)
        .isInstanceOf(RetryException.class);
    assertThat(router.awaitAdmission(ScriptedCluster.createCommit(2)).getValue())
        .isEqualTo(Unit.VALUE);
  }
}
