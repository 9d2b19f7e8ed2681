package io.kindb.sql.type;

import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The units of interval input and the fields of {@code extract} and {@code date_trunc}. */
public enum TimeField {
  MICROSECOND("microseconds", "us", "usec", "usecs"),
  MILLISECOND("milliseconds", "ms", "msec", "msecs"),
  SECOND("seconds", "s", "sec", "secs"),
  MINUTE("minutes", "m", "min", "mins"),
  HOUR("hours", "h", "hr", "hrs"),
  DAY("days", "d"),
  WEEK("weeks", "w"),
  MONTH("months", "mon", "mons"),
  QUARTER("qtr"),
  YEAR("years", "y", "yr", "yrs"),
  DECADE("decades", "dec", "decs"),
  CENTURY("centuries", "c", "cent"),
  MILLENNIUM("millennia", "millenniums", "mil", "mils"),
  DOW,
  ISODOW,
  DOY,
  ISOYEAR,
  EPOCH,
  TIMEZONE;

  private final String spellings;

  TimeField(String... aliases) {
    spellings = " " + name().toLowerCase(Locale.ROOT) + " " + String.join(" ", aliases) + " ";
  }

  /** Looks up a case-insensitive name or abbreviation. */
  public static @Nullable TimeField findByName(String name) {
    if (name.isEmpty() || name.contains(" ")) {
      return null;
    }
    String word = " " + name.toLowerCase(Locale.ROOT) + " ";
    return Arrays.stream(values())
        .filter(field -> field.spellings.contains(word))
        .findFirst()
        .orElse(null);
  }
}
