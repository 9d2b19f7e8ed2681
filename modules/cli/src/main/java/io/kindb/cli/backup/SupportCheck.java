package io.kindb.cli.backup;

import io.kindb.cli.client.CommandException;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds a dump's unsupported statements before a row is loaded. A dump creates its indexes and
 * foreign keys last, so one that fails would leave all the rows without their constraints. The
 * check runs the definitions in a transaction, which it rolls back.
 */
final class SupportCheck {
  private static final int MAX_REPORTED_COUNT = 20;
  private static final Set<String> REPORTED_SQL_STATES = Set.of("0A000", "42601");

  /** Stands for a transaction block of the script, within the transaction of the check. */
  private static final String BLOCK_SAVEPOINT_NAME = "kindb_script_block";

  private record Definition(String sql, long lineNumber) {}

  private SupportCheck() {}

  /** Throws if the script is truncated, or if a statement is unsupported. */
  static BulkPlan checkScript(ConnectionSource target, ScriptReader script, Progress progress)
      throws IOException, SQLException, InterruptedException {
    var definitions = new ArrayList<Definition>();
    var queryPrefixes = new HashSet<String>();
    var plan = new BulkPlan();
    boolean inBlock = false;
    for (String sql = script.readStatement(); sql != null; sql = script.readStatement()) {
      long lineNumber = script.getLineNumber();
      plan.addStatement(sql);
      switch (ScriptStatementKind.classifyStatement(sql)) {
        case DEFINITION, SETTING ->
            definitions.add(new Definition(DumpFormat.revealPlacementClause(sql), lineNumber));
        case QUERY -> {
          // A dump can call one function for each of very many objects.
          if (queryPrefixes.add(sql.split("\\(", 2)[0])) {
            definitions.add(new Definition("EXPLAIN " + sql, lineNumber));
          }
        }
        case TEXT_COPY -> script.skipRows();
        case COPY_WITH_OPTIONS ->
            reportProblems(
                List.of("line %d: a COPY must end with FROM stdin".formatted(lineNumber)));
        case CHAINED_END -> reportProblems(List.of("line %d: AND CHAIN".formatted(lineNumber)));
        case BEGIN -> {
          if (!inBlock) {
            definitions.add(new Definition("SAVEPOINT " + BLOCK_SAVEPOINT_NAME, lineNumber));
          }
          inBlock = true;
        }
        case ROLLBACK -> {
          if (inBlock) {
            definitions.add(new Definition("ROLLBACK TO " + BLOCK_SAVEPOINT_NAME, lineNumber));
          }
          inBlock = false;
        }
        case COMMIT -> {
          if (inBlock) {
            definitions.add(new Definition("RELEASE " + BLOCK_SAVEPOINT_NAME, lineNumber));
          }
          inBlock = false;
        }
        case SAVEPOINT, ROLLBACK_TO_SAVEPOINT -> definitions.add(new Definition(sql, lineNumber));
        case DISCARD ->
            definitions.add(
                new Definition(sql.replaceFirst("(?is)DISCARD.*ALL", "RESET ALL"), lineNumber));
        case INSERT, OTHER -> {}
      }
    }
    if (inBlock) {
      throw new CommandException(
          "the script is truncated after line %d, or its last transaction has no COMMIT",
          script.getLineNumber());
    }
    progress.printStep("Checking %,d definitions", definitions.size());
    reportProblems(Retries.runWithRetries(() -> listProblems(target, definitions)));
    return plan;
  }

  private static List<String> listProblems(ConnectionSource target, List<Definition> definitions)
      throws SQLException, InterruptedException {
    var problems = new ArrayList<String>();
    try (Connection connection = target.openConnection();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.setEscapeProcessing(false);
      for (Definition definition : definitions) {
        ScriptStatementKind kind = ScriptStatementKind.classifyStatement(definition.sql);
        if (kind == ScriptStatementKind.SAVEPOINT
            || kind == ScriptStatementKind.ROLLBACK_TO_SAVEPOINT) {
          statement.execute(definition.sql);
          continue;
        }
        Savepoint savepoint = connection.setSavepoint();
        try {
          statement.execute(definition.sql);
        } catch (SQLException exception) {
          if ("40001".equals(exception.getSQLState())) {
            throw exception;
          }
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
