package io.kindb.catalog;

import java.math.BigInteger;
import java.util.concurrent.TimeUnit;

/** An {@code interval}. The fields are independent, because days and months vary in length. */
public record Interval(int months, int days, long micros) {
  public static final Interval ZERO = new Interval(0, 0, 0);
  public static final int DAYS_PER_MONTH = 30;

  private static final double SECONDS_PER_DAY = 86_400;

  /**
   * Returns the length in microseconds, with 30-day months and 24-hour days, which defines order.
   */
  public BigInteger computeSpanMicros() {
    return BigInteger.valueOf((long) months * DAYS_PER_MONTH + days)
        .multiply(BigInteger.valueOf(TimeUnit.DAYS.toMicros(1)))
        .add(BigInteger.valueOf(micros));
  }

  public Interval add(Interval other) {
    try {
      return new Interval(
          Math.addExact(months, other.months),
          Math.addExact(days, other.days),
          Math.addExact(micros, other.micros));
    } catch (ArithmeticException _) {
      throw createRangeError();
    }
  }

  public Interval negate() {
    try {
      return new Interval(
          Math.negateExact(months), Math.negateExact(days), Math.negateExact(micros));
    } catch (ArithmeticException _) {
      throw createRangeError();
    }
  }

  public Interval multiply(double factor) {
    return fromFractions(months * factor, days * factor, micros * factor);
  }

  public Interval divide(double divisor) {
    if (divisor == 0) {
      throw new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero");
    }
    return fromFractions(months / divisor, days / divisor, micros / divisor);
  }

  /** Carries the fraction of each field into the next smaller one. */
  private static Interval fromFractions(double months, double days, double micros) {
    if (!(fitsBits(months, Integer.SIZE)
        && fitsBits(days, Integer.SIZE)
        && fitsBits(micros, Long.SIZE))) {
      throw createRangeError();
    }
    double carriedDays = roundToMicros((months - (int) months) * DAYS_PER_MONTH);
    double carriedSeconds =
        roundToMicros((days - (int) days + carriedDays - (int) carriedDays) * SECONDS_PER_DAY);
    int wholeDays = (int) (carriedSeconds / SECONDS_PER_DAY);
    double remainingSeconds = carriedSeconds - wholeDays * SECONDS_PER_DAY;
    return new Interval((int) months, (int) days, (long) Math.rint(micros + remainingSeconds * 1e6))
        .add(new Interval(0, (int) carriedDays + wholeDays, 0));
  }

  private static boolean fitsBits(double value, int bitCount) {
    double limit = Math.scalb(1.0, bitCount - 1);
    return value >= -limit && value < limit;
  }

  private static double roundToMicros(double value) {
    return Math.rint(value * 1e6) / 1e6;
  }

  public static SqlException createRangeError() {
    return new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "interval out of range");
  }
}
