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
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.Cancellation;
import io.kindb.transaction.SchemaStaging;
import io.kindb.transaction.execution.CompletionMode;
import io.kindb.transaction.execution.TransactionState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The altered tables whose rows a block has accessed, and so may have copied data from. They are
 * identified by their ids before the block.
 *
 * <p>An online backfill, or a REPEATABLE READ snapshot, reads them before they are locked. Once
 * they are, this class verifies that no row is newer than that snapshot, apart from the backfill's
 * own versions, and that none has been deleted.
 */
final class CopySources {
  private final TransactionState state;
  private final long backfillStamp;
  private final SortedSet<Integer> tableIds = new TreeSet<>();
  private final SortedMap<Integer, Snapshot> unverifiedSnapshotsByTableId = new TreeMap<>();

  /** The tables in which a backfill has replaced a version that is newer than their snapshot. */
  private final Set<Integer> overwrittenTableIds = new TreeSet<>();

  /**
   * The tables that are read-only for other sessions, and unchanged since the block's snapshots.
   */
  private final Set<Integer> unchangedTableIds = new TreeSet<>();

  private Map<Integer, Integer> baseIdsByTableId = Map.of();

  CopySources(TransactionState state) {
    this.state = state;
    backfillStamp = Row.generateStamp(state.getGateway().loop().getRandom());
  }

  /** Returns the {@link Row#backfillStamp} of the versions that the block's backfills write. */
  long getBackfillStamp() {
    return backfillStamp;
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
    for (int tableId : List.copyOf(tableIds)) {
      if (!baseIdsByTableId.containsKey(tableId)) {
        tableIds.remove(tableId);
        overwrittenTableIds.remove(tableId);
        releaseSnapshot(tableId);
      }
    }
    if (!state.getTransactionSchema().hasRepeatableSnapshot()) {
      baseIdsByTableId.values().stream()
          .filter(id -> !unverifiedSnapshotsByTableId.containsKey(id))
          .forEach(unchangedTableIds::add);
    }
    unchangedTableIds.removeIf(id -> !isReadOnlyForOthers(id));
  }

  /**
   * Adds the altered ones among {@code viewedIds}, of the block's catalog, and returns their ids.
   */
  List<Integer> recordAccess(Set<Integer> viewedIds) {
    List<Integer> sourceIds =
        viewedIds.stream().flatMap(id -> Stream.ofNullable(baseIdsByTableId.get(id))).toList();
    tableIds.addAll(sourceIds);
    if (state.getTransactionSchema().hasRepeatableSnapshot()) {
      sourceIds.stream()
          .filter(id -> !unchangedTableIds.contains(id))
          .forEach(id -> setSnapshot(id, requireNonNull(state.getRepeatableSnapshot())));
    }
    return sourceIds;
  }

  /** Pins a copy of the global {@code snapshot}, at which the block reads the table. */
  void setSnapshot(int tableId, Snapshot snapshot) {
    releaseSnapshot(tableId);
    unverifiedSnapshotsByTableId.put(tableId, snapshot.createCopy());
  }

  /** Notes the version that a backfill replaces, which the verification cannot see any more. */
  void recordReplacedRow(int tableId, Row row) {
    if (isConcurrentWrite(tableId, row)) {
      overwrittenTableIds.add(tableId);
    }
  }

  /**
   * Fails with SQLSTATE 40001 if another session has written a source since its snapshot. All
   * sources must be locked.
   */
  Promise<Unit> verifyTables(Cancellation cancellation) {
    unchangedTableIds.forEach(this::releaseSnapshot);
    if (unverifiedSnapshotsByTableId.isEmpty()) {
      return Promise.done();
    }
    TableSchema table =
        state.getTransactionSchema().getBase().getTable(unverifiedSnapshotsByTableId.firstKey());
    return ReadRetries.runReads(state, cancellation, () -> verifyTable(table, cancellation))
        .then(
            _ -> {
              unchangedTableIds.add(table.getId());
              return verifyTables(cancellation);
            });
  }

  void close() {
    tableIds.forEach(this::releaseSnapshot);
  }

  private Promise<Unit> verifyTable(TableSchema table, Cancellation cancellation) {
    if (overwrittenTableIds.contains(table.getId())) {
      throw createError(table);
    }
    Consumer<Row> rowCheck =
        row -> {
          if (isConcurrentWrite(table.getId(), row)) {
            throw createError(table);
          }
        };
    return TableScan.visitRows(createReader(null, cancellation), table, rowCheck)
        .then(rowCount -> verifyRowCount(table, rowCount, cancellation));
  }

  /** Each remaining row existed at the snapshot, so equal counts exclude a delete. */
  private Promise<Unit> verifyRowCount(
      TableSchema table, long rowCount, Cancellation cancellation) {
    KeyReader keys = createReader(unverifiedSnapshotsByTableId.get(table.getId()), cancellation);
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

  /** Reads at {@code snapshot} or, for null, the newest rows. */
  private KeyReader createReader(@Nullable Snapshot snapshot, Cancellation cancellation) {
    return new KeyReader(
        state.getGateway(),
        state.getTransactionSchema().selectSchema(CompletionMode.IN_BLOCK),
        snapshot,
        state.createCancellationCheck(cancellation));
  }

  private boolean isConcurrentWrite(int tableId, Row row) {
    Snapshot snapshot = unverifiedSnapshotsByTableId.get(tableId);
    return snapshot != null
        && row.version() > snapshot.getTimestamp()
        && row.backfillStamp() != backfillStamp;
  }

  private boolean isReadOnlyForOthers(int tableId) {
    TableSchema published = state.getGateway().getLatestSchema().findTable(tableId);
    return published != null && published.getTable().state() == ElementState.READ_ONLY;
  }

  private void releaseSnapshot(int tableId) {
    Snapshot snapshot = unverifiedSnapshotsByTableId.remove(tableId);
    if (snapshot != null) {
      snapshot.close();
    }
  }

  private static SqlException createError(TableSchema table) {
    return new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "table \"%s\" was written by another session after this transaction read it"
                .formatted(table.getTable().name()))
        .withField(
            SqlException.Field.DETAIL,
            "This transaction alters the table, and could lose that write or see only part of it.")
        .withField(SqlException.Field.HINT, "Begin the transaction with LOCK TABLE.");
  }
}
