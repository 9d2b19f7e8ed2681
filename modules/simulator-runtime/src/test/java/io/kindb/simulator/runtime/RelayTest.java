package io.kindb.simulator.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.runtime.Messenger;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Relayable;
import io.kindb.runtime.Service;
import io.kindb.runtime.codec.RecordCodec;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 1 calls node 2. Nodes 3 and 4 are replication peers of both. A hop takes 5 ms. */
class RelayTest {
  public record Request(boolean isRelayable, int responseBytes, byte[] padding)
      implements Relayable {}

  public record Response(byte[] padding) {}

  private static final Service<Request, Response> SERVICE =
      new Service<>(1, RecordCodec.create(Request.class), RecordCodec.create(Response.class));
  private static final int NODE_COUNT = 4;
  private static final int HOP_MILLIS = 5;
  private static final Request DIRECT = new Request(false, 0, new byte[0]);
  private static final Request RELAYABLE = new Request(true, 0, new byte[0]);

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
  void callIsDirectWhileFramesAreCheap() {
    warmLinks();
    assertThat(countHops(RELAYABLE)).isEqualTo(2);
  }

  @Test
  void onlyRelayableCallPassesThroughACommonPeer() {
    startPacing();
    assertThat(countHops(RELAYABLE)).isEqualTo(4);
    assertThat(callerNodeIds.getLast()).isEqualTo(1);
    assertThat(countHops(DIRECT)).isEqualTo(2);
  }

  @Test
  void callPassesTwoRelaysIfTheNodesShareNoPeer() {
    List<int[]> chain = List.of(new int[] {1, 3}, new int[] {3, 4}, new int[] {4, 2});
    simulation.getNodes().forEach(node -> node.getProcess().getNetwork().setReplicaSets(chain));
    startPacing();
    for (int nodeId : List.of(1, 2, 3, 4)) {
      warmLinks(nodeId, 1, 2, 3, 4);
    }
    assertThat(countHops(RELAYABLE)).isEqualTo(6);
  }

  @Test
  void avoidedNodeRelaysNothing() {
    startPacing();
    for (int nodeId : List.of(1, 2)) {
      getNode(nodeId).getProcess().getNetwork().setAvoidedNodeIds(IntSet.of(3, 4));
    }

    assertThat(countHops(RELAYABLE)).isEqualTo(2);
  }

  @Test
  void largeRequestOrResponseIsDirect() {
    startPacing();
    assertThat(countHops(new Request(true, 0, new byte[10_000]))).isEqualTo(2);
    assertThat(countHops(new Request(true, 10_000, new byte[0]))).isEqualTo(3);
  }

  @Test
  void callThroughAPausedRelayIsSentAgainAndLaterCallsAvoidIt() {
    startPacing();
    getNode(3).pause();
    getNode(4).pause();
    assertThat(countHops(RELAYABLE) * HOP_MILLIS).isBetween(100L, 200L);
    assertThat(countHops(RELAYABLE)).isEqualTo(2);
  }

  @Test
  void relayWithoutALinkToTheCalleeReturnsTheRequest() {
    startPacing();
    for (int relayNodeId : List.of(3, 4)) {
      simulation.getNetwork().block(getNode(relayNodeId), getNode(2));
      simulation.getNetwork().block(getNode(2), getNode(relayNodeId));
    }
    simulation.runFor(100);
    warmLinks(1, 2, 3, 4);
    assertThat(countHops(RELAYABLE)).isEqualTo(4);
    assertThat(callerNodeIds.getLast()).isEqualTo(1);
  }

  @Test
  void relayWithAnIdleLinkToTheCalleeForwardsTheRequest() {
    startPacing();
    simulation.runFor(100);
    warmLinks(1, 2, 3, 4);
    callerNodeIds.clear();
    call(2, RELAYABLE).onValue(_ -> {});
    simulation.runFor(2 * HOP_MILLIS + 2);
    assertThat(callerNodeIds).containsExactly(1);
  }

  @Test
  void responseForAnEarlierProcessEndsNoCall() {
    startPacing();
    getNode(2).pause();
    call(2, RELAYABLE).onComplete((_, _) -> {});
    simulation.runFor(4 * HOP_MILLIS);
    getNode(1).kill();
    startProcess(1);
    getNode(4).pause();
    Promise<Response> unansweredCall = call(4, DIRECT);
    getNode(2).resume();
    assertThatThrownBy(() -> simulation.await(unansweredCall)).hasMessageContaining("timeout");
  }

  private void startProcess(int nodeId) {
    SimulatedProcess process = getNode(nodeId).start();
    process.getNetwork().setIdentity(42, nodeId);
    process.getNetwork().setReplicaSets(List.of(new int[] {1, 3, 4}, new int[] {2, 3, 4}));
    for (int peerNodeId = 1; peerNodeId <= NODE_COUNT; peerNodeId++) {
      process.getNetwork().setPeerAddress(peerNodeId, getNode(peerNodeId).getAddress());
    }
    process.getMessenger(0).serve(SERVICE, this::handleRequest);
  }

  private Promise<Response> handleRequest(int sourceNodeId, Request request) {
    callerNodeIds.add(sourceNodeId);
    return Promise.of(new Response(new byte[request.responseBytes]));
  }

  private void startPacing() {
    simulation.setPacingForced(true);
    simulation.runFor(200);
    warmLinks();
  }

  private void warmLinks() {
    warmLinks(2, 3, 4);
    warmLinks(2, 3, 4);
    warmLinks(1, 2, 3, 4);
  }

  private void warmLinks(int callerNodeId, int... calleeNodeIds) {
    Messenger caller = getMessenger(callerNodeId, 1);
    simulation.await(
        Promise.all(
            IntStream.of(calleeNodeIds)
                .mapToObj(nodeId -> caller.call(SERVICE, nodeId, 0, DIRECT, 1_000))
                .toList()));
  }

  private long countHops(Request request) {
    long startMillis = simulation.getNowMillis();
    simulation.await(call(2, request));
    return (simulation.getNowMillis() - startMillis) / HOP_MILLIS;
  }

  private Promise<Response> call(int nodeId, Request request) {
    return getMessenger(1, 1).call(SERVICE, nodeId, 0, request, 1_000);
  }

  private Messenger getMessenger(int nodeId, int loopIndex) {
    return getNode(nodeId).getProcess().getMessenger(loopIndex);
  }

  private SimulatedNode getNode(int nodeId) {
    return simulation.getNodes().get(nodeId - 1);
  }
}
