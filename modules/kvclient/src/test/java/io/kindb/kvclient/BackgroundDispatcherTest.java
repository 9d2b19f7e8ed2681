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

class BackgroundDispatcherTest {
  private static final int PEER_NODE_ID = 2;
  private static final int COST = 240;
  private static final long TARGET_DELAY_MILLIS = 4;

  private final Simulation simulation = new Simulation(1);
  private final EventLoop loop = simulation.addNode(1).start().getEventLoop(0);
  private BackgroundDispatcher dispatcher =
      new BackgroundDispatcher(
          loop, new WindowSettings(TARGET_DELAY_MILLIS, 1, Integer.MAX_VALUE, /* minLimit= */ 256));
  private final List<Integer> sentLabels = new ArrayList<>();

  // A peer that serves one request per millisecond, behind a network.
  private long roundTripMillis = 30;
  private long maxJitterMillis;
  private long peerIdleAtMillis;
  private long maxQueueMillis;
  private int responseCount;
  private boolean clientsActive = true;

  @Test
  void onePeerIsActiveAtFirstAndMakesRoomWhenItStalls() {
    List.of(2, 3, 4, 5, 6).forEach(nodeId -> submitUnanswered(nodeId, nodeId, 0));
    simulation.runFor(BackgroundDispatcher.STALL_MILLIS - 1);
    assertThat(sentLabels).containsExactly(2);
    simulation.runFor(2);
    assertThat(sentLabels).containsExactly(2, 3);
  }

  @Test
  void earliestDeadlineLeavesFirst() {
    List.of(30, 10, 20).forEach(deadline -> submitUnanswered(PEER_NODE_ID, deadline, deadline));
    simulation.runFor(2 * BackgroundDispatcher.STALL_MILLIS);
    assertThat(sentLabels).containsExactly(10, 20, 30);
  }

  @Test
  void stalledPeersDoNotSlowAnother() {
    for (int count = 0; count < 3_000; count++) {
      submitUnanswered(3 + count % 3, count, 0);
    }
    startBacklog();
    simulation.runFor(1_000);
    sentLabels.clear();
    measureFor(1_000);
    assertThat(responseCount).isGreaterThan(800);
    assertThat(sentLabels).isNotEmpty();
  }

  @Test
  void oneSenderKeepsManyPeersBusy() {
    for (int count = 0; count < 20_000; count++) {
      dispatcher.submitRequest(
          count % 1_000,
          new WorkPriority(WorkClass.CASCADE, 0, 0),
          () -> new BackgroundRequest(COST, loop.sleep(5).andFinally(() -> responseCount++)));
    }
    // With two peers at a time, that would take 2.5 s or more.
    simulation.runFor(500);
    assertThat(responseCount).isEqualTo(20_000);
  }

  @Test
  void delayThatVariesForOtherReasonsDoesNotCloseTheWindow() {
    maxJitterMillis = 30;
    startBacklog();
    measureFor(1_000);
    assertThat(responseCount).isGreaterThan(800);
  }

  @Test
  void windowFillsALongPathAndKeepsItsQueueNearTheTarget() {
    startBacklog();
    measureFor(1_000);
    assertThat(responseCount).isGreaterThan(800);
    // The target, a quarter of the round trip, and one burst.
    assertThat(maxQueueMillis).isLessThan(TARGET_DELAY_MILLIS + 8 + 10);
  }

  @Test
  void cascadeMayDoubleTheDelayOfALongPath() {
    dispatcher = new BackgroundDispatcher(loop, WindowSettings.forClass(WorkClass.CASCADE));
    startBacklog();
    measureFor(1_000);
    // One round trip, and one burst.
    assertThat(maxQueueMillis).isBetween(roundTripMillis, roundTripMillis + 15);
  }

  @Test
  void queueMayGrowWhileNoClientIsServed() {
    clientsActive = false;
    roundTripMillis = 2;
    startBacklog();
    measureFor(1_000);
    assertThat(maxQueueMillis).isGreaterThan(6 * TARGET_DELAY_MILLIS);
  }

  @Test
  void delayFromOtherWorkClosesTheWindowButCausesNoStandstill() {
    roundTripMillis = 1;
    startBacklog();
    roundTripMillis = 20;
    simulation.runFor(500);
    measureFor(1_000);
    // One request for each round trip is 48.
    assertThat(responseCount).isBetween(40, 50);
  }

  private void submitUnanswered(int nodeId, int label, long deadlineMillis) {
    dispatcher.submitRequest(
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
    dispatcher.submitRequest(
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
    long jitterMillis = loop.getRandom().nextLong(maxJitterMillis + 1);
    return loop.sleep(peerIdleAtMillis - nowMillis + roundTripMillis + jitterMillis)
        .andFinally(
            () -> {
              responseCount++;
              submitRepeatedly();
            });
  }
}
