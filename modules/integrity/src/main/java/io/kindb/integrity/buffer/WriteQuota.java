package io.kindb.integrity.buffer;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;

/**
 * The size limit of one transaction, and its share of the memory that all of a node's transactions
 * may use. Small transactions take no share, so they are never refused and touch no shared state.
 */
public final class WriteQuota {
  /** The most rows that one transaction may write or lock, expanded cascades included. */
  public static final int MAX_ROW_COUNT = 300_000;

  /** The most bytes of keys and encoded rows that one transaction may write. */
  public static final long MAX_BYTE_COUNT = 128L << 20;

  private static final long HEAP_BYTES_PER_ROW = 400;
  private static final long HEAP_BYTES_PER_ENCODED_BYTE = 3;
  private static final long RESERVATION_UNIT_BYTES = 64 << 10;

  private final WriteMemory memory;
  private long reservedBytes;
  private boolean released;

  public WriteQuota(WriteMemory memory) {
    this.memory = memory;
  }

  /** Throws SQLSTATE 54000 if {@code rowCount} exceeds the limit. */
  public static void checkRowCount(long rowCount) {
    if (rowCount > MAX_ROW_COUNT) {
      throw createLimitError("%d rows".formatted(MAX_ROW_COUNT));
    }
  }

  /** Allows the transaction to grow to this total size, or throws. */
  void reserve(long rowCount, long byteCount) {
    checkRowCount(rowCount);
    if (byteCount > MAX_BYTE_COUNT) {
      throw createLimitError("%d bytes".formatted(MAX_BYTE_COUNT));
    }
    long heapBytes = rowCount * HEAP_BYTES_PER_ROW + byteCount * HEAP_BYTES_PER_ENCODED_BYTE;
    long missingBytes = heapBytes - reservedBytes;
    if (missingBytes < RESERVATION_UNIT_BYTES || released) {
      return;
    }
    if (heapBytes > memory.getBudgetBytes()) {
      throw createLimitError("%d bytes of this node's memory".formatted(memory.getBudgetBytes()));
    }
    if (!memory.tryReserve(this, missingBytes)) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "other transactions are using this node's write buffer memory");
    }
    reservedBytes = heapBytes;
  }

  long getReservedBytes() {
    return reservedBytes;
  }

  /** Returns whether the transaction should wait for older ones to end before it grows. */
  boolean isMemoryScarce() {
    return reservedBytes > 0 && memory.isScarceFor(this);
  }

  /** A statement that is still unwinding reserves nothing afterwards. */
  void release() {
    released = true;
    if (reservedBytes > 0) {
      memory.release(this, reservedBytes);
      reservedBytes = 0;
    }
  }

  private static SqlException createLimitError(String limit) {
    return new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED, "transaction exceeds the size limit of " + limit)
        .withField(SqlException.Field.HINT, "Split the work into smaller transactions.");
  }
}
