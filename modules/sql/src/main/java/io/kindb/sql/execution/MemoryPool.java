package io.kindb.sql.execution;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The memory for the rows that the statements of one event loop sort, hash and buffer. One
 * statement may use half of it, so that a single large statement does not fail the others.
 */
public final class MemoryPool {
  private static final int ARRAY_BYTES = 48;
  private static final int REFERENCE_BYTES = 4;
  private static final int BOXED_BYTES = 24;

  private final long capacityBytes;
  private long reservedBytes;

  public MemoryPool(long statementLimitBytes) {
    capacityBytes = 2 * statementLimitBytes;
  }

  public long getStatementLimitBytes() {
    return capacityBytes / 2;
  }

  /** Reserves {@code byteCount} for a statement that already holds {@code heldBytes}. */
  void reserve(long byteCount, long heldBytes) {
    checkStatementLimit(heldBytes + byteCount);
    if (reservedBytes + byteCount > capacityBytes) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "other statements hold the memory for sorted, hashed and buffered rows");
    }
    reservedBytes += byteCount;
  }

  void checkStatementLimit(long byteCount) {
    if (byteCount > getStatementLimitBytes()) {
      throw new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "statement exceeds the limit of %d kB for sorted, hashed and buffered rows"
                  .formatted(getStatementLimitBytes() / 1024))
          .withField(
              SqlException.Field.HINT,
              "Add a LIMIT or a narrower WHERE clause, or select fewer columns.");
    }
  }

  void release(long byteCount) {
    reservedBytes -= byteCount;
  }

  /** Estimates the heap bytes of {@code row} and of its entry in a collection. */
  public static long estimateRowBytes(@Nullable Object[] row) {
    long byteCount = ARRAY_BYTES;
    for (Object value : row) {
      byteCount += estimateValueBytes(value);
    }
    return byteCount;
  }

  static long estimateValueBytes(@Nullable Object value) {
    return REFERENCE_BYTES
        + switch (value) {
          case null -> 0;
          case String text -> ARRAY_BYTES + text.length();
          case byte[] bytes -> BOXED_BYTES + bytes.length;
          case BigDecimal number -> ARRAY_BYTES + number.precision() / 2;
          case Object[] nestedRow -> estimateRowBytes(nestedRow);
          case List<?> elements -> estimateRowBytes(elements.toArray());
          default -> BOXED_BYTES;
        };
  }
}
