package io.kindb.sql.execution;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeltaEncodedRowsTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 3, 6, 7})
  void eachScanReturnsTheAddedRows(int wholeRowCount) {
    var rows = new DeltaEncodedRows(2, wholeRowCount);
    Object[][] expected = {{null, null}, {"a", 1L}, {"a", 2L}, {null, 2L}, {"b", 1L}, {"b", 1L}};
    for (Object[] row : expected) {
      rows.addRow(row);
    }

    assertThat(rows.iterateRows()).toIterable().containsExactly(expected);
    assertThat(rows.iterateRows()).toIterable().containsExactly(expected);
  }

  @Test
  void repeatedValueIsCountedOnce() {
    var rows = new DeltaEncodedRows(2, 0);

    assertThat(rows.addRow(new Object[] {"x".repeat(1_000), 1L})).isGreaterThan(1_000);
    assertThat(rows.addRow(new Object[] {"x".repeat(1_000), 2L})).isLessThan(100);
  }
}
