package io.kindb.sql.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.expression.Accumulator;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The groups of one run of an {@link Aggregate}. Once its hash tables fill the statement's memory,
 * the rows that would need more are sorted on disk, and then aggregated one group at a time.
 */
final class GroupTable {
  private record EvaluatedRow(
      @Nullable Object[] row, @Nullable Object[] keyValues, @Nullable Object[] callInputs) {}

  private static final class Group {
    final @Nullable Object[] row;
    final List<Accumulator> accumulators;
    long reservedBytes;

    /** Whether the overflow has further rows of this hashed group. */
    boolean isContinued;

    Group(@Nullable Object[] row, List<Accumulator> accumulators) {
      this.row = row;
      this.accumulators = accumulators;
    }
  }

  private final Frame frame;
  private final Aggregate aggregate;
  private final int keyCount;
  private final List<Map<List<@Nullable Object>, Group>> groupsBySet = new ArrayList<>(1);

  /** Holds the hash tables, and the current group of the sorted rows. */
  private final Frame groupMemory;

  private final boolean hasGrowingState;

  /**
   * Each entry has a row's key values, set index, retained columns, call inputs and repeat count.
   */
  private @Nullable ExternalSorter overflow;

  private @Nullable Object @Nullable [] previousEntry;
  private @Nullable Group sortedGroup;

  GroupTable(Frame frame, Aggregate aggregate) {
    this.frame = frame;
    this.aggregate = aggregate;
    keyCount = aggregate.keys().size();
    groupMemory = keyCount == 0 ? frame : frame.openMemoryScope();
    hasGrowingState =
        keyCount > 0 && aggregate.calls().stream().anyMatch(AggregateCall::hasGrowingState);
    List<BitSet> sets = aggregate.groupingSets();
    for (int setIndex = 0; setIndex < Math.max(1, sets.size()); setIndex++) {
      groupsBySet.add(new LinkedHashMap<>());
      if (sets.isEmpty() ? keyCount == 0 : sets.get(setIndex).isEmpty()) {
        @Nullable Object[] keyValues = new Object[keyCount];
        groupsBySet
            .getLast()
            .put(createKey(keyValues), createGroup(Frame.EMPTY_ROW, keyValues, setIndex));
      }
    }
  }

  /** A projected scan repeats one array for equal rows, so each run of those is evaluated once. */
  @SuppressWarnings("ReferenceEquality")
  Promise<Unit> addBatch(List<@Nullable Object[]> batch) {
    var runRows = new ArrayList<@Nullable Object[]>();
    int[] runLengths = new int[batch.size()];
    for (@Nullable Object[] row : batch) {
      if (!aggregate.deterministic() || runRows.isEmpty() || runRows.getLast() != row) {
        runRows.add(row);
      }
      runLengths[runRows.size() - 1]++;
    }
    int setCount = groupsBySet.size();
    var entries = new ArrayList<@Nullable Object[]>(0);
    return frame
        .evaluateRows(runRows, this::evaluateRow)
        .then(
            rows ->
                frame.forEachIndex(
                    rows.size() * setCount,
                    index ->
                        addRow(
                            rows.get(index / setCount),
                            index % setCount,
                            runLengths[index / setCount],
                            entries)))
        .then(_ -> overflow == null ? Promise.done() : overflow.addRows(entries));
  }

  private EvaluatedRow evaluateRow(@Nullable Object[] row) {
    @Nullable Object[] callInputs = new Object[aggregate.calls().size()];
    Arrays.setAll(callInputs, index -> aggregate.calls().get(index).evaluateInputs(frame, row));
    return new EvaluatedRow(row, frame.evaluateAll(aggregate.keys(), row), callInputs);
  }

  /** Adds the row to its group, or else to {@code overflowEntries}. */
  private void addRow(
      EvaluatedRow evaluated,
      int setIndex,
      long repeatCount,
      List<@Nullable Object[]> overflowEntries) {
    @Nullable Object[] keyValues =
        aggregate.groupingSets().isEmpty()
            ? evaluated.keyValues
            : new RetainedColumns(aggregate.groupingSets().get(setIndex), keyCount)
                .copyRow(evaluated.keyValues);
    List<@Nullable Object> key = createKey(keyValues);
    Group group = groupsBySet.get(setIndex).get(key);
    // A state that grows must do so one group at a time, once the memory is full.
    boolean needsMemory = group == null || hasGrowingState;
    if (needsMemory
        && overflow == null
        && frame.getExecution().needsSpill(groupMemory.getReservedBytes(), keyValues)) {
      overflow = new ExternalSorter(frame, createEntryOrder(), Operator.NO_LIMIT);
    }
    if (!needsMemory || overflow == null) {
      if (group == null) {
        group = createGroup(evaluated.row, keyValues, setIndex);
        groupsBySet.get(setIndex).put(key, group);
      }
      accumulateInputs(group, evaluated.callInputs, repeatCount);
      return;
    }
    if (group != null) {
      group.isContinued = true;
    }
    @Nullable Object[] entry = Arrays.copyOf(keyValues, keyCount + 4);
    entry[keyCount] = (long) setIndex;
    entry[keyCount + 1] = aggregate.retained().copyRow(evaluated.row);
    entry[keyCount + 2] = evaluated.callInputs;
    entry[keyCount + 3] = repeatCount;
    overflowEntries.add(entry);
  }

  private List<@Nullable Object> createKey(@Nullable Object[] keyValues) {
    return HashKeys.createKey(frame.getExecution()::recordWork, aggregate.keys(), keyValues);
  }

  private RowOrder createEntryOrder() {
    return RowOrder.groupByFirstColumns(
        Stream.concat(
                aggregate.keys().stream(),
                Stream.of(new BoundColumn(keyCount, SqlType.INTEGER, -1)))
            .toList());
  }

  private void accumulateInputs(Group group, @Nullable Object[] callInputs, long repeatCount) {
    long earlierBytes = groupMemory.getReservedBytes();
    for (int index = 0; index < callInputs.length; index++) {
      for (long count = 0;
          count < repeatCount && callInputs[index] instanceof Object[] inputs;
          count++) {
        group.accumulators.get(index).add(inputs);
      }
    }
    group.reservedBytes += groupMemory.getReservedBytes() - earlierBytes;
  }

  private Group createGroup(
      @Nullable Object[] firstRow, @Nullable Object[] keyValues, long setIndex) {
    @Nullable Object[] row = aggregate.retained().copyRow(firstRow);
    System.arraycopy(keyValues, 0, row, aggregate.inputColumnCount(), keyCount);
    if (!aggregate.groupingSets().isEmpty()) {
      row[aggregate.inputColumnCount() + keyCount] = setIndex;
      for (int index = 0; index < keyCount; index++) {
        if (aggregate.keys().get(index) instanceof BoundColumn column) {
          row[column.index()] = keyValues[index];
        }
      }
    }
    long earlierBytes = groupMemory.getReservedBytes();
    var accumulators = new ArrayList<Accumulator>(aggregate.calls().size());
    aggregate.calls().forEach(call -> accumulators.add(call.createAccumulator(groupMemory)));
    var group = new Group(groupMemory.reserveRow(row), accumulators);
    group.reservedBytes = groupMemory.getReservedBytes() - earlierBytes;
    return group;
  }

  /** Ends the input, and returns one row for each group. */
  RowSource finishGroups() {
    RowSource hashed =
        ConcatenatedSource.of(
            groupsBySet,
            groups ->
                frame.createSource(
                    overflow == null
                        ? groups.values()
                        : groups.values().stream().filter(group -> !group.isContinued).toList(),
                    this::finishGroup));
    return overflow == null
        ? hashed
        : ConcatenatedSource.<Supplier<RowSource>>of(
            List.of(
                () -> hashed,
                this::openSortedGroups,
                () -> frame.createSource(List.of(requireNonNull(sortedGroup)), this::finishGroup)),
            Supplier::get);
  }

  /** Returns all groups that have rows in the overflow, but the last. */
  private RowSource openSortedGroups() {
    for (Map<List<@Nullable Object>, Group> groups : groupsBySet) {
      groups.values().stream()
          .filter(group -> !group.isContinued)
          .forEach(group -> groupMemory.releaseMemory(group.reservedBytes));
      groups.values().removeIf(group -> !group.isContinued);
    }
    RowOrder order = createEntryOrder();
    return requireNonNull(overflow)
        .finishRows()
        .mapBatches(
            entries -> {
              var rows = new ArrayList<@Nullable Object[]>();
              return frame
                  .forEachIndex(
                      entries.size(), index -> addSortedEntry(entries.get(index), order, rows))
                  .map(_ -> rows);
            });
  }

  private void addSortedEntry(
      @Nullable Object[] entry, RowOrder order, List<@Nullable Object[]> finishedRows) {
    if (sortedGroup == null || order.compare(requireNonNull(previousEntry), entry) != 0) {
      if (sortedGroup != null) {
        finishedRows.add(finishGroup(sortedGroup));
        groupMemory.releaseMemory(sortedGroup.reservedBytes);
      }
      long setIndex = (Long) requireNonNull(entry[keyCount]);
      Group begun =
          groupsBySet.get((int) setIndex).remove(createKey(Arrays.copyOf(entry, keyCount)));
      sortedGroup =
          begun != null
              ? begun
              : createGroup((Object[]) requireNonNull(entry[keyCount + 1]), entry, setIndex);
      previousEntry = entry;
    }
    accumulateInputs(
        sortedGroup,
        (Object[]) requireNonNull(entry[keyCount + 2]),
        (Long) requireNonNull(entry[keyCount + 3]));
  }

  private @Nullable Object[] finishGroup(Group group) {
    for (int index = 0; index < group.accumulators.size(); index++) {
      group.row[aggregate.resultIndexes().get(index)] = group.accumulators.get(index).getResult();
    }
    return group.row;
  }
}
