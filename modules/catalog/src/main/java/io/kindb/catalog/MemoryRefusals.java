package io.kindb.catalog;

import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryReservation;

/** Reserves memory for a statement, or fails it with the error that tells the client what to do. */
public final class MemoryRefusals {
  private static final String CONTENTION_MESSAGE_PREFIX =
      "other statements hold this node's memory for ";

  private MemoryRefusals() {}

  /** Returns whether {@code failure} reports an exceeded limit, or memory that others hold. */
  public static boolean isRefusal(RuntimeException failure) {
    return failure instanceof SqlException error
        && (error.getSqlState() == SqlState.PROGRAM_LIMIT_EXCEEDED
            || String.valueOf(error.getMessage()).startsWith(CONTENTION_MESSAGE_PREFIX));
  }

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
        SqlState.SERIALIZATION_FAILURE, CONTENTION_MESSAGE_PREFIX + describeUse(memoryClass));
  }

  /** Returns the error for an incomplete message that the node has no room to retain. */
  public static SqlException createPartialInputRefusal() {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE, CONTENTION_MESSAGE_PREFIX + "partly received messages");
  }

  private static void checkLimit(MemoryReservation reservation, long byteCount) {
    if (byteCount > reservation.getLimitBytes()) {
      throw createLimitError(reservation.getMemoryClass(), reservation.getLimitBytes());
    }
  }

  /** Returns the error for a holder that needs more than {@code limitBytes}. */
  public static SqlException createLimitError(MemoryClass memoryClass, long limitBytes) {
    String holder =
        switch (memoryClass) {
          case WRITE_BUFFERS -> "transaction";
          case SESSIONS -> "session";
          default -> "statement";
        };
    String hint =
        switch (memoryClass) {
          case WRITE_BUFFERS -> "Split the work into smaller transactions.";
          case SESSIONS -> "Close prepared statements, or reduce the driver's statement cache.";
          default -> "Add a LIMIT or a narrower WHERE clause, or select fewer columns.";
        };
    return new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "%s exceeds the limit of %d kB for %s"
                .formatted(holder, limitBytes / 1024, describeUse(memoryClass)))
        .withField(SqlException.Field.HINT, hint);
  }

  private static String describeUse(MemoryClass memoryClass) {
    return switch (memoryClass) {
      case SORTS -> "sorted, hashed and buffered rows";
      case HELD_RESULTS -> "the held rows of cursors and portals";
      case WRITE_BUFFERS -> "uncommitted writes";
      case SCANS, DUMPS, CATALOG_ROWS, READS, ANCESTORS, ANCESTOR_WAITS, DISK_QUEUE ->
          "rows that are read or computed together";
      case SESSIONS -> "prepared statements, settings and savepoints";
      case SNAPSHOTS -> "old row versions";
      case CLIENT_INPUT -> "large messages";
      case SYNTAX_TREES -> "syntax trees and plans";
      case CLIENT_OUTPUT, PEER_OUTPUT -> "unsent output";
      case COMMITS, PREPARED, CASCADES, CASCADE_WRITES -> "replicated writes";
    };
  }
}
