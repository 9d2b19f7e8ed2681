package io.kindb.storage.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class FenceArrayTest {
  @Test
  void findsTheFloorInArraysOfEverySizeWithEqualAndDistinctHeads() {
    var fences = new FenceArray<Integer>();
    for (int count = 1; count <= 700; count++) {
      fences.insert(count - 1, createKey(2 * (count - 1)), count);
      for (int ordinal = 0; ordinal < 2 * count; ordinal++) {
        assertThat(fences.findFloor(createKey(ordinal))).isEqualTo(ordinal / 2);
      }
    }
  }

  /** Runs of 50 keys differ only beyond their heads. */
  private static byte[] createKey(int ordinal) {
    return ByteBuffer.allocate(32).putInt(8, ordinal / 50).putInt(28, ordinal).array();
  }
}
