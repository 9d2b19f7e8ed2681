package io.kindb.sql.execution;

import io.kindb.runtime.Promise;
import io.kindb.sql.expression.BoundExpression;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a table through one path for each branch of an OR. A row is emitted by the first branch
 * whose predicate it satisfies, so removing duplicates takes no memory.
 *
 * @param columns those of the table, in the rows of {@code columnCount} columns that the predicates
 *     read
 */
public record IndexUnion(List<Branch> branches, ColumnRange columns, int columnCount)
    implements AccessPath {
  /** {@code path} finds at least the needed rows that satisfy {@code predicate}. */
  public record Branch(AccessPath path, BoundExpression predicate) {}

  @Override
  public RowSource open(Frame frame, long rowLimit) {
    List<RowSource> sources =
        branches.stream()
            .map(branch -> branch.path.openMeasuredExpecting(frame, rowLimit))
            .toList();
    return combineBranches(
        frame, new Object[columnCount], sources.stream().map(RowSource::prefetch).toList());
  }

  @Override
  public RowSource openExpecting(Frame frame, long expectedRowCount) {
    return open(frame, expectedRowCount);
  }

  @Override
  public Promise<List<RowSource>> openForRows(
      Frame frame, List<@Nullable Object[]> outerRows, long expectedRowCount) {
    return Promise.all(
            branches.stream()
                .map(branch -> branch.path.openForRows(frame, outerRows, expectedRowCount))
                .toList())
        .map(
            sourcesByBranch ->
                IntStream.range(0, outerRows.size())
                    .mapToObj(
                        index ->
                            combineBranches(
                                frame,
                                outerRows.get(index),
                                sourcesByBranch.stream()
                                    .map(sources -> sources.get(index))
                                    .toList()))
                    .toList());
  }

  private RowSource combineBranches(
      Frame frame, @Nullable Object[] outerRow, List<RowSource> sources) {
    return ConcatenatedSource.of(
        IntStream.range(0, sources.size()).boxed().toList(),
        index -> sources.get(index).mapBatches(batch -> selectRows(frame, outerRow, batch, index)));
  }

  private Promise<List<@Nullable Object[]>> selectRows(
      Frame frame, @Nullable Object[] outerRow, List<@Nullable Object[]> batch, int branchIndex) {
    return frame.evaluateRows(
        Batches.mapRows(batch, row -> columns.mergeRow(outerRow, row, 0)),
        row -> {
          for (int index = 0; index <= branchIndex; index++) {
            if (branches.get(index).predicate.isSatisfied(row, frame) != (index == branchIndex)) {
              return null;
            }
          }
          return Arrays.copyOfRange(row, columns.start(), columns.end());
        });
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of(
            "Index Union", branches.stream().map(Branch::path).toArray(Operator[]::new))
        .withConditions(branches.stream().map(Branch::predicate).toList());
  }
}
