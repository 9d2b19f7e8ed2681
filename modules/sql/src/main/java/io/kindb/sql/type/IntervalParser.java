package io.kindb.sql.type;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses one interval, in PostgreSQL's form ({@code 1 day 02:00 ago}) or ISO 8601's ({@code
 * P1DT2H}).
 */
final class IntervalParser {
  private static final String NUMBER = "[+-]?(?:\\d{1,20}(?:\\.\\d{0,20})?|\\.\\d{1,20})";
  private static final Pattern CLOCK_TIME =
      Pattern.compile("\\s*([+-]?)(\\d{1,18}):(\\d\\d?)(?::(\\d\\d?(?:\\.\\d{0,20})?))?");
  private static final Pattern YEARS_AND_MONTHS =
      Pattern.compile("\\s*([+-]?)(\\d{1,9})-(\\d\\d?)");
  private static final Pattern QUANTITY = Pattern.compile("\\s*(" + NUMBER + ")\\s*([a-z]*),?");
  private static final Pattern ISO_QUANTITY = Pattern.compile("(t?)(" + NUMBER + ")([ymwdhs])");

  private final String originalText;
  private final Set<TimeField> seenUnits = EnumSet.noneOf(TimeField.class);
  private final Matcher matcher = QUANTITY.matcher("");
  private String remaining;
  private Interval result = Interval.ZERO;

  IntervalParser(String originalText) {
    this.originalText = originalText;
    remaining = originalText.trim().toLowerCase(Locale.ROOT);
  }

  Interval parseInterval() {
    boolean isNegated = remaining.endsWith(" ago");
    remaining = remaining.replaceFirst("^@", "").replaceFirst(" ago$", "").trim();
    try {
      if (remaining.startsWith("p")) {
        readIsoParts();
      } else {
        do {
          readPart();
        } while (!remaining.isEmpty());
      }
    } catch (ArithmeticException _) {
      throw createFieldRangeError();
    }
    return isNegated ? result.negate() : result;
  }

  private void readPart() {
    if (consumeIf(CLOCK_TIME)) {
      var minutes = new BigDecimal(matcher.group(1) + matcher.group(3));
      var seconds =
          new BigDecimal(matcher.group(1) + Objects.requireNonNullElse(matcher.group(4), "0"));
      if (Math.abs(minutes.intValue()) > 59 || Math.abs(seconds.intValue()) > 60) {
        throw createFieldRangeError();
      }
      addQuantity(new BigDecimal(matcher.group(1) + matcher.group(2)), TimeField.HOUR);
      addQuantity(minutes, TimeField.MINUTE);
      addQuantity(seconds, TimeField.SECOND);
    } else if (consumeIf(YEARS_AND_MONTHS)) {
      addQuantity(new BigDecimal(matcher.group(1) + matcher.group(2)), TimeField.YEAR);
      addQuantity(new BigDecimal(matcher.group(1) + matcher.group(3)), TimeField.MONTH);
    } else if (consumeIf(QUANTITY)) {
      addQuantity(new BigDecimal(matcher.group(1)), resolveUnit(matcher.group(2)));
    } else {
      throw createSyntaxError();
    }
  }

  /** A number without a unit counts days before a clock time, and seconds at the end. */
  private @Nullable TimeField resolveUnit(String name) {
    if (!name.isEmpty()) {
      return TimeField.findByName(name);
    }
    if (remaining.isEmpty()) {
      return TimeField.SECOND;
    }
    return CLOCK_TIME.matcher(remaining).lookingAt() ? TimeField.DAY : null;
  }

  private void readIsoParts() {
    remaining = remaining.substring(1);
    boolean isInTimePart = false;
    do {
      if (!consumeIf(ISO_QUANTITY)) {
        throw createSyntaxError();
      }
      isInTimePart |= !matcher.group(1).isEmpty();
      boolean isMonth = !isInTimePart && matcher.group(3).equals("m");
      addQuantity(
          new BigDecimal(matcher.group(2)),
          isMonth ? TimeField.MONTH : TimeField.findByName(matcher.group(3)));
    } while (!remaining.isEmpty());
  }

  /**
   * If the remaining text starts with {@code pattern}, skips it and leaves its groups in the
   * matcher.
   */
  private boolean consumeIf(Pattern pattern) {
    boolean matches = matcher.usePattern(pattern).reset(remaining).lookingAt();
    if (matches) {
      remaining = remaining.substring(matcher.end());
    }
    return matches;
  }

  private void addQuantity(BigDecimal amount, @Nullable TimeField unit) {
    if (unit == null || !seenUnits.add(unit)) {
      throw createSyntaxError();
    }
    switch (unit) {
      case MICROSECOND -> addMicros(amount, 1);
      case MILLISECOND -> addMicros(amount, 1000);
      case SECOND -> addMicros(amount, DateTimes.MICROS_PER_SECOND);
      case MINUTE -> addMicros(amount, DateTimes.MICROS_PER_MINUTE);
      case HOUR -> addMicros(amount, DateTimes.MICROS_PER_HOUR);
      case DAY -> addDays(amount, 1);
      case WEEK -> addDays(amount, 7);
      case MONTH -> {
        result = result.add(new Interval(amount.toBigInteger().intValueExact(), 0, 0));
        addDays(amount.remainder(BigDecimal.ONE), Interval.DAYS_PER_MONTH);
      }
      case YEAR -> addMonths(amount, 12);
      case DECADE -> addMonths(amount, 120);
      case CENTURY -> addMonths(amount, 1200);
      case MILLENNIUM -> addMonths(amount, 12_000);
      default -> throw createSyntaxError();
    }
  }

  private void addMonths(BigDecimal amount, long monthsPerUnit) {
    result =
        result.add(new Interval(Math.toIntExact(multiplyAndRound(amount, monthsPerUnit)), 0, 0));
  }

  private void addDays(BigDecimal amount, long daysPerUnit) {
    BigDecimal days = amount.multiply(BigDecimal.valueOf(daysPerUnit));
    result = result.add(new Interval(0, days.toBigInteger().intValueExact(), 0));
    addMicros(days.remainder(BigDecimal.ONE), DateTimes.MICROS_PER_DAY);
  }

  private void addMicros(BigDecimal amount, long microsPerUnit) {
    result = result.add(new Interval(0, 0, multiplyAndRound(amount, microsPerUnit)));
  }

  private static long multiplyAndRound(BigDecimal amount, long factor) {
    return amount
        .multiply(BigDecimal.valueOf(factor))
        .setScale(0, RoundingMode.HALF_EVEN)
        .longValueExact();
  }

  private SqlException createSyntaxError() {
    return TypeErrors.createInvalidText(SqlType.INTERVAL, originalText);
  }

  private SqlException createFieldRangeError() {
    return new SqlException(
        SqlState.INTERVAL_FIELD_OVERFLOW,
        "interval field value out of range: \"" + originalText + "\"");
  }
}
