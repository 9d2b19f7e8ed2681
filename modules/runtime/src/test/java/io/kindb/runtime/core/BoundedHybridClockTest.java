package io.kindb.runtime.core;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.runtime.CorruptDataException;
import io.kindb.runtime.netty.FileSystemDisk;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BoundedHybridClockTest {
  @Test
  void everyFlippedBitOfTheFileIsCorruption(@TempDir Path directory) throws Exception {
    try (FileSystemDisk disk = FileSystemDisk.open(directory)) {
      var _ = new BoundedHybridClock(disk, () -> 1, Runnable::run);
      byte[] content = disk.readFile("clock");
      for (int bitIndex = 0; bitIndex < 8 * content.length; bitIndex++) {
        byte[] damaged = content.clone();
        damaged[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
        Files.write(directory.resolve("clock"), damaged);

        assertThatThrownBy(() -> new BoundedHybridClock(disk, () -> 1, Runnable::run))
            .isInstanceOf(CorruptDataException.class);
      }
    }
  }
}
