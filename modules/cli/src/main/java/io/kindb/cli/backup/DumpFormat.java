package io.kindb.cli.backup;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The comments of a dump that {@link Restore} interprets. Other clients ignore them. */
final class DumpFormat {
  static final String HEADER_PREFIX = "-- KinDB dump, format ";
  static final String HEADER = HEADER_PREFIX + "1";

  /** Follows the header if {@link SessionDependentChecks} had the corrected text search. */
  static final String TESTED_CHECKS = "-- KinDB checks tested, semantics 6";

  static final String FOOTER = "-- KinDB dump complete";
  static final String END_OF_ROWS = "\\.";

  private static final List<String> PLACEMENT_CLAUSES =
      List.of("WITH (local='true')", "WITH (ordered='true')");

  private DumpFormat() {}

  /** Turns the placement clause of an index, which PostgreSQL refuses, into a comment. */
  static String hidePlacementClause(String statement) {
    String result = statement;
    for (String clause : PLACEMENT_CLAUSES) {
      result = replaceClause(result, clause, formatComment(clause));
    }
    return result;
  }

  static String revealPlacementClause(String statement) {
    String result = statement;
    for (String clause : PLACEMENT_CLAUSES) {
      result = replaceClause(result, formatComment(clause), clause);
    }
    return result;
  }

  private static String formatComment(String clause) {
    return "/* KinDB: " + clause + " */";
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
