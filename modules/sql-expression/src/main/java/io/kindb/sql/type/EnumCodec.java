package io.kindb.sql.type;

import static io.kindb.runtime.Invariants.checkLocalInvariant;
import static java.util.Objects.requireNonNull;

import io.kindb.catalog.EnumType;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import io.kindb.sql.text.Utf8;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.Map;

/** Converts between the labels of an enum and their positions. Both formats are the label. */
final class EnumCodec implements TypeCodec {
  private final String typeName;
  private final Map<String, Long> positionsByText = new HashMap<>();
  private final Map<Long, String> textsByPosition = new HashMap<>();

  EnumCodec(SqlType type) {
    typeName = type.getSqlName();
    for (EnumType.Label label : requireNonNull(type.findEnumType()).labels()) {
      textsByPosition.put(label.position(), label.text());
      if (!label.pending()) {
        positionsByText.put(label.text(), label.position());
      }
    }
  }

  @Override
  public Object parseText(String text, ZoneId zone) {
    Long position = positionsByText.get(text);
    if (position == null) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "invalid input value for enum %s: \"%s\"".formatted(typeName, text));
    }
    return position;
  }

  @Override
  public String formatText(Object value, ZoneId zone) {
    String text = textsByPosition.get((Long) value);
    checkLocalInvariant(text != null, "enum %s has no label at position=%s", typeName, value);
    return requireNonNull(text);
  }

  @Override
  public Object readBinary(ByteReader reader) {
    return parseText(Utf8.decode(reader.readRaw(reader.getRemaining())), ZoneOffset.UTC);
  }

  @Override
  public void writeBinary(ByteWriter writer, Object value) {
    writer.writeRaw(formatText(value, ZoneOffset.UTC).getBytes(StandardCharsets.UTF_8));
  }
}
