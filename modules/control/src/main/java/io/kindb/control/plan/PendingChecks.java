package io.kindb.control.plan;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.Column;
import io.kindb.catalog.ColumnType;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.Table;
import io.kindb.control.ColumnRenamer;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Rewrites a CHECK for the versions before its publication. Its columns may have older names and
 * narrower types there, and the result of an expression can depend on the width of an integer.
 */
public final class PendingChecks {
  private final NavigableMap<Integer, Table> baseTables;
  private final NavigableMap<Integer, Table> targetTables;
  private final ColumnRenamer renamer;

  /** For the steps of a single statement that changes {@code base} into {@code target}. */
  public PendingChecks(Catalog base, Catalog target, ColumnRenamer renamer) {
    baseTables = Elements.mapById(base.tables(), Table::id);
    targetTables = Elements.mapById(target.tables(), Table::id);
    this.renamer = renamer;
  }

  /**
   * Returns the text that means under {@code oldColumns} what {@code check} means under {@code
   * columns}.
   */
  static String convertExpression(
      CheckConstraint check, List<Column> columns, List<Column> oldColumns, ColumnRenamer renamer) {
    var oldNames = new TreeMap<String, String>();
    var castTypes = new TreeMap<String, ColumnType>();
    for (int columnId : check.columnIds()) {
      Column column = columns.get(columnId);
      Column oldColumn = columnId < oldColumns.size() ? oldColumns.get(columnId) : column;
      oldNames.put(column.name(), oldColumn.name());
      if (column.type().dataType() != oldColumn.type().dataType()) {
        castTypes.put(column.name(), column.type());
      }
    }
    return renamer.renameColumns(check.expression(), oldNames, castTypes);
  }

  public RolloutStep convertStep(RolloutStep step) {
    CatalogDelta delta = step.delta();
    return new RolloutStep(
        new CatalogDelta(
            delta.nextId(),
            delta.tables().stream().map(this::convertTable).toList(),
            delta.foreignKeys(),
            delta.sequences(),
            delta.removedIds(),
            delta.objects()),
        step.works().stream().map(this::convertWork).toList(),
        step.rollback());
  }

  private Table convertTable(Table table) {
    return Elements.withContents(
        table,
        table.columns(),
        table.indexes(),
        table.checks().stream()
            .map(
                check ->
                    check.state() == ElementState.PUBLIC ? check : convertCheck(table.id(), check))
            .toList());
  }

  private Work convertWork(Work work) {
    return work instanceof Work.ValidateRows rows
        ? rows.mapChecks(check -> convertCheck(rows.tableId(), check))
        : work;
  }

  /** The copy of a rewrite has its final types from the start. */
  private CheckConstraint convertCheck(int tableId, CheckConstraint check) {
    Table base = baseTables.get(tableId);
    return base == null
        ? check
        : new CheckConstraint(
            check.id(),
            check.name(),
            convertExpression(
                check,
                requireNonNull(targetTables.get(tableId)).columns(),
                base.columns(),
                renamer),
            check.columnIds(),
            check.validated(),
            check.state(),
            check.semanticsVersion());
  }
}
