package io.kindb.sql.type;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;

/** Splits the text of a date, timestamp or interval into lower-case tokens, as PostgreSQL does. */
final class DateTimeTokenizer {
  enum Kind {
    /** Digits, with at most one decimal point. */
    NUMBER,
    /** Digits with a colon. */
    TIME,
    /** Parts that are joined by {@code -}, {@code /} or {@code .}: a date or a zone's name. */
    COMPOUND,
    /** A sign and digits: a zone's offset, or an amount of an interval. */
    SIGNED,
    WORD
  }

  record Token(Kind kind, String text) {}

  private static final int MAX_TOKEN_COUNT = 25;
  private static final int MAX_TOKEN_LENGTH = 128;

  private final String text;
  private int position;

  private DateTimeTokenizer(String text) {
    this.text = text.toLowerCase(Locale.ROOT);
  }

  /** Returns the tokens of {@code text}, or throws the syntax error of {@code type}. */
  static List<Token> splitText(SqlType type, String text) {
    var tokenizer = new DateTimeTokenizer(text);
    var tokens = new ArrayList<Token>(4);
    while (tokenizer.skipToToken()) {
      Token token = tokenizer.readToken();
      if (token.text.isEmpty()
          || token.text.length() > MAX_TOKEN_LENGTH
          || tokens.size() == MAX_TOKEN_COUNT) {
        throw TypeErrors.createInvalidText(type, text);
      }
      tokens.add(token);
    }
    return tokens;
  }

  static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }

  static boolean isLetter(int character) {
    return character >= 'a' && character <= 'z';
  }

  private boolean skipToToken() {
    skipWhile(next -> next < 0x7f && !isDigit(next) && !isLetter(next) && "+-.".indexOf(next) < 0);
    return position < text.length();
  }

  /** Returns a token without text if the input is malformed. */
  private Token readToken() {
    int start = position;
    char first = peekCharacter();
    if (first == '+' || first == '-') {
      position++;
      skipWhile(Character::isWhitespace);
      int valueStart = position;
      boolean numeric = isDigit(peekCharacter());
      if (numeric) {
        skipDigits(":.-");
      } else {
        skipWhile(DateTimeTokenizer::isLetter);
      }
      String value = text.substring(valueStart, position);
      return new Token(numeric ? Kind.SIGNED : Kind.WORD, value.isEmpty() ? "" : first + value);
    }
    Kind kind = isDigit(first) || first == '.' ? scanNumeric() : scanWord();
    return new Token(kind, text.substring(start, position));
  }

  private Kind scanNumeric() {
    boolean startsWithPoint = peekCharacter() == '.';
    position++;
    skipDigits("");
    char separator = peekCharacter();
    if (startsWithPoint || ":-/.".indexOf(separator) < 0) {
      return Kind.NUMBER;
    }
    if (separator == ':') {
      skipDigits(":.");
      return Kind.TIME;
    }
    position++;
    if (!isDigit(peekCharacter())) {
      skipWhile(next -> isDigit(next) || isLetter(next) || next == separator);
      return Kind.COMPOUND;
    }
    skipDigits("");
    if (peekCharacter() != separator) {
      return separator == '.' ? Kind.NUMBER : Kind.COMPOUND;
    }
    skipDigits(String.valueOf(separator));
    return Kind.COMPOUND;
  }

  private Kind scanWord() {
    int start = position;
    skipWhile(DateTimeTokenizer::isLetter);
    char following = peekCharacter();
    boolean continues =
        "-/.".indexOf(following) >= 0
            || ((following == '+' || isDigit(following))
                && !DateTimeKeywords.isKeyword(text.substring(start, position)));
    if (!continues) {
      return Kind.WORD;
    }
    skipWhile(next -> isDigit(next) || isLetter(next) || "+-/_.:".indexOf(next) >= 0);
    return Kind.COMPOUND;
  }

  private char peekCharacter() {
    return position < text.length() ? text.charAt(position) : '\0';
  }

  /** Skips digits and {@code separators}. Most input is only these, so it calls no predicate. */
  private void skipDigits(String separators) {
    while (isDigit(peekCharacter()) || separators.indexOf(peekCharacter()) >= 0) {
      position++;
    }
  }

  private void skipWhile(IntPredicate condition) {
    while (position < text.length() && condition.test(text.charAt(position))) {
      position++;
    }
  }
}
