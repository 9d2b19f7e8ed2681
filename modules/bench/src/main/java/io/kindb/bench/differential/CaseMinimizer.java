package io.kindb.bench.differential;

import static java.util.Objects.requireNonNull;

import io.kindb.bench.comparison.ChunkRemover;
import io.kindb.bench.comparison.ResultRow;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Removes statements and constraints from a case while it shows the same kind of difference. */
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
    ChunkRemover.removeChunks(minimizer);
    minimizer.removeConstraints();
    return minimizer.smallest;
  }

  /** Most differences depend only on the current rows, which a few inserts can create. */
  private void replaceHistoryWithRows() throws SQLException {
    Difference difference = requireNonNull(smallest.unexplained());
    var script = new ArrayList<TestStatement>();
    for (TableSpec table : smallest.schema().tables()) {
      for (ResultRow row : difference.contentsBefore().getRows(table.name())) {
        script.add(table.createInsert(row));
      }
    }
    script.add(difference.statement());
    if (script.size() < smallest.script().size()) {
      tryCandidate(smallest.schema(), script);
    }
  }

  @Override
  public List<TestStatement> getScript() {
    return smallest.script();
  }

  @Override
  public void tryScript(List<TestStatement> candidate) throws SQLException {
    tryCandidate(smallest.schema(), candidate);
  }

  private void removeConstraints() throws SQLException {
    SchemaSpec original = smallest.schema();
    tryCandidate(
        new SchemaSpec(original.tables(), original.foreignKeys(), List.of()), smallest.script());
    for (ForeignKeySpec key : original.foreignKeys()) {
      var foreignKeys = new ArrayList<>(smallest.schema().foreignKeys());
      foreignKeys.remove(key);
      tryCandidate(
          new SchemaSpec(original.tables(), foreignKeys, smallest.schema().indexStatements()),
          smallest.script());
    }
  }

  private void tryCandidate(SchemaSpec schema, List<TestStatement> script) throws SQLException {
    if (remainingReplayCount-- > 0) {
      CaseResult result = runner.replayScript(schema, script);
      Difference difference = result.unexplained();
      if (difference != null && difference.getSignature().equals(signature)) {
        smallest = result;
      }
    }
  }
}
