package io.kindb.replication;

import io.kindb.runtime.ClusterVersion;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Simulated nodes with ids from 1, and groups with ids from 0. */
final class TestCluster {
  /** Sizes so small that a short test rolls segments, checkpoints and needs snapshots. */
  static final ReplicationOptions SMALL =
      new ReplicationOptions(2_048, 6_000, 2_000, 12_000, 100, 700, 200, 2);

  final Simulation simulation;
  final ReplicationOptions options;
  final List<TestNode> nodes = new ArrayList<>();
  private final SortedMap<Integer, GroupHistory> histories = new TreeMap<>();
  private long targetVersion;

  TestCluster(long seed, int nodeCount, ReplicationOptions options) {
    this(seed, nodeCount, options, ClusterVersion.LATEST);
  }

  TestCluster(long seed, int nodeCount, ReplicationOptions options, int clusterVersion) {
    simulation = new Simulation(seed);
    this.options = options;
    for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
      int loopCount = simulation.getRandom().nextInt(1, 4);
      nodes.add(new TestNode(this, nodeId, simulation.addNode(loopCount)));
      nodes.getLast().clusterVersion = clusterVersion;
    }
    nodes.forEach(TestNode::start);
    simulation.runUntil(() -> nodes.stream().allMatch(TestNode::isActive));
  }

  /** Returns a cluster in which node 1 leads {@code groupCount} groups on nodes 1, 2 and 3. */
  static TestCluster createWithGroups(
      long seed, int nodeCount, int groupCount, ReplicationOptions options) {
    return createGroups(new TestCluster(seed, nodeCount, options), groupCount);
  }

  static TestCluster createGroups(TestCluster cluster, int groupCount) {
    for (int groupId = 0; groupId < groupCount; groupId++) {
      for (TestNode node : cluster.nodes) {
        node.getHost(groupId).bootstrapGroup(groupId, List.of(1, 2, 3), 1);
      }
    }
    cluster.writeToAllGroups();
    cluster.awaitConvergence();
    return cluster;
  }

  TestNode getNode(int nodeId) {
    return nodes.get(nodeId - 1);
  }

  GroupHistory getHistory(int groupId) {
    return histories.computeIfAbsent(groupId, GroupHistory::new);
  }

  List<Integer> getGroupIds() {
    return List.copyOf(histories.keySet());
  }

  /** Returns the serving leader with the highest term, or null. */
  TestNode findLeader(int groupId) {
    TestNode leader = null;
    for (TestNode node : nodes) {
      if (node.isLeading(groupId)
          && (leader == null
              || node.getStatus(groupId).term() > leader.getStatus(groupId).term())) {
        leader = node;
      }
    }
    return leader;
  }

  TestNode awaitLeader(int groupId) {
    simulation.runUntil(() -> findLeader(groupId) != null, 10_000);
    return findLeader(groupId);
  }

  byte[] createCommand(int sizeBytes) {
    var command = new byte[TestStateMachine.MIN_COMMAND_BYTES + sizeBytes];
    simulation.getRandom().nextBytes(command);
    return command;
  }

  /** Commits one command, retrying after a change of leader. */
  void write(int groupId, int sizeBytes) {
    for (int attempt = 0; attempt < 10; attempt++) {
      TestStateMachine leader = awaitLeader(groupId).getStateMachine(groupId);
      if (simulation.await(leader.write(createCommand(sizeBytes)))) {
        return;
      }
    }
    throw new AssertionError("no leader of groupId=" + groupId + " committed a command");
  }

  void writeToAllGroups() {
    getGroupIds().forEach(groupId -> write(groupId, 0));
  }

  /** Repeats {@link ReplicaHost#reconfigureGroup} on each leader until it succeeds. */
  void moveGroup(int groupId, List<Integer> voters, int preferredLeaderNodeId) {
    targetVersion++;
    for (int attempt = 0; attempt < 10; attempt++) {
      ReplicaHost host = awaitLeader(groupId).getHost(groupId);
      if (simulation.await(
          host.reconfigureGroup(groupId, targetVersion, voters, preferredLeaderNodeId))) {
        return;
      }
    }
    throw new AssertionError("groupId=" + groupId + " did not reach voters=" + voters);
  }

  /** Waits until active members have applied everything and other active nodes have no replica. */
  void awaitConvergence() {
    for (int attempt = 0; attempt < 300; attempt++) {
      simulation.runFor(100);
      if (getGroupIds().stream().allMatch(this::hasConverged)) {
        simulation.runFor(100);
        getGroupIds().forEach(this::checkStorage);
        return;
      }
    }
    throw new AssertionError("no convergence:\n" + describeReplicas());
  }

  String describeReplicas() {
    var text = new StringBuilder();
    for (int groupId : getGroupIds()) {
      for (TestNode node : nodes) {
        if (node.isActive() && node.getStatus(groupId) != null) {
          text.append("nodeId=%d %s%n".formatted(node.nodeId, node.getStatus(groupId)));
        }
      }
    }
    return text.toString();
  }

  private boolean hasConverged(int groupId) {
    TestNode leader = findLeader(groupId);
    if (leader == null) {
      return false;
    }
    GroupStatus expected = leader.getStatus(groupId);
    for (TestNode node : listValidNodes()) {
      GroupStatus status = node.getStatus(groupId);
      boolean isCurrent =
          status != null
              && status.appliedIndex() == expected.lastLogIndex()
              && status.leaderNodeId() == leader.nodeId;
      if (expected.configuration().isMember(node.nodeId) ? !isCurrent : status != null) {
        return false;
      }
    }
    return true;
  }

  private void checkStorage(int groupId) {
    GroupHistory history = getHistory(groupId);
    for (TestNode node : listValidNodes()) {
      int commandCount = node.getStatus(groupId) == null ? 0 : history.getCommandCount();
      history.checkStorage(node.getStorage(groupId), commandCount);
    }
  }

  private List<TestNode> listValidNodes() {
    return nodes.stream().filter(node -> node.isActive() && node.invalidStore == null).toList();
  }
}
