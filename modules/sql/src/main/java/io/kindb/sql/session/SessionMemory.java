package io.kindb.sql.session;

import io.kindb.catalog.MemoryRefusals;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryReservation;

/** The memory of one session's prepared statements, settings and savepoints. */
final class SessionMemory {
  /** What a session holds apart from its named statements. */
  enum Part {
    UNNAMED_STATEMENT,
    SETTINGS,
    SAVEPOINTS
  }

  /** Lets a session continue to work while its named statements fill all that it is granted. */
  private static final long UNCOUNTED_PART_BYTES = 32 << 10;

  private final MemoryReservation reservation;
  private final long[] bytesByPart = new long[Part.values().length];
  private long partBytes;
  private long statementBytes;

  SessionMemory(MemoryBudget budget) {
    reservation = budget.createReservation(MemoryClass.SESSIONS);
  }

  /** Sets the size of {@code part}. Throws if an increase is refused. */
  void resizePart(Part part, long byteCount) {
    long extraBytes = byteCount - bytesByPart[part.ordinal()];
    long totalBytes = computeTotalBytes(partBytes + extraBytes);
    if (extraBytes > 0 && partBytes + extraBytes > UNCOUNTED_PART_BYTES) {
      // One message of any permitted size fits.
      MemoryRefusals.resizeOrRefuse(
          reservation,
          part == Part.UNNAMED_STATEMENT
              ? Math.min(totalBytes, reservation.getLimitBytes())
              : totalBytes);
    }
    forcePart(part, byteCount);
  }

  /** Sets the size of {@code part}, for a change that cannot be refused. */
  void forcePart(Part part, long byteCount) {
    partBytes += byteCount - bytesByPart[part.ordinal()];
    bytesByPart[part.ordinal()] = byteCount;
    reservation.forceResize(computeTotalBytes(partBytes));
  }

  /** Counts a new named statement, or throws. */
  void reserveStatementBytes(long extraBytes) {
    MemoryRefusals.resizeOrRefuse(reservation, computeTotalBytes(partBytes) + extraBytes);
    statementBytes += extraBytes;
  }

  /** Counts a statement that is in memory already or, with a negative size, ends counting it. */
  void forceStatementBytes(long extraBytes) {
    statementBytes += extraBytes;
    reservation.forceResize(computeTotalBytes(partBytes));
  }

  void close() {
    reservation.close();
  }

  private long computeTotalBytes(long newPartBytes) {
    return statementBytes + Math.max(0, newPartBytes - UNCOUNTED_PART_BYTES);
  }
}
