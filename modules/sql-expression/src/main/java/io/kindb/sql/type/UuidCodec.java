package io.kindb.sql.type;

import io.kindb.catalog.DataType;
import io.kindb.catalog.ValueCodec;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import java.time.ZoneId;
import java.util.HexFormat;
import java.util.UUID;

/**
 * The formats of {@code uuid}. Input allows braces, and a hyphen after any group of four digits.
 */
final class UuidCodec implements TypeCodec {
  private static final int GROUP_COUNT = 8;
  private static final int DIGITS_PER_GROUP = 4;

  @Override
  public Object parseText(String text, ZoneId zone) {
    String body =
        text.startsWith("{") && text.endsWith("}") ? text.substring(1, text.length() - 1) : text;
    long[] halves = new long[2];
    int position = 0;
    for (int group = 0; group < GROUP_COUNT; group++) {
      if (group > 0 && body.startsWith("-", position)) {
        position++;
      }
      int half = group / (GROUP_COUNT / 2);
      for (int end = position + DIGITS_PER_GROUP; position < end; position++) {
        if (position >= body.length() || !HexFormat.isHexDigit(body.charAt(position))) {
          throw TypeErrors.createInvalidText(SqlType.UUID, text);
        }
        halves[half] = halves[half] << 4 | HexFormat.fromHexDigit(body.charAt(position));
      }
    }
    if (position != body.length()) {
      throw TypeErrors.createInvalidText(SqlType.UUID, text);
    }
    return new UUID(halves[0], halves[1]);
  }

  @Override
  public String formatText(Object value, ZoneId zone) {
    return value.toString();
  }

  @Override
  public Object readBinary(ByteReader reader) {
    return ValueCodec.readValue(reader, DataType.UUID);
  }

  @Override
  public void writeBinary(ByteWriter writer, Object value) {
    ValueCodec.writeValue(writer, DataType.UUID, value);
  }
}
