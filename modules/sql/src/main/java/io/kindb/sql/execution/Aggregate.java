package io.kindb.sql.execution;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.expression.Accumulator;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.expression.BoundExpression;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Groups rows in a hash table. Without keys there is always exactly one group.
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
    List<Map<List<@Nullable Object>, Group>> groups =
        Stream.<Map<List<@Nullable Object>, Group>>generate(LinkedHashMap::new)
            .limit(getSetCount())
            .toList();
    for (int setIndex = 0; setIndex < getSetCount(); setIndex++) {
      if (groupingSets.isEmpty() ? keys.isEmpty() : groupingSets.get(setIndex).isEmpty()) {
        getGroup(frame, groups, Frame.EMPTY_ROW, new Object[keys.size()], setIndex);
      }
    }
    Promise<Unit> grouped =
        input.openMeasured(frame, NO_LIMIT).forEachBatch(batch -> addBatch(frame, groups, batch));
    return RowSource.defer(
        grouped.map(
            _ ->
                ConcatenatedSource.of(
                    groups, set -> frame.createSource(set.values(), this::finishGroup))));
  }

  private EvaluatedRow evaluateRow(Frame frame, @Nullable Object[] row) {
    var callInputs = new Object[calls.size()][];
    Arrays.setAll(callInputs, index -> calls.get(index).evaluateInputs(frame, row));
    return new EvaluatedRow(row, frame.evaluateAll(keys, row), callInputs);
  }

  /** A projected scan repeats one array for equal rows, so each run of those is evaluated once. */
  @SuppressWarnings("ReferenceEquality")
  private Promise<Unit> addBatch(
      Frame frame,
      List<Map<List<@Nullable Object>, Group>> groups,
      List<@Nullable Object[]> batch) {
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
                    rows.size() * getSetCount(),
                    index -> {
                      EvaluatedRow row = rows.get(index / getSetCount());
                      addRow(
                          getGroup(frame, groups, row.row, row.keyValues, index % getSetCount()),
                          row,
                          runLengths[index / getSetCount()]);
                    }));
  }

  private int getSetCount() {
    return Math.max(1, groupingSets.size());
  }

  private Group getGroup(
      Frame frame,
      List<Map<List<@Nullable Object>, Group>> groups,
      @Nullable Object[] row,
      @Nullable Object[] allKeyValues,
      int setIndex) {
    @Nullable Object[] keyValues =
        groupingSets.isEmpty()
            ? allKeyValues
            : new RetainedColumns(groupingSets.get(setIndex), keys.size()).copyRow(allKeyValues);
    return groups
        .get(setIndex)
        .computeIfAbsent(
            HashKeys.createKey(frame.getExecution()::recordWork, keys, keyValues),
            _ -> createGroup(frame, row, keyValues, setIndex));
  }

  private void addRow(Group group, EvaluatedRow evaluated, int repeatCount) {
    for (int index = 0; index < calls.size(); index++) {
      @Nullable Object[] inputs = evaluated.callInputs[index];
      for (int count = 0; inputs != null && count < repeatCount; count++) {
        group.accumulators.get(index).add(inputs);
      }
    }
  }

  private Group createGroup(
      Frame frame, @Nullable Object[] firstRow, @Nullable Object[] keyValues, int setIndex) {
    @Nullable Object[] row = retained.copyRow(firstRow);
    System.arraycopy(keyValues, 0, row, inputColumnCount, keyValues.length);
    if (!groupingSets.isEmpty()) {
      row[inputColumnCount + keys.size()] = (long) setIndex;
      for (int index = 0; index < keys.size(); index++) {
        if (keys.get(index) instanceof BoundColumn column) {
          row[column.index()] = keyValues[index];
        }
      }
    }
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
