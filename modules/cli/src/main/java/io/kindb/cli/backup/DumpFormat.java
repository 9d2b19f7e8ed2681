package io.kindb.cli.backup;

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
    return replaceSuffix(statement, LOCAL_INDEX_CLAUSE, LOCAL_INDEX_COMMENT);
  }

  static String revealLocalClause(String statement) {
    return replaceSuffix(statement, LOCAL_INDEX_COMMENT, LOCAL_INDEX_CLAUSE);
  }

  private static String replaceSuffix(String text, String suffix, String replacement) {
    return text.endsWith(suffix)
        ? text.substring(0, text.length() - suffix.length()) + replacement
        : text;
  }
}
