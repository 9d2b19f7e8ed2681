package io.kindb.runtime.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.EventLoop;
import java.lang.reflect.Proxy;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CongestionMonitorTest {
  private static final long WINDOW_NANOS = 100_000_000;
  private static final int BASE_ROUND_TRIP_MICROS = 1_200;
  private static final int QUEUE_DELAY_MICROS = 2_000;

  private final CongestionMonitor monitor = new CongestionMonitor();
  private long nowNanos = WINDOW_NANOS;

  @ParameterizedTest
  @CsvSource({"48, 10000, true", "48, 40000, false", "300, 40000, true"})
  void relayIsWorthItsHopOnlyWhileDirectLinksAreRarelyUsed(
      int nodeCount, int messagesPerSecond, boolean isRelayExpected) {
    var schedule = new FrameSchedule(monitor, 2, createCongestedMeter(), () -> {});
    var loop =
        (EventLoop)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {EventLoop.class},
                (_, _, _) -> nowNanos);
    for (int window = 0; window < 20; window++) {
      for (int count = 0; count < messagesPerSecond / 10; count++) {
        schedule.recordMessage(loop, /* isDeferrable= */ false, /* isEmpty= */ false, 100);
        schedule.recordFlush(nowNanos);
      }
      nowNanos += WINDOW_NANOS;
      monitor.finishWindowIfDue(nowNanos, 0, /* isPacingForced= */ true);
    }

    long budgetMicros = monitor.drawRelayBudgetNanos(new SplittableRandom(1), nodeCount) / 1_000;
    assertThat(budgetMicros >= BASE_ROUND_TRIP_MICROS).isEqualTo(isRelayExpected);
  }

  private RoundTripMeter createCongestedMeter() {
    var meter = new RoundTripMeter();
    byte[] header = new byte[RoundTripMeter.HEADER_BYTES];
    for (int count = 0; count < 100; count++) {
      int roundTripMicros = BASE_ROUND_TRIP_MICROS + (count == 0 ? 0 : QUEUE_DELAY_MICROS);
      Bytes.setInt(header, Integer.BYTES, (int) (nowNanos / 1_000) - roundTripMicros);
      meter.readHeader(new ByteReader(header), nowNanos);
    }
    return meter;
  }
}
