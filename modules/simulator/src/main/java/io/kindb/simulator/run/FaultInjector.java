package io.kindb.simulator.run;

import io.kindb.control.AdminRequest;
import io.kindb.control.AdminResponse;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.runtime.ClusterVersion;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.runtime.NetworkConditions;
import io.kindb.simulator.runtime.SimulatedNetwork;
import io.kindb.simulator.runtime.SimulatedNode;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Injects overlapping faults at random times. Any number of nodes may be down at once, but only a
 * minority of replicas loses writes.
 */
final class FaultInjector {
  private static final int MAX_NODE_COUNT = 6;
  private static final int MAX_FAULT_MILLIS = 3_000;

  /** Outlasts the retention of outcomes and the gateways' timeouts. */
  private static final int MAX_LONG_FAULT_MILLIS = 20_000;

  /** The network between faults. The duplicates of the second one outlive the outcomes (I5). */
  private static final List<NetworkConditions> BASE_CONDITIONS =
      List.of(
          NetworkConditions.RELIABLE,
          new NetworkConditions(100, 1_000, 0, 0.02, 0, 50_000_000),
          new NetworkConditions(
              100, 2_000, 0.002, 0.01, 0.01, NetworkConditions.MAX_REORDER_MICROS),
          new NetworkConditions(500, 8_000, 0, 0, 0, 0));

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final RunStatistics statistics;
  private final long fullDiskCapacityBytes;
  private final List<IntConsumer> wakeListeners = new ArrayList<>();
  private final NetworkConditions baseConditions;
  private final int initialNodeCount;
  private final RollingUpgrade upgrade;
  private final DiskFaultInjector diskFaults;
  private final GatewayFaultInjector gatewayFaults;
  private final Set<Integer> longOutageIndexes = new HashSet<>();

  private int decommissionedIndex = -1;
  private boolean stopped;

  FaultInjector(
      SimulatedCluster cluster,
      int replicaCount,
      long fullDiskCapacityBytes,
      RunStatistics statistics) {
    this.fullDiskCapacityBytes = fullDiskCapacityBytes;
    this.cluster = cluster;
    this.statistics = statistics;
    simulation = cluster.getSimulation();
    random = simulation.getRandom();
    baseConditions = BASE_CONDITIONS.get(random.nextInt(BASE_CONDITIONS.size()));
    initialNodeCount = cluster.getNodeCount();
    gatewayFaults = new GatewayFaultInjector(cluster, statistics);
    upgrade = new RollingUpgrade(cluster, statistics);
    diskFaults = new DiskFaultInjector(cluster, replicaCount, statistics);
  }

  /**
   * Every run adds a node and cuts the power of one. Skewed clocks and the other faults are drawn.
   */
  void start() {
    if (random.nextBoolean()) {
      IntStream.range(0, initialNodeCount)
          .forEach(index -> cluster.getMachine(index).jumpClock(random.nextLong(1_000)));
    }
    if (random.nextInt(3) == 0
        || cluster.getMachine(0).getMaxClusterVersion() < ClusterVersion.LATEST) {
      upgrade.start();
    }
    startBaseConditions();
    diskFaults.start();
    gatewayFaults.start();
    if (simulation.getSeed() % 4 == 3) {
      statistics.countEvent("fault: short dead-node timeout");
      cluster.callAdmin(
          new AdminRequest.Configure(null, null, /* deadNodeTimeoutSeconds= */ 5, null, null));
    }
    if (simulation.getSeed() % 7 == 2
        && cluster.getMachine(0).getMaxClusterVersion() >= ClusterVersion.LATEST) {
      statistics.countEvent("read leases");
      cluster.callAdmin(AdminRequest.Configure.setReadLeases(true));
    }
    simulation.schedule(random.nextInt(MAX_FAULT_MILLIS), this::addNode);
    simulation.schedule(random.nextInt(MAX_FAULT_MILLIS), () -> crashNode(drawNode()));
    scheduleFault(random.nextInt(500, 5_000));
  }

  /**
   * Applies only the delays, losses and duplicates that the network has between faults. Some runs
   * also delay cascade steps, so that clients meet pending-delete rows, and most have data that is
   * on the disk only.
   */
  void startBaseConditions() {
    simulation.getNetwork().setConditions(baseConditions);
    int missPercent = new Choices(random).drawNumber(0, 10, 50, 100);
    simulation.getNodes().forEach(machine -> machine.setStorageMissPercent(missPercent));
    int maxStepDelayMillis = new Choices(random).drawNumber(0, 0, 20, 120);
    simulation.setCallDelay(
        request ->
            request instanceof PartitionRequest.Envelope envelope
                    && envelope.request() instanceof PartitionRequest.ApplySteps
                ? random.nextInt(maxStepDelayMillis + 1)
                : 0);
  }

  /** {@code listener} gets the index of a node that wakes with stale leaderships. */
  void addWakeListener(IntConsumer listener) {
    wakeListeners.add(listener);
  }

  /** Injects a fault during the statement that is about to be sent, or during its cascade. */
  void scheduleImminentFault() {
    simulation.schedule(
        random.nextLong(baseConditions.maxDelayMicros() * 15 / 1_000), this::injectFault);
  }

  /**
   * If {@code client} is connected to a gateway, pauses that during the client's next statement.
   */
  void scheduleGatewayPause(Client client) {
    gatewayFaults.scheduleImminentPause(
        client.getNodeIndex(), 2 + baseConditions.maxDelayMicros() * 5 / 1_000);
  }

  /** A late duplicate of a refused decommission can stop its node at any time. */
  boolean mayStop(int nodeIndex) {
    return nodeIndex == decommissionedIndex;
  }

  /** Returns whether every gateway serves, and {@code status} lists no other. */
  boolean areGatewaysSettled(AdminResponse.Status status) {
    return gatewayFaults.areGatewaysSettled(status);
  }

  /** Ends all faults and starts every node. */
  void stop() {
    stopped = true;
    upgrade.stop();
    diskFaults.stop();
    gatewayFaults.stop();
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
            injectFault();
            scheduleFault(maxGapMillis);
          }
        });
  }

  private void injectFault() {
    if (stopped) {
      return;
    }
    int nodeIndex = drawNode();
    SimulatedNode machine = cluster.getMachine(nodeIndex);
    SimulatedNetwork network = simulation.getNetwork();
    switch (random.nextInt(21)) {
      case 0, 1, 2 -> crashNode(nodeIndex);
      case 3, 4 ->
          injectTemporaryFault(
              "fault: kill", () -> cluster.killNode(nodeIndex), () -> restartNode(nodeIndex));
      case 5, 6 -> pauseNode(nodeIndex);
      case 7 ->
          injectTemporaryFault("fault: isolation", () -> network.isolate(machine), network::heal);
      case 8 ->
          injectTemporaryFault(
              "fault: one-way partition",
              () -> network.block(machine, cluster.getMachine(drawNode())),
              network::heal);
      case 9, 10 ->
          injectTemporaryFault(
              "fault: unreliable network",
              () -> network.setConditions(NetworkConditions.UNRELIABLE),
              () -> network.setConditions(stopped ? NetworkConditions.RELIABLE : baseConditions));
      case 11 -> {
        statistics.countEvent("fault: clock jump");
        machine.jumpClock(random.nextLong(-300_000, 300_000));
      }
      case 12 -> addNode();
      case 13 -> decommissionNode(nodeIndex);
      case 14 -> diskFaults.injectDetectableFault(nodeIndex);
      case 15 ->
          injectTemporaryFault(
              "fault: slow disk",
              () -> machine.setMaxBlockingLatencyMicros(50_000),
              () -> machine.setMaxBlockingLatencyMicros(1_000));
      case 16 ->
          injectTemporaryFault(
              "fault: two-node partition",
              () -> network.partition(List.of(machine, cluster.getMachine(drawNode()))),
              network::heal);
      case 17 -> suspendNodes(nodeIndex, random.nextBoolean() ? nodeIndex : drawNode());
      case 18 -> crashTwoNodes(nodeIndex);
      case 20 ->
          injectTemporaryFault(
              RunStatistics.FULL_DISK,
              () -> machine.setDiskCapacityBytes(fullDiskCapacityBytes),
              () -> machine.setDiskCapacityBytes(SimulatedNode.DEFAULT_DISK_CAPACITY_BYTES));
      default -> IntStream.range(0, cluster.getNodeCount()).forEach(this::crashNode);
    }
  }

  private void crashNode(int nodeIndex) {
    injectTemporaryFault(
        RunStatistics.POWER_LOSS, () -> cluster.crashNode(nodeIndex), () -> restartNode(nodeIndex));
  }

  private void pauseNode(int nodeIndex) {
    if (cluster.getMachine(nodeIndex).isRunning()) {
      injectTemporaryFault(
          "fault: pause", cluster.getMachine(nodeIndex)::pause, () -> resumeNode(nodeIndex));
    }
  }

  /**
   * Unlike a paused process, a suspended machine finds no news of elections when it wakes. If it
   * has two nodes, each then still sends its reads to the other's deposed leaders.
   */
  private void suspendNodes(int... nodeIndexes) {
    int[] indexes =
        IntStream.of(nodeIndexes)
            .distinct()
            .filter(index -> cluster.getMachine(index).isRunning())
            .toArray();
    for (int index : indexes) {
      statistics.countEvent("fault: suspension");
      cluster.getMachine(index).pause();
      simulation.getNetwork().isolate(cluster.getMachine(index));
    }
    simulation.schedule(
        random.nextInt(MAX_FAULT_MILLIS),
        () -> {
          for (int index : indexes) {
            resumeNode(index);
            wakeListeners.forEach(listener -> listener.accept(index));
          }
          simulation.getNetwork().heal();
        });
  }

  /**
   * Some partitions lose their majority for so long that the others could forget their outcomes.
   */
  private void crashTwoNodes(int nodeIndex) {
    statistics.countEvent("fault: long outage of two nodes");
    int durationMillis = random.nextInt(MAX_LONG_FAULT_MILLIS / 2, MAX_LONG_FAULT_MILLIS);
    for (int index : List.of(nodeIndex, (nodeIndex + 1) % cluster.getNodeCount())) {
      cluster.crashNode(index);
      longOutageIndexes.add(index);
      simulation.schedule(
          durationMillis,
          () -> {
            longOutageIndexes.remove(index);
            cluster.startNode(index);
          });
    }
  }

  private void restartNode(int nodeIndex) {
    if (!longOutageIndexes.contains(nodeIndex)) {
      cluster.startNode(nodeIndex);
    }
  }

  private void resumeNode(int nodeIndex) {
    if (cluster.getMachine(nodeIndex).isRunning()) {
      cluster.getMachine(nodeIndex).resume();
    }
  }

  private void addNode() {
    if (cluster.getNodeCount() < Math.max(MAX_NODE_COUNT, initialNodeCount + 1)) {
      statistics.countEvent("fault: node added");
      cluster.addNode();
    }
  }

  /** A new node is kept until a move has completed, because every run must have one. */
  private void decommissionNode(int nodeIndex) {
    boolean isNeeded =
        nodeIndex >= initialNodeCount && statistics.getCount(RunStatistics.MOVE) == 0;
    if (decommissionedIndex < 0 && !isNeeded && cluster.isReady(nodeIndex)) {
      decommissionedIndex = nodeIndex;
      statistics.countEvent("fault: decommission");
      cluster.callAdmin(new AdminRequest.Decommission(cluster.getNodeId(nodeIndex)));
    }
  }

  private void injectTemporaryFault(String name, Runnable begin, Runnable end) {
    statistics.countEvent(name);
    begin.run();
    simulation.schedule(drawDurationMillis(), end);
  }

  private int drawDurationMillis() {
    int choice = random.nextInt(24);
    if (choice == 0) {
      return random.nextInt(MAX_LONG_FAULT_MILLIS);
    }
    return random.nextInt(choice < 12 ? MAX_FAULT_MILLIS : MAX_FAULT_MILLIS / 10);
  }

  private int drawNode() {
    return random.nextInt(cluster.getNodeCount());
  }
}
