package io.kindb.replication.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Disk;
import io.kindb.runtime.netty.FileSystemDisk;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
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
import org.junit.jupiter.api.io.TempDir;

/** The detection of restores, on the real file system. */
class StoreIdentityTest {
  private static final class CrashException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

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
        StoreIdentity.recordBoot(createCrashingDisk(callCount), random, 0);
        hasCrashed = false;
      } catch (CrashException _) {
        // The next boot examines what the interrupted one left.
      }
      assertThat(recordBoot().isRestored()).as("after callCount=%d", callCount).isFalse();
      assertThat(disk.listFiles("replication/stamps")).hasSize(1);
    }
  }

  @Test
  void restoreInPlaceIsSuspectedUntilTheStoreHasCaughtUp() throws Exception {
    recordBoot();
    Map<Path, byte[]> copy = readFiles();
    recordBoot();
    overwriteChangedFiles(copy);

    assertThat(recordBoot().isRestored()).isTrue();
    StoreIdentity secondBoot = recordBoot();
    assertThat(secondBoot.isRestored()).isTrue();
    secondBoot.replaceStamp();
    assertThat(recordBoot().isRestored()).isFalse();
  }

  @Test
  void overrideFileAppliesToOneBoot() throws Exception {
    recordBoot();
    Map<Path, byte[]> copy = readFiles();
    recordBoot();
    overwriteChangedFiles(copy);
    Files.createFile(directory.resolve("assume-complete"));

    assertThat(recordBoot().isRestored()).isFalse();
    assertThat(recordBoot().isRestored()).isFalse();
    overwriteChangedFiles(copy);
    assertThat(recordBoot().isRestored()).isTrue();
  }

  @Test
  void storeOfVersion1IsCompleteButItsCopyIsSuspected() throws Exception {
    Path saltFile = directory.resolve("replication/identity");
    long fingerprint =
        Long.rotateLeft((Long) Files.getAttribute(saltFile, "unix:ino"), 32)
            ^ ((FileTime) Files.getAttribute(saltFile, "unix:ctime")).to(TimeUnit.NANOSECONDS);
    var history =
        new StoreIdentity.History(fingerprint, List.of(new StoreIdentity.Boot(1L << 32, 0)), 0);
    disk.replaceFile(
        "replication/boots", new SealedCodec<>(StoreIdentity.History.class, 1).encode(history));
    Map<Path, byte[]> copy = readFiles();

    assertThat(recordBoot().isRestored()).isFalse();
    overwriteChangedFiles(copy);
    assertThat(recordBoot().isRestored()).isTrue();
  }

  private StoreIdentity recordBoot() {
    return StoreIdentity.recordBoot(disk, random, 0);
  }

  private Disk createCrashingDisk(int successfulCallCount) {
    var remainingCount = new AtomicInteger(successfulCallCount);
    return (Disk)
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (_, method, arguments) -> {
              if (remainingCount.getAndDecrement() == 0) {
                throw new CrashException();
              }
              return method.invoke(disk, arguments);
            });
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
    Thread.sleep(20); // File times advance in ticks of up to 10 ms.
    for (Map.Entry<Path, byte[]> file : copy.entrySet()) {
      Path path = file.getKey();
      if (!Files.exists(path) || !Arrays.equals(Files.readAllBytes(path), file.getValue())) {
        Files.write(path, file.getValue());
      }
    }
  }
}
