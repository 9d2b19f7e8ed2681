package io.kindb.runtime.netty;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class YoungCollectorTest {
  @ParameterizedTest
  @ValueSource(longs = {200L << 20, 3_278L << 20, 26L << 30})
  void touchesLeaveRegionsForEdenAndSurvivorsAndAreNotRepeated(long maxHeapBytes) {
    assertThat(YoungCollector.computeTargetBytes(maxHeapBytes, 0, 0)).isPositive();
    for (long usedBytes = 0; usedBytes < maxHeapBytes; usedBytes += maxHeapBytes / 100) {
      long targetBytes = YoungCollector.computeTargetBytes(maxHeapBytes, usedBytes, 0);

      assertThat(targetBytes).isLessThanOrEqualTo(maxHeapBytes * 60 / 100);
      assertThat(YoungCollector.computeTargetBytes(maxHeapBytes, usedBytes, targetBytes)).isZero();
    }
  }
}
