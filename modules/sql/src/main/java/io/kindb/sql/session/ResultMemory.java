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

  /** Whether the reservation omits parameters that the reservation of their message covers. */
  private boolean omitsCoveredBytes;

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

  /**
   * Throws unless the unnamed portal is granted, less the {@code coveredBytes} that its message has
   * reserved. One message of any permitted size fits.
   */
  void reserveForUnnamedPortal(long coveredBytes) {
    MemoryRefusals.resizeOrRefuse(
        reservation, Math.clamp(measureBytes() - coveredBytes, 0, reservation.getLimitBytes()));
    omitsCoveredBytes = coveredBytes > 0;
  }

  /** Counts the whole unnamed portal, which outlasts the reservation of its message. */
  void countCoveredBytes() {
    if (omitsCoveredBytes) {
      omitsCoveredBytes = false;
      reservation.forceResize(Math.min(measureBytes(), reservation.getLimitBytes()));
    }
  }

  /** Counts what the holders retain, and until the next call {@code unsentBytes} of rows. */
  void updateSize(long unsentBytes) {
    omitsCoveredBytes = false;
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
