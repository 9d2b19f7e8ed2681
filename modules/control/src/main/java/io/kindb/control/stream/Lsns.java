package io.kindb.control.stream;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The text form of log sequence numbers. Its halves have a fixed width, so it sorts as the numbers
 * do.
 */
public final class Lsns {
  private static final Pattern LSN = Pattern.compile("(\\p{XDigit}{1,8})/(\\p{XDigit}{1,8})");

  private Lsns() {}

  public static String formatLsn(long lsn) {
    return "%08X/%08X".formatted(lsn >>> Integer.SIZE, (int) lsn);
  }

  public static long parseLsn(String text) {
    Matcher matcher = LSN.matcher(text);
    if (!matcher.matches()) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "invalid input syntax for type pg_lsn: \"%s\"".formatted(text));
    }
    return Long.parseLong(matcher.group(1), 16) << Integer.SIZE
        | Long.parseLong(matcher.group(2), 16);
  }
}
