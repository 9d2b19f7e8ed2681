package io.kindb.sql.parser;

import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import org.antlr.v4.runtime.CommonToken;
import org.antlr.v4.runtime.Token;

/**
 * A token with its range in the source text. {@link #getText} is its value: an identifier or
 * keyword case-folded, a string unescaped.
 */
class SqlToken extends CommonToken {
  private static final long serialVersionUID = 1;
  private static final int MAX_QUOTED_LENGTH = 100;

  private final String sql;

  SqlToken(int type, String value, String sql, int startOffset, int endOffset) {
    super(type, value);
    this.sql = sql;
    this.start = startOffset;
    this.stop = endOffset - 1;
  }

  /** Creates a token that has the source range of {@code original}. */
  SqlToken(int type, String value, SqlToken original) {
    this(type, value, original.sql, original.start, original.stop + 1);
  }

  /** Returns the source text from this token through {@code last}. */
  String getSourceText(Token last) {
    return sql.substring(start, last.getStopIndex() + 1);
  }

  SqlException createSyntaxError() {
    return createErrorNear("syntax error");
  }

  /** Returns a 42601 error that describes {@code problem} and quotes this token. */
  SqlException createErrorNear(String problem) {
    String location =
        start == sql.length()
            ? " at end of input"
            : " at or near \""
                + sql.substring(start, Math.min(stop + 1, start + MAX_QUOTED_LENGTH))
                + "\"";
    return addPosition(new SqlException(SqlState.SYNTAX_ERROR, problem + location));
  }

  /** Sets the error's position to this token's, counted in characters from 1. */
  SqlException addPosition(SqlException error) {
    return error.withField(
        SqlException.Field.POSITION, Integer.toString(sql.codePointCount(0, start) + 1));
  }
}
