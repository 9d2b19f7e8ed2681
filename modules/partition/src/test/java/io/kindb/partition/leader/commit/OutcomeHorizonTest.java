package io.kindb.partition.leader.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.TransactionId;
import org.junit.jupiter.api.Test;

/** The hybrid clock of these tests equals the monotonic one. */
class OutcomeHorizonTest {
  private static final long RESTART_TIMESTAMP = 50;

  private final OutcomeHorizon horizon = new OutcomeHorizon(RESTART_TIMESTAMP);
  private long nowMillis;

  @Test
  void outcomesAreRetainedFor30Seconds() {
    advanceTo(10_000);
    horizon.recordAttempt();
    advanceTo(37_000);

    assertThat(horizon.getWatermark()).isEqualTo(7_000);
  }

  @Test
  void manyAttemptsShortenTheRetention() {
    advanceTo(10_000);
    for (int index = 0; index < 60_000; index++) {
      horizon.recordAttempt();
    }
    advanceTo(15_000);
    assertThat(horizon.getWatermark()).isEqualTo(10_000);
  }

  @Test
  void rangeResolvesNoTransactionFromBeforeTheRestart() {
    TransactionId earlierId = TransactionId.create(RESTART_TIMESTAMP, 1, 0);
    horizon.recordResolved(earlierId.origin(), new PartitionRequest.ResolvedRange(10, 90));
    assertThat(horizon.isResolved(earlierId)).isFalse();
    assertThat(horizon.isResolved(TransactionId.create(RESTART_TIMESTAMP + 1, 1, 0))).isTrue();
  }

  private void advanceTo(long targetMillis) {
    while (nowMillis < targetMillis) {
      nowMillis += 100;
      horizon.sampleClock(nowMillis, nowMillis);
    }
  }
}
