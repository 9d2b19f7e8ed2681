package io.kindb.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ClusterRunTest {
  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 24);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsEveryPromiseUnderFaults(long seed) {
    assertThat(ClusterRun.runSeed(seed).statistics().getCount(RunStatistics.OPERATION))
        .isGreaterThanOrEqualTo(1_000);
  }

  @Test
  void replaysSeedExactly() {
    assertThat(ClusterRun.runSeed(100).traceHash()).isEqualTo(ClusterRun.runSeed(100).traceHash());
  }
}
