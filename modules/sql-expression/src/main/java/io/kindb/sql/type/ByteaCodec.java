package io.kindb.sql.type;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.HexFormat;

/** The formats of {@code bytea}. Input takes the hex or the escape format; output is hex. */
final class ByteaCodec implements TypeCodec {
  private static final String HEX_PREFIX = "\\x";

  @Override
  public Object parseText(String text, ZoneId zone) {
    return text.startsWith(HEX_PREFIX)
        ? parseHex(text)
        : parseEscapes(text.getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public String formatText(Object value, ZoneId zone) {
    return HEX_PREFIX + HexFormat.of().formatHex((byte[]) value);
  }

  @Override
  public Object readBinary(ByteReader reader) {
    return reader.readRaw(reader.getRemaining());
  }

  @Override
  public void writeBinary(ByteWriter writer, Object value) {
    writer.writeRaw((byte[]) value);
  }

  private static byte[] parseHex(String text) {
    var output = new ByteWriter(text.length() / 2);
    int index = HEX_PREFIX.length();
    while (index < text.length()) {
      if (" \t\r\n".indexOf(text.charAt(index)) >= 0) {
        index++;
      } else {
        output.writeByte(parseHexDigit(text, index) << 4 | parseHexDigit(text, index + 1));
        index += 2;
      }
    }
    return output.toByteArray();
  }

  private static int parseHexDigit(String text, int index) {
    if (index == text.length()) {
      throw TypeErrors.createInvalidParameter("invalid hexadecimal data: odd number of digits");
    }
    if (!HexFormat.isHexDigit(text.charAt(index))) {
      throw TypeErrors.createInvalidParameter(
          "invalid hexadecimal digit: \"" + Character.toString(text.codePointAt(index)) + "\"");
    }
    return HexFormat.fromHexDigit(text.charAt(index));
  }

  private static byte[] parseEscapes(byte[] text) {
    var output = new ByteWriter(text.length);
    int index = 0;
    while (index < text.length) {
      if (text[index] != '\\') {
        output.writeByte(text[index++]);
      } else if (index + 1 < text.length && text[index + 1] == '\\') {
        output.writeByte('\\');
        index += 2;
      } else {
        output.writeByte(
            parseOctalDigit(text, index + 1, '3') << 6
                | parseOctalDigit(text, index + 2, '7') << 3
                | parseOctalDigit(text, index + 3, '7'));
        index += 4;
      }
    }
    return output.toByteArray();
  }

  private static int parseOctalDigit(byte[] text, int index, char maxDigit) {
    if (index >= text.length || text[index] < '0' || text[index] > maxDigit) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type bytea");
    }
    return text[index] - '0';
  }
}
