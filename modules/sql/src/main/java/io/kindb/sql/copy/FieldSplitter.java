package io.kindb.sql.copy;

import io.kindb.runtime.ByteWriter;
import io.kindb.sql.text.Utf8;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits one line of COPY data into fields, and removes their quotes and escapes. */
final class FieldSplitter {
  private final CopyFormat format;
  private final byte[] nullBytes;
  private final ByteWriter field = new ByteWriter();
  private byte[] line = new byte[0];
  private int position;
  private int end;

  FieldSplitter(CopyFormat format) {
    this.format = format;
    nullBytes = format.nullText().getBytes(StandardCharsets.UTF_8);
  }

  /**
   * Replaces the content of {@code fields} with the first {@code maxFieldCount} of {@code
   * bytes[start, lineEnd)}, and returns the number of all.
   */
  int splitLine(
      byte[] bytes, int start, int lineEnd, int maxFieldCount, List<@Nullable String> fields) {
    line = bytes;
    position = start;
    end = lineEnd;
    fields.clear();
    int fieldCount = 0;
    do {
      String text = readField();
      if (fieldCount++ < maxFieldCount) {
        fields.add(text);
      }
    } while (position++ < end);
    return fieldCount;
  }

  private @Nullable String readField() {
    int start = position;
    byte special = format.csv() ? format.quote() : (byte) '\\';
    while (isInsideField() && line[position] != special) {
      position++;
    }
    if (!isInsideField()) {
      return isNullText(start) ? null : decodeUtf8(line, start, position);
    }
    field.truncate(0);
    field.writeRaw(line, start, position - start);
    while (isInsideField()) {
      byte current = line[position++];
      if (current != special) {
        field.writeByte(current);
      } else if (format.csv()) {
        readQuotedPart();
      } else if (position < end) {
        field.writeByte(readEscape());
      }
    }
    return isNullText(start) ? null : decodeUtf8(field.getBuffer(), 0, field.getSize());
  }

  private boolean isInsideField() {
    return position < end && line[position] != format.delimiter();
  }

  private boolean isNullText(int start) {
    return Arrays.equals(line, start, position, nullBytes, 0, nullBytes.length);
  }

  private void readQuotedPart() {
    while (position < end) {
      byte current = line[position++];
      if (current == format.escape() && position < end && isEscapable(line[position])) {
        field.writeByte(line[position++]);
      } else if (current == format.quote()) {
        return;
      } else {
        field.writeByte(current);
      }
    }
    throw LineScanner.createFormatError("unterminated CSV quoted field");
  }

  private boolean isEscapable(byte character) {
    return character == format.quote() || character == format.escape();
  }

  private int readEscape() {
    if (isDigitNext(8)) {
      return readNumber(8, 3);
    }
    byte current = line[position++];
    return switch (current) {
      case 'x' -> isDigitNext(16) ? readNumber(16, 2) : current;
      case 'b' -> '\b';
      case 'f' -> '\f';
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      case 'v' -> 0x0B;
      default -> current;
    };
  }

  private boolean isDigitNext(int radix) {
    return position < end && Character.digit(line[position], radix) >= 0;
  }

  private int readNumber(int radix, int maxDigitCount) {
    int value = 0;
    for (int count = 0; count < maxDigitCount && isDigitNext(radix); count++) {
      value = value * radix + Character.digit(line[position++], radix);
    }
    return value;
  }

  private static String decodeUtf8(byte[] bytes, int start, int end) {
    return Utf8.decode(bytes, start, end - start);
  }
}
