package io.kindb.sql.type;

import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import java.time.ZoneId;
import java.util.Locale;

/** The formats of {@code boolean}. Input accepts every unambiguous prefix of the keywords. */
final class BooleanCodec implements TypeCodec {
  @Override
  public Object parseText(String text, ZoneId zone) {
    return switch (text.trim().toLowerCase(Locale.ROOT)) {
      case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> true;
      case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> false;
      default -> throw TypeErrors.createInvalidText(SqlType.BOOLEAN, text);
    };
  }

  @Override
  public String formatText(Object value, ZoneId zone) {
    return (Boolean) value ? "t" : "f";
  }

  @Override
  public Object readBinary(ByteReader reader) {
    return reader.readBoolean();
  }

  @Override
  public void writeBinary(ByteWriter writer, Object value) {
    writer.writeBoolean((Boolean) value);
  }
}
