package io.kindb.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class DiskUsageTest {
  private static final long MIB = 1 << 20;
  private static final long BASE_RESERVE_BYTES = 128 * MIB;

  @ParameterizedTest
  @CsvSource({
    "0, 200, SUFFICIENT, SUFFICIENT",
    "0, 200, LOW, LOW",
    "0, 230, FULL, SUFFICIENT",
    "0, 150, SUFFICIENT, LOW",
    "0, 150, FULL, FULL",
    "0, 120, SUFFICIENT, FULL",
    "1000, 1300, SUFFICIENT, SUFFICIENT",
    "1000, 1100, LOW, FULL",
    "32000, 7500, SUFFICIENT, SUFFICIENT",
    "32000, 4300, SUFFICIENT, LOW",
    "32000, 4200, LOW, FULL"
  })
  void stateFollowsTheDataSizeWithHysteresis(
      long dataMib, long freeMib, DiskState previous, DiskState expected) {
    assertThat(
            new DiskUsage(dataMib * MIB, freeMib * MIB, BASE_RESERVE_BYTES).computeState(previous))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(longs = {300, 1_000, 9_000, 10_000, 100_000, 4_000_000})
  void storeAtItsCapacityHasLeftEveryState(long diskMib) {
    long capacityBytes = new DiskUsage(0, diskMib * MIB, BASE_RESERVE_BYTES).computeCapacityBytes();
    var usage = new DiskUsage(capacityBytes, diskMib * MIB - capacityBytes, BASE_RESERVE_BYTES);

    assertThat(capacityBytes).isPositive().isEqualTo(usage.computeCapacityBytes());
    assertThat(usage.computeState(DiskState.FULL)).isEqualTo(DiskState.SUFFICIENT);
  }
}
