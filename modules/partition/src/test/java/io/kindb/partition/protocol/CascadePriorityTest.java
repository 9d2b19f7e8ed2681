package io.kindb.partition.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CascadePriorityTest {
  @Test
  void wideLevelPassesRecentGiantOne() {
    assertThat(computeDeadlineMillis(30_000, 5_000)).isLessThan(computeDeadlineMillis(500_000, 0));
  }

  @Test
  void widestLevelPassesAnyThatStartsAMinuteLater() {
    assertThat(computeDeadlineMillis(Integer.MAX_VALUE, 0))
        .isLessThan(computeDeadlineMillis(CascadePriority.MIN_LARGE_WIDTH, 60_000));
  }

  private static long computeDeadlineMillis(int width, long startMillis) {
    return CascadePriority.computeLargePriority(width, startMillis).deadlineMillis();
  }
}
