package io.kindb.catalog;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Estimates of the heap that decoded rows occupy. */
public final class HeapSizes {
  private static final int ARRAY_BYTES = 48;
  private static final int REFERENCE_BYTES = 4;
  private static final int BOXED_BYTES = 24;

  private HeapSizes() {}

  /** An array that consecutive rows share, as after a join with its elements, is measured once. */
  @SuppressWarnings("ReferenceEquality")
  public static long estimateBatchBytes(List<@Nullable Object[]> rows) {
    long byteCount = 0;
    @Nullable Object[] previous = {};
    for (int index = 0; index < rows.size(); index++) {
      @Nullable Object[] row = rows.get(index);
      byteCount += ARRAY_BYTES;
      for (int column = 0; column < row.length; column++) {
        boolean isShared =
            column < previous.length
                && row[column] == previous[column]
                && row[column] instanceof List<?>;
        byteCount += isShared ? REFERENCE_BYTES : estimateValueBytes(row[column]);
      }
      previous = row;
    }
    return byteCount;
  }

  /** Estimates the heap bytes of {@code row} and of its entry in a collection. */
  public static long estimateRowBytes(@Nullable Object[] row) {
    long byteCount = ARRAY_BYTES;
    for (Object value : row) {
      byteCount += estimateValueBytes(value);
    }
    return byteCount;
  }

  /** Estimates the heap bytes of {@code value} and of a reference to it. */
  public static long estimateValueBytes(@Nullable Object value) {
    return REFERENCE_BYTES
        + switch (value) {
          case null -> 0;
          case String text -> ARRAY_BYTES + text.length();
          case ByteBuffer buffer -> ARRAY_BYTES + BOXED_BYTES + buffer.capacity();
          case byte[] bytes -> BOXED_BYTES + bytes.length;
          case BigDecimal number -> ARRAY_BYTES + number.precision() / 2;
          case Object[] nestedRow -> estimateRowBytes(nestedRow);
          case List<?> elements -> estimateRowBytes(elements.toArray());
          default -> BOXED_BYTES;
        };
  }
}
