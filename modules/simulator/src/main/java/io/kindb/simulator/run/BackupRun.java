package io.kindb.simulator.run;

import static io.kindb.runtime.Invariants.checkInvariant;

import io.kindb.backup.archive.ArchiveIndex;
import io.kindb.backup.archive.RestorableRange;
import io.kindb.backup.protocol.BackupRequest;
import io.kindb.backup.protocol.BackupResponse;
import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.state.Effect;
import io.kindb.partition.state.LogBlocks;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedObjectStore;
import io.kindb.simulator.replay.AppliedChangeChecker;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.function.BooleanSupplier;

/**
 * Backs a cluster up during its faults, to a store that fails too, and restores it to random cuts.
 */
final class BackupRun {
  /** A cluster that serves, and the checker of its tables. */
  record RestoredCluster(SimulatedCluster cluster, AppliedChangeChecker checker) {}

  private static final String URL = "s3://simulated";
  private static final long DEADLINE_MILLIS = 60_000;
  private static final long POLL_MILLIS = 500;
  private static final int MAX_CRASH_DELAY_MILLIS = 1_000;
  private static final int OUTAGE_MILLIS = 500;

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final Choices choices;
  private final AppliedChangeChecker checker;
  private final RunStatistics statistics;

  /**
   * The number of answered operations at the first and the last growth of the restorable ranges.
   */
  private long firstOperationCount = -1;

  private long lastOperationCount = -1;
  private String lastIndexName = "";

  BackupRun(SimulatedCluster cluster, AppliedChangeChecker checker, RunStatistics statistics) {
    this.cluster = cluster;
    this.checker = checker;
    this.statistics = statistics;
    simulation = cluster.getSimulation();
    choices = new Choices(simulation.getRandom());
  }

  /** A short retention causes many bases. */
  void start() {
    callCluster(new BackupRequest.Start(URL, choices.drawNumber(10, 40, 86_400)));
    int failurePercent = choices.drawNumber(0, 2, 15);
    cluster.getObjectStore(URL).setFailureSource(() -> choices.drawChance(failurePercent));
  }

  /**
   * Returns about how many operations lie between the first and the last restorable point. Must be
   * polled.
   */
  long countRestorableOperations() {
    SimulatedObjectStore store = cluster.getObjectStore(URL);
    String indexName = store.getObjects().lowerKey("index0");
    if (indexName != null && !indexName.equals(lastIndexName)) {
      lastIndexName = indexName;
      if (!store
          .runWithoutFailures(() -> cluster.openArchive(URL).readIndex())
          .listRanges()
          .isEmpty()) {
        lastOperationCount = statistics.getCount(RunStatistics.OPERATION);
        firstOperationCount = firstOperationCount < 0 ? lastOperationCount : firstOperationCount;
      }
    }
    return lastOperationCount - firstOperationCount;
  }

  /**
   * Must be called after the faults. The backup must catch up, and leave no log unless {@code
   * hasSlot}.
   */
  void stop(boolean hasSlot) {
    cluster.getObjectStore(URL).setFailureSource(() -> false);
    waitUntil(
        "the backup is restorable", () -> callCluster(new BackupRequest.GetStatus()).isRangeOpen());
    // A late duplicate of the start can follow a stop.
    waitUntil(
        "the backup stops",
        () ->
            !callCluster(new BackupRequest.Stop()).isRunning()
                && (hasSlot
                    || !cluster
                        .listStoredRelationIds()
                        .contains(Keys.getRelationId(LogBlocks.createPrefix(1)))));
  }

  /**
   * Restores the timestamp of a random change, or the one before it, on a random number of nodes.
   */
  RestoredCluster restoreRandomCut() {
    cluster.getObjectStore(URL).setFailureSource(() -> false);
    ArchiveIndex index = cluster.openArchive(URL).readIndex();
    boolean hasGap = index.listRanges().size() > 1;
    checkInvariant(
        !hasGap || statistics.getCount(RunStatistics.FULL_DISK) > 0,
        "the backup has a gap without a full disk: %s",
        index);
    statistics.addCount("backup: restore with a gap", hasGap ? 1 : 0);
    statistics.addCount("backup: restore with several bases", index.bases().size() > 1 ? 1 : 0);
    var points = new ArrayList<ArchiveIndex.RestorePoint>();
    for (ArchiveIndex.Base base : index.listRestorableBases()) {
      RestorableRange range = base.range();
      points.add(new ArchiveIndex.RestorePoint(base, range.latestTimestamp()));
      for (long timestamp :
          checker.listTimestamps(range.earliestTimestamp() + 1, range.latestTimestamp())) {
        points.add(new ArchiveIndex.RestorePoint(base, timestamp - choices.random().nextInt(2)));
      }
    }
    statistics.countEvent(
        points.size() > index.bases().size()
            ? "backup: restore during the workload"
            : "backup: restore after the workload");
    ArchiveIndex.RestorePoint point = points.get(choices.random().nextInt(points.size()));
    int nodeCount = choices.drawNumber(1, 3, 5);
    SimulatedCluster restored = cluster.startEmptyNodes(nodeCount);
    AppliedChangeChecker restoreChecker = checker.createRestoreChecker(restored, point.timestamp());
    restored.addEffectListener(this::countResumedWork);
    boolean hasCrash = choices.drawChance(50);
    if (hasCrash) {
      scheduleCrash(restored);
    }
    formCluster(restored, point, hasCrash);
    if (choices.drawChance(25)) {
      restored.addNode();
    }
    restored.getSimulation().runFor(MAX_CRASH_DELAY_MILLIS + OUTAGE_MILLIS);
    restored.waitUntilReady();
    return new RestoredCluster(restored, restoreChecker);
  }

  /** Cuts the power of a node soon after the restore has first read the store. */
  private void scheduleCrash(SimulatedCluster restored) {
    int nodeIndex = choices.random().nextInt(restored.getNodeCount());
    int delayMillis = choices.random().nextInt(choices.drawNumber(30, 100, MAX_CRASH_DELAY_MILLIS));
    Simulation restoredSimulation = restored.getSimulation();
    SimulatedObjectStore store = cluster.getObjectStore(URL);
    store.setFailureSource(
        () -> {
          store.setFailureSource(() -> false);
          restoredSimulation.schedule(delayMillis, () -> restored.crashNode(nodeIndex));
          restoredSimulation.schedule(
              delayMillis + OUTAGE_MILLIS, () -> restored.startNode(nodeIndex));
          return false;
        });
  }

  /** After a crash, the restore may have to be repeated, or may have lost only its response. */
  private void formCluster(
      SimulatedCluster restored, ArchiveIndex.RestorePoint point, boolean hasCrash) {
    int nodeCount = restored.getNodeCount();
    for (int taskId = 1; ; taskId++) {
      var request =
          new BackupRequest.Restore(
              taskId, URL, point, Math.min(nodeCount, SimulatedCluster.REPLICA_COUNT), nodeCount);
      BackupResponse response = restored.getSimulation().await(restored.callBackup(request));
      if (response instanceof BackupResponse.Restored
          || (hasCrash
              && response.equals(
                  new BackupResponse.Failed("the node already belongs to a cluster")))) {
        return;
      }
      checkInvariant(hasCrash && taskId == 1, "restore %d answered %s", taskId, response);
      statistics.countEvent("backup: restore repeated after a crash");
      restored.getSimulation().runFor(OUTAGE_MILLIS);
    }
  }

  private void countResumedWork(Effect effect) {
    if (effect instanceof Effect.Resolve(_, long commitTimestamp)) {
      statistics.countEvent(
          commitTimestamp == PartitionRequest.Resolve.ABORT
              ? "backup: abort after a restore"
              : "backup: commit after a restore");
    } else if (effect instanceof Effect.Mutate) {
      statistics.countEvent("backup: steps after a restore");
    } else if (effect instanceof Effect.AdvanceFence) {
      statistics.countEvent("backup: fence after a restore");
    }
  }

  private BackupResponse.Status callCluster(BackupRequest.Command command) {
    BackupResponse response = simulation.await(cluster.callBackup(command));
    checkInvariant(response instanceof BackupResponse.Status, "%s answered %s", command, response);
    return (BackupResponse.Status) response;
  }

  private void waitUntil(String expectation, BooleanSupplier condition) {
    for (long deadlineMillis = simulation.getNowMillis() + DEADLINE_MILLIS;
        !condition.getAsBoolean();
        simulation.runFor(POLL_MILLIS)) {
      if (simulation.getNowMillis() > deadlineMillis) {
        throw new AssertionError(
            "expected that %s; %s"
                .formatted(expectation, callCluster(new BackupRequest.GetStatus())));
      }
    }
  }
}
