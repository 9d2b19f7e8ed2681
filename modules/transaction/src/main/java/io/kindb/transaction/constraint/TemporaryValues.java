package io.kindb.transaction.constraint;

import io.kindb.catalog.ColumnType;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Generates the random values of the temporary keys of {@link KeyExchanges}. */
final class TemporaryValues {
  /** PostgreSQL adds this to the modifier of a string or a numeric. */
  private static final int MODIFIER_OFFSET = 4;

  private static final int MIN_NUMERIC_PRECISION = 5;
  private static final int MAX_LONG_PRECISION = 18;

  /** A day in the year 9939, since some consumers parse only years of four digits. */
  private static final long MAX_DAY = 2_900_000;

  private TemporaryValues() {}

  /** Returns a value that hardly any row has, or null if {@code type} has none. */
  static @Nullable Object generateValue(ColumnType type, RandomGenerator random) {
    return switch (type.dataType()) {
      case SMALLINT -> generateInteger(Short.MAX_VALUE, random);
      case INTEGER -> generateInteger(Integer.MAX_VALUE, random);
      case BIGINT -> generateInteger(Long.MAX_VALUE, random);
      case NUMERIC -> generateNumeric(type.modifier(), random);
      case REAL -> (double) (float) generateInteger(Integer.MAX_VALUE, random);
      case DOUBLE -> (double) generateInteger(Integer.MAX_VALUE, random);
      case TEXT, VARCHAR, CHAR -> generateText(type.modifier(), random);
      case BYTEA -> generateText(type.modifier(), random).getBytes(StandardCharsets.UTF_8);
      case UUID -> new UUID(random.nextLong(), random.nextLong());
      case DATE -> generateInteger(MAX_DAY, random);
      case TIMESTAMP, TIMESTAMPTZ -> generateInteger(TimeUnit.DAYS.toMicros(MAX_DAY), random);
      default -> null;
    };
  }

  private static long generateInteger(long maxValue, RandomGenerator random) {
    return random.nextLong(maxValue - maxValue / 8, maxValue);
  }

  private static @Nullable BigDecimal generateNumeric(int modifier, RandomGenerator random) {
    if (modifier < 0) {
      return BigDecimal.valueOf(generateInteger(Integer.MAX_VALUE, random));
    }
    int precision = (modifier - MODIFIER_OFFSET) >> 16;
    if (precision < MIN_NUMERIC_PRECISION) {
      return null;
    }
    // The scale is a signed number in the lowest 11 bits.
    int scale = (modifier - MODIFIER_OFFSET) << 21 >> 21;
    int digitCount = Math.min(precision, MAX_LONG_PRECISION);
    return BigDecimal.valueOf(
        generateInteger(Math.powExact(10L, digitCount), random), scale - (precision - digitCount));
  }

  /** Stored codes may consist of a few hexadecimal digits, so a shortened value has a prefix. */
  private static String generateText(int modifier, RandomGenerator random) {
    String digits = HexFormat.of().toHexDigits(random.nextLong());
    int maxLength = modifier < 0 ? Integer.MAX_VALUE : modifier - MODIFIER_OFFSET;
    return digits.length() <= maxLength ? digits : "~" + digits.substring(0, maxLength - 1);
  }
}
