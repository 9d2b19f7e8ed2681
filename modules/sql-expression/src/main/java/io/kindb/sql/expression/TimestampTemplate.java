package io.kindb.sql.expression;

import static io.kindb.sql.type.SqlType.TEXT;
import static io.kindb.sql.type.SqlType.TIMESTAMP;
import static io.kindb.sql.type.SqlType.TIMESTAMPTZ;

import io.kindb.catalog.SqlException;
import io.kindb.sql.type.DateTimes;
import io.kindb.sql.type.SqlType;
import java.time.LocalDateTime;
import java.time.temporal.ChronoField;
import java.time.temporal.IsoFields;
import java.time.temporal.JulianFields;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * {@code to_char} of a timestamp.
 *
 * @param zoneName null if PostgreSQL would take an abbreviation from its zone files
 */
record TimestampTemplate(LocalDateTime time, int offsetSeconds, @Nullable String zoneName) {
  /** A keyword precedes those that are its prefixes. */
  private static final String KEYWORDS =
      """
      A\\.D\\.|A\\.M\\.|AD|AM|B\\.C\\.|BC|CC|DAY|DDD|DD|DY|D|FF[1-6]|FX|HH24|HH12|HH|IDDD|ID|IW|IYYY|IYY|IY|I|J|MI|MM|MONTH|MON|MS|\
      OF|P\\.M\\.|PM|Q|RM|SSSSS|SSSS|SS|TZH|TZM|TZ|US|WW|W|Y,YYY|YYYY|YYY|YY|Y""";

  static final Pattern ELEMENT =
      Pattern.compile(
          "(?<prefix>FM|fm|TM|tm)?+(?:(?<keyword>Day|Dy|Month|Mon|%s|%s)(?<suffix>TH|th|SP)?|\"(?<quoted>(?:\\\\.|[^\"])*+)\"?|(?:\\\\(?=\"))?(?<literal>.)|$)"
              .formatted(KEYWORDS, KEYWORDS.toLowerCase(Locale.ROOT)),
          Pattern.DOTALL);
  private static final List<String> ROMAN_MONTHS =
      List.of("I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII");
  private static final int MAX_CHARACTERS_PER_TEMPLATE_CHARACTER = 10;

  static void register(FunctionRegistry registry) {
    for (SqlType type : List.of(TIMESTAMP, TIMESTAMPTZ)) {
      registry.addStable(
          Signature.of("to_char", TEXT, type, TEXT), TimestampTemplate::formatTimestamp);
    }
  }

  private static @Nullable String formatTimestamp(Arguments arguments) {
    long value = arguments.getLong(0);
    String template = arguments.getText(1);
    if (template.isEmpty() || !DateTimes.isFiniteTimestamp(value)) {
      return null;
    }
    ValueLimits.reserveText(
        (long) MAX_CHARACTERS_PER_TEMPLATE_CHARACTER * template.length(), arguments.getContext());
    TimestampTemplate fields =
        arguments.getType(0) == TIMESTAMP
            ? new TimestampTemplate(DateTimes.toLocalDateTime(value), 0, "")
            : new TimestampTemplate(
                DateTimes.toLocalDateTime(DateTimes.convertToLocal(value, arguments.getTimeZone())),
                DateTimes.getOffsetSeconds(value, arguments.getTimeZone()),
                List.of("UTC", "Etc/UTC")
                        .contains(String.valueOf(arguments.getContext().findSetting("TimeZone")))
                    ? "UTC"
                    : null);
    return ELEMENT
        .matcher(template)
        .replaceAll(element -> Matcher.quoteReplacement(fields.formatElement(element)));
  }

  /** Returns the text of an {@link #ELEMENT} that has no keyword. */
  static String readLiteral(MatchResult element) {
    String quoted = element.group("quoted");
    return quoted != null
        ? quoted.replaceAll("(?s)\\\\(.)", "$1")
        : Objects.requireNonNullElse(element.group("literal"), "");
  }

  private String formatElement(MatchResult element) {
    String keyword = element.group("keyword");
    if (keyword == null) {
      return readLiteral(element);
    }
    if ("TM".equalsIgnoreCase(element.group("prefix"))) {
      throw SqlException.createUnsupported("the prefix TM in to_char");
    }
    boolean isPadded = element.group("prefix") == null;
    String upperKeyword = keyword.toUpperCase(Locale.ROOT);
    String word = formatWord(upperKeyword, isPadded);
    if (word == null) {
      String digits = formatNumber(upperKeyword, isPadded);
      return digits + formatOrdinalSuffix(digits, element.group("suffix"));
    }
    int upperCount =
        keyword.equals(upperKeyword)
            ? word.length()
            : Character.isUpperCase(keyword.charAt(0)) ? 1 : 0;
    return word.substring(0, upperCount) + word.substring(upperCount).toLowerCase(Locale.ROOT);
  }

  /** Returns the text in upper case, or null if {@code keyword} is a number. */
  private @Nullable String formatWord(String keyword, boolean isPadded) {
    String sign = offsetSeconds < 0 ? "-" : "+";
    int offsetHours = Math.abs(offsetSeconds) / 3600;
    String offsetMinutes = padNumber(Math.abs(offsetSeconds) % 3600 / 60, 2);
    return switch (keyword) {
      case "AM", "PM" -> time.getHour() < 12 ? "AM" : "PM";
      case "A.M.", "P.M." -> time.getHour() < 12 ? "A.M." : "P.M.";
      case "AD", "BC" -> time.getYear() > 0 ? "AD" : "BC";
      case "A.D.", "B.C." -> time.getYear() > 0 ? "A.D." : "B.C.";
      case "MONTH" -> padWord(time.getMonth().name(), isPadded ? 9 : 0);
      case "MON" -> time.getMonth().name().substring(0, 3);
      case "DAY" -> padWord(time.getDayOfWeek().name(), isPadded ? 9 : 0);
      case "DY" -> time.getDayOfWeek().name().substring(0, 3);
      case "RM" -> padWord(ROMAN_MONTHS.get(time.getMonthValue() - 1), isPadded ? 4 : 0);
      case "TZ" -> {
        if (zoneName == null) {
          throw SqlException.createUnsupported("TZ in to_char outside the time zone UTC");
        }
        yield zoneName;
      }
      case "TZH" -> sign + padNumber(offsetHours, 2);
      case "TZM" -> offsetMinutes;
      case "OF" ->
          sign
              + padNumber(offsetHours, isPadded ? 2 : 0)
              + (offsetSeconds % 3600 == 0 ? "" : ":" + offsetMinutes);
      case "FX" -> "";
      default -> null;
    };
  }

  private String formatNumber(String keyword, boolean isPadded) {
    int year = computeYearOfEra(time.getYear());
    String fraction = padNumber(time.get(ChronoField.MICRO_OF_SECOND), 6);
    return switch (keyword) {
      case "MS" -> fraction.substring(0, 3);
      case "US" -> fraction;
      case "FF1", "FF2", "FF3", "FF4", "FF5", "FF6" ->
          fraction.substring(0, keyword.charAt(2) - '0');
      case "Y,YYY" -> year / 1000 + "," + padNumber(year % 1000, 3);
      case "CC" -> (time.getYear() > 0 ? "" : "-") + padNumber((year + 99) / 100, isPadded ? 2 : 0);
      case "SSSS", "SSSSS", "ID" -> Long.toString(computeField(keyword));
      case "HH12", "HH24" -> padNumber(computeField(keyword), isPadded ? 2 : 0);
      case "IDDD" -> padNumber(computeField(keyword), isPadded ? 3 : 0);
      default -> padNumber(computeField(keyword), isPadded ? keyword.length() : 0);
    };
  }

  private long computeField(String keyword) {
    int year =
        computeYearOfEra(
            keyword.startsWith("I") ? time.get(IsoFields.WEEK_BASED_YEAR) : time.getYear());
    return switch (keyword) {
      case "HH", "HH12" -> (time.getHour() + 11) % 12 + 1;
      case "HH24" -> time.getHour();
      case "MI" -> time.getMinute();
      case "SS" -> time.getSecond();
      case "SSSS", "SSSSS" -> time.toLocalTime().toSecondOfDay();
      case "MM" -> time.getMonthValue();
      case "DDD" -> time.getDayOfYear();
      case "DD" -> time.getDayOfMonth();
      case "D" -> time.getDayOfWeek().getValue() % 7 + 1;
      case "ID" -> time.getDayOfWeek().getValue();
      case "IDDD" -> 7 * (computeField("IW") - 1) + computeField("ID");
      case "IW" -> time.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case "WW" -> (time.getDayOfYear() + 6) / 7;
      case "W" -> (time.getDayOfMonth() + 6) / 7;
      case "Q" -> time.get(IsoFields.QUARTER_OF_YEAR);
      case "J" -> time.getLong(JulianFields.JULIAN_DAY);
      case "YYYY", "IYYY" -> year;
      default -> year % Math.powExact(10, keyword.length());
    };
  }

  private static int computeYearOfEra(int year) {
    return year > 0 ? year : 1 - year;
  }

  private static String formatOrdinalSuffix(String digits, @Nullable String suffix) {
    if (suffix == null || suffix.equals("SP")) {
      return "";
    }
    String text =
        switch (digits.startsWith("1", digits.length() - 2)
            ? '0'
            : digits.charAt(digits.length() - 1)) {
          case '1' -> "st";
          case '2' -> "nd";
          case '3' -> "rd";
          default -> "th";
        };
    return suffix.equals("TH") ? text.toUpperCase(Locale.ROOT) : text;
  }

  private static String padWord(String word, int width) {
    return word + " ".repeat(Math.max(0, width - word.length()));
  }

  private static String padNumber(long number, int width) {
    String digits = Long.toString(number);
    return "0".repeat(Math.max(0, width - digits.length())) + digits;
  }
}
