package io.kindb.bench.differential;

import io.kindb.bench.comparison.Choices;
import io.kindb.bench.comparison.TestConnection;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Generates, runs and replays the case of one seed. Not thread-safe. */
record CaseRunner(Connections connections, long seed) {
  /**
   * @param experiments a second connection to the reference
   * @param observer a second connection to the subject; null for a PostgreSQL, which blocks it
   *     during DDL
   */
  record Connections(
      TestConnection reference,
      TestConnection subject,
      TestConnection experiments,
      @Nullable TestConnection observer) {}

  /** Runs the case until its last statement or until an unexplained difference. */
  CaseResult runCase(int statementCount, boolean changesSchema) throws SQLException {
    var choices = new Choices(new SplittableRandom(seed));
    SchemaSpec schema = SchemaGenerator.generateSchema(choices, getNamePrefix());
    var generator = new StatementGenerator(choices, getNamePrefix(), changesSchema);
    CaseResult result;
    try (var execution = new CaseExecution(connections, getNamePrefix(), schema)) {
      result = continueCase(execution, generator, statementCount);
    }
    // Inside a transaction, a difference in rows shows only at a later statement. A replay that
    // reads the rows after each write finds the statement that caused it. If that replay finds
    // nothing, the reads themselves hide the difference, and the original result stands.
    while (result.unexplained() != null && !result.unexplained().transaction().isEmpty()) {
      try (var execution = new CaseExecution(connections, getNamePrefix(), schema)) {
        replayWithReads(execution, result.script(), result.unexplained().transaction().size() + 1);
        if (!execution.needsRollback()) {
          return execution.hasDiverged() ? execution.getResult() : result;
        }
        int replayedCount = execution.getStatementCount();
        result = continueCase(execution, generator, statementCount);
        if (result.script().size() == replayedCount + 1) {
          break;
        }
      }
    }
    return result;
  }

  CaseResult replayScript(SchemaSpec schema, List<TestStatement> script) throws SQLException {
    try (var execution = new CaseExecution(connections, getNamePrefix(), schema)) {
      execution.setReadsInsideTransactions(
          script.getLast().isWrite() || script.getLast() instanceof TestStatement.SchemaChange);
      for (int index = 0; index < script.size() && !execution.hasDiverged(); index++) {
        execution.runStatement(script.get(index));
      }
      return execution.getResult();
    }
  }

  private String getNamePrefix() {
    return "case" + seed + "_";
  }

  private static CaseResult continueCase(
      CaseExecution execution, StatementGenerator generator, int statementCount)
      throws SQLException {
    execution.setReadsInsideTransactions(false);
    while (execution.getStatementCount() < statementCount && !execution.hasDiverged()) {
      // The last statement ends any transaction, and has the final contents compared.
      execution.runStatement(
          execution.getStatementCount() == statementCount - 1
              ? new TestStatement.Control("COMMIT")
              : execution.generateStatement(generator));
    }
    return execution.getResult();
  }

  /** Stops at the first difference in the last {@code readCount} statements. */
  private static void replayWithReads(
      CaseExecution execution, List<TestStatement> script, int readCount) throws SQLException {
    for (int index = 0; index < script.size() && !execution.hasDiverged(); index++) {
      boolean reads = index >= script.size() - readCount;
      if (reads && execution.needsRollback()) {
        return;
      }
      execution.setReadsInsideTransactions(reads);
      execution.runStatement(script.get(index));
    }
  }
}
