package io.kindb.sql.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.expression.BoundColumn;
import io.kindb.sql.type.SqlType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One run of a {@link Distinct}. Once its keys fill the statement's memory, the rows with further
 * keys are sorted on disk, and the first of each key is sorted back into the order of the input.
 */
final class DistinctRows {
  private final Frame frame;
  private final Frame keyMemory;
  private final List<BoundColumn> columns;
  private final boolean isGrouped;
  private final Set<List<@Nullable Object>> seenKeys = new HashSet<>();

  /** Each entry has a row's key values, its number and the row. */
  private @Nullable ExternalSorter overflow;

  private long entryCount;
  private @Nullable Object @Nullable [] previousEntry;

  DistinctRows(Frame frame, List<BoundColumn> columns, boolean isGrouped) {
    this.frame = frame;
    this.columns = columns;
    this.isGrouped = isGrouped;
    keyMemory = frame.openMemoryScope();
  }

  RowSource filterRows(RowSource input) {
    return ConcatenatedSource.<Supplier<RowSource>>of(
        List.of(() -> input.mapBatches(this::filterBatch), this::openOverflow), Supplier::get);
  }

  private Promise<List<@Nullable Object[]>> filterBatch(List<@Nullable Object[]> batch) {
    var entries = new ArrayList<@Nullable Object[]>(0);
    return frame
        .<@Nullable Object[]>evaluateRows(batch, row -> acceptRow(row, entries) ? row : null)
        .then(
            rows -> overflow == null ? Promise.of(rows) : overflow.addRows(entries).map(_ -> rows));
  }

  /**
   * Returns whether {@code row} is emitted now. It may be added to {@code overflowEntries} instead.
   */
  private boolean acceptRow(@Nullable Object[] row, List<@Nullable Object[]> overflowEntries) {
    List<@Nullable Object> key = HashKeys.extractKey(frame, columns, row);
    if (seenKeys.contains(key)) {
      return false;
    }
    if (isGrouped) {
      seenKeys.clear();
      return seenKeys.add(key);
    }
    if (overflow == null && !frame.getExecution().needsSpill(keyMemory.getReservedBytes(), row)) {
      keyMemory.reserveRow(key.toArray());
      return seenKeys.add(key);
    }
    if (overflow == null) {
      overflow =
          new ExternalSorter(frame, RowOrder.groupByFirstColumns(columns), Operator.NO_LIMIT);
    }
    @Nullable Object[] entry =
        Arrays.copyOf(frame.evaluateAll(List.copyOf(columns), row), columns.size() + 2);
    entry[columns.size()] = entryCount++;
    entry[columns.size() + 1] = row;
    overflowEntries.add(entry);
    return false;
  }

  private RowSource openOverflow() {
    if (overflow == null) {
      return RowSource.EMPTY;
    }
    seenKeys.clear();
    keyMemory.close();
    RowOrder keyOrder = RowOrder.groupByFirstColumns(columns);
    var firstEntries =
        new ExternalSorter(
            frame,
            new RowOrder(List.of(new RowOrder.Key(columns.size(), SqlType.BIGINT, false, false))),
            Operator.NO_LIMIT);
    Promise<Unit> selected =
        overflow
            .finishRows()
            .mapBatches(
                entries ->
                    frame.evaluateRows(
                        entries,
                        entry -> {
                          boolean isFirst =
                              previousEntry == null || keyOrder.compare(previousEntry, entry) != 0;
                          previousEntry = entry;
                          return isFirst ? entry : null;
                        }))
            .forEachBatch(firstEntries::addRows);
    return RowSource.defer(
        selected.map(
            _ ->
                firstEntries
                    .finishRows()
                    .mapRows(entry -> (Object[]) requireNonNull(entry[entry.length - 1]))));
  }
}
