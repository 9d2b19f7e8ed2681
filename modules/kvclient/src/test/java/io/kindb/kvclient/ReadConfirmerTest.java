package io.kindb.kvclient;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.FenceTag;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.ReadBatch;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.partition.protocol.UnconfirmedReads;
import io.kindb.replication.ReadQuorum;
import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.FollowedTerms;
import io.kindb.runtime.Promise;
import io.kindb.simulator.runtime.NetworkConditions;
import io.kindb.simulator.runtime.SimulatedProcess;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 1 leads. The placement has nodes 2 and 3 as its followers, and node 4 follows too. */
class ReadConfirmerTest {
  private enum Path {
    ECHO,
    ROUND_IN_BATCH,
    SENT_AGAIN
  }

  private static final long TERM = 7;
  private static final int HOP_MILLIS = 3;
  private static final PartitionRequest.Read<?> READ =
      new PartitionRequest.GetRows(FenceTag.forTransaction(1), ReadTime.LATEST, List.of());

  private final ScriptedCluster cluster = new ScriptedCluster();
  private ReadQuorum quorum = createQuorum(1, 2, 3);
  private long leaderClockLead;
  private boolean allowsLease = true;
  private long hopCount;

  @BeforeEach
  void startNodes() {
    cluster
        .simulation
        .getNetwork()
        .setConditions(new NetworkConditions(1_000 * HOP_MILLIS, 1_000 * HOP_MILLIS, 0, 0, 0, 0));
    getProcess(0).getClusterVersion().observeVersion(ClusterVersion.LATEST, "the test");
    for (int nodeId = 2; nodeId <= 4; nodeId++) {
      getTerms(nodeId).setBootId(nodeId);
      getTerms(nodeId).setTerm(1, TERM);
    }
    getProcess(1).getMessenger(0).serve(ReadBatch.SERVICE, (_, batch) -> answerBatch(batch));
    readPartition();
  }

  @Test
  void readOnIdleLinksTakesOneRoundTripAndAsksOneFollower() {
    long frameCount = cluster.simulation.getNetwork().getFrameCount();

    assertThat(readPartition()).isEqualTo(Path.ECHO);

    assertThat(hopCount).isEqualTo(2);
    assertThat(cluster.simulation.getNetwork().getFrameCount() - frameCount).isEqualTo(4);
  }

  @Test
  void echoFromBeforeTheRequestConfirmsNothing() {
    getTerms(2).setTerm(1, 0);
    getTerms(3).setTerm(1, 0);

    assertThat(readPartition()).isEqualTo(Path.SENT_AGAIN);
  }

  @Test
  void followerOfAnotherTermConfirmsNothing() {
    getTerms(2).setTerm(1, TERM + 1);
    assertThat(readPartition()).isEqualTo(Path.ECHO);

    getTerms(3).setTerm(1, TERM + 1);
    assertThat(readPartition()).isEqualTo(Path.SENT_AGAIN);
  }

  @Test
  void onlyTheVotersThatTheLeaderNamesConfirm() {
    quorum = createQuorum(1, 4);
    assertThat(readPartition()).isEqualTo(Path.ECHO);

    getTerms(4).setTerm(1, 0);
    assertThat(readPartition()).isEqualTo(Path.SENT_AGAIN);
  }

  @Test
  void processThatTheLeaderDoesNotKnowConfirmsNothing() {
    quorum = new ReadQuorum(1, TERM, 1, new int[] {2, 3}, new long[] {12, 13});

    assertThat(readPartition()).isEqualTo(Path.SENT_AGAIN);
  }

  @Test
  void largerGroupNeedsSeveralFollowers() {
    quorum = createQuorum(2, 2, 3, 4);
    getTerms(2).setTerm(1, 0);
    assertThat(readPartition()).isEqualTo(Path.ECHO);

    getTerms(3).setTerm(1, 0);
    assertThat(readPartition()).isEqualTo(Path.SENT_AGAIN);
  }

  @Test
  void timestampAboveTheCeilingNeedsASecondEcho() {
    leaderClockLead = 2 * ReadQuorum.CEILING_LEAD;

    assertThat(readPartition()).isEqualTo(Path.ECHO);
    assertThat(hopCount).isEqualTo(4);
  }

  @Test
  void pausedFollowerDelaysOnlyTheFirstRead() {
    cluster.getNode(2).pause();

    assertThat(readPartition()).isEqualTo(Path.ECHO);
    assertThat(hopCount * HOP_MILLIS).isBetween(12L, 30L);
    assertThat(readPartition()).isEqualTo(Path.ECHO);
    assertThat(hopCount).isEqualTo(2);
  }

  @Test
  void leaderConfirmsWhileNoFollowerAnswersTheGateway() {
    cluster.getNode(2).pause();
    cluster.getNode(3).pause();
    assertThat(readPartition()).isEqualTo(Path.SENT_AGAIN);
    assertThat(readPartition()).isEqualTo(Path.ROUND_IN_BATCH);

    cluster.getNode(3).resume();
    cluster.simulation.runFor(100);
    assertThat(readPartition()).isEqualTo(Path.ECHO);
  }

  @Test
  void leaseSavesTheFollowersFrames() {
    cluster.hasReadLeases = true;
    readPartition();
    long frameCount = cluster.simulation.getNetwork().getFrameCount();

    assertThat(readPartition()).isEqualTo(Path.ECHO);

    assertThat(cluster.simulation.getNetwork().getFrameCount() - frameCount).isEqualTo(2);
  }

  /** The leader's clock stands still, so the ceiling does not end the lease. */
  @Test
  void leaseEndsBeforeASuccessorCanServe() {
    cluster.getNode(0).jumpClock(1_000);
    getProcess(0).getClock().nextTimestamp();
    cluster.getNode(0).jumpClock(-1_000);
    cluster.hasReadLeases = true;
    getTerms(3).setTerm(1, 0);
    readPartition();
    cluster.simulation.runFor(100);
    long startMillis = cluster.simulation.getNowMillis();
    readPartition();
    getTerms(2).setTerm(1, 0);

    cluster.simulation.runFor(
        startMillis + ReadQuorum.CEILING_LEAD_MILLIS - 3 - cluster.simulation.getNowMillis());

    assertThat(readPartition()).isEqualTo(Path.SENT_AGAIN);
  }

  @Test
  void readOfAWritingStatementUsesNoLease() {
    cluster.hasReadLeases = true;
    readPartition();
    getTerms(2).setTerm(1, 0);
    getTerms(3).setTerm(1, 0);

    allowsLease = false;

    assertThat(readPartition()).isEqualTo(Path.SENT_AGAIN);
  }

  private Promise<ReadBatch.Answers> answerBatch(ReadBatch batch) {
    Path path = batch.isConfirmedBySender() ? Path.ECHO : Path.ROUND_IN_BATCH;
    long timestamp = getProcess(1).getClock().nextTimestamp() + leaderClockLead;
    getProcess(1).getClock().observeTimestamp(timestamp);
    var answers =
        new ReadBatch.Answers(
            1, List.of(new PartitionResponse.TooLarge(path.ordinal())), List.of(), 0, new long[0]);
    return Promise.of(
        path == Path.ECHO
            ? answers.withUnconfirmedReads(new UnconfirmedReads(timestamp, List.of(quorum)))
            : answers);
  }

  private Path readPartition() {
    long startMillis = cluster.simulation.getNowMillis();
    PartitionResponse response =
        cluster.simulation.await(cluster.gateway.router().sendRead(1, READ, allowsLease));
    hopCount = (cluster.simulation.getNowMillis() - startMillis) / HOP_MILLIS;
    cluster.simulation.runFor(2 * HOP_MILLIS + 1);
    return response instanceof PartitionResponse.TooLarge(int ordinal)
        ? Path.values()[ordinal]
        : Path.SENT_AGAIN;
  }

  private static ReadQuorum createQuorum(int requiredCount, int... nodeIds) {
    return new ReadQuorum(
        1, TERM, requiredCount, nodeIds, IntStream.of(nodeIds).asLongStream().toArray());
  }

  private FollowedTerms getTerms(int nodeId) {
    return getProcess(nodeId).getFollowedTerms();
  }

  /** The gateway has the index 0. */
  private SimulatedProcess getProcess(int nodeIndex) {
    return cluster.getNode(nodeIndex).getProcess();
  }
}
