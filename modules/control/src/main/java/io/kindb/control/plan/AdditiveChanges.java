package io.kindb.control.plan;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.Column;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Index;
import io.kindb.catalog.Table;
import io.kindb.control.SchemaChange;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The allowlist of the changes that other sessions may ignore, applied to one statement of a block.
 *
 * <p>A table is <i>extended</i> if it gains columns, indexes and constraints, which other sessions
 * maintain too. Any other difference <i>redefines</i> it, including one in a component that this
 * class does not name.
 */
final class AdditiveChanges {

  private final StagedCatalog staged;
  private final SchemaChange change;
  private final NavigableMap<Integer, Table> targetTables;

  AdditiveChanges(StagedCatalog staged, SchemaChange change) {
    this.staged = staged;
    this.change = change;
    targetTables = Elements.mapById(change.target().tables(), Table::id);
  }

  /** Returns the existing tables that the statement redefines, by their ids in the view. */
  Set<Integer> listRedefinedTableIds() {
    Set<Integer> tableIds = listChildrenOfChangedKeys();
    for (Table table : listExistingTables()) {
      if (!isExtension(table, targetTables.get(table.id()))) {
        tableIds.add(table.id());
      }
    }
    return tableIds;
  }

  private List<Table> listExistingTables() {
    return staged.view().tables().stream().filter(table -> isExistingTable(table.id())).toList();
  }

  /** Returns whether the table is in the base, or is the rewritten copy of one that is. */
  private boolean isExistingTable(int tableId) {
    return tableId < staged.base().nextId() || staged.mapToBaseIds().containsKey(tableId);
  }

  private Set<Integer> listChildrenOfChangedKeys() {
    NavigableMap<Integer, ForeignKey> targetKeys =
        Elements.mapById(change.target().foreignKeys(), ForeignKey::id);
    var tableIds = new TreeSet<Integer>();
    for (ForeignKey key : staged.view().foreignKeys()) {
      ForeignKey target = targetKeys.get(key.id());
      if ((target == null || !key.equals(target.withValidated(key.validated())))
          && isExistingTable(key.childTableId())) {
        tableIds.add(key.childTableId());
      }
    }
    return tableIds;
  }

  private static boolean isExtension(Table table, @Nullable Table target) {
    return target != null
        && (table.equals(target)
            || storeDefaults(table).equals(storeDefaults(removeAdditions(target, table))));
  }

  /** A rewrite or a publication stores the stream properties that a table has had implicitly. */
  private static Table storeDefaults(Table table) {
    return table.withStreamProperties(table.streamProperties());
  }

  /** Returns {@code target} without the elements, NOT NULLs and validations that are new in it. */
  private static Table removeAdditions(Table target, Table table) {
    Set<Integer> indexIds = Elements.mapById(table.indexes(), Index::id).keySet();
    NavigableMap<Integer, CheckConstraint> checks =
        Elements.mapById(table.checks(), CheckConstraint::id);
    return Elements.withContents(
        target,
        table.columns().stream()
            .map(column -> removeNewNotNull(target.columns().get(column.id()), column))
            .toList(),
        target.indexes().stream().filter(index -> indexIds.contains(index.id())).toList(),
        target.checks().stream()
            .filter(check -> checks.containsKey(check.id()))
            .map(check -> removeValidation(check, requireNonNull(checks.get(check.id()))))
            .toList());
  }

  private static Column removeNewNotNull(Column target, Column column) {
    return column.notNull() ? target : Elements.withState(target, target.state(), false);
  }

  private static CheckConstraint removeValidation(CheckConstraint target, CheckConstraint check) {
    return new CheckConstraint(
        target.id(),
        target.name(),
        target.expression(),
        target.columnIds(),
        check.validated(),
        target.state(),
        target.semanticsVersion());
  }
}
