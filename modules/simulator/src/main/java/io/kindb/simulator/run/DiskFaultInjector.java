package io.kindb.simulator.run;

import io.kindb.control.AdminRequest;
import io.kindb.control.AdminResponse;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.runtime.SimulatedNetwork;
import io.kindb.simulator.runtime.SimulatedNode;
import io.kindb.simulator.runtime.SimulatedNode.DiskImage;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Makes a minority of the replicas lose writes. A run has either one fault that the nodes can
 * detect, or repeated rollbacks that nothing reveals, from which only the restart rule protects.
 */
final class DiskFaultInjector {
  private static final int MAX_DELAY_MILLIS = 3_000;
  private static final long STATUS_INTERVAL_MILLIS = 2_000;

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final RunStatistics statistics;
  private final int minorityCount;

  /** The earlier disks of the machines that are rolled back silently. */
  private final SortedMap<Integer, List<DiskImage>> imagesByNodeIndex = new TreeMap<>();

  private boolean hasFault;
  private boolean isStopped;

  DiskFaultInjector(SimulatedCluster cluster, int replicaCount, RunStatistics statistics) {
    this.cluster = cluster;
    this.statistics = statistics;
    simulation = cluster.getSimulation();
    random = simulation.getRandom();
    minorityCount = replicaCount / 2;
  }

  void start() {
    if (random.nextInt(3) < minorityCount) {
      hasFault = true;

      simulation.ignorePeerMarks();
      drawIntactMinority().forEach(index -> imagesByNodeIndex.put(index, new ArrayList<>()));
      scheduleStep(this::saveDisks);
    }
  }

  void stop() {
    isStopped = true;
  }

  /** Wipes a disk later, or restores the files that it has now. */
  void injectDetectableFault(int nodeIndex) {
    if (hasFault || !cluster.isReady(nodeIndex)) {
      return;
    }
    hasFault = true;
    int nodeId = cluster.getNodeId(nodeIndex);
    SimulatedNode machine = cluster.getMachine(nodeIndex);
    DiskImage image = machine.copyDisk();
    boolean isWiped = random.nextBoolean();
    statistics.countEvent(isWiped ? "fault: empty disk" : "fault: old disk");
    scheduleStep(
        () -> {
          replaceDisk(nodeIndex, isWiped ? machine::wipeDisk : () -> machine.restoreDisk(image));
          overrideWhenBlocked(nodeId);
        });
  }

  /** Acts as the operator, who runs {@code kindb recover} when the status asks for it. */
  private void overrideWhenBlocked(int lostNodeId) {
    simulation.schedule(STATUS_INTERVAL_MILLIS, () -> overrideWhenBlocked(lostNodeId));
    cluster
        .callAdmin(new AdminRequest.GetStatus())
        .onValue(
            response -> {
              if (response instanceof AdminResponse.Status status
                  && status.listAwaitedNodeIds().contains(lostNodeId)) {
                statistics.countEvent("path: recovery overridden");
                cluster.callAdmin(
                    new AdminRequest.Recover(List.of(lostNodeId), /* isForwarded= */ false));
              }
            });
  }

  /** The isolated nodes miss the writes that the rollback will lose. */
  private void saveDisks() {
    imagesByNodeIndex.forEach(
        (index, images) -> {
          if (cluster.isReady(index)) {
            images.add(cluster.getMachine(index).copyDisk());
          }
        });
    isolateIntactMinority();
    scheduleStep(this::rollBackDisks);
  }

  /** The isolated nodes may be the only holders of the lost writes. */
  private void rollBackDisks() {
    imagesByNodeIndex.forEach(this::rollBackDisk);
    isolateIntactMinority();
    scheduleStep(
        () -> {
          simulation.getNetwork().heal();
          simulation.schedule(MAX_DELAY_MILLIS, () -> scheduleStep(this::saveDisks));
        });
  }

  /** A later rollback may return to the disk that this one abandons. */
  private void rollBackDisk(int nodeIndex, List<DiskImage> images) {
    if (images.isEmpty()) {
      return;
    }
    statistics.countEvent("fault: silent rollback with %d voters".formatted(2 * minorityCount + 1));
    SimulatedNode machine = cluster.getMachine(nodeIndex);
    DiskImage image =
        random.nextBoolean() ? images.getLast() : images.get(random.nextInt(images.size()));
    images.add(machine.copyDisk());
    replaceDisk(nodeIndex, () -> machine.rollBackDisk(image));
  }

  private void replaceDisk(int nodeIndex, Runnable replacement) {
    if (random.nextBoolean()) {
      cluster.crashNode(nodeIndex);
    } else {
      cluster.killNode(nodeIndex);
    }
    replacement.run();
    cluster.startNode(nodeIndex);
  }

  private void isolateIntactMinority() {
    SimulatedNetwork network = simulation.getNetwork();
    network.heal();
    drawIntactMinority().forEach(index -> network.isolate(cluster.getMachine(index)));
  }

  private List<Integer> drawIntactMinority() {
    var indexes = new ArrayList<>(IntStream.range(0, cluster.getNodeCount()).boxed().toList());
    indexes.removeAll(imagesByNodeIndex.keySet());
    Collections.shuffle(indexes, random);
    return indexes.subList(0, minorityCount);
  }

  private void scheduleStep(Runnable step) {
    simulation.schedule(
        random.nextInt(MAX_DELAY_MILLIS),
        () -> {
          if (!isStopped) {
            step.run();
          }
        });
  }
}
