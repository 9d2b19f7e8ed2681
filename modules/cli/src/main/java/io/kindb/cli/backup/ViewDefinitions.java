package io.kindb.cli.backup;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Reads the views of a dump's snapshot. */
final class ViewDefinitions {
  private static final String VIEWS_QUERY =
      """
      SELECT oid, oid::regclass::text, pg_get_viewdef(oid) FROM pg_catalog.pg_class WHERE relkind = 'v' AND pg_get_viewdef(oid) IS NOT NULL""";
  private static final String USAGE_QUERY =
      """
      SELECT quote_ident(view_schema) || '.' || quote_ident(view_name), quote_ident(table_schema) || '.' || quote_ident(table_name)
      FROM information_schema.view_table_usage""";

  /** A view stores the construct as a call, which PostgreSQL refuses. Skips other quoted text. */
  private static final Pattern GROUPING_CALL =
      Pattern.compile("(?<![.\"])(\"grouping\"\\()|'[^']*+'|\"[^\"]*+\"");

  private final SortedMap<String, String> pendingStatementsByName = new TreeMap<>();
  private final Map<String, List<String>> dependenciesByName = new HashMap<>();
  private final List<String> statements = new ArrayList<>();

  private ViewDefinitions() {}

  /** Returns the CREATE VIEW statements, each after those of the views that it reads. */
  static List<String> formatCreations(
      DumpSnapshotReader snapshot, Map<Long, List<DumpTable.DumpColumn>> columnsByOid)
      throws SQLException {
    var views = new ViewDefinitions();
    views.pendingStatementsByName.putAll(
        snapshot.queryMap(
            VIEWS_QUERY,
            row -> row.getString(2),
            row ->
                formatCreation(
                    row.getString(2),
                    columnsByOid.getOrDefault(row.getLong(1), List.of()),
                    row.getString(3))));
    if (!views.pendingStatementsByName.isEmpty()) {
      snapshot.queryRows(
          USAGE_QUERY,
          row ->
              views
                  .dependenciesByName
                  .computeIfAbsent(row.getString(1), _ -> new ArrayList<>())
                  .add(row.getString(2)));
    }
    List.copyOf(views.pendingStatementsByName.keySet()).forEach(views::addView);
    return views.statements;
  }

  /**
   * The names of the columns may differ from those in {@code definition}, which ends with a
   * semicolon.
   */
  private static String formatCreation(
      String name, List<DumpTable.DumpColumn> columns, String definition) {
    String columnList =
        columns.isEmpty()
            ? ""
            : columns.stream()
                .map(DumpTable.DumpColumn::name)
                .collect(Collectors.joining(", ", " (", ")"));
    return "CREATE VIEW %s%s AS\n %s"
        .formatted(
            name,
            columnList,
            GROUPING_CALL
                .matcher(definition.substring(0, definition.length() - 1))
                .replaceAll(match -> match.group(1) == null ? "$0" : "GROUPING("));
  }

  private void addView(String name) {
    String statement = pendingStatementsByName.remove(name);
    if (statement != null) {
      dependenciesByName.getOrDefault(name, List.of()).forEach(this::addView);
      statements.add(statement);
    }
  }
}
