package io.kindb.cli.backup;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The comments of a dump that {@link Restore} interprets. Other clients ignore them. */
final class DumpFormat {
  static final String HEADER_PREFIX = "-- KinDB dump, format ";
  static final String HEADER = HEADER_PREFIX + "1";
  static final String FOOTER = "-- KinDB dump complete";
  static final String END_OF_ROWS = "\\.";

  private static final String LOCAL_INDEX_CLAUSE = "WITH (local='true')";
  private static final String LOCAL_INDEX_COMMENT = "/* KinDB: " + LOCAL_INDEX_CLAUSE + " */";

  private DumpFormat() {}

  /** Turns the clause of a local index, which PostgreSQL refuses, into a comment. */
  static String hideLocalClause(String statement) {
    return replaceClause(statement, LOCAL_INDEX_CLAUSE, LOCAL_INDEX_COMMENT);
  }

  static String revealLocalClause(String statement) {
    return replaceClause(statement, LOCAL_INDEX_COMMENT, LOCAL_INDEX_CLAUSE);
  }

  /** Replaces {@code clause} in a CREATE INDEX, but not in its quoted names and strings. */
  private static String replaceClause(String statement, String clause, String replacement) {
    Matcher matcher =
        Pattern.compile("'[^']*+'|\"[^\"]*+\"|(" + Pattern.quote(clause) + ")").matcher(statement);
    while (statement.stripLeading().startsWith("CREATE INDEX") && matcher.find()) {
      if (matcher.group(1) != null) {
        return statement.substring(0, matcher.start())
            + replacement
            + statement.substring(matcher.end());
      }
    }
    return statement;
  }
}
