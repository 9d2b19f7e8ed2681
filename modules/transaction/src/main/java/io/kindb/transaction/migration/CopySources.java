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
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The existing tables whose rows a block has accessed, and so may have copied data from. They are
 * identified by their ids before the block.
 *
 * <p>An online backfill, or a REPEATABLE READ snapshot, reads them before the altered tables are
 * locked. Once those are, this class verifies that no row is newer than that snapshot, apart from
 * the backfill's own versions, and that none has been deleted.
 */
final class CopySources {
  private static final int NO_TABLE_ID = 0;

  private final TransactionState state;
  private long backfillStamp;

  /** The accessed tables that are altered. */
  private final SortedSet<Integer> tableIds = new TreeSet<>();

  /** The tables, altered or not, that the block has read as they were at {@link #snapshot}. */
  private final SortedSet<Integer> snapshotTableIds = new TreeSet<>();

  /** The tables that are read-only for other sessions, and unchanged since the block's snapshot. */
  private final Set<Integer> unchangedTableIds = new TreeSet<>();

  private Map<Integer, Integer> baseIdsByTableId = Map.of();

  /** A pinned global snapshot, until it is verified. */
  private @Nullable Snapshot snapshot;

  private int backfilledTableId = NO_TABLE_ID;

  CopySources(TransactionState state) {
    this.state = state;
    backfillStamp = generateStamp();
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
    tableIds.retainAll(baseIdsByTableId.keySet());
    if (state.getTransactionSchema().hasRepeatableSnapshot()) {
      snapshotTableIds.retainAll(tableIds);
    } else if (!baseIdsByTableId.containsKey(backfilledTableId)) {
      close();
    }
    if (snapshot == null && !state.getTransactionSchema().hasRepeatableSnapshot()) {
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
      setSnapshot(requireNonNull(state.getRepeatableSnapshot()));
      snapshotTableIds.addAll(sourceIds);
    }
  }

  /** Pins a copy of the global {@code readSnapshot}, at which an online backfill reads. */
  void recordBackfill(int targetTableId, Set<Integer> readTableIds, Snapshot readSnapshot) {
    backfilledTableId = targetTableId;
    setSnapshot(readSnapshot);
    snapshotTableIds.addAll(readTableIds);
  }

  boolean areReadOnlyForOthers(Set<Integer> baseIds) {
    return baseIds.stream().allMatch(this::isReadOnlyForOthers);
  }

  boolean hasSnapshot() {
    return snapshot != null;
  }

  /**
   * Returns the stamp of a backfill's version of {@code replacedRow}. If that is a concurrent
   * write, the new version counts as one too.
   */
  long selectBackfillStamp(Row replacedRow) {
    return isConcurrentWrite(replacedRow) ? generateStamp() : backfillStamp;
  }

  /**
   * Releases the snapshot, and returns a test for the rows that the repeated backfill has yet to
   * evaluate: all, or with {@code keepsUnchangedRows} those that another session has written since.
   */
  Predicate<Row> beginRepetition(boolean keepsUnchangedRows) {
    long maxKeptVersion =
        keepsUnchangedRows ? requireNonNull(snapshot).getTimestamp() : Long.MIN_VALUE;
    if (!keepsUnchangedRows) {
      backfillStamp = generateStamp();
    }
    close();
    return row -> row.version() > maxKeptVersion && row.backfillStamp() != backfillStamp;
  }

  private long generateStamp() {
    return Row.generateStamp(state.getGateway().loop().getRandom());
  }

  /**
   * Fails with SQLSTATE 40001 if another session has written a table since the block read it at the
   * snapshot. All altered tables must be locked.
   */
  Promise<Unit> verifySnapshot(Cancellation cancellation) {
    return verifyTables(snapshotTableIds, cancellation)
        .map(
            unit -> {
              close();
              return unit;
            });
  }

  /**
   * Lets the block read the locked {@code lockedTableIds} as a part of the snapshot, if it has one.
   * Fails with SQLSTATE 40001 if another session has written one of them since.
   */
  Promise<Unit> extendSnapshot(Set<Integer> lockedTableIds, Cancellation cancellation) {
    if (snapshot == null) {
      return Promise.done();
    }
    return verifyTables(lockedTableIds, cancellation)
        .map(
            unit -> {
              snapshotTableIds.addAll(lockedTableIds);
              return unit;
            });
  }

  /** Releases the snapshot. */
  void close() {
    if (snapshot != null) {
      snapshot.close();
      snapshot = null;
    }
    snapshotTableIds.clear();
  }

  private void setSnapshot(Snapshot readSnapshot) {
    if (snapshot != null) {
      snapshot.close();
    }
    snapshot = readSnapshot.createCopy();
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
    Consumer<Row> rowCheck =
        row -> {
          if (isConcurrentWrite(row)) {
            throw createError(table);
          }
        };
    return TableScan.visitRows(createReader(null, cancellation), table, rowCheck)
        .then(rowCount -> verifyRowCount(table, rowCount, cancellation));
  }

  /** Each remaining row existed at the snapshot, so equal counts exclude a delete. */
  private Promise<Unit> verifyRowCount(
      TableSchema table, long rowCount, Cancellation cancellation) {
    KeyReader keys = createReader(requireNonNull(snapshot), cancellation);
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

  private boolean isConcurrentWrite(Row row) {
    return snapshot != null
        && row.version() > snapshot.getTimestamp()
        && row.backfillStamp() != backfillStamp;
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
