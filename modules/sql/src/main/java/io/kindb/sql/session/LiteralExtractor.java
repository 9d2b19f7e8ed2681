package io.kindb.sql.session;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A pass over a statement's text that builds its {@link StatementTemplate}. */
final class LiteralExtractor {
  private static final int MAX_DIGIT_COUNT = 18;
  private static final String CHARACTERS_BEFORE_VALUE = "=<>,([+-";
  private static final int OUTSIDE_WHERE = Integer.MAX_VALUE;

  private final String sql;

  /** True in the second pass over a statement that has GROUP BY, DISTINCT or a call in ORDER BY. */
  private final boolean replacesOnlyInWhere;

  private final StringBuilder template;
  private final StringBuilder typeCodes = new StringBuilder();
  private final List<Object> literals = new ArrayList<>();
  private int position;
  private int copiedLength;
  private int tokenCount;
  private boolean valueExpected;
  private boolean selectPrecedes;
  private boolean orderBySeen;
  private boolean groupingSeen;
  private int parenthesisDepth;

  /** The {@code parenthesisDepth} of the WHERE clause that contains the position. */
  private int whereDepth = OUTSIDE_WHERE;

  LiteralExtractor(String sql) {
    this(sql, false);
  }

  private LiteralExtractor(String sql, boolean replacesOnlyInWhere) {
    this.sql = sql;
    this.replacesOnlyInWhere = replacesOnlyInWhere;
    template = new StringBuilder(sql.length());
  }

  @Nullable StatementTemplate extractTemplate() {
    while (position < sql.length()) {
      if (peek(0) <= ' ') {
        position++;
      } else if (sql.startsWith("--", position) || sql.startsWith("/*", position)) {
        if (!skipComment()) {
          return null;
        }
      } else if (readToken()) {
        tokenCount++;
      } else {
        return null;
      }
    }
    if (groupingSeen && !replacesOnlyInWhere) {
      return new LiteralExtractor(sql, true).extractTemplate();
    }
    if (literals.isEmpty()) {
      return null;
    }
    template.append(sql, copiedLength, sql.length());
    return new StatementTemplate(template.toString(), typeCodes.toString(), literals);
  }

  /**
   * Leaves only the comment's delimiters in the template, since its text may be a trace id. Returns
   * false if it is nested or does not end.
   */
  private boolean skipComment() {
    int start = position + 2;
    int end = start;
    if (peek(0) == '-') {
      while (end < sql.length() && sql.charAt(end) != '\n' && sql.charAt(end) != '\r') {
        end++;
      }
      position = end;
    } else {
      end = sql.indexOf("*/", start);
      if (end < 0 || sql.indexOf("/*", start, end + 1) >= 0) {
        return false;
      }
      position = end + 2;
    }
    template.append(sql, copiedLength, start);
    copiedLength = end;
    return true;
  }

  /** Consumes a token. Returns false if it rules out a template. */
  private boolean readToken() {
    char first = peek(0);
    boolean followsSelect = selectPrecedes;
    selectPrecedes = false;
    if (isDigit(first) || (first == '-' && valueExpected && isDigit(peek(1)))) {
      readNumber(followsSelect);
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
    boolean isSelect = isWord(start, "select");
    selectPrecedes = isSelect && !replacesOnlyInWhere && !orderBySeen;
    if (tokenCount == 0) {
      return isSelect
          || isWord(start, "insert")
          || isWord(start, "update")
          || isWord(start, "delete");
    }
    boolean isGrouping = isWord(start, "group") || isWord(start, "distinct");
    groupingSeen |= isGrouping;
    orderBySeen |= isWord(start, "order");
    if (isGrouping || isSelect || isWord(start, "where")) {
      whereDepth = isGrouping || isSelect ? OUTSIDE_WHERE : parenthesisDepth;
    }
    valueExpected =
        isWord(start, "limit")
            || isWord(start, "offset")
            || (allowsValue() && (isWord(start, "between") || isWord(start, "and")));
    boolean prefixesString = peek(0) == '\'' || peek(0) == '&';
    return !prefixesString;
  }

  /**
   * After ORDER BY a number may be a column position. With GROUP BY or DISTINCT it may also be part
   * of an expression that another must match.
   */
  private boolean allowsValue() {
    return !orderBySeen && (!replacesOnlyInWhere || whereDepth != OUTSIDE_WHERE);
  }

  private boolean isWord(int start, String word) {
    return position - start == word.length()
        && sql.regionMatches(true, start, word, 0, word.length());
  }

  private void readNumber(boolean followsSelect) {
    int start = position++;
    int pointCount = 0;
    boolean hasLetter = false;
    for (; isWordCharacter(peek(0)) || peek(0) == '.'; position++) {
      pointCount += peek(0) == '.' ? 1 : 0;
      hasLetter |= peek(0) != '.' && !isDigit(peek(0));
    }
    // A cast binds tighter than the sign.
    boolean signedCast = sql.charAt(start) == '-' && sql.indexOf("::", position) >= 0;
    boolean startsValueList = followsSelect && (peek(0) == ',' || peek(0) == ':');
    boolean isValue = (valueExpected || startsValueList) && !hasLetter && !signedCast;
    if (isValue && pointCount == 1) {
      replaceLiteral(start, StatementTemplate.NUMERIC, sql.substring(start, position));
    } else if (isValue && pointCount == 0 && position - start <= MAX_DIGIT_COUNT) {
      long value = Long.parseLong(sql, start, position, 10);
      // The type of 2147483648 depends on whether a minus sign is folded into it.
      if (-value != Integer.MIN_VALUE
          && (value != Integer.MIN_VALUE || sql.lastIndexOf('-', start - 1) < 0)) {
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
    parenthesisDepth += symbol == '(' ? 1 : symbol == ')' ? -1 : 0;
    // A volatile call in ORDER BY must remain equal to the one in the select list.
    groupingSeen |= orderBySeen && symbol == '(';
    if (parenthesisDepth < whereDepth) {
      whereDepth = OUTSIDE_WHERE;
    }
    valueExpected =
        allowsValue() && CHARACTERS_BEFORE_VALUE.indexOf(symbol) >= 0 && (symbol != '-' || binary);
    return switch (symbol) {
      case '$' -> false;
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
