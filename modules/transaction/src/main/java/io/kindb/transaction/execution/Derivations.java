package io.kindb.transaction.execution;

import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.Parallel;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.kvclient.read.Snapshot;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The fills and copies of a block, each with its pinned snapshot. If two of them have read
 * different values of one source, the write in between neither precedes nor follows the block.
 *
 * <p>Only the last statement for each destination counts, since it may correct the earlier ones.
 */
final class Derivations {
  /** {@code columnIds} are the columns that a fill assigns, and are empty for a copy. */
  record Destination(int tableId, BitSet columnIds) {
    boolean isCopy() {
      return columnIds.isEmpty();
    }

    boolean existsIn(Schema schema) {
      TableSchema table = schema.findTable(tableId);
      return table != null
          && columnIds.stream().allMatch(id -> table.getTable().columns().get(id).isVisible());
    }

    boolean overlapsDestination(Destination other) {
      return equals(other) || (tableId == other.tableId && columnIds.intersects(other.columnIds));
    }
  }

  private record Derivation(
      Destination destination, int sourceId, BitSet inputIds, Snapshot snapshot, int bufferSize) {}

  private final List<Derivation> derivations = new ArrayList<>();

  /** A statement by keys may have an uncertain {@code snapshot}, which cannot be read again. */
  void recordStatement(
      Destination destination, int sourceId, BitSet inputIds, Snapshot snapshot, int bufferSize) {
    discardIf(
        earlier ->
            earlier.sourceId == sourceId && earlier.destination.overlapsDestination(destination));
    if (snapshot.hasNoUncertaintyInterval() && (destination.isCopy() || !inputIds.isEmpty())) {
      derivations.add(
          new Derivation(destination, sourceId, inputIds, snapshot.createCopy(), bufferSize));
    }
  }

  /** Follows an ordinary UPDATE of filled columns, which may correct their values. */
  void discardFills(int tableId, IntPredicate isAssigned) {
    discardIf(
        fill ->
            fill.destination.tableId == tableId
                && fill.destination.columnIds.stream().anyMatch(isAssigned));
  }

  void discardStatements() {
    discardIf(_ -> true);
  }

  /** Follows a rollback of the write buffer. One that undoes a fill drops its columns instead. */
  void discardCopiesAfter(int bufferSize) {
    discardIf(derivation -> derivation.destination.isCopy() && derivation.bufferSize > bufferSize);
  }

  private void discardIf(Predicate<Derivation> condition) {
    derivations.stream().filter(condition).forEach(derivation -> derivation.snapshot.close());
    derivations.removeIf(condition);
  }

  /**
   * Fails with SQLSTATE 40001 if two fills or two copies have used different values of one source.
   *
   * @param readerFactory reads at a snapshot or, for null, the newest rows
   */
  Promise<Unit> checkInputs(Schema schema, Function<@Nullable Snapshot, KeyReader> readerFactory) {
    discardIf(derivation -> !derivation.destination.existsIn(schema));
    var comparisons = new ArrayList<Comparison>();
    for (int index = 0; index < derivations.size(); index++) {
      Derivation second = derivations.get(index);
      TableSchema source = schema.findTable(second.sourceId);
      for (Derivation first : derivations.subList(0, index)) {
        var sharedIds = (BitSet) first.inputIds.clone();
        sharedIds.and(second.inputIds);
        if (source != null
            && first.sourceId == second.sourceId
            && first.snapshot.getTimestamp() != second.snapshot.getTimestamp()
            && first.destination.isCopy() == second.destination.isCopy()
            && (first.destination.isCopy() || !sharedIds.isEmpty())) {
          comparisons.add(new Comparison(source, first, second, sharedIds, readerFactory));
        }
      }
    }
    return Parallel.map(comparisons, 1, Comparison::checkRows).map(_ -> Unit.VALUE);
  }

  private record Comparison(
      TableSchema source,
      Derivation first,
      Derivation second,
      BitSet sharedIds,
      Function<@Nullable Snapshot, KeyReader> readerFactory) {
    /** A lost pin shows no difference, so it does not fail the block. */
    Promise<Unit> checkRows() {
      KeyReader firstKeys = readerFactory.apply(first.snapshot);
      return TableScan.visitBatches(
              readerFactory.apply(second.snapshot), source, rows -> checkBatch(firstKeys, rows))
          .then(
              rowCount ->
                  first.destination.isCopy()
                      ? TableScan.countRows(firstKeys, source.getId())
                          .map(firstCount -> requireEqualInputs(firstCount.equals(rowCount)))
                      : Promise.done())
          .recover(
              failure ->
                  failure instanceof RetryException retry
                          && retry.getReason() == RetryException.Reason.READ_RESTART
                      ? Promise.done()
                      : Promise.failed(failure));
    }

    private Promise<Unit> checkBatch(KeyReader firstKeys, List<Row> rows) {
      List<Row> newerRows =
          rows.stream().filter(row -> row.version() > first.snapshot.getTimestamp()).toList();
      return filterRows(firstKeys, newerRows, this::hasOutdatedResult)
          .then(
              changedRows ->
                  second.destination.isCopy()
                      ? Promise.of(changedRows)
                      : filterRows(
                          readerFactory.apply(null),
                          changedRows,
                          (row, newest) -> hasChange(row, newest, second.destination.columnIds)))
          .map(usedRows -> requireEqualInputs(usedRows.isEmpty()));
    }

    /** A fill leaves out the rows that are inserted after its start. */
    private boolean hasOutdatedResult(Row row, @Nullable Row firstVersion) {
      return first.destination.isCopy()
          ? !row.isSameRow(firstVersion) || hasChange(row, firstVersion, sharedIds)
          : hasChange(row, firstVersion, sharedIds)
              && hasChange(row, firstVersion, first.destination.columnIds);
    }

    private static boolean hasChange(Row row, @Nullable Row version, BitSet columnIds) {
      return version != null
          && row.isSameRow(version)
          && columnIds.stream()
              .anyMatch(id -> !Objects.deepEquals(row.values()[id], version.values()[id]));
    }

    /**
     * Yields the {@code rows} that satisfy {@code condition} with their version in {@code keys}.
     */
    private Promise<List<Row>> filterRows(
        KeyReader keys, List<Row> rows, BiPredicate<Row, @Nullable Row> condition) {
      var matches = new ArrayList<Row>();
      Iterator<Row> remainingRows = rows.iterator();
      return TableScan.visitVersions(
              keys,
              source,
              rows.stream().map(Row::key).toList(),
              versions -> {
                for (Row version : versions) {
                  Row row = remainingRows.next();
                  if (condition.test(row, version)) {
                    matches.add(row);
                  }
                }
                return Promise.done();
              })
          .map(_ -> matches);
    }

    private Unit requireEqualInputs(boolean areEqual) {
      if (!areEqual) {
        throw new SqlException(
                SqlState.SERIALIZATION_FAILURE,
                "table \"%s\" was written by another session between two statements that derive data from it"
                    .formatted(source.getTable().name()))
            .withField(
                SqlException.Field.HINT,
                "Fill related columns in one statement, or begin the transaction with LOCK TABLE.");
      }
      return Unit.VALUE;
    }
  }
}
