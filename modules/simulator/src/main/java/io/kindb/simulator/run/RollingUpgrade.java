package io.kindb.simulator.run;

import io.kindb.runtime.ClusterVersion;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.runtime.SimulatedNode;
import java.util.stream.IntStream;

/**
 * Replaces the release on one machine after another with one that also supports the next cluster
 * version. That version has the current layouts, but a node that does not support it fails the seed
 * if it meets any data in it.
 */
final class RollingUpgrade {
  private static final int NEXT_VERSION = ClusterVersion.LATEST + 1;
  private static final int MAX_INTERVAL_MILLIS = 2_000;

  private final SimulatedCluster cluster;
  private final RunStatistics statistics;
  private boolean stopped;

  RollingUpgrade(SimulatedCluster cluster, RunStatistics statistics) {
    this.cluster = cluster;
    this.statistics = statistics;
  }

  /** Machines that are added from now on have the new release. */
  void start() {
    cluster.setMaxClusterVersionOfNewNodes(NEXT_VERSION);
    scheduleUpgrade(0);
  }

  /** Ends the restarts, and counts the run if the cluster has activated the next version. */
  void stop() {
    stopped = true;
    if (IntStream.range(0, cluster.getNodeCount())
        .filter(cluster::isReady)
        .mapToObj(index -> cluster.getMachine(index).getProcess().getClusterVersion())
        .anyMatch(version -> version.getActive() == NEXT_VERSION)) {
      statistics.countEvent("upgrade: next cluster version active");
    }
  }

  private void scheduleUpgrade(int nodeIndex) {
    if (nodeIndex < cluster.getNodeCount()
        && cluster.getMachine(nodeIndex).getMaxClusterVersion() < NEXT_VERSION) {
      cluster
          .getSimulation()
          .schedule(
              cluster.getSimulation().getRandom().nextInt(MAX_INTERVAL_MILLIS),
              () -> upgradeNode(nodeIndex));
    }
  }

  private void upgradeNode(int nodeIndex) {
    statistics.countEvent("upgrade: node");
    SimulatedNode machine = cluster.getMachine(nodeIndex);
    machine.setMaxClusterVersion(NEXT_VERSION);
    if (machine.isRunning() && !stopped) {
      cluster.killNode(nodeIndex);
      cluster.startNode(nodeIndex);
    }
    scheduleUpgrade(nodeIndex + 1);
  }
}
