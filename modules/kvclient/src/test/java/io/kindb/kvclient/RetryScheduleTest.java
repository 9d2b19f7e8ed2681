package io.kindb.kvclient;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.kvclient.RetryException.Reason;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RetryScheduleTest {
  private final ScriptedCluster cluster = new ScriptedCluster();

  @Test
  void refusesSoonIfTheCatalogStaysStale() {
    assertThat(measureMillisUntilRefusal(Reason.STALE_CATALOG, _ -> 1, "catalog is older"))
        .isBetween(5_000L, 6_000L);
  }

  @Test
  void refusesIfAPartitionStaysBehind() {
    assertThat(measureMillisUntilRefusal(Reason.PARTITION_BEHIND, _ -> 1, "has not received"))
        .isBetween(10_000L, 11_000L);
  }

  @ParameterizedTest
  @EnumSource(names = {"STALE_CATALOG", "PARTITION_BEHIND"})
  void retriesLongerWhileTheCatalogAdvances(Reason reason) {
    assertThat(
            measureMillisUntilRefusal(
                reason, attemptIndex -> 1 + attemptIndex / 2, "keeps changing"))
        .isBetween(60_000L, 61_000L);
  }

  /** Returns the simulated time for which every attempt may fail for {@code reason}. */
  private long measureMillisUntilRefusal(
      Reason reason, LongUnaryOperator versionOfAttempt, String message) {
    var schedule = new RetrySchedule(cluster.gateway);
    var retry = new RetryException(reason);
    var attemptCount = new AtomicLong();
    long startMillis = cluster.gateway.loop().getMonotonicMillis();
    Promise<Unit> attempts =
        Promise.repeatWhile(
            () ->
                schedule
                    .awaitRetry(retry, versionOfAttempt.applyAsLong(attemptCount.getAndIncrement()))
                    .map(_ -> true));
    assertThatThrownBy(() -> cluster.simulation.await(attempts)).hasMessageContaining(message);
    return cluster.gateway.loop().getMonotonicMillis() - startMillis;
  }
}
