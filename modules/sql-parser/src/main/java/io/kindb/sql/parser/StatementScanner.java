package io.kindb.sql.parser;

import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.CASE;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.DOT;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.END;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.LEFT_BRACKET;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.LEFT_PAREN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RIGHT_BRACKET;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.RIGHT_PAREN;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SEMI_COLON;
import static org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.VALUES;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.Token;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser;

/** Splits SQL text into the token lists of its statements, and limits their length and nesting. */
final class StatementScanner {
  /** Bounds the parse tree's memory. Rows that {@link ConstantRows} folds do not count. */
  static final int MAX_TOKEN_COUNT = 250_000;

  /** Bounds the parsing time, because the grammar looks ahead across each parenthesized part. */
  static final int MAX_BRACKET_DEPTH = 100;

  /**
   * The levels that DDL puts around a stored expression, as in {@code CREATE TABLE t (CHECK (x))}.
   */
  private static final int DEFINITION_DEPTH = 2;

  private final SourceCursor cursor;
  private final Tokenizer tokenizer;
  private final int maxQueryTokenCount;

  /** Over all statements so far. A folded value counts as one token. */
  private int queryTokenCount;

  private int punctuationCount;

  StatementScanner(String sql, int maxQueryTokenCount) {
    this.maxQueryTokenCount = maxQueryTokenCount;
    cursor = new SourceCursor(sql);
    tokenizer = new Tokenizer(cursor);
  }

  /** Skips empty statements and returns whether another statement follows. */
  boolean skipToStatement() {
    SqlToken token;
    do {
      token = tokenizer.scanToken();
    } while (token.getType() == SEMI_COLON);
    cursor.setOffset(token.getStartIndex());
    return token.getType() != Token.EOF;
  }

  /** Returns the next statement's tokens. The last one is EOF, in the place of any semicolon. */
  List<SqlToken> scanStatement() {
    List<SqlToken> tokens = new ArrayList<>();
    int depth = 0;
    // Only CREATE RULE has semicolons inside it. CASE and END do not count, as they can be aliases.
    int parenthesisDepth = 0;
    while (true) {
      SqlToken token = tokenizer.scanToken();
      int type = token.getType();
      if (type == Token.EOF || (type == SEMI_COLON && parenthesisDepth <= 0)) {
        tokens.add(new SqlToken(Token.EOF, "", token));
        return tokens;
      }
      if (Keywords.isKeyword(type) && !tokens.isEmpty() && tokens.getLast().getType() == DOT) {
        token.setType(SQLParser.Identifier);
      }
      tokens.add(token);
      queryTokenCount++;
      punctuationCount +=
          type == SQLParser.COMMA || type == DOT || type == LEFT_PAREN || type == RIGHT_PAREN
              ? 1
              : 0;
      depth += getDepthChange(token.getType());
      parenthesisDepth += (type == LEFT_PAREN || type == RIGHT_PAREN) ? getDepthChange(type) : 0;
      if (token.getType() == VALUES) {
        queryTokenCount +=
            ConstantRows.foldLeadingRows(
                cursor, tokenizer, tokens, maxQueryTokenCount - queryTokenCount);
      }
      checkLimits(
          token, isDefinition(tokens.getFirst()) ? depth - DEFINITION_DEPTH : depth, tokens.size());
    }
  }

  /** Returns the number of names, keywords, operators and values in all statements so far. */
  int getNodeCount() {
    return queryTokenCount - punctuationCount;
  }

  static boolean isDefinition(SqlToken firstToken) {
    return firstToken.getType() == SQLParser.CREATE || firstToken.getType() == SQLParser.ALTER;
  }

  /** Returns 1 for a token that opens a bracketed part, -1 for one that closes it, or 0. */
  static int getDepthChange(int tokenType) {
    return switch (tokenType) {
      case LEFT_PAREN, LEFT_BRACKET, CASE -> 1;
      case RIGHT_PAREN, RIGHT_BRACKET, END -> -1;
      default -> 0;
    };
  }

  private void checkLimits(SqlToken token, int depth, int tokenCount) {
    if (depth > MAX_BRACKET_DEPTH) {
      throw token.addPosition(
          new SqlException(
              SqlState.STATEMENT_TOO_COMPLEX,
              "statement nests parentheses, brackets and CASE more than %d levels deep"
                  .formatted(MAX_BRACKET_DEPTH)));
    }
    if (tokenCount > MAX_TOKEN_COUNT) {
      throw token.addPosition(
          new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "statement has more than %d tokens".formatted(MAX_TOKEN_COUNT)));
    }
    if (queryTokenCount > maxQueryTokenCount) {
      throw token.addPosition(
          new SqlException(
                  SqlState.PROGRAM_LIMIT_EXCEEDED,
                  "query has more than %d tokens and values".formatted(maxQueryTokenCount))
              .withField(SqlException.Field.HINT, "Send it in parts, or use COPY."));
    }
  }
}
