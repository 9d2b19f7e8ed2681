package io.kindb.storage.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.storage.DiskReader;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class CacheOnlyGetTest {
  private static final byte[] FLUSHED_KEY = {3};
  private static final byte[] FLUSHED_VALUE = {7, 8, 9};

  private RocksDB database;
  private CacheOnlyGet cacheOnlyGet;

  @BeforeEach
  void openDatabase(@TempDir Path directory) throws RocksDBException {
    database = RocksDB.open(directory.toString());
    cacheOnlyGet = new CacheOnlyGet(database);
    putAndFlush(FLUSHED_KEY, FLUSHED_VALUE);
    // A blocking read brings the key's block into the cache.
    assertThat(database.get(FLUSHED_KEY)).isEqualTo(FLUSHED_VALUE);
  }

  @AfterEach
  void closeDatabase() {
    cacheOnlyGet.close();
    database.close();
  }

  @Test
  void distinguishesAbsentKeysFromEmptyValues() throws RocksDBException {
    byte[] entryKey = new byte[1_000];
    database.put(entryKey, new byte[0]);

    assertThat(cacheOnlyGet.get(FLUSHED_KEY)).isEqualTo(FLUSHED_VALUE);
    assertThat(cacheOnlyGet.get(new byte[] {1})).isNull();
    assertThat(cacheOnlyGet.get(entryKey)).isEmpty();
    assertThat(cacheOnlyGet.get(entryKey)).isNotSameAs(DiskReader.MISS);
  }

  @Test
  void reportsAKeyWhoseNewestValueIsOnTheDiskOnly() throws RocksDBException {
    putAndFlush(FLUSHED_KEY, new byte[] {1});

    assertThat(cacheOnlyGet.get(FLUSHED_KEY)).isSameAs(DiskReader.MISS);
  }

  private void putAndFlush(byte[] key, byte[] value) throws RocksDBException {
    database.put(key, value);
    try (var options = new FlushOptions().setWaitForFlush(true)) {
      database.flush(options);
    }
  }
}
