package io.kindb.cli.backup;

import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The statements that a restore treats differently. The first pattern that fits decides. */
enum ScriptStatementKind {
  TEXT_COPY("COPY\\b.*\\bFROM\\s+STDIN$"),
  COPY_WITH_OPTIONS("COPY\\b"),
  DEFINITION("(CREATE|ALTER|DROP|DO|COMMENT|GRANT|REVOKE)\\b"),
  /** Has a constant value, so it can be repeated on other connections. */
  SETTING(
      "(RE)?SET\\b(?!\\s+CONSTRAINTS\\b)|SELECT\\s+(pg_catalog\\.)?set_config\\((\\s*'[^']*'\\s*,){2}\\s*(true|false)\\s*\\)$"),
  DISCARD("DISCARD\\b"),
  INSERT("INSERT\\b"),
  QUERY("SELECT\\b"),
  CHAINED_END("(COMMIT|END|ROLLBACK|ABORT)\\b.*\\bAND\\s+CHAIN"),
  BEGIN("(BEGIN|START)\\b"),
  SAVEPOINT("(SAVEPOINT|RELEASE)\\b"),
  ROLLBACK_TO_SAVEPOINT("ROLLBACK\\s+(\\w+\\s+)?TO\\b"),
  ROLLBACK("(ROLLBACK|ABORT)\\b"),
  COMMIT("(COMMIT|END)\\b"),
  OTHER("");

  private static final Pattern QUOTED_TEXT_OR_COMMENT =
      Pattern.compile("(?s)('[^']*+'|\"[^\"]*+\")|/\\*.*?\\*/|--[^\\n]*+");

  private final Pattern prefix;

  ScriptStatementKind(String prefix) {
    this.prefix = Pattern.compile(prefix, Pattern.CASE_INSENSITIVE | Pattern.DOTALL);
  }

  static ScriptStatementKind classifyStatement(String sql) {
    String text = QUOTED_TEXT_OR_COMMENT.matcher(sql).replaceAll("$1 ").strip();
    return Stream.of(values())
        .filter(kind -> kind.prefix.matcher(text).lookingAt())
        .findFirst()
        .orElseThrow();
  }

  /** Transaction control decides which earlier settings last. */
  boolean affectsSettings() {
    return switch (this) {
      case SETTING, DISCARD, BEGIN, SAVEPOINT, ROLLBACK_TO_SAVEPOINT, ROLLBACK, COMMIT -> true;
      case TEXT_COPY, COPY_WITH_OPTIONS, CHAINED_END, DEFINITION, INSERT, QUERY, OTHER -> false;
    };
  }
}
