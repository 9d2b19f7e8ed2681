package io.kindb.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.ClusterVersion;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs {@link FaultScenario}. {@code -Dkindb.firstSeed} and {@code -Dkindb.seedCount} pick seeds.
 */
final class RandomFaultTest {
  private static final List<DiskFaults> ROLLBACKS =
      List.of(
          DiskFaults.ROLLBACKS_OF_ONE_NODE,
          DiskFaults.ROLLBACKS_AND_CORRUPTION_OF_ONE_NODE,
          DiskFaults.ROLLBACKS_AND_CORRUPTION_OF_TWO_NODES);

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("kindb.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("kindb.seedCount", 60));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void keepsOneHistoryAndRecovers(long seed) {
    new FaultScenario(seed, ClusterVersion.LATEST, DiskFaults.NONE).run();
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void losesNothingWhenOneDiskIsRestoredFromACopy(long seed) {
    new FaultScenario(seed, ClusterVersion.LATEST, DiskFaults.ONE_RESTORE).run();
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void losesNothingToARestoreDuringAnUpgrade(long seed) {
    new FaultScenario(seed, /* clusterVersion= */ 4, DiskFaults.ONE_RESTORE)
        .scheduleUpgrade()
        .run();
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void losesNothingToSilentRollbacks(long seed) {
    new FaultScenario(seed, ClusterVersion.LATEST, ROLLBACKS.get((int) (seed / 3 % 3))).run();
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void losesNothingWhenRemovedVotersStayAsLearners(long seed) {
    DiskFaults faults = seed % 2 == 0 ? DiskFaults.NONE : DiskFaults.ROLLBACKS_OF_ONE_NODE;
    new FaultScenario(seed, ClusterVersion.LATEST, faults).retainLearners().run();
  }

  @Test
  void confirmsNoStaleReadAfterRollbacksInSmallGroups() {
    losesNothingToSilentRollbacks(7_005_017);
  }

  @Test
  void repeatsTheSameTraceForOneSeed() {
    assertThat(new FaultScenario(7, ClusterVersion.LATEST, DiskFaults.ONE_RESTORE).run())
        .isEqualTo(new FaultScenario(7, ClusterVersion.LATEST, DiskFaults.ONE_RESTORE).run());
  }
}
