package io.kindb.transaction.execution;

import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.Column;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.Schema;
import io.kindb.catalog.Table;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.read.Snapshot;
import io.kindb.transaction.RowFormula;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fills of a block for {@link FillReplay}, for as long as they are its only reads of its {@link
 * CopySources}, each has a {@link RowFormula}, and none follows a read of another table. After any
 * other read, values may have left the table, and no replay could correct those.
 */
final class FillHistory {
  /** A cluster runs one schema change at a time, so this memory is not reserved. */
  static final long MAX_BYTES = 4 << 20;

  /** Bounds the evaluations for one row. */
  private static final int MAX_FILL_COUNT = 1_024;

  /** {@code inputIds} include the columns that {@code formula} reads. */
  record Fill(RowFormula formula, BitSet columnIds, BitSet inputIds) {}

  /** The fills of one table, in the order of their statements. */
  static final class TableFills {
    final int tableId;
    private final List<Fill> fills = new ArrayList<>();
    final FillScope scope = new FillScope();

    /** By id, what each added column held before any fill. */
    final SortedMap<Integer, @Nullable Object> initialValuesById = new TreeMap<>();

    private final int baseColumnCount;

    // The constraints that have applied to some fill.
    private final Set<Integer> checkIds = new TreeSet<>();
    private final Set<Integer> notNullColumnIds = new TreeSet<>();

    /** The checks that precede the first fill. */
    private final List<Integer> initialCheckIds;

    private TableFills(Table table, int baseColumnCount) {
      this.baseColumnCount = baseColumnCount;
      tableId = table.id();
      initialCheckIds = listCheckIds(table);
    }

    /**
     * Returns whether a replay under {@code schema} would read the same rows as the fills, enforce
     * each constraint that they had to satisfy and no other, and run no referential action.
     */
    boolean canReplayIn(Schema schema) {
      TableSchema table = schema.findTable(tableId);
      if (table == null) {
        return false;
      }
      Table definition = table.getTable();
      return scope.isReadableIn(table)
          && !hasKeyOnAddedColumn(table)
          && listCheckIds(definition).containsAll(checkIds)
          && listNotNullColumnIds(definition).containsAll(notNullColumnIds)
          && definition.checks().stream()
              .allMatch(check -> check.validated() || initialCheckIds.contains(check.id()));
    }

    private boolean hasKeyOnAddedColumn(TableSchema table) {
      return Stream.concat(
              table.getParentEdges().stream().map(edge -> edge.getForeignKey().childColumnIds()),
              table.getChildEdges().stream().map(edge -> edge.getForeignKey().parentColumnIds()))
          .flatMap(List::stream)
          .anyMatch(columnId -> columnId >= baseColumnCount);
    }

    boolean assignsColumn(int columnId) {
      return fills.stream().anyMatch(fill -> fill.columnIds.get(columnId));
    }

    /** Omits the fills that no column of {@code table} depends on, as after a ROLLBACK TO. */
    List<RowFormula> listUsedFormulas(TableSchema table) {
      var usedIds = new BitSet();
      table.getTable().columns().forEach(column -> usedIds.set(column.id(), column.isVisible()));
      var formulas = new ArrayList<RowFormula>();
      for (Fill fill : fills.reversed()) {
        if (fill.columnIds.intersects(usedIds)) {
          usedIds.or(fill.inputIds);
          formulas.add(fill.formula);
        }
      }
      return formulas.reversed();
    }
  }

  private final SortedMap<Integer, TableFills> fillsByTableId = new TreeMap<>();
  private @Nullable Snapshot lastSnapshot;
  private long formulaBytes;
  private boolean isDiscarded;
  private boolean isReplayed;
  private boolean hasOtherRead;
  private boolean hasReplayWrite;
  private boolean isReplayIncomplete;

  /** Returns whether both definitions have the same CHECK and NOT NULL constraints. */
  static boolean haveEqualConstraints(Table table, Table next) {
    return table.checks().equals(next.checks())
        && table.columns().stream()
            .allMatch(column -> column.notNull() == next.columns().get(column.id()).notNull());
  }

  private static List<Integer> listCheckIds(Table table) {
    return table.checks().stream().map(CheckConstraint::id).toList();
  }

  private static List<Integer> listNotNullColumnIds(Table table) {
    return table.columns().stream()
        .filter(column -> column.isVisible() && column.notNull())
        .map(Column::id)
        .toList();
  }

  /**
   * Must follow the success of the statement.
   *
   * @param base {@code table} before the block
   * @param snapshot null if the statement has locked rows, and so read their newest versions
   */
  void recordFill(
      TableSchema table,
      TableSchema base,
      Fill fill,
      FillScope scope,
      @Nullable Snapshot snapshot) {
    if (isDiscarded || hasOtherRead) {
      discardFills();
      return;
    }
    TableFills tableFills =
        fillsByTableId.computeIfAbsent(
            table.getId(), _ -> new TableFills(table.getTable(), base.getTable().columns().size()));
    tableFills.checkIds.addAll(listCheckIds(table.getTable()));
    tableFills.notNullColumnIds.addAll(listNotNullColumnIds(table.getTable()));
    isReplayed = false;
    tableFills.fills.add(fill);
    tableFills.scope.addScope(scope);
    @Nullable Object[] initialValues = table.getRowCodec().resizeValues(new Object[0]);
    for (int id = tableFills.baseColumnCount; id < initialValues.length; id++) {
      if (table.getTable().columns().get(id).state() != ElementState.DROPPED) {
        tableFills.initialValuesById.put(id, initialValues[id]);
      }
    }
    releaseSnapshot();
    lastSnapshot = snapshot == null ? null : snapshot.createCopy();
    formulaBytes += fill.formula.estimateBytes();
    long scopeBytes = listTables().stream().mapToLong(fills -> fills.scope.getSizeBytes()).sum();
    if (tableFills.hasKeyOnAddedColumn(table)
        || countFills() > MAX_FILL_COUNT
        || formulaBytes + scopeBytes > MAX_BYTES) {
      discardFills();
    }
  }

  /** Notes a read of an existing table that the block has not altered. */
  void recordOtherRead() {
    hasOtherRead = true;
  }

  /**
   * Follows a change of the block's catalog. The actions of a foreign key on an added column stay
   * in effect after its drop, so no later replay is safe.
   */
  void recordCatalog(Schema schema) {
    if (listTables().stream()
        .anyMatch(
            fills -> {
              TableSchema table = schema.findTable(fills.tableId);
              return table != null && fills.hasKeyOnAddedColumn(table);
            })) {
      excludeReplays();
    }
  }

  /** Follows a ROLLBACK TO, which may undo a replay's rows, or restore a column that it omitted. */
  void recordRollback() {
    isReplayed = false;
    isReplayIncomplete = hasReplayWrite;
  }

  /** Must precede each write of a replay. */
  void recordReplayWrite() {
    hasReplayWrite = true;
    isReplayIncomplete = true;
  }

  void recordReplayEnd() {
    isReplayed = true;
    isReplayIncomplete = false;
  }

  /** Follows a statement that no replay covers, and excludes one for the rest of the block. */
  void discardFills() {
    isReplayed = false;
    excludeReplays();
  }

  private void excludeReplays() {
    isDiscarded = true;
    fillsByTableId.clear();
    releaseSnapshot();
  }

  /** Returns whether the fills have read more than one snapshot. */
  boolean hasSeveralSnapshots() {
    return countFills() > (lastSnapshot == null ? 0 : 1);
  }

  /** Returns whether the rows have the results of a replay of all fills. */
  boolean isReplayed() {
    return isReplayed;
  }

  /** Returns whether only some rows or columns may have the results of a replay. */
  boolean isReplayIncomplete() {
    return isReplayIncomplete;
  }

  /** Returns false if a replay would need a snapshot later than a read of another table. */
  boolean hasReplaySnapshot() {
    return lastSnapshot != null || !hasOtherRead;
  }

  /**
   * Hands the snapshot of the last fill to the caller, which closes it. Returns null if the rows
   * may hold results of later versions: that fill has locked rows, or a replay has begun since.
   */
  @Nullable Snapshot takeLastSnapshot() {
    Snapshot snapshot = lastSnapshot;
    lastSnapshot = null;
    return snapshot;
  }

  Collection<TableFills> listTables() {
    return fillsByTableId.values();
  }

  private int countFills() {
    return listTables().stream().mapToInt(fills -> fills.fills.size()).sum();
  }

  private void releaseSnapshot() {
    if (lastSnapshot != null) {
      lastSnapshot.close();
      lastSnapshot = null;
    }
  }
}
