package io.kindb.txn;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class RetryScheduleTest {
  private final ScriptedCluster cluster = new ScriptedCluster();

  @Test
  void refusesSoonIfTheCatalogStaysStale() {
    assertThat(measureMillisUntilRefusal(_ -> 1, "catalog is older")).isBetween(5_000L, 6_000L);
  }

  @Test
  void retriesLongerWhileTheCatalogAdvances() {
    assertThat(measureMillisUntilRefusal(attemptIndex -> 1 + attemptIndex / 2, "keeps changing"))
        .isBetween(60_000L, 61_000L);
  }

  /** Returns the simulated time for which every attempt may meet a stale catalog. */
  private long measureMillisUntilRefusal(LongUnaryOperator versionOfAttempt, String message) {
    var schedule = new RetrySchedule(cluster.gateway);
    var stale = new RetryException(RetryException.Reason.STALE_CATALOG);
    var attemptCount = new AtomicLong();
    long startMillis = cluster.gateway.loop().getMonotonicMillis();
    Promise<Unit> attempts =
        Promise.repeatWhile(
            () ->
                schedule
                    .awaitRetry(stale, versionOfAttempt.applyAsLong(attemptCount.getAndIncrement()))
                    .map(_ -> true));
    assertThatThrownBy(() -> cluster.simulation.await(attempts)).hasMessageContaining(message);
    return cluster.gateway.loop().getMonotonicMillis() - startMillis;
  }
}
