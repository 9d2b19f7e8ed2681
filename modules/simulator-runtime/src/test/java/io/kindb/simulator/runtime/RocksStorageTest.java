package io.kindb.simulator.runtime;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.UnixOperatingSystemMXBean;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.CorruptDataException;
import io.kindb.storage.GroupLoader;
import io.kindb.storage.NonBlockingReader;
import io.kindb.storage.Storage;
import io.kindb.storage.rocksdb.RocksStorage;
import io.kindb.storage.rocksdb.StorageMemory;
import java.io.IOError;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksStorageTest extends StorageContractTest {
  @TempDir private Path directory;
  private int maxOpenFileCount = Integer.MAX_VALUE;

  @Override
  protected Storage openStorage(SimulatedProcess process) {
    return RocksStorage.open(directory, new StorageMemory(32 << 20, 8 << 20), 2, maxOpenFileCount);
  }

  @Override
  protected void eraseStore() {
    directory = directory.resolve("empty");
  }

  @Test
  void prefetchReadsTheTableFilesUpToItsLimit() throws Exception {
    var random = new SplittableRandom(1);
    for (int count = 0; count < 10_000; count++) {
      byte[] value = new byte[400];
      random.nextBytes(value);
      session.put(drawChildKey(random), value);
    }
    session.submit();
    storage.flush();
    long fileBytes;
    try (Stream<Path> paths = Files.list(directory)) {
      fileBytes =
          paths
              .filter(path -> path.toString().endsWith(".sst"))
              .mapToLong(path -> path.toFile().length())
              .sum();
    }
    var rocksStorage = (RocksStorage) storage;

    assertThat(rocksStorage.startPrefetch(Long.MAX_VALUE).get()).isEqualTo(fileBytes);
    assertThat(rocksStorage.startPrefetch(1 << 20).get()).isBetween(1L << 20, fileBytes / 2);
  }

  /** Each restart empties the store's own caches. */
  @Test
  void readOfDataOnDiskMissesInsteadOfReturningAWrongResult() throws Exception {
    var random = new SplittableRandom(1);
    var expected = new TreeMap<byte[], byte[]>(Bytes.ORDER);
    for (int count = 1; count <= 60_000; count++) {
      byte[] key = drawChildKey(random);
      byte[] value = new byte[random.nextInt(800)];
      random.nextBytes(value);
      session.put(key, value);
      expected.put(key, value);
      byte[] deletedKey = expected.ceilingKey(drawChildKey(random));
      if (count % 5 == 0 && deletedKey != null) {
        session.delete(deletedKey);
        expected.remove(deletedKey);
      }
    }
    session.submit();
    storage.flush();
    for (int restartCount = 0; restartCount < 4; restartCount++) {
      stopNode();
      startNode();
      dropPageCache();
      int missCount = 0;
      for (int count = 0; count < 20; count++) {
        byte[] key =
            requireNonNullElse(expected.ceilingKey(drawChildKey(random)), expected.firstKey());
        NonBlockingReader coldReader = session.openReader();
        byte[] value = coldReader.get(key);
        assertThat(value).isEqualTo(coldReader.hasMisses() ? null : expected.get(key));
        missCount += coldReader.getMissCount();
      }
      // A fast disk can finish a read before the system call that has started it returns.
      assertThat(missCount > 0 || Files.getFileStore(directory).type().equals("tmpfs")).isTrue();
      for (int count = 0; count < 500; count++) {
        if (count % 100 == 0) {
          dropPageCache();
          assertBulkScansMatch(random, expected);
        }
        assertLoadedReadsMatch(random, expected);
      }
    }
  }

  private void dropPageCache() throws IOException, InterruptedException {
    try (DirectoryStream<Path> tables = Files.newDirectoryStream(directory, "*.sst")) {
      for (Path table : tables) {
        new ProcessBuilder("dd", "if=" + table, "iflag=nocache", "count=0").start().waitFor();
      }
    }
  }

  /** The scans of one evaluation share iterators, whose bounds and direction change. */
  private void assertBulkScansMatch(RandomGenerator random, NavigableMap<byte[], byte[]> expected) {
    record Scan(byte[] startKey, byte[] endKey, boolean descending) {}
    var scans = new ArrayList<Scan>();
    var expectedPairs = new ArrayList<List<String>>();
    while (scans.size() < 200) {
      byte[] key = drawChildKey(random);
      byte[] prefix = Arrays.copyOf(key, Storage.FILTER_PREFIX_LENGTH);
      byte[] prefixEnd = Bytes.computePrefixEnd(prefix);
      if (random.nextInt(20) == 0) {
        session.deleteRange(key, prefixEnd);
        expected.subMap(key, prefixEnd).clear();
      }
      scans.add(
          random.nextBoolean()
              ? new Scan(key, prefixEnd, random.nextBoolean())
              : new Scan(prefix, random.nextBoolean() ? key : prefixEnd, random.nextBoolean()));
    }
    for (Scan scan : scans) {
      NavigableMap<byte[], byte[]> range = expected.subMap(scan.startKey, true, scan.endKey, false);
      expectedPairs.add(
          (scan.descending ? range.reversed() : range)
              .entrySet().stream()
                  .limit(2)
                  .map(pair -> formatPair(pair.getKey(), pair.getValue()))
                  .toList());
    }
    List<List<String>> actualPairs =
        simulation.await(
            session.readWithoutBlocking(
                reader ->
                    scans.stream()
                        .map(scan -> scan(reader, scan.startKey, scan.endKey, scan.descending, 2))
                        .toList()));
    assertThat(actualPairs).isEqualTo(expectedPairs);
  }

  private void assertLoadedReadsMatch(
      RandomGenerator random, NavigableMap<byte[], byte[]> expected) {
    List<byte[]> keys =
        Stream.generate(() -> drawChildKey(random))
            .flatMap(key -> Stream.of(key, requireNonNullElse(expected.ceilingKey(key), key)))
            .limit(6)
            .toList();
    // The session holds this write back, and a worker must still see it.
    byte[] newValue = {(byte) random.nextInt()};
    session.put(keys.getLast(), newValue);
    expected.put(keys.getLast(), newValue);
    assertThat(loadValues(keys))
        .containsExactlyElementsOf(keys.stream().map(expected::get).toList());
    byte[] startKey =
        Arrays.copyOf(drawChildKey(random), Storage.FILTER_PREFIX_LENGTH - random.nextInt(2));
    byte[] endKey = Bytes.computePrefixEnd(startKey);
    boolean descending = random.nextBoolean();
    NavigableMap<byte[], byte[]> range = expected.subMap(startKey, true, endKey, false);
    assertThat(scan(createLoadingReader(), startKey, endKey, descending, 20))
        .containsExactlyElementsOf(
            (descending ? range.reversed() : range)
                .entrySet().stream()
                    .limit(20)
                    .map(pair -> formatPair(pair.getKey(), pair.getValue()))
                    .toList());
  }

  private static byte[] drawChildKey(RandomGenerator random) {
    return ByteBuffer.allocate(18)
        .putShort((short) 1)
        .putInt(7)
        .putLong(random.nextInt(4_000))
        .putInt(random.nextInt())
        .array();
  }

  @Test
  void flushSucceedsBeyondTheSpaceOfCompactions() {
    storage.limitCompactionSpace(1);
    for (byte index = 0; index < 3; index++) {
      session.put(new byte[] {0, 1, index}, new byte[1_000]);
      session.submit();
      storage.flush();
    }

    assertThat(session.get(new byte[] {0, 1, 2})).hasSize(1_000);
  }

  /** Each loaded group has a file of its own. */
  @Test
  void filesBeyondTheOpenFileLimitAreClosedAndStillRead() {
    int groupCount = 150;
    maxOpenFileCount = 32;
    stopNode();
    startNode();
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long initialCount = system.getOpenFileDescriptorCount();
    for (int groupId = 1; groupId <= groupCount; groupId++) {
      try (GroupLoader loader = session.openGroupLoader(groupId)) {
        loader.put(createKey(groupId, 1), new byte[] {(byte) groupId});
        loader.put(createKey(groupId, 2), new byte[] {2});
        loader.put(createKey(groupId, 3), new byte[1 << 20]);
        loader.finish();
      }
    }
    for (int groupId = 1; groupId <= groupCount; groupId++) {
      session.deleteRange(createKey(groupId, 2), createKey(groupId, 3));
    }
    session.submit();
    storage.limitCompactionSpace(0);
    storage.flush();

    for (int index = 0; index < 3 * groupCount; index++) {
      int groupId = 1 + index * 7 % groupCount;
      byte[] key = createKey(groupId, 1);
      byte[] value = {(byte) groupId};
      boolean descending = index % 4 == 0;
      if (index % 2 == 0) {
        assertThat(scan(createLoadingReader(), key, createKey(groupId, 3), descending, 5))
            .containsExactly(formatPair(key, value));
      } else {
        assertThat(loadValues(List.of(key, createKey(groupId, 2)))).containsExactly(value, null);
      }
    }
    assertThat(system.getOpenFileDescriptorCount() - initialCount).isLessThan(groupCount / 2);
  }

  private static byte[] createKey(int groupId, int id) {
    return ByteBuffer.allocate(18)
        .putShort((short) groupId)
        .putInt(7)
        .putLong(0)
        .putInt(id)
        .array();
  }

  @Test
  void damagedBlockIsReportedByTheLoad() throws IOException {
    byte[] key = {0, 1, 2};
    session.put(key, new byte[100]);
    session.submit();
    storage.flush();
    stopNode();
    try (Stream<Path> files = Files.list(directory)) {
      Path table = files.filter(file -> file.toString().endsWith(".sst")).findFirst().orElseThrow();
      byte[] content = Files.readAllBytes(table);
      content[0] ^= 1;
      Files.write(table, content);
    }
    startNode();

    assertThatThrownBy(() -> createLoadingReader().get(key))
        .isInstanceOf(IOError.class)
        .hasCauseInstanceOf(CorruptDataException.class);
  }
}
