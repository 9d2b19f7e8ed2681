package io.kindb.cli.backup;

import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/**
 * The functions and triggers of a dump's snapshot.
 *
 * @param scalarFunctions those that need no table, and that defaults can therefore call
 * @param rowFunctions those that return the rows of a table, or other records
 * @param rowFunctionNames their quoted names, without a schema
 */
record RoutineStatements(
    List<String> scalarFunctions,
    List<String> rowFunctions,
    List<String> rowFunctionNames,
    List<String> triggers) {

  private static final String TRIGGERS_QUERY =
      """
      SELECT pg_get_triggerdef(oid, false), tgenabled, tgrelid::regclass::text, quote_ident(tgname) FROM pg_catalog.pg_trigger
      WHERE NOT tgisinternal ORDER BY 3, 4""";

  static RoutineStatements readStatements(DumpSnapshotReader snapshot) throws SQLException {
    List<List<String>> triggers =
        snapshot.queryRows(
            TRIGGERS_QUERY,
            row ->
                row.getString(2).equals("D")
                    ? List.of(
                        row.getString(1),
                        "ALTER TABLE %s DISABLE TRIGGER %s"
                            .formatted(row.getString(3), row.getString(4)))
                    : List.of(row.getString(1)));
    return new RoutineStatements(
        readFunctions(snapshot, "<>"),
        readFunctions(snapshot, "="),
        snapshot.queryStrings(
            "SELECT quote_ident(proname) FROM pg_catalog.pg_proc WHERE pronamespace <> 11 AND prorettype = 2249"),
        triggers.stream().flatMap(List::stream).toList());
  }

  /** A body that was stored unchecked must be restored so too. */
  private static List<String> readFunctions(DumpSnapshotReader snapshot, String comparison)
      throws SQLException {
    List<String> definitions =
        snapshot.queryStrings(
            "SELECT pg_get_functiondef(oid) FROM pg_catalog.pg_proc WHERE pronamespace <> 11 AND prorettype %s 2249 ORDER BY 1"
                .formatted(comparison));
    return definitions.isEmpty()
        ? definitions
        : Stream.concat(
                Stream.of("SET check_function_bodies = off"),
                definitions.stream().map(String::strip))
            .toList();
  }
}
