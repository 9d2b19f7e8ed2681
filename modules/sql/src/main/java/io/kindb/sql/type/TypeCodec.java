package io.kindb.sql.type;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import java.time.ZoneId;

/**
 * PostgreSQL's text and binary formats of one type, for non-null values. Malformed input raises a
 * {@link SqlException}. Only {@code timestamptz} depends on {@code zone}.
 */
public interface TypeCodec {
  static TypeCodec of(SqlType type) {
    return TypeCodecs.getCodec(type);
  }

  Object parseText(String text, ZoneId zone);

  String formatText(Object value, ZoneId zone);

  /**
   * Reads a value from a reader that ends with it. Callers use {@link #parseBinary}, which checks
   * the length.
   */
  Object readBinary(ByteReader reader);

  void writeBinary(ByteWriter writer, Object value);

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
