package io.kindb.catalog;

import io.kindb.runtime.ConnectionAccount;
import io.kindb.runtime.MemoryAccount;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryReservation;
import io.kindb.runtime.MemoryUse;
import org.jspecify.annotations.Nullable;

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
   * Resizes {@code account}. Throws SQLSTATE 54000 if {@code byteCount} would be refused on an
   * otherwise idle node, and 40001 if other connections hold the memory.
   */
  public static void resizeOrRefuse(MemoryAccount account, long byteCount) {
    if (account.tryResize(byteCount)) {
      return;
    }
    if (byteCount > account.getLimitBytes()) {
      throw createLimitError(account.getUse(), account.getLimitBytes());
    }
    checkConnectionLimit(account.getConnection(), byteCount - account.getSizeBytes());
    throw createRefusal(describeUse(account.getUse()));
  }

  /**
   * As {@link #resizeOrRefuse(MemoryAccount, long)}, for a reservation in {@link
   * MemoryClass#WRITE_BUFFERS}.
   */
  public static void resizeOrRefuse(MemoryReservation writes, long byteCount) {
    if (byteCount > writes.getLimitBytes()) {
      throw createWriteLimitError(writes.getLimitBytes());
    }
    if (!writes.tryResize(byteCount)) {
      checkConnectionLimit(writes.findOwner(), byteCount - writes.getSizeBytes());
      throw createWriteRefusal();
    }
  }

  /**
   * Adds {@code extraBytes}, which may be negative, to {@code account}. Throws if an increase is
   * refused.
   */
  public static void addOrRefuse(MemoryAccount account, long extraBytes) {
    resizeOrRefuse(account, account.getSizeBytes() + extraBytes);
  }

  /** Returns the error that ends a session, or refuses a new one, while the heap is nearly full. */
  public static SqlException createHeapError() {
    return new SqlException(
            SqlState.OUT_OF_MEMORY, "terminating connection because the node is out of memory")
        .withField(SqlException.Field.HINT, "Connect again, or raise the node's --memory.");
  }

  /** Returns the error for writes whose memory other transactions hold. */
  public static SqlException createWriteRefusal() {
    return createRefusal(describeUse(MemoryUse.SMALL_WRITES));
  }

  /** Returns the error for an incomplete message that the node has no room to retain. */
  public static SqlException createPartialInputRefusal() {
    return createRefusal("partly received messages");
  }

  /** Returns the error for a transaction that needs more than {@code limitBytes}. */
  public static SqlException createWriteLimitError(long limitBytes) {
    return createLimitError(MemoryUse.SMALL_WRITES, limitBytes);
  }

  /** Returns the error for a holder that needs more than {@code limitBytes}. */
  public static SqlException createLimitError(MemoryUse use, long limitBytes) {
    String holder =
        switch (use) {
          case SMALL_WRITES -> "transaction";
          case SESSIONS -> "session";
          default -> "statement";
        };
    String hint =
        switch (use) {
          case SMALL_WRITES -> "Split the work into smaller transactions.";
          case SESSIONS -> "Close prepared statements, or reduce the driver's statement cache.";
          case CLIENT_INPUT, SYNTAX_TREES, PORTALS ->
              "Send the values in several statements, or use COPY.";
          case EXPRESSIONS -> "Use shorter values.";
          default -> "Add a LIMIT or a narrower WHERE clause, or select fewer columns.";
        };
    return new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "%s exceeds the limit of %d kB for %s"
                .formatted(holder, limitBytes / 1024, describeUse(use)))
        .withField(SqlException.Field.HINT, hint);
  }

  private static void checkConnectionLimit(
      @Nullable ConnectionAccount connection, long extraBytes) {
    if (connection != null && connection.exceedsLimit(extraBytes)) {
      throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "session exceeds the limit of %d kB for all its statements, cursors and writes"
                  .formatted(connection.getBudget().getAdmissionLimitBytes() / 1024))
          .withField(SqlException.Field.HINT, "Close cursors, or split the statement.");
    }
  }

  private static SqlException createRefusal(String description) {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE, CONTENTION_MESSAGE_PREFIX + description);
  }

  private static String describeUse(MemoryUse use) {
    return switch (use) {
      case SORTS -> "sorted, hashed and buffered rows";
      case HELD_RESULTS -> "the held rows of cursors and portals";
      case SMALL_WRITES -> "uncommitted writes";
      case SCANS, DUMPS, CATALOG_ROWS -> "rows that are read or computed together";
      case SESSIONS -> "prepared statements, settings and savepoints";
      case CLIENT_INPUT -> "large messages";
      case SYNTAX_TREES -> "syntax trees and plans";
      case PORTALS -> "parameters, portals and cursors";
      case EXPRESSIONS -> "the temporary values of expressions";
      case CLIENT_OUTPUT -> "unsent output";
    };
  }
}
