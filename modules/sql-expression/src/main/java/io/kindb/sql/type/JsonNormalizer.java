package io.kindb.sql.type;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Converts JSON text to the form of {@code jsonb} without a tree of its values. The output is a
 * list of chunks that is joined once, so no buffer grows to the size of the document.
 */
final class JsonNormalizer {
  private static final int CHUNK_LENGTH = 8 << 10;

  private final DigitCounter digits;
  private final List<String> chunks = new ArrayList<>();
  private final StringBuilder buffer = new StringBuilder();

  private JsonNormalizer(DigitCounter digits) {
    this.digits = digits;
  }

  static String normalizeText(String text, DigitCounter digits) {
    return JsonText.readDocument(text, new JsonNormalizer(digits)::convertDocument);
  }

  private String convertDocument(JsonParser parser) throws IOException {
    appendValue(parser);
    endChunk();
    return chunks.size() == 1 ? chunks.getFirst() : String.join("", chunks);
  }

  private void appendValue(JsonParser parser) throws IOException {
    switch (parser.currentToken()) {
      case START_OBJECT -> appendObject(parser);
      case START_ARRAY -> appendArray(parser);
      case VALUE_STRING -> {
        CharBuffer text =
            CharBuffer.wrap(
                parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength());
        JsonText.checkCharacters(text);
        JsonText.appendString(buffer, text);
      }
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> {
        BigDecimal number = Numerics.parse(parser.getText());
        digits.countValue(number);
        buffer.append(number.toPlainString());
      }
      default -> buffer.append(parser.getText());
    }
    if (buffer.length() >= CHUNK_LENGTH) {
      endChunk();
    }
  }

  private void appendArray(JsonParser parser) throws IOException {
    buffer.append('[');
    for (String separator = ""; parser.nextToken() != JsonToken.END_ARRAY; separator = ", ") {
      buffer.append(separator);
      appendValue(parser);
    }
    buffer.append(']');
  }

  /** The last of duplicate keys prevails. */
  private void appendObject(JsonParser parser) throws IOException {
    buffer.append('{');
    endChunk();
    int firstChunkIndex = chunks.size();
    Map<String, List<String>> chunksByKey = new TreeMap<>(JsonValue.KEY_ORDER);
    while (parser.nextToken() != JsonToken.END_OBJECT) {
      String key = JsonText.readString(parser);
      parser.nextToken();
      appendValue(parser);
      endChunk();
      List<String> valueChunks = chunks.subList(firstChunkIndex, chunks.size());
      chunksByKey.put(key, List.copyOf(valueChunks));
      valueChunks.clear();
    }
    String separator = "";
    for (Map.Entry<String, List<String>> member : chunksByKey.entrySet()) {
      JsonText.appendString(buffer.append(separator), member.getKey());
      buffer.append(": ");
      member.getValue().forEach(this::appendChunk);
      separator = ", ";
    }
    buffer.append('}');
  }

  /** A full chunk is not copied, so the work does not grow with the depth of its object. */
  private void appendChunk(String chunk) {
    if (chunk.length() >= CHUNK_LENGTH) {
      endChunk();
      chunks.add(chunk);
    } else if (buffer.append(chunk).length() >= CHUNK_LENGTH) {
      endChunk();
    }
  }

  private void endChunk() {
    if (!buffer.isEmpty()) {
      chunks.add(buffer.toString());
      buffer.setLength(0);
    }
  }
}
