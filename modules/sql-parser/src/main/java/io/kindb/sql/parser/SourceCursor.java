package io.kindb.sql.parser;

import io.kindb.catalog.SqlException;
import java.util.function.IntPredicate;
import org.antlr.v4.runtime.Token;

/** A read position in SQL text, with the start of the token that is being scanned. */
final class SourceCursor {
  static final int END_OF_INPUT = -1;

  private final String sql;
  private int tokenOffset;
  private int offset;

  SourceCursor(String sql) {
    this.sql = sql;
  }

  int getOffset() {
    return offset;
  }

  void setOffset(int newOffset) {
    offset = newOffset;
  }

  void startToken() {
    tokenOffset = offset;
  }

  /** Returns the character {@code distance} ahead, or {@link #END_OF_INPUT}. */
  int peekCharacter(int distance) {
    return offset + distance < sql.length() ? sql.charAt(offset + distance) : END_OF_INPUT;
  }

  /** Reads one character of a {@code construct} that needs a closing delimiter. */
  char readCharacter(String construct) {
    if (offset == sql.length()) {
      throw createError("unterminated " + construct);
    }
    return sql.charAt(offset++);
  }

  boolean startsWith(String text) {
    return sql.startsWith(text, offset);
  }

  boolean acceptText(String text) {
    boolean matches = startsWith(text);
    if (matches) {
      offset += text.length();
    }
    return matches;
  }

  void skipWhile(IntPredicate condition) {
    while (offset < sql.length() && condition.test(sql.charAt(offset))) {
      offset++;
    }
  }

  /** Reads the text before the next {@code delimiter}, or before the end of the input. */
  String readUntil(String delimiter) {
    int start = offset;
    int end = sql.indexOf(delimiter, start);
    offset = end < 0 ? sql.length() : end;
    return sql.substring(start, offset);
  }

  /** Returns the source text from the start of the token to the read position. */
  String getTokenText() {
    return sql.substring(tokenOffset, offset);
  }

  SqlToken createToken(int type, String value) {
    return new SqlToken(type, value, sql, tokenOffset, offset);
  }

  SqlException createError(String problem) {
    return createToken(Token.INVALID_TYPE, "").createErrorNear(problem);
  }
}
