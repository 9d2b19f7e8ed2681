package io.kindb.sql.type;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NumericsTest {
  @ParameterizedTest
  @ValueSource(strings = {"0.", "1", "-1024", "625", "3.5", "-18446744073709551616"})
  void stripsTheSameZerosAsTheJdk(String prefix) {
    for (int zeroCount = 0; zeroCount < 300; zeroCount++) {
      var number = new BigDecimal(prefix + "0".repeat(zeroCount));
      assertThat(Numerics.stripTrailingZeros(number)).isEqualTo(number.stripTrailingZeros());
    }
  }
}
