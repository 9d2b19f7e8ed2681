package io.kindb.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.runtime.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.Test;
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
  void fingerprintDiffersForACopy() throws IOException {
    try (FileSystemDisk disk = FileSystemDisk.open(directory)) {
      disk.replaceFile("identity", new byte[] {1});
      long fingerprint = disk.getFileFingerprint("identity");
      Files.copy(
          directory.resolve("identity"),
          directory.resolve("copy"),
          StandardCopyOption.COPY_ATTRIBUTES);
      assertThat(disk.getFileFingerprint("identity")).isEqualTo(fingerprint);
      assertThat(disk.getFileFingerprint("copy")).isNotEqualTo(fingerprint);
    }
  }
}
