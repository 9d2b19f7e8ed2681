package io.kindb.sql.type;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * Limits the digits of the long numbers in one array or JSON value. An exponent lets eight
 * characters stand for 131,072 digits, and the value is converted in one step of the event loop.
 */
public final class DigitCounter {
  private static final int UNCOUNTED_DIGIT_COUNT = 40;
  private static final long MAX_WORK = 32 << 20;

  /** Conversion is superlinear: a number of this length takes twice the time for each digit. */
  private static final int DOUBLED_WORK_DIGIT_COUNT = 4096;

  private final boolean limitsOnlyLength;
  private long work;

  public DigitCounter() {
    this(false);
  }

  /** With {@code limitsOnlyLength}, a digit of a long number counts like any other. */
  DigitCounter(boolean limitsOnlyLength) {
    this.limitsOnlyLength = limitsOnlyLength;
  }

  /** Counts {@code value} if it is a number. Throws 54000 above the limit. */
  public void countValue(@Nullable Object value) {
    if (value instanceof BigDecimal number) {
      long digitCount = Math.max(number.precision(), number.scale());
      if (digitCount > UNCOUNTED_DIGIT_COUNT) {
        work +=
            digitCount
                + (limitsOnlyLength ? 0 : digitCount * digitCount / DOUBLED_WORK_DIGIT_COUNT);
      }
      if (work > MAX_WORK) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "the numbers of one array or json value have too many digits");
      }
    }
  }
}
