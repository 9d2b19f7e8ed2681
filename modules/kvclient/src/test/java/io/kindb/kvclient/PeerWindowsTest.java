package io.kindb.kvclient;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.runtime.WorkClass;
import io.kindb.runtime.WorkPriority;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeerWindowsTest {
  private static final int LOCAL_NODE_ID = 1;
  private static final int PEER_NODE_ID = 2;
  private static final int COST = 240;
  private static final long TARGET_DELAY_MILLIS = 4;

  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop = simulation.addNode(1).start().getEventLoop(0);
  private final PeerWindows windows =
      new PeerWindows(loop, () -> LOCAL_NODE_ID, TARGET_DELAY_MILLIS);
  private final List<Integer> sentLabels = new ArrayList<>();

  // A peer that serves one request per millisecond, behind a network.
  private long roundTripMillis = 30;
  private long peerIdleAtMillis;
  private long maxQueueMillis;
  private int responseCount;
  private boolean clientsActive = true;

  @Test
  void fewPeersAreActiveAndStalledOnesMakeRoom() {
    List.of(2, 3, 4, 2, 5, LOCAL_NODE_ID).forEach(nodeId -> submitUnanswered(nodeId, nodeId, 0));
    simulation.runFor(PeerWindows.STALL_MILLIS - 1);
    assertThat(sentLabels).containsExactly(LOCAL_NODE_ID, 2, 2, 3);
    simulation.runFor(2);
    assertThat(sentLabels).endsWith(4, 5);
  }

  @Test
  void earliestDeadlineLeavesFirst() {
    List.of(30, 10, 20).forEach(deadline -> submitUnanswered(PEER_NODE_ID, deadline, deadline));
    simulation.runFor(1);
    assertThat(sentLabels).containsExactly(10, 20, 30);
  }

  @Test
  void windowFillsALongPathAndKeepsItsQueueNearTheTarget() {
    startBacklog();
    measureFor(1_000);
    assertThat(responseCount).isGreaterThan(800);
    assertThat(maxQueueMillis).isLessThan(3 * TARGET_DELAY_MILLIS);
  }

  @Test
  void queueMayGrowWhileNoClientIsServed() {
    clientsActive = false;
    startBacklog();
    measureFor(1_000);
    assertThat(maxQueueMillis).isGreaterThan(10 * TARGET_DELAY_MILLIS);
  }

  @Test
  void delayFromOtherWorkCausesPausesButNoStandstill() {
    roundTripMillis = 1;
    startBacklog();
    roundTripMillis = 20;
    simulation.runFor(500);
    measureFor(1_000);
    // One request per round trip would be 48.
    assertThat(responseCount).isBetween(8, 24);
  }

  private void submitUnanswered(int nodeId, int label, long deadlineMillis) {
    windows.submitRequest(
        nodeId,
        new WorkPriority(WorkClass.CASCADE, 0, deadlineMillis),
        () -> {
          sentLabels.add(label);
          return new BackgroundRequest(1, new Promise<>());
        });
  }

  private void startBacklog() {
    for (int count = 0; count < 200; count++) {
      submitRepeatedly();
    }
    simulation.runFor(2_000);
  }

  private void measureFor(long durationMillis) {
    responseCount = 0;
    maxQueueMillis = 0;
    simulation.runFor(durationMillis);
  }

  private void submitRepeatedly() {
    windows.submitRequest(
        PEER_NODE_ID,
        // A start in the future keeps the job young, and its target constant.
        new WorkPriority(WorkClass.CASCADE, Long.MAX_VALUE, 0),
        () -> new BackgroundRequest(COST, serveRequest()));
  }

  private Promise<Unit> serveRequest() {
    long nowMillis = simulation.getNowMillis();
    peerIdleAtMillis = Math.max(peerIdleAtMillis, nowMillis) + 1;
    maxQueueMillis = Math.max(maxQueueMillis, peerIdleAtMillis - nowMillis);
    if (clientsActive) {
      loop.getScheduler().recordForegroundRequest();
    }
    return loop.sleep(peerIdleAtMillis - nowMillis + roundTripMillis)
        .andFinally(
            () -> {
              responseCount++;
              submitRepeatedly();
            });
  }
}
