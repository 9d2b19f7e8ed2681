package io.kindb.sql.type;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Parses one date or timestamp: a date, then optionally a time, AM or PM, a zone and an era. The
 * date is {@code 1999-01-08}, {@code 19990108}, {@code 1/8/1999}, {@code Jan 8, 1999} or {@code 8
 * Jan 1999}. Parts that the type lacks are validated and dropped, as in PostgreSQL.
 */
final class DateTimeParser {
  private static final int MAX_NUMBER_DIGITS = 9;
  private static final int MAX_OFFSET_HOURS = 15;

  private final SqlType type;
  private final String originalText;
  private final String text;
  private int position;
  private int year;
  private int month;
  private int day;
  private long timeMicros;
  private @Nullable ZoneId explicitZone;

  DateTimeParser(SqlType type, String originalText) {
    this.type = type;
    this.originalText = originalText;
    text = originalText.trim().toLowerCase(Locale.ROOT);
  }

  long parseValue(ZoneId sessionZone) {
    return switch (text) {
      case "infinity" -> convertTimestamp(Long.MAX_VALUE);
      case "-infinity" -> convertTimestamp(Long.MIN_VALUE);
      case "epoch" -> convertTimestamp(DateTimes.fromUnixMicros(0));
      case "now", "today", "tomorrow", "yesterday" ->
          throw SqlException.createUnsupported("the date/time input \"" + text + "\"")
              .withField(SqlException.Field.HINT, "Use now() or current_date.");
      default -> parseFields(sessionZone);
    };
  }

  private long convertTimestamp(long timestamp) {
    return type == SqlType.DATE ? DateTimes.convertTimestampToDate(timestamp) : timestamp;
  }

  private long parseFields(ZoneId sessionZone) {
    readDate();
    skipSeparators(" t");
    if (isDigitNext()) {
      readTime();
    }
    readSuffixes();
    long date = computeDate();
    if (type == SqlType.DATE) {
      return date;
    }
    long local = DateTimes.checkTimestamp(DateTimes.convertDateToTimestamp(date) + timeMicros);
    return type == SqlType.TIMESTAMP
        ? local
        : DateTimes.convertToInstant(local, explicitZone == null ? sessionZone : explicitZone);
  }

  private void readDate() {
    boolean startsWithMonthName = !isDigitNext();
    int first = readMonthOrNumber();
    int firstLength = position;
    if (!startsWithMonthName && firstLength == 8) {
      setDate(first / 10_000, first / 100 % 100, first % 100);
      return;
    }
    skipSeparators("-/. ");
    boolean hasMonthNameSecond = !isDigitNext();
    int second = readMonthOrNumber();
    skipSeparators("-/., ");
    int thirdStart = position;
    int third = readNumber();
    if (!startsWithMonthName && firstLength > 2) {
      setDate(first, second, third);
      return;
    }
    int fullYear = position - thirdStart > 2 ? third : third + (third < 70 ? 2000 : 1900);
    setDate(fullYear, hasMonthNameSecond ? second : first, hasMonthNameSecond ? first : second);
  }

  private void setDate(int newYear, int newMonth, int newDay) {
    if (newYear == 0) {
      throw createFieldRangeError();
    }
    year = newYear;
    month = newMonth;
    day = newDay;
  }

  private int readMonthOrNumber() {
    if (isDigitNext()) {
      return readNumber();
    }
    int start = position;
    while (position < text.length() && Character.isLetter(text.charAt(position))) {
      position++;
    }
    for (Month candidate : Month.values()) {
      if (position - start >= 3
          && candidate.name().regionMatches(true, 0, text, start, position - start)) {
        return candidate.getValue();
      }
    }
    throw createSyntaxError();
  }

  private void readTime() {
    int hour = readNumber();
    if (!consumeIf(':')) {
      throw createSyntaxError();
    }
    int minute = readNumber();
    int second = consumeIf(':') ? readNumber() : 0;
    timeMicros =
        ((hour * 60L + minute) * 60 + second) * DateTimes.MICROS_PER_SECOND + readFractionMicros();
    if (hour > 24 || minute > 59 || second > 60 || timeMicros > DateTimes.MICROS_PER_DAY) {
      throw createFieldRangeError();
    }
  }

  private long readFractionMicros() {
    int start = position;
    if (!consumeIf('.')) {
      return 0;
    }
    skipSeparators("0123456789");
    return position == start + 1
        ? 0
        : (long)
            Math.rint(
                Double.parseDouble(text.substring(start, position)) * DateTimes.MICROS_PER_SECOND);
  }

  private void readSuffixes() {
    for (skipSeparators(" "); position < text.length(); skipSeparators(" ")) {
      if (consumeIf('+')) {
        setZone(readOffset(1));
      } else if (consumeIf('-')) {
        setZone(readOffset(-1));
      } else {
        int end = text.indexOf(' ', position);
        String word = text.substring(position, end < 0 ? text.length() : end);
        position += word.length();
        applyWord(word);
      }
    }
  }

  private void applyWord(String word) {
    switch (word) {
      case "ad" -> {}
      case "bc" -> year = 1 - Math.abs(year);
      case "am", "pm" -> {
        long halfDay = DateTimes.MICROS_PER_DAY / 2;
        if (timeMicros >= halfDay + DateTimes.MICROS_PER_HOUR) {
          throw createFieldRangeError();
        }
        timeMicros = timeMicros % halfDay + (word.equals("pm") ? halfDay : 0);
      }
      default -> {
        if (!Character.isLetter(word.charAt(0))) {
          throw createSyntaxError();
        }
        setZone(word.contains("/") ? TimeZones.getZone(word) : TimeZones.findZone(word));
      }
    }
  }

  private void setZone(@Nullable ZoneId zone) {
    if (zone == null || explicitZone != null) {
      throw createSyntaxError();
    }
    explicitZone = zone;
  }

  private ZoneOffset readOffset(int sign) {
    int start = position;
    int hours = readNumber();
    int minutes = 0;
    int seconds = 0;
    if (position - start > 2) {
      minutes = hours % 100;
      hours /= 100;
    } else if (consumeIf(':')) {
      minutes = readNumber();
      seconds = consumeIf(':') ? readNumber() : 0;
    }
    if (hours > MAX_OFFSET_HOURS || minutes > 59 || seconds > 59) {
      throw new SqlException(
          SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
          "time zone displacement out of range: \"" + originalText + "\"");
    }
    return ZoneOffset.ofTotalSeconds(sign * ((hours * 60 + minutes) * 60 + seconds));
  }

  private long computeDate() {
    try {
      return DateTimes.checkDate(DateTimes.fromLocalDate(LocalDate.of(year, month, day)));
    } catch (DateTimeException _) {
      throw createFieldRangeError();
    }
  }

  private int readNumber() {
    int start = position;
    while (isDigitNext()) {
      position++;
    }
    if (position == start) {
      throw createSyntaxError();
    }
    if (position - start > MAX_NUMBER_DIGITS) {
      throw createFieldRangeError();
    }
    return Integer.parseInt(text, start, position, 10);
  }

  private boolean isDigitNext() {
    return position < text.length() && text.charAt(position) >= '0' && text.charAt(position) <= '9';
  }

  private boolean consumeIf(char expected) {
    boolean matches = position < text.length() && text.charAt(position) == expected;
    if (matches) {
      position++;
    }
    return matches;
  }

  private void skipSeparators(String separators) {
    while (position < text.length() && separators.indexOf(text.charAt(position)) >= 0) {
      position++;
    }
  }

  private SqlException createSyntaxError() {
    return TypeErrors.createInvalidText(type, originalText);
  }

  private SqlException createFieldRangeError() {
    return new SqlException(
        SqlState.DATETIME_FIELD_OVERFLOW,
        "date/time field value out of range: \"" + originalText + "\"");
  }
}
