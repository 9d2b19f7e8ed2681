package io.kindb.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

@EnabledOnOs(OS.LINUX)
class VolatileDirectoryTest {
  static final class TmpfsFactory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
        throws IOException {
      return Files.createTempDirectory(Path.of("/dev/shm"), "junit");
    }
  }

  @TempDir(factory = TmpfsFactory.class)
  private Path parent;

  @Test
  void nextProcessReadsTheLastWrite() throws IOException {
    writeFile(parent);
    assertThat(new VolatileDirectory(parent).readFile("store")).containsExactly(2);
  }

  /** The reader stands for the next process after a kill at the instant of its read. */
  @Test
  void fileIsCompleteAtEveryInstantOfAStart() throws Exception {
    writeFile(parent);
    var starts =
        new FutureTask<Void>(
            () -> {
              for (int index = 0; index < 200; index++) {
                writeFile(parent);
              }
              return null;
            });
    Path path = parent.resolve("kindb-" + Files.getAttribute(parent, "unix:uid")).resolve("store");
    new Thread(starts).start();
    while (!starts.isDone()) {
      assertThat(Files.readAllBytes(path)).hasSize(1);
    }
    starts.get();
  }

  @Test
  void failedReplacementLeavesNoStaleFile() throws IOException {
    writeFile(parent);
    Files.createDirectory(
        parent.resolve("kindb-" + Files.getAttribute(parent, "unix:uid")).resolve("new-store"));

    writeFile(parent);

    assertThat(new VolatileDirectory(parent).readFile("store")).isNull();
  }

  @Test
  void keepsNoFileOnADisk(@TempDir Path diskDirectory) throws IOException {
    assumeFalse(Files.getFileStore(diskDirectory).type().equals("tmpfs"));
    writeFile(diskDirectory);
    assertThat(diskDirectory).isEmptyDirectory();
  }

  @Test
  void keepsNoFileIfTheParentIsMissing() throws IOException {
    writeFile(parent.resolve("missing"));
    assertThat(new VolatileDirectory(parent.resolve("missing")).readFile("store")).isNull();
  }

  @Test
  void evictsTheOldestFileAtTheLimit() throws IOException {
    Path directory =
        Files.createDirectory(parent.resolve("kindb-" + Files.getAttribute(parent, "unix:uid")));
    for (int index = 0; index < VolatileDirectory.MAX_FILE_COUNT; index++) {
      Path path = Files.createFile(directory.resolve("old-" + index));
      Files.setLastModifiedTime(path, FileTime.fromMillis(index));
    }

    writeFile(parent);

    assertThat(directory.toFile().list())
        .hasSize(VolatileDirectory.MAX_FILE_COUNT)
        .contains("store")
        .doesNotContain("old-0");
  }

  private static void writeFile(Path parent) throws IOException {
    try (var directory = new VolatileDirectory(parent)) {
      directory.writeFile("store", new byte[] {1});
      directory.writeFile("store", new byte[] {2});
    }
  }
}
