package io.kindb.sql.text;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/** Decodes, measures and truncates UTF-8 text. */
public final class Utf8 {
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;

  private Utf8() {}

  public static String decode(byte[] bytes) {
    return decode(bytes, 0, bytes.length);
  }

  /** Decodes {@code length} bytes. Throws 22021 for malformed UTF-8 or a zero byte. */
  public static String decode(byte[] bytes, int offset, int length) {
    var text = new String(bytes, offset, length, StandardCharsets.UTF_8);
    if (text.indexOf(0) >= 0) {
      throw createEncodingError(0);
    }
    if (text.indexOf(REPLACEMENT_CHARACTER) >= 0) {
      ByteBuffer input = ByteBuffer.wrap(bytes, offset, length);
      try {
        return StandardCharsets.UTF_8.newDecoder().decode(input).toString();
      } catch (CharacterCodingException _) {
        throw createEncodingError(input.get());
      }
    }
    return text;
  }

  /** Returns the longest prefix of whole characters within {@code maxByteCount} bytes. */
  public static String truncateText(String text, int maxByteCount) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    if (bytes.length <= maxByteCount) {
      return text;
    }
    int end = maxByteCount;
    while ((bytes[end] & 0xC0) == 0x80) {
      end--;
    }
    return new String(bytes, 0, end, StandardCharsets.UTF_8);
  }

  private static SqlException createEncodingError(int firstByte) {
    return new SqlException(
        SqlState.CHARACTER_NOT_IN_REPERTOIRE,
        "invalid byte sequence for encoding \"UTF8\": 0x"
            + HexFormat.of().toHexDigits((byte) firstByte));
  }

  /** Returns the length of {@code text} in UTF-8. */
  public static int countBytes(String text) {
    int byteCount = text.length();
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      byteCount +=
          character < 0x80 ? 0 : character < 0x800 || Character.isSurrogate(character) ? 1 : 2;
    }
    return byteCount;
  }
}
