package io.kindb.simulator.run;

import static io.kindb.simulator.run.ConstraintSchema.KEY_COLUMNS;
import static io.kindb.simulator.run.ConstraintSchema.getTableName;
import static java.util.Objects.requireNonNull;

import io.kindb.simulator.run.ConstraintSchema.Reference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Draws the statements of {@link ConstraintWorkload}. Most name rows that were read recently, since
 * uniformly drawn ones would find no row or no parent.
 */
final class ConstraintStatements {
  /** A row that probably exists, with its key columns as SQL literals. */
  record Target(int table, Map<String, String> valuesByColumn) {}

  /**
   * @param kind names the statement in the statistics
   * @param tag what the statement stores in the column {@code tag} of its rows, or {@link #NO_TAG}
   */
  record Statement(String kind, String sql, long tag) {}

  static final long NO_TAG = 0;

  /** Exceeds the size limit of an index entry, and that of a cached value. */
  private static final String WIDE_BODY = "repeat('x', 9000)";

  private final Choices choices;
  private final ConstraintSchema schema;
  private final int valueCount;
  private final int tenantCount;
  private final int nullPercent;
  private final int deletePercent;
  private final int widePercent;
  private final Map<Integer, List<Target>> recentRowsByTable = new HashMap<>();

  /** The source of both the tags and the rows' {@code uid} values. */
  private long nextId = 1;

  ConstraintStatements(Choices choices, ConstraintSchema schema) {
    this.choices = choices;
    this.schema = schema;
    valueCount = choices.drawNumber(3, 5, 8, 14);
    tenantCount = choices.drawNumber(1, 2, 4);
    nullPercent = choices.drawNumber(5, 15, 40);
    deletePercent = choices.drawNumber(6, 12, 20);
    widePercent = choices.drawNumber(0, 0, 0, 10, 40);
  }

  boolean hasWideRows() {
    return widePercent > 0;
  }

  /** Each of {@code rows} starts with the {@link ConstraintSchema#KEY_COLUMNS}. */
  void recordRows(int table, List<List<@Nullable Object>> rows) {
    var targets = new ArrayList<Target>();
    for (List<@Nullable Object> row : rows) {
      var valuesByColumn = new TreeMap<String, String>();
      for (int index = 0; index < KEY_COLUMNS.size(); index++) {
        valuesByColumn.put(KEY_COLUMNS.get(index), String.valueOf(row.get(index)));
      }
      targets.add(new Target(table, valuesByColumn));
    }
    recentRowsByTable.put(table, targets);
  }

  /** Prefers the tables with many references. */
  int drawTable() {
    return choices.drawChance(50)
        ? choices.drawElement(schema.getReferences()).child()
        : choices.drawIndex(schema.getTableCount());
  }

  Target drawTarget(int table) {
    List<Target> rows = listRecentRows(table);
    return rows.isEmpty() || choices.drawChance(5)
        ? new Target(table, drawValues(table))
        : choices.drawElement(rows);
  }

  /** Returns {@code target}, one of its parents or one of its children. */
  private Target drawNeighbor(Target target) {
    var neighbors = new ArrayList<>(List.of(target, drawParent(target)));
    for (Reference reference : schema.getReferences()) {
      if (reference.parent() == target.table) {
        neighbors.addAll(
            listMatches(reference.child(), reference.columns(), target, reference.parentColumns()));
      }
    }
    return choices.drawElement(neighbors);
  }

  Statement drawStatement(Target target) {
    String table = getTableName(target.table);
    if (choices.drawChance(deletePercent)) {
      return drawDelete(choices.drawChance(50) ? target : drawParent(drawParent(target)));
    }
    int choice = choices.drawIndex(100);
    if (choice < 45 || (listRecentRows(target.table).isEmpty() && choice < 90)) {
      return drawInsert(drawTableWithParents(target.table));
    }
    if (choice < 94) {
      return drawUpdate(target, choice);
    }
    String lock = choices.drawText("", "", " FOR UPDATE", " FOR SHARE");
    return new Statement(
        "SELECT",
        "SELECT uid FROM %s t WHERE %s%s".formatted(table, drawPredicate(target), lock),
        NO_TAG);
  }

  /** Returns the statements of a block, which mostly follow references from one row to the next. */
  List<Statement> drawBlock() {
    var block = new ArrayList<Statement>();
    Target target = drawTarget(drawTable());
    if (choices.drawChance(15)) {
      // The delete's cascade must not count as reaching the children of the key that is gone.
      Target parent = drawParent(target);
      String column = choices.drawElement(schema.getKeys(parent.table)).getLast();
      String value = Integer.toString(valueCount + 1 + choices.drawIndex(valueCount));
      block.add(createUpdate("UPDATE of keys", parent, new TreeMap<>(Map.of(column, value))));
      block.add(drawDelete(drawParent(parent)));
      return block;
    }
    for (int count = 2 + choices.drawIndex(5); count > 0; count--) {
      block.add(drawStatement(target));
      target = choices.drawChance(70) ? drawNeighbor(target) : drawTarget(drawTable());
    }
    return block;
  }

  Statement drawDelete(Target target) {
    return new Statement(
        "DELETE",
        "DELETE FROM %s t WHERE %s".formatted(getTableName(target.table), drawPredicate(target)),
        NO_TAG);
  }

  Statement drawInsert(int table) {
    long tag = nextId++;
    String sql =
        "INSERT INTO %s (uid, tenant, id, code, a, b, tag, body) VALUES %s%s"
            .formatted(
                getTableName(table),
                drawRow(table, tag),
                choices.drawChance(15) ? ", " + drawRow(table, tag) : "");
    return switch (choices.drawIndex(5)) {
      case 0 -> new Statement("ON CONFLICT DO NOTHING", sql + " ON CONFLICT DO NOTHING", tag);
      case 1 ->
          new Statement(
              "ON CONFLICT DO UPDATE",
              "%s ON CONFLICT (%s) DO UPDATE SET a = excluded.a, b = excluded.b, tag = excluded.tag"
                  .formatted(sql, String.join(", ", choices.drawElement(schema.getKeys(table)))),
              tag);
      default -> new Statement("INSERT", sql, tag);
    };
  }

  /** Returns {@code table}, or else a parent table of it that has no row to reference. */
  private int drawTableWithParents(int table) {
    return schema.getReferences().stream()
        .filter(reference -> reference.child() == table)
        .map(Reference::parent)
        .filter(parent -> listRecentRows(parent).isEmpty())
        .findFirst()
        .orElse(table);
  }

  /** Returns {@code target} if it has no parent. */
  Target drawParent(Target target) {
    List<Target> parents =
        schema.getReferences().stream()
            .filter(reference -> reference.child() == target.table)
            .map(
                reference ->
                    listMatches(
                        reference.parent(), reference.parentColumns(), target, reference.columns()))
            .flatMap(List::stream)
            .toList();
    return parents.isEmpty() ? target : choices.drawElement(parents);
  }

  private Statement drawUpdate(Target target, int choice) {
    Map<String, String> assignments = new TreeMap<>();
    String kind = "UPDATE of references";
    if (choice < 60) {
      assignments.putAll(drawReferences(target.table, 50));
    } else if (choice < 87) {
      kind = "UPDATE of keys";
      for (int count = choices.drawNumber(1, 1, 1, 2); count > 0; count--) {
        String column =
            choices.drawChance(50)
                ? choices.drawElement(schema.getKeys(target.table)).getLast()
                : choices.drawElement(KEY_COLUMNS);
        // The subtraction swaps the keys of two rows, if the predicate matches both.
        assignments.put(
            column,
            choices.drawChance(20) && !column.equals("tenant")
                ? "%d - %s".formatted(valueCount + 1, column)
                : drawValue(target.table, column));
      }
    }
    if (assignments.isEmpty()) {
      kind = "UPDATE of other columns";
      assignments.putAll(
          choices.drawChance(70) ? Map.of("total", "total + 1") : Map.of("body", drawBody()));
    }
    return createUpdate(kind, target, assignments);
  }

  private Statement createUpdate(String kind, Target target, Map<String, String> assignments) {
    long tag = nextId++;
    assignments.put("tag", Long.toString(tag));
    return new Statement(
        kind,
        "UPDATE %s t SET %s WHERE %s"
            .formatted(
                getTableName(target.table),
                assignments.entrySet().stream()
                    .map(entry -> entry.getKey() + " = " + entry.getValue())
                    .collect(Collectors.joining(", ")),
                drawPredicate(target)),
        tag);
  }

  private String drawPredicate(Target target) {
    List<String> columns =
        choices.drawChance(75)
            ? choices.drawElement(schema.getKeys(target.table))
            : List.of(choices.drawElement(KEY_COLUMNS));
    String predicate =
        columns.stream()
            .map(column -> column + " = " + target.valuesByColumn.get(column))
            .collect(Collectors.joining(" AND "));
    Reference reference = choices.drawElement(schema.getReferences());
    return reference.parent() == target.table && choices.drawChance(20)
        ? "%s AND %s (SELECT 1 FROM %s child WHERE child.%s = t.%s)"
            .formatted(
                predicate,
                choices.drawText("EXISTS", "NOT EXISTS"),
                getTableName(reference.child()),
                reference.columns().getLast(),
                reference.parentColumns().getLast())
        : predicate;
  }

  private String drawRow(int table, long tag) {
    Target row = drawNewRow(table);
    for (int count = choices.drawNumber(0, 8, 8, 8); count > 0 && !hasFreeKeys(row); count--) {
      row = drawNewRow(table);
    }
    return "(%d, %s, %d, %s)"
        .formatted(nextId++, String.join(", ", getValues(row, KEY_COLUMNS)), tag, drawBody());
  }

  private Target drawNewRow(int table) {
    Map<String, String> valuesByColumn = drawValues(table);
    valuesByColumn.putAll(drawReferences(table, 100));
    return new Target(table, valuesByColumn);
  }

  private boolean hasFreeKeys(Target row) {
    return schema.getKeys(row.table).stream()
        .allMatch(
            key ->
                !getValues(row, key).contains("null")
                    && listMatches(row.table, key, row, key).isEmpty());
  }

  /** Returns values that reference recently read parents, for {@code percent} of the references. */
  private Map<String, String> drawReferences(int table, int percent) {
    var valuesByColumn = new TreeMap<String, String>();
    for (Reference reference : schema.getReferences()) {
      List<Target> parents = listRecentRows(reference.parent());
      if (reference.child() != table || !choices.drawChance(percent)) {
        continue;
      }
      if (parents.isEmpty() || choices.drawChance(nullPercent)) {
        String column = reference.columns().getLast();
        valuesByColumn.putIfAbsent(
            column, schema.isNullable(table, column) ? "null" : drawValue(table, column));
      } else {
        List<String> key = getValues(choices.drawElement(parents), reference.parentColumns());
        for (int index = 0; index < key.size(); index++) {
          valuesByColumn.put(reference.columns().get(index), key.get(index));
        }
      }
    }
    return valuesByColumn;
  }

  private List<Target> listRecentRows(int table) {
    return recentRowsByTable.getOrDefault(table, List.of());
  }

  private List<Target> listMatches(
      int table, List<String> columns, Target other, List<String> otherColumns) {
    List<String> values = getValues(other, otherColumns);
    return listRecentRows(table).stream()
        .filter(row -> getValues(row, columns).equals(values))
        .toList();
  }

  private static List<String> getValues(Target target, List<String> columns) {
    return columns.stream()
        .map(column -> requireNonNull(target.valuesByColumn.get(column)))
        .toList();
  }

  private Map<String, String> drawValues(int table) {
    var valuesByColumn = new TreeMap<String, String>();
    KEY_COLUMNS.forEach(column -> valuesByColumn.put(column, drawValue(table, column)));
    return valuesByColumn;
  }

  private String drawValue(int table, String column) {
    return choices.drawChance(schema.isNullable(table, column) ? nullPercent : 1)
        ? "null"
        : Integer.toString(
            1 + choices.drawIndex(column.equals("tenant") ? tenantCount : valueCount));
  }

  private String drawBody() {
    return choices.drawChance(widePercent) ? WIDE_BODY : "'short'";
  }
}
