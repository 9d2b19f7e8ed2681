package io.kindb.bench.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** The tables of one case and their constraint graph. */
record SchemaSpec(
    List<TableSpec> tables, List<ForeignKeySpec> foreignKeys, List<String> indexStatements) {
  TableSpec getTable(String name) {
    return tables.stream().filter(table -> table.name().equals(name)).findFirst().orElseThrow();
  }

  List<ForeignKeySpec> listForeignKeysOf(TableSpec table) {
    return foreignKeys.stream().filter(key -> key.table().equals(table.name())).toList();
  }

  List<String> formatCreate() {
    var statements = new ArrayList<String>();
    tables.forEach(table -> statements.add(table.formatCreate()));
    foreignKeys.forEach(key -> statements.add(key.formatAdd()));
    statements.addAll(indexStatements);
    return statements;
  }

  String formatDrop() {
    return tables.stream()
        .map(TableSpec::name)
        .collect(Collectors.joining(", ", "DROP TABLE IF EXISTS ", ""));
  }
}
