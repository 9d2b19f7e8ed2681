package io.kindb.sql.type;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import java.time.ZoneId;

/** The formats of the integer types and of {@code oid}. */
record IntegerCodec(SqlType type) implements TypeCodec {
  @Override
  public Object parseText(String text, ZoneId zone) {
    String trimmed = text.trim();
    if (!hasIntegerSyntax(trimmed)) {
      throw TypeErrors.createInvalidText(type, text);
    }
    long value;
    try {
      value = Long.parseLong(trimmed);
    } catch (NumberFormatException _) {
      throw createRangeError(text);
    }
    if (!Integers.isInRange(type, value)) {
      throw createRangeError(text);
    }
    return Integers.checkRange(type, value);
  }

  @Override
  public String formatText(Object value, ZoneId zone) {
    return value.toString();
  }

  @Override
  public Object readBinary(ByteReader reader) {
    return switch (type.getKind()) {
      case SMALLINT -> (long) (short) reader.readShort();
      case INTEGER -> (long) reader.readInt();
      case OID -> Integer.toUnsignedLong(reader.readInt());
      default -> reader.readLong();
    };
  }

  @Override
  public void writeBinary(ByteWriter writer, Object value) {
    long number = (Long) value;
    switch (type.getKind()) {
      case SMALLINT -> writer.writeShort((int) number);
      case INTEGER, OID -> writer.writeInt((int) number);
      default -> writer.writeLong(number);
    }
  }

  private static boolean hasIntegerSyntax(String text) {
    int start = text.startsWith("-") || text.startsWith("+") ? 1 : 0;
    for (int index = start; index < text.length(); index++) {
      if (text.charAt(index) < '0' || text.charAt(index) > '9') {
        return false;
      }
    }
    return text.length() > start;
  }

  private SqlException createRangeError(String text) {
    return new SqlException(
        SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
        "value " + TypeErrors.quoteInput(text) + " is out of range for type " + type.getSqlName());
  }
}
