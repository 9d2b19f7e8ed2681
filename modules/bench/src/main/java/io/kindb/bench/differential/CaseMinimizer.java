package io.kindb.bench.differential;

import static java.util.Objects.requireNonNull;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Removes statements and constraints from a case while it shows the same kind of difference. */
final class CaseMinimizer {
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
    for (int chunkSize = Integer.highestOneBit(minimizer.smallest.script().size());
        chunkSize > 0;
        chunkSize /= 2) {
      minimizer.removeChunks(chunkSize);
    }
    minimizer.removeConstraints();
    return minimizer.smallest;
  }

  /** Most differences depend only on the current rows, which a few inserts can create. */
  private void replaceHistoryWithRows() throws SQLException {
    Difference difference = requireNonNull(smallest.unexplained());
    var script = new ArrayList<TestStatement>();
    for (TableSpec table : smallest.schema().tables()) {
      for (ResultRow row : difference.contentsBefore().getRows(table.name())) {
        script.add(row.createInsert(table));
      }
    }
    script.add(difference.statement());
    if (script.size() < smallest.script().size()) {
      tryCandidate(smallest.schema(), script);
    }
  }

  /** Goes backwards, so that a row's dependants are removed before the row is tried. */
  private void removeChunks(int chunkSize) throws SQLException {
    for (int end = smallest.script().size() - 1;
        end > 0;
        end = Math.min(end - chunkSize, smallest.script().size() - 1)) {
      var script = new ArrayList<>(smallest.script());
      script.subList(Math.max(0, end - chunkSize), end).clear();
      tryCandidate(smallest.schema(), script);
    }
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
