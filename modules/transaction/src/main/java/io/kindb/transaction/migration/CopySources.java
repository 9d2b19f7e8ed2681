package io.kindb.transaction.migration;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.ElementState;
import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.kvclient.read.Snapshot;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.SchemaStaging;
import io.kindb.transaction.execution.CompletionMode;
import io.kindb.transaction.execution.TransactionState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The existing tables whose rows a block has accessed, and so may have copied data from. They are
 * identified by their ids before the block.
 *
 * <p>A REPEATABLE READ snapshot may precede their lock. This class then verifies that no row is
 * newer than that snapshot, and that none has been deleted.
 */
final class CopySources {

  private final TransactionState state;

  /** The accessed tables that are altered. */
  private final SortedSet<Integer> tableIds = new TreeSet<>();

  /** Those of {@link #tableIds} that {@link #verifySnapshot} has yet to verify. */
  private final SortedSet<Integer> snapshotTableIds = new TreeSet<>();

  /** The tables that are read-only for other sessions, and unchanged since the block's snapshot. */
  private final Set<Integer> unchangedTableIds = new TreeSet<>();

  private Map<Integer, Integer> baseIdsByTableId = Map.of();

  CopySources(TransactionState state) {
    this.state = state;
  }

  Set<Integer> getTableIds() {
    return tableIds;
  }

  /** Returns all altered tables, accessed or not. */
  Set<Integer> listAlteredTableIds() {
    return new TreeSet<>(baseIdsByTableId.values());
  }

  /** Follows {@link SchemaStaging#setCatalog}. A table whose DDL was rolled back is no source. */
  void setTables(Map<Integer, Integer> newBaseIdsByTableId) {
    baseIdsByTableId = newBaseIdsByTableId;
    tableIds.retainAll(baseIdsByTableId.keySet());
    if (state.getTransactionSchema().hasRepeatableSnapshot()) {
      snapshotTableIds.retainAll(tableIds);
    } else {
      unchangedTableIds.addAll(baseIdsByTableId.values());
    }
    unchangedTableIds.removeIf(id -> !isReadOnlyForOthers(id));
  }

  /** Returns the ids before the block of those of {@code viewedIds} that existed then. */
  SortedSet<Integer> listExistingTableIds(Set<Integer> viewedIds) {
    var baseIds = new TreeSet<Integer>();
    viewedIds.forEach(id -> baseIds.add(baseIdsByTableId.getOrDefault(id, id)));
    baseIds.removeIf(id -> state.getTransactionSchema().getBase().findTable(id) == null);
    return baseIds;
  }

  /** Adds the altered ones among {@code baseIds}. */
  void recordAccess(Set<Integer> baseIds) {
    List<Integer> sourceIds = baseIds.stream().filter(baseIdsByTableId::containsKey).toList();
    tableIds.addAll(sourceIds);
    if (state.getTransactionSchema().hasRepeatableSnapshot()
        && !unchangedTableIds.containsAll(sourceIds)) {
      snapshotTableIds.addAll(sourceIds);
    }
  }

  boolean areReadOnlyForOthers(Set<Integer> baseIds) {
    return baseIds.stream().allMatch(this::isReadOnlyForOthers);
  }

  /**
   * Fails with SQLSTATE 40001 if another session has written a table since the block read it at the
   * snapshot. The accessed tables must be locked.
   */
  Promise<Unit> verifySnapshot(Cancellation cancellation) {
    return verifyTables(snapshotTableIds, cancellation)
        .map(
            unit -> {
              snapshotTableIds.clear();
              return unit;
            });
  }

  private Promise<Unit> verifyTables(Set<Integer> baseIds, Cancellation cancellation) {
    return Parallel.forEach(
        baseIds.stream().filter(id -> !unchangedTableIds.contains(id)).toList(),
        1,
        tableId -> {
          TableSchema table = state.getTransactionSchema().getBase().getTable(tableId);
          return ReadRetries.runReads(state, cancellation, () -> verifyTable(table, cancellation))
              .map(
                  unit -> {
                    if (isReadOnlyForOthers(tableId)) {
                      unchangedTableIds.add(tableId);
                    }
                    return unit;
                  });
        });
  }

  private Promise<Unit> verifyTable(TableSchema table, Cancellation cancellation) {
    long snapshotTimestamp = requireNonNull(state.getRepeatableSnapshot()).getTimestamp();
    Consumer<Row> rowCheck =
        row -> {
          if (row.version() > snapshotTimestamp) {
            throw createError(table);
          }
        };
    return TableScan.visitRows(createReader(null, cancellation), table, rowCheck)
        .then(rowCount -> verifyRowCount(table, rowCount, cancellation));
  }

  /** Each remaining row existed at the snapshot, so equal counts exclude a delete. */
  private Promise<Unit> verifyRowCount(
      TableSchema table, long rowCount, Cancellation cancellation) {
    KeyReader keys = createReader(requireNonNull(state.getRepeatableSnapshot()), cancellation);
    return TableScan.countRows(keys, table.getId())
        .handle(
            firstCount ->
                firstCount == rowCount ? Promise.done() : Promise.failed(createError(table)),
            failure -> Promise.failed(convertRestart(failure)));
  }

  /** A snapshot that a leader has lost stays unreadable. */
  private static RuntimeException convertRestart(RuntimeException failure) {
    return failure instanceof RetryException retry
            && retry.getReason() == RetryException.Reason.READ_RESTART
        ? retry.toSqlException()
        : failure;
  }

  /** Reads at {@code readSnapshot} or, for null, the newest rows. */
  private KeyReader createReader(@Nullable Snapshot readSnapshot, Cancellation cancellation) {
    return new KeyReader(
        state.getGateway(),
        state.getTransactionSchema().selectSchema(CompletionMode.IN_BLOCK),
        readSnapshot,
        state.createCancellationCheck(cancellation));
  }

  private boolean isReadOnlyForOthers(int tableId) {
    TableSchema published = state.getGateway().getLatestSchema().findTable(tableId);
    return published != null && published.getTable().state() == ElementState.READ_ONLY;
  }

  private static SqlException createError(TableSchema table) {
    return new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "table \"%s\" was written by another session after this transaction read it"
                .formatted(table.getTable().name()))
        .withField(
            SqlException.Field.DETAIL,
            "This transaction changes the schema, and could lose that write or see only part of it.")
        .withField(SqlException.Field.HINT, "Begin the transaction with LOCK TABLE.");
  }
}
