package io.kindb.replication.store;

import static io.kindb.replication.raft.StoreTrust.PROVEN;
import static io.kindb.replication.raft.StoreTrust.RESTORED;
import static io.kindb.replication.raft.StoreTrust.UNPROVEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.Disk;
import io.kindb.runtime.netty.FileSystemDisk;
import io.kindb.simulator.runtime.SimulatedNode;
import io.kindb.simulator.runtime.Simulation;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The detection of restores, on the real file system. */
class StoreIdentityTest {
  private static final int VERSION_WITHOUT_END_MARKER = 3;

  private static final class CrashException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** File times advance in ticks of up to 10 ms. */
  private static final long FILE_TIME_DELAY_MILLIS = 20;

  private final SplittableRandom random = new SplittableRandom(1);
  @TempDir private Path directory;
  private FileSystemDisk disk;

  @BeforeEach
  void openDisk() {
    disk = FileSystemDisk.open(directory);
    StoreIdentity.readOrCreateSalt(disk, random);
  }

  @AfterEach
  void closeDisk() {
    disk.close();
  }

  @Test
  void crashAtAnyStepOfABootIsNoRestore() {
    recordBoot();
    boolean hasCrashed = true;
    for (int callCount = 0; hasCrashed; callCount++) {
      try {
        StoreIdentity.recordBoot(createCrashingDisk(callCount), random, 0, ClusterVersion.LATEST);
        hasCrashed = false;
      } catch (CrashException _) {
        // The next boot examines what the interrupted one left.
      }
      StoreIdentity identity = StoreIdentity.recordBoot(disk, random, 0, ClusterVersion.LATEST);
      assertThat(identity.getFileTrust()).as("after callCount=%d", callCount).isEqualTo(PROVEN);
      if (OS.LINUX.isCurrentOs()) {
        assertThat(identity.getSuspectBootId()).as("after callCount=%d", callCount).isZero();
      }
      assertThat(disk.listStamps("replication/stamps")).hasSize(1);
    }
  }

  @Test
  void restoreInPlaceIsSuspectedUntilTheStoreHasCaughtUp() throws Exception {
    recordBoot();
    Map<Path, byte[]> copy = readFiles();
    recordBoot();
    overwriteChangedFiles(copy);

    assertThat(recordBoot().getFileTrust()).isEqualTo(RESTORED);
    StoreIdentity secondBoot = recordBoot();
    assertThat(secondBoot.getFileTrust()).isEqualTo(RESTORED);
    secondBoot.replaceStamp();
    assertThat(recordBoot().getFileTrust()).isEqualTo(PROVEN);
  }

  @Test
  void overrideFileAppliesToOneBoot() throws Exception {
    recordBoot();
    Map<Path, byte[]> copy = readFiles();
    recordBoot();
    overwriteChangedFiles(copy);
    Files.createFile(directory.resolve("assume-complete"));

    assertThat(recordBoot().getFileTrust()).isEqualTo(PROVEN);
    assertThat(recordBoot().getFileTrust()).isEqualTo(PROVEN);
    overwriteChangedFiles(copy);
    assertThat(recordBoot().getFileTrust()).isEqualTo(RESTORED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unsyncedCopySurvivesAPowerLossAfterItsBoot(boolean isAssumedComplete) {
    SimulatedNode node = new Simulation(1).addNode(1);
    StoreIdentity.readOrCreateSalt(node.getDisk(), random);
    StoreIdentity.recordBoot(node.getDisk(), random, 0, ClusterVersion.LATEST);
    node.restoreDisk(node.copyDisk());
    Disk copy = node.getDisk();
    var content = new byte[100];
    random.nextBytes(content);
    List<String> names = List.of("format", "control/identity", "snapshots/1", "storage/1.sst");
    names.forEach(name -> copy.openFile(name).write(0, content, 0, content.length));
    if (isAssumedComplete) {
      copy.replaceFile("assume-complete", new byte[0]);
    }

    StoreIdentity.recordBoot(copy, random, 0, ClusterVersion.LATEST);
    node.start();
    node.crash();

    assertThat(names).allSatisfy(name -> assertThat(copy.readFile(name)).isEqualTo(content));
  }

  private void writeHistoryOfVersion1() throws IOException {
    Path saltFile = directory.resolve("replication/identity");
    long fingerprint =
        Long.rotateLeft((Long) Files.getAttribute(saltFile, "unix:ino"), 32)
            ^ ((FileTime) Files.getAttribute(saltFile, "unix:ctime")).to(TimeUnit.NANOSECONDS);
    var history =
        new StoreIdentity.History(fingerprint, List.of(new StoreIdentity.Boot(1L << 32, 0)), 0, 0);
    disk.replaceFile(
        "replication/boots", new SealedCodec<>(StoreIdentity.History.class, 1).encode(history));
  }

  /** The salt is written to a temporary file before its directory is created. */
  private void createStoreOfVersion1WithAnOlderSalt() throws Exception {
    Path saltFile = directory.resolve("replication/identity");
    Path temporaryFile = Files.move(saltFile, directory.resolve("salt"));
    Files.delete(saltFile.getParent());
    Thread.sleep(FILE_TIME_DELAY_MILLIS);
    Files.write(temporaryFile, Files.readAllBytes(temporaryFile));
    Files.createDirectory(saltFile.getParent());
    Files.move(temporaryFile, saltFile);
    writeHistoryOfVersion1();
  }

  @Test
  void saltOfVersion1MayBeOlderThanItsDirectory() throws Exception {
    createStoreOfVersion1WithAnOlderSalt();
    assertThat(recordBoot().getFileTrust()).isEqualTo(UNPROVEN);
  }

  @Test
  void copyOfHardLinksOfVersion1IsSuspectedWithoutItsOriginal(@TempDir Path copy) throws Exception {
    createStoreOfVersion1WithAnOlderSalt();
    openHardLinkCopy(copy);
    Files.delete(directory.resolve("replication/identity"));
    assertThat(recordBoot().getFileTrust()).isEqualTo(RESTORED);
  }

  @Test
  void storeOfVersion1IsNoCopyButItsCopyIsSuspected() throws Exception {
    writeHistoryOfVersion1();
    Map<Path, byte[]> copy = readFiles();

    StoreIdentity identity = recordBoot();
    assertThat(identity.getFileTrust()).isEqualTo(UNPROVEN);
    identity.replaceStamp();
    overwriteChangedFiles(copy);
    assertThat(recordBoot().getFileTrust()).isEqualTo(RESTORED);
  }

  @Test
  void hardLinkToAFileStampIsInvalidOnceTheStampIsDeleted() throws Exception {
    long fingerprint = disk.createStamp("replication/stamps/1");
    Path link =
        Files.createLink(directory.resolve("link"), directory.resolve("replication/stamps/1"));

    disk.deleteStamp("replication/stamps/1");

    assertThat(link).exists();
    assertThat(disk.hasFingerprint("link", fingerprint)).isFalse();
  }

  @Test
  void copyOfHardLinksIsSuspected(@TempDir Path copy) throws Exception {
    recordBoot();
    openHardLinkCopy(copy);
    assertThat(recordBoot().getFileTrust()).isEqualTo(RESTORED);
  }

  @Test
  void copyOfHardLinksWithoutAnEndMarkerIsSuspected(@TempDir Path copy) throws Exception {
    createStoreWithoutEndMarker();
    openHardLinkCopy(copy);
    assertThat(recordBoot().getFileTrust()).isEqualTo(RESTORED);
  }

  /** Release 0.2.0 unlinks a stamp without invalidating it, which leaves the copy one link. */
  @Test
  void copyOfHardLinksIsSuspectedAfterThePreviousReleaseDeletedItsStamp(@TempDir Path copy)
      throws Exception {
    createStoreWithoutEndMarker();
    openHardLinkCopy(copy);
    Files.delete(directory.resolve("replication/stamps/1"));
    assertThat(recordBoot().getFileTrust()).isEqualTo(RESTORED);
  }

  @Test
  void stampThatIsLinkedIntoItsOriginalDirectoryIsSuspected(@TempDir Path copy) throws Exception {
    createStoreWithoutEndMarker();
    Path stamp = directory.resolve("replication/stamps/1");
    Files.createLink(stamp, Files.move(stamp, copy.resolve("1")));
    assertThat(recordBoot().getFileTrust()).isEqualTo(RESTORED);
  }

  @Test
  void chmodOfAStoreWithoutAnEndMarkerIsNoRestore() throws Exception {
    createStoreWithoutEndMarker();
    BasicFileAttributes attributes =
        Files.readAttributes(directory.resolve("replication/stamps/1"), BasicFileAttributes.class);
    assumeTrue(
        attributes.creationTime().compareTo(attributes.lastModifiedTime()) > 0,
        "without birth times, chmod changes the fingerprint");
    runFileCommand("chmod", "-R", "g+w", directory.toString());
    assertThat(recordBoot().getFileTrust()).isEqualTo(UNPROVEN);
  }

  private void createStoreWithoutEndMarker() {
    recordBoot();
    disk.listStamps(WalEndMarker.DIRECTORY).forEach(disk::deleteStamp);
  }

  private void openHardLinkCopy(Path copy) throws Exception {
    runFileCommand("cp", "-al", directory + "/.", copy.toString());
    disk.close();
    disk = FileSystemDisk.open(copy);
  }

  private static void runFileCommand(String... command) throws Exception {
    Thread.sleep(FILE_TIME_DELAY_MILLIS);
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
  }

  @Test
  void markerOfACopyIsSuspectedAlthoughTheStampIsUnchanged() throws Exception {
    StoreIdentity identity = recordBoot();
    String copiedName = disk.listStamps(WalEndMarker.DIRECTORY).getFirst();
    identity.getEndMarker().advancePosition(100);

    disk.listStamps(WalEndMarker.DIRECTORY).forEach(name -> disk.rename(name, "deleted"));
    Thread.sleep(FILE_TIME_DELAY_MILLIS);
    Files.createDirectory(directory.resolve(copiedName));

    assertThat(recordBoot().getFileTrust()).isEqualTo(RESTORED);
    assertThat(recordBoot().getFileTrust()).isEqualTo(RESTORED);
  }

  @Test
  void absentMarkerIsSuspectedOnceEveryStoreHasOne() {
    recordBoot();
    disk.listStamps(WalEndMarker.DIRECTORY).forEach(disk::deleteStamp);
    assertThat(StoreIdentity.recordBoot(disk, random, 0, 3).getFileTrust()).isEqualTo(UNPROVEN);

    disk.listStamps(WalEndMarker.DIRECTORY).forEach(disk::deleteStamp);
    assertThat(StoreIdentity.recordBoot(disk, random, 0, 4).getFileTrust()).isEqualTo(RESTORED);
  }

  @Test
  void walBeforeThePreviousBootOpensAsACopyWithoutItsStampAndMarker() {
    long firstBootId = recordBoot().getBootId();
    StoreIdentity.recordBoot(disk, random, 100, VERSION_WITHOUT_END_MARKER);
    disk.listStamps(WalEndMarker.DIRECTORY).forEach(disk::deleteStamp);
    assertThatThrownBy(this::recordBoot).hasMessageContaining("before the previous boot");

    disk.listStamps("replication/stamps").forEach(disk::deleteStamp);

    assertThat(recordBoot().getFileTrust()).isEqualTo(RESTORED);
    assertThat(recordBoot().hasHistory(firstBootId, 50)).isFalse();
  }

  @Test
  void orderlyStopReplacesTheStampOfACompleteStoreOnly() {
    StoreIdentity identity = recordBoot();
    List<String> stampNames = disk.listStamps("replication/stamps");
    identity.recordStop();
    assertThat(disk.listStamps("replication/stamps")).doesNotContainAnyElementsOf(stampNames);

    disk.listStamps("replication/stamps").forEach(disk::deleteStamp);
    recordBoot().recordStop();
    assertThat(recordBoot().getFileTrust()).isEqualTo(RESTORED);
  }

  @Test
  void restoreAfterABootOfThePreviousReleaseIsSuspected() throws Exception {
    recordBoot();
    Map<Path, byte[]> copy = readFiles();

    // Release 0.2.0 deletes only stamps that are files, and does not rename the end marker.
    disk.listFiles("replication/stamps").forEach(disk::deleteFile);
    overwriteChangedFiles(copy);

    assertThat(recordBoot().getFileTrust()).isEqualTo(RESTORED);
  }

  /** Overlayfs cannot rename a directory of a lower layer. */
  @Test
  void bootRenamesNoMarkerOfAnEarlierBoot() {
    recordBoot();
    List<String> lowerLayerNames = disk.listStamps(WalEndMarker.DIRECTORY);
    Disk overlayDisk =
        createProxyDisk(
            (_, method, arguments) -> {
              if (method.getName().equals("renameStamp")) {
                assertThat(arguments[0]).isNotIn(lowerLayerNames);
              }
              return method.invoke(disk, arguments);
            });

    StoreIdentity identity =
        StoreIdentity.recordBoot(overlayDisk, random, 100, ClusterVersion.LATEST);
    identity.getEndMarker().advancePosition(200);

    assertThat(disk.listStamps(WalEndMarker.DIRECTORY)).hasSize(1);
    assertThat(identity.getEndMarker().verifyPosition(200)).isTrue();
  }

  private StoreIdentity recordBoot() {
    return StoreIdentity.recordBoot(disk, random, 0, VERSION_WITHOUT_END_MARKER);
  }

  private Disk createCrashingDisk(int successfulCallCount) {
    var remainingCount = new AtomicInteger(successfulCallCount);
    return createProxyDisk(
        (_, method, arguments) -> {
          if (remainingCount.getAndDecrement() == 0) {
            throw new CrashException();
          }
          return method.invoke(disk, arguments);
        });
  }

  private static Disk createProxyDisk(InvocationHandler handler) {
    return (Disk)
        Proxy.newProxyInstance(Disk.class.getClassLoader(), new Class<?>[] {Disk.class}, handler);
  }

  private Map<Path, byte[]> readFiles() throws IOException {
    var contents = new TreeMap<Path, byte[]>();
    try (Stream<Path> paths = Files.walk(directory.resolve("replication"))) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        contents.put(path, Files.readAllBytes(path));
      }
    }
    return contents;
  }

  /**
   * Acts as {@code rsync --inplace --checksum}, which touches the fewest files and deletes none.
   */
  private static void overwriteChangedFiles(Map<Path, byte[]> copy) throws Exception {
    Thread.sleep(FILE_TIME_DELAY_MILLIS);
    for (Map.Entry<Path, byte[]> file : copy.entrySet()) {
      Path path = file.getKey();
      if (!Files.exists(path) || !Arrays.equals(Files.readAllBytes(path), file.getValue())) {
        Files.write(path, file.getValue());
      }
    }
  }
}
