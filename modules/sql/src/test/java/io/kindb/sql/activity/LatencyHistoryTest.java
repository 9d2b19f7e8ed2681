package io.kindb.sql.activity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LatencyHistoryTest {
  private static final long START_MICROS = 1_000_000_000_000L;

  @ParameterizedTest
  @CsvSource({"0, 0", "125, 0", "126, 1", "250, 1", "251, 2", "65536000, 19", "65536001, 20"})
  void upperBoundsAreInclusive(long micros, int bucketIndex) {
    var histogram = new LatencyHistogram();
    histogram.recordDuration(micros);
    assertThat(histogram.listCounts().indexOf(1L)).isEqualTo(bucketIndex);
  }

  @Test
  void addsTheIntervalsOfSeveralNodes() {
    var total = new LatencyHistory();
    for (long durationMicros : new long[] {900, 50_000}) {
      var node = new LatencyHistory();
      for (int index = 0; index < 50; index++) {
        node.recordDuration(START_MICROS + index, durationMicros);
      }
      node.listIntervals(/* includesErrors= */ true).forEach(total::addInterval);
    }

    List<LatencyHistory.Sample> samples = total.listSamples(START_MICROS + 5_000_000);

    assertThat(samples.getLast().statementsPerSecond()).isEqualTo(20);
    assertThat(samples.getLast().p99Millis()).isCloseTo(32 + 32 * 49 / 50.0, within(1e-6));
    assertThat(samples.getFirst().statementsPerSecond()).isZero();
  }

  @Test
  void forgetsOldIntervalsAlsoAfterTheClockIsSetBack() {
    var history = new LatencyHistory();
    for (int second = 0; second < 1000; second++) {
      history.recordDuration(START_MICROS + second * 1_000_000L, 1);
    }
    assertThat(history.listIntervals(/* includesErrors= */ true)).hasSize(61);
    history.recordDuration(START_MICROS, 1);
    assertThat(history.listIntervals(/* includesErrors= */ true)).hasSize(1);
  }
}
