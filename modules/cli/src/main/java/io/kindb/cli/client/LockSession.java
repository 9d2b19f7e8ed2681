package io.kindb.cli.client;

import io.kindb.catalog.DatabaseLock;
import io.kindb.sql.parser.Identifiers;
import io.kindb.sql.parser.SqlFormatter;
import java.sql.SQLException;
import java.util.List;

/**
 * The statements that take, pass on and remove the {@link DatabaseLock} of a session's database.
 */
public record LockSession(SqlSession session) {
  private static final String OBJECT_COUNT_QUERY =
      "SELECT (SELECT count(*) FROM pg_type WHERE typtype = 'e') + (SELECT count(*) FROM pg_class WHERE relkind IN ('r', 'S'))";

  public static String formatTokenSetting(String token) {
    return "SET %s = %s".formatted(DatabaseLock.TOKEN_SETTING, SqlFormatter.quoteString(token));
  }

  public void presentToken(String token) throws SQLException {
    session.execute(formatTokenSetting(token));
  }

  /** Returns whether the database is as CREATE DATABASE leaves it. */
  public boolean isDatabaseEmpty() throws SQLException {
    return session.queryLong(OBJECT_COUNT_QUERY) == 0 && listSchemas().equals(List.of("public"));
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

  /** Atomically empties the database and opens it. */
  public void discardAndUnlock() throws SQLException {
    removeLock(
        "DROP SCHEMA %s CASCADE; CREATE SCHEMA public".formatted(String.join(", ", listSchemas())));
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
