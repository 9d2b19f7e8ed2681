package io.kindb.transaction.execution;

import io.kindb.catalog.Edge;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.Parallel;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.read.Snapshot;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.RowCursor;
import io.kindb.transaction.ScanRange;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.buffer.RowReader;
import io.kindb.transaction.buffer.RowWrite;
import io.kindb.transaction.constraint.Edges;
import io.kindb.transaction.execution.SourceHistory.Destination;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One attempt's access to one {@linkplain CopySources copy source}.
 *
 * <p>A write that the block's first read has missed is ordered after the block, so later statements
 * must miss it too. They see the rows of the first snapshot. A fill is stored at once, so the added
 * columns come from the statement's own snapshot. {@link SourceHistory} records the exceptions.
 */
final class SourceReader {
  private final TransactionState state;
  private final TableSchema table;
  private final SourceHistory history;
  private final Snapshot snapshot;
  private final RowReader currentReader;
  private final RowReader firstReader;
  private final RowReader newestReader;
  private final boolean repeatsRead;

  /** The locked rows that the statement sees in an earlier version. */
  private final Map<byte[], Row> newestRowsByKey = new TreeMap<>(Bytes.ORDER);

  private boolean hasCurrentRead;
  private boolean exportsRows;

  SourceReader(
      TransactionState state,
      TableSchema table,
      Snapshot snapshot,
      Function<@Nullable Snapshot, RowReader> readerFactory) {
    this.state = state;
    this.table = table;
    this.snapshot = snapshot;
    history = state.getTransactionSchema().recordSourceRead(table, snapshot);
    currentReader = readerFactory.apply(snapshot);
    firstReader = readerFactory.apply(history.getFirstSnapshot());
    newestReader = readerFactory.apply(null);
    boolean isLater = !history.isFirstSnapshot(snapshot);
    // LOCK TABLE asks for the newest rows, and a rewrite has copied them.
    repeatsRead =
        isLater
            && history.isRepeatable()
            && state.getTransactionSchema().isWritableByOthers(table.getId());
    hasCurrentRead = isLater && !repeatsRead;
  }

  /** Notes a read that is not the one with which an UPDATE without RETURNING finds its rows. */
  void recordExport(boolean hasKnownDestination) {
    history.recordExport(snapshot);
    exportsRows |= !hasKnownDestination;
  }

  /** Notes what the finished statement has written. */
  void recordDestinations(List<Destination> destinations) {
    destinations.forEach(destination -> history.recordDestination(destination, hasCurrentRead));
    if (exportsRows && destinations.stream().noneMatch(Destination::hasWholeRows)) {
      history.recordDestination(Destination.UNKNOWN, hasCurrentRead);
    }
  }

  /** Notes a read that bypasses this object. */
  void recordCurrentRead() {
    hasCurrentRead |= repeatsRead;
  }

  Promise<List<@Nullable Row>> getRows(List<byte @Nullable []> rowKeys) {
    return currentReader
        .getRows(table, rowKeys)
        .then(
            current ->
                repeatsRead
                    ? getFirstRows(rowKeys).map(first -> mergeRows(first, current))
                    : Promise.of(current))
        .map(
            rows -> {
              rows.stream().filter(Objects::nonNull).forEach(this::recordRow);
              return rows;
            });
  }

  RowCursor openCursor(ScanRange range) {
    return selectCursor(range).observeRows(this::recordRow);
  }

  /**
   * Returns the version of a locked row on which the statement continues.
   *
   * @param row the version that the statement has read
   * @param assignedIds the columns that the statement assigns, if it is an UPDATE of this table
   */
  @Nullable Row selectVersion(Row row, @Nullable Row locked, List<Integer> assignedIds) {
    if (locked == null) {
      history.recordSkippedRow();
    }
    if (!repeatsRead) {
      return locked;
    }
    boolean assignsAddedColumns =
        !assignedIds.isEmpty() && assignedIds.stream().allMatch(history::isAddedColumn);
    RowChange change = state.getBuffer().findChange(row.key());
    Row newest = locked == null || change == null ? locked : change.row();
    if (newest != null && history.hasSameBaseValues(row, newest)) {
      return locked;
    }
    if (!assignsAddedColumns) {
      history.recordConflict();
    }
    if (!assignsAddedColumns || newest == null || !row.isSameRow(newest)) {
      return newest;
    }
    compareKeys(row, newest);
    newestRowsByKey.put(row.key(), newest);
    history.recordBufferedRow(row, newest);
    return row;
  }

  /**
   * Yields {@code row}, a result of {@link #selectVersion}, with the newest value of each changed
   * reference whose parent is gone. The old value could not be stored under another foreign key.
   */
  Promise<Row> replaceDanglingReferences(Row row, List<Integer> assignedIds) {
    Row newest = newestRowsByKey.get(row.key());
    if (newest == null || !assignsReference(assignedIds)) {
      return Promise.of(row);
    }
    @Nullable Object[] values = row.values().clone();
    return Parallel.forEach(
            table.getParentEdges(),
            edge ->
                hasLostParent(edge, row, newest)
                    .map(
                        isLost -> {
                          if (isLost) {
                            edge.getForeignKey()
                                .childColumnIds()
                                .forEach(id -> values[id] = newest.values()[id]);
                          }
                          return Unit.VALUE;
                        }))
        .map(_ -> Arrays.equals(values, row.values()) ? row : row.withValues(values));
  }

  /** Returns the write that gives the newest version of {@code row} the assigned {@code values}. */
  RowWrite.Put createUpdate(Row row, @Nullable Object[] values, List<Integer> assignedIds) {
    var random = state.getGateway().loop().getRandom();
    Row newest = newestRowsByKey.get(row.key());
    if (newest == null) {
      return RowWrite.createPut(table, row, values, random);
    }
    @Nullable Object[] newValues = newest.values().clone();
    assignedIds.forEach(id -> newValues[id] = values[id]);
    try {
      state.getErrors().createRowValidator(table.getTable()).accept(newValues);
    } catch (SqlException violation) {
      throw CopySources.convertViolation(table.getTable(), violation);
    }
    return RowWrite.createPut(table, newest, newValues, random);
  }

  private RowCursor selectCursor(ScanRange range) {
    IndexSchema index = range.index();
    if (repeatsRead && (index == null || history.hasFirstEntries(index.getIndex()))) {
      RowCursor cursor = firstReader.openCursor(range);
      return mapPages(
          cursor,
          () -> observeSnapshotLoss(cursor.fetchRows()),
          first ->
              currentReader
                  .getRows(table, listKeys(first))
                  .map(current -> mergeRows(first, current)));
    }
    RowCursor cursor = currentReader.openCursor(range);
    if (repeatsRead && !exportsRows && keepsEntries(Objects.requireNonNull(index))) {
      return mapPages(
          cursor,
          cursor::fetchRows,
          current -> getFirstRows(listKeys(current)).map(first -> mergeRows(first, current)));
    }
    recordCurrentRead();
    return cursor;
  }

  /** Returns the rows that {@code mapper} yields for the pages of {@code cursor}, without nulls. */
  private static RowCursor mapPages(
      RowCursor cursor,
      Supplier<Promise<List<Row>>> pageSupplier,
      Function<List<Row>, Promise<List<@Nullable Row>>> mapper) {
    return new RowCursor() {
      @Override
      public Promise<List<Row>> fetchRows() {
        var rows = new ArrayList<Row>();
        return Promise.repeatWhile(
                () ->
                    pageSupplier
                        .get()
                        .then(mapper)
                        .map(
                            page -> {
                              page.stream().filter(Objects::nonNull).forEach(rows::add);
                              return rows.isEmpty() && !page.isEmpty();
                            }))
            .map(_ -> rows);
      }

      @Override
      public long getHeldBytes() {
        return cursor.getHeldBytes();
      }
    };
  }

  /** Returns whether no concurrent update can move a row within {@code index}. */
  private boolean keepsEntries(IndexSchema index) {
    return index.getIndex().columnIds().stream()
        .allMatch(
            id -> history.isAddedColumn(id) || table.getTable().primaryKeyColumnIds().contains(id));
  }

  private Promise<List<@Nullable Row>> getFirstRows(List<byte @Nullable []> rowKeys) {
    return observeSnapshotLoss(firstReader.getRows(table, rowKeys));
  }

  private <T> Promise<T> observeSnapshotLoss(Promise<T> read) {
    return read.recover(
        failure -> {
          if (failure instanceof RetryException retry
              && retry.getReason() == RetryException.Reason.READ_RESTART) {
            history.recordSnapshotLoss();
          }
          return Promise.failed(failure);
        });
  }

  private List<@Nullable Row> mergeRows(
      List<? extends @Nullable Row> firstRows, List<? extends @Nullable Row> currentRows) {
    var rows = new ArrayList<@Nullable Row>(firstRows.size());
    for (int index = 0; index < firstRows.size(); index++) {
      rows.add(mergeRow(firstRows.get(index), currentRows.get(index)));
    }
    return rows;
  }

  private @Nullable Row mergeRow(@Nullable Row first, @Nullable Row current) {
    if (first == null) {
      return null;
    }
    if (current != null && first.isSameRow(current)) {
      Row merged = history.mergeVersions(first, current);
      compareKeys(merged, current);
      return merged;
    }
    history.recordRemovedRow(table.getTable(), first);
    if (!history.hasIncompleteDeletedRows()) {
      compareKeys(first, null);
      return first;
    }
    if (exportsRows) {
      history.recordMissingRow(snapshot, current != null);
    }
    return null;
  }

  private void compareKeys(Row row, @Nullable Row newest) {
    if (newest == null || row.keyStamp() != newest.keyStamp()) {
      state.getTransactionSchema().getCopySources().recordOutdatedKey(table.getTable());
    }
  }

  private boolean assignsReference(List<Integer> assignedIds) {
    return table.getParentEdges().stream()
        .anyMatch(
            edge -> edge.getForeignKey().childColumnIds().stream().anyMatch(assignedIds::contains));
  }

  private Promise<Boolean> hasLostParent(Edge edge, Row row, Row newest) {
    byte[] key = Edges.computeParentKey(edge, row);
    if (key == null || Arrays.equals(key, Edges.computeParentKey(edge, newest))) {
      return Promise.of(false);
    }
    return MissingParentCheck.lacksParent(newestReader, edge, key);
  }

  private void recordRow(Row row) {
    state.getTransactionSchema().getCopySources().recordRow(table.getId(), row);
  }

  private static List<byte @Nullable []> listKeys(List<Row> rows) {
    var rowKeys = new ArrayList<byte @Nullable []>(rows.size());
    rows.forEach(row -> rowKeys.add(row.key()));
    return rowKeys;
  }
}
