package io.kindb.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs {@link FaultScenario}. {@code -Dkindb.firstSeed} and {@code -Dkindb.seedCount} pick seeds.
 */
final class RandomFaultTest {
  static LongStream listSeeds() {
    long firstSeed = Long.getLong("kindb.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("kindb.seedCount", 60));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void keepsOneHistoryAndRecovers(long seed) {
    new FaultScenario(seed, /* isDiskRestored= */ false).run();
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void losesNothingWhenOneDiskIsRestoredFromACopy(long seed) {
    new FaultScenario(seed, /* isDiskRestored= */ true).run();
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void keepsOneHistoryWithJointConfigurations(long seed) {
    new FaultScenario(seed, /* isDiskRestored= */ seed % 2 == 0).upgradeNodes().run();
  }

  @Test
  void repeatsTheSameTraceForOneSeed() {
    assertThat(new FaultScenario(7, true).run()).isEqualTo(new FaultScenario(7, true).run());
  }
}
