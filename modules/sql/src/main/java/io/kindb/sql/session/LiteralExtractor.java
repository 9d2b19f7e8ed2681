package io.kindb.sql.session;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The single pass over a statement's text that builds its {@link StatementTemplate}. */
final class LiteralExtractor {
  private static final int MAX_DIGIT_COUNT = 18;
  private static final String CHARACTERS_BEFORE_VALUE = "=<>,(+-";

  private final String sql;
  private final StringBuilder template;
  private final StringBuilder typeCodes = new StringBuilder();
  private final List<Object> literals = new ArrayList<>();
  private int position;
  private int copiedLength;
  private int tokenCount;
  private boolean valueExpected;
  private boolean orderBySeen;

  LiteralExtractor(String sql) {
    this.sql = sql;
    template = new StringBuilder(sql.length());
  }

  @Nullable StatementTemplate extractTemplate() {
    while (position < sql.length()) {
      if (peek(0) <= ' ') {
        position++;
      } else if (readToken()) {
        tokenCount++;
      } else {
        return null;
      }
    }
    if (literals.isEmpty()) {
      return null;
    }
    template.append(sql, copiedLength, sql.length());
    return new StatementTemplate(template.toString(), typeCodes.toString(), literals);
  }

  /** Consumes a token. Returns false if it rules out a template. */
  private boolean readToken() {
    char first = peek(0);
    if (isDigit(first) || (first == '-' && valueExpected && isDigit(peek(1)))) {
      readNumber();
      return tokenCount > 0;
    }
    if (isWordCharacter(first)) {
      return readWord();
    }
    return tokenCount > 0
        && ((first == '\'' || first == '"') ? readQuoted(first) : readSymbol(first));
  }

  private boolean readWord() {
    int start = position;
    while (isWordCharacter(peek(0))) {
      position++;
    }
    if (tokenCount == 0) {
      return isWord(start, "select")
          || isWord(start, "insert")
          || isWord(start, "update")
          || isWord(start, "delete");
    }
    valueExpected = isWord(start, "limit") || isWord(start, "offset");
    orderBySeen |= isWord(start, "order");
    boolean prefixesString = peek(0) == '\'' || peek(0) == '&';
    return !prefixesString && !isWord(start, "group") && !isWord(start, "distinct");
  }

  private boolean isWord(int start, String word) {
    return position - start == word.length()
        && sql.regionMatches(true, start, word, 0, word.length());
  }

  private void readNumber() {
    int start = position++;
    boolean integer = true;
    for (; isWordCharacter(peek(0)) || peek(0) == '.'; position++) {
      integer &= isDigit(peek(0));
    }
    // A cast binds tighter than the sign.
    boolean signedCast = sql.charAt(start) == '-' && sql.indexOf("::", position) >= 0;
    if (integer && !signedCast && valueExpected && position - start <= MAX_DIGIT_COUNT) {
      long value = Long.parseLong(sql, start, position, 10);
      // The type of 2147483648 depends on whether a minus sign is folded into it.
      if (-value != Integer.MIN_VALUE) {
        replaceLiteral(
            start,
            value == (int) value ? StatementTemplate.INTEGER : StatementTemplate.BIGINT,
            value);
      }
    }
    valueExpected = false;
  }

  private boolean readQuoted(char quote) {
    int start = position;
    do {
      position = sql.indexOf(quote, position + 1) + 1;
    } while (position > 0 && peek(0) == quote);
    if (position == 0) {
      return false;
    }
    if (quote == '\'' && valueExpected) {
      String text = sql.substring(start + 1, position - 1).replace("''", "'");
      replaceLiteral(start, StatementTemplate.STRING, text);
    }
    valueExpected = false;
    return true;
  }

  private boolean readSymbol(char symbol) {
    position++;
    boolean binary = !valueExpected;
    // After ORDER BY a number may be a column position, so only row counts are replaced.
    valueExpected =
        !orderBySeen && CHARACTERS_BEFORE_VALUE.indexOf(symbol) >= 0 && (symbol != '-' || binary);
    return switch (symbol) {
      case '$' -> false;
      case '-' -> peek(0) != '-';
      case '/' -> peek(0) != '*';
      case ';' -> sql.substring(position).isBlank();
      default -> true;
    };
  }

  private void replaceLiteral(int start, char typeCode, Object value) {
    literals.add(value);
    typeCodes.append(typeCode);
    template.append(sql, copiedLength, start).append(" $").append(literals.size()).append(' ');
    copiedLength = position;
  }

  private char peek(int offset) {
    return position + offset < sql.length() ? sql.charAt(position + offset) : '\0';
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }

  private static boolean isWordCharacter(char character) {
    return character == '_' || character > Byte.MAX_VALUE || Character.isLetterOrDigit(character);
  }
}
