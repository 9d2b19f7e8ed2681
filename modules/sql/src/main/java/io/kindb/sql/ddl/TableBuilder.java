package io.kindb.sql.ddl;

import io.kindb.catalog.CheckConstraint;
import io.kindb.catalog.Column;
import io.kindb.catalog.Index;
import io.kindb.catalog.IndexExpressions;
import io.kindb.catalog.Table;
import io.kindb.catalog.Trigger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.UnaryOperator;

/** A mutable copy of a {@link Table}. */
final class TableBuilder {
  final List<Column> columns;
  final List<Index> indexes;
  final List<CheckConstraint> checks;
  final List<Trigger> triggers;
  String name;

  /** Empty while the key is the hidden column. */
  String primaryKeyName;

  List<Integer> primaryKeyColumnIds;
  private final Table original;

  TableBuilder(Table table) {
    original = table;
    columns = new ArrayList<>(table.columns());
    indexes = new ArrayList<>(table.indexes());
    checks = new ArrayList<>(table.checks());
    triggers = new ArrayList<>(table.triggers());
    name = table.name();
    primaryKeyName = table.primaryKeyName();
    primaryKeyColumnIds = table.primaryKeyColumnIds();
  }

  void replaceCheck(CheckConstraint check, String newName, String expression, boolean validated) {
    checks.set(
        checks.indexOf(check),
        new CheckConstraint(
            check.id(),
            newName,
            expression,
            check.columnIds(),
            validated,
            check.state(),
            check.semanticsVersion()));
  }

  /** Rewrites the texts of the indexes that read the column. They must then be bound again. */
  void mapIndexTexts(int columnId, UnaryOperator<String> mapper) {
    indexes.replaceAll(
        index -> {
          IndexExpressions expressions = index.expressions();
          return expressions == null || !index.columnIds().contains(columnId)
              ? index
              : index.withExpressions(expressions.mapTexts(mapper));
        });
  }

  /** The statement must go on to add a primary key or the hidden key. */
  void removePrimaryKey() {
    primaryKeyName = "";
    primaryKeyColumnIds = List.of();
  }

  Table buildTable() {
    return new Table(
        original.id(),
        name,
        List.copyOf(columns),
        primaryKeyName,
        primaryKeyColumnIds,
        List.copyOf(indexes),
        List.copyOf(checks),
        original.state(),
        original.namespace(),
        original.customStreamProperties(),
        triggers.stream().sorted(Comparator.comparing(Trigger::name)).toList());
  }
}
