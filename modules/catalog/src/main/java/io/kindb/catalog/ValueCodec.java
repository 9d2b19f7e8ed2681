package io.kindb.catalog;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one non-null value of a {@link DataType}, for a key or for a row. The formats are part of
 * the versioned key and row formats that contain them.
 *
 * <p>Key encodings are prefix-free and sort like the SQL values under unsigned byte comparison.
 * Equal SQL values have equal key encodings, also across the integer widths and across {@code text}
 * and {@code varchar}. A key loses the scale of a numeric, the fields of an interval and the
 * padding of a {@code char}, so it is never decoded. A {@code jsonb} key ignores the scale of its
 * numbers too, but sorts by its text, which is not the SQL order. A {@code tsquery} key keeps the
 * weights and prefix flags that SQL equality ignores.
 *
 * <p>Value encodings are self-delimiting and lossless. They too are shared by the integer widths
 * and by {@code text} and {@code varchar}, so widening a column rewrites no row.
 */
public final class ValueCodec {
  private static final int ARRAY_END_MARKER = 0;
  private static final int ELEMENT_MARKER = 1;
  private static final int NULL_ELEMENT_MARKER = 2;
  private static final int NEGATIVE_MARKER = 1;
  private static final int ZERO_MARKER = 2;
  private static final int POSITIVE_MARKER = 3;

  private static final Pattern JSON_STRING_OR_FRACTION =
      Pattern.compile("\"(?:[^\"\\\\]++|\\\\.)*+\"|(\\.\\d++)");
  private static final Pattern TRAILING_ZEROS = Pattern.compile("(?:\\.|(?<=[1-9]))0++$");

  private ValueCodec() {}

  /** Appends the order-preserving encoding of {@code value}. */
  public static void writeKey(ByteWriter writer, DataType type, Object value) {
    switch (type) {
      case BOOLEAN -> writer.writeBoolean((Boolean) value);
      case SMALLINT, INTEGER, BIGINT, DATE, TIME, TIMESTAMP, TIMESTAMPTZ, ENUM, OID ->
          writer.writeLong((Long) value ^ Long.MIN_VALUE);
      case NUMERIC -> writeNumericKey(writer, (BigDecimal) value);
      case INTERVAL ->
          writeNumericKey(writer, new BigDecimal(((Interval) value).computeSpanMicros()));
      case REAL, DOUBLE -> writeFloatKey(writer, (Double) value);
      case TEXT, VARCHAR, JSON, TSQUERY -> writeStringKey(writer, (String) value);
      case JSONB -> writeStringKey(writer, stripFractionZeros((String) value));
      case CHAR -> writeStringKey(writer, stripPadding((String) value));
      case BYTEA, INET, TSVECTOR -> writeBytesKey(writer, (byte[]) value);
      case UUID -> writeUuid(writer, (UUID) value);

      default -> writeArrayKey(writer, type.getElementType(), (List<?>) value);
    }
  }

  /** Appends the encoding of {@code value} that {@link #readValue} decodes. */
  public static void writeValue(ByteWriter writer, DataType type, Object value) {
    switch (type) {
      case BOOLEAN -> writer.writeBoolean((Boolean) value);
      case SMALLINT, INTEGER, BIGINT, DATE, TIME, ENUM, OID -> writeZigZag(writer, (Long) value);
      case TIMESTAMP, TIMESTAMPTZ -> writer.writeLong((Long) value);
      case NUMERIC -> writeNumericValue(writer, (BigDecimal) value);
      case INTERVAL -> writeIntervalValue(writer, (Interval) value);
      case REAL, DOUBLE -> writer.writeLong(Double.doubleToLongBits((Double) value));
      case TEXT, VARCHAR, CHAR, JSONB, JSON, TSQUERY -> writer.writeString((String) value);
      case BYTEA, INET, TSVECTOR -> writer.writeBytes((byte[]) value);
      case UUID -> writeUuid(writer, (UUID) value);
      default -> writeArrayValue(writer, type.getElementType(), (List<?>) value);
    }
  }

  /** Reads one value that {@link #writeValue} wrote. */
  public static Object readValue(ByteReader reader, DataType type) {
    return switch (type) {
      case BOOLEAN -> reader.readBoolean();
      case SMALLINT, INTEGER, BIGINT, DATE, TIME, ENUM, OID -> readZigZag(reader);
      case TIMESTAMP, TIMESTAMPTZ -> reader.readLong();
      case NUMERIC -> new BigDecimal(new BigInteger(reader.readBytes()), (int) readZigZag(reader));
      case REAL, DOUBLE -> Double.longBitsToDouble(reader.readLong());
      case TEXT, VARCHAR, CHAR, JSONB, JSON, TSQUERY -> reader.readString();
      case INTERVAL ->
          new Interval((int) readZigZag(reader), (int) readZigZag(reader), readZigZag(reader));
      case BYTEA, INET, TSVECTOR -> reader.readBytes();
      case UUID -> new UUID(reader.readLong(), reader.readLong());
      default -> readArrayValue(reader, type.getElementType());
    };
  }

  /** Advances {@code reader} as {@link #readValue} does. */
  static void skipValue(ByteReader reader, DataType type) {
    switch (type) {
      case SMALLINT, INTEGER, BIGINT, DATE, TIME, ENUM, OID -> reader.readVarLong();
      case TIMESTAMP, TIMESTAMPTZ, REAL, DOUBLE -> reader.skip(Long.BYTES);
      case TEXT, VARCHAR, CHAR, JSONB, JSON, BYTEA, INET -> reader.skip(reader.readVarInt());
      default -> readValue(reader, type);
    }
  }

  /** Returns {@code text} without the trailing spaces that pad a {@code char} value. */
  public static String stripPadding(String text) {
    int end = text.length();
    while (end > 0 && text.charAt(end - 1) == ' ') {
      end--;
    }
    return text.substring(0, end);
  }

  /** A shorter array sorts before its extensions, and a NULL element after all others. */
  private static void writeArrayKey(ByteWriter writer, DataType elementType, List<?> elements) {
    for (Object element : elements) {
      writer.writeByte(element == null ? NULL_ELEMENT_MARKER : ELEMENT_MARKER);
      if (element != null) {
        writeKey(writer, elementType, element);
      }
    }
    writer.writeByte(ARRAY_END_MARKER);
  }

  private static void writeArrayValue(ByteWriter writer, DataType elementType, List<?> elements) {
    writer.writeVarInt(elements.size());
    for (Object element : elements) {
      writer.writeBoolean(element != null);
      if (element != null) {
        writeValue(writer, elementType, element);
      }
    }
  }

  private static List<@Nullable Object> readArrayValue(ByteReader reader, DataType elementType) {
    @Nullable Object[] elements = new Object[reader.readVarInt()];
    for (int index = 0; index < elements.length; index++) {
      elements[index] = reader.readBoolean() ? readValue(reader, elementType) : null;
    }
    return Arrays.asList(elements);
  }

  /** Gives each number in normalized JSON text its minimal scale, so that 1.0 and 1 are one key. */
  private static String stripFractionZeros(String json) {
    return JSON_STRING_OR_FRACTION
        .matcher(json)
        .replaceAll(
            match ->
                match.group(1) == null
                    ? "$0"
                    : TRAILING_ZEROS.matcher(match.group(1)).replaceFirst(""));
  }

  /** Writes a sign marker, the decimal exponent and the digits, inverted for a negative value. */
  private static void writeNumericKey(ByteWriter writer, BigDecimal value) {
    if (value.signum() == 0) {
      writer.writeByte(ZERO_MARKER);
      return;
    }
    int inversionMask = value.signum() < 0 ? -1 : 0;
    writer.writeByte(value.signum() < 0 ? NEGATIVE_MARKER : POSITIVE_MARKER);
    writer.writeInt((value.precision() - value.scale()) ^ Integer.MIN_VALUE ^ inversionMask);
    String digits = value.unscaledValue().abs().toString();
    int end = digits.length();
    while (digits.charAt(end - 1) == '0') {
      end--;
    }
    for (int index = 0; index < end; index += 2) {
      int highDigit = digits.charAt(index) - '0';
      int lowDigit = index + 1 < end ? digits.charAt(index + 1) - '0' : 0;
      writer.writeByte((highDigit * 10 + lowDigit + 1) ^ inversionMask);
    }
    writer.writeByte(inversionMask);
  }

  /** Adding 0.0 maps -0 to 0. NaN has one bit pattern, which sorts last as in PostgreSQL. */
  private static void writeFloatKey(ByteWriter writer, double value) {
    long bits = Double.doubleToLongBits(value + 0.0);
    writer.writeLong(bits < 0 ? ~bits : bits ^ Long.MIN_VALUE);
  }

  private static void writeStringKey(ByteWriter writer, String text) {
    writeBytesKey(writer, text.getBytes(StandardCharsets.UTF_8));
  }

  /** Terminates with 0x00, and escapes 0x00 as 0x01 0x01 and 0x01 as 0x01 0x02. */
  private static void writeBytesKey(ByteWriter writer, byte[] bytes) {
    int runStart = 0;
    for (int index = 0; index < bytes.length; index++) {
      if (bytes[index] == 0 || bytes[index] == 1) {
        writer.writeRaw(bytes, runStart, index - runStart);
        writer.writeByte(1);
        writer.writeByte(bytes[index] + 1);
        runStart = index + 1;
      }
    }
    writer.writeRaw(bytes, runStart, bytes.length - runStart);
    writer.writeByte(0);
  }

  private static void writeNumericValue(ByteWriter writer, BigDecimal value) {
    writer.writeBytes(value.unscaledValue().toByteArray());
    writeZigZag(writer, value.scale());
  }

  private static void writeIntervalValue(ByteWriter writer, Interval value) {
    writeZigZag(writer, value.months());
    writeZigZag(writer, value.days());
    writeZigZag(writer, value.micros());
  }

  private static void writeUuid(ByteWriter writer, UUID value) {
    writer.writeLong(value.getMostSignificantBits());
    writer.writeLong(value.getLeastSignificantBits());
  }

  private static void writeZigZag(ByteWriter writer, long value) {
    writer.writeVarLong((value << 1) ^ (value >> 63));
  }

  private static long readZigZag(ByteReader reader) {
    long encoded = reader.readVarLong();
    return (encoded >>> 1) ^ -(encoded & 1);
  }
}
