package io.kindb.bench.differential;

import static java.util.Objects.requireNonNull;

import io.kindb.bench.comparison.Choices;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Generates INSERT, UPDATE and DELETE statements. */
record WriteGenerator(Choices choices, SchemaSpec schema, ValueGenerator values) {
  TestStatement generateInsert(TableSpec table) {
    var rows = new ArrayList<Map<ColumnSpec, String>>();
    for (int count = choices.drawPercent(50) ? 1 : choices.drawInteger(2, 4); count > 0; count--) {
      rows.add(generateRow(table));
    }
    linkRows(table, rows);
    List<String> tuples =
        rows.stream()
            .map(
                row ->
                    table.columns().stream()
                        .map(row::get)
                        .collect(Collectors.joining(", ", "(", ")")))
            .toList();
    String target = table.name() + " (" + ColumnSpec.joinNames(table.columns()) + ")";
    return new TestStatement.Insert(
        target, tuples, generateOnConflict(table) + generateReturning());
  }

  TestStatement generateUpdate(TableSpec table) {
    return new TestStatement.Update(
        table.name(),
        generateAssignments(table),
        values.generateCondition(table, ""),
        generateReturning());
  }

  TestStatement generateDelete(TableSpec table) {
    return new TestStatement.Delete(
        table.name(), values.generateCondition(table, ""), generateReturning());
  }

  private Map<ColumnSpec, String> generateRow(TableSpec table) {
    var literals = new HashMap<ColumnSpec, String>();
    schema.listForeignKeysOf(table).forEach(key -> values.assignReference(key, literals));
    for (ColumnSpec column : table.columns()) {
      boolean usesDefault =
          column.isGenerated()
              || (column.options().startsWith("DEFAULT") && choices.drawPercent(30));
      literals.putIfAbsent(column, usesDefault ? "DEFAULT" : values.generateLiteral(column));
    }
    return literals;
  }

  /** Makes some rows reference a row of the same statement: earlier, later, or the row itself. */
  private void linkRows(TableSpec table, List<Map<ColumnSpec, String>> rows) {
    for (ForeignKeySpec key : schema.listForeignKeysOf(table)) {
      for (Map<ColumnSpec, String> row : rows) {
        if (key.parentTable().equals(table.name()) && choices.drawPercent(30)) {
          Map<ColumnSpec, String> parent = choices.drawElement(rows);
          for (int index = 0; index < key.columns().size(); index++) {
            row.put(
                key.columns().get(index),
                requireNonNull(parent.get(key.parentColumns().get(index))));
          }
        }
      }
    }
  }

  private String generateOnConflict(TableSpec table) {
    // PostgreSQL refuses a deferrable arbiter only once a row has passed its other checks.
    if (schema.checkStatements().stream()
        .anyMatch(sql -> sql.contains(table.name() + " ") && sql.contains("DEFERRABLE"))) {
      return "";
    }
    String target = " ON CONFLICT (" + ColumnSpec.joinNames(table.drawKey(choices)) + ") ";
    return switch (choices.drawInteger(0, 9)) {
      case 0, 1 -> " ON CONFLICT DO NOTHING";
      case 2 -> target + "DO NOTHING";
      case 3 ->
          target + "DO UPDATE SET amount = " + table.name() + ".amount + 1, label = excluded.label";
      case 4 -> target + generateUpsertOfAnyColumn(table);
      case 5 ->
          schema.indexStatements().stream()
                  .anyMatch(sql -> sql.contains("UNIQUE") && sql.contains(table.name() + " "))
              ? " ON CONFLICT "
                  + choices.drawElement(SchemaGenerator.COMPUTED_KEYS)
                  + choices.drawText(" DO NOTHING", " DO UPDATE SET amount = excluded.amount")
              : "";
      default -> "";
    };
  }

  private String generateUpsertOfAnyColumn(TableSpec table) {
    String column = choices.drawElement(table.columns()).name();
    return "DO UPDATE SET %s = excluded.%s WHERE %s"
        .formatted(column, column, values.generateCondition(table, table.name() + "."));
  }

  private String generateAssignments(TableSpec table) {
    List<ForeignKeySpec> foreignKeys = schema.listForeignKeysOf(table);
    int kind = choices.drawInteger(0, 9);
    if (kind < 4 && !foreignKeys.isEmpty()) {
      var literals = new LinkedHashMap<ColumnSpec, String>();
      values.assignReference(choices.drawElement(foreignKeys), literals);
      return literals.entrySet().stream()
          .map(entry -> entry.getKey().name() + " = " + entry.getValue())
          .collect(Collectors.joining(", "));
    }
    ColumnSpec column = choices.drawElement(kind < 8 ? table.drawKey(choices) : table.columns());
    return column.name()
        + " = "
        + (column.type().isInteger() && choices.drawPercent(40)
            ? column.name() + choices.drawText(" + 1", " - 1", " + 20", " + 0")
            : values.generateLiteral(column));
  }

  private String generateReturning() {
    return choices.drawText("", "", "", "", " RETURNING *", " RETURNING id, amount + 1");
  }
}
