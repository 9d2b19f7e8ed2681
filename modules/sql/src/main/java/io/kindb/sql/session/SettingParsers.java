package io.kindb.sql.session;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.parser.Identifiers;
import io.kindb.sql.text.ClientEncoding;
import io.kindb.sql.type.SqlType;
import io.kindb.sql.type.TypeCodec;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Validates and normalizes the values of settings. A malformed value throws {@link
 * IllegalArgumentException}, and one that KinDB cannot honor {@link UnsupportedOperationException};
 * the message is a hint for the client.
 */
final class SettingParsers {
  /** As in C, an integer with a leading zero is octal. */
  private static final Pattern QUANTITY =
      Pattern.compile(
          "\\s*+(?:(?<integer>[+-]?(?:0[xX]\\p{XDigit}{1,15}+|0[0-7]{0,18}+|[1-9]\\d{0,17}+))(?![.eE])"
              + "|(?=[+-]?(?:0[0-7]*+|[1-9]\\d*+)?[.eE])"
              + "(?<decimal>[+-]?(?:\\d++\\.?\\d*+|\\.\\d++)(?:[eE][+-]?\\d++)?))"
              + "\\s*+(?<unit>[a-zA-Z]*+)\\s*+");

  private static final List<String> MEMORY_UNITS = List.of("B", "kB", "MB", "GB", "TB");
  private static final int MIN_MEMORY_KILOBYTES = 64;
  private static final Pattern PATH_ENTRY =
      Pattern.compile("\\G\\s*((?:\"[^\"]*+\")++|[^\",\\s]+)\\s*(?:,|$)");

  private enum DurationUnit {
    D(86_400_000),
    H(3_600_000),
    MIN(60_000),
    S(1000),
    MS(1),
    US(0.001);

    private final double millis;

    DurationUnit(double millis) {
      this.millis = millis;
    }

    String getSymbol() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private SettingParsers() {}

  static UnaryOperator<String> acceptOnly(String... supportedValues) {
    return text ->
        Stream.of(supportedValues)
            .filter(text::equalsIgnoreCase)
            .findFirst()
            .orElseThrow(
                () ->
                    new UnsupportedOperationException(
                        "Supported values: '" + String.join("', '", supportedValues) + "'."));
  }

  static UnaryOperator<String> acceptOnlyBoolean(String supportedValue) {
    return text -> acceptOnly(supportedValue).apply(normalizeBoolean(text));
  }

  static UnaryOperator<String> acceptDuration(long maxMillis) {
    return text -> {
      long millis = parseDurationMillis(text);
      if (millis < 0 || millis > maxMillis) {
        throw new IllegalArgumentException(
            "The valid range is 0 to " + formatDuration(maxMillis) + ".");
      }
      return formatDuration(millis);
    };
  }

  /** Also accepts -1, which turns a threshold or a timeout off. */
  static UnaryOperator<String> acceptOptionalDuration(long maxMillis) {
    return text -> parseDurationMillis(text) == -1 ? "-1" : acceptDuration(maxMillis).apply(text);
  }

  static long parseOptionalDurationMillis(String normalizedText) {
    return normalizedText.equals("-1") ? -1 : parseDurationMillis(normalizedText);
  }

  static long parseDurationMillis(String text) {
    Matcher matcher = QUANTITY.matcher(text);
    if (matcher.matches()) {
      DurationUnit[] units = DurationUnit.values();
      for (int index = 0; index < units.length; index++) {
        if (units[index].getSymbol().equals(getUnit(matcher, "ms"))) {
          return convertQuantity(
              matcher, units[index].millis, units[Math.min(index + 1, units.length - 1)].millis);
        }
      }
    }
    throw new IllegalArgumentException(
        "Give a non-negative number with the unit us, ms, s, min, h or d.");
  }

  private static String getUnit(Matcher quantity, String defaultUnit) {
    return quantity.group("unit").isEmpty() ? defaultUnit : quantity.group("unit");
  }

  /** As in PostgreSQL, a fraction is first rounded to a multiple of {@code smallerUnitSize}. */
  private static long convertQuantity(Matcher quantity, double unitSize, double smallerUnitSize) {
    String integer = quantity.group("integer");
    double number =
        integer != null
            ? Long.decode(integer).doubleValue()
            : Double.parseDouble(quantity.group("decimal"));
    return (long) Math.rint(Math.rint(number * unitSize / smallerUnitSize) * smallerUnitSize);
  }

  private static String formatDuration(long millis) {
    DurationUnit unit =
        Stream.of(DurationUnit.values())
            .filter(candidate -> millis % candidate.millis == 0)
            .findFirst()
            .orElseThrow();
    return millis == 0 ? "0" : (long) (millis / unit.millis) + unit.getSymbol();
  }

  static String normalizeBoolean(String text) {
    try {
      return (Boolean) TypeCodec.of(SqlType.BOOLEAN).parseText(text, ZoneOffset.UTC) ? "on" : "off";
    } catch (SqlException exception) {
      throw new IllegalArgumentException("Give a Boolean value.", exception);
    }
  }

  /** Validates an amount of memory, and prints it in the largest unit that divides it. */
  static String normalizeMemory(String text) {
    Matcher matcher = QUANTITY.matcher(text);
    int unitIndex = matcher.matches() ? MEMORY_UNITS.indexOf(getUnit(matcher, "kB")) : -1;
    long amount =
        unitIndex < 0
            ? 0
            : convertQuantity(
                matcher, Math.pow(1024, unitIndex - 1), Math.pow(1024, unitIndex - 2));
    if (amount < MIN_MEMORY_KILOBYTES || amount > Integer.MAX_VALUE) {
      throw new IllegalArgumentException(
          "Give at least 64kB and less than 2TB, with the unit B, kB, MB, GB or TB.");
    }
    for (unitIndex = 1; amount % 1024 == 0; unitIndex++) {
      amount /= 1024;
    }
    return amount + MEMORY_UNITS.get(unitIndex);
  }

  static String normalizeVersion(String text) {
    if (!text.matches("\\d{1,18}")) {
      throw new IllegalArgumentException("Give a non-negative integer.");
    }
    return Long.toString(Long.parseLong(text));
  }

  static String normalizeEncoding(String text) {
    return ClientEncoding.resolveName(text).name();
  }

  static String normalizeDateStyle(String text) {
    if (!text.matches("(?i)(\\s*(ISO|MDY|US)\\s*,?)+")) {
      throw new UnsupportedOperationException("The only style is 'ISO, MDY'.");
    }
    return "ISO, MDY";
  }

  static String normalizeIsolation(String text) {
    return acceptOnly("read uncommitted", "read committed", "repeatable read").apply(text);
  }

  static String normalizeSearchPath(String text) {
    parseSearchPath(text);
    return text;
  }

  /** Returns the schemas of the path, without {@code $user}. */
  static List<String> parseSearchPath(String text) {
    var names = new LinkedHashSet<String>();
    Matcher matcher = PATH_ENTRY.matcher(text);
    int end = 0;
    while (matcher.find()) {
      names.add(Identifiers.unquoteIdentifier(matcher.group(1)));
      end = matcher.end();
    }
    if (!text.substring(end).isBlank()) {
      throw new IllegalArgumentException("Give a comma-separated list of schema names.");
    }
    names.removeAll(List.of("", "$user"));
    return List.copyOf(names);
  }

  static String normalizeFraction(String value) {
    if (!value.strip().matches("0*(1(\\.0*)?|0|0?\\.\\d{1,15}|0\\.)")) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "\"%s\" is not a decimal number from 0 to 1".formatted(value));
    }
    return new BigDecimal(value.strip()).stripTrailingZeros().toPlainString();
  }
}
