package io.kindb.bench.differential;

import io.kindb.bench.comparison.Choices;
import io.kindb.bench.comparison.TestConnection;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;

/** Generates, runs and replays cases on one set of connections. Not thread-safe. */
record CaseRunner(Connections connections) {
  /**
   * @param experiments a second connection to the reference
   */
  record Connections(
      TestConnection reference, TestConnection subject, TestConnection experiments) {}

  /** Runs the case of {@code seed} until its last statement or until the systems diverge. */
  CaseResult runCase(long seed, int statementCount) throws SQLException {
    var choices = new Choices(new SplittableRandom(seed));
    SchemaSpec schema = SchemaGenerator.generateSchema(choices, "case" + seed + "_");
    var generator = new StatementGenerator(choices, schema);
    CaseResult result;
    try (var execution = new CaseExecution(connections, schema, false)) {
      for (int count = 1; count <= statementCount && !execution.hasDiverged(); count++) {
        // The last statement ends any transaction, and has the final contents compared.
        execution.runStatement(
            count == statementCount
                ? new TestStatement.Control("COMMIT")
                : execution.generateStatement(generator));
      }
      result = execution.getResult();
    }
    return locateInTransaction(result);
  }

  /**
   * Inside a transaction, a difference in rows shows only at a later statement. A replay that reads
   * the rows after each write finds the statement that caused it. If that replay finds nothing, the
   * reads themselves hide the difference, and the original result stands.
   */
  private CaseResult locateInTransaction(CaseResult result) throws SQLException {
    Difference difference = result.unexplained();
    if (difference == null || difference.transaction().isEmpty()) {
      return result;
    }
    try (var execution = new CaseExecution(connections, result.schema(), true)) {
      runScript(execution, result.script());
      return execution.hasDiverged() ? execution.getResult() : result;
    }
  }

  CaseResult replayScript(SchemaSpec schema, List<TestStatement> script) throws SQLException {

    try (var execution = new CaseExecution(connections, schema, script.getLast().isWrite())) {
      runScript(execution, script);
      return execution.getResult();
    }
  }

  private static void runScript(CaseExecution execution, List<TestStatement> script)
      throws SQLException {
    for (int index = 0; index < script.size() && !execution.hasDiverged(); index++) {
      execution.runStatement(script.get(index));
    }
  }
}
