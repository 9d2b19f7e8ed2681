package io.kindb.sql.type;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.ZoneId;
import java.util.Locale;

/** The formats of the floating-point types. Output is the shortest text that reads back exactly. */
record FloatCodec(SqlType type) implements TypeCodec {
  private static final int MIN_PLAIN_EXPONENT = -4;
  private static final int MAX_PLAIN_REAL_EXPONENT = 5;
  private static final int MAX_PLAIN_DOUBLE_EXPONENT = 14;

  @Override
  public Object parseText(String text, ZoneId zone) {
    String number = text.trim().toLowerCase(Locale.ROOT);
    if (!Numerics.DECIMAL_SYNTAX.matcher(number).matches()) {
      return parseNonFinite(number, text);
    }
    double value = type == SqlType.REAL ? Float.parseFloat(number) : Double.parseDouble(number);
    if (Double.isInfinite(value) || (value == 0 && hasNonZeroMantissa(number))) {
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
    // The JDK prints two digits even where one identifies the value, as for the least subnormals.
    BigDecimal oneDigit = decimal.round(new MathContext(1));
    if (decimal.precision() == 2
        && (type == SqlType.REAL ? oneDigit.floatValue() : oneDigit.doubleValue()) == magnitude) {
      decimal = oneDigit.stripTrailingZeros();
    }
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

  private double parseNonFinite(String number, String text) {
    if (!Numerics.NON_FINITE_SYNTAX.matcher(number).matches()) {
      throw TypeErrors.createInvalidText(type, text);
    }
    if (number.endsWith("nan")) {
      return Double.NaN;
    }
    return number.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
  }

  private static boolean hasNonZeroMantissa(String number) {
    return number
        .chars()
        .takeWhile(character -> character != 'e')
        .anyMatch(character -> character >= '1' && character <= '9');
  }
}
