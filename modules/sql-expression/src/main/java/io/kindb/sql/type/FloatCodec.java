package io.kindb.sql.type;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.util.Locale;
import java.util.regex.Pattern;

/** The formats of the floating-point types. Output is the shortest text that reads back exactly. */
record FloatCodec(SqlType type) implements TypeCodec {
  private static final Pattern HEXADECIMAL_SYNTAX =
      Pattern.compile("[+-]?0x([\\da-f]++\\.?[\\da-f]*+|\\.[\\da-f]++)(p[+-]?\\d++)?");
  private static final Pattern NAN_SYNTAX = Pattern.compile("[+-]?nan(\\(\\w*+\\))?");
  private static final int MIN_PLAIN_EXPONENT = -4;
  private static final int MAX_PLAIN_REAL_EXPONENT = 5;
  private static final int MAX_PLAIN_DOUBLE_EXPONENT = 14;

  /** Below these values, a midpoint between two floats has no fewer digits than the floats. */
  private static final double MIN_SHORT_REAL_MIDPOINT = 0x1p24;

  private static final double MIN_SHORT_DOUBLE_MIDPOINT = 0x1p53;

  @Override
  public Object parseText(String text, ZoneId zone) {
    String number = text.trim().toLowerCase(Locale.ROOT);
    boolean isHexadecimal = !Numerics.DECIMAL_SYNTAX.matcher(number).matches();
    if (isHexadecimal && !HEXADECIMAL_SYNTAX.matcher(number).matches()) {
      return parseNonFinite(number, text);
    }
    if (isHexadecimal && !number.contains("p")) {
      number += "p0";
    }
    double value = type == SqlType.REAL ? Float.parseFloat(number) : Double.parseDouble(number);
    if (Double.isInfinite(value)
        || (value == 0 && hasNonZeroMantissa(number, isHexadecimal ? 'p' : 'e'))) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          TypeErrors.quoteInput(text) + " is out of range for type " + type.getSqlName());
    }
    return value;
  }

  @Override
  public String formatText(Object value, ZoneId zone) {
    double number = (Double) value;
    if (!Double.isFinite(number)) {
      return Double.toString(number);
    }
    String sign = Math.copySign(1, number) < 0 ? "-" : "";
    double magnitude = Math.abs(number);
    BigDecimal decimal =
        new BigDecimal(
                type == SqlType.REAL
                    ? Float.toString((float) magnitude)
                    : Double.toString(magnitude))
            .stripTrailingZeros();
    decimal = adjustDigits(decimal, magnitude);
    int exponent = decimal.precision() - decimal.scale() - 1;
    int maxPlainExponent =
        type == SqlType.REAL ? MAX_PLAIN_REAL_EXPONENT : MAX_PLAIN_DOUBLE_EXPONENT;
    if (exponent >= MIN_PLAIN_EXPONENT && exponent <= maxPlainExponent) {
      return sign + decimal.toPlainString();
    }
    return sign
        + decimal.scaleByPowerOfTen(-exponent).toPlainString()
        + String.format(Locale.ROOT, "e%+03d", exponent);
  }

  @Override
  public Object readBinary(ByteReader reader) {
    return type == SqlType.REAL
        ? (double) Float.intBitsToFloat(reader.readInt())
        : Double.longBitsToDouble(reader.readLong());
  }

  @Override
  public void writeBinary(ByteWriter writer, Object value) {
    if (type == SqlType.REAL) {
      writer.writeInt(Float.floatToIntBits(((Double) value).floatValue()));
    } else {
      writer.writeLong(Double.doubleToLongBits((Double) value));
    }
  }

  /** Converts the JDK's digits of {@code magnitude} to PostgreSQL's. */
  private BigDecimal adjustDigits(BigDecimal decimal, double magnitude) {
    // The JDK prints two digits even where one identifies the value, as for the least subnormals.
    BigDecimal oneDigit = decimal.round(new MathContext(1));
    if (decimal.precision() == 2
        && (type == SqlType.REAL ? oneDigit.floatValue() : oneDigit.doubleValue()) == magnitude) {
      decimal = oneDigit.stripTrailingZeros();
    }
    // The JDK also prints a midpoint that rounds to the value, such as 2e23. PostgreSQL does not.
    for (int precision = decimal.precision() + 1; isMidpoint(decimal, magnitude); precision++) {
      decimal =
          new BigDecimal(magnitude, new MathContext(precision, RoundingMode.HALF_EVEN))
              .stripTrailingZeros();
    }
    return decimal;
  }

  /**
   * Returns whether {@code decimal} is halfway between {@code magnitude} and an adjacent float. The
   * nearer midpoint below a power of two is no multiple of 5, and so is never the shortest text.
   */
  private boolean isMidpoint(BigDecimal decimal, double magnitude) {
    if (magnitude < (type == SqlType.REAL ? MIN_SHORT_REAL_MIDPOINT : MIN_SHORT_DOUBLE_MIDPOINT)) {
      return false;
    }
    double spacing = type == SqlType.REAL ? Math.ulp((float) magnitude) : Math.ulp(magnitude);
    return decimal.subtract(new BigDecimal(magnitude)).abs().compareTo(new BigDecimal(spacing / 2))
        == 0;
  }

  private double parseNonFinite(String number, String text) {
    if (NAN_SYNTAX.matcher(number).matches()) {
      return Double.NaN;
    }
    if (!Numerics.NON_FINITE_SYNTAX.matcher(number).matches()) {
      throw TypeErrors.createInvalidText(type, text);
    }
    return number.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
  }

  private static boolean hasNonZeroMantissa(String number, char exponentMarker) {
    return number
        .chars()
        .takeWhile(character -> character != exponentMarker)
        .anyMatch(character -> Character.digit(character, 16) > 0);
  }
}
