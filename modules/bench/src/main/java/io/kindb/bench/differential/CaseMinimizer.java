package io.kindb.bench.differential;

import static java.util.Objects.requireNonNull;

import io.kindb.bench.comparison.ChunkRemover;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/**
 * Removes statements, tables and constraints from a case while it shows the same kind of
 * difference.
 */
final class CaseMinimizer implements ChunkRemover.Reduction<TestStatement> {
  private final CaseRunner runner;
  private final String signature;
  private CaseResult smallest;
  private int remainingReplayCount;

  private CaseMinimizer(CaseRunner runner, CaseResult result, int maxReplayCount) {
    this.runner = runner;
    this.signature = requireNonNull(result.unexplained()).getSignature();
    this.smallest = result;
    this.remainingReplayCount = maxReplayCount;
  }

  static CaseResult minimizeCase(CaseRunner runner, CaseResult result, int maxReplayCount)
      throws SQLException {
    var minimizer = new CaseMinimizer(runner, result, maxReplayCount);
    minimizer.replaceHistoryWithRows();
    minimizer.removeSchemaObjects();
    ChunkRemover.removeChunks(minimizer);
    minimizer.removeSchemaObjects();
    return minimizer.smallest;
  }

  @Override
  public List<TestStatement> getScript() {
    return smallest.script();
  }

  @Override
  public void tryScript(List<TestStatement> candidate) throws SQLException {
    tryCandidate(smallest.schema(), candidate);
  }

  /** Most differences depend only on the last transaction and on the state before it. */
  private void replaceHistoryWithRows() throws SQLException {
    List<TestStatement> script = smallest.script();
    Difference difference = requireNonNull(smallest.unexplained());
    int begin = script.size() - difference.transaction().size();
    // An observer's difference has the last statement in its transaction.
    List<TestStatement> lastTransaction =
        script.subList(
            difference.statement().equals(script.getLast()) ? begin - 1 : begin, script.size());
    SchemaSpec schema = smallest.committedState().schema();
    List<TestStatement> inserts = schema.createInserts(smallest.committedState().contents());
    if (!tryCandidate(schema, lastTransaction)
        && inserts.size() + lastTransaction.size() < script.size()) {
      tryCandidate(schema, Stream.concat(inserts.stream(), lastTransaction.stream()).toList());
    }
  }

  private void removeSchemaObjects() throws SQLException {
    SchemaSpec original = smallest.schema();
    if (!original.checkStatements().isEmpty() || !original.indexStatements().isEmpty()) {
      tryCandidate(
          new SchemaSpec(original.tables(), original.foreignKeys(), List.of(), List.of()),
          smallest.script());
    }
    for (TableSpec table : original.tables()) {
      SchemaSpec schema = smallest.schema();
      if (schema.tables().size() > 1) {
        tryCandidate(
            schema.removeTable(table.name()),
            smallest.script().stream()
                .filter(
                    statement ->
                        statement.equals(smallest.script().getLast())
                            || !statement.sql().contains(table.name()))
                .toList());
      }
    }
    for (ForeignKeySpec key : smallest.schema().foreignKeys()) {
      tryCandidate(smallest.schema().removeForeignKey(key), smallest.script());
    }
  }

  private boolean tryCandidate(SchemaSpec schema, List<TestStatement> script) throws SQLException {
    if (remainingReplayCount-- <= 0) {
      return false;
    }
    CaseResult result = runner.replayScript(schema, script);
    Difference difference = result.unexplained();
    boolean isReproduced = difference != null && difference.getSignature().equals(signature);
    if (isReproduced) {
      smallest = result;
    }
    return isReproduced;
  }
}
