package io.kindb.sql.type;

import java.time.DayOfWeek;
import java.time.Month;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The words of date and timestamp input, in lower case. */
final class DateTimeKeywords {
  /** Valid in PostgreSQL: times relative to the present, unit labels and daylight saving time. */
  private static final Set<String> UNSUPPORTED_WORDS =
      Set.of(
          "now",
          "today",
          "tomorrow",
          "yesterday",
          "allballs",
          "dst",
          "y",
          "m",
          "d",
          "h",
          "mm",
          "s",
          "j",
          "jd",
          "julian");

  private static final Set<String> MODIFIERS = Set.of("am", "pm", "ad", "bc", "at", "on", "t");

  private static final Set<String> WEEKDAYS =
      Stream.concat(
              Stream.of(DayOfWeek.values()).flatMap(DateTimeKeywords::streamSpellings),
              Stream.of("tues", "weds", "thur", "thurs"))
          .collect(Collectors.toSet());

  private static final Map<String, Integer> MONTHS = new HashMap<>(Map.of("sept", 9));

  static {
    for (Month month : Month.values()) {
      streamSpellings(month).forEach(word -> MONTHS.put(word, month.getValue()));
    }
  }

  private DateTimeKeywords() {}

  static boolean isKeyword(String word) {
    return MODIFIERS.contains(word)
        || findMonth(word) != 0
        || isWeekday(word)
        || isUnsupported(word);
  }

  /** Returns the month's number, or 0. */
  static int findMonth(String word) {
    return MONTHS.getOrDefault(word, 0);
  }

  static boolean isWeekday(String word) {
    return WEEKDAYS.contains(word);
  }

  static boolean isUnsupported(String word) {
    return UNSUPPORTED_WORDS.contains(word);
  }

  private static Stream<String> streamSpellings(Enum<?> constant) {
    String name = constant.name().toLowerCase(Locale.ROOT);
    return Stream.of(name, name.substring(0, 3));
  }
}
