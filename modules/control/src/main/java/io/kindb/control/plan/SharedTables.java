package io.kindb.control.plan;

import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.Column;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.Index;
import io.kindb.catalog.Table;
import io.kindb.control.ColumnRenamer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;

/** Adds the elements of a table in a block's view to the definition that other sessions have. */
final class SharedTables {
  private SharedTables() {}

  /** Returns {@code shared} with what it lacks of {@code viewed}, as write-only elements. */
  static Table addElements(Table shared, Table viewed, ColumnRenamer renamer) {
    var columns = new ArrayList<>(shared.columns());
    for (Column column : viewed.columns()) {
      if (column.id() == columns.size()) {
        columns.add(createStagedColumn(column, columns));
      } else if (column.notNull() && !columns.get(column.id()).notNull()) {
        columns.set(column.id(), columns.get(column.id()).withUnvalidatedNotNull());
      }
    }
    NavigableMap<Integer, Index> indexes = Elements.mapById(shared.indexes(), Index::id);
    viewed
        .indexes()
        .forEach(
            index ->
                indexes.putIfAbsent(
                    index.id(), Elements.withState(index, ElementState.WRITE_ONLY)));
    NavigableMap<Integer, CheckConstraint> checks =
        Elements.mapById(shared.checks(), CheckConstraint::id);
    for (CheckConstraint check : viewed.checks()) {
      checks.computeIfAbsent(
          check.id(), _ -> createStagedCheck(check, viewed.columns(), columns, renamer));
    }
    return Elements.withContents(
        shared, List.copyOf(columns), List.copyOf(indexes.values()), List.copyOf(checks.values()));
  }

  /** Returns {@code table} with the indexes that {@code previous} lacks as delete-only. */
  static Table demoteNewIndexes(Table table, Table previous) {
    NavigableMap<Integer, Index> previousIndexes = Elements.mapById(previous.indexes(), Index::id);
    return Elements.withIndexes(
        table,
        table.indexes().stream()
            .map(
                index ->
                    previousIndexes.containsKey(index.id())
                        ? index
                        : Elements.withState(index, ElementState.DELETE_ONLY))
            .toList());
  }

  /** The block may have dropped or renamed a column of the same name, which others still have. */
  private static Column createStagedColumn(Column column, List<Column> earlierColumns) {
    if (column.state() == ElementState.DROPPED) {
      return column;
    }
    boolean nameTaken =
        earlierColumns.stream()
            .anyMatch(
                other ->
                    other.state() != ElementState.DROPPED && other.name().equals(column.name()));
    return new Column(
            column.id(),
            nameTaken ? "kindb_staged_" + column.id() : column.name(),
            column.type(),
            column.notNull(),
            column.defaultExpression(),
            column.missingValue(),
            column.identity(),
            column.sequenceId(),
            column.hidden(),
            ElementState.WRITE_ONLY)
        .withDefaultSemantics(column.defaultSemanticsVersion())
        .withGenerationAndDomain(column.generation(), column.domain());
  }

  private static CheckConstraint createStagedCheck(
      CheckConstraint check,
      List<Column> viewedColumns,
      List<Column> sharedColumns,
      ColumnRenamer renamer) {
    return new CheckConstraint(
        check.id(),
        check.name(),
        PendingChecks.convertExpression(check, viewedColumns, sharedColumns, renamer),
        check.columnIds(),
        false,
        ElementState.WRITE_ONLY,
        check.semanticsVersion());
  }
}
