package io.kindb.simulator.backup;

import static io.kindb.simulator.backup.BackupFixture.CATCH_UP_MILLIS;
import static io.kindb.simulator.backup.BackupFixture.DAY_SECONDS;
import static io.kindb.simulator.backup.BackupFixture.URL;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.backup.archive.ArchiveIndex;
import io.kindb.backup.protocol.BackupRequest;
import io.kindb.backup.protocol.BackupResponse;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.runtime.SimulatedNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A destination that fails, lacks its mount or has another writer loses nothing that it lists. */
class BackupDestinationTest {
  /**
   * Each round starts the backup, takes a base, lets an older one expire, and stops. The fault
   * begins one call later in each, until a round has ended before it.
   */
  @ParameterizedTest
  @CsvSource({"false, 1", "true, 1", "true, 2", "true, 12"})
  void faultAtEachCallLeavesEveryListedPointRestorable(boolean unmounts, int faultCallCount) {
    BackupFixture backup = BackupFixture.start(1);
    backup.startBackup(1);
    backup.stopBackup();
    int[] callCount = {Integer.MAX_VALUE};
    int faultIndex = 0;
    for (; callCount[0] >= faultIndex; faultIndex++) {
      int firstIndex = faultIndex;
      callCount[0] = 0;
      backup.store.setFailureSource(
          () -> {
            int index = callCount[0]++;
            boolean isFaulty = firstIndex <= index && index < firstIndex + faultCallCount;
            backup.store.setMounted(!isFaulty || !unmounts);
            return isFaulty && !unmounts;
          });
      backup.waitUntil(
          () -> {
            if (!backup.getStatus().isRunning()) {
              backup.sendCommand(new BackupRequest.Start(URL, 1));
            } else if (String.valueOf(backup.getStatus().problem()).contains("not the last one")
                && callCount[0] > firstIndex + faultCallCount + 8) {
              // The start has claimed the directory below the mount point.
              backup.sendCommand(new BackupRequest.ForceStop());
            }
            return backup.getStatus().isRangeOpen();
          });
      backup.simulation.runFor(6_000);
      int rowCount = backup.insertRow();
      backup.stopBackup();

      backup.store.setFailureSource(() -> false);
      backup.store.setMounted(true);
      assertThat(backup.archive.readIndex().listRanges())
          .as("faultIndex=%d", faultIndex)
          .isEqualTo(backup.getStatus().ranges());
      backup.verifyArchive();
      assertThat(backup.countRestoredRows(null)).isEqualTo(rowCount);
    }
    assertThat(faultIndex).isGreaterThan(50);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, CATCH_UP_MILLIS})
  void startWithoutTheMountNeverReplacesTheRealBackup(long unmountedMillis) {
    BackupFixture backup = BackupFixture.start(1);
    backup.startBackup(DAY_SECONDS);
    backup.stopBackup();
    var objects = new TreeMap<>(backup.store.getObjects());

    backup.store.setMounted(false);
    backup.sendCommand(new BackupRequest.Start(URL, DAY_SECONDS));
    backup.simulation.runFor(unmountedMillis);
    backup.store.setMounted(true);
    backup.simulation.runFor(CATCH_UP_MILLIS);
    backup.restartNodes(_ -> {});
    backup.simulation.runFor(CATCH_UP_MILLIS);

    assertThat(backup.getStatus().problem()).contains("has the destination mounted");
    assertThat(backup.store.getObjects()).containsAllEntriesOf(objects);
    backup.sendCommand(new BackupRequest.ForceStop());
    backup.startBackup(DAY_SECONDS);
    assertThat(backup.getStatus().ranges()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyOfTheClusterChangesNoObject(boolean isStoppedAtTheCopy) {
    BackupFixture backup = BackupFixture.start(3);
    backup.startBackup(DAY_SECONDS);
    if (isStoppedAtTheCopy) {
      backup.stopBackup();
    }
    var images = new ArrayList<SimulatedNode.DiskImage>();
    backup.restartNodes(machines -> machines.forEach(machine -> images.add(machine.copyDisk())));
    backup.startBackup(DAY_SECONDS);
    backup.insertRow();
    backup.simulation.runFor(CATCH_UP_MILLIS);
    var objects = new TreeMap<String, byte[]>();

    backup.restartNodes(
        machines -> {
          objects.putAll(backup.store.getObjects());
          for (SimulatedNode machine : machines) {
            machine.restoreDisk(images.removeFirst());
            machine.jumpClock(2 * DAY_SECONDS * 1_000);
          }
        });
    backup.simulation.runFor(CATCH_UP_MILLIS);
    backup.restartNodes(_ -> {});
    backup.simulation.runFor(CATCH_UP_MILLIS);
    if (!isStoppedAtTheCopy) {
      assertThat(backup.getStatus().problem()).contains("needs another URL");
      backup.sendCommand(new BackupRequest.ForceStop());
    }

    assertThat(backup.sendCommand(new BackupRequest.Start(URL, DAY_SECONDS)).toString())
        .contains("needs another URL");
    backup.startBackup("s3://other", DAY_SECONDS);
    assertThat(backup.store.getObjects()).isEqualTo(objects);
    assertThat(backup.countRestoredRows(null)).isEqualTo(1);
  }

  @Test
  void incompleteBaseReplacesNoOtherAndIsNotRestoredFrom() {
    BackupFixture backup = BackupFixture.start(1);
    backup.insertRow();
    backup.startBackup(60);
    backup.waitUntil(() -> backup.archive.readIndex().listRestorableBases().size() == 2);
    List<ArchiveIndex.Base> bases = backup.archive.readIndex().bases();
    backup
        .store
        .getObjects()
        .remove(backup.archive.readBaseManifest(bases.getLast().id()).objects().getFirst().name());
    Instant time = backup.getTrueTime().plusSeconds(20);

    backup.simulation.runFor(75_000);

    assertThat(backup.countRestoredRows(time)).isEqualTo(1);
    backup.simulation.runFor(60_000);
    assertThat(backup.archive.readIndex().listBaseIds())
        .doesNotContain(bases.getFirst().id(), bases.getLast().id());
  }

  @Test
  void stopWaitsForTheDestinationAndCanBeCancelled() {
    BackupFixture backup = BackupFixture.start(3);
    backup.startBackup(DAY_SECONDS);
    backup.store.setFailureSource(() -> true);
    backup.insertRow();

    backup.sendCommand(new BackupRequest.Stop());
    backup.simulation.runFor(60_000);

    BackupResponse.Status status = backup.getStatus();
    assertThat(List.of(status.isRunning(), status.isStopping(), status.isAdvancing()))
        .containsExactly(true, true, false);
    backup.sendCommand(new BackupRequest.CancelStop());
    backup.store.setFailureSource(() -> false);
    backup.simulation.runFor(CATCH_UP_MILLIS);
    backup.insertRow();
    backup.stopBackup();
    assertThat(backup.getStatus().problem()).isNull();
    assertThat(backup.getStatus().ranges()).hasSize(1);
    assertThat(backup.countRestoredRows(null)).isEqualTo(2);
  }

  @Test
  void gapIsReportedAndDelaysAStopUntilItsBaseIsComplete() {
    BackupFixture backup = BackupFixture.start(3);
    backup.startBackup(DAY_SECONDS);
    backup.store.setFailureSource(() -> true);
    IntStream.range(0, 4).forEach(_ -> backup.insertRow());
    IntStream.range(0, 3)
        .forEach(index -> backup.cluster.getMachine(index).setDiskCapacityBytes(1));
    backup.simulation.runFor(CATCH_UP_MILLIS);
    IntStream.range(0, 3)
        .forEach(index -> backup.cluster.getMachine(index).setDiskCapacityBytes(1L << 40));
    backup.simulation.setCallDelay(
        request -> request instanceof BackupRequest.UploadBase ? 100_000 : 0);
    backup.store.setFailureSource(() -> false);

    backup.waitUntil(
        () -> String.valueOf(backup.getStatus().problem()).contains("until a new base"));
    backup.sendCommand(new BackupRequest.Stop());
    backup.simulation.runFor(40_000);

    assertThat(backup.getStatus().isRunning()).isTrue();
    backup.simulation.setCallDelay(_ -> 0);
    backup.waitUntil(() -> !backup.getStatus().isRunning());
    assertThat(backup.countRestoredRows(null)).isEqualTo(4);
  }

  /** Each statement's rollback has the tables of all earlier ones. */
  @ParameterizedTest
  @ValueSource(longs = {0, 15_000})
  void largeMigrationLeavesNoGap(long uploadDelayMillis) {
    BackupFixture backup = BackupFixture.start(1);
    SimulatedConnection connection = backup.cluster.connect(0);
    String columns =
        IntStream.range(0, 25)
            .mapToObj("column_%d text"::formatted)
            .collect(Collectors.joining(", "));
    int tableCount = 200;
    for (int index = 0; index < tableCount; index++) {
      connection.query("CREATE TABLE table_%d (id int PRIMARY KEY, %s)".formatted(index, columns));
    }
    backup.startBackup(DAY_SECONDS);
    backup.simulation.setCallDelay(
        request -> request instanceof BackupRequest.UploadLog ? uploadDelayMillis : 0);

    connection.query("BEGIN");
    for (int index = 0; index < tableCount; index++) {
      connection.query("ALTER TABLE table_%d ADD archived_at timestamptz".formatted(index));
    }
    connection.query("COMMIT");
    backup.simulation.setCallDelay(_ -> 0);
    backup.insertRow();
    backup.stopBackup();

    assertThat(backup.getStatus().ranges()).hasSize(1);
    assertThat(backup.countRestoredRows(null)).isEqualTo(1);
  }

  @Test
  void blockWhoseDefinitionsExceedTheMetadataLogWaitsForTheBackup() {
    BackupFixture backup = BackupFixture.start(1);
    SimulatedConnection connection = backup.cluster.connect(0);
    connection.query(
        "CREATE TABLE documents (id int PRIMARY KEY, body text DEFAULT '%s')"
            .formatted("x".repeat(200_000)));
    backup.startBackup(DAY_SECONDS);
    backup.simulation.setCallDelay(
        request -> request instanceof BackupRequest.UploadLog ? 1_000 : 0);

    connection.query("BEGIN");
    for (int index = 0; index < 100; index++) {
      connection.query("ALTER TABLE documents ADD column_%d int".formatted(index));
    }
    connection.query("COMMIT");
    backup.stopBackup();

    assertThat(backup.getStatus().ranges()).hasSize(1);
  }

  @Test
  void logsWithLargeEntriesAreReadOneAtATime() {
    var backup = new BackupFixture(SimulatedCluster.start(1, 1, 8));
    SimulatedConnection connection = backup.cluster.connect(0);
    connection.query(
        "CREATE TABLE documents (owner_id int, id int, body text, PRIMARY KEY (owner_id, id))");
    backup.startBackup(DAY_SECONDS);
    backup.store.setFailureSource(() -> true);
    backup.simulation.runFor(CATCH_UP_MILLIS);
    for (int ownerId = 0; ownerId < 4; ownerId++) {
      connection.query(
          "INSERT INTO documents SELECT %d, id, repeat('a', 1000000) FROM generate_series(1, 3) id"
              .formatted(ownerId));
    }
    var readMillis = new ArrayList<Long>();
    backup.simulation.setCallDelay(
        request -> {
          if (request instanceof PartitionRequest.Envelope envelope
              && envelope.request() instanceof PartitionRequest.ReadLog read
              && read.maxHeldBytes() == 0) {
            readMillis.add(backup.simulation.getNowMillis());
            return 100;
          }
          return 0;
        });

    backup.store.setFailureSource(() -> false);
    backup.stopBackup();

    assertThat(readMillis).hasSizeGreaterThan(1).doesNotHaveDuplicates();
    backup.verifyArchive();
    assertThat(backup.getStatus().ranges()).hasSize(1);
  }

  @Test
  void omittedRetentionKeepsThatOfItsUrl() {
    BackupFixture backup = BackupFixture.start(1);
    long stored = BackupRequest.Start.STORED_RETENTION;
    backup.startBackup(90 * DAY_SECONDS);

    backup.startBackup(stored);
    assertThat(backup.getStatus().retentionSeconds()).isEqualTo(90 * DAY_SECONDS);
    backup.stopBackup();
    backup.startBackup(stored);
    assertThat(backup.getStatus().retentionSeconds()).isEqualTo(90 * DAY_SECONDS);
    backup.stopBackup();
    backup.startBackup("s3://other", stored);
    assertThat(backup.getStatus().retentionSeconds()).isEqualTo(7 * DAY_SECONDS);
    backup.stopBackup();
    backup.startBackup(stored);
    assertThat(backup.getStatus().retentionSeconds()).isEqualTo(90 * DAY_SECONDS);
  }
}
