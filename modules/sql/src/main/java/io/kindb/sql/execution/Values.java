package io.kindb.sql.execution;

import io.kindb.sql.expression.BoundExpression;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Rows that are given as expressions. */
public record Values(List<List<BoundExpression>> rows) implements Operator {
  /** The input of a SELECT that has no FROM clause. */
  public static final Values ONE_EMPTY_ROW = new Values(List.of(List.of()));

  @Override
  public RowSource open(Frame frame, long rowLimit) {
    if (rows.size() == 1) {
      return RowSource.ofBatch(
          frame.evaluateOnce(
              row -> Collections.singletonList(frame.evaluateAll(rows.getFirst(), row))));
    }
    // Each input row holds its index, so that the subqueries of a batch run concurrently.

    return frame
        .createSource(
            IntStream.range(0, rows.size()).mapToObj(index -> new Object[] {index}).iterator())
        .flatMapBatches(
            batch ->
                createWindow(frame, batch)
                    .processRows(
                        batch,
                        indexes ->
                            RowSource.ofBatch(
                                frame.evaluateRows(
                                    indexes,
                                    row -> frame.evaluateAll(rows.get((Integer) row[0]), row)))));
  }

  private RowWindow createWindow(Frame frame, List<@Nullable Object[]> indexes) {
    boolean single =
        indexes.stream().anyMatch(row -> frame.requiresSingleRows(rows.get((Integer) row[0])));
    return new RowWindow(single ? 1 : RowSource.BATCH_SIZE, false);
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of(rows.size() == 1 ? "Result" : "Values Scan");
  }
}
