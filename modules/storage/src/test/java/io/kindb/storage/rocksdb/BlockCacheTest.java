package io.kindb.storage.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** The block cache holds only blocks of the current files. */
class BlockCacheTest {
  private static final int KEY_COUNT = 4_000;
  private static final int VALUE_BYTES = 1_000;

  /** Most blocks are never cached, which must not end the search for those that are. */
  private static final int KEYS_PER_READ = 100;

  @Test
  void rewritesOfTheSameKeysDoNotGrowTheCache(@TempDir Path directory) throws RocksDBException {
    RocksDB.loadLibrary();
    try (var configuration =
            new RocksConfiguration(
                new StorageMemory(256 << 20, 8 << 20), /* backgroundThreadCount= */ 2);
        // The files are then deleted before compactRange returns.
        var database =
            RocksDB.open(
                configuration.getOptions().setAvoidUnnecessaryBlockingIO(false),
                directory.toString())) {
      long initialBytes = rewriteAndReadKeys(database);
      long finalBytes = 0;
      for (int round = 0; round < 10; round++) {
        finalBytes = rewriteAndReadKeys(database);
      }

      assertThat(finalBytes).isLessThan(3 * initialBytes);
    }
  }

  /** Returns the size of the block cache afterwards. */
  private static long rewriteAndReadKeys(RocksDB database) throws RocksDBException {
    for (int index = 0; index < KEY_COUNT; index++) {
      database.put(createKey(index), new byte[VALUE_BYTES]);
    }
    database.compactRange();
    for (int index = 0; index < KEY_COUNT; index += KEYS_PER_READ) {
      assertThat(database.get(createKey(index))).hasSize(VALUE_BYTES);
    }
    return database.getLongProperty("rocksdb.block-cache-usage");
  }

  private static byte[] createKey(int index) {
    return ByteBuffer.allocate(Long.BYTES).putLong(index).array();
  }
}
