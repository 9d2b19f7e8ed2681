package io.kindb.sql.type;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Splits one array literal, such as {@code {a,"b c",NULL}}, into the texts of its elements. */
final class ArrayTextParser {
  static final String WHITESPACE = " \t\n\r\u000B\f";

  private final String text;
  private int position;

  ArrayTextParser(String text) {
    this.text = text;
  }

  void parseElements(Consumer<@Nullable String> elements) {
    if (consumeIf('[')) {
      throw SqlException.createUnsupported("an array with explicit bounds");
    }
    expect('{');
    if (consumeIf('{')) {
      throw SqlException.createUnsupported("a multidimensional array");
    }

    if (!consumeIf('}')) {
      do {
        elements.accept(consumeIf('"') ? readQuotedElement() : readUnquotedElement());
      } while (consumeIf(','));
      expect('}');
    }
    skipWhitespace();
    if (position < text.length()) {
      throw createSyntaxError();
    }
  }

  private String readQuotedElement() {
    var element = new StringBuilder();
    for (char character = readCharacter(); character != '"'; character = readCharacter()) {
      element.append(character == '\\' ? readCharacter() : character);
    }
    return element.toString();
  }

  private @Nullable String readUnquotedElement() {
    var element = new StringBuilder();
    int significantLength = 0;
    boolean hasEscape = false;
    while (position < text.length() && ",{}\"".indexOf(text.charAt(position)) < 0) {
      char character = readCharacter();
      hasEscape |= character == '\\';
      element.append(character == '\\' ? readCharacter() : character);
      if (WHITESPACE.indexOf(character) < 0) {
        significantLength = element.length();
      }
    }
    if (significantLength == 0) {
      throw createSyntaxError();
    }
    String trimmed = element.substring(0, significantLength);
    return !hasEscape && trimmed.equalsIgnoreCase("null") ? null : trimmed;
  }

  private char readCharacter() {
    if (position == text.length()) {
      throw createSyntaxError();
    }
    return text.charAt(position++);
  }

  private boolean consumeIf(char expected) {
    skipWhitespace();
    boolean matches = position < text.length() && text.charAt(position) == expected;
    if (matches) {
      position++;
    }
    return matches;
  }

  private void expect(char expected) {
    if (!consumeIf(expected)) {
      throw createSyntaxError();
    }
  }

  private void skipWhitespace() {
    while (position < text.length() && WHITESPACE.indexOf(text.charAt(position)) >= 0) {
      position++;
    }
  }

  private SqlException createSyntaxError() {
    return new SqlException(
        SqlState.INVALID_TEXT_REPRESENTATION,
        "malformed array literal: " + TypeErrors.quoteInput(text));
  }
}
