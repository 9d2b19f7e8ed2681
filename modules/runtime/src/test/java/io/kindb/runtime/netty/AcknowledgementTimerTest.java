package io.kindb.runtime.netty;

import static io.kindb.runtime.netty.AcknowledgementTimer.hasExpired;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AcknowledgementTimerTest {
  @Test
  void retransmissionsExpireAtTheTimeout() {
    assertThat(hasExpired(119_999, 120_000, 9, 0)).isFalse();
    assertThat(hasExpired(120_000, 120_000, 9, 0)).isTrue();
  }

  @Test
  void closedWindowExpiresAtTheSecondUnansweredProbe() {
    assertThat(hasExpired(121_000, 120_000, 0, 0)).isFalse();
    assertThat(hasExpired(121_000, 120_000, 0, 1)).isFalse();
    assertThat(hasExpired(121_000, 120_000, 0, 2)).isTrue();
  }
}
