package io.kindb.sql.type;

import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * The fields of {@code yyyy-mm-dd hh:mm:ss[.ffffff][+hh[:mm]]}, the form that drivers and dumps
 * send. Reading it needs no tokens. {@link DateTimeParser} validates the date, and reads all other
 * input.
 */
record IsoDateTime(int year, int month, int day, long timeMicros, @Nullable ZoneOffset offset) {
  static final int MAX_OFFSET_HOURS = 15;

  private static final int SECONDS_END = "yyyy-mm-dd hh:mm:ss".length();

  /** Returns null for another form, and for a time or an offset that is not in its usual range. */
  static @Nullable IsoDateTime tryParse(String text) {
    if (text.length() < SECONDS_END) {
      return null;
    }
    int century = readPair(text, 0, 99);
    int year = readPair(text, 2, 99);
    int month = readField(text, 4, '-', 99);
    int day = readField(text, 7, '-', 99);
    int hour = readField(text, 10, text.charAt(10) == 'T' ? 'T' : ' ', 23);
    int minute = readField(text, 13, ':', 59);
    int second = readField(text, 16, ':', 59);
    if ((century | year | month | day | hour | minute | second) < 0) {
      return null;
    }
    long micros = ((hour * 60L + minute) * 60 + second) * DateTimes.MICROS_PER_SECOND;
    int position = SECONDS_END;
    if (position < text.length() && text.charAt(position) == '.') {
      long scale = DateTimes.MICROS_PER_SECOND / 10;
      for (position++; scale > 0 && readDigit(text, position) >= 0; scale /= 10) {
        micros += scale * readDigit(text, position++);
      }
    }
    ZoneOffset offset = position < text.length() ? readOffset(text, position) : null;
    return offset == null && position < text.length()
        ? null
        : new IsoDateTime(century * 100 + year, month, day, micros, offset);
  }

  /** Returns null unless the text from {@code start} on is an offset. */
  private static @Nullable ZoneOffset readOffset(String text, int start) {
    boolean isNegative = text.charAt(start) == '-';
    int length = text.length() - start;
    int hours = readField(text, start, isNegative ? '-' : '+', MAX_OFFSET_HOURS);
    int minutes =
        length == "+hh:mm".length()
            ? readField(text, start + 3, ':', 59)
            : length == "+hh".length() ? 0 : -1;
    int seconds = (hours * 60 + minutes) * 60;
    return (hours | minutes) < 0
        ? null
        : ZoneOffset.ofTotalSeconds(isNegative ? -seconds : seconds);
  }

  /** Returns the two digits that follow {@code separator} at {@code position}, or -1. */
  private static int readField(String text, int position, char separator, int maxValue) {
    return text.charAt(position) == separator ? readPair(text, position + 1, maxValue) : -1;
  }

  private static int readPair(String text, int position, int maxValue) {
    int tens = readDigit(text, position);
    int ones = readDigit(text, position + 1);
    return (tens | ones) < 0 || tens * 10 + ones > maxValue ? -1 : tens * 10 + ones;
  }

  private static int readDigit(String text, int position) {
    int digit = position < text.length() ? text.charAt(position) - '0' : -1;
    return digit >= 0 && digit <= 9 ? digit : -1;
  }
}
