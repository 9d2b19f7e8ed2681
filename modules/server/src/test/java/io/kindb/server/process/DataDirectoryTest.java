package io.kindb.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  @TempDir private Path root;

  @Test
  void interruptedDiscardResumesAndKeepsOnlyThePeerAddresses() throws IOException {
    try (DataDirectory directory = DataDirectory.open(root)) {
      for (String name : List.of("control/peers", "control/identity", "wal/1")) {
        directory.getDisk().replaceFile(name, new byte[] {1});
      }
      directory.discardStoreIfInvalid();
      assertThat(root.resolve("wal/1")).exists();
      directory.markStoreInvalid("checksum mismatch");
      Files.move(root.resolve("control"), root.resolve("discarded/control"));
    }
    try (DataDirectory directory = DataDirectory.open(root)) {
      directory.discardStoreIfInvalid();
      assertThat(directory.getDisk().listFiles("control")).containsExactly("control/peers");
      assertThat(directory.getDisk().listFiles("wal")).isEmpty();
    }
    try (Stream<Path> entries = Files.list(root)) {
      assertThat(entries).filteredOn(entry -> Files.exists(entry.resolve("wal/1"))).hasSize(1);
    }
  }
}
