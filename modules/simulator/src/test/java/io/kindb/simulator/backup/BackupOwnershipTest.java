package io.kindb.simulator.backup;

import static io.kindb.simulator.backup.BackupFixture.CATCH_UP_MILLIS;
import static io.kindb.simulator.backup.BackupFixture.DAY_SECONDS;
import static io.kindb.simulator.backup.BackupFixture.URL;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.backup.protocol.BackupRequest;
import io.kindb.runtime.NodeAddress;
import io.kindb.simulator.runtime.SimulatedNode;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A clone that starts before the original changes nothing in the original's backup. */
class BackupOwnershipTest {
  private static final String REFUSAL = "needs another URL";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cloneThatStartsFirstChangesNoObject(boolean isStoppedAtTheCopy) {
    BackupFixture backup = BackupFixture.start(3);
    backup.startBackup(DAY_SECONDS);
    if (isStoppedAtTheCopy) {
      backup.stopBackup();
    }
    var objects = new TreeMap<String, byte[]>();

    backup.restartNodes(
        machines -> {
          objects.putAll(backup.store.getObjects());
          machines.forEach(BackupOwnershipTest::replaceDiskByCopy);
        });
    backup.insertRow();
    backup.simulation.runFor(CATCH_UP_MILLIS);
    backup.restartNodes(_ -> {});
    backup.simulation.runFor(CATCH_UP_MILLIS);

    if (!isStoppedAtTheCopy) {
      assertThat(backup.getStatus().problem()).contains(REFUSAL);
    }
    assertStartIsRefused(backup);
    assertThat(backup.store.getObjects()).isEqualTo(objects);
  }

  @Test
  void cloneOfAVolumeAtAnotherAddressChangesNoObject() {
    BackupFixture backup = BackupFixture.start(1);
    backup.startBackup(DAY_SECONDS);
    var objects = new TreeMap<String, byte[]>();

    backup.restartNodes(
        machines -> {
          objects.putAll(backup.store.getObjects());
          SimulatedNode stoppedMachine = backup.simulation.addNode(1);
          NodeAddress cloneAddress = stoppedMachine.getAddress();
          stoppedMachine.setAddress(machines.getFirst().getAddress());
          machines.getFirst().setAddress(cloneAddress);
        });
    backup.simulation.runFor(CATCH_UP_MILLIS);

    assertThat(backup.getStatus().problem()).contains(REFUSAL);
    assertThat(backup.store.getObjects()).isEqualTo(objects);
  }

  @Test
  void cloneWithABackupOfItsOwnCannotReturnToThatOfTheOriginal() {
    BackupFixture backup = BackupFixture.start(3);
    backup.startBackup(DAY_SECONDS);
    backup.restartNodes(machines -> machines.forEach(BackupOwnershipTest::replaceDiskByCopy));
    var objects = new TreeMap<>(backup.store.getObjects());

    backup.sendCommand(new BackupRequest.ForceStop());
    backup.startBackup("s3://other", DAY_SECONDS);
    backup.restartNodes(_ -> {});
    backup.stopBackup();

    assertStartIsRefused(backup);
    backup.startBackup("s3://other", DAY_SECONDS);
    assertThat(backup.store.getObjects()).isEqualTo(objects);
  }

  @Test
  void forcedStartContinuesTheRangeOfAMovedCluster() {
    BackupFixture backup = BackupFixture.start(3);
    backup.startBackup(DAY_SECONDS);
    backup.restartNodes(machines -> machines.forEach(BackupOwnershipTest::replaceDiskByCopy));
    backup.insertRow();
    backup.simulation.runFor(CATCH_UP_MILLIS);

    backup.sendCommand(new BackupRequest.Start(URL, DAY_SECONDS, /* isForced= */ true));
    backup.restartNodes(_ -> {});

    assertBackupContinues(backup);
  }

  @Test
  void clusterWhoseNodesAreMovedOneAtATimeKeepsItsBackup() {
    BackupFixture backup = BackupFixture.start(3);
    backup.startBackup(DAY_SECONDS);

    for (int index = 0; index < 3; index++) {
      backup.cluster.stopNode(index);
      replaceDiskByCopy(backup.cluster.getMachine(index));
      backup.cluster.startNode(index);
      backup.cluster.waitUntilReady();
      backup.simulation.runFor(CATCH_UP_MILLIS);
    }

    assertBackupContinues(backup);
  }

  @Test
  void oneOriginalStoreProvesTheOwnership() {
    BackupFixture backup = BackupFixture.start(3);
    backup.startBackup(DAY_SECONDS);

    for (int originalIndex = 0; originalIndex < 3; originalIndex++) {
      SimulatedNode original = backup.cluster.getMachine(originalIndex);
      backup.restartNodes(
          machines ->
              machines.stream()
                  .filter(machine -> !machine.equals(original))
                  .forEach(BackupOwnershipTest::replaceDiskByCopy));
      backup.simulation.runFor(CATCH_UP_MILLIS);
    }

    assertBackupContinues(backup);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesOfTheLastReleaseOwnTheBackupUnlessTheyAreCopies(boolean areCopies) {
    BackupFixture backup = BackupFixture.start(3);
    backup.startBackup(DAY_SECONDS);

    backup.restartNodes(
        machines -> {
          machines.forEach(machine -> machine.getDisk().deleteFile("backup/ownership"));
          if (areCopies) {
            machines.forEach(BackupOwnershipTest::replaceDiskByCopy);
          }
        });

    if (areCopies) {
      assertStartIsRefused(backup);
    } else {
      assertBackupContinues(backup);
    }
  }

  private static void replaceDiskByCopy(SimulatedNode machine) {
    machine.restoreDisk(machine.copyDisk());
  }

  private static void assertStartIsRefused(BackupFixture backup) {
    assertThat(backup.sendCommand(new BackupRequest.Start(URL, DAY_SECONDS)).toString())
        .contains(REFUSAL);
  }

  private static void assertBackupContinues(BackupFixture backup) {
    int rowCount = backup.insertRow();
    backup.stopBackup();

    assertThat(backup.getStatus().ranges()).hasSize(1);
    assertThat(backup.countRestoredRows(null)).isEqualTo(rowCount);
  }
}
