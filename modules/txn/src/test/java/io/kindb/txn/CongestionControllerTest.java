package io.kindb.txn;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.EventLoop;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CongestionControllerTest {
  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop = simulation.addNode(1).start().getEventLoop(0);
  private final List<Integer> sentNodeIds = new ArrayList<>();
  private long roundTripMillis = 30;
  private final CongestionController controller =
      new CongestionController(loop, _ -> loop.sleep(roundTripMillis));

  @Test
  void requestsToOneNodeLeaveTogether() {
    List.of(1, 2, 3, 2, 1).forEach(this::submitSend);
    simulation.runFor(100);
    assertThat(sentNodeIds).containsExactly(1, 1, 2, 2, 3);
  }

  @Test
  void rateFollowsQueueingDelay() {
    for (int nodeId = 1; nodeId <= 50; nodeId++) {
      repeatSend(nodeId);
    }
    assertThat(measureRate()).isGreaterThan(200);

    roundTripMillis += 2 * CongestionController.TARGET_EXCESS_MILLIS;
    assertThat(measureRate())
        .isLessThanOrEqualTo((int) CongestionController.MIN_NODES_PER_SECOND + 1);
  }

  @Test
  void largeBacklogOverridesRate() {
    roundTripMillis = 60_000;
    for (int nodeId = 1; nodeId <= 1_000; nodeId++) {
      submitSend(nodeId);
    }
    simulation.runFor(CongestionController.MAX_QUEUE_DELAY_MILLIS / 2);
    assertThat(sentNodeIds).hasSizeBetween(490, 510);

    simulation.runFor(CongestionController.MAX_QUEUE_DELAY_MILLIS / 2 + 50);
    assertThat(sentNodeIds).hasSize(1_000);
  }

  @Test
  void denseBacklogLeavesSooner() {
    roundTripMillis = 60_000;
    for (int index = 0; index < 4_000; index++) {
      submitSend(index % 1_000);
    }
    simulation.runFor(CongestionController.MAX_DENSE_QUEUE_DELAY_MILLIS + 50);
    assertThat(sentNodeIds).hasSize(4_000);
  }

  private void submitSend(int nodeId) {
    loop.execute(() -> controller.submitSend(nodeId, () -> sentNodeIds.add(nodeId)));
  }

  private void repeatSend(int nodeId) {
    submitSend(nodeId);
    loop.execute(() -> controller.submitSend(nodeId, () -> repeatSend(nodeId)));
  }

  /** Returns the sends of one second, after the rate has had five to adapt. */
  private int measureRate() {
    simulation.runFor(5_000);
    sentNodeIds.clear();
    simulation.runFor(1_000);
    return sentNodeIds.size();
  }
}
