package io.kindb.catalog;

import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryReservation;

/** Reserves memory for a statement, or fails it with the error that tells the client what to do. */
public final class MemoryRefusals {
  private MemoryRefusals() {}

  /**
   * Resizes {@code reservation}. Throws SQLSTATE 54000 if {@code byteCount} can never be granted,
   * and 40001 if others hold the memory.
   */
  public static void resizeOrRefuse(MemoryReservation reservation, long byteCount) {
    checkLimit(reservation, byteCount);
    if (!reservation.tryResize(byteCount)) {
      throw createRefusal(reservation.getMemoryClass());
    }
  }

  /** Returns the error for memory that others hold. */
  public static SqlException createRefusal(MemoryClass memoryClass) {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "other statements hold this node's memory for " + describeUse(memoryClass));
  }

  private static void checkLimit(MemoryReservation reservation, long byteCount) {
    if (byteCount > reservation.getLimitBytes()) {
      boolean writes = reservation.getMemoryClass() == MemoryClass.WRITE_BUFFERS;
      throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "%s exceeds the limit of %d kB for %s"
                  .formatted(
                      writes ? "transaction" : "statement",
                      reservation.getLimitBytes() / 1024,
                      describeUse(reservation.getMemoryClass())))
          .withField(
              SqlException.Field.HINT,
              writes
                  ? "Split the work into smaller transactions."
                  : "Add a LIMIT or a narrower WHERE clause, or select fewer columns.");
    }
  }

  private static String describeUse(MemoryClass memoryClass) {
    return switch (memoryClass) {
      case SORTS -> "sorted, hashed and buffered rows";
      case WRITE_BUFFERS -> "uncommitted writes";
      case SCANS, READS, DISK_QUEUE -> "rows that are read or computed together";
      case CLIENT_INPUT -> "large messages";
      case CLIENT_OUTPUT, PEER_OUTPUT -> "unsent output";
      case COMMITS, PREPARED, CASCADES, CASCADE_WRITES -> "replicated writes";
    };
  }
}
