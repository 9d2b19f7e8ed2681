package io.kindb.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Network;
import io.kindb.simulator.runtime.SimulatedProcess;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Catch-ups are limited in bytes, leave the loops to clients, and still finish. */
final class CatchUpPacingTest {
  private static final int MIB = 1 << 20;

  private final TestCluster cluster =
      TestCluster.createWithGroups(1, 4, 1, ReplicationOptions.DEFAULT);
  private final TestNode leader = cluster.getNode(1);
  private final TestNode follower = cluster.getNode(3);

  @ParameterizedTest
  @CsvSource({
    "0, 1, 1000, 0, 500",
    "1, 1, 1000, 500, 1500",
    "4, 1, 1000, 650, 1500",
    "1, 1, 30000, 2000, 4000",
    "1, 3, 1000, 160, 500"
  })
  void snapshotRateFallsWithTheLoadOfEitherNode(
      int busyNodeId, int loopCount, long diskLatencyMicros, long minMillis, long maxMillis) {
    var cluster = new TestCluster(1, 4, ReplicationOptions.DEFAULT);
    for (int nodeId = 1; nodeId <= 4; nodeId++) {
      TestNode node = cluster.getNode(nodeId);
      node.machine.kill();
      node.machine.setLoopCount(loopCount);
      node.start();
      cluster.simulation.runUntil(node::isActive);
    }
    TestCluster.createGroups(cluster, 1);
    TestNode leader = cluster.getNode(1);
    SimulatedProcess process = leader.machine.getProcess();
    for (int count = 0; count < 16 * 16; count++) {
      byte[] value = cluster.createCommand(MIB / 16);
      process
          .getStorage()
          .getSession(process.getEventLoop(0))
          .put(new byte[] {0, 0, 1, (byte) count}, value);
    }
    leader.machine.setMaxBlockingLatencyMicros(diskLatencyMicros);
    if (busyNodeId != Network.NO_NODE) {
      repeatOnLoop(
          cluster.getNode(busyNodeId), loop -> loop.getScheduler().recordForegroundRequest());
    }
    long startMillis = cluster.simulation.getNowNanos() / 1_000_000;

    leader.getHost(0).reconfigureGroup(0, 1, List.of(1, 2, 4), 1);
    cluster.simulation.runUntil(() -> cluster.getNode(4).installedSnapshotCount == 1);

    assertThat(cluster.simulation.getNowNanos() / 1_000_000 - startMillis)
        .isBetween(minMillis, maxMillis);
  }

  @Test
  void followerAppliesOldEntriesInSmallSteps() {
    writeDuringAnOutage(3_000);
    long[] previousIndex = {follower.getStatus(0).lastLogIndex()};

    cluster.simulation.runUntil(
        () -> {
          long lastIndex = follower.getStatus(0).lastLogIndex();
          assertThat(lastIndex - previousIndex[0]).isLessThanOrEqualTo(256);
          previousIndex[0] = lastIndex;
          return lastIndex > 3_000;
        });

    cluster.awaitConvergence();
    assertThat(follower.installedSnapshotCount).isZero();
  }

  @Test
  void catchUpOfABusyGroupEnds() {
    writeDuringAnOutage(100);
    var batchCount = new AtomicInteger();
    cluster.simulation.setCallDelay(
        _ -> {
          batchCount.incrementAndGet();
          return 20;
        });
    repeatOnLoop(leader, _ -> leader.getStateMachine(0).write(cluster.createCommand(0)));

    cluster.simulation.runFor(2_000);

    assertThat(batchCount.get()).isBetween(1, 3);
    assertThat(follower.getStatus(0).lastLogIndex())
        .isGreaterThan(leader.getStatus(0).lastLogIndex() - 5);
  }

  private void writeDuringAnOutage(int commandCount) {
    follower.machine.kill();
    IntStream.range(0, commandCount).forEach(_ -> cluster.write(0, 0));
    follower.start();
    cluster.simulation.runUntil(follower::isActive);
  }

  private static void repeatOnLoop(TestNode node, Consumer<EventLoop> action) {
    EventLoop loop = node.machine.getProcess().getEventLoop(0);
    loop.schedule(
        1,
        () -> {
          action.accept(loop);
          repeatOnLoop(node, action);
        });
  }
}
