package io.kindb.sql.search;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.text.Utf8;

/** Reads the parts that the text forms of {@code tsvector} and {@code tsquery} share. */
final class LexemeReader {
  private static final int MAX_QUOTED_LENGTH = 200;

  private final String text;
  private final String typeName;
  private int offset;

  LexemeReader(String text, String typeName) {
    this.text = text;
    this.typeName = typeName;
  }

  static String quoteLexeme(String lexeme) {
    return "'" + lexeme.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  /** Skips white space, and returns whether text remains. */
  boolean skipSpaces() {
    while (offset < text.length() && Characters.isSpace(text.charAt(offset))) {
      offset++;
    }
    return offset < text.length();
  }

  boolean isAtSpaceOrEnd() {
    return offset == text.length() || Characters.isSpace(text.charAt(offset));
  }

  /**
   * Consumes the next character if it is one of {@code characters}, and returns its index there, or
   * -1.
   */
  int acceptAny(String characters) {
    int index = offset < text.length() ? characters.indexOf(text.charAt(offset)) : -1;
    offset += index >= 0 ? 1 : 0;
    return index;
  }

  boolean acceptText(String expected) {
    boolean isPresent = text.startsWith(expected, offset);
    offset += isPresent ? expected.length() : 0;
    return isPresent;
  }

  /** Reads one or more digits. The result saturates. */
  int readNumber() {
    long number = -1;
    for (int digit = acceptAny("0123456789"); digit >= 0; digit = acceptAny("0123456789")) {
      number = Math.min(Integer.MAX_VALUE, Math.max(number, 0) * 10 + digit);
    }
    if (number < 0) {
      throw createSyntaxError();
    }
    return (int) number;
  }

  /**
   * Reads a quoted lexeme, or one that ends at white space, a colon or one of {@code delimiters}.
   */
  String readLexeme(String delimiters) {
    var lexeme = new StringBuilder();
    boolean isQuoted = acceptText("'");
    while (isQuoted ? !isAtClosingQuote() : !isAtDelimiter(delimiters, lexeme.isEmpty())) {
      acceptText("\\");
      if (offset == text.length()) {
        throw createSyntaxError();
      }
      lexeme.append(text.charAt(offset++));
    }
    if (lexeme.isEmpty()) {
      throw createSyntaxError();
    }
    return lexeme.toString();
  }

  /** Consumes a closing quote, or the first of a doubled one. */
  private boolean isAtClosingQuote() {
    return acceptText("'") && !text.startsWith("'", offset);
  }

  private boolean isAtDelimiter(String delimiters, boolean isFirst) {
    return isAtSpaceOrEnd()
        || delimiters.indexOf(text.charAt(offset)) >= 0
        || (!isFirst && text.charAt(offset) == ':');
  }

  SqlException createSyntaxError() {
    return new SqlException(
        SqlState.SYNTAX_ERROR,
        "syntax error in %s: \"%s\""
            .formatted(typeName, Utf8.truncateText(text, MAX_QUOTED_LENGTH)));
  }
}
