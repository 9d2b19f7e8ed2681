package io.kindb.sql.type;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.runtime.Bytes;
import java.time.ZoneId;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL's text and binary formats of one type, for non-null values. Malformed input raises a
 * {@link SqlException}. Only {@code timestamptz} depends on {@code zone}.
 */
public interface TypeCodec {
  static TypeCodec of(SqlType type) {
    return type.getCodec();
  }

  /**
   * Returns the codec for the parameters of a Bind message. It leaves enum labels as strings,
   * because their meaning depends on the catalog version under which the statement runs.
   */
  static TypeCodec ofParameter(SqlType type) {
    if (type.findEnumType() == null) {
      return of(type);
    }
    return type.isArray()
        ? new ArrayCodec(type, of(SqlType.TEXT), /* isForDump= */ false)
        : of(SqlType.TEXT);
  }

  Object parseText(String text, ZoneId zone);

  String formatText(Object value, ZoneId zone);

  /** Returns a codec that prints intervals, also those in arrays and rows, in {@code style}. */
  default TypeCodec withIntervalStyle(IntervalStyle style) {
    return this;
  }

  /** Returns a codec that also converts the stored values beyond the limits of ordinary input. */
  default TypeCodec withDumpLimits() {
    return this;
  }

  /** Returns a codec that throws 54000 once the elements of an array exceed {@code byteCount}. */
  default TypeCodec withArrayInputLimit(long byteCount) {
    return this;
  }

  /**
   * Reads a value from a reader that ends with it. Callers use {@link #parseBinary}, which checks
   * the length.
   */
  Object readBinary(ByteReader reader);

  void writeBinary(ByteWriter writer, Object value);

  /** Writes the length of {@code value}, or -1 for NULL, and then its binary format. */
  default void writeField(ByteWriter writer, @Nullable Object value) {
    int lengthOffset = writer.getSize();
    writer.writeInt(-1);
    if (value != null) {
      writeBinary(writer, value);
      Bytes.setInt(
          writer.getBuffer(), lengthOffset, writer.getSize() - lengthOffset - Integer.BYTES);
    }
  }

  /** Decodes a value that occupies all of {@code bytes}. */
  default Object parseBinary(byte[] bytes) {
    var reader = new ByteReader(bytes);
    Object value;
    try {
      value = readBinary(reader);
    } catch (IndexOutOfBoundsException _) {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "insufficient data left in message");
    }
    if (reader.getRemaining() != 0) {
      throw new SqlException(
          SqlState.INVALID_BINARY_REPRESENTATION, "incorrect binary data format");
    }
    return value;
  }
}
