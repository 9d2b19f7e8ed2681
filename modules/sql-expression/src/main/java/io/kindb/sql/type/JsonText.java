package io.kindb.sql.type;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.type.JsonValue.JsonArray;
import io.kindb.sql.type.JsonValue.JsonBoolean;
import io.kindb.sql.type.JsonValue.JsonNull;
import io.kindb.sql.type.JsonValue.JsonNumber;
import io.kindb.sql.type.JsonValue.JsonObject;
import io.kindb.sql.type.JsonValue.JsonString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Parses JSON text and prints it in the normalized form of {@code jsonb}. */
public final class JsonText {
  /** Bounds the recursion of every function over a {@link JsonValue}. */
  private static final int MAX_NESTING_DEPTH = 500;

  /** Bounds the memory of a value, which can be 30 times that of its text. */
  private static final int MAX_TOKEN_COUNT = 1_000_000;

  private static final JsonFactory FACTORY = createFactory(MAX_NESTING_DEPTH, MAX_TOKEN_COUNT);

  private JsonText() {}

  static JsonFactory createFactory(int maxNestingDepth, long maxTokenCount) {
    return JsonFactory.builder()
        .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
        .streamReadConstraints(
            StreamReadConstraints.builder()
                .maxNestingDepth(maxNestingDepth)
                .maxTokenCount(maxTokenCount)
                .maxNumberLength(Numerics.MAX_TEXT_LENGTH)
                .maxNameLength(Integer.MAX_VALUE)
                .build())
        .build();
  }

  /** Throws 54000 if the valid JSON {@code text} has more levels or tokens than input may have. */
  static void checkLimits(String text) {
    if (text.length() > MAX_TOKEN_COUNT
        || (text.length() > 2 * MAX_NESTING_DEPTH
            && text.chars().filter(next -> next == '[' || next == '{').count()
                > MAX_NESTING_DEPTH)) {
      JsonSource.validate(text);
    }
  }

  /** Parses one JSON value. The last of duplicate keys prevails. */
  public static JsonValue parse(String text) {
    return readDocument(text, parser -> readValue(parser, new DigitCounter()));
  }

  /** Reads from a parser that is at the first token of a value, and leaves it at the last. */
  interface ValueReader<T> {
    T readValue(JsonParser parser) throws IOException;
  }

  /** Applies {@code reader} to {@code text}, which must hold exactly one value. */
  static <T> T readDocument(String text, ValueReader<T> reader) {
    return readDocument(FACTORY, text, reader);
  }

  static <T> T readDocument(JsonFactory factory, String text, ValueReader<T> reader) {
    return readPrefix(
        factory,
        text,
        parser -> {
          T value = reader.readValue(parser);
          if (parser.nextToken() != null) {
            throw createSyntaxError("Expected end of input.");
          }
          return value;
        });
  }

  /** Applies {@code reader} to the value that {@code text} starts with. It may stop anywhere. */
  static <T> T readPrefix(String text, ValueReader<T> reader) {
    return readPrefix(FACTORY, text, reader);
  }

  private static <T> T readPrefix(JsonFactory factory, String text, ValueReader<T> reader) {
    try (JsonParser parser = factory.createParser(text)) {
      if (parser.nextToken() == null) {
        throw createSyntaxError("The input string ended unexpectedly.");
      }
      return reader.readValue(parser);
    } catch (IOException exception) {
      throw convertError(exception);
    }
  }

  /**
   * Applies {@code reader} on demand to each member or element of the object or array {@code text}.
   */
  static <T> Stream<T> streamChildren(String text, ValueReader<T> reader) {
    try {
      // A parser of a string holds no resource, so an abandoned one needs no closing.
      JsonParser parser = FACTORY.createParser(text);
      parser.nextToken();
      return Stream.generate(() -> readChild(parser, reader))
          .takeWhile(Optional::isPresent)
          .map(Optional::orElseThrow);
    } catch (IOException exception) {
      throw convertError(exception);
    }
  }

  private static <T> Optional<T> readChild(JsonParser parser, ValueReader<T> reader) {
    try {
      if (parser.isClosed() || parser.nextToken().isStructEnd()) {
        parser.close();
        return Optional.empty();
      }
      return Optional.of(reader.readValue(parser));
    } catch (IOException exception) {
      throw convertError(exception);
    }
  }

  private static RuntimeException convertError(IOException exception) {
    return switch (exception) {
      case StreamConstraintsException limit ->
          new SqlException(
                  SqlState.PROGRAM_LIMIT_EXCEEDED, "json value exceeds a size or nesting limit")
              .withField(SqlException.Field.DETAIL, limit.getOriginalMessage());
      case JacksonException syntax -> createSyntaxError(syntax.getOriginalMessage());
      default -> new UncheckedIOException(exception);
    };
  }

  public static String format(JsonValue value) {
    var output = new StringBuilder();
    appendValue(output, value, 0, new DigitCounter());
    return output.toString();
  }

  private static JsonValue readValue(JsonParser parser, DigitCounter digits) throws IOException {
    return switch (parser.currentToken()) {
      case START_OBJECT -> readObject(parser, digits);
      case START_ARRAY -> readArray(parser, digits);
      case VALUE_STRING -> new JsonString(readString(parser));
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> {
        BigDecimal number = Numerics.parse(parser.getText());
        digits.countValue(number);
        yield new JsonNumber(number);
      }
      case VALUE_TRUE, VALUE_FALSE -> new JsonBoolean(parser.getBooleanValue());
      default -> JsonValue.NULL;
    };
  }

  private static JsonValue readObject(JsonParser parser, DigitCounter digits) throws IOException {
    JsonObject object = JsonObject.createEmpty();
    while (parser.nextToken() != JsonToken.END_OBJECT) {
      String key = readString(parser);
      parser.nextToken();
      object.members().put(key, readValue(parser, digits));
    }
    return object;
  }

  private static JsonValue readArray(JsonParser parser, DigitCounter digits) throws IOException {
    var elements = new ArrayList<JsonValue>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      elements.add(readValue(parser, digits));
    }
    return new JsonArray(elements);
  }

  static String readString(JsonParser parser) throws IOException {
    String text = parser.getText();
    checkCharacters(text);
    return text;
  }

  /** Throws if a string or key has an escape that text cannot represent. */
  static void checkCharacters(CharSequence text) {
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == 0) {
        throw new SqlException(
                SqlState.UNTRANSLATABLE_CHARACTER, "unsupported Unicode escape sequence")
            .withField(SqlException.Field.DETAIL, "\\u0000 cannot be converted to text.");
      }
      if (Character.isSurrogate(character)
          && !Character.isSupplementaryCodePoint(Character.codePointAt(text, index++))) {
        throw createSyntaxError("A Unicode surrogate is not part of a pair.");
      }
    }
  }

  private static void appendValue(
      StringBuilder output, JsonValue value, int depth, DigitCounter digits) {
    if (depth > MAX_NESTING_DEPTH) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "json value is nested deeper than " + MAX_NESTING_DEPTH + " levels");
    }
    switch (value) {
      case JsonNull _ -> output.append("null");
      case JsonBoolean(boolean flag) -> output.append(flag);
      case JsonNumber(BigDecimal number) -> {
        digits.countValue(number);
        output.append(number.toPlainString());
      }
      case JsonString(String text) -> appendString(output, text);
      case JsonArray array -> appendArray(output, array, depth + 1, digits);
      case JsonObject object -> appendObject(output, object, depth + 1, digits);
    }
  }

  private static void appendArray(
      StringBuilder output, JsonArray array, int depth, DigitCounter digits) {
    output.append('[');
    String separator = "";
    for (JsonValue element : array.elements()) {
      appendValue(output.append(separator), element, depth, digits);
      separator = ", ";
    }
    output.append(']');
  }

  private static void appendObject(
      StringBuilder output, JsonObject object, int depth, DigitCounter digits) {
    output.append('{');
    String separator = "";
    for (Map.Entry<String, JsonValue> member : object.members().entrySet()) {
      appendString(output.append(separator), member.getKey());
      appendValue(output.append(": "), member.getValue(), depth, digits);
      separator = ", ";
    }
    output.append('}');
  }

  /** Appends {@code text} as a JSON string. */
  public static void appendString(StringBuilder output, CharSequence text) {
    output.append('"');
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      int escapeIndex =
          character > '"' && character != '\\' ? -1 : "\"\\\b\f\n\r\t".indexOf(character);
      if (escapeIndex >= 0) {
        output.append('\\').append("\"\\bfnrt".charAt(escapeIndex));
      } else if (character < ' ') {
        output.append("\\u").append(HexFormat.of().toHexDigits(character));
      } else {
        output.append(character);
      }
    }
    output.append('"');
  }

  private static SqlException createSyntaxError(String detail) {
    return new SqlException(
            SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json")
        .withField(SqlException.Field.DETAIL, detail);
  }
}
