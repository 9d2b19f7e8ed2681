package io.kindb.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.replication.InvalidStoreException;
import io.kindb.replication.store.CheckpointStore;
import io.kindb.runtime.CorruptDataException;
import io.kindb.storage.rocksdb.RocksStorage;
import io.kindb.storage.rocksdb.StorageMemory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;

/** A start on storage that lacks its checkpoint changes none of the storage's files. */
class DamagedStorageTest {
  private static final String CHECKPOINT_MESSAGE =
      "storage has the checkpoint at position=0, expected position=100";

  private DataDirectory directory;
  private Path storagePath;

  @BeforeEach
  void publishCheckpoint(@TempDir Path root) {
    directory = DataDirectory.open(root);
    storagePath = directory.getStoragePath();
    CheckpointStore.publishReplayPosition(directory.getDisk(), 100);
  }

  @AfterEach
  void closeDirectory() {
    directory.close();
  }

  @Test
  void failedStartCreatesNoStorage() {
    assertThatThrownBy(this::openServer)
        .isInstanceOf(InvalidStoreException.class)
        .hasMessage(CHECKPOINT_MESSAGE);
    assertThat(storagePath).doesNotExist();
  }

  @Test
  void startWithoutCurrentChangesNoFile() throws Exception {
    writeTableFile();
    Files.delete(storagePath.resolve("CURRENT"));
    Map<Path, ByteBuffer> expectedFiles = readFiles();

    assertThatThrownBy(this::openServer)
        .isInstanceOf(CorruptDataException.class)
        .hasMessageEndingWith("CURRENT is missing");
    assertThat(readFiles()).isEqualTo(expectedFiles);
  }

  @Test
  void startWithATruncatedManifestChangesNoFile() throws Exception {
    int earlierSizeBytes = writeTableFile();
    Path manifest = findManifest();
    Files.write(manifest, Arrays.copyOf(Files.readAllBytes(manifest), earlierSizeBytes));
    Map<Path, ByteBuffer> expectedFiles = readFiles();

    assertThatThrownBy(this::openServer).hasMessage(CHECKPOINT_MESSAGE);
    assertThat(readFiles()).isEqualTo(expectedFiles);
  }

  private void openServer() {
    ServerOptions options =
        ServerOptionsTest.createOptions(
            "127.0.0.1", new Credentials(Secret.create(""), Secret.create("")));
    new Server(options, directory, Assertions::fail).close();
  }

  /** Returns the size of the manifest before it named the table file. */
  private int writeTableFile() throws Exception {
    RocksStorage.open(storagePath, new StorageMemory(64 << 20, 8 << 20), 1).close();
    try (RocksDB database = RocksDB.open(storagePath.toString());
        var options = new FlushOptions()) {
      int sizeBytes = (int) Files.size(findManifest());
      database.put(new byte[32], new byte[1]);
      database.flush(options);
      return sizeBytes;
    }
  }

  private Path findManifest() throws IOException {
    return storagePath.resolve(Files.readString(storagePath.resolve("CURRENT")).strip());
  }

  private Map<Path, ByteBuffer> readFiles() throws IOException {
    var contents = new TreeMap<Path, ByteBuffer>();
    try (Stream<Path> paths = Files.list(storagePath)) {
      for (Path path : paths.toList()) {
        contents.put(path, ByteBuffer.wrap(Files.readAllBytes(path)));
      }
    }
    return contents;
  }
}
