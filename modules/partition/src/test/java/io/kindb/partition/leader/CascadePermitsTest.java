package io.kindb.partition.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.EventLoop;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.testing.ExpectedFailure;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class CascadePermitsTest {
  private long nowMillis;
  private Promise<Unit> grant = new Promise<>();
  private final CascadePermits permits =
      new CascadePermits(
          createStub(EventLoop.class, () -> nowMillis),
          createStub(CascadeExecutor.class, () -> grant));

  @Test
  void attemptsFurtherApartThanTheIdleTimeoutAreAdmitted() {
    assertThat(runAttempt(0)).isFalse();
    assertThat(runAttempt(8_000)).isFalse();
    assertThat(runAttempt(17_000)).isTrue();
  }

  @Test
  @ExpectedFailure("the leader forgets a permit after 60 s without an attempt")
  void attemptsMoreThanAMinuteApartAreAdmitted() {
    runAttempt(0);
    runAttempt(61_000);
    assertThat(runAttempt(122_000)).isTrue();
  }

  /** Returns whether the attempt is admitted. The grant arrives after it. */
  private boolean runAttempt(long attemptMillis) {
    nowMillis = attemptMillis;
    permits.handleTick();
    grant = new Promise<>();
    boolean admitted = permits.requestPermit(TransactionId.createLocal(1), List.of(), 1).granted;
    grant.complete(Unit.VALUE);
    return admitted;
  }

  private static <T> T createStub(Class<T> type, Supplier<Object> result) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(), new Class<?>[] {type}, (_, _, _) -> result.get()));
  }
}
