package io.kindb.storage.rocksdb;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Bytes;
import io.kindb.storage.DiskReader;
import io.kindb.storage.Storage;
import io.kindb.storage.StorageReader.Visitor;
import io.kindb.storage.table.TableSet;
import io.kindb.storage.table.UnflushedWrites;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.FlushOptions;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;

/** Compares direct reads of the files that RocksDB writes with a sorted map. */
class TableReaderTest {
  private static final int CACHE_BYTES = 96 << 10;
  private static final int GROUP_COUNT = 3;

  private final class CountingFallback implements DiskReader {
    private final BlockingReader database =
        new BlockingReader(opened.database(), opened.prefixLimit());

    @Override
    public byte @Nullable [] get(byte[] key, boolean mayBlock) {
      fallbackCount++;
      return database.get(key);
    }

    @Override
    public boolean scan(
        byte[] startKey, byte[] endKey, boolean descending, boolean mayBlock, Visitor visitor) {
      fallbackCount++;
      database.scan(startKey, endKey, descending, visitor);
      return true;
    }
  }

  private final NavigableMap<byte[], byte[]> expected = new TreeMap<>(Bytes.ORDER);
  private final List<Snapshot> snapshots = new ArrayList<>();
  private final TableSet tableSet = new TableSet(CACHE_BYTES, Integer.MAX_VALUE);
  private SplittableRandom random = new SplittableRandom(1);
  private int prefixCount = 2_000;
  private RocksConfiguration configuration;
  private OpenDatabase opened;
  private DiskReader reader;
  private int fallbackCount;

  @BeforeEach
  void openDatabase(@TempDir Path directory) throws RocksDBException {
    RocksDB.loadLibrary();
    configuration = new RocksConfiguration(new StorageMemory(0, 0), 2);
    var tracker = new TableTracker(tableSet, new UnflushedWrites(256 << 10));
    // Small files and levels give many sorted runs, of which the lower ones are compressed.
    RocksDB database =
        RocksDB.open(
            configuration
                .getOptions()
                .setTargetFileSizeBase(1 << 20)
                .setMaxBytesForLevelBase(256 << 10)
                .setMaxBytesForLevelMultiplier(3)
                .setLevel0FileNumCompactionTrigger(3)
                .setListeners(List.of(tracker)),
            directory.toString());
    tracker.startTracking(database);
    opened =
        new OpenDatabase(
            database,
            configuration.getOptions(),
            new PrefixLimit(database),
            tracker,
            tracker.createWriter(database));
    reader = tracker.createReader(new CountingFallback());
  }

  @AfterEach
  void closeDatabase() {
    snapshots.forEach(opened.database()::releaseSnapshot);
    opened.memtableWriter().close();
    opened.tableTracker().stopTracking();
    opened.database().close();
    opened.tableTracker().close();
    configuration.close();
  }

  /** Few prefixes span many blocks and files each. A snapshot keeps old versions in the files. */
  @ParameterizedTest
  @ValueSource(ints = {2, 100, 20_000})
  void flushedPairsAreReadWithoutRocksDb(int testPrefixCount) throws RocksDBException {
    prefixCount = testPrefixCount;
    for (int round = 0; round < 8; round++) {
      writeRandomKeys(8_000);
      snapshots.add(opened.database().getSnapshot());
      flushMemtable();
      assertReadsMatch(300);
    }
    stopCompactions();
    fallbackCount = 0;

    assertReadsMatch(2_000);

    assertThat(fallbackCount).isZero();
    assertThat(tableSet.getCachedBytes()).isBetween(1L, (long) CACHE_BYTES);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void readsSeeUnflushedWritesRangeDeletionsAndIngestedFiles(int seed) throws RocksDBException {
    random = new SplittableRandom(seed);
    prefixCount = seed % 2 == 0 ? 10 : 500;
    for (int round = 0; round < 60; round++) {
      switch (random.nextInt(10)) {
        case 0, 1 -> flushMemtable();
        case 2 -> snapshots.add(opened.database().getSnapshot());
        case 3, 4 -> {
          byte[] key = drawKey();
          deleteRange(key, Bytes.computePrefixEnd(Arrays.copyOf(key, random.nextInt(13, 15))));
        }
        case 5 -> replaceGroup(1 + random.nextInt(GROUP_COUNT));
        case 6 -> {
          byte[] key = drawKey();
          expected.put(key, new byte[100 << 10]);
          opened.memtableWriter().writePair(key, expected.get(key));
        }
        default -> writeRandomKeys(random.nextInt(4_000));
      }
      assertReadsMatch(100);
    }
  }

  @Test
  void groupThatIsLoadedAboveItsRangeDeletionIsReadWithoutRocksDb() throws RocksDBException {
    stopCompactions();
    for (int groupId = 1; groupId <= GROUP_COUNT; groupId++) {
      replaceGroup(groupId);
    }

    assertReadsMatch(500);

    assertThat(fallbackCount).isZero();
  }

  @Test
  void scanOverManyDeletedKeysNeedsAWorker() throws RocksDBException {
    stopCompactions();
    byte[] prefix = Arrays.copyOf(drawKey(), Storage.FILTER_PREFIX_LENGTH);
    var batch = new PendingBatch();
    for (int id = 0; id < 5_000; id++) {
      batch.addDelete(ByteBuffer.allocate(prefix.length + 4).put(prefix).putInt(id).array());
    }
    opened.memtableWriter().writeBatch(batch);
    flushMemtable();
    byte[] endKey = Bytes.computePrefixEnd(prefix);

    assertThat(reader.scan(prefix, endKey, false, /* mayBlock= */ false, (_, _) -> false))
        .isFalse();
    assertThat(reader.scan(prefix, endKey, false, /* mayBlock= */ true, (_, _) -> false)).isTrue();
  }

  /** No version may be lost between the filters of unflushed writes and the files. */
  @Test
  void concurrentReaderSeesEachFinishedWrite() throws RocksDBException {
    List<byte[]> keys = IntStream.range(0, 50).mapToObj(_ -> drawKey()).distinct().toList();
    var versions = new AtomicIntegerArray(keys.size());
    CompletableFuture<Void> writes =
        CompletableFuture.runAsync(
            () -> {
              for (int version = 1; version <= 4_000; version++) {
                byte[] value = ByteBuffer.allocate(10_000).putInt(version).array();
                opened.memtableWriter().writePair(keys.get(version % keys.size()), value);
                versions.set(version % keys.size(), version);
              }
            });
    try (var options = new FlushOptions().setWaitForFlush(false)) {
      for (int count = 0; !writes.isDone(); count++) {
        int index = count % keys.size();
        int minVersion = versions.get(index);
        byte[] value = requireNonNullElse(reader.get(keys.get(index), true), new byte[4]);
        assertThat(Bytes.getInt(value, 0)).isGreaterThanOrEqualTo(minVersion);
        if (count % 1_000 == 0) {
          opened.database().flush(options);
        }
      }
    } finally {
      writes.join();
    }
  }

  @Test
  void compactedFilesLeaveTheCache() throws RocksDBException {
    for (int round = 0; round < 4; round++) {
      writeRandomKeys(1_000);
      flushMemtable();
      assertReadsMatch(50);
    }
    deleteRange(Storage.createGroupPrefix(1), Storage.createGroupPrefix(GROUP_COUNT + 1));
    opened.database().compactRange();
    opened.tableTracker().updateFiles();

    assertThat(tableSet.getCachedBytes()).isZero();
  }

  private void flushMemtable() throws RocksDBException {
    try (var options = new FlushOptions().setWaitForFlush(true)) {
      opened.database().flush(options);
    }
    opened.tableTracker().updateFiles();
  }

  private void stopCompactions() throws RocksDBException {
    RocksDB database = opened.database();
    database.setOptions(
        MutableColumnFamilyOptions.builder().setDisableAutoCompactions(true).build());
    database.pauseBackgroundWork();
    database.continueBackgroundWork();
    opened.tableTracker().updateFiles();
  }

  private void writeRandomKeys(int count) {
    var batch = new PendingBatch();
    for (int index = 0; index < count; index++) {
      byte[] key = random.nextInt(3) == 0 ? drawStoredKey() : drawKey();
      if (random.nextInt(6) == 0) {
        batch.addDelete(key);
        expected.remove(key);
      } else {
        expected.put(key, drawValue());
        batch.addPut(key, expected.get(key));
      }
    }
    opened.memtableWriter().writeBatch(batch);
  }

  private void deleteRange(byte[] startKey, byte[] endKey) {
    opened.memtableWriter().deleteRange(startKey, endKey);
    expected.subMap(startKey, endKey).clear();
  }

  private void replaceGroup(int groupId) {
    byte[] startKey = Storage.createGroupPrefix(groupId);
    byte[] endKey = Storage.createGroupPrefix(groupId + 1);
    deleteRange(startKey, endKey);
    for (int count = 0; count < 1_200; count++) {
      byte[] key = drawKey();
      System.arraycopy(startKey, 0, key, 0, startKey.length);
      expected.put(key, Arrays.copyOf(drawValue(), 2_000));
    }
    try (var loader = new SstLoader(opened)) {
      expected.subMap(startKey, endKey).forEach(loader::put);
      loader.finish();
    }
  }

  private void assertReadsMatch(int count) {
    for (int index = 0; index < count; index++) {
      byte[] key = random.nextBoolean() ? drawStoredKey() : drawKey();
      byte[] value = reader.get(key, /* mayBlock= */ false);
      assertThat(DiskReader.isMiss(value) ? reader.get(key, /* mayBlock= */ true) : value)
          .as(() -> Bytes.formatHex(key))
          .isEqualTo(expected.get(key));
      if (key.length >= Storage.FILTER_PREFIX_LENGTH) {
        byte[] prefix =
            Arrays.copyOf(key, random.nextInt(Storage.FILTER_PREFIX_LENGTH, key.length + 1));
        byte[] startKey = random.nextInt(3) == 0 ? key : prefix;
        byte[] endKey =
            random.nextInt(3) == 0 && startKey.length < key.length
                ? key
                : Bytes.computePrefixEnd(prefix);
        assertScanMatches(startKey, endKey, random.nextBoolean(), 1 << random.nextInt(9));
      }
    }
  }

  private void assertScanMatches(byte[] startKey, byte[] endKey, boolean descending, int limit) {
    var actual = new ArrayList<String>();
    reader.scan(
        startKey,
        endKey,
        descending,
        /* mayBlock= */ true,
        (key, value) -> actual.add(formatPair(key, value)) && actual.size() < limit);
    NavigableMap<byte[], byte[]> range = expected.subMap(startKey, true, endKey, false);
    assertThat(actual)
        .as(() -> Bytes.formatHex(startKey) + " to " + Bytes.formatHex(endKey))
        .isEqualTo(
            (descending ? range.reversed() : range)
                .entrySet().stream()
                    .limit(limit)
                    .map(pair -> formatPair(pair.getKey(), pair.getValue()))
                    .toList());
  }

  private static String formatPair(byte[] key, byte[] value) {
    return Bytes.formatHex(key) + "=" + value.length + "/" + Arrays.hashCode(value);
  }

  private byte[] drawStoredKey() {
    byte[] key = drawKey();
    return requireNonNullElse(expected.ceilingKey(key), key);
  }

  /** Keys may be shorter than a filter prefix, or a prefix of each other. */
  private byte[] drawKey() {
    var key = ByteBuffer.allocate(200);
    key.putShort((short) (1 + random.nextInt(GROUP_COUNT))).putInt(7);
    key.putLong(random.nextInt(prefixCount));
    while (key.hasRemaining()) {
      key.put((byte) (random.nextInt(3) - 1));
    }
    int length = random.nextInt(20) == 0 ? random.nextInt(6, 200) : random.nextInt(14, 40);
    return Arrays.copyOf(key.array(), length);
  }

  private byte[] drawValue() {
    byte[] value = new byte[random.nextInt(3) == 0 ? 0 : random.nextInt(300)];
    random.nextBytes(value);
    Arrays.fill(value, value.length / 2, value.length, (byte) 1);
    return value;
  }
}
