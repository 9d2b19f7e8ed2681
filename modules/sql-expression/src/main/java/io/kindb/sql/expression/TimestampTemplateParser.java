package io.kindb.sql.expression;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.type.DateTimes;
import io.kindb.sql.type.SqlType;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDateTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** {@code to_date} and {@code to_timestamp} of a text. */
final class TimestampTemplateParser {
  private static final Pattern NUMBER = Pattern.compile("\\s*[-+]?\\d+");

  /** The fields that start with a digit, including those that {@link #readField} refuses. */
  private static final Pattern DIGIT_KEYWORD =
      Pattern.compile("CC|D+|FF\\d|HH\\d*|I[DWY]*|J|M[IMS]|Q|S+|TZM|US|W+|Y[,Y]*");

  /** An element of the template. It has either a {@code keyword} or a {@code literal} character. */
  private record Element(String keyword, boolean isFilled, char literal, boolean isQuoted) {
    boolean startsWithDigit() {
      return DIGIT_KEYWORD.matcher(keyword).matches() || Character.isDigit(literal);
    }
  }

  private final String text;
  private final Map<String, Integer> fields = new HashMap<>();
  private int position;

  /** The spaces that were skipped beyond the template's. They stand in for its next literals. */
  private int extraSpaceCount;

  private int offsetSign = 1;
  private boolean hasTwelveHours;

  private TimestampTemplateParser(String text, String template) {
    this.text = text;
    List<Element> elements = parseTemplate(template);
    for (int index = 0; index < elements.size() && position < text.length(); index++) {
      Element element = elements.get(index);
      if (index == 0 || !element.keyword.isEmpty()) {
        skipSpaces();
      }
      if (element.keyword.isEmpty()) {
        skipLiteral(element);
      } else {
        readField(
            element.keyword,
            !element.isFilled
                && index + 1 < elements.size()
                && elements.get(index + 1).startsWithDigit());
        extraSpaceCount = 0;
        skipSpaces();
      }
    }
  }

  static void register(FunctionRegistry registry) {
    registry.addStable(
        Signature.of("to_date", SqlType.DATE, SqlType.TEXT, SqlType.TEXT),
        arguments ->
            DateTimes.checkDate(
                DateTimes.fromLocalDate(
                    new TimestampTemplateParser(arguments.getText(0), arguments.getText(1))
                        .getLocalTime()
                        .toLocalDate())));
    registry.addStable(
        Signature.of("to_timestamp", SqlType.TIMESTAMPTZ, SqlType.TEXT, SqlType.TEXT),
        arguments ->
            new TimestampTemplateParser(arguments.getText(0), arguments.getText(1))
                .getInstant(arguments.getTimeZone()));
  }

  private static List<Element> parseTemplate(String template) {
    var elements = new ArrayList<Element>();
    for (Matcher matcher = TimestampTemplate.ELEMENT.matcher(template); matcher.find(); ) {
      String keyword = matcher.group("keyword");
      if (keyword == null) {
        boolean isQuoted = matcher.group("quoted") != null;
        TimestampTemplate.readLiteral(matcher)
            .chars()
            .forEach(literal -> elements.add(new Element("", false, (char) literal, isQuoted)));
      } else if (matcher.group("suffix") != null
          || "TM".equalsIgnoreCase(matcher.group("prefix"))) {
        throw createUnsupportedError(matcher.group());
      } else {
        elements.add(
            new Element(
                keyword.toUpperCase(Locale.ROOT), matcher.group("prefix") != null, ' ', false));
      }
    }
    return elements;
  }

  private void skipSpaces() {
    for (; position < text.length() && Character.isWhitespace(text.charAt(position)); position++) {
      extraSpaceCount++;
    }
  }

  private void skipLiteral(Element element) {
    if (element.isQuoted || !isSeparator(element.literal)) {
      if (extraSpaceCount > 0) {
        extraSpaceCount--;
      } else {
        position++;
      }
    } else {
      extraSpaceCount--;
      if (position < text.length() && isSeparator(text.charAt(position))) {
        position++;
        extraSpaceCount++;
      }
    }
  }

  private static boolean isSeparator(char character) {
    return character < Byte.MAX_VALUE && !Character.isLetterOrDigit(character);
  }

  private void readField(String keyword, boolean hasFixedWidth) {
    switch (keyword) {
      case "MM", "DD", "MI", "SS", "TZM" ->
          setField(keyword, readNumber(keyword, hasFixedWidth ? 2 : 0));
      case "YYYY" -> setField(keyword, readNumber(keyword, hasFixedWidth ? 4 : 0));
      case "YY" -> {
        int start = position;
        int year = readNumber(keyword, hasFixedWidth ? 2 : 0);
        setField("YYYY", position - start < 4 ? completeYear(year) : year);
      }
      case "HH", "HH12", "HH24" -> {
        hasTwelveHours |= !keyword.equals("HH24");
        setField("HH", readNumber(keyword, hasFixedWidth ? 2 : 0));
      }
      case "MS", "US" -> readFraction(keyword, keyword.equals("MS") ? 3 : 6, hasFixedWidth);
      case "TZH" -> {
        readOffsetSign();
        setField(keyword, readNumber(keyword, hasFixedWidth ? 2 : 0));
      }
      case "AM", "PM", "A.M.", "P.M." -> {
        hasTwelveHours = true;
        setField(
            "PM",
            readName(
                keyword, keyword.length() == 2 ? List.of("AM", "PM") : List.of("A.M.", "P.M.")));
      }
      case "MONTH", "MON" ->
          setField("MM", 1 + readName(keyword, listNames(Month.values(), keyword.equals("MON"))));
      case "DAY", "DY" -> readName(keyword, listNames(DayOfWeek.values(), keyword.equals("DY")));
      default -> throw createUnsupportedError(keyword);
    }
  }

  /** Returns the year nearest to 2020 with the last digits {@code year}. */
  private static int completeYear(int year) {
    return year < 70 || (year >= 100 && year < 520)
        ? year + 2000
        : year + (year < 100 ? 1900 : 1000);
  }

  private void readFraction(String keyword, int width, boolean hasFixedWidth) {
    int start = position;
    int value = readNumber(keyword, hasFixedWidth ? width : 0);
    setField(keyword, value * Math.powExact(10, Math.max(0, width - (position - start))));
  }

  /** A separator of the template may have consumed the minus sign. */
  private void readOffsetSign() {
    if (text.startsWith("+", position) || text.startsWith("-", position)) {
      offsetSign = text.charAt(position++) == '-' ? -1 : 1;
    } else if (extraSpaceCount > 0 && text.startsWith("-", position - 1)) {
      offsetSign = -1;
    }
  }

  /** {@code width} is 0 for any number of digits. */
  private int readNumber(String keyword, int width) {
    Matcher matcher =
        NUMBER
            .matcher(text)
            .region(
                position, width == 0 ? text.length() : Math.min(text.length(), position + width));
    if (!matcher.lookingAt() || matcher.group().length() < width) {
      throw createValueError(keyword);
    }
    position = matcher.end();
    try {
      return Integer.parseInt(matcher.group().strip());
    } catch (NumberFormatException _) {
      throw createRangeError();
    }
  }

  private static List<String> listNames(Enum<?>[] values, boolean isAbbreviated) {
    return Stream.of(values)
        .map(value -> isAbbreviated ? value.name().substring(0, 3) : value.name())
        .toList();
  }

  private int readName(String keyword, List<String> names) {
    for (String name : names) {
      if (text.regionMatches(true, position, name, 0, name.length())) {
        position += name.length();
        return names.indexOf(name);
      }
    }
    throw createValueError(keyword);
  }

  private void setField(String name, int value) {
    Integer previous = fields.put(name, value);
    if (previous != null && previous != 0 && previous != value) {
      throw new SqlException(
          SqlState.INVALID_DATETIME_FORMAT,
          "conflicting values for \"%s\" field in formatting string".formatted(name));
    }
  }

  private int getField(String name) {
    return fields.getOrDefault(name, 0);
  }

  /** As in PostgreSQL, a month or a day of 0 counts as absent. */
  private LocalDateTime getLocalTime() {
    if (getField("TZH") < 0
        || getField("TZH") > 15
        || getField("TZM") < 0
        || getField("TZM") > 59) {
      throw new SqlException(
          SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
          "time zone displacement out of range: \"%s\"".formatted(text));
    }
    int hour = getField("HH");
    if (hasTwelveHours) {
      if (hour < 1 || hour > 12) {
        throw new SqlException(
            SqlState.INVALID_DATETIME_FORMAT,
            "hour \"%d\" is invalid for the 12-hour clock".formatted(hour));
      }
      hour = hour % 12 + 12 * getField("PM");
    }
    int year = getField("YYYY");
    try {
      return LocalDateTime.of(
              year < 0 ? year + 1 : year,
              getField("MM") == 0 ? 1 : getField("MM"),
              getField("DD") == 0 ? 1 : getField("DD"),
              hour,
              getField("MI"),
              getField("SS"))
          .with(ChronoField.MICRO_OF_SECOND, 1000L * getField("MS") + getField("US"));
    } catch (DateTimeException _) {
      throw createRangeError();
    }
  }

  private long getInstant(ZoneId sessionZone) {
    LocalDateTime localTime = getLocalTime();
    ZoneId zone = sessionZone;
    if (fields.containsKey("TZH") || fields.containsKey("TZM")) {
      zone = ZoneOffset.ofHoursMinutes(offsetSign * getField("TZH"), offsetSign * getField("TZM"));
    }
    return DateTimes.convertToInstant(DateTimes.fromLocalDateTime(localTime), zone);
  }

  private SqlException createValueError(String keyword) {
    return new SqlException(
        SqlState.INVALID_DATETIME_FORMAT,
        "invalid value at offset %d for \"%s\"".formatted(position, keyword));
  }

  private SqlException createRangeError() {
    return new SqlException(
        SqlState.DATETIME_FIELD_OVERFLOW,
        "date/time field value out of range: \"%s\"".formatted(text));
  }

  private static SqlException createUnsupportedError(String element) {
    return SqlException.createUnsupported(element + " in to_date and to_timestamp");
  }
}
