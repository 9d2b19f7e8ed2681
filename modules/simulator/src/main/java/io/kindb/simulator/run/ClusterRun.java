package io.kindb.simulator.run;

import static io.kindb.runtime.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.kindb.control.AdminRequest;
import io.kindb.control.AdminResponse;
import io.kindb.control.NodeStatus;
import io.kindb.partition.PartitionHost;
import io.kindb.partition.leader.cascade.CascadeThresholds;
import io.kindb.runtime.ClusterFeature;
import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.replay.AppliedChangeChecker;
import io.kindb.simulator.replay.ChangeLogConsumer;
import io.kindb.simulator.replay.StreamChecker;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs one seed. Clients work under faults until enough has happened. Then the faults stop, and the
 * cluster must finish its cascades and moves, pass its own audit, and forget every transaction; and
 * each workload must pass its checks.
 */
public final class ClusterRun {
  /** Equal seeds give equal results. */
  public record Result(long traceHash, RunStatistics statistics) {}

  private static final int MIN_OPERATION_COUNT = 1_000;
  private static final int MIN_RACE_OPERATION_COUNT = 1_500;
  private static final int MIN_BACKUP_OPERATION_COUNT = 100;

  /** A restore costs a fiftieth of its seed. */
  private static final int RESTORE_COUNT = 5;

  private static final long MAX_FAULT_PHASE_MILLIS = 120_000;

  private static final long CLIENT_DEADLINE_MILLIS = 120_000;
  private static final long CASCADE_DEADLINE_MILLIS = 60_000;
  private static final long POLL_MILLIS = 100;

  /** How much longer than its minimum an idle partition retains the outcome of a last commit. */
  private static final long OUTCOME_GRACE_MILLIS = 25_000;

  /** Below the reserve, so it refuses new data. An eighth of it still holds the change logs. */
  private static final long NEARLY_FULL_DISK_BYTES = 120 << 20;

  private final Scenario scenario;
  private final int replicaCount;
  private final long fullDiskCapacityBytes;
  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final RunStatistics statistics = new RunStatistics();
  private final FaultInjector faults;
  private final List<Workload> workloads;

  private final AppliedChangeChecker changeChecker;

  /**
   * Is present in a third of the seeds , and in all of {@link Scenario#BACKUP} and {@link
   * Scenario#COMBINED}.
   */
  private final @Nullable StreamChecker streamChecker;

  /**
   * Is present in half of the seeds, and in all of {@link Scenario#BACKUP} and {@link
   * Scenario#COMBINED}.
   */
  private final @Nullable BackupRun backup;

  private boolean clientsStopped;

  private ClusterRun(long seed, Scenario scenario, int addedNodeCount) {
    this.scenario = scenario;
    var sizes = new SplittableRandom(seed);
    int partitionCount = sizes.nextInt(4, 17) + addedNodeCount;
    replicaCount =
        scenario.runsAllWorkloads() && seed % 7 == 0 ? 5 : SimulatedCluster.REPLICA_COUNT;
    int clusterVersion =
        scenario == Scenario.FAULTS && seed % 4 == 0
            ? ClusterVersion.LATEST - 1
            : ClusterVersion.LATEST;
    cluster =
        SimulatedCluster.startWithReplicas(
            seed,
            // Only a cluster of six or more nodes forwards reads.
            replicaCount + sizes.nextInt(2) + (seed % 8 == 0 ? 3 : 0) + addedNodeCount,
            partitionCount,
            replicaCount,
            drawThresholds(new Choices(sizes)),
            clusterVersion);
    addGateways(seed % 5 < 3 ? (int) (1 + seed / 5 % 2) : 0, clusterVersion);
    new RarePathCounter(cluster, partitionCount, replicaCount, statistics).start();
    changeChecker = new AppliedChangeChecker(cluster);
    boolean hasAllConsumers = scenario == Scenario.COMBINED || scenario == Scenario.BACKUP;
    streamChecker = hasAllConsumers || seed % 3 == 1 ? new StreamChecker(cluster) : null;
    simulation = cluster.getSimulation();
    backup =
        hasAllConsumers || seed % 2 == 1 ? new BackupRun(cluster, changeChecker, statistics) : null;
    simulation.setPacingForced(sizes.nextInt(4) == 0);
    fullDiskCapacityBytes =
        streamChecker != null && (hasAllConsumers || seed % 5 != 0) ? NEARLY_FULL_DISK_BYTES : 0;
    faults = new FaultInjector(cluster, replicaCount, fullDiskCapacityBytes, statistics);
    workloads = WorkloadMix.drawWorkloads(scenario, cluster, faults, statistics);
    workloads.forEach(
        workload -> statistics.countEvent("seeds with " + workload.getClass().getSimpleName()));
  }

  /** Throws if the run violates a promise or an internal invariant. */
  public static Result runSeed(long seed, Scenario scenario) {
    return runSeed(seed, scenario, /* addedNodeCount= */ 0);
  }

  /** Runs the seed with {@code addedNodeCount} more nodes and partitions than it draws. */
  public static Result runSeed(long seed, Scenario scenario, int addedNodeCount) {
    if (scenario == Scenario.SNAPSHOTS) {
      return SnapshotRun.runSeed(seed, addedNodeCount);
    }
    var run = new ClusterRun(seed, scenario, addedNodeCount);
    run.createTables();
    run.runClients();
    if (scenario == Scenario.BACKUP) {
      run.checkRestore();
    } else {
      run.checkRecovery();
    }
    run.statistics.addCount("simulated seconds", run.simulation.getNowMillis() / 1000);
    return new Result(run.simulation.getTraceHash(), run.statistics);
  }

  /** In an older version they wait until the upgrade has ended. */
  private void addGateways(int count, int clusterVersion) {
    IntStream.range(0, count).forEach(_ -> cluster.addGateway());
    if (count > 0 && ClusterFeature.GATEWAYS.isActiveIn(clusterVersion)) {
      statistics.countEvent("seeds with gateways");
      cluster.waitUntilReady();
    }
  }

  private static CascadeThresholds drawThresholds(Choices choices) {
    CascadeThresholds defaults = CascadeThresholds.DEFAULT;
    int maxLocalCost = choices.drawNumber(3, 12, defaults.maxLocalCost(), defaults.maxLocalCost());
    int minSubtreeRowCount = choices.drawNumber(1, 8, defaults.minSubtreeRowCount());
    int maxPointRemovalCount = choices.drawNumber(1, 8, defaults.maxPointRemovalCount());
    return new CascadeThresholds(
        maxLocalCost,
        minSubtreeRowCount,
        maxPointRemovalCount,
        choices.drawNumber(1, 8 << 10, (int) defaults.memoryLimitBytes()),
        choices.drawNumber(1, 2, defaults.minDetachedDepth()),
        /* minDetachedRowsPerPartition= */ 0,
        /* minBatchedWidth= */ Math.min(maxPointRemovalCount, defaults.minBatchedWidth()));
  }

  private void createTables() {
    SimulatedConnection connection = cluster.connect(0);
    if (streamChecker != null) {
      streamChecker.start(connection);
    }
    workloads.forEach(workload -> workload.createTables(connection));
  }

  private void runClients() {
    var clients = new ArrayList<Promise<Unit>>();
    for (Workload workload : workloads) {
      workload.listClientRoles().forEach(role -> startClients(role, clients));
    }
    if (backup != null) {
      backup.start();
    }
    List<ChangeLogConsumer> consumers = drawConsumers();
    consumers.forEach(consumer -> clients.add(consumer.start()));
    if (scenario != Scenario.RACES) {
      faults.start();
    } else {
      faults.startBaseConditions();
    }
    pollUntil(this::hasDoneEnough, MAX_FAULT_PHASE_MILLIS);
    faults.stop();
    statistics.addCount(
        "operation answered before the faults ended", statistics.getCount(RunStatistics.OPERATION));
    waitUntil("the clients make progress", this::hasDoneEnough, CLIENT_DEADLINE_MILLIS);
    clientsStopped = true;
    if (streamChecker != null) {
      streamChecker.pause();
    }
    consumers.forEach(ChangeLogConsumer::stop);
    waitUntil("every statement is answered", Promise.all(clients)::isDone, CLIENT_DEADLINE_MILLIS);
  }

  /** A third of the seeds reads the row changes of every other partition. */
  private List<ChangeLogConsumer> drawConsumers() {
    if (scenario == Scenario.BACKUP || simulation.getSeed() % 3 != 0) {
      return List.of();
    }
    return IntStream.rangeClosed(1, cluster.getLatestSchema().getPartitionCount() / 2)
        .mapToObj(number -> new ChangeLogConsumer(cluster, changeChecker, 2 * number))
        .toList();
  }

  private void startClients(Workload.ClientRole role, List<Promise<Unit>> clients) {
    for (int index = 0; index < role.count(); index++) {
      var client = new Client(cluster);
      clients.add(
          client.repeatAction(
              () -> clientsStopped, role.maxPauseMillis(), () -> role.action().apply(client)));
    }
  }

  private boolean hasDoneEnough() {
    if (scenario == Scenario.RACES) {
      return statistics.getCount(RunStatistics.OPERATION) >= MIN_RACE_OPERATION_COUNT;
    }
    return (scenario == Scenario.BACKUP
            ? requireNonNull(backup).countRestorableOperations() >= MIN_BACKUP_OPERATION_COUNT
            : statistics.getCount(RunStatistics.OPERATION) >= MIN_OPERATION_COUNT)
        && statistics.getCount(RunStatistics.SCHEMA_CHANGE) > 0
        && statistics.getCount(RunStatistics.POWER_LOSS) > 0
        && statistics.getCount(RunStatistics.MOVE) > 0;
  }

  private void checkRecovery() {
    waitUntilCascadesAndMovesEnd();
    if (backup != null) {
      backup.stop(/* hasSlot= */ streamChecker != null);
    }
    waitUntil(
        "every lock and outcome is forgotten",
        () -> hasNoBacklog(cluster),
        CASCADE_DEADLINE_MILLIS);
    SimulatedConnection connection = connectToStableNode();
    workloads.forEach(workload -> workload.checkFinalState(connection));
    waitUntilReplicasAreComparable(connection);
    changeChecker.checkTables();
    statistics.addCount("change read from the log", changeChecker.countReadChanges());
    if (streamChecker != null) {
      checkStream(streamChecker, connection, changeChecker);
    }
    if (backup != null) {
      checkRestoredCluster(backup.restoreRandomCut());
    }
  }

  private void waitUntilCascadesAndMovesEnd() {
    waitUntil(
        "every cascade completes",
        () -> countBacklog(PartitionHost.Backlog::tombstoneCount) == 0,
        CASCADE_DEADLINE_MILLIS);
    waitUntilSettled();
  }

  /** The checkers read any replica, so each must have applied its whole log. */
  private void waitUntilReplicasAreComparable(SimulatedConnection connection) {
    waitUntil(
        "the audit compares every replica, and none is moving",
        () -> runAudit(connection) && !hasPendingMoves(cluster),
        CASCADE_DEADLINE_MILLIS);
  }

  private SimulatedConnection connectToStableNode() {
    return cluster.connect(
        IntStream.range(0, cluster.getNodeCount())
            .filter(index -> cluster.isReady(index) && !faults.mayStop(index))
            .min()
            .orElseThrow());
  }

  private void checkStream(
      StreamChecker streamChecker,
      SimulatedConnection connection,
      AppliedChangeChecker changeChecker) {
    streamChecker.readRemainingChanges(connection);
    waitUntilReplicasAreComparable(connection);
    int transactionCount = streamChecker.checkTables(changeChecker);
    checkInvariant(
        !streamChecker.hasLostSlot()
            || (fullDiskCapacityBytes == 0 && statistics.getCount(RunStatistics.FULL_DISK) > 0),
        "a slot was lost, although every disk has had space for its log");
    statistics.addCount("transaction read from a slot", transactionCount);
    statistics.addCount("delete that a slot has delayed", streamChecker.countDelayedDeletes());
    statistics.countEvent(
        transactionCount > 0 ? "seeds rebuilt from a slot" : "seeds with a lost slot");
  }

  /** The changeChecker lacks a transaction's changes until it is resolved. */
  private void checkRestore() {
    waitUntil(
        "every node is ready, and every transaction is resolved",
        () ->
            IntStream.range(0, cluster.getNodeCount())
                    .allMatch(index -> cluster.isReady(index) || cluster.isRemoved(index))
                && countBacklog(PartitionHost.Backlog::preparedCount) == 0,
        CASCADE_DEADLINE_MILLIS);
    for (int index = 0; index < RESTORE_COUNT; index++) {
      checkRestoredCluster(requireNonNull(backup).restoreRandomCut());
    }
    waitUntilCascadesAndMovesEnd();
    waitUntil(
        "every transaction is resolved", () -> hasNoOpenWork(cluster), CASCADE_DEADLINE_MILLIS);
    checkStream(requireNonNull(streamChecker), connectToStableNode(), changeChecker);
  }

  /** It must finish the transactions, cascades and schema change of its cut. */
  private void checkRestoredCluster(BackupRun.RestoredCluster restored) {
    SimulatedConnection connection = restored.cluster().connect(0);
    connection.query("CREATE TABLE after_restore (id bigint PRIMARY KEY)");
    Simulation restoredSimulation = restored.cluster().getSimulation();
    long deadlineMillis = restoredSimulation.getNowMillis() + CASCADE_DEADLINE_MILLIS;
    do {
      checkInvariant(
          restoredSimulation.getNowMillis() < deadlineMillis,
          "the restored cluster does not settle");
      restoredSimulation.runFor(10 * POLL_MILLIS);
    } while (!hasNoOpenWork(restored.cluster())
        || hasPendingMoves(restored.cluster())
        || !runAudit(connection));
    while (scenario != Scenario.BACKUP && !hasNoBacklog(restored.cluster())) {
      checkInvariant(
          restoredSimulation.getNowMillis() < deadlineMillis + OUTCOME_GRACE_MILLIS,
          "the restored cluster keeps backlogs=%s",
          restored.cluster().listBacklogs());
      restoredSimulation.runFor(10 * POLL_MILLIS);
    }
    restored.checker().checkTables();
  }

  /** The changeChecker would read a replica that has just left its node, or has not arrived. */
  private static boolean hasPendingMoves(SimulatedCluster cluster) {
    return !(cluster.getSimulation().await(cluster.callAdmin(new AdminRequest.GetStatus()))
            instanceof AdminResponse.Status status
        && status.pendingMoveCount() == 0);
  }

  private static boolean hasNoOpenWork(SimulatedCluster cluster) {
    return cluster.listBacklogs().stream()
        .allMatch(backlog -> backlog.preparedCount() + backlog.tombstoneCount() == 0);
  }

  private static boolean hasNoBacklog(SimulatedCluster cluster) {
    return cluster.listBacklogs().stream()
        .allMatch(
            backlog ->
                backlog.preparedCount()
                        + backlog.tombstoneCount()
                        + backlog.outcomeCount()
                        + backlog.staleEntryCount()
                    == 0);
  }

  /**
   * Throws if the audit finds a defect. Returns false if it skipped a replica, as it does during a
   * move.
   */
  private static boolean runAudit(SimulatedConnection connection) {
    List<List<@Nullable Object>> findings = connection.query("SELECT * FROM kindb.check");
    checkInvariant(
        findings.stream().allMatch(row -> "unchecked_replicas".equals(row.getFirst())),
        "the audit found %s",
        findings);
    return findings.isEmpty();
  }

  private void waitUntilSettled() {
    checkInvariant(
        pollUntil(this::isSettled, CASCADE_DEADLINE_MILLIS),
        "expected that every node is ready and every move completes; %s",
        fetchStatus());
    if (fetchStatus() instanceof AdminResponse.Status status) {
      statistics.addCount(
          "lost store still listed",
          status.nodes().stream().filter(node -> !node.state().equals("live")).count());
    }
  }

  /** A lost store stays listed until it is decommissioned, but holds no replica and no vote. */
  private boolean isSettled() {
    if (!IntStream.range(0, cluster.getNodeCount())
        .allMatch(index -> cluster.isReady(index) || cluster.isRemoved(index))) {
      return false;
    }
    List<Integer> readyNodeIds =
        IntStream.range(0, cluster.getNodeCount())
            .filter(cluster::isReady)
            .mapToObj(cluster::getNodeId)
            .toList();
    return fetchStatus() instanceof AdminResponse.Status status
        && status.pendingMoveCount() == 0
        && faults.areGatewaysSettled(status)
        && status.nodes().stream()
            .allMatch(
                node ->
                    node.state().equals("live")
                        || !(readyNodeIds.contains(node.nodeId()) || node.metadataVoter()))
        && status.nodes().stream().mapToInt(NodeStatus::replicaCount).sum()
            == status.partitionCount() * replicaCount;
  }

  private AdminResponse fetchStatus() {
    return simulation.await(cluster.callAdmin(new AdminRequest.GetStatus()));
  }

  private int countBacklog(ToIntFunction<PartitionHost.Backlog> field) {
    return cluster.listBacklogs().stream().mapToInt(field).sum();
  }

  private void waitUntil(String expectation, BooleanSupplier condition, long timeoutMillis) {
    if (!pollUntil(condition, timeoutMillis)) {
      throw new AssertionError(
          "expected that %s within %d ms%nunanswered at %d ms:%n%s%n%s"
              .formatted(
                  expectation,
                  timeoutMillis,
                  simulation.getNowMillis(),
                  String.join("\n", cluster.describeOpenQueries()),
                  statistics.getCounts()));
    }
  }

  /** Returns false on a timeout. */
  private boolean pollUntil(BooleanSupplier condition, long timeoutMillis) {
    long deadlineMillis = simulation.getNowMillis() + timeoutMillis;
    while (!condition.getAsBoolean()) {
      if (simulation.getNowMillis() >= deadlineMillis) {
        return false;
      }
      simulation.runFor(POLL_MILLIS);
    }
    return true;
  }
}
