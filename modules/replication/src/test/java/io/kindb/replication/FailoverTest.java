package io.kindb.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.runtime.SimulatedNetwork;
import io.kindb.simulator.runtime.SimulatedNode;
import io.kindb.simulator.runtime.SimulatedProcess;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** How fast groups recover from a failed node, and that they hold no election otherwise. */
final class FailoverTest {
  private static final int GROUP_COUNT = 64;

  private final TestCluster cluster =
      TestCluster.createWithGroups(1, 3, GROUP_COUNT, ReplicationOptions.DEFAULT);
  private final Simulation simulation = cluster.simulation;
  private final SimulatedNetwork network = simulation.getNetwork();
  private final TestNode first = cluster.getNode(1);
  private final TestNode second = cluster.getNode(2);
  private final TestNode third = cluster.getNode(3);

  @Test
  void electsThePreferredLeaderInTheFirstElection() {
    assertLeadershipUnchanged();
  }

  @Test
  void sendsOnlyHeartbeatsWhileIdle() {
    simulation.runFor(1_000);
    long frameCount = network.getFrameCount();
    simulation.runFor(10_000);
    long directedPairCount = 6;
    assertThat(network.getFrameCount() - frameCount).isEqualTo(directedPairCount * 100);
  }

  @Test
  void failsOverWithoutATimeoutAfterAKill() {
    assertFailover(SimulatedNode::kill, 50);
  }

  @Test
  void failsOverFromAPausedLeader() {
    assertFailover(SimulatedNode::pause, 900);
  }

  @Test
  void failsOverFromALeaderWithAStalledLoopAndReadmitsIt() {
    SimulatedProcess process = first.machine.getProcess();
    int lastLoopIndex = process.getEventLoops().size() - 1;
    assertThat(lastLoopIndex).isPositive();
    assertFailover(_ -> process.setLoopStalled(lastLoopIndex, true), 1_700);
    process.setLoopStalled(lastLoopIndex, false);
    simulation.runFor(1_000);
    cluster.writeToAllGroups();
    cluster.awaitConvergence();
  }

  @Test
  void followerConfirmsNoLeaderThatItHasLeft() {
    int groupId = cluster.getGroupIds().getFirst();
    cluster.write(groupId, TestStateMachine.MIN_COMMAND_BYTES);
    simulation.runFor(100);
    TestStateMachine oldLeader = first.getStateMachine(groupId);
    assertThat(oldLeader.isConfirmedBy(2, second.getStateMachine(groupId))).isTrue();
    assertThat(oldLeader.isConfirmedBy(4, second.getStateMachine(groupId))).isFalse();
    assertFailover(SimulatedNode::pause, 1_700);
    assertThat(oldLeader.isLeading()).isTrue();
    assertThat(oldLeader.isConfirmedBy(2, second.getStateMachine(groupId))).isFalse();
    assertThat(oldLeader.isConfirmedBy(3, third.getStateMachine(groupId))).isFalse();
  }

  @Test
  void failsOverFromAnIsolatedLeader() {
    assertFailover(network::isolate, 900);
  }

  @Test
  void failsOverFromALeaderThatCanSendButNotReceive() {
    assertFailover(
        machine -> {
          network.block(second.machine, machine);
          network.block(third.machine, machine);
        },
        900);
  }

  @Test
  void noticesALeaderThatRestartsWithinTheTimeout() {
    first.machine.crash();
    first.start();
    simulation.runUntil(
        () -> cluster.getGroupIds().stream().allMatch(id -> cluster.findLeader(id) != null), 600);
    cluster.writeToAllGroups();
    cluster.awaitConvergence();
  }

  @Test
  void keepsItsLeadersThroughShortLeaderPausesAndLongFollowerPauses() {
    pauseFor(first, 500);
    pauseFor(second, 3_000);
    pauseFor(third, 3_000);
    assertLeadershipUnchanged();
  }

  @Test
  void isNotDisruptedByAFollowerThatCannotHearTheLeader() {
    network.block(first.machine, third.machine);
    simulation.runFor(2_000);
    assertLeadershipUnchanged();
    simulation.runFor(8_000);
    cluster.writeToAllGroups();
    network.heal();
    cluster.awaitConvergence();
    assertThat(cluster.getGroupIds())
        .as("one transfer to the voter that reaches both others, and no other election")
        .allMatch(
            groupId ->
                second.isLeading(groupId)
                    && second.getStatus(groupId).term() >>> Replica.RANDOM_TERM_BITS == 1);
  }

  @Test
  void commitsAndReadsPromptlyDespiteOneSlowNode() {
    first.machine.setMaxBlockingLatencyMicros(500_000);
    long startMillis = simulation.getNowMillis();
    cluster.write(0, 0);
    assertThat(simulation.getNowMillis() - startMillis).isLessThan(10);

    second.machine.pause();
    startMillis = simulation.getNowMillis();
    for (int groupId : cluster.getGroupIds()) {
      assertThat(simulation.await(first.getStateMachine(groupId).read())).isTrue();
    }
    // Each loop waits once for the paused follower, and then prefers the other.
    assertThat(simulation.getNowMillis() - startMillis).isLessThan(3 * 32 + 2 * GROUP_COUNT);
  }

  @Test
  void leaderWithAStalledDiskHandsOverAndIsNotChosenAgain() {
    first.machine.setMaxBlockingLatencyMicros(3_600_000_000L);
    cluster.write(0, 0);
    simulation.runUntil(() -> second.isLeading(0) || third.isLeading(0), 4_000);
    simulation.runFor(500);
    TestNode leader = cluster.findLeader(0);
    leader.getHost(0).reconfigureGroup(0, 0, List.of(1, 2, 3), 1);
    assertThat(simulation.tryRunUntil(() -> !leader.isLeading(0), 5_000)).isFalse();
  }

  @Test
  void refusesReadsOnADeposedLeader() {
    first.machine.pause();
    simulation.runUntil(() -> second.isLeading(0) || third.isLeading(0));
    cluster.write(0, 0);
    first.machine.resume();
    assertThat(simulation.await(first.getStateMachine(0).read())).isFalse();
  }

  @Test
  void handsOverAllLeadershipsBeforeAShutdown() {
    var handovers = new ArrayList<Promise<Unit>>();
    for (EventLoop loop : first.machine.getProcess().getEventLoops()) {
      handovers.add(first.getHost(loop.getIndex()).handOverLeaderships(5_000));
    }
    simulation.runUntil(Promise.all(handovers)::isDone, 50);
    assertFailover(SimulatedNode::kill, 10);
  }

  @Test
  void servesFromAnyTwoNodesAfterAllThreeWereKilled() {
    cluster.nodes.forEach(node -> node.machine.kill());
    second.start();
    third.start();
    cluster.writeToAllGroups();
    cluster.awaitConvergence();
    assertThat(cluster.getHistory(0).getCommandCount()).isEqualTo(2);
  }

  private void assertFailover(Consumer<SimulatedNode> fault, long timeoutMillis) {
    fault.accept(first.machine);
    simulation.runUntil(
        () ->
            cluster.getGroupIds().stream()
                .allMatch(id -> second.isLeading(id) || third.isLeading(id)),
        timeoutMillis);
    assertThat(cluster.getGroupIds())
        .as("one election per group, and leaders on both survivors")
        .allMatch(groupId -> second.getStatus(groupId).term() >>> Replica.RANDOM_TERM_BITS == 1)
        .anyMatch(second::isLeading)
        .anyMatch(third::isLeading);
  }

  private void assertLeadershipUnchanged() {
    assertThat(cluster.getGroupIds())
        .allMatch(groupId -> first.isLeading(groupId) && first.getStatus(groupId).term() == 2);
  }

  private void pauseFor(TestNode node, long durationMillis) {
    node.machine.pause();
    simulation.runFor(durationMillis);
    node.machine.resume();
    simulation.runFor(1_000);
  }
}
