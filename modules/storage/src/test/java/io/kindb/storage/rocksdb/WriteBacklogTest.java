package io.kindb.storage.rocksdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOError;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Env;
import org.rocksdb.FlushOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;
import org.rocksdb.WriteOptions;

class WriteBacklogTest {
  @Test
  void isExcessiveBeforeRocksDbStallsWrites(@TempDir Path directory) throws RocksDBException {
    RocksDB.loadLibrary();
    try (var configuration = new RocksConfiguration(new StorageMemory(64 << 20, 8 << 20), 2);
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
    try (var configuration = new RocksConfiguration(new StorageMemory(64 << 20, 8 << 20), 2);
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

  @Test
  @Timeout(60)
  void failsOnlyForACurrentBackgroundError(@TempDir Path directory) throws Exception {
    RocksDB.loadLibrary();
    try (var fileManager = new SstFileManager(Env.getDefault());
        var configuration = new RocksConfiguration(new StorageMemory(64 << 20, 8 << 20), 2);
        var database =
            RocksDB.open(
                configuration.getOptions().setCreateIfMissing(true).setSstFileManager(fileManager),
                directory.toString())) {
      // Flushes fit this limit, and compactions do not.
      fileManager.setMaxAllowedSpaceUsage(1L << 30);
      fileManager.setCompactionBufferSize(1L << 30);
      while (WriteBacklog.countBackgroundErrors(database) == 0) {
        flushRow(database, /* waitsForFlush= */ true);
      }
      fileManager.setCompactionBufferSize(0);

      createCriticalBacklog(database);
      var wait = new FutureTask<>(() -> WriteBacklog.blockWhileCritical(database), "completed");
      Thread waiter = Thread.ofPlatform().start(wait);
      while (waiter.isAlive() && waiter.getState() != Thread.State.TIMED_WAITING) {
        Thread.sleep(1);
      }
      database.continueBackgroundWork();
      assertThat(wait.get()).isEqualTo("completed");

      // The next flush stops the database, with too many files in level 0.
      database.setOptions(
          MutableColumnFamilyOptions.builder().setDisableAutoCompactions(true).build());
      while (!WriteBacklog.isCritical(database)) {
        flushRow(database, /* waitsForFlush= */ true);
      }
      fileManager.setMaxAllowedSpaceUsage(1);
      assertThatThrownBy(() -> flushRow(database, /* waitsForFlush= */ true))
          .isInstanceOf(RocksDBException.class);
      assertThatThrownBy(() -> WriteBacklog.blockWhileCritical(database))
          .isInstanceOf(IOError.class)
          .hasMessageContaining("Max allowed space");
    }
  }

  private static void createCriticalBacklog(RocksDB database) throws RocksDBException {
    database.pauseBackgroundWork();
    for (int immutableCount = 1; immutableCount <= 4; immutableCount++) {
      flushRow(database, /* waitsForFlush= */ false);
    }
  }

  private static void flushRow(RocksDB database, boolean waitsForFlush) throws RocksDBException {
    try (var options = new FlushOptions().setWaitForFlush(waitsForFlush).setAllowWriteStall(true)) {
      database.put(new byte[] {1}, new byte[0]);
      database.flush(options);
    }
  }
}
