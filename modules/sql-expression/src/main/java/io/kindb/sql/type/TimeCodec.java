package io.kindb.sql.type;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import java.time.ZoneId;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The formats of {@code time}. As in PostgreSQL, input ignores a date and a zone offset. */
final class TimeCodec implements TypeCodec {
  private static final Pattern TIME =
      Pattern.compile(
          """
          \\s*+ (?: (?<date> \\d{4}-\\d\\d-\\d\\d) \\s++ )?
          (?<hour> \\d\\d?) : (?<minute> \\d\\d?) (?: : (?<second> \\d\\d? (?:\\.\\d{1,32})? ) )?
          \\s*+ (?<meridiem> am|pm)? \\s*+ (?: z | [+-] (?:0?\\d|1[0-5]) (?::[0-5]\\d){0,2} )? \\s*+
          """,
          Pattern.CASE_INSENSITIVE | Pattern.COMMENTS);

  /** Matches text that may be in one of PostgreSQL's other formats. */
  private static final Pattern OTHER_FORMAT = Pattern.compile("(?i)\\d|now|allballs");

  @Override
  public Object parseText(String text, ZoneId zone) {
    Matcher time = TIME.matcher(text);
    if (!time.matches()) {
      throw OTHER_FORMAT.matcher(text).find()
          ? SqlException.createUnsupported("a time in a format other than HH:MM[:SS]")
          : TypeErrors.createInvalidText(SqlType.TIME, text);
    }
    if (time.group("date") != null) {
      new DateTimeParser(SqlType.DATE, time.group("date")).parseValue(zone);
    }
    int minute = Integer.parseInt(time.group("minute"));
    long secondMicros =
        time.group("second") == null
            ? 0
            : (long) Math.rint(Double.parseDouble(time.group("second")) * 1e6);
    checkRange(minute < 60 && secondMicros <= DateTimes.MICROS_PER_MINUTE);
    int hour = convertHour(Integer.parseInt(time.group("hour")), time.group("meridiem"));
    return checkTime(
        hour * DateTimes.MICROS_PER_HOUR + minute * DateTimes.MICROS_PER_MINUTE + secondMicros);
  }

  @Override
  public String formatText(Object value, ZoneId zone) {
    var output = new StringBuilder();
    DateTimeCodec.appendTime(output, (Long) value);
    return output.toString();
  }

  @Override
  public Object readBinary(ByteReader reader) {
    return checkTime(reader.readLong());
  }

  @Override
  public void writeBinary(ByteWriter writer, Object value) {
    writer.writeLong((Long) value);
  }

  private static int convertHour(int hour, @Nullable String meridiem) {
    if (meridiem == null) {
      return hour;
    }
    checkRange(hour <= 12);
    return hour % 12 + (meridiem.equalsIgnoreCase("pm") ? 12 : 0);
  }

  private static long checkTime(long micros) {
    checkRange(micros >= 0 && micros <= DateTimes.MICROS_PER_DAY);
    return micros;
  }

  private static void checkRange(boolean isInRange) {
    if (!isInRange) {
      throw new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "time out of range");
    }
  }
}
