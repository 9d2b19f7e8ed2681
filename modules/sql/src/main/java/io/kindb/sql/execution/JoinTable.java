package io.kindb.sql.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.HeapSizes;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.sql.expression.BoundColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The right rows of one run of a hash join. Those that exceed the statement's memory are sorted on
 * disk, and a left row reads the blocks that can hold its key. So the left rows keep their order.
 */
final class JoinTable implements Join.Matcher {
  private static final int BLOCK_BYTES = 8 << 10;

  private final Frame frame;
  private final HashInput input;
  private final int keyCount;
  private final RowOrder keyOrder;
  private final Frame tableMemory;

  private final boolean hasComputedKey;
  private final Map<List<@Nullable Object>, List<@Nullable Object[]>> rowsByKey = new HashMap<>();

  private final List<@Nullable Object[]> lastKeysOfBlocks = new ArrayList<>(0);

  /** Each entry has a row's key values, followed by the row. */
  private @Nullable ExternalSorter overflow;

  private @Nullable SpilledRun spilledEntries;
  private @Nullable Promise<Unit> built;

  JoinTable(Frame frame, HashInput input) {
    this.frame = frame;
    this.input = input;
    keyCount = input.rightKeys().size();
    keyOrder = RowOrder.groupByFirstColumns(input.rightKeys());
    tableMemory = frame.openMemoryScope();
    hasComputedKey = !input.rightKeys().stream().allMatch(BoundColumn.class::isInstance);
  }

  @Override
  public Promise<List<RowSource>> openCandidates(List<@Nullable Object[]> leftRows) {
    if (built == null) {
      built =
          input
              .input()
              .openMeasured(frame, Operator.NO_LIMIT)
              .forEachBatch(
                  batch ->
                      frame
                          .<@Nullable Object[]>evaluateRows(batch, this::createEntry)
                          .then(this::addEntries))
              .then(_ -> overflow == null ? Promise.done() : writeOverflow(overflow));
    }
    return built.then(_ -> frame.evaluateRows(leftRows, this::probeTable));
  }

  private @Nullable Object[] createEntry(@Nullable Object[] row) {
    @Nullable Object[] entry =
        Arrays.copyOf(frame.evaluateAll(input.rightKeys(), row), keyCount + 1);
    entry[keyCount] = row;
    return entry;
  }

  private @Nullable Object[] getRow(@Nullable Object[] entry) {
    return (Object[]) requireNonNull(entry[keyCount]);
  }

  private Promise<Unit> addEntries(List<@Nullable Object[]> entries) {
    return frame
        .<@Nullable Object[]>evaluateRows(entries, entry -> tryHashEntry(entry) ? null : entry)
        .then(otherEntries -> overflow == null ? Promise.done() : overflow.addRows(otherEntries));
  }

  /** Returns false if {@code entry} belongs to the overflow. One with a NULL key is dropped. */
  private boolean tryHashEntry(@Nullable Object[] entry) {
    List<@Nullable Object> key =
        HashKeys.createKey(frame.getExecution()::recordWork, input.rightKeys(), entry);
    if (key.contains(null)) {
      return true;
    }
    if (overflow == null
        && frame.getExecution().needsSpill(tableMemory.getReservedBytes(), entry)) {
      overflow = new ExternalSorter(frame, keyOrder, Operator.NO_LIMIT);
    }
    if (overflow != null) {
      return false;
    }
    if (hasComputedKey && !rowsByKey.containsKey(key)) {
      tableMemory.reserveRow(key.toArray());
    }
    return rowsByKey
        .computeIfAbsent(key, _ -> new ArrayList<>(1))
        .add(tableMemory.reserveRow(getRow(entry)));
  }

  /**
   * The hash table has used up the memory for sorts, so the keys of the blocks count as scanned
   * rows.
   */
  private Promise<Unit> writeOverflow(ExternalSorter sorter) {
    long[] keyBytes = {0};
    return SpilledRun.writeRun(
            frame,
            sorter.finishRows().mergeBatches(frame, RowWindow.MAX_ROW_COUNT),
            BLOCK_BYTES,
            entry -> {
              lastKeysOfBlocks.add(Arrays.copyOf(entry, keyCount));
              keyBytes[0] += HeapSizes.estimateRowBytes(lastKeysOfBlocks.getLast());
              frame.holdBatch(this, null, keyBytes[0]);
            })
        .map(
            run -> {
              spilledEntries = run;
              frame.holdBatch(
                  this,
                  null,
                  keyBytes[0]
                      + run.getMaxBlockBytes()
                          * (prefetchesBlocks(run) ? frame.getConcurrentRowCount() : 1));
              return Unit.VALUE;
            });
  }

  private static boolean prefetchesBlocks(SpilledRun run) {
    return run.getMaxBlockBytes() <= 2 * BLOCK_BYTES;
  }

  private RowSource probeTable(@Nullable Object[] leftRow) {
    @Nullable Object[] keyValues = frame.evaluateAll(input.leftKeys(), leftRow);
    List<@Nullable Object> key =
        HashKeys.createKey(frame.getExecution()::recordWork, input.leftKeys(), keyValues);
    ColumnRange columns = input.columns();
    UnaryOperator<@Nullable Object[]> mergeRow =
        rightRow -> columns.mergeRow(leftRow, rightRow, columns.start());
    RowSource hashed = frame.createSource(rowsByKey.getOrDefault(key, List.of()), mergeRow);
    if (spilledEntries == null || key.contains(null)) {
      return hashed;
    }
    RowSource blocks =
        spilledEntries.openBlocks(
            countBlocksBelow(keyValues, 1), countBlocksBelow(keyValues, -1) + 1);
    RowSource spilled =
        (prefetchesBlocks(spilledEntries) ? blocks.prefetch() : blocks)
            .mapBatches(
                entries ->
                    frame.emitBatch(
                        entries.stream()
                            .filter(entry -> keyOrder.compare(entry, keyValues) == 0)
                            .map(this::getRow)
                            .map(mergeRow)
                            .toList()));
    return ConcatenatedSource.of(List.of(hashed, spilled), Function.identity());
  }

  /**
   * Counts the blocks that end below {@code keyValues}. One that ends at them compares as {@code
   * tieOrder}.
   */
  private int countBlocksBelow(@Nullable Object[] keyValues, int tieOrder) {
    return -1
        - Collections.binarySearch(
            lastKeysOfBlocks,
            keyValues,
            (lastKey, key) -> {
              int order = keyOrder.compare(lastKey, key);
              return order == 0 ? tieOrder : order;
            });
  }
}
