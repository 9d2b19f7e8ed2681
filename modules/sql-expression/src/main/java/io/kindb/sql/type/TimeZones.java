package io.kindb.sql.type;

import io.kindb.catalog.Interval;
import io.kindb.catalog.SqlException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Resolves time zones, whose names are case-insensitive. As in PostgreSQL, the {@code TimeZone}
 * setting takes an IANA name or a POSIX offset. Literals and functions first try an abbreviation,
 * so there {@code CET} is one hour east of Greenwich all year.
 */
public final class TimeZones {
  /** A name and an offset, whose positive sign means west of Greenwich; then any summer time. */
  private static final Pattern POSIX_ZONE =
      Pattern.compile(
          "(?:<[^>]*+>|[^\\d,+<-]*+)([+-]?)0*(\\d{1,3}+)(?::0*(\\d\\d?+)(?::0*(\\d\\d?+))?)?([a-zA-Z<].*)?");

  private static final int MAX_POSIX_HOURS = 167;
  private static final ZoneOffset MOSCOW_OFFSET = ZoneOffset.ofHours(3);

  /** The IANA names, each with its id in the JDK. */
  private static final TreeMap<String, String> ZONE_IDS =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  static {
    ZoneId.getAvailableZoneIds().stream()
        .filter(id -> !id.startsWith("SystemV/"))
        .forEach(id -> ZONE_IDS.put(id, id));
    ZONE_IDS.putAll(
        Map.of("EST", "-05:00", "MST", "-07:00", "HST", "-10:00", "ROC", "Asia/Taipei"));
  }

  private TimeZones() {}

  /** Resolves an IANA name or a POSIX offset, such as {@code UTC+3}, or throws 22023. */
  public static ZoneId getNamedZone(String name) {
    ZoneId zone = findNamedZone(name);
    if (zone == null) {
      throw TypeErrors.createInvalidParameter("time zone \"" + name + "\" not recognized");
    }
    return zone;
  }

  /** Resolves an abbreviation, or else as {@link #getNamedZone} does. */
  public static ZoneId getZone(String name) {
    ZoneId zone = findAbbreviation(name);
    return zone != null ? zone : getNamedZone(name);
  }

  /** Converts a local {@code timestamp} in the zone or abbreviation {@code name}. */
  public static long convertToInstant(long local, String name) {
    ZoneId zone = getZone(name);
    long instant = DateTimes.convertToInstant(local, zone);
    return isMoscowAbbreviation(name)
        ? DateTimes.convertToInstant(local, getMoscowOffset(zone, instant))
        : instant;
  }

  /** Converts a {@code timestamptz} to the local time of the zone or abbreviation {@code name}. */
  public static long convertToLocal(long instant, String name) {
    ZoneId zone = getZone(name);
    return DateTimes.convertToLocal(
        instant, isMoscowAbbreviation(name) ? getMoscowOffset(zone, instant) : zone);
  }

  /**
   * Returns the value that SHOW prints for the {@code TimeZone} setting {@code text}. A number or
   * an interval counts east of Greenwich.
   */
  public static String normalizeSetting(String text) {
    String name = text;
    if (text.matches("(?i)interval\\s*'[^']*'")) {
      Interval offset = new IntervalParser(text.split("'", -1)[1]).parseInterval();
      if (offset.months() != 0 || offset.days() != 0) {
        throw TypeErrors.createInvalidParameter("a time zone interval cannot have months or days");
      }
      name = formatPosixOffset(offset.micros() / DateTimes.MICROS_PER_SECOND);
    } else if (Numerics.DECIMAL_SYNTAX.matcher(text).matches()) {
      name = formatPosixOffset((int) (Double.parseDouble(text) * 3600));
    }
    getNamedZone(name);
    return ZONE_IDS.containsKey(name) ? ZONE_IDS.ceilingKey(name) : name.toUpperCase(Locale.ROOT);
  }

  static @Nullable ZoneId findAbbreviation(String name) {
    List<String> values =
        PostgresList.TIME_ZONE_ABBREVIATIONS.getValues(name.toUpperCase(Locale.ROOT));
    if (values.isEmpty()) {
      return null;
    }
    String value = values.getFirst();
    return value.contains("/")
        ? ZoneId.of(value)
        : ZoneOffset.ofTotalSeconds(Integer.parseInt(value));
  }

  static @Nullable ZoneId findNamedZone(String name) {
    String id = ZONE_IDS.get(name);
    if (id != null) {
      return ZoneId.of(id);
    }
    Matcher posix = POSIX_ZONE.matcher(name);
    if (!posix.matches()) {
      return null;
    }
    int hours = parseGroup(posix, 2);
    int minutes = parseGroup(posix, 3);
    int seconds = parseGroup(posix, 4);
    if (hours > MAX_POSIX_HOURS || minutes > 59 || seconds > 60) {
      return null;
    }
    int totalSeconds = (hours * 60 + minutes) * 60 + seconds;
    if (posix.group(5) != null || totalSeconds > ZoneOffset.MAX.getTotalSeconds()) {
      throw SqlException.createUnsupported(
              "a POSIX time zone with summer time or an offset above 18 hours")
          .withField(SqlException.Field.HINT, "Use a name such as Europe/Paris.");
    }
    return ZoneOffset.ofTotalSeconds(posix.group(1).equals("-") ? totalSeconds : -totalSeconds);
  }

  private static boolean isMoscowAbbreviation(String name) {
    return name.equalsIgnoreCase("MSK");
  }

  /**
   * MSK means three hours, and from 2011 to 2014 four. Unlike the other abbreviations that follow a
   * zone, it never includes that zone's summer time.
   */
  private static ZoneOffset getMoscowOffset(ZoneId zone, long instant) {
    long unixSeconds =
        Math.floorDiv(instant, DateTimes.MICROS_PER_SECOND) + DateTimes.EPOCH_UNIX_SECONDS;
    ZoneOffset offset = zone.getRules().getStandardOffset(Instant.ofEpochSecond(unixSeconds));
    return offset.equals(ZoneOffset.ofHours(4)) ? offset : MOSCOW_OFFSET;
  }

  private static String formatPosixOffset(long eastSeconds) {
    long seconds = Math.abs(eastSeconds);
    String offset =
        String.format(
                Locale.ROOT, "%02d:%02d:%02d", seconds / 3600, seconds / 60 % 60, seconds % 60)
            .replaceFirst("(:00)+$", "");
    return eastSeconds < 0 ? "<-" + offset + ">+" + offset : "<+" + offset + ">-" + offset;
  }

  private static int parseGroup(Matcher matcher, int group) {
    return matcher.group(group) == null ? 0 : Integer.parseInt(matcher.group(group));
  }
}
