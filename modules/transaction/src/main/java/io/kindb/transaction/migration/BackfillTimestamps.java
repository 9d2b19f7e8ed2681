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
 * block reads those so far, so its job would copy or validate the old values, and the existing
 * indexes have those.
 *
 * <p>Invariant: before such work, and before the block replaces one of those rows, the timestamps
 * are ordinary buffered updates of the old values. Unless they are, the block neither reads such an
 * index nor commits until it has replaced it.
 */
final class BackfillTimestamps {
  private final TransactionState state;
  private final MigrationJob job;
  private final long backfillStamp;
  private final SortedMap<Integer, Set<Integer>> columnIdsByTableId = new TreeMap<>();

  /** Each tests whether the buffer still has the table's timestamps, which a rollback may end. */
  private final Map<Integer, BooleanSupplier> bufferChecksByTableId = new HashMap<>();

  /** The indexes with lower ids were built before the table's last marks were written. */
  private final Map<Integer, Integer> firstCurrentIndexIdsByTableId = new HashMap<>();

  BackfillTimestamps(TransactionState state, MigrationJob job) {
    this.state = state;
    this.job = job;
    backfillStamp = Row.generateStamp(state.getGateway().loop().getRandom());
  }

  /** Returns the {@link Row#backfillStamp} of the versions that the block's backfills write. */
  long getBackfillStamp() {
    return backfillStamp;
  }

  void recordBackfill(TableAccess.Modification update) {
    if (!update.timestampColumnIds().isEmpty()) {
      int tableId = update.table().getId();
      columnIdsByTableId
          .computeIfAbsent(tableId, _ -> new TreeSet<>())
          .addAll(update.timestampColumnIds());
      bufferChecksByTableId.remove(tableId);
      firstCurrentIndexIdsByTableId.put(
          tableId, state.getTransactionSchema().getCurrent().getCatalog().nextId());
    }
  }

  /** Rebuilds the indexes of {@code tableIds} that lack the timestamps of the marks. */
  Promise<Unit> indexTimestamps(Set<Integer> tableIds, StatementSettings settings) {
    var indexIds = new TreeSet<Integer>();
    for (int tableId : listUnbufferedTableIds().stream().filter(tableIds::contains).toList()) {
      Set<Integer> columnIds = requireNonNull(columnIdsByTableId.get(tableId));
      int firstCurrentId = requireNonNull(firstCurrentIndexIdsByTableId.get(tableId));
      state.getTransactionSchema().getCurrent().getTable(tableId).getTable().indexes().stream()
          .filter(index -> index.id() < firstCurrentId)
          .filter(index -> index.columnIds().stream().anyMatch(columnIds::contains))
          .forEach(index -> indexIds.add(index.id()));
    }
    return indexIds.isEmpty() ? Promise.done() : job.rebuildIndexes(indexIds, settings);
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
                    && ActionTriggers.canDeferTime(target, id));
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
                      bufferChecksByTableId.put(tableId, createBufferCheck(state.getBuffer()));
                      return unit;
                    }));
  }

  /** No later change has both the position and the statement of the buffer's last one. */
  private static BooleanSupplier createBufferCheck(WriteBuffer buffer) {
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
    return TableScan.visitRowPages(
        rows, shared, page -> bufferPage(rows, view.getTable(tableId), page));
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
