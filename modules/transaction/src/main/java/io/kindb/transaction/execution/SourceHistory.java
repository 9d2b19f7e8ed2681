package io.kindb.transaction.execution;

import io.kindb.catalog.Column;
import io.kindb.catalog.Index;
import io.kindb.catalog.Row;
import io.kindb.catalog.Table;
import io.kindb.kvclient.read.Snapshot;
import io.kindb.runtime.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * What the statements of a block have seen of one {@linkplain CopySources copy source}.
 *
 * <p>A <i>repeated</i> read sees the table as its first read did. Any other later read is
 * <i>current</i>: it sees concurrent writes that the first has missed. Those are then ordered
 * before the block, which is right only if the block writes each earlier {@link Destination} again.
 */
final class SourceHistory {
  /** Where the values of a read have gone: a column of a table, or its whole rows. */
  record Destination(int tableId, int columnId) {
    /** The client, or a write that has found no row. */
    static final Destination UNKNOWN = forRows(0);

    boolean hasWholeRows() {
      return columnId < 0;
    }

    static Destination forRows(int tableId) {
      return new Destination(tableId, -1);
    }
  }

  private final Snapshot statementSnapshot;
  private final Snapshot firstSnapshot;
  private final int baseColumnCount;
  private final int firstColumnCount;

  /** The indexes whose entries at the first snapshot, or in the buffer, match a repeated read. */
  private final List<Index> firstIndexes;

  /** The first versions of the rows whose buffered versions include a concurrent write. */
  private final Map<byte[], Row> firstRowsByKey = new TreeMap<>(Bytes.ORDER);

  private final Set<Destination> firstDestinations = new HashSet<>();
  private final Set<Destination> currentDestinations = new HashSet<>();

  /** The lineages of the rows that a repeated read found gone, and that may have a new key. */
  private final Set<Long> removedLineages = new HashSet<>();

  private long exportTimestamp;
  private boolean hasSkippedRow;
  private boolean filled;
  private boolean repeatable = true;
  private boolean missesExportedRow;
  private boolean conflicting;

  /** Pins {@code snapshot}, which must be certain. {@code table} is the block's definition. */
  SourceHistory(Table table, int baseColumnCount, Snapshot snapshot) {
    this.baseColumnCount = baseColumnCount;
    firstColumnCount = table.columns().size();
    statementSnapshot = snapshot;
    firstSnapshot = snapshot.createCopy();
    firstIndexes = new ArrayList<>(table.indexes());
  }

  Snapshot getFirstSnapshot() {
    return firstSnapshot;
  }

  boolean isFirstSnapshot(Snapshot snapshot) {
    return snapshot.equals(statementSnapshot)
        && snapshot.getTimestamp() == firstSnapshot.getTimestamp();
  }

  boolean isAddedColumn(int columnId) {
    return columnId >= baseColumnCount;
  }

  boolean isRepeatable() {
    return repeatable;
  }

  /** Returns whether the first version of a deleted row may lack one of the block's updates. */
  boolean hasIncompleteDeletedRows() {
    return filled || hasSkippedRow;
  }

  /**
   * Returns the lineages of the rows that an UPDATE of the table may have missed at their old key.
   */
  Set<Long> getMissedLineages(int tableId) {
    return firstDestinations.stream().anyMatch(destination -> destination.tableId == tableId)
        ? removedLineages
        : Set.of();
  }

  /** Returns whether values may have left their rows. Otherwise a delete removes the copy too. */
  boolean isExported() {
    return exportTimestamp != 0;
  }

  boolean hasFirstEntries(Index index) {
    return firstIndexes.stream().anyMatch(first -> first.id() == index.id())
        && !(filled && index.columnIds().stream().anyMatch(this::isAddedColumn));
  }

  /** Returns whether both are the same row, with equal values in the columns of the base. */
  boolean hasSameBaseValues(Row row, Row other) {
    return row.isSameRow(other)
        && IntStream.range(0, baseColumnCount).allMatch(id -> hasSameValue(row, other, id));
  }

  /** Returns {@code first} with the values that {@code current} has in the added columns. */
  Row mergeVersions(Row first, Row current) {
    Row original = firstRowsByKey.getOrDefault(first.key(), first);
    if (!original.isSameRow(current) || hasSameBaseValues(original, current)) {
      return current;
    }
    var values = Arrays.copyOf(current.values(), current.values().length);
    System.arraycopy(original.values(), 0, values, 0, baseColumnCount);
    return original.withValues(values);
  }

  void recordExport(Snapshot snapshot) {
    exportTimestamp = isExported() ? exportTimestamp : snapshot.getTimestamp();
  }

  void recordDestination(Destination destination, boolean isCurrentRead) {
    (isCurrentRead ? currentDestinations : firstDestinations).add(destination);
  }

  void recordSkippedRow() {
    hasSkippedRow = true;
  }

  /**
   * No primary key changes while the block has an added column. {@code table} is its definition.
   */
  void recordRemovedRow(Table table, Row row) {
    if (table.columns().stream()
        .limit(firstColumnCount)
        .skip(baseColumnCount)
        .noneMatch(Column::isVisible)) {
      removedLineages.add(Row.getLineage(row.creationStamp()));
    }
  }

  void recordFill() {
    filled = true;
  }

  /** Notes that the buffer holds an update of {@code newest}, which was read as {@code first}. */
  void recordBufferedRow(Row first, Row newest) {
    firstRowsByKey.put(first.key(), first);
    firstIndexes.removeIf(
        index -> !index.columnIds().stream().allMatch(id -> hasSameValue(first, newest, id)));
  }

  /** Notes that an export lacks a row, since a concurrent delete took its filled values. */
  void recordMissingRow(Snapshot snapshot, boolean isReplaced) {
    missesExportedRow |= isReplaced || exportTimestamp < snapshot.getTimestamp();
  }

  /** Makes all later reads current, because the partitions no longer have the first snapshot. */
  void recordSnapshotLoss() {
    repeatable = false;
  }

  /** Notes that a statement has used a concurrent write beside the rows of the first snapshot. */
  void recordConflict() {
    conflicting = true;
    repeatable = false;
  }

  /**
   * Returns whether the block's writes may depend on two states of the table.
   *
   * @param writesNewTable whether the block has written a table that it created. Any query counts
   *     as a copy then, since the client may have inserted its result.
   */
  boolean mayBeInconsistent(boolean writesNewTable) {
    boolean isCopied = hasWrite(firstDestinations, writesNewTable, true);
    boolean isRewritten =
        !firstDestinations.contains(Destination.UNKNOWN)
            && currentDestinations.containsAll(firstDestinations);
    return conflicting
        || (missesExportedRow && isCopied)
        || (hasWrite(currentDestinations, writesNewTable || isCopied, false) && !isRewritten);
  }

  private static boolean hasWrite(
      Set<Destination> destinations, boolean writesNewTable, boolean wholeRowsOnly) {
    return destinations.stream()
        .filter(destination -> !wholeRowsOnly || destination.hasWholeRows())
        .anyMatch(destination -> writesNewTable || !destination.equals(Destination.UNKNOWN));
  }

  private static boolean hasSameValue(Row row, Row other, int columnId) {
    return Objects.deepEquals(row.values()[columnId], other.values()[columnId]);
  }
}
