package io.kindb.replication.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.storage.StorageSize;
import org.junit.jupiter.api.Test;

class DiskReservationsTest {
  private static final long FREE_BYTES = 116;

  /** An eighth of it must stay free, which leaves 100 bytes for entries and flushes. */
  private static final long BASE_RESERVE_BYTES = 128;

  @Test
  void entriesReserveTheirWalAndTheirFlush() {
    var reservations = new DiskReservations(createMeasurement(/* memtableBytes= */ 0));

    assertThat(reservations.tryReserveEntries(50, DiskPriority.REQUIRED)).isTrue();
    assertThat(reservations.tryReserveEntries(1, DiskPriority.REQUIRED)).isFalse();
  }

  @Test
  void entriesLeaveSpaceForTheMemtablesUntilTheyAreFlushed() {
    var reservations = new DiskReservations(createMeasurement(/* memtableBytes= */ 90));
    assertThat(reservations.tryReserveEntries(6, DiskPriority.REQUIRED)).isFalse();

    reservations.beginMeasurement();
    reservations.finishMeasurement(createMeasurement(/* memtableBytes= */ 0), /* walBytes= */ 0);

    assertThat(reservations.tryReserveEntries(6, DiskPriority.REQUIRED)).isTrue();
  }

  private static DiskMeasurement createMeasurement(long memtableBytes) {
    return new DiskMeasurement(
        new StorageSize(1_000 + memtableBytes, 1_000), FREE_BYTES, BASE_RESERVE_BYTES);
  }
}
