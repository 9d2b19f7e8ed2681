package io.kindb.sql.parser;

import io.kindb.catalog.SqlException;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.Token;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser;

/** Removes users' data from SQL text, for logs and reports. */
public final class LiteralMasker {
  private static final Pattern PARAMETER = Pattern.compile("\\$(\\d{1,5})");

  private LiteralMasker() {}

  /**
   * Returns {@code sql} on one line, without comments, and with a question mark for each constant.
   * An ellipsis replaces everything from an invalid or truncated token on.
   */
  public static String maskLiterals(String sql) {
    return replaceLiterals(sql, () -> "?");
  }

  /** As {@link #maskLiterals}, but with parameters that are numbered after those of {@code sql}. */
  public static String normalizeQuery(String sql) {
    int lastNumber =
        PARAMETER
            .matcher(maskLiterals(sql))
            .results()
            .mapToInt(match -> Integer.parseInt(match.group(1)))
            .max()
            .orElse(0);
    var numbers = IntStream.iterate(lastNumber + 1, number -> number + 1).iterator();
    return replaceLiterals(sql, () -> "$" + numbers.nextInt());
  }

  private static String replaceLiterals(String sql, Supplier<String> replacement) {
    var tokenizer = new Tokenizer(new SourceCursor(sql));
    var masked = new StringBuilder();
    int previousEnd = 0;
    boolean followsPassword = false;
    try {
      for (SqlToken token = tokenizer.scanToken();
          token.getType() != Token.EOF;
          token = tokenizer.scanToken()) {
        if (token.getStartIndex() > previousEnd && !masked.isEmpty()) {
          masked.append(' ');
        }
        masked.append(
            isLiteral(token) || (followsPassword && isIdentifier(token))
                ? replacement.get()
                : token.getSourceText(token));
        followsPassword = token.getType() == SQLParser.PASSWORD;
        previousEnd = token.getStopIndex() + 1;
      }
    } catch (SqlException _) {
      masked.append(" ...");
    }
    // A quoted identifier may hold a line break.
    return masked.toString().replaceAll("[\\p{Cc}\\p{Zl}\\p{Zp}]", " ");
  }

  /** A password in the wrong quotes, or in none, is a syntax error but still a secret. */
  private static boolean isIdentifier(SqlToken token) {
    return token.getType() == SQLParser.Identifier || token.getType() == SQLParser.QuotedIdentifier;
  }

  private static boolean isLiteral(SqlToken token) {
    return token.getType() == SQLParser.StringConstant
        || token.getType() == SQLParser.Integer
        || token.getType() == SQLParser.Numeric;
  }
}
