package io.kindb.sql.parser;

import io.kindb.catalog.SqlException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Recognizes PostgreSQL's features in a statement that the grammar rejects. The grammar has gaps,
 * and a feature that KinDB lacks must not be reported as a syntax error.
 */
final class UnsupportedSyntax {
  private static final String OBJECT_KINDS =
      """
      access method|aggregate|cast|collation|conversion|database|default privileges|domain|event trigger|\
      extension|foreign|function|group|language|large object|materialized view|operator|owned|policy|procedure|\
      publication|role|routine|rule|server|statistics|subscription|system|tablespace|text search|transform|\
      (?:constraint )?trigger|type|user|(?:recursive )?view""";

  private static final Pattern STATEMENT =
      Pattern.compile(
          "((?:create(?: or replace)?(?: temp| temporary)?|alter|drop) (?:"
              + OBJECT_KINDS
              + ")"
              + "|call|cluster|do|grant|import foreign schema|merge into|reassign owned|refresh|reindex|revoke|security label) ");

  private static final Pattern CLAUSE =
      Pattern.compile(
          " (group by (?:all|distinct)|is (?:not )?(?:\\S+ )?normalized|for read only|only \\(|all in tablespace|restart|for \\? from|in \\( \\( select) ");

  private static final Pattern SCHEMA_ELEMENT =
      Pattern.compile("create schema .+ (?:create|grant) ");

  private UnsupportedSyntax() {}

  /** Returns the 0A000 error for {@code tokens}, or else {@code syntaxError}. */
  static SqlException explainError(List<SqlToken> tokens, SqlException syntaxError) {
    String outline =
        tokens.stream().map(UnsupportedSyntax::describeToken).collect(Collectors.joining(" "));
    Matcher statement = STATEMENT.matcher(outline);
    if (statement.lookingAt()) {
      return tokens
          .getFirst()
          .addPosition(SqlException.createUnsupported(statement.group(1).toUpperCase(Locale.ROOT)));
    }
    if (SCHEMA_ELEMENT.matcher(outline).lookingAt()) {
      return SqlException.createUnsupported("CREATE SCHEMA with schema elements");
    }
    Matcher clause = CLAUSE.matcher(outline);
    return clause.find()
        ? SqlException.createUnsupported(clause.group(1).toUpperCase(Locale.ROOT))
        : syntaxError;
  }

  /** Hides the text of names and strings, which could otherwise be read as keywords. */
  private static String describeToken(SqlToken token) {
    int type = token.getType();
    return Keywords.isKeyword(type) || StatementScanner.getDepthChange(type) != 0
        ? token.getText()
        : "?";
  }
}
