package io.kindb.cli.backup;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * Formats the comments of a dump's objects. As the other queries of a dump, these have no joins.
 */
final class CommentStatements {
  /** Each yields an object as COMMENT ON names it, and its comment. */
  private static final List<String> OBJECT_QUERIES =
      List.of(
          "SELECT 'SCHEMA ' || quote_ident(nspname), obj_description(oid, 'pg_namespace') FROM pg_catalog.pg_namespace",
          "SELECT 'TYPE ' || oid::regtype::text, obj_description(oid, 'pg_type') FROM pg_catalog.pg_type WHERE typtype IN ('e', 'd')",
"""
SELECT CASE relkind WHEN 'r' THEN 'TABLE ' WHEN 'v' THEN 'VIEW ' WHEN 'i' THEN 'INDEX ' ELSE 'SEQUENCE ' END || oid::regclass::text,
  obj_description(oid, 'pg_class') FROM pg_catalog.pg_class""",
          "SELECT format('COLUMN %s.%I', attrelid::regclass, attname), col_description(attrelid, attnum) FROM pg_catalog.pg_attribute",
"""
SELECT format('CONSTRAINT %I ON %s', conname, CASE contypid WHEN 0 THEN conrelid::regclass::text ELSE 'DOMAIN ' || contypid::regtype::text END),
  obj_description(oid, 'pg_constraint') FROM pg_catalog.pg_constraint""",
          "SELECT format('TRIGGER %I ON %s', tgname, tgrelid::regclass), obj_description(oid, 'pg_trigger') FROM pg_catalog.pg_trigger",
          "SELECT 'FUNCTION ' || oid::regprocedure::text, obj_description(oid, 'pg_proc') FROM pg_catalog.pg_proc");

  private CommentStatements() {}

  static List<String> readStatements(DumpSnapshotReader snapshot) throws SQLException {
    var statements = new ArrayList<String>();
    for (String query : OBJECT_QUERIES) {
      snapshot
          .queryStrings(
              "SELECT format('COMMENT ON %%s IS %%L', name, content) FROM (%s) AS comments (name, content) WHERE content IS NOT NULL"
                  .formatted(query))
          .stream()
          .sorted()
          .forEach(statements::add);
    }
    return statements;
  }
}
