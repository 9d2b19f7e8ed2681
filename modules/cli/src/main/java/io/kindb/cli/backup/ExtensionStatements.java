package io.kindb.cli.backup;

import java.sql.SQLException;
import java.util.List;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the extensions that KinDB has built in, and that PostgreSQL needs for a dump. */
final class ExtensionStatements {
  private static final String BTREE_GIN_QUERY =
      "SELECT 'btree_gin' FROM pg_catalog.pg_class WHERE relam = 2742 AND relnatts > 1";
  private static final String BTREE_GIST_QUERY =
      "SELECT 'btree_gist' FROM pg_catalog.pg_class WHERE relam = 783";

  private static final String PUBLIC_SCHEMA_QUERY =
      "SELECT nspname FROM pg_catalog.pg_namespace WHERE nspname = 'public'";

  /**
   * Skips strings. A remainder or a phrase of two columns looks like an operator of pg_trgm, and
   * only creates the extension needlessly.
   */
  private static final Pattern TRIGRAM_USE =
      Pattern.compile(
          "(?i)'[^']*+'|(?<use>gin_trgm_ops|\\b((strict_)?word_)?similarity\\s*\\(|\\bshow_(trgm|limit)\\s*\\(|<%|%(?!\\s*\\(?\\d|(row)?type\\b)|<<->|<->)");

  private ExtensionStatements() {}

  static List<String> formatCreations(DumpSnapshotReader snapshot, Stream<String> definitions)
      throws SQLException {
    var names = new TreeSet<>(snapshot.queryStrings(BTREE_GIN_QUERY));
    names.addAll(snapshot.queryStrings(BTREE_GIST_QUERY));
    if (definitions
        .flatMap(definition -> TRIGRAM_USE.matcher(definition).results())
        .anyMatch(match -> match.group("use") != null)) {
      names.add("pg_trgm");
    }
    // The definitions name no schema, so it must be one of the default search path.
    String schemaName =
        snapshot.queryStrings(PUBLIC_SCHEMA_QUERY).isEmpty() ? "pg_catalog" : "public";
    return names.stream()
        .map(name -> "CREATE EXTENSION IF NOT EXISTS %s WITH SCHEMA %s".formatted(name, schemaName))
        .toList();
  }
}
