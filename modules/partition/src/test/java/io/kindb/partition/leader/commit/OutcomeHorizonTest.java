package io.kindb.partition.leader.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.TransactionId;
import org.junit.jupiter.api.Test;

/** The hybrid clock of these tests equals the monotonic one. */
class OutcomeHorizonTest {
  private final OutcomeHorizon horizon = new OutcomeHorizon();
  private long nowMillis;

  @Test
  void lateRequestExtendsTheRetentionForAWhile() {
    advanceTo(10_000);
    horizon.recordAttempt(TransactionId.create(9_000, 1, 0));
    advanceTo(11_000);
    assertThat(horizon.getWatermark()).isEqualTo(6_000);

    horizon.recordRequest(TransactionId.create(8_000, 1, 0));
    advanceTo(37_000);
    assertThat(horizon.getWatermark()).isEqualTo(7_000);
    advanceTo(41_000);
    assertThat(horizon.getWatermark()).isEqualTo(36_000);
  }

  @Test
  void manyAttemptsEndTheExtension() {
    advanceTo(10_000);
    for (int index = 0; index < 60_000; index++) {
      horizon.recordAttempt(TransactionId.create(7_000, 1, 0));
    }
    advanceTo(15_000);
    assertThat(horizon.getWatermark()).isEqualTo(10_000);
  }

  private void advanceTo(long targetMillis) {
    while (nowMillis < targetMillis) {
      nowMillis += 100;
      horizon.sampleClock(nowMillis, nowMillis);
    }
  }
}
