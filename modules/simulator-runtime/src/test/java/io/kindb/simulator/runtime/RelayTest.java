package io.kindb.simulator.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Service;
import io.kindb.runtime.codec.RecordCodec;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 1 calls node 2, and node 3 can relay. A hop takes 5 ms. */
class RelayTest {
  private static final Service<Boolean, Boolean> SERVICE =
      new Service<>(1, RecordCodec.create(Boolean.class), RecordCodec.create(Boolean.class));
  private static final int NODE_COUNT = 3;
  private static final int HOP_MILLIS = 5;

  private final Simulation simulation = new Simulation(1);
  private final List<Integer> callerNodeIds = new ArrayList<>();

  @BeforeEach
  void startNodes() {
    simulation
        .getNetwork()
        .setConditions(new NetworkConditions(1_000 * HOP_MILLIS, 1_000 * HOP_MILLIS, 0, 0, 0, 0));
    for (int count = 0; count < NODE_COUNT; count++) {
      simulation.addNode(2);
    }
    for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
      startProcess(nodeId);
    }
  }

  @Test
  void callIsDirectEvenWhileFramesAreCostly() {
    simulation.setPacingForced(true);
    simulation.runFor(200);

    assertThat(List.of(countHops(), countHops())).containsOnly(2L);
  }

  @Test
  void callTakesARelayOnlyWhileTheDirectLinkIsDown() {
    cutDirectLink();
    assertThat(countHops()).isEqualTo(4);
    assertThat(callerNodeIds.getLast()).isEqualTo(1);

    simulation.getNetwork().heal();
    simulation.runFor(3_000);
    assertThat(countHops()).isEqualTo(2);
  }

  @Test
  void responseForAnEarlierProcessEndsNoCall() {
    cutDirectLink();
    getNode(2).pause();
    callNode(2).onComplete((_, _) -> {});
    simulation.runFor(4 * HOP_MILLIS);

    getNode(1).kill();
    startProcess(1);
    simulation.runFor(100);
    Promise<Boolean> unansweredCall = callNode(2);
    getNode(2).resume();

    assertThatThrownBy(() -> simulation.await(unansweredCall)).hasMessageContaining("timeout");
    assertThat(callerNodeIds).containsExactly(1);
  }

  private void cutDirectLink() {
    simulation.getNetwork().block(getNode(1), getNode(2));
    simulation.getNetwork().block(getNode(2), getNode(1));
    callNode(2).onComplete((_, _) -> {});
    simulation.runFor(1_500);
  }

  private void startProcess(int nodeId) {
    SimulatedProcess process = getNode(nodeId).start();
    process.getNetwork().setIdentity(42, nodeId);
    for (int peerNodeId = 1; peerNodeId <= NODE_COUNT; peerNodeId++) {
      process.getNetwork().setPeerAddress(peerNodeId, getNode(peerNodeId).getAddress());
    }
    process.getMessenger(0).serve(SERVICE, this::handleRequest);
  }

  private Promise<Boolean> handleRequest(int sourceNodeId, Boolean request) {
    callerNodeIds.add(sourceNodeId);
    return Promise.of(request);
  }

  private long countHops() {
    long startMillis = simulation.getNowMillis();
    simulation.await(callNode(2));
    return (simulation.getNowMillis() - startMillis) / HOP_MILLIS;
  }

  private Promise<Boolean> callNode(int nodeId) {
    return getNode(1).getProcess().getMessenger(1).call(SERVICE, nodeId, 0, true, 1_000);
  }

  private SimulatedNode getNode(int nodeId) {
    return simulation.getNodes().get(nodeId - 1);
  }
}
