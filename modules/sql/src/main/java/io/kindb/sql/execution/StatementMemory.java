package io.kindb.sql.execution;

import io.kindb.catalog.MemoryRefusals;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryReservation;
import org.jspecify.annotations.Nullable;

/** The bytes that one statement holds in one {@link MemoryClass}. */
final class StatementMemory {
  private final MemoryReservation reservation;

  /** Holds all the bytes while others leave no room for {@link #reservation}. */
  private final @Nullable MemoryReservation fallback;

  private long byteCount;

  StatementMemory(MemoryBudget budget, MemoryClass memoryClass) {
    this(budget, memoryClass, null);
  }

  StatementMemory(
      MemoryBudget budget, MemoryClass memoryClass, @Nullable MemoryClass fallbackClass) {
    fallback = fallbackClass == null ? null : budget.createReservation(fallbackClass);
    reservation = budget.createReservation(memoryClass);
  }

  /** Adds {@code extraBytes}, which may be negative. Throws if an increase is refused. */
  void addBytes(long extraBytes) {
    long newByteCount = byteCount + extraBytes;
    if (fallback == null || newByteCount > reservation.getLimitBytes()) {
      MemoryRefusals.resizeOrRefuse(reservation, newByteCount);
    } else if (reservation.tryResize(newByteCount)) {
      fallback.forceResize(0);
    } else {
      MemoryRefusals.resizeOrRefuse(fallback, newByteCount);
      reservation.forceResize(0);
    }
    byteCount = newByteCount;
  }

  /** Adds {@code extraBytes}, unless that is refused. Does not use the fallback. */
  boolean tryAddBytes(long extraBytes) {
    boolean isGranted = reservation.tryResize(byteCount + extraBytes);
    if (isGranted) {
      byteCount += extraBytes;
    }
    return isGranted;
  }

  long getReservedBytes() {
    return reservation.getSizeBytes() + (fallback == null ? 0 : fallback.getSizeBytes());
  }

  void close() {
    reservation.close();
    if (fallback != null) {
      fallback.close();
    }
  }
}
