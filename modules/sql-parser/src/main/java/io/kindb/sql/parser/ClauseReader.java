package io.kindb.sql.parser;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.ast.Expression;
import io.kindb.sql.ast.QualifiedName;
import io.kindb.sql.ast.TypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.antlr.v4.runtime.Token;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser;

/** Reads a text that the grammar does not check. It passes expressions and types on as text. */
abstract class ClauseReader extends TokenReader {
  private final SqlToken endToken;

  /** The last of {@code tokens} is EOF. */
  ClauseReader(List<SqlToken> tokens, String subject) {
    super(tokens, subject);
    endToken = tokens.getLast();
  }

  /** Returns the tokens of {@code text}, the last of which is EOF. */
  static List<SqlToken> scanTokens(String text) {
    var tokenizer = new Tokenizer(new SourceCursor(text));
    var tokens = new ArrayList<SqlToken>();
    do {
      tokens.add(tokenizer.scanToken());
    } while (tokens.getLast().getType() != Token.EOF);
    return tokens;
  }

  final SqlException createSyntaxError() {
    return (tokenIndex < tokens.size() ? tokens.get(tokenIndex) : endToken).createSyntaxError();
  }

  final void requireWord(String word) {
    if (!acceptWord(word)) {
      throw createSyntaxError();
    }
  }

  /** Consumes {@code words} if they all follow in this order. */
  final boolean acceptPhrase(String... words) {
    int startIndex = tokenIndex;
    boolean isPresent = Stream.of(words).allMatch(this::acceptWord);
    tokenIndex = isPresent ? tokenIndex : startIndex;
    return isPresent;
  }

  final boolean isString() {
    return hasNext() && tokens.get(tokenIndex).getType() == SQLParser.StringConstant;
  }

  final String readString() {
    if (!isString()) {
      throw createSyntaxError();
    }
    return tokens.get(tokenIndex++).getText();
  }

  final boolean isIdentifier() {
    int type = hasNext() ? tokens.get(tokenIndex).getType() : Token.EOF;
    return type == SQLParser.Identifier
        || type == SQLParser.QuotedIdentifier
        || type == SQLParser.DOLLAR_NUMBER
        || Keywords.isKeyword(type);
  }

  final String readIdentifier() {
    if (!isIdentifier()) {
      throw createSyntaxError();
    }
    return tokens.get(tokenIndex++).getText();
  }

  /** Reads identifiers that are separated by dots. */
  final List<String> readPath() {
    var names = new ArrayList<String>();
    do {
      names.add(readIdentifier());
    } while (acceptWord("."));
    return names;
  }

  final QualifiedName readQualifiedName() {
    return convertPath(readPath());
  }

  static QualifiedName convertPath(List<String> names) {
    if (names.size() > 2) {
      throw SqlException.createUnsupported("the name " + String.join(".", names));
    }
    return new QualifiedName(names.size() == 2 ? names.getFirst() : null, names.getLast());
  }

  final <T> List<T> readList(Supplier<T> reader) {
    var items = new ArrayList<T>();
    do {
      items.add(reader.get());
    } while (acceptWord(","));
    return items;
  }

  /** Reads a list in parentheses, which may be empty. */
  final <T> List<T> readEnclosedList(Supplier<T> reader) {
    requireWord("(");
    List<T> items = isWord(")") ? List.of() : readList(reader);
    requireWord(")");
    return items;
  }

  /**
   * Reads up to the end of the statement, or to one of {@code terminators} outside brackets and
   * CASE.
   */
  final String readText(String... terminators) {
    int startIndex = tokenIndex;
    for (int depth = 0; hasNext(); tokenIndex++) {
      // A keyword after a dot or AS is a name.
      boolean isName =
          tokenIndex > startIndex
              && List.of(SQLParser.DOT, SQLParser.AS).contains(tokens.get(tokenIndex - 1).getType())
              && isIdentifier();
      if (!isName && depth == 0 && isWord(terminators)) {
        break;
      }
      depth =
          Math.max(
              0,
              depth
                  + (isName
                      ? 0
                      : StatementScanner.getDepthChange(tokens.get(tokenIndex).getType())));
    }
    if (tokenIndex == startIndex) {
      throw createSyntaxError();
    }
    return getTextFrom(startIndex);
  }

  /** Returns the source of the tokens from {@code startIndex} to the last one that was read. */
  final String getTextFrom(int startIndex) {
    return tokens.get(startIndex).getSourceText(tokens.get(tokenIndex - 1));
  }

  /** Reads a type that ends as in {@link #readText}. */
  final TypeName readType(String... terminators) {
    int startIndex = tokenIndex;
    String text = readText(terminators);
    if (text.matches("(?i)(pg_catalog\\.)?\"?trigger\"?")) {
      return TypeName.of("trigger");
    }
    try {
      if (SqlParser.parseExpression("NULL::" + text)
          instanceof Expression.Cast(Expression.Literal _, TypeName type)) {
        return type;
      }
    } catch (SqlException error) {
      if (error.getSqlState() != SqlState.SYNTAX_ERROR) {
        throw tokens.get(startIndex).addPosition(error);
      }
    }
    throw tokens.get(startIndex).createSyntaxError();
  }
}
