package io.kindb.sql.execution;

import io.kindb.catalog.RowProjection;
import io.kindb.transaction.ValueCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An unordered scan of a table's rows that has the partitions drop columns and rows. It may still
 * emit both, so the conditions are applied again above it.
 *
 * @param columnIds the columns that the statement reads
 * @param summedColumnIds see {@link RowProjection}
 */
public record ProjectedScan(
    IndexScan scan, int[] columnIds, List<IndexScan.Bound> conditions, int[] summedColumnIds)
    implements Operator {
  /** Every request to every partition carries the conditions, so it omits those beyond this. */
  private static final int MAX_CONDITION_BYTES = 1 << 10;

  @Override
  public RowSource open(Frame frame, long rowLimit) {
    // Projected rows have no keys by which the partitions could be merged.
    if (frame.isStableOrderRequired() && scan.prefix().values().isEmpty()) {
      return scan.open(frame, rowLimit);
    }
    return RowSource.defer(
        frame.evaluateOnce(
            row -> {
              RowProjection projection = createProjection(frame, row);
              return scan.openRanges(
                  frame,
                  row,
                  rowLimit,
                  range -> {
                    ValueCursor cursor = frame.getRowReads().scanValues(range, projection);
                    return () ->
                        cursor
                            .fetchValues()
                            .then(
                                rows -> {
                                  frame.holdBatch(cursor, this, cursor.getHeldBytes());
                                  return frame.emitBatch(rows);
                                });
                  });
            }));
  }

  private RowProjection createProjection(Frame frame, @Nullable Object[] row) {
    var encoded = new ArrayList<RowProjection.Condition>();
    long remainingBytes = MAX_CONDITION_BYTES;
    for (IndexScan.Bound condition : conditions) {
      RowProjection.Condition encodedCondition = condition.encodeCondition(frame, row);
      if (encodedCondition != null && encodedCondition.key().length < remainingBytes) {
        remainingBytes -= encodedCondition.key().length + 1;
        encoded.add(encodedCondition);
      }
    }
    return new RowProjection(
        scan.source().table().getTable().columns(), columnIds, encoded, summedColumnIds);
  }

  @Override
  public RowSource openExpecting(Frame frame, long expectedRowCount) {
    return open(frame, expectedRowCount);
  }

  @Override
  public PlanDescription describe() {
    PlanDescription description = scan.describe();
    var details = new ArrayList<>(description.details());
    if (!conditions.isEmpty()) {
      details.add(
          conditions.stream()
              .map(IndexScan.Bound::describe)
              .collect(Collectors.joining(" AND ", "Partition Filter: ", "")));
    }
    return new PlanDescription(description.title(), details, List.of())
        .withConditions(description.conditions());
  }
}
