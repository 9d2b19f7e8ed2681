package io.kindb.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.MemoryBudget;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class HeapMonitorTest {
  @Test
  void measurementCountsLiveObjectsButNoGarbage() {
    try (var monitor = new HeapMonitor(new MemoryBudget(1 << 20))) {
      var arrays = new ArrayList<byte[]>();
      while (arrays.size() < 1_024) {
        arrays.add(new byte[64 << 10]);
      }
      long bytesWithArrays = monitor.measureLiveBytes();
      arrays.clear();

      assertThat(bytesWithArrays - monitor.measureLiveBytes()).isGreaterThan(32 << 20);
    }
  }
}
