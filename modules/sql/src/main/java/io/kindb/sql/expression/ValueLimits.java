package io.kindb.sql.expression;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;

/** Bounds the values that functions build, so that one call cannot exhaust a node's memory. */
final class ValueLimits {
  private static final int MAX_LENGTH = 32 << 20;
  private static final int MAX_ELEMENT_COUNT = 1 << 20;

  private ValueLimits() {}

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
}
