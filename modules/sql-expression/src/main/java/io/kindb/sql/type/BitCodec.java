package io.kindb.sql.type;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import java.time.ZoneId;
import java.util.HexFormat;

/** The formats of {@code bit}. A value is the string of its binary digits. */
final class BitCodec implements TypeCodec {
  @Override
  public Object parseText(String text, ZoneId zone) {
    boolean isHexadecimal = text.regionMatches(true, 0, "x", 0, 1);
    boolean hasPrefix = isHexadecimal || text.regionMatches(true, 0, "b", 0, 1);
    var bits = new StringBuilder();
    for (char digit : text.substring(hasPrefix ? 1 : 0).toCharArray()) {
      if (isHexadecimal ? !HexFormat.isHexDigit(digit) : digit != '0' && digit != '1') {
        throw new SqlException(
            SqlState.INVALID_TEXT_REPRESENTATION,
            "\"%s\" is not a valid %s digit"
                .formatted(digit, isHexadecimal ? "hexadecimal" : "binary"));
      }
      appendBits(bits, HexFormat.fromHexDigit(digit), isHexadecimal ? 4 : 1);
    }
    return bits.toString();
  }

  @Override
  public String formatText(Object value, ZoneId zone) {
    return (String) value;
  }

  @Override
  public Object readBinary(ByteReader reader) {
    int bitCount = reader.readInt();
    if (bitCount < 0) {
      throw new SqlException(
          SqlState.INVALID_BINARY_REPRESENTATION, "invalid length in external bit string");
    }
    var bits = new StringBuilder();
    while (bits.length() < bitCount) {
      appendBits(bits, reader.readByte(), Byte.SIZE);
    }
    return bits.substring(0, bitCount);
  }

  @Override
  public void writeBinary(ByteWriter writer, Object value) {
    String bits = (String) value;
    writer.writeInt(bits.length());
    String padded = bits + "0".repeat(Byte.SIZE - 1);
    for (int start = 0; start < bits.length(); start += Byte.SIZE) {
      writer.writeByte(Integer.parseInt(padded, start, start + Byte.SIZE, 2));
    }
  }

  private static void appendBits(StringBuilder bits, int value, int bitCount) {
    for (int shift = bitCount - 1; shift >= 0; shift--) {
      bits.append(value >> shift & 1);
    }
  }
}
