package io.kindb.sql.session;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.MemoryBudget;
import io.kindb.runtime.MemoryUse;
import io.kindb.sql.text.Utf8;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Limits a result row, which is encoded as a whole however many of its columns share one value. */
final class ResultRowLimit {
  /** A row with the longest parameter is permitted on every node. */
  private static final long MIN_LIMIT_BYTES = 33 << 20;

  private static final long MAX_LIMIT_BYTES = 256 << 20;
  private static final int MAX_BYTES_PER_CHARACTER = 3;
  private static final int SCALAR_TEXT_BYTES = 12;

  private ResultRowLimit() {}

  /**
   * Throws 54000 if the text of a row would be too long. {@code heapBytes} is the size of all rows.
   */
  static void checkRows(
      MemoryBudget budget, List<@Nullable Object[]> rows, long heapBytes, int columnCount) {
    if (heapBytes * MAX_BYTES_PER_CHARACTER <= MIN_LIMIT_BYTES) {
      return;
    }
    long limitBytes =
        Math.clamp(
            budget.getLimitBytes(MemoryUse.CLIENT_OUTPUT) / 2, MIN_LIMIT_BYTES, MAX_LIMIT_BYTES);
    for (@Nullable Object[] row : rows) {
      if (estimateTextBytes(Arrays.copyOf(row, columnCount)) > limitBytes) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "a result row exceeds the limit of %d kB".formatted(limitBytes / 1024));
      }
    }
  }

  private static long estimateTextBytes(@Nullable Object value) {
    return switch (value) {
      case null -> 0;
      case String text -> Utf8.countBytes(text);
      case byte[] bytes -> 2L * bytes.length;
      case Long number -> number.toString().length() + 1L;
      case BigDecimal number -> number.precision();
      case Object[] fields -> estimateTextBytes(Arrays.asList(fields));
      case List<?> elements -> elements.stream().mapToLong(ResultRowLimit::estimateTextBytes).sum();
      default -> SCALAR_TEXT_BYTES;
    };
  }
}
