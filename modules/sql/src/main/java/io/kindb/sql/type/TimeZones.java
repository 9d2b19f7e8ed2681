package io.kindb.sql.type;

import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Resolves time zone names, which are case-insensitive. */
public final class TimeZones {
  private static final Pattern POSIX_OFFSET =
      Pattern.compile("(?:[a-zA-Z]{3,})?([+-]?)(\\d{1,2})(?::(\\d\\d))?");
  private static final Map<String, String> ZONE_IDS = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  static {
    ZoneId.getAvailableZoneIds().forEach(id -> ZONE_IDS.put(id, id));
    addAbbreviations("Z", "z", "utc", "gmt");
    addAbbreviations("+01:00", "cet", "bst");
    addAbbreviations("+02:00", "cest", "eet");
    addAbbreviations("+03:00", "eest", "msk");
    addAbbreviations("+09:00", "jst", "kst");
    addAbbreviations("-04:00", "edt");
    addAbbreviations("-05:00", "est", "cdt");
    addAbbreviations("-06:00", "cst", "mdt");
    addAbbreviations("-07:00", "mst", "pdt");
    addAbbreviations("-08:00", "pst");
  }

  private TimeZones() {}

  /**
   * Resolves an IANA name, a common abbreviation or a POSIX offset. In the last, such as {@code
   * UTC+3} or {@code +03:00}, a positive sign means west of Greenwich.
   */
  public static @Nullable ZoneId findZone(String name) {
    String id = ZONE_IDS.get(name);
    if (id != null) {
      return ZoneId.of(id);
    }
    Matcher offset = POSIX_OFFSET.matcher(name);
    if (!offset.matches()) {
      return null;
    }
    int minutes =
        Integer.parseInt(offset.group(2)) * 60
            + (offset.group(3) == null ? 0 : Integer.parseInt(offset.group(3)));
    try {
      return ZoneOffset.ofTotalSeconds(minutes * (offset.group(1).equals("-") ? 60 : -60));
    } catch (DateTimeException _) {
      return null;
    }
  }

  /** Resolves like {@link #findZone}, or throws 22023. */
  public static ZoneId getZone(String name) {
    ZoneId zone = findZone(name);
    if (zone == null) {
      throw TypeErrors.createInvalidParameter("time zone \"" + name + "\" not recognized");
    }
    return zone;
  }

  private static void addAbbreviations(String offsetId, String... abbreviations) {
    for (String abbreviation : abbreviations) {
      ZONE_IDS.put(abbreviation, offsetId);
    }
  }
}
