package io.kindb.storage.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

class WriteBacklogTest {
  @Test
  void isExcessiveBeforeRocksDbStallsWrites(@TempDir Path directory) throws RocksDBException {
    RocksDB.loadLibrary();
    try (var configuration = new RocksConfiguration(64 << 20, 2);
        var database = RocksDB.open(configuration.getOptions(), directory.toString());
        var flushOptions = new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true)) {
      database.pauseBackgroundWork();
      // The third memtable is that of a checkpoint, which does not wait for capacity.
      for (int immutableCount = 1; immutableCount <= 3; immutableCount++) {
        database.put(new byte[] {1}, new byte[0]);
        database.flush(flushOptions);
        assertThat(WriteBacklog.isExcessive(database)).isEqualTo(immutableCount > 1);
        assertThat(database.getLongProperty("rocksdb.actual-delayed-write-rate")).isZero();
      }
      database.continueBackgroundWork();
      database.flush(flushOptions.setWaitForFlush(true));
      assertThat(WriteBacklog.isExcessive(database)).isFalse();
    }
  }

  @Test
  void writeIsNeverStalledWhileFlushesAreStopped(@TempDir Path directory) throws RocksDBException {
    RocksDB.loadLibrary();
    try (var configuration = new RocksConfiguration(64 << 20, 2);
        var database = RocksDB.open(configuration.getOptions(), directory.toString());
        var writeOptions = new WriteOptions().setDisableWAL(true).setNoSlowdown(true);
        var flushOptions = new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true)) {
      database.pauseBackgroundWork();
      for (int immutableCount = 1; immutableCount <= 20; immutableCount++) {
        // With noSlowdown, a write that RocksDB would delay fails instead.
        database.put(writeOptions, new byte[] {1}, new byte[0]);
        database.flush(flushOptions);
        assertThat(WriteBacklog.isCritical(database)).isEqualTo(immutableCount > 3);
      }
      database.continueBackgroundWork();
      WriteBacklog.blockWhileCritical(database);
      assertThat(WriteBacklog.isCritical(database)).isFalse();
    }
  }
}
