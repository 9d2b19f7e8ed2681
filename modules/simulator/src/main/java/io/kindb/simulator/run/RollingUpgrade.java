package io.kindb.simulator.run;

import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.runtime.SimulatedNode;
import java.util.stream.IntStream;

/**
 * Replaces the release on one machine after another with one that also supports the next cluster
 * version. A node that does not support it fails the seed if it meets any data in it.
 */
final class RollingUpgrade {

  private static final int MAX_INTERVAL_MILLIS = 2_000;

  private final SimulatedCluster cluster;
  private final RunStatistics statistics;
  private final int nextVersion;
  private boolean stopped;

  RollingUpgrade(SimulatedCluster cluster, RunStatistics statistics) {
    this.cluster = cluster;
    this.statistics = statistics;
    nextVersion = cluster.getMachine(0).getMaxClusterVersion() + 1;
  }

  /** Machines that are added from now on have the new release. */
  void start() {
    cluster.setMaxClusterVersionOfNewNodes(nextVersion);
    scheduleUpgrade(0);
  }

  /** Ends the restarts, and counts the run if the cluster has activated the next version. */
  void stop() {
    stopped = true;
    if (IntStream.range(0, cluster.getNodeCount())
        .filter(cluster::isReady)
        .mapToObj(index -> cluster.getMachine(index).getProcess().getClusterVersion())
        .anyMatch(version -> version.getActive() == nextVersion)) {
      statistics.countEvent("upgrade: next cluster version active");
    }
  }

  private void scheduleUpgrade(int nodeIndex) {
    if (nodeIndex < cluster.getNodeCount()
        && cluster.getMachine(nodeIndex).getMaxClusterVersion() < nextVersion) {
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
    machine.setMaxClusterVersion(nextVersion);
    if (machine.isRunning() && !stopped) {
      cluster.killNode(nodeIndex);
      cluster.startNode(nodeIndex);
    }
    scheduleUpgrade(nodeIndex + 1);
  }
}
