package io.kindb.sql.execution;

import io.kindb.catalog.MemoryRefusals;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryReservation;

/** The bytes that one statement holds in one {@link MemoryClass}. */
final class StatementMemory {
  private final MemoryReservation reservation;
  private long byteCount;

  StatementMemory(MemoryBudget budget, MemoryClass memoryClass) {
    reservation = budget.createReservation(memoryClass);
  }

  /** Adds {@code extraBytes}, which may be negative. Throws if an increase is refused. */
  void addBytes(long extraBytes) {
    MemoryRefusals.resizeOrRefuse(reservation, byteCount + extraBytes);
    byteCount += extraBytes;
  }

  long getReservedBytes() {
    return reservation.getSizeBytes();
  }

  void close() {
    reservation.close();
  }
}
