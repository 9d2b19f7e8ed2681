package io.kindb.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.backup.archive.Archive;
import io.kindb.backup.archive.ArchiveIndex;
import io.kindb.backup.archive.PointSelector;
import io.kindb.backup.protocol.BackupRequest;
import io.kindb.backup.protocol.BackupResponse;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedObjectStore;
import io.kindb.simulator.runtime.SimulatedNode;
import io.kindb.simulator.runtime.Simulation;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A simulated cluster with one table, and an operator's commands for its backup. */
final class BackupFixture {
  static final String URL = "s3://simulated";
  static final long DAY_SECONDS = 86_400;
  static final long CATCH_UP_MILLIS = 12_000;

  private static final long WAIT_TIMEOUT_MILLIS = 60_000;
  private static final long POLL_MILLIS = 100;

  final SimulatedCluster cluster;
  final Simulation simulation;
  final SimulatedObjectStore store;
  final Archive archive;

  private final long timeOffsetMicros;
  private int rowCount;

  BackupFixture(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
    store = cluster.getObjectStore(URL);
    archive = cluster.openArchive(URL);
    cluster.connect(0).query("CREATE TABLE items (id bigint PRIMARY KEY)");
    timeOffsetMicros =
        getLeaderMachine().getProcess().getWallClockMicros() - simulation.getNowMillis() * 1_000;
  }

  static BackupFixture start(int nodeCount) {
    return new BackupFixture(SimulatedCluster.start(1, nodeCount, 2));
  }

  SimulatedNode getLeaderMachine() {
    return cluster.getMachine(cluster.listMetadataLeaders().getFirst());
  }

  /** Returns the time that the first leader's clock would show without any step. */
  Instant getTrueTime() {
    return Instant.EPOCH.plus(
        timeOffsetMicros + simulation.getNowMillis() * 1_000, ChronoUnit.MICROS);
  }

  /** Returns the number of rows that have been inserted, including this one. */
  int insertRow() {
    cluster.connect(0).query("INSERT INTO items VALUES (%d)".formatted(++rowCount));
    return rowCount;
  }

  BackupResponse sendCommand(BackupRequest.Command command) {
    return simulation.await(cluster.callBackup(command));
  }

  BackupResponse.Status getStatus() {
    return (BackupResponse.Status) sendCommand(new BackupRequest.GetStatus());
  }

  void startBackup(long retentionSeconds) {
    startBackup(URL, retentionSeconds);
  }

  void startBackup(String url, long retentionSeconds) {
    assertThat(sendCommand(new BackupRequest.Start(url, retentionSeconds)))
        .isInstanceOf(BackupResponse.Status.class);
    waitUntil(() -> getStatus().isRangeOpen());
  }

  void stopBackup() {
    sendCommand(new BackupRequest.Stop());
    waitUntil(() -> !getStatus().isRunning());
  }

  void waitUntil(BooleanSupplier condition) {
    long deadlineMillis = simulation.getNowMillis() + WAIT_TIMEOUT_MILLIS;
    while (!condition.getAsBoolean()) {
      assertThat(simulation.getNowMillis())
          .as(() -> getStatus().toString())
          .isLessThan(deadlineMillis);
      simulation.runFor(POLL_MILLIS);
    }
  }

  /** Stops all nodes, runs {@code action} on their machines, and starts them again. */
  void restartNodes(Consumer<List<SimulatedNode>> action) {
    int nodeCount = cluster.getNodeCount();
    IntStream.range(0, nodeCount).forEach(cluster::stopNode);
    action.accept(IntStream.range(0, nodeCount).mapToObj(cluster::getMachine).toList());
    IntStream.range(0, nodeCount).forEach(cluster::startNode);
    cluster.waitUntilReady();
  }

  ArchiveIndex.RestorePoint selectPoint(@Nullable Instant time) {
    return new PointSelector(archive, archive.readIndex()).selectPoint(time);
  }

  int countRestoredRows(@Nullable Instant time) {
    SimulatedCluster restored = cluster.startEmptyNodes(1);
    var request = new BackupRequest.Restore(1, URL, selectPoint(time), 1, 1);
    assertThat(restored.getSimulation().await(restored.callBackup(request)))
        .isInstanceOf(BackupResponse.Restored.class);
    restored.waitUntilReady();
    return Integer.parseInt(
        String.valueOf(
            restored.connect(0).query("SELECT count(*) FROM items").getFirst().getFirst()));
  }

  /** Reads every object to which the index leads. */
  void verifyArchive() {
    for (ArchiveIndex.Base base : archive.readIndex().listRestorableBases()) {
      archive.readBaseManifest(base.id()).objects().forEach(archive::readBaseChunk);
      archive
          .listIntervals(base, Long.MAX_VALUE)
          .forEach(
              interval ->
                  archive.readLogManifest(interval).objects().forEach(archive::readLogChunk));
    }
  }
}
