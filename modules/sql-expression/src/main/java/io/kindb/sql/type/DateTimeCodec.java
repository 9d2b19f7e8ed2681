package io.kindb.sql.type;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import java.time.LocalDate;
import java.time.ZoneId;

/** The formats of {@code date}, {@code timestamp} and {@code timestamptz}, in the ISO style. */
record DateTimeCodec(SqlType type) implements TypeCodec {
  @Override
  public Object parseText(String text, ZoneId zone) {
    return new DateTimeParser(type, text).parseValue(zone);
  }

  @Override
  public String formatText(Object value, ZoneId zone) {
    long number = (Long) value;
    if (!isFinite(number)) {
      return number < 0 ? "-infinity" : "infinity";
    }
    int offsetSeconds = type == SqlType.TIMESTAMPTZ ? DateTimes.getOffsetSeconds(number, zone) : 0;
    long local = number + offsetSeconds * DateTimes.MICROS_PER_SECOND;
    LocalDate date =
        DateTimes.toLocalDate(
            type == SqlType.DATE ? number : DateTimes.convertTimestampToDate(local));
    var output = new StringBuilder(32);
    appendDate(output, date);
    if (type != SqlType.DATE) {
      appendTime(output.append(' '), Math.floorMod(local, DateTimes.MICROS_PER_DAY));
    }
    if (type == SqlType.TIMESTAMPTZ) {
      appendOffset(output, offsetSeconds);
    }
    return output.append(date.getYear() > 0 ? "" : " BC").toString();
  }

  @Override
  public TypeCodec withDumpLimits() {
    return type == SqlType.DATE ? this : new DumpCodec(type);
  }

  @Override
  public Object readBinary(ByteReader reader) {
    long value = type == SqlType.DATE ? reader.readInt() : reader.readLong();
    if (!isFinite(value)) {
      return value;
    }
    return type == SqlType.DATE ? DateTimes.checkDate(value) : DateTimes.checkTimestamp(value);
  }

  @Override
  public void writeBinary(ByteWriter writer, Object value) {
    if (type == SqlType.DATE) {
      writer.writeInt(((Long) value).intValue());
    } else {
      writer.writeLong((Long) value);
    }
  }

  /**
   * Appends the magnitude of {@code micros} as hours, minutes and seconds with a minimal fraction.
   */
  static void appendTime(StringBuilder output, long micros) {
    appendPadded(output, Math.abs(micros / DateTimes.MICROS_PER_HOUR), 2);
    appendPadded(output.append(':'), Math.abs(micros / DateTimes.MICROS_PER_MINUTE % 60), 2);
    appendPadded(output.append(':'), Math.abs(micros / DateTimes.MICROS_PER_SECOND % 60), 2);
    long fraction = Math.abs(micros % DateTimes.MICROS_PER_SECOND);
    if (fraction != 0) {
      appendPadded(output.append('.'), fraction, 6);
      while (output.charAt(output.length() - 1) == '0') {
        output.setLength(output.length() - 1);
      }
    }
  }

  private boolean isFinite(long value) {
    return type == SqlType.DATE
        ? DateTimes.isFiniteDate(value)
        : DateTimes.isFiniteTimestamp(value);
  }

  private static void appendDate(StringBuilder output, LocalDate date) {
    appendPadded(output, date.getYear() > 0 ? date.getYear() : 1 - date.getYear(), 4);
    appendPadded(output.append('-'), date.getMonthValue(), 2);
    appendPadded(output.append('-'), date.getDayOfMonth(), 2);
  }

  private static void appendOffset(StringBuilder output, int offsetSeconds) {
    int magnitude = Math.abs(offsetSeconds);
    appendPadded(output.append(offsetSeconds < 0 ? '-' : '+'), magnitude / 3600, 2);
    if (magnitude % 3600 != 0) {
      appendPadded(output.append(':'), magnitude / 60 % 60, 2);
    }
    if (magnitude % 60 != 0) {
      appendPadded(output.append(':'), magnitude % 60, 2);
    }
  }

  private static void appendPadded(StringBuilder output, long number, int minDigitCount) {
    long threshold = 10;
    for (int digitCount = 1; digitCount < minDigitCount; digitCount++, threshold *= 10) {
      if (number < threshold) {
        output.append('0');
      }
    }
    output.append(number);
  }
}
