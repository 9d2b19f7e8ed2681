package io.kindb.sql.parser;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.text.Utf8;
import java.io.ByteArrayOutputStream;

/** Scans string constants and quoted identifiers. Each method starts at the opening delimiter. */
final class QuotedText {
  private static final String QUOTED_STRING = "quoted string";

  private QuotedText() {}

  static boolean isWhitespace(int character) {
    return character == ' '
        || character == '\t'
        || character == '\n'
        || character == '\r'
        || character == '\f';
  }

  static String scanIdentifier(SourceCursor cursor) {
    var name = new StringBuilder();
    cursor.acceptText("\"");
    while (true) {
      char character = cursor.readCharacter("quoted identifier");
      if (character == '"' && !cursor.acceptText("\"")) {
        break;
      }
      name.append(character);
    }
    if (name.isEmpty()) {
      throw cursor.createError("zero-length delimited identifier");
    }
    return name.toString();
  }

  static String scanStandardString(SourceCursor cursor) {
    return scanString(cursor, false);
  }

  /** Scans the quoted part of {@code E'...'}. */
  static String scanEscapeString(SourceCursor cursor) {
    return scanString(cursor, true);
  }

  static String scanDollarString(SourceCursor cursor) {
    cursor.acceptText("$");
    cursor.skipWhile(
        character -> Identifiers.isWordStart(character) || Identifiers.isDigit(character));
    if (!cursor.acceptText("$")) {
      throw cursor.createError("syntax error");
    }
    String delimiter = cursor.getTokenText();
    String value = cursor.readUntil(delimiter);
    if (!cursor.acceptText(delimiter)) {
      throw cursor.createError("unterminated dollar-quoted string");
    }
    return value;
  }

  private static String scanString(SourceCursor cursor, boolean hasEscapes) {
    cursor.acceptText("'");
    // Most constants have one part, which is copied once however long it is.
    String firstPart = hasEscapes ? "" : cursor.readUntil("'");
    var value = new StringBuilder();
    while (true) {
      if (hasEscapes && cursor.peekCharacter(0) == '\\') {
        appendEscape(cursor, value);
        continue;
      }
      char character = cursor.readCharacter(QUOTED_STRING);
      if (character != '\'' || cursor.acceptText("'")) {
        value.append(character);
      } else if (!acceptContinuation(cursor)) {
        return value.isEmpty() ? firstPart : firstPart + value;
      }
    }
  }

  /** Joins two constants that only a line break, whitespace and {@code --} comments separate. */
  private static boolean acceptContinuation(SourceCursor cursor) {
    int distance = 0;
    boolean hasLineBreak = false;
    boolean inComment = false;
    for (int next = cursor.peekCharacter(0);
        next != SourceCursor.END_OF_INPUT;
        next = cursor.peekCharacter(++distance)) {
      if (next == '\n' || next == '\r') {
        hasLineBreak = true;
        inComment = false;
      } else if (next == '-' && cursor.peekCharacter(distance + 1) == '-') {
        inComment = true;
      } else if (!inComment && !isWhitespace(next)) {
        break;
      }
    }
    boolean continues = hasLineBreak && cursor.peekCharacter(distance) == '\'';
    if (continues) {
      cursor.setOffset(cursor.getOffset() + distance + 1);
    }
    return continues;
  }

  private static void appendEscape(SourceCursor cursor, StringBuilder value) {
    if (startsByteEscape(cursor)) {
      value.append(scanByteEscapes(cursor));
    } else if (startsUnicodeEscape(cursor)) {
      value.appendCodePoint(scanCodePoint(cursor));
    } else {
      cursor.acceptText("\\");
      char escaped = cursor.readCharacter(QUOTED_STRING);
      int controlIndex = "bfnrt".indexOf(escaped);
      value.append(controlIndex < 0 ? escaped : "\b\f\n\r\t".charAt(controlIndex));
    }
  }

  private static boolean startsByteEscape(SourceCursor cursor) {
    return cursor.peekCharacter(0) == '\\'
        && (parseDigit(cursor.peekCharacter(1), 8) >= 0
            || (cursor.peekCharacter(1) == 'x' && parseDigit(cursor.peekCharacter(2), 16) >= 0));
  }

  private static boolean startsUnicodeEscape(SourceCursor cursor) {
    return cursor.startsWith("\\u") || cursor.startsWith("\\U");
  }

  /** Decodes consecutive octal and hexadecimal escapes, which together must be valid UTF-8. */
  private static String scanByteEscapes(SourceCursor cursor) {
    var bytes = new ByteArrayOutputStream();
    while (startsByteEscape(cursor)) {
      cursor.acceptText("\\");
      bytes.write(cursor.acceptText("x") ? scanDigits(cursor, 16, 2) : scanDigits(cursor, 8, 3));
    }
    return Utf8.decode(bytes.toByteArray());
  }

  private static int scanCodePoint(SourceCursor cursor) {
    int first = scanUnicodeEscape(cursor);
    if (first < Character.MIN_SURROGATE || first > Character.MAX_SURROGATE) {
      return first;
    }
    int second = startsUnicodeEscape(cursor) ? scanUnicodeEscape(cursor) : 0;
    if (!Character.isBmpCodePoint(second)
        || !Character.isSurrogatePair((char) first, (char) second)) {
      throw cursor.createError("invalid Unicode surrogate pair");
    }
    return Character.toCodePoint((char) first, (char) second);
  }

  private static int scanUnicodeEscape(SourceCursor cursor) {
    cursor.acceptText("\\");
    int digitCount = cursor.readCharacter(QUOTED_STRING) == 'u' ? 4 : 8;
    int endOffset = cursor.getOffset() + digitCount;
    int codePoint = scanDigits(cursor, 16, digitCount);
    if (cursor.getOffset() != endOffset) {
      throw new SqlException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid Unicode escape");
    }
    if (codePoint == 0 || !Character.isValidCodePoint(codePoint)) {
      throw cursor.createError("invalid Unicode escape value");
    }
    return codePoint;
  }

  private static int scanDigits(SourceCursor cursor, int radix, int maxDigitCount) {
    int value = 0;
    for (int count = 0;
        count < maxDigitCount && parseDigit(cursor.peekCharacter(0), radix) >= 0;
        count++) {
      value = value * radix + parseDigit(cursor.readCharacter(QUOTED_STRING), radix);
    }
    return value;
  }

  private static int parseDigit(int character, int radix) {
    return character >= 0 && character < 0x80 ? Character.digit(character, radix) : -1;
  }
}
