package io.kindb.sql.type;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** The formats of one-dimensional arrays, and of {@code int2vector} and {@code oidvector}. */
record ArrayCodec(SqlType type, TypeCodec elementCodec) implements TypeCodec {
  private static final String SPECIAL_CHARACTERS = "{},\"\\" + ArrayTextParser.WHITESPACE;

  @Override
  public Object parseText(String text, ZoneId zone) {
    List<? extends @Nullable String> elementTexts =
        type.isVector()
            ? Arrays.stream(text.split(" ")).filter(word -> !word.isEmpty()).toList()
            : new ArrayTextParser(text).parseElements();
    var elements = new ArrayList<@Nullable Object>(elementTexts.size());
    for (String elementText : elementTexts) {
      elements.add(elementText == null ? null : elementCodec.parseText(elementText, zone));
    }
    return elements;
  }

  @Override
  public String formatText(Object value, ZoneId zone) {
    var output = type.isVector() ? new StringJoiner(" ") : new StringJoiner(",", "{", "}");
    for (Object element : (List<?>) value) {
      output.add(element == null ? "NULL" : quoteIfNeeded(elementCodec.formatText(element, zone)));
    }
    return output.toString();
  }

  @Override
  public TypeCodec withIntervalStyle(IntervalStyle style) {
    return new ArrayCodec(type, elementCodec.withIntervalStyle(style));
  }

  @Override
  public Object readBinary(ByteReader reader) {
    int elementCount = readHeader(reader);
    var elements = new ArrayList<@Nullable Object>();
    for (int index = 0; index < elementCount; index++) {
      int length = reader.readInt();
      elements.add(length == -1 ? null : elementCodec.parseBinary(reader.readRaw(length)));
    }
    return elements;
  }

  @Override
  public void writeBinary(ByteWriter writer, Object value) {
    List<?> elements = (List<?>) value;
    writer.writeInt(elements.isEmpty() ? 0 : 1);
    writer.writeInt(elements.stream().anyMatch(Objects::isNull) ? 1 : 0);
    writer.writeInt(type.getElementType().getOid());
    if (!elements.isEmpty()) {
      writer.writeInt(elements.size());
      writer.writeInt(type.getLowerBound());
    }
    for (Object element : elements) {
      elementCodec.writeField(writer, element);
    }
  }

  /** Reads the dimension count, null flag, element type and bounds. Returns the element count. */
  private int readHeader(ByteReader reader) {
    int dimensionCount = reader.readInt();
    reader.skip(Integer.BYTES);
    if (reader.readInt() != type.getElementType().getOid()) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH,
          "binary data has the wrong element type for " + type.getSqlName());
    }
    if (dimensionCount > 1) {
      throw SqlException.createUnsupported("a multidimensional array");
    }
    int elementCount = dimensionCount == 1 ? reader.readInt() : dimensionCount;
    if (elementCount < 0) {
      throw TypeErrors.createInvalidBinary(type);
    }
    if (dimensionCount == 1 && reader.readInt() != type.getLowerBound() && elementCount > 0) {
      throw SqlException.createUnsupported("an array with explicit bounds");
    }
    return elementCount;
  }

  private static String quoteIfNeeded(String text) {
    boolean needsQuotes =
        text.isEmpty()
            || text.equalsIgnoreCase("null")
            || text.chars().anyMatch(character -> SPECIAL_CHARACTERS.indexOf(character) >= 0);
    return needsQuotes ? '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"' : text;
  }
}
