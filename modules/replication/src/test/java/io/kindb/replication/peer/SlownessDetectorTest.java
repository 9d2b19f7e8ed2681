package io.kindb.replication.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SlownessDetectorTest {
  private static final long TICK_MILLIS = 100;

  private final SlownessDetector detector = new SlownessDetector(300);
  private long nowMillis;

  @Test
  void recoveryTimeDoublesWhileTheProblemRecurs() {
    for (long expectedSeconds : List.of(10, 20, 40, 80, 160, 320, 320)) {
      assertThat(measureMillisUntilChange(true)).isEqualTo(300);
      assertThat(measureMillisUntilChange(false)).isEqualTo(1_000 * expectedSeconds);
    }

    nowMillis += 30_000;
    measureMillisUntilChange(true);
    assertThat(measureMillisUntilChange(false)).isEqualTo(10_000);
  }

  private long measureMillisUntilChange(boolean isOverloaded) {
    long startMillis = nowMillis;
    for (boolean wasSlow = detector.isSlow(); detector.isSlow() == wasSlow; ) {
      nowMillis += TICK_MILLIS;
      detector.updateState(nowMillis, isOverloaded, isOverloaded);
    }
    return nowMillis - startMillis;
  }
}
