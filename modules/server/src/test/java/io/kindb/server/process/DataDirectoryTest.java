package io.kindb.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.DirectoryStream;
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

  @Test
  void discardedStoreOpensBesideItsReplacement() throws IOException {
    try (DataDirectory replacement = DataDirectory.open(root)) {
      replacement.getDisk().replaceFile("control/identity", new byte[] {1});
      replacement.markStoreInvalid("WAL is missing");
      replacement.discardStoreIfInvalid();
      replacement.getDisk().replaceFile("control/identity", new byte[] {2});

      try (DirectoryStream<Path> paths = Files.newDirectoryStream(root, "discarded-*");
          DataDirectory discarded = DataDirectory.open(paths.iterator().next())) {
        discarded.discardStoreIfInvalid();

        assertThat(discarded.getDisk().readFile("control/identity")).containsExactly(1);
        assertThat(replacement.getDisk().readFile("control/identity")).containsExactly(2);
      }
    }
  }

  @Test
  void corruptFormatFileDiscardsTheStore() throws IOException {
    createStore("KinDB dAta directory, version 2\n");

    try (DataDirectory directory = DataDirectory.open(root)) {
      directory.discardStoreIfInvalid();
    }

    assertThat(root.resolve("control/identity")).doesNotExist();
    assertThat(root).isDirectoryRecursivelyContaining("glob:**/discarded-*/control/identity");
  }

  @Test
  void laterFormatIsRefusedAndKept() throws IOException {
    createStore("KinDB data directory, version 3\n");

    assertThatThrownBy(() -> DataDirectory.open(root)).hasMessageContaining("format");

    assertThat(root.resolve("control/identity")).exists();
    assertThat(root.resolve("format")).hasContent("KinDB data directory, version 3");
  }

  @Test
  void foreignFileInTheTemporaryDirectoryIsRefusedAndKept() throws IOException {
    Path file = Files.createFile(Files.createDirectory(root.resolve("tmp")).resolve("1"));

    assertThatThrownBy(() -> DataDirectory.open(root)).hasMessageContaining("neither empty");

    assertThat(file).exists();
  }

  private void createStore(String format) throws IOException {
    Files.createFile(Files.createDirectory(root.resolve("control")).resolve("identity"));
    Files.writeString(root.resolve("format"), format);
  }
}
