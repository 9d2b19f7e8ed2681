package io.kindb.simulator.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import io.kindb.storage.GroupExporter;
import io.kindb.storage.GroupLoader;
import io.kindb.storage.Storage;
import io.kindb.storage.StorageReader;
import io.kindb.storage.StorageSession;
import io.kindb.storage.StorageSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The behavior that the simulated store shares with the real one. */
abstract class StorageContractTest {
  private static final int MAX_SCAN_COUNT = 20;
  private static final byte[] FIRST_KEY = {};
  private static final byte[] LAST_KEY = {-1, -1, -1};

  protected final Simulation simulation = new Simulation(1);
  protected final SimulatedNode node = simulation.addNode(2);
  protected Storage storage;
  protected StorageSession session;

  /** Opens the store of {@code process}, with the content that its predecessor left. */
  protected abstract Storage openStorage(SimulatedProcess process);

  /** Makes the next {@link #openStorage} return an empty store. */
  protected abstract void eraseStore();

  @BeforeEach
  void startNode() {
    SimulatedProcess process = node.start();
    storage = openStorage(process);
    session = storage.getSession(process.getEventLoop(0));
  }

  @AfterEach
  void stopNode() {
    node.crash();
    storage.close();
  }

  @Test
  void flushMakesASubmittedGroupDurable() {
    session.put(parseHex("000101"), parseHex("aa"));
    session.submitGroup(1);
    storage.flush();
    session.put(parseHex("000102"), parseHex("bb"));
    stopNode();
    startNode();
    assertThat(scan(session, FIRST_KEY, LAST_KEY, false, 10)).containsExactly("000101=aa");
  }

  /** The larger groups take one SST file, and two. */
  @ParameterizedTest
  @ValueSource(ints = {10, 20_000, 700_000})
  void loadedGroupReplacesDeletedKeysInTheTierAndTheStore(int valueBytes) {
    session.cacheGroup(1);
    session.put(parseHex("0001ff"), parseHex("aa"));
    session.put(parseHex("000201"), parseHex("bb"));
    try (StorageSnapshot earlier = session.createSnapshot(1)) {
      session.deleteRange(parseHex("0001"), parseHex("0002"));
      session.delete(parseHex("000100"));
      // The tier learns that the range is empty.
      for (int scanCount = 0; scanCount < 3; scanCount++) {
        assertThat(session.scanKeys(parseHex("000100"), parseHex("0001ff"), 1)).isEmpty();
      }

      try (GroupLoader loader = session.openGroupLoader(1)) {
        IntStream.range(0, 100)
            .forEach(index -> loader.put(new byte[] {0, 1, (byte) index}, new byte[valueBytes]));
        loader.finish();
      }

      assertThat(scan(earlier, parseHex("0001"), parseHex("0002"), false, 10))
          .containsExactly("0001ff=aa");
    }
    session.put(parseHex("000101"), parseHex("cc"));
    for (int startCount = 0; startCount < 2; startCount++) {
      assertThat(session.scanKeys(parseHex("0001"), parseHex("0003"), 1_000)).hasSize(101);
      assertThat(session.get(parseHex("000100"))).hasSize(valueBytes);
      assertThat(session.get(parseHex("000101"))).isEqualTo(parseHex("cc"));
      assertThat(session.get(parseHex("0001ff"))).isNull();
      session.submit();
      storage.flush();
      stopNode();
      startNode();
    }
  }

  /** The random values of the larger group fill two SST files. */
  @ParameterizedTest
  @ValueSource(ints = {20_000, 400_000})
  void exportedGroupIsRestoredAsOfItsSnapshot(int valueBytes) {
    // A descending scan finds this key only if the loader is told of its long suffix.
    byte[] longKey = parseHex("0001" + "ee".repeat(12) + "ff".repeat(50));
    var random = new SplittableRandom(1);
    for (int index = 0; index < 100; index++) {
      byte[] value = new byte[valueBytes];
      random.nextBytes(value);
      session.put(new byte[] {0, 1, (byte) index}, value);
    }
    session.put(longKey, parseHex("aa"));
    session.put(parseHex("000201"), parseHex("bb"));
    session.submit();
    storage.flush();
    long expectedHash = hashGroup(1);
    var parts = new ArrayList<byte[]>();
    try (StorageSnapshot snapshot = session.createSnapshot(1);
        GroupExporter exporter = snapshot.openExporter(1)) {
      session.put(parseHex("000101"), parseHex("cc"));
      session.submit();
      while (parts.addAll(exporter.exportParts(64 << 10))) {}
    }
    stopNode();
    eraseStore();
    startNode();

    try (GroupLoader loader = session.openGroupLoader(1)) {
      parts.forEach(loader::addFilePart);
      loader.finish();
    }

    assertThat(parts).allMatch(part -> part.length <= (64 << 10) + 1);
    assertThat(hashGroup(1)).isEqualTo(expectedHash);
    assertThat(session.get(parseHex("000201"))).isNull();
    byte[] prefix = Arrays.copyOf(longKey, Storage.FILTER_PREFIX_LENGTH);
    assertThat(scan(session, prefix, parseHex("0001" + "ee".repeat(11) + "ef"), true, 10))
        .containsExactly(HexFormat.of().formatHex(longKey) + "=aa");
  }

  @Test
  void smallGroupHasNoExporter() {
    session.put(parseHex("000101"), parseHex("aa"));
    try (StorageSnapshot snapshot = session.createSnapshot(1)) {
      assertThat(snapshot.openExporter(1)).isNull();
    }
  }

  private long hashGroup(int groupId) {
    var checksum = new CRC32C();
    session.scan(
        Storage.createGroupPrefix(groupId),
        Storage.createGroupPrefix(groupId + 1),
        /* descending= */ false,
        (key, value) -> {
          checksum.update(key);
          checksum.update(value);
          return true;
        });
    return checksum.getValue();
  }

  @Test
  void snapshotIncludesPendingWritesAndExcludesLaterOnes() {
    session.put(parseHex("000101"), parseHex("aa"));
    try (StorageSnapshot snapshot = session.createSnapshot(1)) {
      session.deleteRange(parseHex("0001"), parseHex("0002"));
      session.put(parseHex("000102"), parseHex("bb"));
      session.submit();
      storage.flush();
      assertThat(snapshot.get(parseHex("000101"))).isEqualTo(parseHex("aa"));
      assertThat(scan(snapshot, FIRST_KEY, LAST_KEY, true, 10)).containsExactly("000101=aa");
    }
  }

  @Test
  void prefixScanFindsAKeyThatEndsInManyMaximalBytes() {
    String prefix = "01".repeat(Storage.FILTER_PREFIX_LENGTH);
    String key = prefix + "ff".repeat(500);
    session.put(parseHex(key), parseHex("aa"));
    session.submit();
    storage.flush();
    stopNode();
    startNode();
    assertThat(scan(session, parseHex(prefix), Bytes.computePrefixEnd(parseHex(prefix)), true, 10))
        .containsExactly(key + "=aa");
    assertThat(scan(session, FIRST_KEY, LAST_KEY, false, 10)).containsExactly(key + "=aa");
  }

  @Test
  void readsOfEveryPrefixLengthSeeAPendingWrite() {
    var random = new SplittableRandom(1);
    for (int keyLength = 8; keyLength <= 40; keyLength++) {
      for (int prefixLength = 8; prefixLength <= keyLength; prefixLength++) {
        byte[] key = new byte[keyLength];
        random.nextBytes(key);
        key[0] = 0;
        session.put(key, new byte[0]);
        assertThat(session.get(key)).isEmpty();
        session.put(key, parseHex("aa"));
        byte[] prefix = Arrays.copyOf(key, prefixLength);
        assertThat(scan(session, prefix, Bytes.computePrefixEnd(prefix), random.nextBoolean(), 2))
            .containsExactly(Bytes.formatHex(key) + "=aa");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void randomOperationsMatchASortedMap(long seed) {
    var random = new SplittableRandom(seed);
    var expected = new TreeMap<byte[], byte[]>(Bytes.ORDER);
    node.setStorageMissPercent(30);
    session.cacheGroup(0);
    session.cacheGroup(1);
    for (int step = 1; step <= 20_000; step++) {
      applyRandomWrite(random, expected);
      assertRandomRead(random, session, expected);
      if (step % 5 == 0) {
        assertRandomRead(random, createLoadingReader(), expected);
      }
      if (step % 50 == 0) {
        session.submitGroup(1);
        session.submitGroup(2);
        try (StorageSnapshot snapshot = session.createSnapshot(0)) {
          assertRandomRead(random, snapshot, expected);
        }
        simulation.runFor(10);
      }
      if (step % 70 == 0) {
        session.writeBatch(
            random.nextInt(3),
            () -> IntStream.range(0, 50).forEach(_ -> applyRandomWrite(random, expected)));
        List<byte[]> keys = Stream.generate(() -> drawKey(random)).limit(50).toList();
        assertThat(loadValues(keys))
            .containsExactlyElementsOf(keys.stream().map(expected::get).toList());
      }
      if (step % 1_500 == 0) {
        storage.flush();
      }
    }
  }

  protected List<byte[]> loadValues(List<byte[]> keys) {
    return simulation.await(session.readWithoutBlocking(reader -> reader.getAll(keys, 1 << 20)));
  }

  /** Returns a reader that repeats each of its reads until it has no miss. */
  protected StorageReader createLoadingReader() {
    return new StorageReader() {
      @Override
      public byte[] get(byte[] key) {
        return simulation
            .await(session.readWithoutBlocking(reader -> Optional.ofNullable(reader.get(key))))
            .orElse(null);
      }

      @Override
      public void scan(byte[] startKey, byte[] endKey, boolean descending, Visitor visitor) {
        Promise<List<Map.Entry<byte[], byte[]>>> pairs =
            session.readWithoutBlocking(
                reader -> {
                  var visited = new ArrayList<Map.Entry<byte[], byte[]>>();
                  reader.scan(
                      startKey,
                      endKey,
                      descending,
                      (key, value) ->
                          visited.add(Map.entry(key, value)) && visited.size() < MAX_SCAN_COUNT);
                  return visited;
                });
        for (Map.Entry<byte[], byte[]> pair : simulation.await(pairs)) {
          if (!visitor.visit(pair.getKey(), pair.getValue())) {
            return;
          }
        }
      }
    };
  }

  private void applyRandomWrite(RandomGenerator random, NavigableMap<byte[], byte[]> expected) {
    byte[] key = drawKey(random);
    int choice = random.nextInt(200);
    if (choice == 0) {
      session.deleteRange(key, Bytes.computePrefixEnd(key));
      expected.subMap(key, Bytes.computePrefixEnd(key)).clear();
    } else if (choice < 70) {
      session.delete(key);
      expected.remove(key);
    } else {
      byte[] value = new byte[random.nextInt(300)];
      random.nextBytes(value);
      session.put(key, value);
      expected.put(key, value);
    }
  }

  private static void assertRandomRead(
      RandomGenerator random, StorageReader reader, NavigableMap<byte[], byte[]> expected) {
    byte[] key = drawKey(random);
    assertThat(reader.get(key)).isEqualTo(expected.get(key));
    byte[] prefix = Arrays.copyOf(key, Math.min(key.length, Storage.FILTER_PREFIX_LENGTH));
    byte[] startKey = random.nextBoolean() ? key : prefix;
    byte[] endKey =
        switch (random.nextInt(3)) {
          case 0 -> drawKey(random);
          case 1 -> Bytes.computePrefixEnd(key);
          default -> Bytes.computePrefixEnd(prefix);
        };
    boolean descending = random.nextBoolean();
    NavigableMap<byte[], byte[]> range =
        Bytes.ORDER.compare(startKey, endKey) < 0
            ? expected.subMap(startKey, true, endKey, false)
            : Collections.emptyNavigableMap();
    List<String> expectedPairs =
        (descending ? range.reversed() : range)
            .entrySet().stream()
                .limit(MAX_SCAN_COUNT)
                .map(entry -> formatPair(entry.getKey(), entry.getValue()))
                .toList();
    assertThat(scan(reader, startKey, endKey, descending, MAX_SCAN_COUNT)).isEqualTo(expectedPairs);
  }

  /** Draws from few distinct keys, whose lengths lie on both sides of the filter prefix length. */
  private static byte[] drawKey(RandomGenerator random) {
    byte[] key =
        new byte
            [random.nextInt(Storage.FILTER_PREFIX_LENGTH - 1, Storage.FILTER_PREFIX_LENGTH + 4)];
    key[1] = (byte) random.nextInt(3);
    for (int i = Storage.FILTER_PREFIX_LENGTH - 3; i < key.length; i++) {
      key[i] = (byte) random.nextInt(-1, 3);
    }
    return key;
  }

  protected static List<String> scan(
      StorageReader reader, byte[] startKey, byte[] endKey, boolean descending, int limit) {
    var pairs = new ArrayList<String>();
    reader.scan(
        startKey,
        endKey,
        descending,
        (key, value) -> pairs.add(formatPair(key, value)) && pairs.size() < limit);
    return pairs;
  }

  protected static String formatPair(byte[] key, byte[] value) {
    return Bytes.formatHex(key) + "=" + Bytes.formatHex(value);
  }

  private static byte[] parseHex(String text) {
    return HexFormat.of().parseHex(text);
  }
}
