package io.kindb.sql.type;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads parts of valid JSON text without building its values. A part keeps its source text, as the
 * type {@code json} requires; a part of normalized {@code jsonb} text is itself normalized.
 */
public final class JsonSource {
  /** A member of an object, or an element of an array with an empty {@code key}. */
  public record Part(String key, String text) {}

  private JsonSource() {}

  /** Throws 22P02 unless {@code text} is one JSON value. */
  static void validate(String text) {
    JsonText.readDocument(text, JsonParser::skipChildren);
  }

  /** Returns the result of {@code json_typeof}. */
  public static String getKindName(String text) {
    return switch (getFirstCharacter(text)) {
      case '{' -> "object";
      case '[' -> "array";
      case '"' -> "string";
      case 't', 'f' -> "boolean";
      case 'n' -> "null";
      default -> "number";
    };
  }

  public static boolean isObject(String text) {
    return getFirstCharacter(text) == '{';
  }

  public static boolean isArray(String text) {
    return getFirstCharacter(text) == '[';
  }

  /** Returns the members or elements of an object or array, in the order of the text. */
  public static Stream<Part> streamParts(String text) {
    return JsonText.streamChildren(
        text,
        parser -> {
          String key = "";
          if (parser.hasToken(JsonToken.FIELD_NAME)) {
            key = JsonText.readString(parser);
            parser.nextToken();
          }
          return new Part(key, readSource(parser, text));
        });
  }

  /**
   * Returns the last member with {@code key}. {@code hasUniqueKeys} lets the search end at the
   * first.
   */
  public static @Nullable String findMember(String text, String key, boolean hasUniqueKeys) {
    if (!isObject(text)) {
      return null;
    }
    return JsonText.readPrefix(
            text,
            parser -> {
              String found = null;
              while (!(hasUniqueKeys && found != null)
                  && parser.nextToken() == JsonToken.FIELD_NAME) {
                boolean matches = parser.currentName().equals(key);
                parser.nextToken();
                if (matches) {
                  found = readSource(parser, text);
                } else {
                  parser.skipChildren();
                }
              }
              return Optional.ofNullable(found);
            })
        .orElse(null);
  }

  /** Returns an array's element. A negative {@code index} counts from the end. */
  public static @Nullable String findElement(String text, long index) {
    if (!isArray(text)) {
      return null;
    }
    long position = index < 0 ? index + streamParts(text).count() : index;
    return position < 0
        ? null
        : streamParts(text).skip(position).findFirst().map(Part::text).orElse(null);
  }

  /**
   * Returns a string without its quotes, null for the JSON null, and the text of any other value.
   */
  public static @Nullable String convertToText(String text) {
    return switch (getFirstCharacter(text)) {
      case 'n' -> null;
      case '"' ->
          text.indexOf('\\') < 0
              ? text.substring(text.indexOf('"') + 1, text.lastIndexOf('"'))
              : JsonText.readPrefix(text, JsonText::readString);
      default -> text;
    };
  }

  private static String readSource(JsonParser parser, String text) throws IOException {
    int start = (int) parser.currentTokenLocation().getCharOffset();
    if (parser.currentToken().isScalarValue() && !parser.hasToken(JsonToken.VALUE_STRING)) {
      return parser.getText();
    }
    parser.skipChildren().finishToken();
    return text.substring(start, (int) parser.currentLocation().getCharOffset());
  }

  private static char getFirstCharacter(String text) {
    int index = 0;
    while (text.charAt(index) <= ' ') {
      index++;
    }
    return text.charAt(index);
  }
}
