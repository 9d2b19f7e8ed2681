package io.kindb.simulator.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Service;
import io.kindb.runtime.codec.RecordCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Two nodes with three loops each. A request is the time after which it is answered. */
class SharedConnectionTest {
  private static final Service<Long, Long> SERVICE =
      new Service<>(1, RecordCodec.create(Long.class), RecordCodec.create(Long.class));
  private static final int LOOP_COUNT = 3;

  private final Simulation simulation = new Simulation(1);
  private final List<Integer> disconnectedNodeIds = new ArrayList<>();

  @Test
  void eachLoopHasItsOwnConnectionWithoutCongestion() {
    startNodes();
    simulation.await(callFromAllLoops(1, 0));
    simulation.await(callFromAllLoops(2, 0));

    assertThat(countOpenLinks()).containsExactly(LOOP_COUNT, LOOP_COUNT);
  }

  @Test
  void allLoopsOfBothNodesShareOneConnectionUnderCongestion() {
    startCongestedNodes();

    assertThat(countOpenLinks()).containsExactly(1, 1);
    assertThat(disconnectedNodeIds).isEmpty();
  }

  @Test
  void everyLoopLearnsThatASharedConnectionHasClosed() {
    startCongestedNodes();
    Promise<List<Long>> responses = callFromAllLoops(1, 5_000);
    simulation.runFor(100);
    simulation.getNodes().getLast().kill();
    simulation.runFor(100);

    assertThatThrownBy(responses::getValue).hasMessageContaining("closed");
    assertThat(disconnectedNodeIds).containsExactly(2, 2, 2);
  }

  @Test
  void idleConnectionClosesWithoutAFailureAndALateResponseOpensAnother() {
    startNodes();
    Promise<List<Long>> responses = callFromAllLoops(1, 200_000);
    simulation.runFor(135_000);
    assertThat(countOpenLinks()).containsExactly(0, 0);

    simulation.runFor(66_000);
    assertThat(responses.getValue()).containsOnly(200_000L);
    assertThat(disconnectedNodeIds).isEmpty();
  }

  @Test
  void callThatCrossesTheRetirementIsAnswered() {
    simulation.getNetwork().setConditions(new NetworkConditions(100_000, 100_000, 0, 0, 0, 0));
    startNodes();
    callFromAllLoops(1, 0).onValue(_ -> {});
    simulation.runFor(120_050);

    assertThat(simulation.await(callFromAllLoops(2, 0))).hasSize(LOOP_COUNT);
    assertThat(countOpenLinks()).containsExactly(2 * LOOP_COUNT, 2 * LOOP_COUNT);
    simulation.runFor(15_000);
    assertThat(countOpenLinks()).containsExactly(LOOP_COUNT, LOOP_COUNT);
    assertThat(disconnectedNodeIds).isEmpty();
  }

  /** Calls from all loops until the connections that are not shared have been closed. */
  private void startCongestedNodes() {
    simulation.setPacingForced(true);
    simulation.getNetwork().setConditions(new NetworkConditions(500, 5_000, 0, 0, 0, 0));
    startNodes();
    for (int count = 0; count < 1_000; count++) {
      simulation.await(callFromAllLoops(1 + count % 2, 0));
      simulation.runFor(200);
    }
  }

  private void startNodes() {
    List<SimulatedNode> nodes =
        List.of(simulation.addNode(LOOP_COUNT), simulation.addNode(LOOP_COUNT));
    for (int nodeId = 1; nodeId <= 2; nodeId++) {
      SimulatedProcess process = nodes.get(nodeId - 1).start();
      process.getNetwork().setIdentity(42, nodeId);
      process.getNetwork().setPeerAddress(3 - nodeId, nodes.get(2 - nodeId).getAddress());
      process
          .getEventLoops()
          .forEach(
              loop -> {
                loop.getMessenger()
                    .serve(
                        SERVICE, (_, delayMillis) -> loop.sleep(delayMillis).map(_ -> delayMillis));
                loop.getMessenger().addDisconnectListener(disconnectedNodeIds::add);
              });
    }
  }

  private Promise<List<Long>> callFromAllLoops(int callerNodeId, long delayMillis) {
    SimulatedProcess caller = simulation.getNodes().get(callerNodeId - 1).getProcess();
    return Promise.all(
        IntStream.range(0, LOOP_COUNT)
            .mapToObj(
                index ->
                    caller
                        .getMessenger(index)
                        .call(SERVICE, 3 - callerNodeId, index + 1, delayMillis, 300_000))
            .toList());
  }

  private List<Integer> countOpenLinks() {
    return simulation.getNodes().stream()
        .map(node -> node.getProcess().getTransport().countOpenLinks())
        .toList();
  }
}
