package io.kindb.kvclient;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.kvclient.StatementWaits.Phase;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import org.junit.jupiter.api.Test;

class StatementWaitsTest {
  private long nowMillis = 100;
  private final StatementWaits waits = new StatementWaits(() -> nowMillis);

  @Test
  void waitInterruptsItsPhase() {
    waits.startQuery(nowMillis);
    waits.startPhase(Phase.BODY);
    nowMillis += 5;
    var barrier = new Promise<Unit>();
    waits.measureWait(Phase.GLOBAL_BARRIER, barrier);
    nowMillis += 70;
    barrier.complete(Unit.VALUE);
    nowMillis += 3;
    waits.recordRetry(RetryException.Reason.READ_RESTART);

    assertThat(waits.formatSummary())
        .isEqualTo("phaseMillis={body=8,global_barrier=70} retries={read_restart=1}");

    waits.startQuery(nowMillis);
    assertThat(waits.formatSummary()).isEqualTo("phaseMillis={} retries={}");
  }
}
