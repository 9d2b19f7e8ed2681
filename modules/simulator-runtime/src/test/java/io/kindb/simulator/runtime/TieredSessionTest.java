package io.kindb.simulator.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.storage.DiskReader;
import io.kindb.storage.DiskSession;
import io.kindb.storage.GroupLoader;
import io.kindb.storage.NonBlockingReader;
import io.kindb.storage.Storage;
import io.kindb.storage.StorageReader;
import io.kindb.storage.StorageReader.Visitor;
import io.kindb.storage.StorageSession;
import io.kindb.storage.StorageSnapshot;
import io.kindb.storage.memory.TieredSession;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The memory tier over a sorted map, which is both its store and its model. */
class TieredSessionTest {
  private static final int GROUP_ID = 1;
  private static final byte[] ROW = new byte[100];

  /** Counts its reads. Without {@code mayBlock}, they all miss unless {@link #isResident}. */
  private static final class MapStore implements DiskSession, StorageReader {
    final NavigableMap<byte[], byte[]> pairs = new TreeMap<>(Bytes.ORDER);
    boolean isResident = true;
    int readCount;
    int loadedPairCount;
    long estimatedGroupBytes;

    /** Its scans miss after their first pairs, unless they may block. */
    private final class LoaderReader implements DiskReader {
      @Override
      public byte[] get(byte[] key, boolean mayBlock) {
        loadedPairCount += mayBlock ? 1 : 0;
        return mayBlock ? pairs.get(key) : MISS;
      }

      @Override
      public boolean scan(
          byte[] startKey, byte[] endKey, boolean descending, boolean mayBlock, Visitor visitor) {
        if (mayBlock) {
          loadedPairCount += visitPairs(startKey, endKey, descending, visitor);
        } else {
          visitPairs(
              startKey,
              endKey,
              descending,
              (key, value) -> visitor.visit(key, value) && key[key.length - 1] % 2 == 0);
        }
        return mayBlock;
      }
    }

    @Override
    public byte[] get(byte[] key, boolean mayBlock) {
      readCount++;
      return mayBlock || isResident ? pairs.get(key) : MISS;
    }

    @Override
    public boolean scan(
        byte[] startKey, byte[] endKey, boolean descending, boolean mayBlock, Visitor visitor) {
      readCount++;
      if (mayBlock || isResident) {
        visitPairs(startKey, endKey, descending, visitor);
      }
      return mayBlock || isResident;
    }

    @Override
    public byte[] get(byte[] key) {
      return pairs.get(key);
    }

    @Override
    public void scan(byte[] startKey, byte[] endKey, boolean descending, Visitor visitor) {
      visitPairs(startKey, endKey, descending, visitor);
    }

    private int visitPairs(byte[] startKey, byte[] endKey, boolean descending, Visitor visitor) {
      NavigableMap<byte[], byte[]> range = pairs.subMap(startKey, true, endKey, false);
      int pairCount = 0;
      for (var pair : (descending ? range.reversed() : range).entrySet()) {
        pairCount++;
        if (!visitor.visit(pair.getKey(), pair.getValue())) {
          break;
        }
      }
      return pairCount;
    }

    @Override
    public Loader getLoader() {
      return reads -> reads.accept(new LoaderReader());
    }

    @Override
    public long estimateGroupBytes(int groupId) {
      return estimatedGroupBytes;
    }

    @Override
    public void put(byte[] key, byte[] value) {
      pairs.put(key, value);
    }

    @Override
    public void delete(byte[] key) {
      pairs.remove(key);
    }

    @Override
    public void deleteRange(byte[] startKey, byte[] endKey) {
      pairs.subMap(startKey, endKey).clear();
    }

    @Override
    public void submit() {}

    @Override
    public void submitKey(byte[] key) {}

    @Override
    public void submitRange(byte[] startKey, byte[] endKey) {}

    @Override
    public void submitGroup(int groupId) {}

    @Override
    public GroupLoader openGroupLoader(int groupId) {
      throw new UnsupportedOperationException("StorageContractTest covers loaders");
    }

    @Override
    public StorageSnapshot createSnapshot(int groupId) {
      throw new UnsupportedOperationException("the tier takes no snapshots");
    }
  }

  private final Simulation simulation = new Simulation(1);
  private final MapStore store = new MapStore();
  private StorageSession session;
  private long allocatedBytes;

  @ParameterizedTest
  @CsvSource({
    "1, 2048, 3",
    "2, 8192, 4",
    "3, 32768, 5",
    "4, 262144, 6",
    "5, 1048576, 7",
    "6, 8388608, 7"
  })
  void randomOperationsMatchTheStore(long seed, int capacityBytes, int maxSuffixLength) {
    openSession(capacityBytes);
    session.cacheGroup(GROUP_ID + 1);
    var random = new SplittableRandom(seed);
    for (int step = 1; step <= 60_000; step++) {
      byte[] key = drawKey(random, maxSuffixLength);
      if (step % 100 == 0) {
        session.writeBatch(GROUP_ID, () -> writeAscendingKeys(random, key));
        simulation.runFor(1);
      } else {
        applyRandomWrite(random, key);
      }
      assertRandomRead(random, random.nextBoolean() ? key : drawKey(random, maxSuffixLength));
    }
    assertThat(allocatedBytes).isLessThanOrEqualTo(capacityBytes);
  }

  @Test
  void preloadedGroupAnswersEveryReadFromMemory() {
    LongStream.range(0, 5_000).forEach(id -> store.put(createKey(2 * id), ROW));
    store.isResident = false;
    openSession(4 << 20);
    simulation.runFor(1_000);
    store.readCount = 0;

    session.put(createKey(1_000_000), ROW);
    session.delete(createKey(2));
    session.deleteRange(createKey(100), createKey(9_000));

    assertThat(session.get(createKey(4))).isEqualTo(ROW);
    assertThat(session.get(createKey(5))).isNull();
    assertThat(session.get(createKey(2_000_000))).isNull();
    assertThat(session.scanKeys(createKey(0), createKey(Long.MAX_VALUE), 10_000)).hasSize(550);
    assertThat(store.readCount).isZero();
  }

  @Test
  void groupsThatExceedTheTierAreNotPreloaded() {
    LongStream.range(0, 50_000).forEach(id -> store.put(createKey(id), ROW));
    store.isResident = false;
    store.estimatedGroupBytes = 5 << 20;

    openSession(4 << 20);
    simulation.runFor(1_000);

    assertThat(session.getStatistics().tierUsedBytes()).isLessThan(256 << 10);
  }

  /** Each group has ten slices, whose loads take 10 ms on average. */
  @Test
  void preloadOverlapsTheLoadsOfSeveralGroups() {
    var absentKeys = new ArrayList<byte[]>();
    for (int groupId = GROUP_ID; groupId < GROUP_ID + 16; groupId++) {
      for (long id = 0; id < 5_000; id++) {
        store.put(createKey(groupId, id), new byte[0]);
      }
      absentKeys.add(createKey(groupId, 5_000));
    }
    store.isResident = false;
    openSession(16 << 20);
    simulation.getNodes().getLast().setMaxBlockingLatencyMicros(20_000);
    absentKeys.stream().skip(1).forEach(key -> session.cacheGroup(Storage.getGroupId(key)));
    simulation.runFor(800);
    store.readCount = 0;

    absentKeys.forEach(key -> assertThat(session.get(key)).isNull());

    assertThat(store.readCount).isZero();
  }

  @Test
  void releasedGroupStaysCurrentForAWhileAndThenFreesItsPages() {
    openSession(1 << 20);
    simulation.runFor(10);
    session.releaseGroup(GROUP_ID);
    session.put(createKey(1), ROW);
    simulation.runFor(20_000);
    session.cacheGroup(GROUP_ID);
    simulation.runFor(60_000);
    store.readCount = 0;

    assertThat(session.get(createKey(1))).isEqualTo(ROW);
    assertThat(store.readCount).isZero();
    session.releaseGroup(GROUP_ID);
    simulation.runFor(60_000);
    assertThat(session.getStatistics().tierUsedBytes()).isZero();
  }

  @Test
  void listInAFullTierIsAnsweredFromMemoryAcrossWrites() {
    openFullSession();
    for (int count = 0; count < 2; count++) {
      scanPairs(session, createKey(5_000), createKey(5_010), true, 20);
    }
    store.readCount = 0;

    session.delete(createKey(5_009));
    session.put(Bytes.computeSuccessor(createKey(5_003)), new byte[0]);

    assertThat(scanPairs(session, createKey(5_000), createKey(5_010), true, 20)).hasSize(10);
    assertThat(store.readCount).isZero();
  }

  @Test
  void largeScansAndBulkWritesLeaveTheHotRowsInMemory() {
    openFullSession();
    List<byte[]> hotKeys = LongStream.range(0, 200).mapToObj(id -> createKey(id * 97)).toList();
    hotKeys.forEach(key -> LongStream.range(0, 3).forEach(_ -> session.get(key)));

    for (int count = 0; count < 2; count++) {
      assertThat(session.scanKeys(createKey(0), createKey(20_000), 30_000)).hasSize(20_000);
    }
    session.writeBatch(
        GROUP_ID,
        () -> LongStream.range(20_000, 40_000).forEach(id -> session.put(createKey(id), ROW)));

    store.readCount = 0;
    hotKeys.forEach(session::get);
    assertThat(store.readCount).isZero();
  }

  @Test
  void ascendingKeysFillTheirPages() {
    openSession(1 << 20);
    simulation.runFor(10);
    LongStream.range(0, 7_500).forEach(id -> session.put(createKey(id), ROW));
    store.readCount = 0;

    assertThat(session.scanKeys(createKey(0), createKey(7_500), 10_000)).hasSize(7_500);
    assertThat(store.readCount).isZero();
  }

  @Test
  void evaluationCollectsItsMissesAndSeesWritesMadeDuringTheLoad() {
    openFullSession();
    store.isResident = false;
    store.loadedPairCount = 0;
    NonBlockingReader reader = session.openReader();

    assertThat(reader.get(createKey(10_000))).isNull();
    assertThat(reader.getAll(List.of(createKey(11_000)), 1 << 20)).containsOnlyNulls();
    assertThat(reader.scanKeys(createKey(12_000), createKey(13_000), 3)).isEmpty();
    assertThat(reader.getMissCount()).isEqualTo(3);
    Promise<Unit> load = reader.loadMisses();
    session.delete(createKey(12_000));
    simulation.await(load);

    assertThat(store.loadedPairCount).isEqualTo(5);
    assertThat(reader.get(createKey(10_000))).isEqualTo(ROW);
    assertThat(reader.getAll(List.of(createKey(11_000)), 1 << 20)).containsExactly(ROW);
    assertThat(reader.scanKeys(createKey(12_000), createKey(13_000), 3))
        .containsExactly(createKey(12_001), createKey(12_002), createKey(12_003));
    assertThat(reader.hasMisses()).isFalse();
  }

  @Test
  void bulkEvaluationRetainsAllItsShortRows() {
    openFullSession();
    store.isResident = false;
    NonBlockingReader reader = session.openReader();
    List<byte[]> keys =
        LongStream.range(10_000, 10_500).mapToObj(TieredSessionTest::createKey).toList();
    reader.getAll(keys, 1 << 20);
    simulation.await(reader.loadMisses());
    store.readCount = 0;

    assertThat(reader.getAll(keys, 1 << 20)).hasSize(500).containsOnly(ROW);
    assertThat(store.readCount).isZero();
  }

  @Test
  void repeatedEvaluationReadsNoLoadedPairAgain() {
    openFullSession();
    store.isResident = false;
    NonBlockingReader reader = session.openReader();
    List<byte[]> keys = List.of(createKey(10_000), createKey(30_000));
    byte[] prefix = createKey(12_000);
    reader.getAll(keys, 1 << 20);
    reader.scanKeys(prefix, Bytes.computePrefixEnd(prefix), 3);
    simulation.await(reader.loadMisses());
    store.readCount = 0;

    session.put(createKey(10_001), ROW);

    assertThat(reader.getAll(keys, 1 << 20)).containsExactly(ROW, null);
    assertThat(reader.scanKeys(prefix, Bytes.computePrefixEnd(prefix), 3)).containsExactly(prefix);
    assertThat(store.readCount).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, 2048, 2", "2, 2048, 3", "3, 8192, 4"})
  void loadedResultsNeverHideALaterWrite(long seed, int capacityBytes, int maxSuffixLength) {
    store.isResident = false;
    openSession(capacityBytes);
    var random = new SplittableRandom(seed);
    for (int step = 0; step < 10_000; step++) {
      NonBlockingReader reader = session.openReader();
      byte[] key = drawKey(random, maxSuffixLength);
      byte[] startKey = Arrays.copyOf(key, Math.max(2, key.length - random.nextInt(3)));
      boolean descending = random.nextBoolean();
      int limit = 1 << random.nextInt(7);
      Function<StorageReader, List<Object>> evaluation =
          source ->
              List.of(
                  Optional.ofNullable(source.get(key)).map(ByteBuffer::wrap),
                  scanPairs(source, startKey, Bytes.computePrefixEnd(startKey), descending, limit));
      List<Object> result = evaluation.apply(reader);
      while (reader.hasMisses()) {
        simulation.await(reader.loadMisses());
        for (int count = random.nextInt(3); count > 0; count--) {
          applyRandomWrite(random, random.nextInt(4) == 0 ? key : drawKey(random, maxSuffixLength));
        }
        if (random.nextInt(50) == 0) {
          session.deleteRange(key, Bytes.computePrefixEnd(key));
        }
        result = evaluation.apply(reader);
      }

      assertThat(result).isEqualTo(evaluation.apply(store));
      applyRandomWrite(random, key);
    }
  }

  @Test
  void loopProbesTheStoreOnlyWhileMostProbesHit() {
    openFullSession();
    store.isResident = false;
    assertThat(countStoreReads(10_000, 11_000)).isLessThan(100);

    store.isResident = true;
    countStoreReads(11_000, 15_000);

    assertThat(countStoreReads(15_000, 16_000)).isEqualTo(1_000);
  }

  @Test
  void getAllEndsWithTheValueThatReachesTheByteLimit() {
    openFullSession();
    List<byte[]> keys = List.of(createKey(30_000), createKey(1), createKey(2), createKey(3));

    assertThat(session.openReader().getAll(keys, ROW.length + 1)).containsExactly(null, ROW, ROW);
  }

  @Test
  void singleRowDoesNotWaitForALargeBatchOfLoads() {
    openFullSession();
    store.isResident = false;
    List<byte[]> keys = LongStream.range(10_000, 11_000).mapToObj(id -> createKey(id)).toList();

    store.readCount = 0;

    Promise<Unit> batch = session.preloadReads(reader -> reader.getAll(keys, 1 << 20));
    assertThat(store.readCount).as("reads of the store up to the batch's first miss").isEqualTo(1);
    simulation.await(session.preloadReads(reader -> reader.get(createKey(15_000))));

    assertThat(batch.isDone()).isFalse();
  }

  private int countStoreReads(long startId, long endId) {
    store.readCount = 0;
    LongStream.range(startId, endId).forEach(id -> session.openReader().get(createKey(id)));
    return store.readCount;
  }

  private void openSession(int capacityBytes) {
    session =
        new TieredSession(
            simulation.addNode(1).start().getEventLoop(0),
            store,
            capacityBytes,
            sizeBytes -> {
              allocatedBytes += sizeBytes;
              return ByteBuffer.allocate(sizeBytes);
            },
            /* maxLoadCount= */ 2);
    session.cacheGroup(GROUP_ID);
  }

  /** Stores ten times as many rows as the tier holds. It has the first of them. */
  private void openFullSession() {
    LongStream.range(0, 20_000).forEach(id -> store.put(createKey(id), ROW));
    openSession(256 << 10);
    simulation.runFor(100);
    session.scanKeys(createKey(0), createKey(20_000), 20_000);
  }

  private void writeAscendingKeys(RandomGenerator random, byte[] prefix) {
    for (int index = random.nextInt(60); index < 60; index++) {
      byte[] key = Arrays.copyOf(prefix, prefix.length + 1);
      key[prefix.length] = (byte) index;
      session.put(key, drawValue(random));
    }
  }

  private void applyRandomWrite(RandomGenerator random, byte[] key) {
    int choice = random.nextInt(10_000);
    if (choice == 0) {
      session.releaseGroup(GROUP_ID);
      simulation.runFor(random.nextInt(60_000));
      session.cacheGroup(GROUP_ID);
    } else if (choice == 1 && key[1] == GROUP_ID) {
      session.deleteRange(key, new byte[] {0, GROUP_ID + 1, 1});
    } else if (choice < 30) {
      session.deleteRange(key, Bytes.computePrefixEnd(key));
    } else if (choice < 2_500) {
      byte[] storedKey = store.pairs.ceilingKey(key);
      session.delete(storedKey == null || random.nextBoolean() ? key : storedKey);
    } else if (choice < 6_000) {
      session.put(key, drawValue(random));
    }
  }

  private void assertRandomRead(RandomGenerator random, byte[] key) {
    assertThat(session.get(key)).isEqualTo(store.pairs.get(key));
    byte[] startKey = Arrays.copyOf(key, Math.max(2, key.length - random.nextInt(3)));
    byte[] endKey =
        random.nextBoolean() ? Bytes.computePrefixEnd(startKey) : Bytes.computeSuccessor(key);
    boolean descending = random.nextBoolean();
    int limit = 1 << random.nextInt(7);
    assertThat(scanPairs(session, startKey, endKey, descending, limit))
        .isEqualTo(scanPairs(store, startKey, endKey, descending, limit));
  }

  /** Draws short keys, keys with a long shared prefix, and a few that exceed a small page. */
  private static byte[] drawKey(RandomGenerator random, int maxSuffixLength) {
    int prefixLength = random.nextInt(300) == 0 ? 200 : new int[] {2, 9, 22}[random.nextInt(3)];
    byte[] key = new byte[prefixLength + random.nextInt(maxSuffixLength / 2, maxSuffixLength + 1)];
    key[1] = (byte) (GROUP_ID + random.nextInt(5) / 4);
    for (int index = prefixLength; index < key.length; index++) {
      key[index] = (byte) random.nextInt(-1, 3);
    }
    return key;
  }

  private static byte[] drawValue(RandomGenerator random) {
    byte[] value =
        new byte[random.nextBoolean() ? 0 : random.nextInt(random.nextInt(50) == 0 ? 3_000 : 60)];
    random.nextBytes(value);
    return value;
  }

  private static List<ByteBuffer> scanPairs(
      StorageReader reader, byte[] startKey, byte[] endKey, boolean descending, int limit) {
    var pairs = new ArrayList<ByteBuffer>();
    reader.scan(
        startKey,
        endKey,
        descending,
        (key, value) -> {
          var pair = ByteBuffer.allocate(Integer.BYTES + key.length + value.length);
          pairs.add(pair.putInt(key.length).put(key).put(value).flip());
          return pairs.size() < limit;
        });
    return pairs;
  }

  private static byte[] createKey(long id) {
    return createKey(GROUP_ID, id);
  }

  private static byte[] createKey(int groupId, long id) {
    return ByteBuffer.allocate(14).putShort((short) groupId).putInt(7).putLong(id).array();
  }
}
