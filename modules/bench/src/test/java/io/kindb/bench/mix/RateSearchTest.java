package io.kindb.bench.mix;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RateSearchTest {
  @ParameterizedTest
  @ValueSource(doubles = {700, 5000, 90_000})
  void findsTheCapacityWithinFivePercent(double capacity) {
    var search = new RateSearch(5000);
    double highestPassingRate = 0;

    while (!search.isFinished()) {
      double rate = search.getNextRate();
      search.recordTrial(rate <= capacity);
      highestPassingRate =
          rate <= capacity ? Math.max(rate, highestPassingRate) : highestPassingRate;
    }

    assertThat(highestPassingRate).isBetween(capacity / 1.05, capacity);
  }
}
