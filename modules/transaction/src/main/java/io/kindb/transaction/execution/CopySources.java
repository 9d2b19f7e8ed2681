package io.kindb.transaction.execution;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.SqlState;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.read.KeyReader;
import io.kindb.kvclient.read.Snapshot;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.SchemaStaging;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The existing tables that a block has read after naming them in DDL, and so may have copied data
 * from. They are identified by their ids before the block.
 *
 * <p>PostgreSQL keeps other writers out of such a table. Here they continue, and what they write
 * after the read is not copied. So the commit can check that no row is newer than the first read,
 * apart from the block's own fills, and that none has been deleted.
 */
final class CopySources {
  private final long fillStamp;

  /** Replaces {@code fillStamp} in a row that another session has written since the first read. */
  private final long concurrentFillStamp;

  private final FillHistory fillHistory = new FillHistory();
  private final Derivations derivations = new Derivations();
  private final SortedMap<Integer, Snapshot> firstSnapshotsByTableId = new TreeMap<>();
  private final Set<Integer> writtenTableIds = new TreeSet<>();

  /** The tables that have been read-only for other sessions since before their first snapshot. */
  private final Set<Integer> lockedTableIds = new TreeSet<>();

  /**
   * The tables whose values may have left their rows, with the timestamp of the first such read. In
   * any other, a delete removes the copy too.
   */
  private final Map<Integer, Long> exportTimestampsByTableId = new TreeMap<>();

  /** The tables that an INSERT into another table has read. */
  private final Set<Integer> insertSourceIds = new TreeSet<>();

  /** The tables in which the block has updated a row that is newer than their first export. */
  private final Set<Integer> outdatedExportIds = new TreeSet<>();

  private Map<Integer, Integer> baseIdsByTableId = Map.of();

  CopySources(long fillStamp) {
    this.fillStamp = fillStamp;
    // A stamp is odd, so this one is not 0 either.
    concurrentFillStamp = fillStamp ^ 2;
  }

  /** Returns the {@link Row#fillStamp} of the version with which a fill replaces {@code row}. */
  long selectFillStamp(int tableId, Row row) {
    return includesConcurrentWrite(tableId, row) ? concurrentFillStamp : fillStamp;
  }

  /**
   * Follows a change of the block's catalog.
   *
   * @param newBaseIdsByTableId see {@link SchemaStaging#setCatalog}
   * @param hasSnapshot whether later reads use a snapshot that has been taken already
   */
  void setTables(
      Map<Integer, Integer> newBaseIdsByTableId,
      IntPredicate isWritableByOthers,
      boolean hasSnapshot) {
    baseIdsByTableId = newBaseIdsByTableId;
    if (!hasSnapshot) {
      baseIdsByTableId.values().stream()
          .filter(id -> !getTableIds().contains(id))
          .forEach(lockedTableIds::add);
    }
    lockedTableIds.removeIf(isWritableByOthers::test);
  }

  /**
   * Returns whether a read of {@code viewedId}, a table of the block's catalog, must be recorded.
   */
  boolean isTracked(int viewedId) {
    return baseIdsByTableId.containsKey(viewedId);
  }

  int getBaseId(int viewedId) {
    return requireNonNull(baseIdsByTableId.get(viewedId));
  }

  /** Returns the tables that were read, apart from those whose DDL was rolled back. */
  List<Integer> listSourceIds() {
    return getTableIds().stream().filter(this::isTracked).toList();
  }

  /**
   * Returns whether the block may have copied the table, and has then updated a row that the copy
   * has missed, for example to mark it as copied.
   *
   * @param writesNewTable whether the block has written a table that it created. Any query counts
   *     as a copy then, since the client may have inserted its result.
   */
  boolean hasOutdatedExport(int tableId, boolean writesNewTable) {
    return outdatedExportIds.contains(tableId)
        && (writesNewTable || insertSourceIds.contains(tableId));
  }

  /** Returns whether some table has been read at most in place. */
  boolean hasUnexportedTable() {
    return !exportTimestampsByTableId.keySet().containsAll(baseIdsByTableId.values());
  }

  /**
   * {@code snapshot} must be a global snapshot. That of a table's first read stays pinned.
   *
   * @param isInPlace whether this is a read with which an UPDATE finds its rows
   */
  void recordRead(int viewedId, Snapshot snapshot, boolean isInPlace) {
    int tableId = getBaseId(viewedId);
    firstSnapshotsByTableId.computeIfAbsent(tableId, _ -> snapshot.createCopy());
    if (!isInPlace) {
      exportTimestampsByTableId.computeIfAbsent(tableId, _ -> snapshot.getTimestamp());
      fillHistory.discardFills();
    }
  }

  void recordInsertSource(int viewedId) {
    insertSourceIds.add(getBaseId(viewedId));
  }

  /** Notes that the block updates {@code row}, which is the version that its statement has read. */
  void recordUpdate(int tableId, Row row) {
    if (isConcurrentWrite(tableId, row)
        && row.version() > exportTimestampsByTableId.getOrDefault(tableId, Long.MAX_VALUE)) {
      outdatedExportIds.add(tableId);
    }
  }

  /** Notes a row that the block has read, since it may be replaced or deleted before the check. */
  void recordRow(int tableId, Row row) {
    if (isConcurrentWrite(tableId, row)) {
      writtenTableIds.add(tableId);
    }
  }

  private Set<Integer> getTableIds() {
    return firstSnapshotsByTableId.keySet();
  }

  /**
   * Fails with SQLSTATE 40001 if another session has written {@code table}, which is locked, since
   * its first read.
   *
   * @param readerFactory reads at a snapshot or, for null, the newest rows
   */
  Promise<Unit> checkTable(
      TableSchema table, Function<@Nullable Snapshot, KeyReader> readerFactory) {
    if (lockedTableIds.contains(table.getId())) {
      return Promise.done();
    }
    if (writtenTableIds.contains(table.getId())) {
      return Promise.failed(createError(table.getTable()));
    }
    return TableScan.visitRows(
            readerFactory.apply(null),
            table,
            row -> {
              if (isConcurrentWrite(table.getId(), row)) {
                throw createError(table.getTable());
              }
            })
        .then(
            rowCount ->
                exportTimestampsByTableId.containsKey(table.getId())
                    ? checkRowCount(table.getTable(), rowCount, readerFactory)
                    : Promise.done());
  }

  Derivations getDerivations() {
    return derivations;
  }

  FillHistory getFillHistory() {
    return fillHistory;
  }

  /** Returns whether the first read of the table had an earlier snapshot than {@code snapshot}. */
  boolean wasReadBefore(int tableId, Snapshot snapshot) {
    Snapshot first = firstSnapshotsByTableId.get(tableId);
    return first != null && first.getTimestamp() < snapshot.getTimestamp();
  }

  /** Returns whether other sessions have been unable to write the table since its first read. */
  boolean isLocked(int viewedId) {
    return lockedTableIds.contains(getBaseId(viewedId));
  }

  void close() {
    derivations.discardStatements();
    fillHistory.discardFills();
    firstSnapshotsByTableId.values().forEach(Snapshot::close);
  }

  /** Each remaining row existed at the first read, so equal counts exclude a delete. */
  private Promise<Unit> checkRowCount(
      Table table, long rowCount, Function<@Nullable Snapshot, KeyReader> readerFactory) {
    return checkFirstSnapshot(
        table,
        readerFactory,
        keys -> TableScan.countRows(keys, table.id()).map(firstCount -> firstCount == rowCount));
  }

  /**
   * Fails with SQLSTATE 40001 unless {@code condition} holds at the first read of {@code table}.
   */
  Promise<Unit> checkFirstSnapshot(
      Table table,
      Function<@Nullable Snapshot, KeyReader> readerFactory,
      Function<KeyReader, Promise<Boolean>> condition) {
    return condition
        .apply(readerFactory.apply(firstSnapshotsByTableId.get(table.id())))
        .handle(
            isSatisfied -> isSatisfied ? Promise.done() : Promise.failed(createError(table)),
            failure ->
                Promise.failed(
                    failure instanceof RetryException retry
                            && retry.getReason() == RetryException.Reason.READ_RESTART
                        ? retry.toSqlException()
                        : failure));
  }

  /** Returns whether another session wrote {@code row} after the first read of its table. */
  boolean isConcurrentWrite(int tableId, Row row) {
    Snapshot snapshot = firstSnapshotsByTableId.get(tableId);
    return snapshot != null
        && row.version() > snapshot.getTimestamp()
        && row.fillStamp() != fillStamp
        && row.fillStamp() != concurrentFillStamp;
  }

  /** As {@link #isConcurrentWrite}, but also for a version that a fill has derived from one. */
  boolean includesConcurrentWrite(int tableId, Row row) {
    return row.fillStamp() == concurrentFillStamp || isConcurrentWrite(tableId, row);
  }

  private static SqlException createError(Table table) {
    return new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "table \"%s\" was written by another session after this transaction read it"
                .formatted(table.name()))
        .withField(
            SqlException.Field.DETAIL,
            "This transaction drops, renames or overwrites data that it may have copied, so that write could be lost.")
        .withField(SqlException.Field.HINT, "Begin the transaction with LOCK TABLE.");
  }
}
