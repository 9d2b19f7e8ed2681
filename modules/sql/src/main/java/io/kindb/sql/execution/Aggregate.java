package io.kindb.sql.execution;

import io.kindb.sql.expression.BoundExpression;
import java.util.BitSet;
import java.util.List;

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
 */
public record Aggregate(
    Operator input,
    int inputColumnCount,
    List<BoundExpression> keys,
    List<BitSet> groupingSets,
    List<AggregateCall> calls,
    List<Integer> resultIndexes,
    RetainedColumns retained,
    boolean deterministic)
    implements Operator {
  @Override
  public RowSource open(Frame frame, long rowLimit) {
    if (calls.stream().anyMatch(AggregateCall::dependsOnInputOrder)) {
      frame.requireStableOrder();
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
  public PlanDescription describe() {
    return PlanDescription.of(keys.isEmpty() ? "Aggregate" : "HashAggregate", input);
  }
}
