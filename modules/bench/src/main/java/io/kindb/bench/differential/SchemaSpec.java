package io.kindb.bench.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The tables of one case and their constraint graph.
 *
 * @param checkStatements the statements that add CHECK constraints, deferrable UNIQUE constraints
 *     and triggers to the tables
 */
record SchemaSpec(
    List<TableSpec> tables,
    List<ForeignKeySpec> foreignKeys,
    List<String> checkStatements,
    List<String> indexStatements) {
  /** Returns the tables without the log of the triggers. */
  List<TableSpec> listWritableTables() {
    return tables.stream()
        .filter(table -> !table.name().endsWith(FeatureGenerator.LOG_SUFFIX))
        .toList();
  }

  TableSpec getTable(String name) {
    return tables.stream().filter(table -> table.name().equals(name)).findFirst().orElseThrow();
  }

  List<ForeignKeySpec> listForeignKeysOf(TableSpec table) {
    return foreignKeys.stream().filter(key -> key.table().equals(table.name())).toList();
  }

  /** Returns the schema without a table, and without the constraints and indexes that name it. */
  SchemaSpec removeTable(String name) {
    Predicate<String> isUnrelated = sql -> !sql.contains(name + " ");
    return new SchemaSpec(
        tables.stream().filter(table -> !table.name().equals(name)).toList(),
        foreignKeys.stream().filter(key -> isUnrelated.test(key.formatAdd())).toList(),
        checkStatements.stream().filter(isUnrelated).toList(),
        indexStatements.stream().filter(isUnrelated).toList());
  }

  SchemaSpec removeForeignKey(ForeignKeySpec removedKey) {
    return new SchemaSpec(
        tables,
        foreignKeys.stream().filter(key -> !key.equals(removedKey)).toList(),
        checkStatements,
        indexStatements);
  }

  List<String> formatCreate() {
    var statements = new ArrayList<String>();
    tables.forEach(table -> statements.add(table.formatCreate()));
    foreignKeys.forEach(key -> statements.add(key.formatAdd()));
    statements.addAll(checkStatements);
    statements.addAll(indexStatements);
    return statements;
  }

  String formatDrop() {
    return tables.stream()
        .map(TableSpec::name)
        .collect(Collectors.joining(", ", "DROP TABLE IF EXISTS ", ""));
  }

  /** Returns the inserts of {@code contents}, table by table. */
  List<TestStatement> createInserts(Contents contents) {
    return tables.stream()
        .flatMap(table -> contents.getRows(table.name()).stream().map(table::createInsert))
        .toList();
  }
}
