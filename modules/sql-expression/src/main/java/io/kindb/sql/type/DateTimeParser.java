package io.kindb.sql.type;

import static io.kindb.sql.type.DateTimeTokenizer.isDigit;
import static io.kindb.sql.type.DateTimeTokenizer.isLetter;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.type.DateTimeTokenizer.Token;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Parses one date or timestamp by the rules of "Date/Time Input Interpretation" in PostgreSQL's
 * manual, with the month before the day. A token's meaning follows from its form and from the
 * fields that are still missing. Fields that the type lacks are validated and dropped.
 */
final class DateTimeParser {
  private enum Field {
    YEAR,
    MONTH,
    DAY,
    TIME,
    ZONE,
    MERIDIEM,
    ERA,
    WEEKDAY,
    SPECIAL_VALUE
  }

  private static final int MICROSECOND_DIGITS = 6;
  private static final long MICROS_PER_HALF_DAY = DateTimes.MICROS_PER_DAY / 2;

  private final SqlType type;
  private final String originalText;
  private final Set<Field> fields = EnumSet.noneOf(Field.class);
  private int year;
  private int month;
  private int day;
  private int dayOfYear;
  private long timeMicros;
  private boolean hasShortYear;
  private boolean hasMonthName;
  private boolean isBeforeCommonEra;
  private boolean isAfternoon;

  /** Whether the previous token was ISO 8601's {@code T}. */
  private boolean expectsTime;

  /** The value of {@code epoch} or an infinity, which overrides all other fields. */
  private long specialTimestamp;

  private @Nullable ZoneOffset offset;
  private @Nullable String zoneName;

  DateTimeParser(SqlType type, String originalText) {
    this.type = type;
    this.originalText = originalText;
  }

  long parseValue(ZoneId sessionZone) {
    IsoDateTime iso = IsoDateTime.tryParse(originalText);
    if (iso != null) {
      setYear(iso.year(), /* digitCount= */ 4);
      setMonth(iso.month());
      setDay(iso.day());
      timeMicros = iso.timeMicros();
      offset = iso.offset();
      return computeValue(sessionZone);
    }
    DateTimeTokenizer.splitText(type, originalText).forEach(this::readToken);
    return computeValue(sessionZone);
  }

  private long convertTimestamp(long timestamp) {
    return type == SqlType.DATE ? DateTimes.convertTimestampToDate(timestamp) : timestamp;
  }

  private void readToken(Token token) {
    String text = token.text();
    boolean followsTimeMarker = expectsTime;
    expectsTime = false;
    checkSyntax(!followsTimeMarker || isDigit(text.charAt(0)));
    switch (token.kind()) {
      case TIME -> readTime(text);
      case SIGNED -> readOffset(text);
      case WORD -> readWord(text);
      case COMPOUND -> {
        if (fields.contains(Field.MONTH) && fields.contains(Field.DAY)) {
          readCompoundAfterDate(text);
        } else {
          readDate(text);
        }
      }
      case NUMBER -> {
        int pointIndex = text.indexOf('.');
        if (pointIndex >= 0 && countDateFields() == 0) {
          readDate(text);
        } else if (pointIndex > 2
            || (pointIndex < 0
                && text.length() >= 6
                && (countDateFields() == 0 || !fields.contains(Field.TIME)))) {
          readConcatenatedFields(text);
        } else {
          readNumber(text, hasMonthName);
        }
      }
    }
  }

  /** Reads a zone's name, or a time and an offset as in {@code 040506-08}. */
  private void readCompoundAfterDate(String text) {
    if (isLetter(text.charAt(0))) {
      TimeZones.getNamedZone(text);
      setZoneName(text);
      return;
    }
    int signIndex = text.indexOf('-');
    checkSyntax(signIndex > 0 && !fields.contains(Field.TIME));
    readOffset(text.substring(signIndex));
    readConcatenatedFields(text.substring(0, signIndex));
  }

  /** Reads a whole date. A month's name is read first, since it decides what the numbers mean. */
  private void readDate(String text) {
    var numbers = new ArrayList<String>(3);
    boolean containsMonthName = false;
    int start = 0;
    while (start < text.length()) {
      while (!isDigit(text.charAt(start)) && !isLetter(text.charAt(start))) {
        checkSyntax(++start < text.length());
      }
      boolean numeric = isDigit(text.charAt(start));
      int end = start;
      while (end < text.length()
          && (numeric ? isDigit(text.charAt(end)) : isLetter(text.charAt(end)))) {
        end++;
      }
      if (numeric) {
        numbers.add(text.substring(start, end));
      } else {
        month = DateTimeKeywords.findMonth(text.substring(start, end));
        checkSyntax(month != 0 && fields.add(Field.MONTH));
        containsMonthName = true;
      }
      start = end + 1;
    }
    for (String number : numbers) {
      readNumber(number, containsMonthName);
    }
    checkSyntax(countDateFields() == 3 && fields.size() == (fields.contains(Field.ZONE) ? 4 : 3));
  }

  /** Assigns a number to the next missing field of the date, or else to the time. */
  private void readNumber(String text, boolean followsMonthName) {
    int value = parseInteger(text);
    boolean hasYear = fields.contains(Field.YEAR);
    int dateFieldCount = countDateFields();
    if (dateFieldCount == 3) {
      readConcatenatedFields(text);
    } else if (hasYear && dateFieldCount == 1 && text.length() == 3 && value >= 1 && value <= 366) {
      dayOfYear = value;
      setMonth(1);
      setDay(1);
    } else if (!fields.contains(Field.MONTH)) {
      if (dateFieldCount == 0 && text.length() > 2) {
        setYear(value, text.length());
      } else {
        setMonth(value);
      }
    } else if (fields.contains(Field.DAY) || (!hasYear && followsMonthName && text.length() > 2)) {
      setYear(value, text.length());
    } else {
      setDay(value);
    }
  }

  /** Reads {@code yymmdd} or {@code yyyymmdd}, or after a date {@code hhmm} or {@code hhmmss}. */
  private void readConcatenatedFields(String text) {
    int pointIndex = text.indexOf('.');
    int length = pointIndex < 0 ? text.length() : pointIndex;
    if (pointIndex < 0 && countDateFields() < 3 && length >= 6) {
      setYear(parseInteger(text.substring(0, length - 4)), length - 4);
      setMonth(parseInteger(text.substring(length - 4, length - 2)));
      setDay(parseInteger(text.substring(length - 2)));
      return;
    }
    checkSyntax(length == 4 || length == 6);
    setTime(
        parseInteger(text.substring(0, 2)),
        parseInteger(text.substring(2, 4)),
        (length == 6 ? text.substring(4, 6) : "0") + text.substring(length));
  }

  /** Reads {@code hh:mm}, {@code hh:mm:ss.fff} or {@code mm:ss.fff}. */
  private void readTime(String text) {
    List<String> parts = List.of(text.split(":", -1));
    checkSyntax(parts.size() <= 3);
    boolean omitsHour = parts.size() == 2 && parts.getLast().contains(".");
    int hour = omitsHour ? 0 : parseInteger(parts.getFirst());
    int minute = parseInteger(parts.get(omitsHour ? 0 : 1));
    long secondMicros =
        setTime(hour, minute, omitsHour || parts.size() == 3 ? parts.getLast() : "0");
    checkRange(
        hour <= 24
            && minute <= 59
            && secondMicros < 61 * DateTimes.MICROS_PER_SECOND
            && timeMicros <= DateTimes.MICROS_PER_DAY);
  }

  /** Returns {@code seconds}, which may have a fraction, in microseconds. */
  private long setTime(int hour, int minute, String seconds) {
    int pointIndex = seconds.indexOf('.');
    long secondMicros =
        parseInteger(pointIndex < 0 ? seconds : seconds.substring(0, pointIndex))
            * DateTimes.MICROS_PER_SECOND;
    if (pointIndex >= 0) {
      checkSyntax(seconds.lastIndexOf('.') == pointIndex);
      secondMicros += parseFractionMicros(seconds.substring(pointIndex + 1));
    }
    addField(Field.TIME);
    timeMicros = (hour * 60L + minute) * DateTimes.MICROS_PER_MINUTE + secondMicros;
    return secondMicros;
  }

  private long parseFractionMicros(String digits) {
    return digits.length() <= MICROSECOND_DIGITS
        ? parseInteger(digits) * Math.powExact(10L, MICROSECOND_DIGITS - digits.length())
        : (long) Math.rint(Double.parseDouble("." + digits) * DateTimes.MICROS_PER_SECOND);
  }

  private void readOffset(String text) {
    List<String> parts = List.of(text.substring(1).split(":", -1));
    checkSyntax(parts.size() <= 3);
    int hours = parseInteger(parts.getFirst());
    int minutes = parts.size() > 1 ? parseInteger(parts.get(1)) : 0;
    int seconds = parts.size() > 2 ? parseInteger(parts.get(2)) : 0;
    if (parts.size() == 1 && text.length() > 3) {
      minutes = hours % 100;
      hours /= 100;
    }
    if (hours > IsoDateTime.MAX_OFFSET_HOURS || minutes > 59 || seconds > 59) {
      throw new SqlException(
          SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
          "time zone displacement out of range: \"" + originalText + "\"");
    }
    addField(Field.ZONE);
    int totalSeconds = (hours * 60 + minutes) * 60 + seconds;
    offset = ZoneOffset.ofTotalSeconds(text.startsWith("-") ? -totalSeconds : totalSeconds);
  }

  private void readWord(String word) {
    switch (word) {
      case "at", "on" -> {}
      case "infinity" -> setSpecialValue(Long.MAX_VALUE);
      case "-infinity" -> setSpecialValue(Long.MIN_VALUE);
      case "epoch" -> setSpecialValue(DateTimes.fromUnixMicros(0));
      case "t" -> {
        checkSyntax(countDateFields() == 3);
        expectsTime = true;
      }
      case "am", "pm" -> {
        addField(Field.MERIDIEM);
        isAfternoon = word.equals("pm");
      }
      case "ad", "bc" -> {
        addField(Field.ERA);
        isBeforeCommonEra = word.equals("bc");
      }
      default -> readName(word);
    }
  }

  private void readName(String word) {
    if (DateTimeKeywords.findMonth(word) != 0) {
      // In "8 Jan 1999", the first number was taken for the month.
      if (!hasMonthName && month >= 1 && month <= 31 && !fields.contains(Field.DAY)) {
        setDay(month);
        fields.remove(Field.MONTH);
      }
      setMonth(DateTimeKeywords.findMonth(word));
      hasMonthName = true;
    } else if (DateTimeKeywords.isWeekday(word)) {
      addField(Field.WEEKDAY);
    } else if (DateTimeKeywords.isUnsupported(word)) {
      throw SqlException.createUnsupported("the date/time input \"" + word + "\"")
          .withField(SqlException.Field.HINT, "Use now(), current_date or the ISO 8601 format.");
    } else {
      checkSyntax(
          TimeZones.findAbbreviation(word) != null || TimeZones.findNamedZone(word) != null);
      setZoneName(word);
    }
  }

  private long computeValue(ZoneId sessionZone) {
    checkSyntax(!expectsTime);
    long date = computeDate();
    if (fields.contains(Field.MERIDIEM)) {
      checkRange(timeMicros < MICROS_PER_HALF_DAY + DateTimes.MICROS_PER_HOUR);
      timeMicros = timeMicros % MICROS_PER_HALF_DAY + (isAfternoon ? MICROS_PER_HALF_DAY : 0);
    }
    if (fields.contains(Field.SPECIAL_VALUE)) {
      return convertTimestamp(specialTimestamp);
    }
    if (type == SqlType.DATE) {
      return date;
    }
    long local = DateTimes.convertDateToTimestamp(date) + timeMicros;
    if (type == SqlType.TIMESTAMP) {
      return DateTimes.checkTimestamp(local);
    }
    return zoneName != null
        ? TimeZones.convertToInstant(local, zoneName)
        : DateTimes.convertToInstant(local, offset == null ? sessionZone : offset);
  }

  private long computeDate() {
    checkRange(!fields.contains(Field.YEAR) || year > 0 || (hasShortYear && !isBeforeCommonEra));
    checkRange(!fields.contains(Field.MONTH) || (month >= 1 && month <= 12));
    checkRange(!fields.contains(Field.DAY) || (day >= 1 && day <= 31));
    if (countDateFields() < 3) {
      checkSyntax(fields.contains(Field.SPECIAL_VALUE));
      return 0;
    }
    int fullYear =
        isBeforeCommonEra ? 1 - year : hasShortYear ? year + (year < 70 ? 2000 : 1900) : year;
    try {
      LocalDate date = LocalDate.of(fullYear, month, day).plusDays(Math.max(dayOfYear - 1, 0));
      return DateTimes.checkDate(DateTimes.fromLocalDate(date));
    } catch (DateTimeException _) {
      throw createFieldRangeError();
    }
  }

  private void setSpecialValue(long timestamp) {
    addField(Field.SPECIAL_VALUE);
    specialTimestamp = timestamp;
  }

  private void setYear(int value, int digitCount) {
    addField(Field.YEAR);
    year = value;
    hasShortYear = digitCount <= 2;
  }

  private void setMonth(int value) {
    addField(Field.MONTH);
    month = value;
  }

  private void setDay(int value) {
    addField(Field.DAY);
    day = value;
  }

  private void setZoneName(String name) {
    addField(Field.ZONE);
    zoneName = name;
  }

  private void addField(Field field) {
    checkSyntax(fields.add(field));
  }

  private int countDateFields() {
    return (fields.contains(Field.YEAR) ? 1 : 0)
        + (fields.contains(Field.MONTH) ? 1 : 0)
        + (fields.contains(Field.DAY) ? 1 : 0);
  }

  /** Parses digits, of which there may be none. */
  private int parseInteger(String digits) {
    long value = 0;
    for (int index = 0; index < digits.length(); index++) {
      checkSyntax(isDigit(digits.charAt(index)));
      value = value * 10 + digits.charAt(index) - '0';
      checkRange(value <= Integer.MAX_VALUE);
    }
    return (int) value;
  }

  private void checkSyntax(boolean valid) {
    if (!valid) {
      throw TypeErrors.createInvalidText(type, originalText);
    }
  }

  private void checkRange(boolean valid) {
    if (!valid) {
      throw createFieldRangeError();
    }
  }

  private SqlException createFieldRangeError() {
    return new SqlException(
        SqlState.DATETIME_FIELD_OVERFLOW,
        "date/time field value out of range: \"" + originalText + "\"");
  }
}
