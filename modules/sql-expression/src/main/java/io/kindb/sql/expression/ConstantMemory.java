package io.kindb.sql.expression;

import io.kindb.catalog.HeapSizes;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;

/**
 * Limits the constants of one statement that are much larger than their text, such as {@code
 * 1e100000} and {@code ''::char(100000)}.
 */
public final class ConstantMemory {
  private static final long MAX_LITERAL_BYTES = 2 << 20;
  private static final long MAX_FOLDED_BYTES = 64 << 10;

  /** The size up to which a constant is not counted. */
  private static final long UNCOUNTED_BYTES = 256;

  /** An array of one-character strings has the highest ratio of heap to text. */
  private static final long HEAP_BYTES_PER_CHARACTER = 32;

  /** The growth of an ordinary value, such as a UUID, when it is converted to text. */
  private static final long MAX_CAST_GROWTH = 4;

  private long literalBytes;
  private long largestLiteralBytes;
  private long foldedBytes;
  private boolean foldsCasts = true;

  /** Returns the heap of the constants, beyond what the length of their text accounts for. */
  public long getExcessBytes() {
    return literalBytes + foldedBytes;
  }

  /** Returns {@code constant}, which was parsed from {@code text}. Throws 54000 above the limit. */
  BoundConstant countLiteral(String text, BoundConstant constant) {
    long excessBytes = computeExcessBytes(constant, HEAP_BYTES_PER_CHARACTER * text.length());
    literalBytes += excessBytes;
    largestLiteralBytes = Math.max(largestLiteralBytes, excessBytes);
    // One value has its own limit on digits.
    if (literalBytes - largestLiteralBytes > MAX_LITERAL_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the exponents in the literals of a statement expand to more than %d kB"
              .formatted(MAX_LITERAL_BYTES / 1024));
    }
    return constant;
  }

  /** Folds {@code cast}. Above the limit it runs with the statement, which reserves its result. */
  BoundExpression foldCast(BoundCast cast) {
    if (!foldsCasts
        || !(cast.operand() instanceof BoundConstant operand)
        || !(ConstantFolder.fold(cast) instanceof BoundConstant result)) {
      return cast;
    }
    boolean parsesArray = cast.type().isArray() && !operand.type().isArray();
    long excessBytes =
        computeExcessBytes(
            result,
            HeapSizes.estimateValueBytes(operand.value())
                * (parsesArray ? HEAP_BYTES_PER_CHARACTER : MAX_CAST_GROWTH));
    foldsCasts = foldedBytes + excessBytes <= MAX_FOLDED_BYTES;
    foldedBytes += foldsCasts ? excessBytes : 0;
    return foldsCasts ? result : cast;
  }

  private static long computeExcessBytes(BoundConstant constant, long expectedBytes) {
    return Math.max(
        0, HeapSizes.estimateValueBytes(constant.value()) - expectedBytes - UNCOUNTED_BYTES);
  }
}
