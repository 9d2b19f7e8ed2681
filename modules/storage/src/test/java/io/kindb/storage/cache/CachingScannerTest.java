package io.kindb.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Bytes;
import io.kindb.storage.Storage;
import io.kindb.storage.StorageReader;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CachingScannerTest {
  private static final int STEP_COUNT = 30_000;

  private final NavigableMap<byte[], byte[]> stored = new TreeMap<>(Bytes.ORDER);
  private final Random random = new Random(1);
  private int storeScanCount;

  /** The smaller cache overwrites its log many times. */
  @ParameterizedTest
  @ValueSource(ints = {128 << 10, 8 << 20})
  void repeatedScansMatchTheStoreAndMostlyAvoidIt(int capacityBytes) {
    compareScans(
        capacityBytes, 0, ScopeLengths.RELATION_PREFIX_LENGTH, Storage.FILTER_PREFIX_LENGTH);
    assertThat(storeScanCount).isLessThan(STEP_COUNT / 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {2 << 10, 128 << 10, 8 << 20})
  void scansWithAnyBoundsMatchTheStore(int capacityBytes) {
    compareScans(capacityBytes, 0.3, 6, 7, 9, 13, 14, 14, 14, 15);
  }

  /** Each bound of a scan is a key inside its prefix with {@code innerBoundProbability}. */
  private void compareScans(int capacityBytes, double innerBoundProbability, int... prefixLengths) {
    try (Arena arena = Arena.ofConfined()) {
      var cache = new ValueCache(capacityBytes, arena);
      var scanner =
          new CachingScanner(
              cache,
              (startKey, endKey, descending, visitor) -> {
                storeScanCount++;
                scanStore(startKey, endKey, descending, visitor);
              });
      for (int step = 0; step < STEP_COUNT; step++) {
        if (random.nextInt(20) == 0) {
          applyRandomWrite(cache);
        }
        byte[] prefix =
            Arrays.copyOf(drawKey(), prefixLengths[random.nextInt(prefixLengths.length)]);
        byte[] startKey =
            random.nextDouble() < innerBoundProbability ? drawKeyWithPrefix(prefix) : prefix;
        byte[] endKey =
            random.nextDouble() < innerBoundProbability
                ? drawKeyWithPrefix(prefix)
                : Bytes.computePrefixEnd(prefix);
        boolean descending = random.nextBoolean();
        int limit = 1 + random.nextInt(12);
        assertThat(listPairs(scanner::scan, startKey, endKey, descending, limit))
            .isEqualTo(listPairs(this::scanStore, startKey, endKey, descending, limit));
      }
    }
  }

  private void applyRandomWrite(ValueCache cache) {
    byte[] key = drawKey();
    if (random.nextInt(100) == 0) {
      byte[] endKey = Bytes.computePrefixEnd(Arrays.copyOf(key, Storage.FILTER_PREFIX_LENGTH));
      stored.subMap(key, endKey).clear();
      cache.removeRange(key, endKey);
      return;
    }
    byte[] value = random.nextInt(3) == 0 ? null : new byte[random.nextInt(500)];
    if (value != null) {
      random.nextBytes(value);
    }
    stored.compute(key, (_, _) -> value);
    cache.replaceValue(key, value);
  }

  private void scanStore(
      byte[] startKey, byte[] endKey, boolean descending, StorageReader.Visitor visitor) {
    if (Bytes.ORDER.compare(startKey, endKey) > 0) {
      return;
    }
    NavigableMap<byte[], byte[]> range = stored.subMap(startKey, true, endKey, false);
    for (Map.Entry<byte[], byte[]> pair : (descending ? range.reversed() : range).entrySet()) {
      if (!visitor.visit(pair.getKey(), pair.getValue())) {
        return;
      }
    }
  }

  private static List<String> listPairs(
      CachingScanner.Source source, byte[] startKey, byte[] endKey, boolean descending, int limit) {
    var pairs = new ArrayList<String>();
    source.scan(
        startKey,
        endKey,
        descending,
        (key, value) ->
            pairs.add(Bytes.formatHex(key) + "=" + Arrays.hashCode(value)) && pairs.size() < limit);
    return pairs;
  }

  private byte[] drawKeyWithPrefix(byte[] prefix) {
    byte[] key = drawKey();
    System.arraycopy(prefix, 0, key, 0, prefix.length);
    return key;
  }

  private byte[] drawKey() {
    byte[] key = new byte[Storage.FILTER_PREFIX_LENGTH + 1];
    key[1] = (byte) (1 + random.nextInt(2));
    key[ScopeLengths.RELATION_PREFIX_LENGTH - 1] = (byte) random.nextInt(2);
    key[Storage.FILTER_PREFIX_LENGTH - 1] = (byte) random.nextInt(-1, 3);
    key[Storage.FILTER_PREFIX_LENGTH] = (byte) random.nextInt(12);
    return key;
  }
}
