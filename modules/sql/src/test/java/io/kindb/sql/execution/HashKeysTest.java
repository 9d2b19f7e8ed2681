package io.kindb.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.sql.expression.BoundConstant;
import io.kindb.sql.type.SqlType;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class HashKeysTest {
  private record CollidingValue(int number, AtomicLong comparisonCount)
      implements Comparable<CollidingValue> {
    @Override
    public int compareTo(CollidingValue other) {
      comparisonCount.incrementAndGet();
      return Integer.compare(number, other.number);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof CollidingValue value && compareTo(value) == 0;
    }

    @Override
    public int hashCode() {
      return 0;
    }
  }

  @Test
  void keysWithEqualHashCodesNeedFewComparisons() {
    var comparisonCount = new AtomicLong();
    var keys = new HashSet<List<Object>>();

    for (int number = 0; number < 10_000; number++) {
      keys.add(
          HashKeys.createKey(
              _ -> {},
              List.of(new BoundConstant(null, SqlType.BIGINT)),
              new Object[] {new CollidingValue(number % 5_000, comparisonCount)}));
    }

    assertThat(comparisonCount.get()).isLessThan(1_000_000);
    assertThat(keys).hasSize(5_000);
  }
}
