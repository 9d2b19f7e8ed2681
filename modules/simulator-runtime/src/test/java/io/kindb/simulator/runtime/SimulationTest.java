package io.kindb.simulator.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.runtime.Bytes;
import io.kindb.runtime.Codec;
import io.kindb.runtime.Disk;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.HybridClock;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Service;
import io.kindb.runtime.Topic;
import io.kindb.runtime.Unit;
import io.kindb.runtime.UnreachableException;
import io.kindb.runtime.codec.RecordCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final Codec<Long> NUMBER = RecordCodec.create(Long.class);
  private static final Service<Long, Long> LOOP_INDEX = new Service<>(1, NUMBER, NUMBER);
  private static final Topic<Long> NUMBERS = new Topic<>(2, NUMBER);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedNode first = simulation.addNode(2);
  private final SimulatedNode second = simulation.addNode(3);

  @BeforeEach
  void startNodes() {
    startNode(simulation, first, 1);
    startNode(simulation, second, 2);
  }

  @Test
  void callReachesTheLoopOfItsShard() {
    for (int shard = 0; shard < 6; shard++) {
      assertThat(simulation.await(call(2, shard))).isEqualTo(shard % 3);
      assertThat(simulation.await(call(1, shard))).isEqualTo(shard % 2);
    }
  }

  @Test
  void messagesOfOneIterationShareAFrame() {
    var received = new ArrayList<Long>();
    second.getProcess().getMessenger(0).subscribe(NUMBERS, (_, _, number) -> received.add(number));
    for (long number = 0; number < 3; number++) {
      first.getProcess().getMessenger(0).send(NUMBERS, 2, 0, number);
    }
    simulation.runFor(100);
    assertThat(received).containsExactly(0L, 1L, 2L);
    assertThat(simulation.getNetwork().getFrameCount()).isEqualTo(1);
  }

  @Test
  void oneWayPartitionCausesATimeout() {
    simulation.getNetwork().block(second, first);
    assertThatThrownBy(() -> simulation.await(call(2, 0)))
        .isInstanceOf(UnreachableException.class)
        .hasMessageContaining("timeout");
    assertThat(simulation.getNowMillis()).isBetween(1_000L, 1_010L);
  }

  @Test
  void killedPeerIsReportedAndReachedAfterItsRestart() {
    var disconnectedNodeIds = new ArrayList<Integer>();
    first.getProcess().getMessenger(0).addDisconnectListener(disconnectedNodeIds::add);
    simulation.await(call(2, 0));
    second.kill();
    assertThatThrownBy(() -> simulation.await(call(2, 0))).hasMessageContaining("closed");
    assertThat(disconnectedNodeIds).containsExactly(2);
    startNode(simulation, second, 2);
    assertThat(simulation.await(call(2, 1))).isEqualTo(1);
  }

  @Test
  void nodeWithAnotherIdIsReachedOnlyByAddress() {
    second.crash();
    startNode(simulation, second, 7);
    assertThatThrownBy(() -> simulation.await(call(2, 0))).hasMessageContaining("refused");
    assertThat(
            simulation.await(
                first
                    .getProcess()
                    .getMessenger(0)
                    .callAddress(LOOP_INDEX, second.getAddress(), 0L, 100)))
        .isZero();
  }

  @Test
  void lateFailureAtAFormerAddressKeepsTheAnnouncedAddress() {
    SimulatedNode unreachable = simulation.addNode(1);
    first.getProcess().getNetwork().setPeerAddress(2, unreachable.getAddress());
    simulation.getNetwork().block(first, unreachable);
    assertThatThrownBy(() -> simulation.await(call(2, 0))).hasMessageContaining("timeout");
    simulation.await(second.getProcess().getMessenger(0).call(LOOP_INDEX, 1, 0, 0L, 1_000));

    simulation.getNetwork().heal();
    assertThatThrownBy(() -> simulation.await(call(2, 0))).hasMessageContaining("refused");

    assertThat(simulation.await(call(2, 1))).isEqualTo(1);
  }

  @Test
  void announcedAddressIsTriedAgainAfterTheAssignedOneFails() {
    first.getProcess().getNetwork().setPeerAddress(2, simulation.addNode(1).getAddress());
    simulation.await(second.getProcess().getMessenger(0).call(LOOP_INDEX, 1, 0, 0L, 1_000));
    second.kill();
    simulation.runFor(100);
    assertThatThrownBy(() -> simulation.await(call(2, 0))).hasMessageContaining("refused");

    startNode(simulation, second, 2);
    assertThatThrownBy(() -> simulation.await(call(2, 0))).hasMessageContaining("refused");

    assertThat(simulation.await(call(2, 1))).isEqualTo(1);
  }

  @Test
  void pausedNodeAnswersAfterItResumes() {
    second.pause();
    Promise<Long> response = call(2, 2);
    simulation.runFor(500);
    assertThat(response.isDone()).isFalse();
    second.resume();
    assertThat(simulation.await(response)).isEqualTo(2);
  }

  @Test
  void clockFollowsMessagesAndSurvivesACrash() {
    first.jumpClock(3_600_000);
    first.getProcess().getClock().nextTimestamp();
    simulation.runFor(10);
    long sentTimestamp = first.getProcess().getClock().nextTimestamp();
    simulation.await(call(2, 0));
    long receivedTimestamp = second.getProcess().getClock().nextTimestamp();
    second.crash();
    second.jumpClock(-60_000);
    assertThat(sentTimestamp >> HybridClock.LOGICAL_BITS)
        .isGreaterThan(second.getWallClockMicros() + 3_000_000_000L);
    assertThat(receivedTimestamp).isGreaterThan(sentTimestamp);
    assertThat(second.start().getClock().nextTimestamp()).isGreaterThan(receivedTimestamp);
  }

  @Test
  void clockCountsAndFramesWaitWhileTheDiskIsStalled() {
    second.setMaxBlockingLatencyMicros(1_000_000_000_000L);
    byte[] clockFile = second.getDisk().readFile("clock");
    HybridClock clock = second.getProcess().getClock();
    simulation.runFor(10_000);
    first.getProcess().getClock().nextTimestamp();
    simulation.runFor(10);

    long timestamp = clock.nextTimestamp();
    Promise<?> response = call(2, 0);
    simulation.runFor(10);

    assertThat(clock.nextTimestamp()).isGreaterThan(timestamp);
    assertThat(response.isDone()).as("answered above the durable bound").isFalse();
    assertThat(second.getDisk().readFile("clock")).as("written by a loop").isEqualTo(clockFile);
  }

  @Test
  void crashKeepsSyncedBytesAndTearsBlockingWork() {
    var contents = new TreeSet<String>();
    for (int attempt = 0; attempt < 200; attempt++) {
      String name = "log/" + attempt;
      Disk.DiskFile file = first.getDisk().openFile(name);
      file.write(0, new byte[] {1}, 0, 1);
      file.sync();
      first
          .getProcess()
          .getEventLoop(0)
          .executeBlocking(
              () -> {
                file.write(1, new byte[] {2, 3}, 0, 2);
                file.sync();
                return Unit.VALUE;
              });
      first.crash();
      contents.add(Bytes.formatHex(first.start().getDisk().readFile(name)));
    }
    assertThat(contents)
        .allMatch(content -> content.startsWith("01"))
        .contains("01", "0102", "010203", "010003");
  }

  @Test
  void restoredDiskHasOldContentAndNewFingerprints() {
    first.getDisk().replaceFile("identity", new byte[] {1});
    long fingerprint = first.getDisk().createStamp("stamp");
    SimulatedNode.DiskImage image = first.copyDisk();
    first.getDisk().replaceFile("identity", new byte[] {2});
    first.crash();
    first.restoreDisk(image);
    assertThat(first.getDisk().readFile("identity")).containsExactly(1);
    assertThat(first.getDisk().hasFingerprint("stamp", fingerprint)).isFalse();
    first.rollBackDisk(image);
    assertThat(first.getDisk().hasFingerprint("stamp", fingerprint)).isTrue();
  }

  @Test
  void seedDeterminesTheTrace() {
    assertThat(computeTraceHash(5))
        .isEqualTo(computeTraceHash(5))
        .isNotEqualTo(computeTraceHash(6));
  }

  private Promise<Long> call(int nodeId, int shard) {
    return first.getProcess().getMessenger(0).call(LOOP_INDEX, nodeId, shard, 0L, 1_000);
  }

  private static long computeTraceHash(long seed) {
    var simulation = new Simulation(seed);
    simulation.getNetwork().setConditions(NetworkConditions.UNRELIABLE);
    List<SimulatedNode> nodes = List.of(simulation.addNode(2), simulation.addNode(2));
    nodes.forEach(node -> startNode(simulation, node, node.getIndex() + 1));
    for (int shard = 0; shard < 200; shard++) {
      nodes
          .get(shard % 2)
          .getProcess()
          .getMessenger(shard / 2)
          .call(LOOP_INDEX, 2 - shard % 2, shard, 0L, 50);
      simulation.runFor(1);
    }
    return simulation.getTraceHash();
  }

  private static void startNode(Simulation simulation, SimulatedNode node, int nodeId) {
    SimulatedProcess process = node.start();
    process.getNetwork().setIdentity(42, nodeId);
    simulation
        .getNodes()
        .forEach(
            peer -> process.getNetwork().setPeerAddress(peer.getIndex() + 1, peer.getAddress()));
    for (EventLoop loop : process.getEventLoops()) {
      loop.getMessenger().serve(LOOP_INDEX, (_, _) -> Promise.of((long) loop.getIndex()));
    }
  }
}
