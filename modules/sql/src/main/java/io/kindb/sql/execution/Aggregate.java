package io.kindb.sql.execution;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.expression.Accumulator;
import io.kindb.sql.expression.BoundExpression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Groups rows in a hash table. Without keys there is always exactly one group.
 *
 * <p>The result for a group is the {@code retained} columns of its first row, extended with the
 * keys from {@code inputColumnCount} on and the result of each call at its index. So expressions
 * above this operator read grouped columns where those below it do.
 *
 * @param deterministic true if equal rows have equal keys and inputs
 */
public record Aggregate(
    Operator input,
    int inputColumnCount,
    List<BoundExpression> keys,
    List<AggregateCall> calls,
    List<Integer> resultIndexes,
    RetainedColumns retained,
    boolean deterministic)
    implements Operator {
  private record EvaluatedRow(
      @Nullable Object[] row,
      @Nullable Object[] keyValues,
      @Nullable Object[] @Nullable [] callInputs) {}

  private record Group(@Nullable Object[] row, List<Accumulator> accumulators) {}

  @Override
  public RowSource open(Frame frame, long rowLimit) {
    if (calls.stream().anyMatch(AggregateCall::dependsOnInputOrder)) {
      frame.requireStableOrder();
    }
    var groups = new LinkedHashMap<List<@Nullable Object>, Group>();
    if (keys.isEmpty()) {
      groups.put(List.of(), createGroup(frame, Frame.EMPTY_ROW, Frame.EMPTY_ROW));
    }
    Promise<Unit> grouped =
        input.openMeasured(frame, NO_LIMIT).forEachBatch(batch -> addBatch(frame, groups, batch));
    return RowSource.defer(
        grouped.map(_ -> frame.createSource(groups.values(), this::finishGroup)));
  }

  private EvaluatedRow evaluateRow(Frame frame, @Nullable Object[] row) {
    var callInputs = new Object[calls.size()][];
    Arrays.setAll(callInputs, index -> calls.get(index).evaluateInputs(frame, row));
    return new EvaluatedRow(row, frame.evaluateAll(keys, row), callInputs);
  }

  /** A projected scan repeats one array for equal rows, so each run of those is evaluated once. */
  @SuppressWarnings("ReferenceEquality")
  private Promise<Unit> addBatch(
      Frame frame, Map<List<@Nullable Object>, Group> groups, List<@Nullable Object[]> batch) {
    var runRows = new ArrayList<@Nullable Object[]>();
    int[] runLengths = new int[batch.size()];
    for (@Nullable Object[] row : batch) {
      if (!deterministic || runRows.isEmpty() || runRows.getLast() != row) {
        runRows.add(row);
      }
      runLengths[runRows.size() - 1]++;
    }
    return frame
        .evaluateRows(runRows, row -> evaluateRow(frame, row))
        .then(
            rows ->
                frame.forEachIndex(
                    rows.size(),
                    index -> addRow(frame, groups, rows.get(index), runLengths[index])));
  }

  private void addRow(
      Frame frame,
      Map<List<@Nullable Object>, Group> groups,
      EvaluatedRow evaluated,
      int repeatCount) {
    Group group =
        groups.computeIfAbsent(
            HashKeys.createKey(frame.getExecution()::recordWork, keys, evaluated.keyValues),
            _ -> createGroup(frame, evaluated.row, evaluated.keyValues));
    for (int index = 0; index < calls.size(); index++) {
      @Nullable Object[] inputs = evaluated.callInputs[index];
      for (int count = 0; inputs != null && count < repeatCount; count++) {
        group.accumulators.get(index).add(inputs);
      }
    }
  }

  private Group createGroup(
      Frame frame, @Nullable Object[] firstRow, @Nullable Object[] keyValues) {
    @Nullable Object[] row = retained.copyRow(firstRow);
    System.arraycopy(keyValues, 0, row, inputColumnCount, keyValues.length);
    var accumulators = new ArrayList<Accumulator>(calls.size());
    calls.forEach(call -> accumulators.add(call.createAccumulator(frame)));
    return new Group(frame.reserveRow(row), accumulators);
  }

  private @Nullable Object[] finishGroup(Group group) {
    for (int index = 0; index < calls.size(); index++) {
      group.row[resultIndexes.get(index)] = group.accumulators.get(index).getResult();
    }
    return group.row;
  }

  @Override
  public PlanDescription describe() {
    return PlanDescription.of(keys.isEmpty() ? "Aggregate" : "HashAggregate", input);
  }
}
