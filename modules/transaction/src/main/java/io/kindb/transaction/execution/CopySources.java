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
  private final SortedMap<Integer, SourceHistory> historiesByTableId = new TreeMap<>();
  private final Set<Integer> writtenTableIds = new TreeSet<>();

  /** The tables that have been read-only for other sessions since before their first snapshot. */
  private final Set<Integer> lockedTableIds = new TreeSet<>();

  private Map<Integer, Integer> baseIdsByTableId = Map.of();

  private @Nullable Table outdatedTable;

  CopySources(long fillStamp) {
    this.fillStamp = fillStamp;
  }

  /** Returns the {@link Row#fillStamp} of the row versions that the block's fills write. */
  long getFillStamp() {
    return fillStamp;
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

  /** {@code tableId} is the id before the block of a table that the block has read. */
  SourceHistory getHistory(int tableId) {
    return requireNonNull(historiesByTableId.get(tableId));
  }

  /** Returns whether some table has been read at most in place. */
  boolean hasUnexportedTable() {
    return !baseIdsByTableId.values().stream()
        .allMatch(id -> getTableIds().contains(id) && getHistory(id).isExported());
  }

  /** The {@code snapshot} of a table's first read must be certain, and stays pinned. */
  SourceHistory recordRead(Table base, Table viewed, Snapshot snapshot) {
    return historiesByTableId.computeIfAbsent(
        base.id(), _ -> new SourceHistory(viewed, base.columns().size(), snapshot));
  }

  /** Notes a row that the block has read, since it may be replaced or deleted before the check. */
  void recordRow(int tableId, Row row) {
    if (isConcurrentWrite(tableId, row)) {
      writtenTableIds.add(tableId);
    }
  }

  private Set<Integer> getTableIds() {
    return historiesByTableId.keySet();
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
                getHistory(table.getId()).isExported()
                    ? checkRowCount(table.getTable(), rowCount, readerFactory)
                    : Promise.done());
  }

  /** Fails with SQLSTATE 40001 if an UPDATE may have missed a row whose primary key had changed. */
  Promise<Unit> checkMovedRows(
      TableSchema table, Function<@Nullable Snapshot, KeyReader> readerFactory) {
    Set<Long> lineages = getHistory(table.getId()).getMissedLineages(table.getId());
    return lineages.isEmpty()
        ? Promise.done()
        : TableScan.visitRows(
                readerFactory.apply(null),
                table,
                row -> {
                  if (isConcurrentWrite(table.getId(), row)
                      && lineages.contains(Row.getLineage(row.creationStamp()))) {
                    throw createError(table.getTable());
                  }
                })
            .map(_ -> Unit.VALUE);
  }

  /** Notes that a statement has read a row of {@code table} that has lost a key or a reference. */
  void recordOutdatedKey(Table table) {
    outdatedTable = table;
  }

  /** An outdated key may refer to a parent that is gone, which a deferred check finds later. */
  RuntimeException convertFailure(RuntimeException failure) {
    return outdatedTable != null
            && failure instanceof SqlException error
            && error.getSqlState() == SqlState.FOREIGN_KEY_VIOLATION
        ? convertViolation(outdatedTable, error)
        : failure;
  }

  /** Returns SQLSTATE 40001 for a {@code violation} that an outdated row may have caused. */
  static SqlException convertViolation(Table table, SqlException violation) {
    return createError(table)
        .withField(SqlException.Field.DETAIL, requireNonNull(violation.getMessage()));
  }

  void close() {
    historiesByTableId.values().forEach(history -> history.getFirstSnapshot().close());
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
        .apply(readerFactory.apply(getHistory(table.id()).getFirstSnapshot()))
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
    SourceHistory history = historiesByTableId.get(tableId);
    return history != null
        && row.version() > history.getFirstSnapshot().getTimestamp()
        && row.fillStamp() != fillStamp;
  }

  private static SqlException createError(Table table) {
    return new SqlException(
            SqlState.SERIALIZATION_FAILURE,
            "table \"%s\" was written by another session after this transaction read it"
                .formatted(table.name()))
        .withField(
            SqlException.Field.DETAIL,
            "This transaction could lose that write, or apply it to only some of its copies.")
        .withField(SqlException.Field.HINT, "Begin the transaction with LOCK TABLE.");
  }
}
