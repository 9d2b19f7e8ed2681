package io.kindb.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.backup.archive.Archive;
import io.kindb.backup.archive.ArchiveIndex;
import io.kindb.backup.archive.BackupException;
import io.kindb.backup.archive.PointSelector;
import io.kindb.backup.archive.RestorableRange;
import io.kindb.backup.protocol.BackupRequest;
import io.kindb.backup.protocol.BackupResponse;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SimulatedObjectStore;
import io.kindb.simulator.runtime.SimulatedNode;
import io.kindb.simulator.runtime.Simulation;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripts the faults of a backup's destination and clocks. {@code BackupRun} draws the others. */
class PointInTimeRestoreTest {
  private static final String URL = "s3://simulated";
  private static final long DAY_SECONDS = 86_400;
  private static final long CATCH_UP_MILLIS = 12_000;

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, 4);
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedObjectStore store = cluster.getObjectStore(URL);
  private final Archive archive = cluster.openArchive(URL);
  private final SimulatedConnection connection = cluster.connect(0);
  private long taskCount;

  @BeforeEach
  void createTables() {
    connection.query("CREATE TABLE projects (id bigserial PRIMARY KEY)");
    connection.query(
        "CREATE TABLE tasks (id bigint PRIMARY KEY, project_id bigint REFERENCES projects ON DELETE CASCADE, body text)");
    connection.query("INSERT INTO projects DEFAULT VALUES");
  }

  @Test
  void restoresRolesAndSequences() {
    connection.query("CREATE ROLE early LOGIN PASSWORD 'first'");
    startBackup(DAY_SECONDS);
    connection.query("CREATE ROLE late LOGIN PASSWORD 'second'");
    connection.query(
        "INSERT INTO projects SELECT nextval('projects_id_seq') FROM generate_series(1, 5000)");
    simulation.runFor(CATCH_UP_MILLIS);

    SimulatedCluster restored = restoreCluster(2, null);

    for (String name : List.of("early", "late")) {
      assertThat(restored.getSessionFactory(1).findRole(name))
          .isNotNull()
          .usingRecursiveComparison()
          .isEqualTo(cluster.getSessionFactory(0).findRole(name));
    }
    assertThat(queryNumber(restored.connect(1), "SELECT nextval('projects_id_seq')"))
        .isGreaterThan(5_001);
  }

  @Test
  void restoredClusterFinishesTheCascadeOfItsCut() {
    connection.query("INSERT INTO tasks SELECT generate_series(1, 20000), 1");
    startBackup(DAY_SECONDS);
    connection.execute("DELETE FROM projects");
    simulation.runUntil(
        () -> cluster.listBacklogs().stream().anyMatch(backlog -> backlog.tombstoneCount() > 0));
    Instant time = getTime();
    assertThat(queryNumber(cluster.connect(1), "SELECT count(*) FROM tasks")).isPositive();
    simulation.runFor(CATCH_UP_MILLIS);

    SimulatedCluster restored = restoreCluster(1, time);
    restored.getSimulation().runFor(CATCH_UP_MILLIS);

    assertThat(queryNumber(restored.connect(0), "SELECT count(*) FROM tasks")).isZero();
  }

  /**
   * The metadata group is fast, so the base can start while an earlier entry is still unapplied.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void firstBaseHasTheWritesThatWereInFlightAtItsStart(long seed) {
    SimulatedCluster source = SimulatedCluster.start(seed, 5, 16);
    source.connect(0).query("CREATE TABLE events (id bigint PRIMARY KEY)");
    Set<Integer> voterIds =
        IntStream.of(source.findClusterView(0).getReplicaNodeIds(0))
            .boxed()
            .collect(Collectors.toSet());
    List<SimulatedNode> slowMachines =
        IntStream.range(0, 5)
            .filter(index -> !voterIds.contains(source.getNodeId(index)))
            .mapToObj(source::getMachine)
            .toList();
    slowMachines.forEach(machine -> machine.setMaxBlockingLatencyMicros(100_000));
    source.callBackup(new BackupRequest.Start(URL, DAY_SECONDS));
    for (int id = 0; id < 1_000; id++) {
      source.connect(id % 5).execute("INSERT INTO events VALUES (%d)".formatted(id));
      source.getSimulation().runFor(1);
    }
    source.getSimulation().runFor(2 * CATCH_UP_MILLIS);

    Archive sourceArchive = source.openArchive(URL);
    SimulatedCluster restored = source.startEmptyNodes(1);
    sendRestore(
        restored, new PointSelector(sourceArchive, sourceArchive.readIndex()).selectPoint(null));
    restored.waitUntilReady();
    assertThat(queryNumber(restored.connect(0), "SELECT count(*) FROM events")).isEqualTo(1_000);
  }

  @Test
  void unreachableDestinationDelaysOnlyTheBackup() {
    startBackup(DAY_SECONDS);
    store.setFailureSource(() -> true);
    List<RestorableRange> ranges = getStatus().ranges();
    connection.query("INSERT INTO tasks SELECT generate_series(1, 100), 1");
    simulation.runFor(60_000);
    Instant time = getTime();
    connection.query("DELETE FROM projects");

    assertThat(getStatus().problem()).contains("the object store is unreachable");
    assertThat(getStatus().ranges()).isEqualTo(ranges);

    store.setFailureSource(() -> false);
    simulation.runFor(CATCH_UP_MILLIS);
    assertThat(getStatus().problem()).isNull();
    assertThat(getStatus().ranges()).hasSize(1);
    assertThat(countRestoredTasks(time)).isEqualTo(100);
  }

  @Test
  void unavailablePartitionIsReported() {
    startBackup(DAY_SECONDS);
    simulation.setCallDelay(
        request ->
            request instanceof PartitionRequest.Envelope envelope
                    && envelope.request() instanceof PartitionRequest.ReadLog
                ? 100_000
                : 0);
    simulation.runFor(40_000);

    assertThat(getStatus().problem()).containsPattern("archiving the log|are not archived");
  }

  @Test
  void droppedLogIsAVisibleGap() {
    startBackup(DAY_SECONDS);
    insertTask(1);
    Instant beforeGap = getTime();
    simulation.runFor(CATCH_UP_MILLIS);
    store.setFailureSource(() -> true);
    insertTask(2);
    Instant inGap = getTime();
    cluster.getMachine(1).setDiskCapacityBytes(1);
    simulation.runFor(CATCH_UP_MILLIS);
    cluster.getMachine(1).setDiskCapacityBytes(1L << 40);
    store.setFailureSource(() -> false);
    simulation.runFor(3 * CATCH_UP_MILLIS);

    assertThat(getStatus().ranges()).hasSize(2).isEqualTo(archive.readIndex().listRanges());
    assertThatThrownBy(() -> selectPoint(inGap))
        .isInstanceOf(BackupException.class)
        .hasMessageContaining("it covers");
    assertThat(countRestoredTasks(beforeGap)).isEqualTo(1);
    assertThat(countRestoredTasks(null)).isEqualTo(2);
  }

  @Test
  void retentionKeepsItsPeriodAndDeletesOlderData() {
    connection.query("INSERT INTO tasks VALUES (0, 1, 'expiring')");
    startBackup(60);
    List<String> firstNames = List.copyOf(store.getObjects().keySet());
    connection.query("DELETE FROM tasks");
    for (int taskId = 1; taskId <= 20; taskId++) {
      insertTask(taskId);
      simulation.runFor(10_000);
    }

    RestorableRange range = archive.readIndex().listRanges().getFirst();
    assertThat(Duration.between(range.earliest().getTime(), range.latest().getTime()).toSeconds())
        .isBetween(60L, 110L);
    assertThat(store.getObjects().keySet()).doesNotContainAnyElementsOf(firstNames);
    assertThat(countRestoredTasks(getTime().minusSeconds(55))).isEqualTo(15);
  }

  @Test
  void eachMissingOrCorruptObjectFormsNoCluster() {
    insertTask(1);
    startBackup(DAY_SECONDS);
    insertTask(2);
    simulation.runFor(CATCH_UP_MILLIS);
    ArchiveIndex.RestorePoint point = selectPoint(null);
    SimulatedCluster restored = cluster.startEmptyNodes(2);
    NavigableMap<String, byte[]> objects = store.getObjects();

    for (String name : List.copyOf(objects.keySet())) {
      if (!name.startsWith("index/")) {
        byte[] content = objects.remove(name);
        assertFailure(sendRestore(restored, point), "is missing|lacks the log");
        byte[] corrupt = content.clone();
        corrupt[corrupt.length / 2] ^= 1;
        objects.put(name, corrupt);
        assertFailure(sendRestore(restored, point), "is corrupt");
        objects.put(name, content);
        assertThat(IntStream.range(0, 2).filter(restored::isReady)).isEmpty();
      }
    }

    assertThat(sendRestore(restored, point)).isInstanceOf(BackupResponse.Restored.class);
    restored.waitUntilReady();
    assertThat(queryNumber(restored.connect(0), "SELECT count(*) FROM tasks")).isEqualTo(2);
  }

  @Test
  void restoredClusterCannotWriteIntoTheArchiveOfItsSource() {
    startBackup(DAY_SECONDS);
    List<String> names = List.copyOf(store.getObjects().keySet());
    SimulatedCluster restored = restoreCluster(3, null);

    assertThat(sendRequest(restored, new BackupRequest.GetStatus()))
        .isEqualTo(BackupResponse.Status.NONE);
    assertFailure(
        sendRequest(restored, new BackupRequest.Start(URL, DAY_SECONDS)), "another cluster");
    restored.getSimulation().runFor(CATCH_UP_MILLIS);

    assertThat(store.getObjects().keySet()).containsExactlyElementsOf(names);
  }

  /** The hybrid clock stays an hour ahead, and only counts, after the wall clock is corrected. */
  @Test
  void wrongClockLeavesTheEndsOfIntervalsRestorable() {
    startBackup(DAY_SECONDS);
    int nodeIndex = (cluster.listMetadataLeaders().getFirst() + 1) % 3;
    cluster.getMachine(nodeIndex).jumpClock(3_600_000);
    simulation.runFor(CATCH_UP_MILLIS);
    cluster.getMachine(nodeIndex).jumpClock(-3_600_000);
    insertTask(1);
    Instant time = getTime();
    simulation.runFor(CATCH_UP_MILLIS);
    Instant intervalEnd = getStatus().ranges().getLast().latest().getTime();
    insertTask(2);
    simulation.runFor(CATCH_UP_MILLIS);

    assertThat(getStatus().problem()).contains("clocks");
    assertThat(getStatus().ranges().getLast().latest().getTime()).isBefore(getTime());
    assertThatThrownBy(() -> selectPoint(time))
        .isInstanceOf(BackupException.class)
        .hasMessageContaining("the nearest restorable times");
    assertThat(countRestoredTasks(intervalEnd)).isEqualTo(1);
    assertThat(countRestoredTasks(null)).isEqualTo(2);
  }

  private void startBackup(long retentionSeconds) {
    sendRequest(cluster, new BackupRequest.Start(URL, retentionSeconds));
    while (!getStatus().isRangeOpen()) {
      simulation.runFor(100);
    }
  }

  private void insertTask(int taskId) {
    connection.query("INSERT INTO tasks VALUES (%d, 1)".formatted(taskId));
  }

  private Instant getTime() {
    int nodeIndex = cluster.listMetadataLeaders().getFirst();
    return Instant.EPOCH.plus(
        cluster.getMachine(nodeIndex).getProcess().getWallClockMicros(), ChronoUnit.MICROS);
  }

  private BackupResponse.Status getStatus() {
    return (BackupResponse.Status) sendRequest(cluster, new BackupRequest.GetStatus());
  }

  private ArchiveIndex.RestorePoint selectPoint(@Nullable Instant time) {
    return new PointSelector(archive, archive.readIndex()).selectPoint(time);
  }

  private long countRestoredTasks(@Nullable Instant time) {
    return queryNumber(restoreCluster(1, time).connect(0), "SELECT count(*) FROM tasks");
  }

  private SimulatedCluster restoreCluster(int nodeCount, @Nullable Instant time) {
    SimulatedCluster restored = cluster.startEmptyNodes(nodeCount);
    assertThat(sendRestore(restored, selectPoint(time)))
        .isInstanceOf(BackupResponse.Restored.class);
    restored.waitUntilReady();
    return restored;
  }

  private BackupResponse sendRestore(SimulatedCluster target, ArchiveIndex.RestorePoint point) {
    return sendRequest(
        target,
        new BackupRequest.Restore(
            ++taskCount, URL, point, target.getNodeCount(), target.getNodeCount()));
  }

  private static BackupResponse sendRequest(SimulatedCluster target, BackupRequest request) {
    return target.getSimulation().await(target.callBackup(request));
  }

  private static void assertFailure(BackupResponse response, String expectedPattern) {
    assertThat(response)
        .isInstanceOfSatisfying(
            BackupResponse.Failed.class,
            failed -> assertThat(failed.message()).containsPattern(expectedPattern));
  }

  private static long queryNumber(SimulatedConnection target, String sql) {
    return Long.parseLong(String.valueOf(target.query(sql).getFirst().getFirst()));
  }
}
