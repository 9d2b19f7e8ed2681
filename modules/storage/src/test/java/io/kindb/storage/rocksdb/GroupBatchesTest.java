package io.kindb.storage.rocksdb;

import static io.kindb.testing.Allocations.measureAllocatedBytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.Storage;
import io.kindb.storage.table.UnflushedWrites;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class GroupBatchesTest {
  private final ArrayDeque<Runnable> workerTasks = new ArrayDeque<>();

  @Test
  void aLateWorkerOverwritesNoLaterBatch(@TempDir Path directory) throws RocksDBException {
    try (RocksDB database = RocksDB.open(directory.toString());
        var batches = createBatches(database)) {
      fillBatch(batches, 1, (byte) 1);
      assertThat(database.get(createKey(1))).isNull();
      fillBatch(batches, 1, (byte) 2);
      batches.addPut(createKey(1), new byte[] {3});
      batches.submitGroup(1);
      runWorker();
      assertThat(database.get(createKey(1))).containsExactly(3);
    }
  }

  @Test
  void readsAndRangeDeletionsFollowAQueuedBatch(@TempDir Path directory) throws RocksDBException {
    try (RocksDB database = RocksDB.open(directory.toString());
        var batches = createBatches(database)) {
      for (int groupId = 1; groupId <= 4; groupId++) {
        fillBatch(batches, groupId, (byte) 1);
      }
      batches.submitPrefix(createKey(1), 32);
      assertThat(database.get(createKey(1))).isNotNull();
      batches.submitGroup(2);
      assertThat(database.get(createKey(2))).isNotNull();
      batches.deleteRange(new byte[] {0, 3}, new byte[] {0, 3, 1});
      assertThat(database.get(createKey(4))).isNull();
      batches.submitAll();
      assertThat(database.get(createKey(4))).isNotNull();
      runWorker();
      assertThat(database.get(createKey(3))).isNull();
    }
  }

  @Test
  void theLoopWritesWhatExceedsTheQueue(@TempDir Path directory) throws RocksDBException {
    try (RocksDB database = RocksDB.open(directory.toString());
        var batches = createBatches(database)) {
      for (int groupId = 1; groupId <= 100; groupId++) {
        fillBatch(batches, groupId, (byte) 1);
      }
      assertThat(database.getLatestSequenceNumber()).isBetween(92L, 99L);
      runWorker();
      assertThat(database.getLatestSequenceNumber()).isEqualTo(100);
    }
  }

  /** The metadata group's checkpoint is one value, and contains the whole catalog twice. */
  @Test
  void writesALargeValueInOrderWithoutACopyOnTheHeap(@TempDir Path directory)
      throws RocksDBException {
    byte[] key = new byte[32];
    byte[] checkpoint = new byte[8 << 20];
    try (RocksDB database = RocksDB.open(directory.toString());
        var batches = createBatches(database)) {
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

  private GroupBatches createBatches(RocksDB database) {
    var writer = new MemtableWriter(database, new UnflushedWrites(1 << 10));
    return new GroupBatches(writer, new BatchWriter(this::deferWork, writer, 512 << 10), 1 << 20);
  }

  private Promise<Unit> deferWork(Supplier<Unit> work) {
    var result = new Promise<Unit>();
    workerTasks.add(() -> result.complete(work.get()));
    return result;
  }

  private void runWorker() {
    while (!workerTasks.isEmpty()) {
      workerTasks.remove().run();
    }
  }

  private static void fillBatch(GroupBatches batches, int groupId, byte content) {
    byte[] value = new byte[64 << 10];
    Arrays.fill(value, content);
    batches.addPut(createKey(groupId), value);
  }

  private static byte[] createKey(int groupId) {
    return Arrays.copyOf(Storage.createGroupPrefix(groupId), 32);
  }
}
