package io.kindb.sql.type;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import java.time.ZoneId;
import java.util.List;
import java.util.StringJoiner;

/** The output formats of a row value. A row type has no name, and so no input. */
record CompositeCodec(List<SqlType> fieldTypes, IntervalStyle intervalStyle) implements TypeCodec {
  private static final int MAX_TEXT_LENGTH = 32 << 20;
  private static final String SPECIAL_CHARACTERS = "(),\"\\" + ArrayTextParser.WHITESPACE;

  @Override
  public Object parseText(String text, ZoneId zone) {
    throw createInputError();
  }

  @Override
  public Object readBinary(ByteReader reader) {
    throw createInputError();
  }

  @Override
  public String formatText(Object value, ZoneId zone) {
    var output = new StringJoiner(",", "(", ")");
    var style = new OutputStyle(zone, intervalStyle);
    for (int index = 0; index < fieldTypes.size(); index++) {
      Object field = ((Object[]) value)[index];
      output.add(
          field == null ? "" : quoteIfNeeded(style.formatValue(fieldTypes.get(index), field)));
      if (output.length() > MAX_TEXT_LENGTH) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "the text of a row exceeds " + MAX_TEXT_LENGTH + " characters");
      }
    }
    return output.toString();
  }

  @Override
  public TypeCodec withIntervalStyle(IntervalStyle style) {
    return new CompositeCodec(fieldTypes, style);
  }

  @Override
  public void writeBinary(ByteWriter writer, Object value) {
    writer.writeInt(fieldTypes.size());
    for (int index = 0; index < fieldTypes.size(); index++) {
      writer.writeInt(fieldTypes.get(index).getOid());
      TypeCodec.of(fieldTypes.get(index)).writeField(writer, ((Object[]) value)[index]);
    }
  }

  private static String quoteIfNeeded(String text) {
    return text.isEmpty()
            || text.chars().anyMatch(character -> SPECIAL_CHARACTERS.indexOf(character) >= 0)
        ? '"' + text.replace("\\", "\\\\").replace("\"", "\"\"") + '"'
        : text;
  }

  private static SqlException createInputError() {
    return SqlException.createUnsupported("input of the type record");
  }
}
