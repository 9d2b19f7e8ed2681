package io.kindb.sql.type;

import io.kindb.catalog.Interval;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.type.DateTimeTokenizer.Token;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses one interval, in PostgreSQL's form ({@code 1 day 02:00 ago}) or ISO 8601's ({@code P1DT2H}
 * or {@code P0000-00-01T02:00:00}).
 */
final class IntervalParser {
  private static final int MAX_ISO_LENGTH = 256;
  private static final String ISO_NUMBER = "(-?(?:\\d++\\.?+\\d*+|\\.\\d++)(?:[eE][+-]?\\d{1,2})?)";
  private static final Pattern NUMBER = Pattern.compile("[+-]?(?:\\d+\\.?\\d*|\\.\\d+)");
  private static final Pattern CLOCK_TIME =
      Pattern.compile("([+-]?)(\\d+):(\\d*)(?::(\\d*))?(\\.\\d*)?");
  private static final Pattern YEARS_AND_MONTHS = Pattern.compile("([+-]?)(\\d+)-(\\d+)");
  private static final Pattern ISO_QUANTITY = Pattern.compile("\\G" + ISO_NUMBER + "([A-Z])");

  /** The date or time part of ISO 8601: its units, and its two formats without designators. */
  private record IsoPart(
      String designators, List<TimeField> units, Pattern basic, Pattern extended) {
    IsoPart(String designators, List<TimeField> units, String basic, String separator) {
      this(
          designators,
          units,
          Pattern.compile(basic),
          Pattern.compile("N(?:_N(?:_N)?)?".replace("_", separator).replace("N", ISO_NUMBER)));
    }
  }

  private static final IsoPart ISO_DATE =
      new IsoPart(
          "YMDW",
          List.of(TimeField.YEAR, TimeField.MONTH, TimeField.DAY, TimeField.WEEK),
          "(\\d{4})(\\d\\d)(\\d\\d)",
          "-");
  private static final IsoPart ISO_TIME =
      new IsoPart(
          "HMS",
          List.of(TimeField.HOUR, TimeField.MINUTE, TimeField.SECOND),
          "(\\d\\d)(\\d\\d)(\\d\\d)",
          ":");

  private final String text;
  private final Set<TimeField> seenUnits = EnumSet.noneOf(TimeField.class);
  private int years;
  private int months;
  private int days;
  private long micros;

  IntervalParser(String text) {
    this.text = text;
  }

  Interval parseInterval() {
    try {
      if (text.startsWith("P")) {
        readIsoParts();
      } else {
        readTokens();
      }
    } catch (ArithmeticException _) {
      throw createFieldRangeError();
    }
    long totalMonths = years * 12L + months;
    if (totalMonths != (int) totalMonths) {
      throw Interval.createRangeError();
    }
    return new Interval((int) totalMonths, days, micros);
  }

  /**
   * Reads backwards, so a unit precedes its amount. A last number without a unit counts seconds.
   */
  private void readTokens() {
    TimeField unit = TimeField.SECOND;
    boolean isNegated = false;
    for (Token token : DateTimeTokenizer.splitText(SqlType.INTERVAL, text).reversed()) {
      if (token.kind() != DateTimeTokenizer.Kind.WORD) {
        unit = readAmount(token.text(), unit);
      } else if (token.text().equals("ago")) {
        isNegated = true;
        unit = null;
      } else {
        unit = TimeField.findByName(token.text());
        checkSyntax(unit != null);
      }
    }
    checkSyntax(!seenUnits.isEmpty());
    if (isNegated) {
      years = Math.negateExact(years);
      months = Math.negateExact(months);
      days = Math.negateExact(days);
      micros = Math.negateExact(micros);
    }
  }

  /** Returns the unit of a preceding number that has none of its own. */
  private TimeField readAmount(String amountText, @Nullable TimeField unit) {
    Matcher clockTime = CLOCK_TIME.matcher(amountText);
    if (clockTime.matches()) {
      readClockTime(clockTime);
      return TimeField.DAY;
    }
    Matcher yearsAndMonths = YEARS_AND_MONTHS.matcher(amountText);
    if (yearsAndMonths.matches()) {
      var monthCount = new BigDecimal(yearsAndMonths.group(1) + yearsAndMonths.group(3));
      checkBelow(monthCount, 12);
      claimUnits(TimeField.MONTH);
      addQuantity(
          new BigDecimal(yearsAndMonths.group(1) + yearsAndMonths.group(2))
              .multiply(BigDecimal.valueOf(12))
              .add(monthCount),
          TimeField.MONTH);
      return TimeField.MONTH;
    }
    if (unit == null || !NUMBER.matcher(amountText).matches()) {
      throw TypeErrors.createInvalidText(SqlType.INTERVAL, text);
    }
    var amount = new BigDecimal(amountText);
    addQuantity(amount, unit);
    claimUnits(unit);
    if (unit == TimeField.SECOND && amount.remainder(BigDecimal.ONE).signum() != 0) {
      claimUnits(TimeField.MILLISECOND, TimeField.MICROSECOND);
    }
    return unit == TimeField.HOUR ? TimeField.DAY : unit;
  }

  /** Reads {@code h:mm}, {@code h:mm:ss.fff} or {@code m:ss.fff}. */
  private void readClockTime(Matcher time) {
    String sign = time.group(1) + "0";
    boolean omitsHours = time.group(4) == null && time.group(5) != null;
    var minutes = new BigDecimal(sign + time.group(omitsHours ? 2 : 3));
    var seconds =
        new BigDecimal(
            sign
                + Objects.requireNonNullElse(time.group(omitsHours ? 3 : 4), "")
                + Objects.requireNonNullElse(time.group(5), ""));
    checkBelow(minutes, 60);
    checkBelow(seconds, 61);
    claimUnits(
        TimeField.HOUR,
        TimeField.MINUTE,
        TimeField.SECOND,
        TimeField.MILLISECOND,
        TimeField.MICROSECOND);
    // As in PostgreSQL, the time replaces the fractions of the days, weeks and months that follow
    // it.
    micros = 0;
    addQuantity(new BigDecimal(sign + (omitsHours ? "" : time.group(2))), TimeField.HOUR);
    addQuantity(minutes, TimeField.MINUTE);
    addQuantity(seconds, TimeField.SECOND);
  }

  private void readIsoParts() {
    checkSyntax(text.length() > 1 && text.length() <= MAX_ISO_LENGTH);
    String[] parts = text.substring(1).split("T", 2);
    readIsoPart(parts[0], ISO_DATE);
    if (parts.length > 1) {
      readIsoPart(parts[1], ISO_TIME);
    }
  }

  private void readIsoPart(String partText, IsoPart part) {
    for (Pattern format : List.of(part.basic, part.extended)) {
      Matcher fields = format.matcher(partText);
      if (fields.matches()) {
        for (int group = 1; group <= 3 && fields.group(group) != null; group++) {
          addQuantity(new BigDecimal(fields.group(group)), part.units.get(group - 1));
        }
        return;
      }
    }
    int end = 0;
    for (Matcher quantity = ISO_QUANTITY.matcher(partText); quantity.find(); end = quantity.end()) {
      int unitIndex = part.designators.indexOf(quantity.group(2));
      checkSyntax(unitIndex >= 0);
      addQuantity(new BigDecimal(quantity.group(1)), part.units.get(unitIndex));
    }
    checkSyntax(end == partText.length());
  }

  private void claimUnits(TimeField... units) {
    for (TimeField unit : units) {
      checkSyntax(seenUnits.add(unit));
    }
  }

  private void addQuantity(BigDecimal amount, TimeField unit) {
    switch (unit) {
      case MICROSECOND -> addMicros(amount, 1);
      case MILLISECOND -> addMicros(amount, 1000);
      case SECOND -> addMicros(amount, DateTimes.MICROS_PER_SECOND);
      case MINUTE -> addMicros(amount, DateTimes.MICROS_PER_MINUTE);
      case HOUR -> addMicros(amount, DateTimes.MICROS_PER_HOUR);
      case DAY -> addDays(amount, 1);
      case WEEK -> addDays(amount, 7);
      case MONTH -> {
        months = Math.addExact(months, amount.toBigInteger().intValueExact());
        addDays(amount.remainder(BigDecimal.ONE), Interval.DAYS_PER_MONTH);
      }
      case YEAR -> addYears(amount, 1);
      case DECADE -> addYears(amount, 10);
      case CENTURY -> addYears(amount, 100);
      case MILLENNIUM -> addYears(amount, 1000);
      default -> throw TypeErrors.createInvalidText(SqlType.INTERVAL, text);
    }
  }

  private void addYears(BigDecimal amount, int yearsPerUnit) {
    years =
        Math.addExact(
            years, Math.multiplyExact(amount.toBigInteger().intValueExact(), yearsPerUnit));
    months =
        Math.addExact(
            months,
            (int) Math.rint(amount.remainder(BigDecimal.ONE).doubleValue() * yearsPerUnit * 12));
  }

  private void addDays(BigDecimal amount, long daysPerUnit) {
    BigDecimal dayCount = amount.multiply(BigDecimal.valueOf(daysPerUnit));
    days = Math.addExact(days, dayCount.toBigInteger().intValueExact());
    addMicros(dayCount.remainder(BigDecimal.ONE), DateTimes.MICROS_PER_DAY);
  }

  private void addMicros(BigDecimal amount, long microsPerUnit) {
    micros =
        Math.addExact(
            micros,
            amount
                .multiply(BigDecimal.valueOf(microsPerUnit))
                .setScale(0, RoundingMode.HALF_DOWN)
                .longValueExact());
  }

  private void checkBelow(BigDecimal amount, int limit) {
    if (amount.abs().compareTo(BigDecimal.valueOf(limit)) >= 0) {
      throw createFieldRangeError();
    }
  }

  private void checkSyntax(boolean valid) {
    if (!valid) {
      throw TypeErrors.createInvalidText(SqlType.INTERVAL, text);
    }
  }

  private SqlException createFieldRangeError() {
    return new SqlException(
        SqlState.INTERVAL_FIELD_OVERFLOW,
        "interval field value out of range: " + TypeErrors.quoteInput(text));
  }
}
