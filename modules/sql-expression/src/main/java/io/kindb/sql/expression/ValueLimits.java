package io.kindb.sql.expression;

import io.kindb.catalog.HeapSizes;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.ValueOrder;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds and measures the values of functions, so that no call exhausts a node's memory or time.
 */
final class ValueLimits {
  static final int MAX_LENGTH = 32 << 20;
  private static final int MAX_ELEMENT_COUNT = 1 << 20;

  /** The work on a smaller value is covered by the count of rows. */
  private static final int MIN_RECORDED_WORK = 128;

  /** Arithmetic is quadratic: with n digits it takes as long as n * n / this many characters. */
  private static final int DIGIT_PRODUCTS_PER_CHARACTER = 1024;

  private static final int WORK_PER_OPERAND = 16;

  /** The copies of a value that a function makes, with up to two bytes for each character. */
  private static final int TEMPORARY_BYTES_PER_CHARACTER = 5;

  private static final int TEMPORARY_BYTES_PER_ELEMENT = 40;
  private static final int MIN_RESERVED_ELEMENT_COUNT = 32 << 10;
  private static final int MIN_RESERVED_LENGTH = 256 << 10;

  private ValueLimits() {}

  /** Reserves the memory for building or converting a string of {@code length} characters. */
  static void reserveText(long length, EvaluationContext context) {
    if (length >= MIN_RESERVED_LENGTH) {
      context.reserveTemporaryBytes(TEMPORARY_BYTES_PER_CHARACTER * length);
    }
  }

  /** Reserves the memory for splitting a value into {@code elementCount} objects. */
  static void reserveElements(long elementCount, EvaluationContext context) {
    if (elementCount >= MIN_RESERVED_ELEMENT_COUNT) {
      context.reserveTemporaryBytes(
          TEMPORARY_BYTES_PER_ELEMENT * Math.min(elementCount, MAX_ELEMENT_COUNT));
    }
  }

  /**
   * As {@link #recordValue}, for an operand of {@code parent}. Also reserves the copies of a
   * computed string, and the elements of a document or array that may be parsed.
   */
  static void recordOperand(
      BoundExpression parent,
      BoundExpression operand,
      @Nullable Object value,
      EvaluationContext context) {
    recordValue(value, context);
    if (value instanceof String text && text.length() >= MIN_RESERVED_LENGTH) {
      boolean mayBeParsed =
          operand.type().equals(SqlType.JSONB)
              || parent.type().equals(SqlType.JSONB)
              || parent.type().isArray();
      // An untyped value is a field of COPY, which reserves its line. Every stored row must
      // restore.
      if ((mayBeParsed && !operand.type().equals(SqlType.UNKNOWN)) || operand.createsValue()) {
        reserveText(text.length(), context);
      }
      if (mayBeParsed) {
        reserveElements(text.chars().filter(character -> character == ',').count(), context);
      }
    }
  }

  /** Throws 54000 unless a string may have {@code length} characters, or a bytea as many bytes. */
  static void checkLength(long length) {
    if (length > MAX_LENGTH) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "result length " + length + " exceeds the maximum of " + MAX_LENGTH);
    }
  }

  static void checkElementCount(long elementCount) {
    if (elementCount > MAX_ELEMENT_COUNT) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "array size exceeds the maximum of " + MAX_ELEMENT_COUNT + " elements");
    }
  }

  /** Reports the work of reading or building {@code value} to {@code context}. */
  static void recordValue(@Nullable Object value, EvaluationContext context) {
    if (value == null || value instanceof Long) {
      return;
    }
    long characterCount =
        switch (value) {
          case String text -> text.length();
          case byte[] bytes -> bytes.length;
          case BigDecimal number ->
              (long) number.precision() * number.precision() / DIGIT_PRODUCTS_PER_CHARACTER;
          case List<?> elements -> elements.size();
          default -> 0;
        };
    recordWork(characterCount, context);
  }

  /** Reports that {@code value} of {@code operand} is retained, and returns the reported bytes. */
  static long retainOperand(
      BoundExpression operand, @Nullable Object value, EvaluationContext context) {
    if (value == null
        || value instanceof Long
        || operand instanceof BoundSlot
        || !operand.createsValue()) {
      return 0;
    }
    long byteCount = HeapSizes.estimateValueBytes(value);
    context.addOperandBytes(byteCount);
    return byteCount;
  }

  static void recordComparison(SqlType type, Object left, Object right, EvaluationContext context) {
    recordWork(ValueOrder.estimateComparisonWork(type, left, right), context);
  }

  /** Reports the work of visiting {@code operandCount} small operands. */
  static void recordOperands(int operandCount, EvaluationContext context) {
    recordWork((long) operandCount * WORK_PER_OPERAND, context);
  }

  private static void recordWork(long characterCount, EvaluationContext context) {
    if (characterCount >= MIN_RECORDED_WORK) {
      context.recordWork(characterCount);
    }
  }
}
