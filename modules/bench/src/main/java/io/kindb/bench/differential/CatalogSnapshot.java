package io.kindb.bench.differential;

import io.kindb.bench.comparison.TestConnection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.regex.Pattern;

/**
 * What a system's {@code pg_catalog} says about the relations of one case.
 *
 * @param columns in the order of each table
 */
record CatalogSnapshot(
    List<Column> columns,
    List<Definition> constraints,
    List<Definition> indexes,
    List<String> sequences,
    List<Definition> viewColumns,
    List<Definition> triggers) {
  /**
   * @param defaultValue empty if the column has none
   */
  record Column(
      String table,
      String name,
      String type,
      boolean notNull,
      String defaultValue,
      boolean isGenerated) {}

  /**
   * A constraint or an index, as {@code pg_get_constraintdef} or {@code pg_get_indexdef} gives it.
   */
  record Definition(String table, String name, String sql) {}

  /** KinDB shows an expression as it was written, and PostgreSQL adds casts and parentheses. */
  private static final Pattern EXPRESSION_NOISE =
      Pattern.compile("::(double precision|character varying|\\w+)|[()' ]");

  static CatalogSnapshot readFrom(TestConnection connection, String namePrefix)
      throws SQLException {
    String filter = formatFilter(namePrefix);
    List<Column> columns =
        connection
            .queryRows(
                """
                SELECT c.relname, a.attnum + 1000, a.attname, format_type(a.atttypid, a.atttypmod), a.attnotnull,
                  pg_get_expr(d.adbin, d.adrelid), a.attgenerated
                FROM pg_class c JOIN pg_attribute a ON a.attrelid = c.oid
                  LEFT JOIN pg_attrdef d ON d.adrelid = a.attrelid AND d.adnum = a.attnum
                WHERE c.relkind = 'r' AND a.attnum > 0 AND NOT a.attisdropped AND
                """
                    + filter)
            .stream()
            .map(
                row ->
                    new Column(
                        row.getText(0),
                        row.getText(2),
                        row.getText(3),
                        row.getText(4).equals("t"),
                        row.getText(5),
                        row.getText(6).equals("s")))
            .toList();
    return new CatalogSnapshot(
        columns,
        readDefinitions(
            connection,
            "SELECT c.relname, k.conname, pg_get_constraintdef(k.oid) FROM pg_class c"
                + " JOIN pg_constraint k ON k.conrelid = c.oid WHERE "
                + filter),
        readDefinitions(
            connection,
            "SELECT c.relname, n.relname, pg_get_indexdef(i.indexrelid) FROM pg_class c"
                + " JOIN pg_index i ON i.indrelid = c.oid JOIN pg_class n ON n.oid = i.indexrelid WHERE "
                + filter),
        readRelationNames(connection, namePrefix, 'S'),
        readDefinitions(
            connection,
            "SELECT c.relname, a.attname, a.attnum FROM pg_class c JOIN pg_attribute a ON a.attrelid = c.oid"
                + " WHERE c.relkind = 'v' AND "
                + filter),
        readDefinitions(
            connection,
            "SELECT c.relname, t.tgname, pg_get_triggerdef(t.oid) FROM pg_class c"
                + " JOIN pg_trigger t ON t.tgrelid = c.oid WHERE NOT t.tgisinternal AND "
                + filter));
  }

  List<String> listViewNames() {
    return viewColumns.stream().map(Definition::table).distinct().toList();
  }

  /**
   * @param kind a value of {@code pg_class.relkind}
   */
  static List<String> readRelationNames(TestConnection connection, String namePrefix, char kind)
      throws SQLException {
    return connection
        .queryRows(
            "SELECT c.relname FROM pg_class c WHERE c.relkind = '"
                + kind
                + "' AND "
                + formatFilter(namePrefix))
        .stream()
        .map(row -> row.getText(0))
        .toList();
  }

  /** Returns one line for each object, in a form that is equal on both systems. */
  List<String> describeObjects() {
    var lines = new ArrayList<String>();
    var positions = new HashMap<String, Integer>();
    for (Column column : columns) {
      lines.add(
          "%s column %d: %s %s%s %s"
              .formatted(
                  column.table(),
                  positions.merge(column.table(), 1, Integer::sum),
                  column.name(),
                  column.type(),
                  column.notNull() ? " NOT NULL" : "",
                  (column.isGenerated() ? "GENERATED " : "")
                      + normalizeExpression(column.defaultValue())));
    }
    for (Definition constraint : constraints) {
      String sql =
          constraint.sql().startsWith("CHECK")
              ? normalizeExpression(constraint.sql())
              : constraint.sql();
      lines.add("%s constraint %s: %s".formatted(constraint.table(), constraint.name(), sql));
    }
    indexes.forEach(index -> lines.add(normalizeExpression(index.sql())));
    sequences.forEach(name -> lines.add("sequence " + name));
    viewColumns.forEach(column -> lines.add("view " + column));
    triggers.forEach(trigger -> lines.add(trigger.sql()));
    return lines;
  }

  private static String normalizeExpression(String expression) {
    return EXPRESSION_NOISE.matcher(expression).replaceAll("");
  }

  /** Omits the temporary tables of experiments, which have the same names. */
  private static String formatFilter(String namePrefix) {
    return "c.relpersistence = 'p' AND c.relname LIKE '" + namePrefix.replace("_", "\\_") + "%'";
  }

  private static List<Definition> readDefinitions(TestConnection connection, String query)
      throws SQLException {
    return connection.queryRows(query).stream()
        .map(row -> new Definition(row.getText(0), row.getText(1), row.getText(2)))
        .toList();
  }
}
