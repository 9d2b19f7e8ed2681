package io.kindb.storage.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.runtime.CorruptDataException;
import java.io.IOError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.FlushOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class MultiGetTest {
  private static final byte[] FLUSHED_KEY = {3};
  private static final byte[] FLUSHED_VALUE = {7, 8, 9};

  private RocksDB database;
  private MultiGet multiGet;

  @BeforeEach
  void openDatabase(@TempDir Path directory) throws RocksDBException {
    database = RocksDB.open(directory.toString());
    multiGet = new MultiGet(database);
    database.put(FLUSHED_KEY, FLUSHED_VALUE);
    try (var options = new FlushOptions().setWaitForFlush(true)) {
      database.flush(options);
    }
  }

  @AfterEach
  void closeDatabase() {
    multiGet.close();
    database.close();
  }

  @Test
  void distinguishesAbsentKeysFromEmptyValues() throws RocksDBException {
    byte[] entryKey = {1, 2};
    database.put(entryKey, new byte[0]);

    assertThat(multiGet.getAll(List.of(FLUSHED_KEY, new byte[] {1}, entryKey, FLUSHED_KEY), 100))
        .containsExactly(FLUSHED_VALUE, null, new byte[0], FLUSHED_VALUE);
  }

  @Test
  void endsWithTheValueThatReachesTheByteLimit() {
    byte[] absentKey = {1};

    assertThat(multiGet.getAll(List.of(absentKey, FLUSHED_KEY, FLUSHED_KEY, FLUSHED_KEY), 4))
        .containsExactly(null, FLUSHED_VALUE, FLUSHED_VALUE);
  }

  @Test
  void reportsCorruptBlock() throws IOException {
    LiveFileMetaData table = database.getLiveFilesMetaData().getFirst();
    Path file = Path.of(table.path(), table.fileName());
    byte[] content = Files.readAllBytes(file);
    content[0] ^= 1;
    Files.write(file, content);

    assertThatThrownBy(() -> multiGet.getAll(List.of(FLUSHED_KEY), 100))
        .isInstanceOf(IOError.class)
        .hasCauseInstanceOf(CorruptDataException.class);
  }
}
