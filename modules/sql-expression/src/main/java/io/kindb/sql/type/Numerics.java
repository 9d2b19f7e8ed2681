package io.kindb.sql.type;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.regex.Pattern;

/**
 * Input, limits and result scales of {@code numeric}. A value's scale is PostgreSQL's display scale
 * and is never negative. NaN and the infinities are not supported.
 */
public final class Numerics {
  public static final int MAX_SCALE = 16_383;
  public static final int MAX_INTEGER_DIGITS = 131_072;
  public static final int MIN_SIGNIFICANT_DIGITS = 16;
  public static final int MAX_COMPUTED_SCALE = 1000;

  /** All digits, a sign and a decimal point. */
  static final int MAX_TEXT_LENGTH = MAX_INTEGER_DIGITS + MAX_SCALE + 2;

  /** PostgreSQL stores base-10000 digits, which shows in the wire format and in result scales. */
  static final int DIGITS_PER_GROUP = 4;

  static final Pattern DECIMAL_SYNTAX =
      Pattern.compile("[+-]?(\\d++\\.?\\d*+|\\.\\d++)([eE][+-]?\\d++)?");
  static final Pattern NON_FINITE_SYNTAX = Pattern.compile("(?i)[+-]?(nan|inf|infinity)");

  private Numerics() {}

  public static BigDecimal parse(String text) {
    String trimmed = text.trim();
    if (NON_FINITE_SYNTAX.matcher(trimmed).matches()) {
      throw createNonFiniteError();
    }
    if (!DECIMAL_SYNTAX.matcher(trimmed).matches()) {
      throw TypeErrors.createInvalidText(SqlType.NUMERIC, text);
    }
    if (trimmed.length() > MAX_TEXT_LENGTH) {
      throw createOverflowError();
    }
    try {
      return checkRange(new BigDecimal(trimmed));
    } catch (NumberFormatException _) {
      throw createOverflowError();
    }
  }

  /** Returns {@code value} with a non-negative scale, or throws 22003 if it is out of range. */
  public static BigDecimal checkRange(BigDecimal value) {
    if (value.scale() > MAX_SCALE
        || (value.signum() != 0 && (long) value.precision() - value.scale() > MAX_INTEGER_DIGITS)) {
      throw createOverflowError();
    }
    return value.scale() < 0 ? value.setScale(0, RoundingMode.UNNECESSARY) : value;
  }

  /** Rounds to {@code scale} fractional digits, which may be negative. */
  public static BigDecimal round(BigDecimal value, long scale, RoundingMode mode) {
    return checkRange(value.setScale(Math.clamp(scale, -MAX_INTEGER_DIGITS - 1, MAX_SCALE), mode));
  }

  /** Divides with at least 16 significant digits and at least the scale of either operand. */
  public static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
    if (divisor.signum() == 0) {
      throw TypeErrors.createDivisionByZero();
    }
    int quotientWeight = getWeight(dividend) - getWeight(divisor);
    if (getLeadingGroup(dividend) <= getLeadingGroup(divisor)) {
      quotientWeight--;
    }
    int scale =
        Math.max(
            MIN_SIGNIFICANT_DIGITS - quotientWeight * DIGITS_PER_GROUP,
            Math.max(dividend.scale(), divisor.scale()));
    return checkRange(
        dividend.divide(divisor, Math.min(scale, MAX_COMPUTED_SCALE), RoundingMode.HALF_UP));
  }

  /** Returns the exponent, in base 10000, of the leading digit group. */
  public static int getWeight(BigDecimal value) {
    return value.signum() == 0
        ? 0
        : Math.floorDiv(value.precision() - value.scale() - 1, DIGITS_PER_GROUP);
  }

  public static SqlException createNonFiniteError() {
    return SqlException.createUnsupported("a NaN or infinite numeric value");
  }

  public static SqlException createOverflowError() {
    return new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format");
  }

  private static int getLeadingGroup(BigDecimal value) {
    return value.abs().movePointLeft(getWeight(value) * DIGITS_PER_GROUP).intValue();
  }

  /** As {@link BigDecimal#stripTrailingZeros}, which divides once for each zero. */
  public static BigDecimal stripTrailingZeros(BigDecimal number) {
    BigInteger digits = number.unscaledValue();
    if (digits.bitLength() < Long.SIZE) {
      return number.stripTrailingZeros();
    }
    int scale = number.scale();
    for (int zeroCount =
            Integer.highestOneBit(Math.min(digits.getLowestSetBit(), number.precision()));
        zeroCount > 0;
        zeroCount /= 2) {
      BigInteger[] division = digits.divideAndRemainder(BigInteger.TEN.pow(zeroCount));
      if (division[1].signum() == 0) {
        digits = division[0];
        scale -= zeroCount;
      }
    }
    return new BigDecimal(digits, scale);
  }
}
