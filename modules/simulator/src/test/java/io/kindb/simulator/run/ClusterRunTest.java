package io.kindb.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterRunTest {
  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 24);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsEveryPromiseUnderFaults(long seed) {
    assertThat(
            ClusterRun.runSeed(seed, Scenario.FAULTS)
                .statistics()
                .getCount(RunStatistics.OPERATION))
        .isGreaterThanOrEqualTo(1_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void isLinearizableUnderContention(long seed) {
    assertThat(
            ClusterRun.runSeed(seed, Scenario.RACES).statistics().getCount(RunStatistics.OPERATION))
        .isGreaterThanOrEqualTo(1_500);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void restoresEqualTheirCuts(long seed) {
    assertThat(
            ClusterRun.runSeed(seed, Scenario.BACKUP)
                .statistics()
                .getCount("backup: restore during the workload"))
        .isPositive();
  }

  static LongStream listSnapshotSeeds() {
    return LongStream.rangeClosed(1, 16);
  }

  @ParameterizedTest
  @MethodSource("listSnapshotSeeds")
  void eachSnapshotIsTheStateAtOneInstant(long seed) {
    assertThat(
            ClusterRun.runSeed(seed, Scenario.SNAPSHOTS)
                .statistics()
                .getCount(SnapshotWorkload.QUERY_CHECKED))
        .isGreaterThanOrEqualTo(20);
  }

  @Test
  void restoresABackupAndRebuildsFromASlotInOneSeed() {
    RunStatistics statistics = ClusterRun.runSeed(2, Scenario.COMBINED).statistics();
    assertThat(statistics.getCount("seeds rebuilt from a slot")).isOne();
    assertThat(statistics.getCount("backup: restore during the workload")).isOne();
  }

  @Test
  void replaysSeedExactly() {
    assertThat(ClusterRun.runSeed(100, Scenario.FAULTS).traceHash())
        .isEqualTo(ClusterRun.runSeed(100, Scenario.FAULTS).traceHash());
  }
}
