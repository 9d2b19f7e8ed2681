package io.kindb.storage.rocksdb;

import static io.kindb.testing.Allocations.measureAllocatedBytes;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class GroupBatchesTest {
  /** The metadata group's checkpoint is one value, and contains the whole catalog twice. */
  @Test
  void writesALargeValueInOrderWithoutACopyOnTheHeap(@TempDir Path directory)
      throws RocksDBException {
    byte[] key = new byte[32];
    byte[] checkpoint = new byte[8 << 20];
    try (RocksDB database = RocksDB.open(directory.toString());
        var batches = new GroupBatches(database, 1 << 20)) {
      batches.addPut(key, new byte[] {1});

      long allocatedBytes =
          measureAllocatedBytes(
              () -> {
                batches.addPut(key, checkpoint);
                batches.submitAll();
              });

      assertThat(allocatedBytes).isLessThan(4 << 20);
      assertThat(database.get(key)).isEqualTo(checkpoint);
    }
  }
}
