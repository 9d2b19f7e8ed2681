package io.kindb.cli.backup;

import io.kindb.cli.client.CommandException;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds a dump's unsupported statements before a row is loaded. A dump creates its indexes and
 * foreign keys last, so one that fails would leave all the rows without their constraints. The
 * check runs the definitions in a transaction, which it rolls back.
 */
final class SupportCheck {
  private static final int MAX_REPORTED_COUNT = 20;
  private static final Set<String> REPORTED_SQL_STATES = Set.of("0A000", "42601");

  /** A text with a further statement is left out, since that one could commit. */
  private static final Pattern DEFINITION =
      Pattern.compile("(?i)\\s*(CREATE|ALTER|COMMENT|GRANT|REVOKE|SET|RESET)\\s[^;]*");

  private record Definition(String sql, long lineNumber) {}

  private SupportCheck() {}

  /**
   * Throws if the script is truncated, or if a statement is unsupported and the script has rows.
   */
  static void checkScript(ConnectionSource target, ScriptReader script, Progress progress)
      throws IOException, SQLException, InterruptedException {
    var definitions = new ArrayList<Definition>();
    boolean hasRows = false;
    for (String sql = script.readStatement(); sql != null; sql = script.readStatement()) {
      if (DEFINITION.matcher(sql).matches()) {
        definitions.add(new Definition(DumpFormat.revealLocalClause(sql), script.getLineNumber()));
      } else if (Restore.isCopy(sql)) {
        while (script.readRow() != null) {
          hasRows = true;
        }
      } else {
        hasRows |= sql.regionMatches(true, 0, "INSERT", 0, "INSERT".length());
      }
    }
    if (hasRows) {
      progress.printStep("Checking %,d definitions", definitions.size());
      reportProblems(listProblems(target, definitions));
    }
  }

  private static List<String> listProblems(ConnectionSource target, List<Definition> definitions)
      throws SQLException, InterruptedException {
    var problems = new ArrayList<String>();
    try (Connection connection = target.openConnection();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.setEscapeProcessing(false);
      for (Definition definition : definitions) {
        Savepoint savepoint = connection.setSavepoint();
        try {
          statement.execute(definition.sql);
        } catch (SQLException exception) {
          // Any other error may follow from an earlier one. If not, the restore reports it.
          if (REPORTED_SQL_STATES.contains(String.valueOf(exception.getSQLState()))) {
            problems.add(
                "line %d: %s"
                    .formatted(
                        definition.lineNumber,
                        String.valueOf(exception.getMessage()).lines().findFirst().orElse("")));
          }
          connection.rollback(savepoint);
        }
        connection.releaseSavepoint(savepoint);
      }
      connection.rollback();
    }
    return problems;
  }

  private static void reportProblems(List<String> problems) {
    if (!problems.isEmpty()) {
      throw new CommandException(
          "nothing was restored, because %d statements are unsupported. Change or remove them:%n%s",
          problems.size(),
          String.join(
              System.lineSeparator(),
              problems.subList(0, Math.min(problems.size(), MAX_REPORTED_COUNT))));
    }
  }
}
