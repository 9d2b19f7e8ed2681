package io.kindb.control.plan;

import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.Column;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.Index;
import io.kindb.catalog.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;

/**
 * The states of a table that exists before and after a change, with its columns, indexes and CHECK
 * constraints. The table keeps its storage; {@link StorageReplacement} handles one that does not.
 */
record TableTransition(Table base, Table target) {
  Table computeTable(Phase phase) {
    return Elements.withContents(
        phase.isBefore(Phase.PUBLISH) ? base : target,
        target.columns().stream().map(column -> computeColumn(column, phase)).toList(),
        computeIndexes(phase),
        computeChecks(phase));
  }

  /**
   * Returns the table after a rollback. Rows may hold the new columns, so their ids stay reserved.
   */
  Table computeRolledBackTable() {
    var columns = new ArrayList<>(base.columns());
    target.columns().stream()
        .skip(columns.size())
        .map(Elements::createDroppedColumn)
        .forEach(columns::add);
    return Elements.withColumns(base, columns);
  }

  List<Index> listAddedIndexes() {
    NavigableMap<Integer, Index> baseIndexes = Elements.mapById(base.indexes(), Index::id);
    return target.indexes().stream().filter(index -> !baseIndexes.containsKey(index.id())).toList();
  }

  /** Returns the columns that become NOT NULL and in which an existing row may hold NULL. */
  List<Integer> listColumnIdsToValidate() {
    return target.columns().stream()
        .filter(column -> column.notNull() && column.state() != ElementState.DROPPED)
        .filter(
            column -> isAdded(column) ? column.missingValue() == null : !getBase(column).notNull())
        .map(Column::id)
        .toList();
  }

  List<CheckConstraint> listChecksToValidate() {
    return target.checks().stream()
        .filter(CheckConstraint::validated)
        .filter(
            check ->
                base.checks().stream().noneMatch(old -> old.id() == check.id() && old.validated()))
        .toList();
  }

  private boolean isAdded(Column column) {
    return column.id() >= base.columns().size();
  }

  private Column getBase(Column column) {
    return base.columns().get(column.id());
  }

  /**
   * A new column needs no delete-only state. While it is write-only it holds its default, which is
   * also what a row reads as after a writer of the preceding version has left the column out.
   */
  private Column computeColumn(Column column, Phase phase) {
    if (isAdded(column)) {
      return phase.isBefore(Phase.PUBLISH) && column.state() != ElementState.DROPPED
          ? Elements.withState(column, ElementState.WRITE_ONLY, column.notNull())
          : column;
    }
    Column old = getBase(column);
    if (phase.isBefore(Phase.PUBLISH)) {
      boolean tightened = column.notNull() && !old.notNull() && phase != Phase.ADD_DELETE_ONLY;
      return tightened ? old.withUnvalidatedNotNull() : old;
    }
    boolean dropping =
        column.state() == ElementState.DROPPED && old.state() != ElementState.DROPPED;
    return dropping && phase != Phase.COMPLETE && !old.hidden()
        ? Elements.withState(old, ElementState.WRITE_ONLY, false).withWasPublic(column.wasPublic())
        : column;
  }

  private List<Index> computeIndexes(Phase phase) {
    NavigableMap<Integer, Index> indexes = Elements.mapById(base.indexes(), Index::id);
    if (phase.isBefore(Phase.PUBLISH)) {
      ElementState state =
          phase == Phase.ADD_DELETE_ONLY ? ElementState.DELETE_ONLY : ElementState.WRITE_ONLY;
      listAddedIndexes()
          .forEach(index -> indexes.put(index.id(), Elements.withState(index, state)));
      return List.copyOf(indexes.values());
    }
    switch (phase) {
      case DROP_WRITE_ONLY, DROP_DEPENDENT_DELETE_ONLY ->
          indexes.replaceAll((_, index) -> Elements.withState(index, ElementState.WRITE_ONLY));
      case DROP_DELETE_ONLY ->
          indexes.replaceAll((_, index) -> Elements.withState(index, ElementState.DELETE_ONLY));
      case COMPLETE -> indexes.clear();
      default -> {}
    }
    target.indexes().forEach(index -> indexes.put(index.id(), index));
    return List.copyOf(indexes.values());
  }

  private List<CheckConstraint> computeChecks(Phase phase) {
    if (!phase.isBefore(Phase.PUBLISH)) {
      return target.checks();
    }
    NavigableMap<Integer, CheckConstraint> checks =
        Elements.mapById(base.checks(), CheckConstraint::id);
    if (phase != Phase.ADD_DELETE_ONLY) {
      for (CheckConstraint check : target.checks()) {
        checks.putIfAbsent(
            check.id(),
            new CheckConstraint(
                check.id(),
                check.name(),
                check.expression(),
                check.columnIds(),
                false,
                ElementState.WRITE_ONLY,
                check.semanticsVersion()));
      }
    }
    return List.copyOf(checks.values());
  }
}
