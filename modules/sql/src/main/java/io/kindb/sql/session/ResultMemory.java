package io.kindb.sql.session;

import io.kindb.catalog.MemoryRefusals;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryReservation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The memory of one session's portals and cursors, beyond what their running statements reserve:
 * parameters, plans and the rows of finished statements. It is measured anew after each operation,
 * so no holder has to release anything.
 */
final class ResultMemory {
  private final MemoryReservation reservation;
  private final List<LongSupplier> holders = new ArrayList<>();

  ResultMemory(MemoryBudget budget) {
    reservation = budget.createReservation(MemoryClass.SCANS);
  }

  void addHolder(LongSupplier retainedBytes) {
    holders.add(retainedBytes);
  }

  /**
   * Throws unless what the holders retain is granted. If that is much, so must be the rows of one
   * more statement, which cannot be refused once it has finished.
   */
  void reserveForNextResult() {
    long byteCount = measureBytes();
    MemoryRefusals.resizeOrRefuse(
        reservation,
        byteCount + (byteCount > MemoryReservation.UNRESERVED_BYTES ? PlanRun.BUFFER_BYTES : 0));
  }

  /** Throws unless the unnamed portal is granted. One message of any permitted size fits. */
  void reserveForUnnamedPortal() {
    MemoryRefusals.resizeOrRefuse(
        reservation, Math.min(measureBytes(), reservation.getLimitBytes()));
  }

  /** Counts what the holders retain, and until the next call {@code unsentBytes} of rows. */
  void updateSize(long unsentBytes) {
    reservation.forceResize(measureBytes() + unsentBytes);
  }

  long getReservedBytes() {
    return reservation.getSizeBytes();
  }

  void close() {
    reservation.close();
  }

  private long measureBytes() {
    long byteCount = 0;
    for (LongSupplier holder : holders) {
      byteCount += holder.getAsLong();
    }
    return byteCount;
  }
}
