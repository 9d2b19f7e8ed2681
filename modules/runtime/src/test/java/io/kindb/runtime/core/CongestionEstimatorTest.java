package io.kindb.runtime.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.core.CongestionEstimator.LinkSample;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CongestionEstimatorTest {
  private static final long WINDOW_NANOS = 100_000_000;
  private static final int WINDOWS_PER_SECOND = 10;

  private final CongestionEstimator estimator = new CongestionEstimator();

  @BeforeEach
  void startIdle() {
    estimateMicros(10, 200, 400);
  }

  @Test
  void delayThatDoesNotGrowWithTheRateIsNoCongestion() {
    assertThat(estimateMicros(10, 20_000, 500)).isZero();
  }

  @Test
  void congestionPersistsUnderAConstantLoad() {
    assertThat(estimateMicros(3_600, 8_000, 3_000)).isBetween(2_000L, 2_600L);
  }

  @Test
  void noiseAtALowRateDoesNotHideALaterCongestion() {
    estimateMicros(5, 2_000, 500);
    for (int rate = 1_000; rate <= 16_000; rate += 1_000) {
      estimateMicros(2, rate / 2, 1_000 + rate / 8);
      estimateMicros(3, rate, 1_000 + rate / 8);
    }

    assertThat(estimateMicros(1, 16_000, 3_000)).isGreaterThan(1_500);
  }

  @Test
  void repeatedEpisodesOfHighDelayDoNotHideACongestion() {
    estimateMicros(10, 8_000, 600);
    for (int minute = 0; minute < 60; minute++) {
      estimateMicros(3, 2_000, 8_000);
      boolean isPacing = true;
      for (int second = 3; second < 60; second++) {
        isPacing = estimateMicros(1, isPacing ? 9_000 : 14_000, isPacing ? 1_300 : 1_500) > 0;
      }
      assertThat(isPacing).as("minute=%d", minute).isTrue();
    }
  }

  @Test
  void delayThatPersistsAtALowRateIsNoCongestionAtAHighOne() {
    estimateMicros(10, 8_000, 600);
    estimateMicros(130, 2_000, 3_000);

    assertThat(estimateMicros(10, 20_000, 3_000)).isZero();
  }

  @Test
  void idleTimeBeforeAnOverloadCountsAsNoPause() {
    assertThat(estimateOneWindowMicros(20_000, 80_000)).isGreaterThan(8_000);
  }

  @Test
  void pauseUnderLoadIsNoBacklog() {
    estimateMicros(10, 8_000, 600);

    assertThat(estimateOneWindowMicros(20_000, 80_000)).isLessThan(500);
  }

  @Test
  void estimateFallsSoonAfterABacklogHasDrained() {
    estimateMicros(3, 8_000, 5_000);

    assertThat(estimateOneWindowMicros(1_500, 0)).isLessThan(2_000);
  }

  private long estimateOneWindowMicros(long delayMicros, long longestGapMicros) {
    var samples = List.of(new LinkSample(1, 800, 1_000 * delayMicros));
    return estimator.estimateDelayNanos(samples, WINDOW_NANOS, 1_000 * longestGapMicros) / 1_000;
  }

  /** Returns the last estimate. */
  private long estimateMicros(int seconds, int framesPerSecond, long delayMicros) {
    var samples =
        List.of(new LinkSample(1, framesPerSecond / WINDOWS_PER_SECOND, 1_000 * delayMicros));
    long estimateNanos = 0;
    for (int count = 0; count < seconds * WINDOWS_PER_SECOND; count++) {
      estimateNanos = estimator.estimateDelayNanos(samples, WINDOW_NANOS, 0);
    }
    return estimateNanos / 1_000;
  }
}
