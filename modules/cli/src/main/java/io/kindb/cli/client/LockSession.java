package io.kindb.cli.client;

import io.kindb.catalog.DatabaseLock;
import io.kindb.sql.parser.Identifiers;
import io.kindb.sql.parser.SqlFormatter;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/**
 * The statements that take, pass on and remove the {@link DatabaseLock} of a session's database.
 */
public record LockSession(SqlSession session) {
  /**
   * The objects of the schema {@code public}, as their OID, kind and name. Dependents precede their
   * dependencies. {@code pg_type} has the arrays and row types under other kinds.
   */
  private static final List<String> OBJECT_QUERIES =
      List.of(
          "SELECT oid, 'VIEW', oid::regclass::text FROM pg_class WHERE relkind = 'v' AND relnamespace = %d",
          "SELECT oid, 'TABLE', oid::regclass::text FROM pg_class WHERE relkind = 'r' AND relnamespace = %d",
          "SELECT oid, 'SEQUENCE', oid::regclass::text FROM pg_class WHERE relkind = 'S' AND relnamespace = %d",
          "SELECT oid, 'FUNCTION', format('public.%%I(%%s)', proname, pg_get_function_identity_arguments(oid)) FROM pg_proc WHERE pronamespace = %d",
          "SELECT oid, 'DOMAIN', 'public.' || quote_ident(typname) FROM pg_type WHERE typtype = 'd' AND typnamespace = %d",
          "SELECT oid, 'TYPE', 'public.' || quote_ident(typname) FROM pg_type WHERE typtype = 'e' AND typnamespace = %d");

  private record SchemaObject(long oid, String kind, String name) {}

  public static String formatTokenSetting(String token) {
    return "SET %s = %s".formatted(DatabaseLock.TOKEN_SETTING, SqlFormatter.quoteString(token));
  }

  public void presentToken(String token) throws SQLException {
    session.execute(formatTokenSetting(token));
  }

  /** Returns whether the database is as CREATE DATABASE leaves it. */
  public boolean isDatabaseEmpty() throws SQLException {
    return listSchemas().equals(List.of("public")) && listPublicObjects().isEmpty();
  }

  /**
   * Gives the lock, which this session must hold unless there is none, to this session's new {@code
   * token}.
   */
  public void replaceLock(String token, boolean allowsReads) throws SQLException {
    session.execute(
        "ALTER DATABASE %s SET kindb.lock = %s, %s"
            .formatted(
                quoteDatabaseName(),
                SqlFormatter.quoteString(token),
                allowsReads ? "readable" : "hidden"));
    presentToken(token);
  }

  /** Atomically drops the control schema and opens the database's tables. */
  public void publishAndUnlock() throws SQLException {
    removeLock("DROP SCHEMA %s CASCADE".formatted(DatabaseLock.CONTROL_SCHEMA));
  }

  /**
   * Atomically drops what the lock's holders have created, and opens the database. OIDs ascend, and
   * the control schema is created with the lock, so an object with a lower OID is not theirs.
   */
  public void discardAndUnlock() throws SQLException {
    long controlOid =
        session.queryLong(
            "SELECT oid FROM pg_namespace WHERE nspname = ?", DatabaseLock.CONTROL_SCHEMA);
    var statements = new StringJoiner("; ");
    statements.add(
        listSchemas().stream()
            .filter(name -> !name.equals("public"))
            .collect(Collectors.joining(", ", "DROP SCHEMA ", " CASCADE")));
    listPublicObjects().stream()
        .filter(object -> object.oid > controlOid)
        .collect(
            Collectors.groupingBy(
                SchemaObject::kind,
                LinkedHashMap::new,
                Collectors.mapping(SchemaObject::name, Collectors.joining(", "))))
        .forEach(
            (kind, names) -> statements.add("DROP %s IF EXISTS %s CASCADE".formatted(kind, names)));
    removeLock(statements.add("CREATE SCHEMA IF NOT EXISTS public").toString());
  }

  private List<SchemaObject> listPublicObjects() throws SQLException {
    var objects = new ArrayList<SchemaObject>();
    for (long schemaOid :
        session.queryRows(
            "SELECT oid FROM pg_namespace WHERE nspname = 'public'", row -> row.getLong(1))) {
      for (String query : OBJECT_QUERIES) {
        objects.addAll(
            session.queryRows(
                String.format(Locale.ROOT, query, schemaOid),
                row -> new SchemaObject(row.getLong(1), row.getString(2), row.getString(3))));
      }
    }
    return objects;
  }

  private void removeLock(String cleanupSql) throws SQLException {
    session.execute(
        "BEGIN; %s; ALTER DATABASE %s RESET kindb.lock; COMMIT"
            .formatted(cleanupSql, quoteDatabaseName()));
    presentToken("");
  }

  private List<String> listSchemas() throws SQLException {
    return session.queryStrings(
        "SELECT quote_ident(nspname) FROM pg_namespace WHERE nspname NOT IN ('pg_catalog', 'information_schema', 'kindb')");
  }

  private String quoteDatabaseName() throws SQLException {
    return Identifiers.quoteIdentifier(
        session.queryStrings("SELECT current_database()").getFirst());
  }
}
