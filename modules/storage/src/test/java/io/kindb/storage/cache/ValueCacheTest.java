package io.kindb.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Bytes;
import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ValueCacheTest {
  @Test
  void neverReturnsStaleValueAndHitsMostReads() {
    var random = new Random(1);
    var stored = new TreeMap<byte[], byte[]>(Bytes.ORDER);
    int hitCount = 0;
    int storedReadCount = 0;
    try (Arena arena = Arena.ofConfined()) {
      var cache = new ValueCache(1 << 20, arena);
      for (int step = 0; step < 400_000; step++) {
        byte[] key = drawKey(random);
        int choice = random.nextInt(100_000);
        if (choice == 0) {
          byte[] endKey = Bytes.computePrefixEnd(Arrays.copyOf(key, 3));
          stored.subMap(key, endKey).clear();
          cache.removeRange(key, endKey);
        } else if (choice < 20_000) {
          byte[] value = choice < 2_000 ? null : new byte[random.nextInt(260)];
          if (value != null) {
            random.nextBytes(value);
          }
          stored.compute(key, (_, _) -> value);
          cache.replaceValue(key, value);
        } else if (cache.findValue(key) != null) {
          assertThat(cache.findValue(key)).isEqualTo(stored.get(key));
          hitCount++;
        } else if (stored.containsKey(key)) {
          cache.addValue(key, stored.get(key));
          storedReadCount++;
        }
      }
    }
    assertThat(hitCount).isGreaterThan(2 * storedReadCount);
  }

  private static byte[] drawKey(Random random) {
    byte[] key = new byte[4 + 5 * random.nextInt(4)];
    key[1] = (byte) (1 + random.nextInt(3));
    key[key.length - 1] = (byte) random.nextInt(256);
    return key;
  }
}
