package io.kindb.transaction.execution;

import io.kindb.catalog.ElementState;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.read.Snapshot;
import io.kindb.transaction.RowFormula;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The fills of a block for {@link FillReplay}, for as long as they are its only reads of its {@link
 * CopySources}, and each has a {@link RowFormula}. After any other read, values may have left the
 * table, and no replay could correct those.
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

    TableFills(int tableId) {
      this.tableId = tableId;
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
    TableFills tableFills = fillsByTableId.computeIfAbsent(table.getId(), TableFills::new);
    isReplayed = false;
    tableFills.fills.add(fill);
    tableFills.scope.addScope(scope);
    @Nullable Object[] initialValues = table.getRowCodec().resizeValues(new Object[0]);
    for (int id = base.getTable().columns().size(); id < initialValues.length; id++) {
      if (table.getTable().columns().get(id).state() != ElementState.DROPPED) {
        tableFills.initialValuesById.put(id, initialValues[id]);
      }
    }
    releaseSnapshot();
    lastSnapshot = snapshot == null ? null : snapshot.createCopy();
    formulaBytes += fill.formula.estimateBytes();
    long scopeBytes = listTables().stream().mapToLong(fills -> fills.scope.getSizeBytes()).sum();
    if (countFills() > MAX_FILL_COUNT || formulaBytes + scopeBytes > MAX_BYTES) {
      discardFills();
    }
  }

  /** Excludes a replay for the rest of the block. */
  void discardFills() {
    isDiscarded = true;
    isReplayed = false;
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

  void setReplayed(boolean isReplayed) {
    this.isReplayed = isReplayed;
  }

  /** Returns false if a filled table has been replaced, or has lost an index of its scope. */
  boolean isReadableIn(Schema schema) {
    return listTables().stream()
        .allMatch(
            fills -> {
              TableSchema table = schema.findTable(fills.tableId);
              return table != null && fills.scope.isReadableIn(table);
            });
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
