package io.kindb.sql.search;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.sql.text.Utf8;
import java.util.function.Function;

/** Parses the text format of {@code tsquery}, which is also the input of {@code to_tsquery}. */
public final class TsQueryParser {
  private static final int MAX_NESTING_DEPTH = 200;
  private static final int MAX_CACHED_LENGTH = 512;

  /** A statement tests one query against many rows. */
  private static final Cache<String, TsQuery> QUERIES_BY_TEXT =
      Caffeine.newBuilder().maximumSize(128).executor(Runnable::run).build();

  private final LexemeReader reader;
  private final Function<TsQuery.Operand, TsQuery> normalizer;
  private int depth;

  private TsQueryParser(String text, Function<TsQuery.Operand, TsQuery> normalizer) {
    reader = new LexemeReader(text, "tsquery");
    this.normalizer = normalizer;
  }

  public static TsQuery parseText(String text) {
    return text.length() <= MAX_CACHED_LENGTH
        ? QUERIES_BY_TEXT.get(text, TsQueryParser::parseLexemes)
        : parseLexemes(text);
  }

  private static TsQuery parseLexemes(String text) {
    return parseText(
        text,
        operand -> {
          TsVector.checkLexemeLength(Utf8.countBytes(operand.lexeme()));
          return operand;
        });
  }

  /** {@code normalizer} replaces each operand, with an empty query for a stop word. */
  static TsQuery parseText(String text, Function<TsQuery.Operand, TsQuery> normalizer) {
    var parser = new TsQueryParser(text, normalizer);
    TsQuery query =
        parser.reader.skipSpaces()
            ? parser.readChain(TsQuery.Operator.OR).query()
            : TsQuery.Empty.INSTANCE;
    if (parser.reader.skipSpaces()) {
      throw parser.reader.createSyntaxError();
    }
    return query;
  }

  public static int checkDistance(int distance) {
    if (distance < 0 || distance > TsQuery.MAX_DISTANCE) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "distance in phrase operator must be an integer value between zero and %d inclusive"
              .formatted(TsQuery.MAX_DISTANCE));
    }
    return distance;
  }

  private QueryPart readChain(TsQuery.Operator operator) {
    QueryPart chain = readLink(operator);
    for (int distance = readOperator(operator); distance >= 0; distance = readOperator(operator)) {
      chain = chain.combine(operator, distance, readLink(operator));
    }
    return chain;
  }

  private QueryPart readLink(TsQuery.Operator operator) {
    return switch (operator) {
      case OR -> readChain(TsQuery.Operator.AND);
      case AND -> readChain(TsQuery.Operator.PHRASE);
      case PHRASE -> readFactor();
    };
  }

  /** Returns the operator's distance, or -1 if it does not follow. */
  private int readOperator(TsQuery.Operator operator) {
    reader.skipSpaces();
    if (!reader.acceptText(
        switch (operator) {
          case OR -> "|";
          case AND -> "&";
          case PHRASE -> "<";
        })) {
      return -1;
    }
    if (operator != TsQuery.Operator.PHRASE) {
      return 0;
    }
    int distance = reader.acceptText("-") ? 1 : checkDistance(reader.readNumber());
    if (!reader.acceptText(">")) {
      throw reader.createSyntaxError();
    }
    return distance;
  }

  private QueryPart readFactor() {
    if (++depth > MAX_NESTING_DEPTH) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX,
          "a tsquery can have at most %d levels of parentheses and negations"
              .formatted(MAX_NESTING_DEPTH));
    }
    reader.skipSpaces();
    QueryPart factor =
        reader.acceptText("!")
            ? readFactor().negate()
            : reader.acceptText("(") ? readParenthesized() : readOperand();
    depth--;
    return factor;
  }

  private QueryPart readParenthesized() {
    QueryPart part = readChain(TsQuery.Operator.OR);
    if (!reader.acceptText(")")) {
      throw reader.createSyntaxError();
    }
    return part;
  }

  private QueryPart readOperand() {
    if (reader.acceptText(":")) {
      throw reader.createSyntaxError();
    }
    String lexeme = reader.readLexeme("!&|()<");
    int weightMask = 0;
    boolean isPrefix = false;
    if (reader.acceptText(":")) {
      for (int index = reader.acceptAny("*DCBAdcba");
          index >= 0;
          index = reader.acceptAny("*DCBAdcba")) {
        isPrefix |= index == 0;
        weightMask |= index == 0 ? 0 : 1 << ((index - 1) % 4);
      }
    }
    return QueryPart.of(normalizer.apply(new TsQuery.Operand(lexeme, weightMask, isPrefix)));
  }
}
