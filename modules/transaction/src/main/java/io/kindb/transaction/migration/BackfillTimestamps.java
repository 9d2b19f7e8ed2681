package io.kindb.transaction.migration;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.ActionTriggers;
import io.kindb.catalog.BackfillMark;
import io.kindb.catalog.Catalog;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.runtime.Parallel;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.MigrationJob;
import io.kindb.transaction.RowAccess;
import io.kindb.transaction.RowCursor;
import io.kindb.transaction.ScanRange;
import io.kindb.transaction.StatementSettings;
import io.kindb.transaction.TableAccess;
import io.kindb.transaction.buffer.WriteBuffer;
import io.kindb.transaction.execution.CompletionMode;
import io.kindb.transaction.execution.StatementRun;
import io.kindb.transaction.execution.TransactionState;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The tables in which a block's backfills have left timestamps in a {@link BackfillMark}. Only the
 * block reads those so far, so its job would copy, index or validate the old values.
 *
 * <p>Invariant: before such work, and before the block replaces one of those rows, the timestamps
 * are ordinary buffered updates of the old values.
 */
final class BackfillTimestamps {
  private final TransactionState state;
  private final MigrationJob job;
  private final long backfillStamp;
  private final SortedMap<Integer, Set<Integer>> columnIdsByTableId = new TreeMap<>();

  /** Each tests whether the buffer still has the table's timestamps, which a rollback may end. */
  private final Map<Integer, BooleanSupplier> bufferChecksByTableId = new HashMap<>();

  BackfillTimestamps(TransactionState state, MigrationJob job, long backfillStamp) {
    this.state = state;
    this.job = job;
    this.backfillStamp = backfillStamp;
  }

  void recordBackfill(TableAccess.Modification update) {
    if (!update.timestampColumnIds().isEmpty()) {
      int tableId = update.table().getId();
      columnIdsByTableId
          .computeIfAbsent(tableId, _ -> new TreeSet<>())
          .addAll(update.timestampColumnIds());
      bufferChecksByTableId.remove(tableId);
    }
  }

  Set<Integer> getTableIds() {
    return columnIdsByTableId.keySet();
  }

  /**
   * Returns the tables whose timestamps must be buffered before a statement with {@code access}.
   */
  List<Integer> listTablesBeforeStatement(TableAccess access) {
    return listUnbufferedTableIds().stream()
        .filter(
            id ->
                access.reads() == TableAccess.Reads.ANY_TABLE
                    || (access.modification() != null
                        && access.listReachableTableIds().contains(id)))
        .toList();
  }

  /** The same for DDL that results in {@code view}, where a rewritten table has another id. */
  List<Integer> listTablesBeforeDdl(Catalog view) {
    return listUnbufferedTableIds().stream()
        .filter(
            id ->
                view.tables().stream().noneMatch(table -> table.id() == id && keepsColumns(table)))
        .toList();
  }

  private boolean keepsColumns(Table target) {
    Table current = state.getTransactionSchema().getCurrent().getTable(target.id()).getTable();
    return requireNonNull(columnIdsByTableId.get(target.id())).stream()
        .allMatch(
            id ->
                current.columns().get(id).equals(target.columns().get(id))
                    && ActionTriggers.isUnindexedTime(target, id));
  }

  private List<Integer> listUnbufferedTableIds() {
    return getTableIds().stream()
        .filter(id -> state.getTransactionSchema().getCurrent().findTable(id) != null)
        .filter(id -> !bufferChecksByTableId.getOrDefault(id, () -> false).getAsBoolean())
        .toList();
  }

  /** The tables must be locked. */
  Promise<Unit> bufferTimestamps(List<Integer> tableIds, StatementSettings settings) {
    return Parallel.forEach(
        tableIds,
        1,
        tableId ->
            new StatementRun<>(
                    state, CompletionMode.IN_BLOCK, settings, rows -> bufferTable(rows, tableId))
                .execute()
                .map(
                    unit -> {
                      bufferChecksByTableId.put(tableId, createBufferCheck());
                      return unit;
                    }));
  }

  /** No later change has both the position and the statement of the buffer's last one. */
  private BooleanSupplier createBufferCheck() {
    WriteBuffer buffer = state.getBuffer();
    int size = buffer.getSize();
    int statementNumber = size == 0 ? 0 : buffer.listChanges().getLast().statementNumber();
    return () ->
        size == 0
            || (size <= buffer.getSize()
                && buffer.listChanges().get(size - 1).statementNumber() == statementNumber);
  }

  private Promise<Unit> bufferTable(RowAccess rows, int tableId) {
    Schema view = rows.getSchema();
    TableSchema shared =
        view.compileCatalog(job.createBackfillCatalog(), Set.of()).getTable(tableId);
    return rows.getReads()
        .requireGlobalSnapshot()
        .then(
            _ -> {
              RowCursor cursor = rows.getReads().scanRows(ScanRange.forTable(shared));
              return Promise.repeatWhile(
                  () ->
                      cursor
                          .fetchRows()
                          .then(
                              page ->
                                  bufferPage(rows, view.getTable(tableId), page)
                                      .map(_ -> !page.isEmpty())));
            });
  }

  private Promise<Unit> bufferPage(RowAccess rows, TableSchema table, List<Row> page) {
    List<Row> oldRows = page.stream().filter(row -> row.backfillStamp() == backfillStamp).toList();
    List<@Nullable Object[]> keys =
        oldRows.stream()
            .<@Nullable Object[]>map(row -> table.getPrimaryKeyCodec().extractValues(row.values()))
            .toList();
    return rows.getReads()
        .getRows(table, keys)
        .map(
            newRows -> {
              for (int index = 0; index < keys.size(); index++) {
                @Nullable Object[] values = requireNonNull(newRows.get(index)).values();
                if (!Arrays.deepEquals(oldRows.get(index).values(), values)) {
                  rows.getWrites().updateRow(table, oldRows.get(index), values);
                }
              }
              return Unit.VALUE;
            });
  }
}
