package io.kindb.sql.execution;

import io.kindb.sql.expression.BoundExpression;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Groups rows in a {@link GroupTable}. Without keys there is always exactly one group.
 *
 * <p>The result for a group is the {@code retained} columns of its first row, extended with the
 * keys from {@code inputColumnCount} on and the result of each call at its index. So expressions
 * above this operator read grouped columns where those below it do.
 *
 * @param groupingSets if there are any, a row joins one group for each, with the keys at its
 *     indexes. The other keys and their columns are NULL, and the index of the set follows the keys
 * @param deterministic true if equal rows have equal keys and inputs
 * @param inputOrder null unless the input is sorted by columns that are equal in a group
 */
public record Aggregate(
    Operator input,
    int inputColumnCount,
    List<BoundExpression> keys,
    List<BitSet> groupingSets,
    List<AggregateCall> calls,
    List<Integer> resultIndexes,
    RetainedColumns retained,
    boolean deterministic,
    @Nullable RowOrder inputOrder)
    implements Operator {
  @Override
  public RowSource open(Frame frame, long rowLimit) {
    if (calls.stream().anyMatch(AggregateCall::dependsOnInputOrder)) {
      frame.requireStableOrder();
    }
    if (inputOrder != null) {
      // The row after the last group ends it.
      RowSource sorted =
          input.openMeasuredExpecting(frame, rowLimit == NO_LIMIT ? NO_LIMIT : rowLimit + 1);
      return SortedGroups.open(frame, this, inputOrder, sorted);
    }
    var groups = new GroupTable(frame, this);
    RowSource rows = input.openMeasured(frame, NO_LIMIT);
    RowSource batches =
        groupingSets.isEmpty()
            ? rows
            : RowWindow.splitBatches(
                rows, Math.ceilDiv(RowWindow.MAX_ROW_COUNT, groupingSets.size()));
    return RowSource.defer(batches.forEachBatch(groups::addBatch).map(_ -> groups.finishGroups()));
  }

  @Override
  public RowSource openExpecting(Frame frame, long expectedRowCount) {
    return open(frame, expectedRowCount);
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of(
        keys.isEmpty() ? "Aggregate" : inputOrder == null ? "HashAggregate" : "GroupAggregate",
        input);
  }
}
