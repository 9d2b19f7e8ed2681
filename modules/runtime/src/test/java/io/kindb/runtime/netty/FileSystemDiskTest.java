package io.kindb.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.kindb.runtime.Disk;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class FileSystemDiskTest {
  @TempDir private Path directory;

  @Test
  void writesListsAndDeletesFiles() {
    try (FileSystemDisk disk = FileSystemDisk.open(directory)) {
      try (Disk.DiskFile file = disk.openFile("log/2")) {
        file.write(1, new byte[] {7, 8, 9}, 1, 2);
        file.sync();
        assertThat(file.read(0, 100)).containsExactly(0, 8, 9);
        assertThat(file.read(50, 1)).isEmpty();
      }
      disk.replaceFile("log/1", new byte[] {1});
      assertThat(disk.listFiles("log")).containsExactly("log/1", "log/2");
      disk.deleteFile("log/1");
      assertThat(disk.readFile("log/1")).isNull();
      assertThat(disk.listFiles("absent")).isEmpty();
    }
  }

  @Test
  void refusesADirectoryThatIsInUse() {
    try (var _ = FileSystemDisk.open(directory)) {
      assertThatThrownBy(() -> FileSystemDisk.open(directory))
          .hasMessageContaining("another node is using it");
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void syncOfAllFilesKeepsTheLockAndSkipsBrokenLinks() throws Exception {
    try (FileSystemDisk disk = FileSystemDisk.open(directory)) {
      disk.replaceFile("log/1", new byte[] {1});
      Files.createSymbolicLink(directory.resolve("dangling"), directory.resolve("absent"));
      Files.createSymbolicLink(directory.resolve("log/cycle"), directory);

      disk.syncAllFiles();

      Path lockFile = directory.resolve(FileSystemDisk.LOCK_FILE_NAME).toRealPath();
      assertThat(readDescriptorInfo(lockFile)).contains("POSIX");
    }
  }

  /** The parent is on sysfs, which fails each sync of a directory with EINVAL, as squashfs does. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void parentOfAMountPointIsNotSynced() throws Exception {
    Path mountPoint = Path.of("/sys/fs/cgroup");
    assumeTrue(Files.readString(Path.of("/proc/self/mounts")).contains(" " + mountPoint + " "));

    assertThatCode(() -> SyncVisitor.syncDirectoryEntry(mountPoint)).doesNotThrowAnyException();
  }

  /** Returns the kernel's description of the descriptors of {@code file}, with their locks. */
  private static String readDescriptorInfo(Path file) throws IOException {
    var info = new StringBuilder();
    try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path descriptor : descriptors) {
        try {
          if (Files.readSymbolicLink(descriptor).equals(file)) {
            info.append(Files.readString(Path.of("/proc/self/fdinfo/" + descriptor.getFileName())));
          }
        } catch (NoSuchFileException _) {
          // Another thread has closed the descriptor.
        }
      }
    }
    return info.toString();
  }

  @Test
  void stampRestoredFromCopyHasAnotherFingerprint() throws Exception {
    try (FileSystemDisk disk = FileSystemDisk.open(directory)) {
      long fingerprint = disk.createStamp("stamp");
      assertThat(disk.hasFingerprint("stamp", fingerprint)).isTrue();
      Path stamp = directory.resolve("stamp");
      Path copy = Files.copy(stamp, directory.resolve("copy"), StandardCopyOption.COPY_ATTRIBUTES);
      Files.delete(stamp);
      assertThat(disk.hasFingerprint("stamp", fingerprint)).isFalse();

      // The new file may get the old inode, but not within the same tick of the kernel's clock.
      Thread.sleep(20);
      Files.copy(copy, stamp, StandardCopyOption.COPY_ATTRIBUTES);
      assertThat(disk.hasFingerprint("stamp", fingerprint)).isFalse();
    }
  }

  @Test
  void directoryStampInACopyOfHardLinksHasAnotherId() throws Exception {
    Path original = directory.resolve("original");
    Path copy = directory.resolve("copy");
    long stampId;
    try (FileSystemDisk disk = FileSystemDisk.open(original)) {
      disk.createDirectoryStamp("stamp");
      stampId = disk.readStampId("stamp");
    }
    Thread.sleep(20); // File times advance in ticks of up to 10 ms.

    assertThat(
            new ProcessBuilder("cp", "-al", original.toString(), copy.toString()).start().waitFor())
        .isZero();

    try (FileSystemDisk disk = FileSystemDisk.open(copy)) {
      assertThat(disk.readStampId("stamp")).isNotEqualTo(stampId);
    }
  }

  /** Overlayfs may give a directory another inode number at each mount. */
  @Test
  void stampIdWithBirthTimeIsIndependentOfTheInodeNumber() {
    FileTime time = FileTime.fromMillis(1_000);

    assertThat(new StampAttributes(1, time, time, false).computeId())
        .isEqualTo(new StampAttributes(2, time, time, false).computeId())
        .isNotEqualTo(new StampAttributes(1, FileTime.fromMillis(1_001), time, false).computeId());
  }

  @Test
  void stampWithBirthTimeKeepsFingerprintWhenItsModeAndOwnerAreSet() throws Exception {
    try (FileSystemDisk disk = FileSystemDisk.open(directory)) {
      long fingerprint = disk.createStamp("stamp");
      Path stamp = directory.resolve("stamp");
      BasicFileAttributes attributes = Files.readAttributes(stamp, BasicFileAttributes.class);
      boolean hasBirthTime = attributes.creationTime().compareTo(attributes.lastModifiedTime()) > 0;

      Thread.sleep(20);
      Files.setPosixFilePermissions(stamp, PosixFilePermissions.fromString("rw-rw----"));
      Files.setOwner(stamp, Files.getOwner(stamp));

      assertThat(disk.hasFingerprint("stamp", fingerprint)).isEqualTo(hasBirthTime);
    }
  }
}
