package io.kindb.sql.type;

import io.kindb.catalog.HeapSizes;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.runtime.ByteReader;
import io.kindb.runtime.ByteWriter;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The formats of one-dimensional arrays, and of {@code int2vector} and {@code oidvector}. */
record ArrayCodec(SqlType type, TypeCodec elementCodec, boolean isForDump, long maxInputBytes)
    implements TypeCodec {
  private static final long MAX_INPUT_BYTES = 64 << 20;

  private static final String SPECIAL_CHARACTERS = "{},\"\\" + ArrayTextParser.WHITESPACE;

  private static final Pattern VECTOR_ELEMENT = Pattern.compile("[^ ]+");

  ArrayCodec(SqlType type, TypeCodec elementCodec, boolean isForDump) {
    this(type, elementCodec, isForDump, MAX_INPUT_BYTES);
  }

  /** Collects the elements of an input, which take up to 25 times the memory of their text. */
  private static final class InputElements {
    final List<@Nullable Object> values = new ArrayList<>();
    private final DigitCounter digits;
    private final long maxHeapBytes;
    private long heapBytes;

    InputElements(boolean isForDump, long maxHeapBytes) {
      this.maxHeapBytes = maxHeapBytes;
      digits = new DigitCounter(isForDump);
    }

    void add(@Nullable Object element) {
      digits.countValue(element);
      values.add(element);
      heapBytes += HeapSizes.estimateValueBytes(element);
      if (heapBytes > maxHeapBytes) {
        throw new SqlException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "array input exceeds %d bytes of memory at element %d"
                .formatted(maxHeapBytes, values.size()));
      }
    }
  }

  @Override
  public Object parseText(String text, ZoneId zone) {
    var elements = new InputElements(isForDump, maxInputBytes);
    try {
      splitText(
          text,
          element -> elements.add(element == null ? null : elementCodec.parseText(element, zone)));
    } catch (SqlException error) {
      // As in PostgreSQL, a syntax error anywhere precedes the error of an element.
      splitText(text, _ -> {});
      throw error;
    }
    return elements.values;
  }

  private void splitText(String text, Consumer<@Nullable String> elements) {
    if (type.isVector()) {
      VECTOR_ELEMENT.matcher(text).results().map(MatchResult::group).forEach(elements);
    } else {
      new ArrayTextParser(text).parseElements(elements);
    }
  }

  @Override
  public String formatText(Object value, ZoneId zone) {
    int elementCount = ((List<?>) value).size();
    String prefix =
        type.getLowerBound() == 0 && elementCount > 0
            ? "[0:%d]={".formatted(elementCount - 1)
            : "{";
    var output = type.isVector() ? new StringJoiner(" ") : new StringJoiner(",", prefix, "}");
    var digits = new DigitCounter(isForDump);
    for (Object element : (List<?>) value) {
      digits.countValue(element);
      output.add(element == null ? "NULL" : quoteIfNeeded(elementCodec.formatText(element, zone)));
    }
    return output.toString();
  }

  @Override
  public TypeCodec withIntervalStyle(IntervalStyle style) {
    return new ArrayCodec(type, elementCodec.withIntervalStyle(style), isForDump);
  }

  @Override
  public TypeCodec withArrayInputLimit(long byteCount) {
    return byteCount < maxInputBytes
        ? new ArrayCodec(type, elementCodec, isForDump, byteCount)
        : this;
  }

  @Override
  public TypeCodec withDumpLimits() {
    return new ArrayCodec(type, elementCodec.withDumpLimits(), true);
  }

  @Override
  public Object readBinary(ByteReader reader) {
    int elementCount = readHeader(reader);
    var elements = new InputElements(isForDump, maxInputBytes);
    for (int index = 0; index < elementCount; index++) {
      int length = reader.readInt();
      elements.add(length == -1 ? null : elementCodec.parseBinary(reader.readRaw(length)));
    }
    return elements.values;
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
    var digits = new DigitCounter(isForDump);
    for (Object element : elements) {
      digits.countValue(element);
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
