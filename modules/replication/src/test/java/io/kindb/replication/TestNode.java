package io.kindb.replication;

import io.kindb.replication.node.ReplicationNode;
import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.Disk;
import io.kindb.runtime.EventLoop;
import io.kindb.simulator.runtime.SimulatedNode;
import io.kindb.simulator.runtime.SimulatedProcess;
import io.kindb.storage.StorageReader;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/** A simulated machine with a fixed node id that runs replication and nothing else. */
final class TestNode {
  final int nodeId;
  final SimulatedNode machine;

  /** Set when the store is found to be invalid, at start-up or later. */
  InvalidStoreException invalidStore;

  /** The number of state machines that were created from a snapshot. */
  int installedSnapshotCount;

  /** The active version at the next start. */
  int clusterVersion;

  private final TestCluster cluster;
  private final Map<Integer, TestStateMachine> stateMachines = new HashMap<>();
  private ReplicationNode replication;
  private boolean isRecovered;

  TestNode(TestCluster cluster, int nodeId, SimulatedNode machine) {
    this.cluster = cluster;
    this.nodeId = nodeId;
    this.machine = machine;
  }

  void start() {
    SimulatedProcess process = machine.start();
    process.getClusterVersion().observeCommittedVersion(clusterVersion);
    process.getNetwork().setIdentity(1, nodeId);
    cluster.nodes.forEach(
        peer -> process.getNetwork().setPeerAddress(peer.nodeId, peer.machine.getAddress()));
    stateMachines.clear();
    isRecovered = false;
    try {
      replication =
          ReplicationNode.open(
              process,
              process.getStorage(),
              cluster.options,
              this::createStateMachine,
              cause -> invalidStore = cause);
    } catch (InvalidStoreException cause) {
      invalidStore = cause;
      machine.kill();
      return;
    }
    var pendingLoops = new AtomicInteger(process.getEventLoops().size());
    for (EventLoop loop : process.getEventLoops()) {
      loop.execute(() -> isRecovered = pendingLoops.decrementAndGet() == 0);
    }
  }

  void activateLatestVersion() {
    clusterVersion = ClusterVersion.LATEST;
    if (machine.isRunning()) {
      machine.getProcess().getClusterVersion().observeVersion(clusterVersion, "the test");
    }
  }

  /** Returns whether a test may call the node's hosts and state machines now. */
  boolean isActive() {
    return machine.isRunning() && !machine.getProcess().isPaused() && isRecovered;
  }

  ReplicaHost getHost(int groupId) {
    return replication.getHost(machine.getProcess().getEventLoop(groupId));
  }

  /** Returns null if the node has no replica of the group. */
  GroupStatus getStatus(int groupId) {
    return getHost(groupId).getStatus(groupId);
  }

  TestStateMachine getStateMachine(int groupId) {
    return stateMachines.get(groupId);
  }

  boolean isLeading(int groupId) {
    return isActive() && stateMachines.containsKey(groupId) && getStateMachine(groupId).isLeading();
  }

  DiskReport getDiskReport() {
    return replication.getDiskReport();
  }

  long measureWalBytes() {
    Disk disk = machine.getDisk();
    return disk.listFiles("wal").stream().mapToLong(name -> disk.readFile(name).length).sum();
  }

  StorageReader getStorage(int groupId) {
    SimulatedProcess process = machine.getProcess();
    return process.getStorage().getSession(process.getEventLoop(groupId));
  }

  private StateMachine createStateMachine(Replica replica, byte[] state) {
    int groupId = replica.getGroupId();
    GroupHistory history = cluster.getHistory(groupId);
    installedSnapshotCount += isRecovered && state != null ? 1 : 0;
    var stateMachine =
        new TestStateMachine(
            replica, state, history, () -> history.checkLeader(getStatus(groupId).term(), nodeId));
    stateMachines.put(groupId, stateMachine);
    return stateMachine;
  }
}
