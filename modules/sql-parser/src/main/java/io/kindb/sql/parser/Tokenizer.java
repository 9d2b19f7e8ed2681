package io.kindb.sql.parser;

import static io.kindb.sql.parser.Identifiers.isDigit;
import static io.kindb.sql.parser.Identifiers.isWordStart;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CAST_EXPRESSION;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.COLON;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.COLON_EQUAL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.COMMA;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DIVIDE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DOLLAR_NUMBER;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DOT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.EQUAL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.EQUAL_GTH;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.EXP;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.GEQ;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.GTH;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.LEFT_BRACKET;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.LEFT_PAREN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.LEQ;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.LTH;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.MINUS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.MODULAR;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.MULTIPLY;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.NOT_EQUAL;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.OP_CHARS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.PLUS;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RIGHT_BRACKET;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RIGHT_PAREN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SEMI_COLON;

import io.kindb.catalog.SqlException;
import io.kindb.sql.text.Utf8;
import org.antlr.v4.runtime.Token;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser;

/**
 * Splits SQL text into the grammar's tokens by PostgreSQL's lexical rules. It replaces the
 * library's lexer, which rejects backslash-escaped quotes.
 */
final class Tokenizer {
  private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";

  /** An operator may end in a sign only if it contains one of these. */
  private static final String NONSTANDARD_OPERATOR_CHARACTERS = "~!@#%^&|`?";

  private final SourceCursor cursor;

  Tokenizer(SourceCursor cursor) {
    this.cursor = cursor;
  }

  /** Returns the next token, or an EOF token at the end of the text. */
  SqlToken scanToken() {
    skipWhitespaceAndComments();
    cursor.startToken();
    int first = cursor.peekCharacter(0);
    if (isWordStart(first)) {
      return scanWordOrPrefixedString();
    }
    if (isDigit(first) || (first == '.' && isDigit(cursor.peekCharacter(1)))) {
      return scanNumber();
    }
    return switch (first) {
      case SourceCursor.END_OF_INPUT -> cursor.createToken(Token.EOF, "");
      case '\'' -> createString(QuotedText.scanStandardString(cursor));
      case '"' ->
          cursor.createToken(
              SQLParser.QuotedIdentifier, truncateIdentifier(QuotedText.scanIdentifier(cursor)));
      case '$' ->
          isDigit(cursor.peekCharacter(1))
              ? scanParameter()
              : createString(QuotedText.scanDollarString(cursor));
      case '(' -> scanSymbol(LEFT_PAREN, "(");
      case ')' -> scanSymbol(RIGHT_PAREN, ")");
      case '[' -> scanSymbol(LEFT_BRACKET, "[");
      case ']' -> scanSymbol(RIGHT_BRACKET, "]");
      case ',' -> scanSymbol(COMMA, ",");
      case ';' -> scanSymbol(SEMI_COLON, ";");
      case '.' ->
          cursor.startsWith("..") ? scanSymbol(SQLParser.DOUBLE_DOT, "..") : scanSymbol(DOT, ".");
      case ':' ->
          cursor.startsWith("::")
              ? scanSymbol(CAST_EXPRESSION, "::")
              : cursor.startsWith(":=") ? scanSymbol(COLON_EQUAL, ":=") : scanSymbol(COLON, ":");
      default -> scanOperator();
    };
  }

  private void skipWhitespaceAndComments() {
    while (true) {
      cursor.skipWhile(QuotedText::isWhitespace);
      cursor.startToken();
      if (cursor.acceptText("--")) {
        cursor.skipWhile(character -> character != '\n' && character != '\r');
      } else if (cursor.acceptText("/*")) {
        skipBlockComment();
      } else {
        return;
      }
    }
  }

  private void skipBlockComment() {
    int depth = 1;
    while (depth > 0) {
      if (cursor.acceptText("/*")) {
        depth++;
      } else if (cursor.acceptText("*/")) {
        depth--;
      } else {
        cursor.readCharacter("/* comment");
      }
    }
  }

  private SqlToken scanWordOrPrefixedString() {
    cursor.skipWhile(character -> isWordStart(character) || isDigit(character) || character == '$');
    String word = Identifiers.foldCase(cursor.getTokenText());
    boolean beforeQuote = cursor.peekCharacter(0) == '\'';
    if (beforeQuote && word.equals("e")) {
      return createString(QuotedText.scanEscapeString(cursor));
    }
    if (beforeQuote && word.equals("n")) {
      word = "nchar";
    }
    SqlToken token = cursor.createToken(Keywords.getTokenType(word), truncateIdentifier(word));
    if (beforeQuote && (word.equals("b") || word.equals("x"))) {
      throw token.addPosition(SqlException.createUnsupported("bit string constant"));
    }
    if (word.equals("u") && (cursor.startsWith("&'") || cursor.startsWith("&\""))) {
      throw token.addPosition(SqlException.createUnsupported("U& quoting"));
    }
    return token;
  }

  private SqlToken scanNumber() {
    int type = SQLParser.Integer;
    cursor.skipWhile(Identifiers::isDigit);
    if (!cursor.startsWith("..") && cursor.acceptText(".")) {
      type = SQLParser.Numeric;
      cursor.skipWhile(Identifiers::isDigit);
    }
    if (cursor.peekCharacter(0) == 'e' || cursor.peekCharacter(0) == 'E') {
      int digitDistance = isSign(cursor.peekCharacter(1)) ? 2 : 1;
      if (isDigit(cursor.peekCharacter(digitDistance))) {
        type = SQLParser.Numeric;
        cursor.setOffset(cursor.getOffset() + digitDistance);
        cursor.skipWhile(Identifiers::isDigit);
      }
    }
    refuseTrailingWord("numeric literal");
    return cursor.createToken(type, cursor.getTokenText());
  }

  private SqlToken scanParameter() {
    cursor.acceptText("$");
    cursor.skipWhile(Identifiers::isDigit);
    refuseTrailingWord("parameter");
    return cursor.createToken(DOLLAR_NUMBER, cursor.getTokenText());
  }

  private void refuseTrailingWord(String construct) {
    if (isWordStart(cursor.peekCharacter(0))) {
      cursor.skipWhile(Identifiers::isWordStart);
      throw cursor.createError("trailing junk after " + construct);
    }
  }

  private SqlToken scanSymbol(int type, String symbol) {
    cursor.acceptText(symbol);
    return cursor.createToken(type, symbol);
  }

  private SqlToken scanOperator() {
    int length = measureOperator();
    cursor.setOffset(cursor.getOffset() + Math.max(length, 1));
    if (length == 0) {
      throw cursor.createError("syntax error");
    }
    String text = cursor.getTokenText();
    String operator = text.equals("!=") ? "<>" : text;
    return cursor.createToken(getOperatorType(operator), operator);
  }

  /** Returns the operator's length. It excludes a following comment and the operand's signs. */
  private int measureOperator() {
    int length = 0;
    boolean nonstandard = false;
    while (OPERATOR_CHARACTERS.indexOf(cursor.peekCharacter(length)) >= 0
        && !startsComment(length)) {
      nonstandard |= NONSTANDARD_OPERATOR_CHARACTERS.indexOf(cursor.peekCharacter(length)) >= 0;
      if (++length > Identifiers.MAX_LENGTH_BYTES) {
        cursor.setOffset(cursor.getOffset() + length);
        throw cursor.createError("operator too long");
      }
    }
    while (!nonstandard && length > 1 && isSign(cursor.peekCharacter(length - 1))) {
      length--;
    }
    return length;
  }

  private boolean startsComment(int distance) {
    int first = cursor.peekCharacter(distance);
    int second = cursor.peekCharacter(distance + 1);
    return (first == '-' && second == '-') || (first == '/' && second == '*');
  }

  private static int getOperatorType(String operator) {
    return switch (operator) {
      case "=" -> EQUAL;
      case "<>" -> NOT_EQUAL;
      case "<" -> LTH;
      case "<=" -> LEQ;
      case ">" -> GTH;
      case ">=" -> GEQ;
      case "+" -> PLUS;
      case "-" -> MINUS;
      case "*" -> MULTIPLY;
      case "/" -> DIVIDE;
      case "%" -> MODULAR;
      case "^" -> EXP;
      case "=>" -> EQUAL_GTH;
      default -> OP_CHARS;
    };
  }

  private SqlToken createString(String value) {
    return cursor.createToken(SQLParser.StringConstant, value);
  }

  private static String truncateIdentifier(String name) {
    return Utf8.truncateText(name, Identifiers.MAX_LENGTH_BYTES);
  }

  private static boolean isSign(int character) {
    return character == '+' || character == '-';
  }
}
