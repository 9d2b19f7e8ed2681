package io.kindb.simulator.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Deferrable;
import io.kindb.runtime.Messenger;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Service;
import io.kindb.runtime.codec.RecordCodec;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

/** Node 1 calls its peers in turn, 200 times a second and then 4,000 times. */
class FramePacingTest {
  public record Request(boolean isDeferrable) implements Deferrable {}

  private static final Service<Request, Boolean> SERVICE =
      new Service<>(1, RecordCodec.create(Request.class), RecordCodec.create(Boolean.class));
  private static final int CALLS_PER_MILLI = 4;
  private static final NetworkConditions JITTERY = new NetworkConditions(500, 2_000, 0, 0, 0, 0);

  private final Simulation simulation = new Simulation(1);

  @Test
  void nodeWithFewPeersDelaysNothing() {
    makeFramesCostly();
    startTraffic(8, JITTERY);

    assertThat(getCaller().getQueueDelayNanos()).isZero();
  }

  @Test
  void delayThatGrowsWithTheRateReducesFrames() {
    makeFramesCostly();
    startTraffic(10, JITTERY);

    assertThat(measureFramesPerCall(10)).isLessThan(1);
  }

  @Test
  void propagationDelayDelaysNoFrame() {
    startTraffic(10, new NetworkConditions(20_000, 20_050, 0, 0, 0, 0));

    assertThat(measureFramesPerCall(10)).isBetween(1.99, 2.01);
  }

  @Test
  void jitterDelaysNoFrame() {
    startTraffic(10, JITTERY);

    assertThat(measureFramesPerCall(10)).isBetween(1.99, 2.01);
    assertThat(getCaller().getQueueDelayNanos()).isZero();
  }

  @Test
  void oneSlowPeerDelaysNoFrameToTheOthers() {
    startTraffic(10, JITTERY);
    simulation.getNodes().getLast().setMaxCpuWaitMicros(30_000);
    measureFramesPerCall(10);

    assertThat(getCaller().getQueueDelayNanos()).isZero();
  }

  /** The rule cannot tell such jitter from congestion. */
  @Test
  void jitterAboveTheToleranceDelaysEachFrameByLessThanItself() {
    startTraffic(10, new NetworkConditions(500, 5_000, 0, 0, 0, 0));
    var latenciesMillis = new ArrayList<Long>();

    for (int count = 0; count < 20; count++) {
      long startMillis = simulation.getNowMillis();
      call(2, false).onValue(_ -> latenciesMillis.add(simulation.getNowMillis() - startMillis));
      measureFramesPerCall(10);
    }

    // Without pacing the mean round trip is 5.5 ms, of which 4.5 ms are jitter.
    assertThat(getCaller().getQueueDelayNanos()).isPositive();
    assertThat(latenciesMillis.stream().mapToLong(Long::longValue).average().orElseThrow())
        .isLessThan(5.5 + 2 * 4.5);
  }

  @Test
  void deferrableCallLeavesAtItsDeadlineOrWithAnotherMessage() {
    makeFramesCostly();
    startTraffic(10, JITTERY);
    simulation.runFor(20);

    assertThat(measureCallMillis(true)).isBetween(30L, Deferrable.MAX_DELAY_MILLIS + 12);

    measureFramesPerCall(10);
    Promise<Boolean> deferredCall = call(2, true);
    assertThat(measureCallMillis(false)).isLessThan(30);
    assertThat(deferredCall.isDone()).isTrue();
  }

  @Test
  void idleNodeStopsDeferring() {
    makeFramesCostly();
    startTraffic(10, JITTERY);
    simulation.runFor(1_000);
    measureCallMillis(false);

    assertThat(measureCallMillis(true)).isLessThan(12);
  }

  @Test
  void nodeWithFewMessagesPacesOnlyAtALongQueueingDelay() {
    makeFramesCostly();
    startTraffic(10, JITTERY);
    sendCallsAtLowRate(10);
    assertThat(getCaller().getQueueDelayNanos()).isZero();

    simulation.getNetwork().setConditions(new NetworkConditions(500, 40_000, 0, 0, 0, 0));
    sendCallsAtLowRate(10);
    assertThat(getCaller().getQueueDelayNanos()).isPositive();
  }

  private void makeFramesCostly() {
    simulation.getNetwork().setFrameCostMicros(100);
    simulation.getNetwork().setContentionDelayMicros(4_000);
  }

  /** Sends 200 calls a second, for 4 s. */
  private void sendCallsAtLowRate(int peerCount) {
    for (int index = 0; index < 800; index++) {
      call(2 + index % peerCount, false).onValue(_ -> {});
      simulation.runFor(5);
    }
  }

  private void startTraffic(int peerCount, NetworkConditions conditions) {
    simulation.getNetwork().setConditions(conditions);
    for (int nodeId = 1; nodeId <= peerCount + 1; nodeId++) {
      SimulatedNode node = simulation.addNode(1);
      SimulatedProcess process = node.start();
      process.getNetwork().setIdentity(42, nodeId);
      process.getMessenger(0).serve(SERVICE, (_, _) -> Promise.of(true));
      getCallerProcess().getNetwork().setPeerAddress(nodeId, node.getAddress());
    }
    sendCallsAtLowRate(peerCount);
    for (int count = 0; count < 4; count++) {
      measureFramesPerCall(peerCount);
    }
  }

  private double measureFramesPerCall(int peerCount) {
    int callCount = 500 * CALLS_PER_MILLI;
    long firstFrameCount = simulation.getNetwork().getFrameCount();
    for (int index = 1; index <= callCount; index++) {
      call(2 + index % peerCount, false).onValue(_ -> {});
      if (index % CALLS_PER_MILLI == 0) {
        simulation.runFor(1);
      }
    }
    return (double) (simulation.getNetwork().getFrameCount() - firstFrameCount) / callCount;
  }

  private long measureCallMillis(boolean isDeferrable) {
    long startMillis = simulation.getNowMillis();
    simulation.await(call(2, isDeferrable));
    return simulation.getNowMillis() - startMillis;
  }

  private Promise<Boolean> call(int nodeId, boolean isDeferrable) {
    return getCaller().call(SERVICE, nodeId, 0, new Request(isDeferrable), 1_000);
  }

  private Messenger getCaller() {
    return getCallerProcess().getMessenger(0);
  }

  private SimulatedProcess getCallerProcess() {
    return simulation.getNodes().getFirst().getProcess();
  }
}
