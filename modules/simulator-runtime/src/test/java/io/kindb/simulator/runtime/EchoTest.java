package io.kindb.simulator.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.Echoes;
import io.kindb.runtime.Echoes.Echo;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Service;
import io.kindb.runtime.codec.RecordCodec;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 1 asks node 2 for its followed terms. Each has two loops. */
class EchoTest {
  private static final Service<Boolean, Boolean> SERVICE =
      new Service<>(1, RecordCodec.create(Boolean.class), RecordCodec.create(Boolean.class));
  private static final int GROUP_COUNT = 8;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNode gateway = simulation.addNode(2);
  private final SimulatedNode follower = simulation.addNode(2);
  private long bootId;

  @BeforeEach
  void startNodes() {
    startProcess(gateway, 1);
    startFollower();
    gateway.getProcess().getNetwork().setPeerAddress(2, follower.getAddress());
  }

  @Test
  void idleLinkCarriesOneFrameEachWayForAllRequestsOfATurn() {
    setTerm(3, 7);
    long timestamp = takeTimestamp();

    getEchoes(0).requestEcho(2);
    getEchoes(0).requestEcho(2);
    simulation.runFor(50);

    assertThat(simulation.getNetwork().getFrameCount()).isEqualTo(2);
    assertThat(getEchoes(1).getEcho(2).timestamp()).isGreaterThan(timestamp);
    assertThat(getEchoes(1).getEcho(2).getTerm(3)).isEqualTo(7);
    assertThat(getEchoes(1).getEcho(2).bootId()).isEqualTo(bootId);
  }

  @Test
  void requestAndEchoShareTheFramesOfACall() {
    long timestamp = takeTimestamp();

    getEchoes(0).requestEcho(2);
    callFollower();

    assertThat(simulation.getNetwork().getFrameCount()).isEqualTo(2);
    assertThat(getEchoes(0).getEcho(2).timestamp()).isGreaterThan(timestamp);
  }

  @Test
  void laterCallsRenewTheEchoWithoutARequest() {
    fetchEcho();
    long timestamp = takeTimestamp();

    callFollower();

    assertThat(getEchoes(0).isEchoRequested(2, timestamp)).isFalse();
    assertThat(getEchoes(0).getEcho(2).timestamp()).isGreaterThan(timestamp);
  }

  @Test
  void changedTermStopsTheEchoesUntilTheNextFrameFetchesIt() {
    setTerm(3, 7);
    Echo earlierEcho = fetchEcho();

    setTerm(3, 0);
    callFollower();
    assertThat(getEchoes(0).getEcho(2)).isEqualTo(earlierEcho);

    callFollower();
    assertThat(getEchoes(0).getEcho(2).getTerm(3)).isZero();
  }

  @Test
  void restartedNodeHasNoTermOfItsPredecessor() {
    setTerm(3, 7);
    fetchEcho();

    follower.kill();
    startFollower();
    simulation.runFor(100);
    setTerm(4, 9);

    assertThat(fetchEcho().termsByGroupId()).containsOnlyKeys(4);
  }

  @Test
  void watcherOnAnotherLoopIsNotifiedOnce() {
    var notifiedNodeIds = new ArrayList<Integer>();
    getEchoes(1).setListener(notifiedNodeIds::add);

    getEchoes(1).watchNode(2, takeTimestamp());
    fetchEcho();
    fetchEcho();

    assertThat(notifiedNodeIds).containsExactly(2);
  }

  @Test
  void earlierEchoWakesNoWatcher() {
    var notifiedNodeIds = new ArrayList<Integer>();
    getEchoes(1).setListener(notifiedNodeIds::add);
    getEchoes(0).requestEcho(2);
    simulation.runUntil(() -> simulation.getNetwork().getFrameCount() == 1);

    getEchoes(1).watchNode(2, takeTimestamp());
    simulation.runFor(50);
    assertThat(getEchoes(1).getEcho(2).timestamp()).isPositive();
    assertThat(notifiedNodeIds).isEmpty();

    fetchEcho();
    assertThat(notifiedNodeIds).containsExactly(2);
  }

  /** Every term is a value of the gateway's clock, so an outdated one lies below the echo. */
  @Test
  void lostAndReorderedFramesHideNoChange() {
    simulation.getNetwork().setConditions(new NetworkConditions(100, 3_000, 0.2, 0.2, 0.2, 20_000));
    var changeTimestamps = new ArrayList<List<Long>>();
    for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
      changeTimestamps.add(new ArrayList<>(List.of(0L)));
    }
    for (int step = 0; step < 5_000; step++) {
      int loopIndex = simulation.getRandom().nextInt(2);
      int groupId = simulation.getRandom().nextInt(GROUP_COUNT);
      switch (simulation.getRandom().nextInt(3)) {
        case 0 -> getEchoes(loopIndex).requestEcho(2);
        case 1 -> sendCall(loopIndex).onComplete((_, _) -> {});
        default -> {
          changeTimestamps.get(groupId).add(takeTimestamp());
          setTerm(groupId, changeTimestamps.get(groupId).getLast());
        }
      }
      simulation.runFor(1);

      Echo echo = getEchoes(0).getEcho(2);
      assertThat(changeTimestamps.get(groupId))
          .noneMatch(change -> echo.getTerm(groupId) < change && change < echo.timestamp());
    }
    assertThat(getEchoes(0).getEcho(2).version()).isGreaterThan(1_000);
  }

  private void startFollower() {
    startProcess(follower, 2);
    follower.getProcess().getFollowedTerms().setBootId(++bootId);
    follower.getProcess().getMessenger(0).serve(SERVICE, (_, request) -> Promise.of(request));
  }

  private static void startProcess(SimulatedNode node, int nodeId) {
    SimulatedProcess process = node.start();
    process.getNetwork().setIdentity(42, nodeId);
    process.getClusterVersion().observeVersion(ClusterVersion.LATEST, "the test");
  }

  private Echo fetchEcho() {
    getEchoes(0).requestEcho(2);
    simulation.runFor(50);
    return getEchoes(0).getEcho(2);
  }

  private void callFollower() {
    simulation.await(sendCall(0));
    simulation.runFor(50);
  }

  private Promise<Boolean> sendCall(int loopIndex) {
    return gateway.getProcess().getMessenger(loopIndex).call(SERVICE, 2, 0, true, 1_000);
  }

  private void setTerm(int groupId, long term) {
    follower.getProcess().getFollowedTerms().setTerm(groupId, term);
  }

  private long takeTimestamp() {
    return gateway.getProcess().getClock().nextTimestamp();
  }

  private Echoes getEchoes(int loopIndex) {
    return gateway.getProcess().getMessenger(loopIndex).getEchoes();
  }
}
