package io.kindb.simulator.run;

import io.kindb.partition.leader.cascade.CascadeThresholds;
import io.kindb.partition.protocol.LoopScan;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.ReadBatch;
import io.kindb.partition.protocol.RequestBatch;
import io.kindb.replication.NodePhase;
import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.runtime.NetworkConditions;
import io.kindb.simulator.runtime.SimulatedNetwork;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a seed of {@link Scenario#SNAPSHOTS}. A snapshot can only be wrong while the clocks differ,
 * and every message equalizes two of them. So clocks step forward every few milliseconds, and the
 * larger clusters have one replica, which sends fewer messages.
 */
final class SnapshotRun {
  private static final int MIN_QUERY_COUNT = 20;
  private static final int MAX_QUERY_COUNT = 200;
  private static final int MAX_WRITE_COUNT = 600;
  private static final long CLOCK_STEP_MILLIS = 200;

  /** The other participants vote meanwhile. */
  private static final long HIDDEN_VOTE_DELAY_MILLIS = 3;

  private static final long TIMEOUT_MILLIS = 300_000;

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final Choices choices;
  private final RunStatistics statistics = new RunStatistics();
  private final long[] clockOffsetsMillis;
  private final boolean isReplicated;
  private long maxClockOffsetMillis;

  /** The prepare whose vote is being hidden. */
  private @Nullable Object hiddenRequest;

  private SnapshotRun(long seed, int addedNodeCount) {
    var sizes = new SplittableRandom(seed);
    int nodeCount = sizes.nextInt(5, 21) + addedNodeCount;
    isReplicated = nodeCount < 9;
    cluster =
        SimulatedCluster.startWithReplicas(
            seed,
            nodeCount,
            sizes.nextInt(nodeCount, 6 * nodeCount),
            isReplicated ? SimulatedCluster.REPLICA_COUNT : 1,
            CascadeThresholds.DEFAULT,
            ClusterVersion.LATEST);
    simulation = cluster.getSimulation();
    random = simulation.getRandom();
    choices = new Choices(random);
    clockOffsetsMillis = new long[nodeCount];
  }

  static ClusterRun.Result runSeed(long seed, int addedNodeCount) {
    var run = new SnapshotRun(seed, addedNodeCount);
    run.runClients();
    run.statistics.addCount("simulated seconds", run.simulation.getNowMillis() / 1_000);
    return new ClusterRun.Result(run.simulation.getTraceHash(), run.statistics);
  }

  private void runClients() {
    var workload = new SnapshotWorkload(choices, statistics);
    workload.setQueryListener(client -> tryStepClock(client.getNodeIndex()));
    workload.createTables(cluster.connect(0));
    startFaults();
    var clients = new ArrayList<Promise<Unit>>();
    for (Workload.ClientRole role : workload.listClientRoles()) {
      for (int index = 0; index < role.count(); index++) {
        var client = new Client(cluster);
        clients.add(
            client.repeatAction(
                this::hasDoneEnough, role.maxPauseMillis(), () -> role.action().apply(client)));
      }
    }
    simulation.runUntil(Promise.all(clients)::isDone, TIMEOUT_MILLIS);
  }

  private boolean hasDoneEnough() {
    long queryCount = statistics.getCount(SnapshotWorkload.QUERY_CHECKED);
    return queryCount >= MAX_QUERY_COUNT
        || (queryCount >= MIN_QUERY_COUNT
            && statistics.getCount(SnapshotWorkload.WRITE_ACKNOWLEDGED) >= MAX_WRITE_COUNT);
  }

  private void startFaults() {
    simulation
        .getNetwork()
        .setConditions(new NetworkConditions(50, choices.drawNumber(200, 200, 2_000), 0, 0, 0, 0));
    int readDelayPercent = choices.drawNumber(10, 30, 60);
    int otherDelayPercent = choices.drawNumber(0, 0, 10);
    int maxDelayMillis = choices.drawNumber(10, 30);
    int hiddenPercent = choices.drawNumber(0, 10, 50);
    simulation.setCallDelay(
        request -> {
          if (hiddenRequest == null
              && isDistributedPrepare(request)
              && choices.drawChance(hiddenPercent)) {
            hiddenRequest = request;
            return HIDDEN_VOTE_DELAY_MILLIS + 1;
          }
          return 0;
        });
    simulation.setSendDelay(
        request ->
            choices.drawChance(isRead(request) ? readDelayPercent : otherDelayPercent)
                ? random.nextInt(maxDelayMillis)
                : 0);
    simulation.addCallObserver(
        (server, sourceNodeId, request, _) -> {
          if (request.equals(hiddenRequest)) {
            simulation.schedule(
                HIDDEN_VOTE_DELAY_MILLIS, () -> hideTimestamp(sourceNodeId, server.getIndex()));
          }
        });
    repeatFault(
        choices.drawNumber(10, 100, 1_000),
        () -> tryStepClock(random.nextInt(cluster.getNodeCount())));
    if (isReplicated) {
      repeatFault(choices.drawNumber(500, 4_000), this::changeLeaders);
    }
  }

  private static boolean isRead(Object request) {
    return request instanceof ReadBatch
        || request instanceof LoopScan
        || request instanceof RequestBatch
        || request instanceof PartitionRequest.Envelope(_, PartitionRequest.Read<?> _, _);
  }

  private static boolean isDistributedPrepare(Object request) {
    return request instanceof PartitionRequest.Envelope(_, PartitionRequest.Prepare prepare, _)
        && prepare.participantIds().length > 1;
  }

  /**
   * Gives a commit's last vote a high timestamp, and hides that from the other nodes for a while.
   */
  private void hideTimestamp(int gatewayNodeId, int voterIndex) {
    statistics.countEvent("fault: delayed outcome");
    stepClock(voterIndex);
    int gatewayIndex =
        IntStream.range(0, cluster.getNodeCount())
            .filter(index -> cluster.isReady(index) && cluster.getNodeId(index) == gatewayNodeId)
            .findFirst()
            .orElse(voterIndex);
    int durationMillis = random.nextInt(80);
    SimulatedNetwork network = simulation.getNetwork();
    for (int index = 0; index < cluster.getNodeCount(); index++) {
      if (index != gatewayIndex && index != voterIndex) {
        network.delayLink(
            cluster.getMachine(gatewayIndex), cluster.getMachine(index), durationMillis);
        if (!isReplicated) {
          network.delayLink(
              cluster.getMachine(voterIndex), cluster.getMachine(index), durationMillis);
        }
      }
    }
    simulation.schedule(durationMillis, () -> hiddenRequest = null);
  }

  private void repeatFault(int maxIntervalMillis, Runnable fault) {
    simulation.schedule(
        random.nextInt(maxIntervalMillis),
        () -> {
          fault.run();
          repeatFault(maxIntervalMillis, fault);
        });
  }

  /** A step during a hidden one would reveal it. */
  private void tryStepClock(int nodeIndex) {
    if (hiddenRequest == null) {
      stepClock(nodeIndex);
    }
  }

  /** Puts one clock ahead of all others. */
  private void stepClock(int nodeIndex) {
    maxClockOffsetMillis += CLOCK_STEP_MILLIS;
    cluster.getMachine(nodeIndex).jumpClock(maxClockOffsetMillis - clockOffsetsMillis[nodeIndex]);
    clockOffsetsMillis[nodeIndex] = maxClockOffsetMillis;
  }

  /** Makes a node transfer its leaderships, or keep them while others are elected, or die. */
  private void changeLeaders() {
    int index = random.nextInt(cluster.getNodeCount());
    if (!cluster.isReady(index)) {
      return;
    }
    int durationMillis = random.nextInt(1_500);
    switch (random.nextInt(12)) {
      case 0 -> {
        statistics.countEvent("fault: kill");
        cluster.killNode(index);
        simulation.schedule(durationMillis, () -> cluster.startNode(index));
      }
      case 1 -> {
        statistics.countEvent("fault: isolation");
        simulation.getNetwork().isolate(cluster.getMachine(index));
        simulation.schedule(durationMillis, simulation.getNetwork()::heal);
      }
      default -> {
        statistics.countEvent("fault: transfer of leaderships");
        setPhase(index, NodePhase.WARMING_UP);
        simulation.schedule(durationMillis, () -> setPhase(index, NodePhase.RUNNING));
      }
    }
  }

  private void setPhase(int nodeIndex, NodePhase phase) {
    if (cluster.isReady(nodeIndex)) {
      cluster.getNode(nodeIndex).setPhase(phase);
    }
  }
}
