package io.kindb.simulator.run;

import io.kindb.simulator.model.Action;
import io.kindb.simulator.model.ModelSchema;
import io.kindb.simulator.model.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A random constraint graph, and the SQL for operations on it. Every table has the logical key
 * {@code k}, which is its primary key or a UNIQUE column; a {@code tag}; and the references {@code
 * r0} and {@code r1}. In a co-located table, both keys start with {@code tenant}, which is constant
 * in a row space.
 */
record GeneratedSchema(
    ModelSchema model,
    List<Boolean> hasSurrogateKey,
    List<Boolean> isColocated,
    List<Action> initialActions) {
  private static final int[] COLOCATED_PERCENTS = {0, 0, 0, 60, 100};

  static GeneratedSchema generateSchema(RandomGenerator random, WorkloadProfile profile) {
    int tableCount = profile.tableCount();
    int columnCount = tableCount * ModelSchema.COLUMNS_PER_TABLE;
    // Most edges point to the preceding table, which makes deep trees; the others add cycles and
    // diamonds.
    List<Integer> parentTables =
        IntStream.range(0, columnCount)
            .mapToObj(
                column ->
                    random.nextInt(3) == 0
                        ? random.nextInt(tableCount)
                        : Math.max(0, column / ModelSchema.COLUMNS_PER_TABLE - 1))
            .toList();
    int colocatedPercent = COLOCATED_PERCENTS[random.nextInt(COLOCATED_PERCENTS.length)];
    return new GeneratedSchema(
        new ModelSchema(tableCount, profile.rowsPerTable(), parentTables),
        Stream.generate(() -> random.nextInt(4) == 0).limit(tableCount).toList(),
        Stream.generate(() -> random.nextInt(100) < colocatedPercent).limit(tableCount).toList(),
        Stream.generate(() -> profile.drawAction(random)).limit(columnCount).toList());
  }

  List<String> listCreateStatements() {
    var statements = new ArrayList<String>();
    for (int table = 0; table < model.tableCount(); table++) {
      String keys =
          hasSurrogateKey.get(table)
              ? "PRIMARY KEY (%s), UNIQUE (%s)"
                  .formatted(formatColumns(table, "id"), formatColumns(table, "k"))
              : "PRIMARY KEY (%s)".formatted(formatColumns(table, "k"));
      statements.add(
          "CREATE TABLE t%d (tenant bigint, id bigint, k bigint NOT NULL, tag bigint NOT NULL, r0 bigint, r1 integer, %s)"
              .formatted(table, keys));
    }
    for (int column = 0; column < initialActions.size(); column++) {
      statements.add(
          formatStatement(new Operation.SetAction(column, initialActions.get(column)), 0));
    }
    return statements;
  }

  /**
   * Returns the SQL of a single-statement operation on the rows whose keys start at {@code
   * firstKey}.
   */
  String formatStatement(Operation operation, long firstKey) {
    return switch (operation) {
      case Operation.Insert(int row, long tag, List<Integer> parents) ->
          "INSERT INTO t%d (tenant, id, k, tag, r0, r1) VALUES (%d, %d, %s, %d, %s, %s)"
              .formatted(
                  model.getTable(row),
                  firstKey,
                  tag,
                  formatKey(row, firstKey),
                  tag,
                  formatKey(parents.get(0), firstKey),
                  formatKey(parents.get(1), firstKey));
      case Operation.InsertIfAbsent(Operation.Insert insert) ->
          formatStatement(insert, firstKey)
              + " ON CONFLICT (%s) DO NOTHING"
                  .formatted(formatColumns(model.getTable(insert.row()), "k"));
      case Operation.SetTag(int row, long tag, boolean setsId) ->
          "UPDATE t%d SET tag = %d%s WHERE %s"
              .formatted(
                  model.getTable(row),
                  tag,
                  setsId ? ", id = " + tag : "",
                  formatMatch("k", row, firstKey));
      case Operation.SetReference(int row, long tag, int slot, int parent) ->
          "UPDATE t%d SET tag = %d, r%d = %s WHERE %s"
              .formatted(
                  model.getTable(row),
                  tag,
                  slot,
                  formatKey(parent, firstKey),
                  formatMatch("k", row, firstKey));
      case Operation.Delete(int row) ->
          "DELETE FROM t%d WHERE %s"
              .formatted(model.getTable(row), formatMatch("k", row, firstKey));
      case Operation.DeleteRows(List<Integer> rows) ->
          "DELETE FROM t%d WHERE %sk IN (%s) RETURNING k"
              .formatted(
                  model.getTable(rows.getFirst()),
                  formatTenantMatch(rows.getFirst(), firstKey),
                  String.join(", ", rows.stream().map(row -> formatKey(row, firstKey)).toList()));
      case Operation.ReadRow(int row) ->
          "SELECT tag, r0, r1 FROM t%d WHERE %s"
              .formatted(model.getTable(row), formatMatch("k", row, firstKey));
      case Operation.ListChildren(int column, int parent) ->
          "SELECT k FROM t%d WHERE %s"
              .formatted(
                  column / ModelSchema.COLUMNS_PER_TABLE,
                  formatMatch("r" + column % ModelSchema.COLUMNS_PER_TABLE, parent, firstKey));
      case Operation.SetAction(int column, Action action) -> formatActionChange(column, action);
      case Operation.Transaction _, Operation.ObserveNoCascades _ ->
          throw new IllegalArgumentException(operation + " is not one statement");
    };
  }

  /** The statement returns the row's {@code id}, which is the tag only if it was inserted. */
  String formatUpsert(Operation.Insert insert, long firstKey) {
    return formatStatement(insert, firstKey)
        + " ON CONFLICT (%s) DO UPDATE SET tag = excluded.tag RETURNING id"
            .formatted(formatColumns(model.getTable(insert.row()), "k"));
  }

  /** Returns a query that starts to read the children of {@code parent}, and fails meanwhile. */
  String formatFailingQuery(int column, int parent, long firstKey) {
    int table = column / ModelSchema.COLUMNS_PER_TABLE;
    return "SELECT k FROM (VALUES ('%s'), ('invalid')) v (parent) JOIN t%d ON %sr%d = parent::bigint"
        .formatted(
            formatKey(parent, firstKey),
            table,
            formatTenantMatch(parent, firstKey),
            column % ModelSchema.COLUMNS_PER_TABLE);
  }

  /** Returns the row of {@code table} that has the SQL value {@code key}. */
  int parseRow(int table, @Nullable Object key, long firstKey) {
    return key == null
        ? ModelSchema.NO_ROW
        : table * model.rowsPerTable() + (int) ((Long) key - firstKey);
  }

  /** Returns the columns of a key of {@code table}, or of a reference to it. */
  private String formatColumns(int table, String lastColumn) {
    return isColocated.get(table) ? "tenant, " + lastColumn : lastColumn;
  }

  /** Returns the condition that {@code column} holds the key of {@code row}. */
  private String formatMatch(String column, int row, long firstKey) {
    return formatTenantMatch(row, firstKey) + column + " = " + formatKey(row, firstKey);
  }

  private String formatTenantMatch(int row, long firstKey) {
    return isColocated.get(model.getTable(row)) ? "tenant = %d AND ".formatted(firstKey) : "";
  }

  private String formatKey(int row, long firstKey) {
    return row == ModelSchema.NO_ROW
        ? "NULL"
        : Long.toString(firstKey + row % model.rowsPerTable());
  }

  /** The statement is idempotent, so that it can be repeated after an unknown outcome. */
  private String formatActionChange(int column, Action action) {
    String drop =
        "ALTER TABLE t%d DROP CONSTRAINT IF EXISTS fk%d"
            .formatted(column / ModelSchema.COLUMNS_PER_TABLE, column);
    int parentTable = model.parentTables().get(column);
    String columnName = "r" + column % ModelSchema.COLUMNS_PER_TABLE;
    return action == Action.NONE
        ? drop
        : drop
            + ", ADD CONSTRAINT fk%d FOREIGN KEY (%s) REFERENCES t%d (%s) ON DELETE %s%s"
                .formatted(
                    column,
                    formatColumns(parentTable, columnName),
                    parentTable,
                    formatColumns(parentTable, "k"),
                    action.name().replace('_', ' '),
                    action == Action.SET_NULL && isColocated.get(parentTable)
                        ? " (" + columnName + ")"
                        : "");
  }
}
