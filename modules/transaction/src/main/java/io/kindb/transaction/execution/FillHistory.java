package io.kindb.transaction.execution;

import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.Column;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.Index;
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
 * The fills of a block for {@link FillReplay}, for as long as they are its only reads of existing
 * tables, and each has a {@link RowFormula}. Any other read keeps its own snapshot, so a replay
 * could move the fills to the other side of a concurrent write.
 */
final class FillHistory {
  /** A cluster runs one schema change at a time, so this memory is not reserved. */
  static final long MAX_BYTES = 4 << 20;

  /** Bounds the evaluations for one row. */
  private static final int MAX_FILL_COUNT = 1_024;

  /** {@code inputIds} include the columns that {@code formula} reads. */
  record Fill(RowFormula formula, BitSet columnIds, BitSet inputIds) {}

  /** A fill, and the table definitions whose dropped checks its results had to satisfy. */
  record ReplayStep(RowFormula formula, List<Table> checkedDefinitions) {}

  /** The fills of one table, in the order of their statements. */
  static final class TableFills {
    final int tableId;
    private final List<Fill> fills = new ArrayList<>();
    final FillScope scope = new FillScope();

    /** By id, what each added column held before any fill. */
    final SortedMap<Integer, @Nullable Object> initialValuesById = new TreeMap<>();

    private final int baseColumnCount;

    /** For each fill, the definitions with distinct checks that have existed until the next. */
    private final List<List<Table>> definitionsByFill = new ArrayList<>();

    // The other constraints that have existed at any time since the first fill.
    private final Set<Integer> notNullColumnIds = new TreeSet<>();
    private final Set<Integer> uniqueIndexIds = new TreeSet<>();
    private final Set<Integer> foreignKeyIds = new TreeSet<>();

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
          && streamDroppedChecks(definition)
              .allMatch(
                  check ->
                      check.columnIds().stream()
                          .anyMatch(id -> !definition.columns().get(id).isVisible()))
          && listNotNullColumnIds(definition).containsAll(notNullColumnIds)
          && listUniqueIndexIds(definition).containsAll(uniqueIndexIds)
          && listForeignKeyIds(table).containsAll(foreignKeyIds)
          && Stream.concat(definition.checks().stream(), streamDroppedChecks(definition))
              .allMatch(check -> check.validated() || initialCheckIds.contains(check.id()));
    }

    private Stream<CheckConstraint> streamDroppedChecks(Table table) {
      List<Integer> checkIds = listCheckIds(table);
      return definitionsByFill.stream()
          .flatMap(List::stream)
          .flatMap(definition -> definition.checks().stream())
          .filter(check -> !checkIds.contains(check.id()));
    }

    private void recordConstraints(TableSchema table) {
      List<Table> definitions = definitionsByFill.getLast();
      if (definitions.isEmpty()
          || !definitions.getLast().checks().equals(table.getTable().checks())) {
        definitions.add(table.getTable());
      }
      notNullColumnIds.addAll(listNotNullColumnIds(table.getTable()));
      uniqueIndexIds.addAll(listUniqueIndexIds(table.getTable()));
      foreignKeyIds.addAll(listForeignKeyIds(table));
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
    List<ReplayStep> listReplaySteps(TableSchema table) {
      var usedIds = new BitSet();
      table.getTable().columns().forEach(column -> usedIds.set(column.id(), column.isVisible()));
      streamDroppedChecks(table.getTable())
          .forEach(check -> check.columnIds().forEach(usedIds::set));
      List<Integer> checkIds = listCheckIds(table.getTable());
      var steps = new ArrayList<ReplayStep>();
      for (int index = fills.size() - 1; index >= 0; index--) {
        Fill fill = fills.get(index);
        List<Table> checkedDefinitions =
            definitionsByFill.get(index).stream()
                .filter(definition -> !checkIds.containsAll(listCheckIds(definition)))
                .toList();
        if (fill.columnIds.intersects(usedIds) || !checkedDefinitions.isEmpty()) {
          usedIds.or(fill.inputIds);
          steps.add(new ReplayStep(fill.formula, checkedDefinitions));
        }
      }
      return steps.reversed();
    }
  }

  private final SortedMap<Integer, TableFills> fillsByTableId = new TreeMap<>();
  private @Nullable Snapshot lastSnapshot;
  private long formulaBytes;
  private boolean isDiscarded;
  private boolean isReplayed;

  private static List<Integer> listUniqueIndexIds(Table table) {
    return table.indexes().stream()
        .filter(index -> index.kind() == Index.Kind.UNIQUE)
        .map(Index::id)
        .toList();
  }

  private static List<Integer> listForeignKeyIds(TableSchema table) {
    return Stream.concat(table.getParentEdges().stream(), table.getChildEdges().stream())
        .map(edge -> edge.getForeignKey().id())
        .toList();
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
    if (isDiscarded) {
      return;
    }
    TableFills tableFills =
        fillsByTableId.computeIfAbsent(
            table.getId(), _ -> new TableFills(table.getTable(), base.getTable().columns().size()));
    tableFills.definitionsByFill.add(new ArrayList<>());
    tableFills.recordConstraints(table);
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
    if (tableFills.hasKeyOnAddedColumn(table) || exceedsLimits()) {
      discardFills();
    }
  }

  /** If this returns true, a {@link FillScope} may have omitted entries. */
  boolean exceedsLimits() {
    long scopeBytes = listTables().stream().mapToLong(fills -> fills.scope.getSizeBytes()).sum();
    return countFills() > MAX_FILL_COUNT || formulaBytes + scopeBytes > MAX_BYTES;
  }

  /**
   * Follows a change of the block's catalog. The validation and the referential actions of a
   * constraint stay in effect after its drop, and a replay would repeat neither.
   */
  void recordCatalog(Schema schema) {
    for (TableFills fills : listTables()) {
      TableSchema table = schema.findTable(fills.tableId);
      if (table != null) {
        fills.recordConstraints(table);
        // A later column can be dropped again, and its check needs its value.
        @Nullable Object[] values = table.getRowCodec().resizeValues(new Object[0]);
        for (int id = fills.baseColumnCount; id < values.length; id++) {
          if (table.getTable().columns().get(id).isVisible()) {
            fills.initialValuesById.putIfAbsent(id, values[id]);
          }
        }
      }
    }
  }

  /**
   * Precedes a ROLLBACK TO, which undoes the validation of the unique keys that it removes from
   * {@code schema}. The next {@link #recordCatalog} records the remaining keys again.
   */
  void prepareReversal(Schema schema) {
    for (TableFills fills : listTables()) {
      TableSchema table = schema.findTable(fills.tableId);
      if (table != null) {
        listUniqueIndexIds(table.getTable()).forEach(fills.uniqueIndexIds::remove);
      }
    }
  }

  void recordReplayEnd() {
    isReplayed = true;
  }

  /** Follows a statement that no replay covers, and excludes one for the rest of the block. */
  void discardFills() {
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
