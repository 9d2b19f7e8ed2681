package io.kindb.simulator.run;

import io.kindb.control.AdminRequest;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.runtime.NetworkConditions;
import io.kindb.simulator.runtime.SimulatedNetwork;
import io.kindb.simulator.runtime.SimulatedNode;
import io.kindb.simulator.runtime.Simulation;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Injects overlapping faults at random times. Any number of nodes may be down at once, but at most
 * one disk is lost or rolled back in a run, because the promises cover only a minority of replicas.
 */
final class FaultInjector {
  private static final int MAX_NODE_COUNT = 6;
  private static final int MAX_FAULT_MILLIS = 3_000;

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final RunStatistics statistics;
  private boolean diskFaultInjected;
  private boolean nodeDecommissioned;
  private boolean stopped;

  FaultInjector(SimulatedCluster cluster, RunStatistics statistics) {
    this.cluster = cluster;
    this.statistics = statistics;
    simulation = cluster.getSimulation();
    random = simulation.getRandom();
  }

  /** Every run adds a node and cuts the power of one; the other faults are drawn. */
  void start() {
    simulation.schedule(random.nextInt(MAX_FAULT_MILLIS), this::addNode);
    simulation.schedule(random.nextInt(MAX_FAULT_MILLIS), () -> crashNode(drawNode()));
    scheduleFault(random.nextInt(500, 5_000));
  }

  /** Ends all faults and starts every node. */
  void stop() {
    stopped = true;
    simulation.getNetwork().heal();
    simulation.getNetwork().setConditions(NetworkConditions.RELIABLE);
    for (int nodeIndex = 0; nodeIndex < cluster.getNodeCount(); nodeIndex++) {
      cluster.startNode(nodeIndex);
      resumeNode(nodeIndex);
    }
  }

  private void scheduleFault(int maxGapMillis) {
    simulation.schedule(
        random.nextInt(maxGapMillis),
        () -> {
          if (!stopped) {
            injectFault(drawNode());
            scheduleFault(maxGapMillis);
          }
        });
  }

  private void injectFault(int nodeIndex) {
    SimulatedNode machine = cluster.getMachine(nodeIndex);
    SimulatedNetwork network = simulation.getNetwork();
    switch (random.nextInt(16)) {
      case 0, 1, 2 -> crashNode(nodeIndex);
      case 3, 4 ->
          injectTemporaryFault(
              "kill", () -> cluster.killNode(nodeIndex), () -> cluster.startNode(nodeIndex));
      case 5, 6 -> pauseNode(nodeIndex);
      case 7 -> injectTemporaryFault("isolation", () -> network.isolate(machine), network::heal);
      case 8 ->
          injectTemporaryFault(
              "one-way partition",
              () -> network.block(machine, cluster.getMachine(drawNode())),
              network::heal);
      case 9, 10 ->
          injectTemporaryFault(
              "unreliable network",
              () -> network.setConditions(NetworkConditions.UNRELIABLE),
              () -> network.setConditions(NetworkConditions.RELIABLE));
      case 11 -> {
        statistics.countEvent("clock jump");
        machine.jumpClock(random.nextLong(-300_000, 300_000));
      }
      case 12 -> addNode();
      case 13 -> decommissionNode(nodeIndex);
      case 14 -> injectDiskFault(nodeIndex);
      default -> IntStream.range(0, cluster.getNodeCount()).forEach(this::crashNode);
    }
  }

  private void crashNode(int nodeIndex) {
    injectTemporaryFault(
        RunStatistics.POWER_LOSS,
        () -> cluster.crashNode(nodeIndex),
        () -> cluster.startNode(nodeIndex));
  }

  private void pauseNode(int nodeIndex) {
    if (cluster.getMachine(nodeIndex).isRunning()) {
      injectTemporaryFault(
          "pause", cluster.getMachine(nodeIndex)::pause, () -> resumeNode(nodeIndex));
    }
  }

  private void resumeNode(int nodeIndex) {
    if (cluster.getMachine(nodeIndex).isRunning()) {
      cluster.getMachine(nodeIndex).resume();
    }
  }

  private void addNode() {
    if (cluster.getNodeCount() < MAX_NODE_COUNT) {
      statistics.countEvent(RunStatistics.NODE_ADDED);
      cluster.addNode();
    }
  }

  private void decommissionNode(int nodeIndex) {
    if (!nodeDecommissioned && cluster.isReady(nodeIndex)) {
      nodeDecommissioned = true;
      statistics.countEvent("decommission");
      cluster.callAdmin(new AdminRequest.Decommission(cluster.getNodeId(nodeIndex)));
    }
  }

  /** Wipes a disk now, or later restores the copy that is taken now. */
  private void injectDiskFault(int nodeIndex) {
    if (diskFaultInjected || !cluster.isReady(nodeIndex)) {
      return;
    }
    diskFaultInjected = true;
    SimulatedNode machine = cluster.getMachine(nodeIndex);
    SimulatedNode.DiskImage image = machine.copyDisk();
    boolean wipe = random.nextBoolean();
    statistics.countEvent(wipe ? "empty disk" : "old disk");
    simulation.schedule(
        random.nextInt(MAX_FAULT_MILLIS),
        () -> {
          if (!stopped && !cluster.isRemoved(nodeIndex)) {
            cluster.crashNode(nodeIndex);
            if (wipe) {
              machine.wipeDisk();
            } else {
              machine.restoreDisk(image);
            }
            cluster.startNode(nodeIndex);
          }
        });
  }

  private void injectTemporaryFault(String name, Runnable begin, Runnable end) {
    statistics.countEvent(name);
    begin.run();
    simulation.schedule(
        random.nextInt(random.nextBoolean() ? MAX_FAULT_MILLIS : MAX_FAULT_MILLIS / 10), end);
  }

  private int drawNode() {
    return random.nextInt(cluster.getNodeCount());
  }
}
