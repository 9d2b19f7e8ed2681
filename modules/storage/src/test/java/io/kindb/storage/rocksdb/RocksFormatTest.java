package io.kindb.storage.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.runtime.CorruptDataException;
import io.kindb.runtime.UnknownFormatException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** A later format must stop the node, whereas corruption makes it discard its store. */
class RocksFormatTest {
  private static final StorageMemory MEMORY = new StorageMemory(64 << 20, 8 << 20);

  /** A table file ends with its format version and an 8-byte magic number. */
  private static final int VERSION_OFFSET_FROM_END = 12;

  @TempDir private Path directory;

  @BeforeEach
  void writeTable() throws RocksDBException {
    openStore();
    try (var configuration = new RocksConfiguration(MEMORY, 2);
        RocksDB database = RocksDB.open(configuration.getOptions(), directory.toString());
        var options = new FlushOptions().setWaitForFlush(true)) {
      database.put(new byte[32], new byte[] {1});
      database.flush(options);
    }
  }

  @Test
  void writesTableFormatOfFirstRelease() throws IOException {
    byte[] table = Files.readAllBytes(findFile("*.sst"));
    assertThat(table[table.length - VERSION_OFFSET_FROM_END]).isEqualTo((byte) 7);
  }

  @Test
  void damagedVersionInATableFooterIsCorruption() throws IOException {
    Path file = findFile("*.sst");
    byte[] table = Files.readAllBytes(file);
    table[table.length - VERSION_OFFSET_FROM_END] = 99;
    Files.write(file, table);

    assertThatThrownBy(this::openStore).isInstanceOf(CorruptDataException.class);
    assertThat(file).hasBinaryContent(table);
  }

  @Test
  void laterManifestRecordIsNoCorruption() throws IOException {
    byte[] typeAndTag = {1, 99};
    var checksum = new CRC32C();
    checksum.update(typeAndTag);
    int maskedChecksum = Integer.rotateRight((int) checksum.getValue(), 15) + 0xA282EAD8;
    ByteBuffer record = ByteBuffer.allocate(8).order(ByteOrder.LITTLE_ENDIAN);
    record.putInt(maskedChecksum).putShort((short) 1).put(typeAndTag);
    Files.write(findFile("MANIFEST-*"), record.array(), StandardOpenOption.APPEND);

    assertThatThrownBy(this::openStore).isInstanceOf(UnknownFormatException.class);
  }

  @Test
  void damagedTableIsCorruption() throws IOException {
    Path file = findFile("*.sst");
    Files.write(file, new byte[(int) Files.size(file)]);

    assertThatThrownBy(this::openStore).isInstanceOf(CorruptDataException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"CURRENT", "MANIFEST-*", "*.sst"})
  void missingFileIsCorruptionAndTheStoreOpensOnceItIsBack(String glob) throws IOException {
    Path table = findFile("*.sst");
    Path file = findFile(glob);
    byte[] content = Files.readAllBytes(file);
    Files.delete(file);

    assertThatThrownBy(this::openStore).isInstanceOf(CorruptDataException.class);

    Files.write(file, content);
    openStore();
    assertThat(table).exists();
  }

  private void openStore() {
    RocksStorage.open(directory, MEMORY, 1).close();
  }

  private Path findFile(String glob) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, glob)) {
      return files.iterator().next();
    }
  }
}
