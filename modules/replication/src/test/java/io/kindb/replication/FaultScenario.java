package io.kindb.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.runtime.NetworkConditions;
import io.kindb.simulator.runtime.SimulatedNetwork;
import io.kindb.simulator.runtime.SimulatedProcess;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One seed's run: writes, reads and moves under random faults, then a fault-free period in which
 * every group must reach its target and every replica must converge.
 */
final class FaultScenario {
  private record Target(List<Integer> voters, int leaderNodeId) {}

  private static final int MIN_NODE_COUNT = 6;

  private static final int GROUP_COUNT = 6;
  private static final int FAULT_STEP_COUNT = 3_000;

  private final TestCluster cluster;
  private final DiskFaults diskFaults;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final List<Target> initialTargets = new ArrayList<>();
  private final List<Target> targets = new ArrayList<>();
  private boolean retainsLearners;

  FaultScenario(long seed, int clusterVersion, DiskFaults diskFaults) {
    this.diskFaults = diskFaults;
    int nodeCount = Math.max(MIN_NODE_COUNT, 5 + diskFaults.nodeIds.size());
    cluster = new TestCluster(seed, nodeCount, TestCluster.SMALL, clusterVersion);
    simulation = cluster.simulation;
    simulation.setPacingForced(seed % 3 == 0);
    random = simulation.getRandom();
    for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
      cluster.getHistory(groupId);
      initialTargets.add(drawTarget());
    }
    targets.addAll(initialTargets);
  }

  /** Activates the latest cluster version at a random time. */
  FaultScenario scheduleUpgrade() {
    simulation.schedule(
        random.nextInt(12_000), () -> cluster.nodes.forEach(TestNode::activateLatestVersion));
    return this;
  }

  /** Keeps each removed voter as a learner until the faults end. */
  FaultScenario retainLearners() {
    retainsLearners = true;
    return this;
  }

  /** Returns the hash of the simulation's trace. */
  long run() {
    int faultInterval = random.nextInt(10, 150);
    int moveInterval = random.nextInt(10, 200);
    diskFaults.scheduleFaults(cluster);
    for (int step = 0; step < FAULT_STEP_COUNT; step++) {
      runClient(drawNode(), random.nextInt(GROUP_COUNT));
      runController(drawNode(), random.nextInt(GROUP_COUNT));
      if (random.nextInt(moveInterval) == 0) {
        targets.set(random.nextInt(GROUP_COUNT), drawTarget());
      }
      if (random.nextInt(faultInterval) == 0) {
        injectFault(drawNode());
      }
      simulation.runFor(random.nextInt(3) == 0 ? random.nextInt(30) : 0);
    }
    retainsLearners = false;
    endFaults();
    awaitTargets();
    cluster.writeToAllGroups();
    cluster.awaitConvergence();
    assertThat(cluster.nodes)
        .allMatch(node -> node.invalidStore == null || diskFaults.nodeIds.contains(node.nodeId));
    return simulation.getTraceHash();
  }

  /** Uses every node that believes that it leads, because deposed leaders are the ones to test. */
  private void runClient(TestNode reader, int groupId) {
    for (TestNode node : cluster.nodes) {
      if (node.isLeading(groupId)) {
        TestStateMachine leader = node.getStateMachine(groupId);
        leader.read();
        checkFollowerConfirmations(leader, groupId);
        if (!node.equals(reader)) {
          leader.write(
              cluster.createCommand(random.nextInt(200) == 0 ? 5_000 : random.nextInt(40)));
        }
      }
    }
  }

  private void checkFollowerConfirmations(TestStateMachine leader, int groupId) {
    for (TestNode node : cluster.nodes) {
      TestStateMachine follower = node.isActive() ? node.getStateMachine(groupId) : null;
      if (follower != null && leader.isConfirmedBy(node.nodeId, follower)) {
        assertThat(leader.getCommandCount())
            .as("read of groupId=%d that nodeId=%d confirms", groupId, node.nodeId)
            .isGreaterThanOrEqualTo(cluster.getHistory(groupId).getAcknowledgedCount());
      }
    }
  }

  private void runController(TestNode node, int groupId) {
    if (!node.isActive()) {
      return;
    }
    ReplicaHost host = node.getHost(groupId);
    Target initial = initialTargets.get(groupId);
    Target target = targets.get(groupId);
    host.bootstrapGroup(groupId, initial.voters, initial.leaderNodeId);
    List<Integer> learners =
        cluster.nodes.stream()
            .map(other -> other.nodeId)
            .filter(id -> retainsLearners && !target.voters.contains(id))
            .toList();
    host.reconfigureGroup(groupId, 0, target.voters, learners, target.leaderNodeId);
    if (!target.voters.contains(node.nodeId) && random.nextInt(10) == 0) {
      host.verifyMembership(groupId, target.voters);
    }
    if (random.nextInt(10) == 0) {
      // An override is safe if it waives no intact holder, or if no disk is rolled back.
      host.declareLost(
          diskFaults == DiskFaults.NONE
              ? host.getRecoveryStatus().listAwaitedNodeIds()
              : diskFaults.nodeIds);
    }
  }

  private void injectFault(TestNode node) {
    SimulatedNetwork network = simulation.getNetwork();
    switch (random.nextInt(14)) {
      case 0, 1 -> node.machine.crash();
      case 2 -> node.machine.kill();
      case 3 -> {
        node.machine.crash();
        node.machine.setLoopCount(random.nextInt(1, 4));
        startStoppedNodes();
      }
      case 4 -> pauseBriefly(node);
      case 5 -> network.block(node.machine, drawNode().machine);
      case 6 -> network.partition(List.of(node.machine, drawNode().machine));
      case 7 ->
          network.setConditions(
              random.nextBoolean() ? NetworkConditions.RELIABLE : NetworkConditions.UNRELIABLE);
      case 8 -> node.machine.setMaxBlockingLatencyMicros(random.nextBoolean() ? 1_000 : 60_000);
      case 9 -> {
        if (random.nextInt(4) == 0) {
          cluster.nodes.forEach(other -> other.machine.crash());
        }
        startStoppedNodes();
      }
      case 10, 11 -> startStoppedNodes();
      default -> network.heal();
    }
  }

  private void pauseBriefly(TestNode node) {
    if (node.isActive()) {
      SimulatedProcess process = node.machine.getProcess();
      node.machine.pause();
      simulation.schedule(
          random.nextInt(2_000),
          () -> {
            if (process.isRunning()) {
              node.machine.resume();
            }
          });
    }
  }

  private void startStoppedNodes() {
    cluster.nodes.stream()
        .filter(node -> !node.machine.isRunning() && node.invalidStore == null)
        .forEach(TestNode::start);
  }

  private void endFaults() {
    simulation.getNetwork().heal();
    simulation.getNetwork().setConditions(NetworkConditions.RELIABLE);
    cluster.nodes.forEach(node -> node.machine.setMaxBlockingLatencyMicros(1_000));
    startStoppedNodes();
    simulation.runFor(2_000);
  }

  private void awaitTargets() {
    for (int round = 0; round < 300; round++) {
      targets.replaceAll(target -> hasInvalidVoter(target) ? drawTarget() : target);
      for (int groupId = 0; groupId < GROUP_COUNT; groupId++) {
        for (TestNode node : cluster.nodes) {
          runController(node, groupId);
        }
      }
      simulation.runFor(100);
      if (cluster.getGroupIds().stream().allMatch(this::hasReachedTarget)) {
        return;
      }
    }
    throw new AssertionError("targets=" + targets + " not reached:\n" + cluster.describeReplicas());
  }

  private boolean hasInvalidVoter(Target target) {
    return target.voters.stream().anyMatch(id -> cluster.getNode(id).invalidStore != null);
  }

  private boolean hasReachedTarget(int groupId) {
    Target target = targets.get(groupId);
    TestNode leader = cluster.getNode(target.leaderNodeId);
    return leader.isLeading(groupId)
        && leader.getStatus(groupId).configuration().voters().equals(target.voters)
        && cluster.nodes.stream()
            .allMatch(
                node ->
                    target.voters.contains(node.nodeId)
                        == (node.isActive() && node.getStatus(groupId) != null));
  }

  private Target drawTarget() {
    var nodeIds = new ArrayList<>(IntStream.rangeClosed(1, cluster.nodes.size()).boxed().toList());
    Collections.shuffle(nodeIds, random);
    int minVoterCount =
        Math.max(diskFaults.minVoterCount, diskFaults.nodeIds.contains(nodeIds.getFirst()) ? 2 : 1);
    int voterCount =
        random.nextInt(3) == 0 ? random.nextInt(minVoterCount, 6) : Math.max(3, minVoterCount);
    return new Target(nodeIds.stream().limit(voterCount).sorted().toList(), nodeIds.getFirst());
  }

  private TestNode drawNode() {
    return cluster.nodes.get(random.nextInt(cluster.nodes.size()));
  }
}
