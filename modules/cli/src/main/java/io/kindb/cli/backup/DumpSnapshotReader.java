package io.kindb.cli.backup;

import io.kindb.catalog.DatabaseLock;
import io.kindb.cli.client.SqlSession;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Runs queries in one read-only REPEATABLE READ transaction, under the catalog of its snapshot. */
final class DumpSnapshotReader {
  interface RowMapper<T> {
    T mapRow(ResultSet row) throws SQLException;
  }

  interface LineConsumer {
    void acceptLine(String line) throws IOException;
  }

  private final Connection connection;
  private final boolean hasImport;

  /** Ends any transaction that is open on {@code connection}. */
  DumpSnapshotReader(Connection connection) throws SQLException {
    this.connection = connection;
    try (Statement statement = connection.createStatement()) {
      statement.execute("ROLLBACK");
      hasImport = isControlSchemaLocked(statement);
      statement.execute("SET client_stall_timeout = 0");
      statement.execute("SET TimeZone = 'UTC'");
      // PostgreSQL cannot read the minimum interval in the default style.
      statement.execute("SET IntervalStyle = iso_8601");
      // Every regclass is then printed with its schema.
      statement.execute("SET search_path = ''");
      statement.execute("SET retain_catalog = on");
      statement.execute("SET kindb.dumping = on");
      statement.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
      // The first query takes and pins the snapshot.
      statement.execute("SELECT 1");
    }
  }

  /** Only an unfinished import closes a schema to a role that can read all tables. */
  private static boolean isControlSchemaLocked(Statement statement) throws SQLException {
    try {
      statement.execute("SELECT FROM %s.status LIMIT 0".formatted(DatabaseLock.CONTROL_SCHEMA));
      return false;
    } catch (SQLException exception) {
      if (SqlSession.isUndefinedTable(exception)) {
        return false;
      } else if (!"42501".equals(exception.getSQLState())) {
        throw exception;
      }
      return true;
    }
  }

  /** Returns whether {@link DatabaseLock#CONTROL_SCHEMA} is an import's, and no part of a dump. */
  boolean hasImport() {
    return hasImport;
  }

  /** Runs a query whose result fits in memory. */
  <T> List<T> queryRows(String query, RowMapper<T> mapper) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      var results = new ArrayList<T>();
      while (rows.next()) {
        results.add(mapper.mapRow(rows));
      }
      return results;
    }
  }

  /**
   * Returns the query's first row under the {@code IntervalStyle} of a restore, or nothing after a
   * data exception (SQLSTATE class 22) or for a relation that this session cannot resolve.
   */
  <T> Optional<T> tryQueryRow(String query, RowMapper<T> mapper) throws SQLException {
    var session = new SqlSession(connection);
    session.execute("SAVEPOINT attempt");
    session.execute("SET LOCAL IntervalStyle = postgres");
    Optional<T> result = Optional.empty();
    try {
      result = Optional.of(queryRows(query, mapper).getFirst());
    } catch (SQLException exception) {
      if (!String.valueOf(exception.getSQLState()).startsWith("22")
          && !SqlSession.isUndefinedTable(exception)) {
        throw exception;
      }
    }
    session.execute("ROLLBACK TO attempt");
    session.execute("RELEASE attempt");
    return result;
  }

  <K, V> Map<K, V> queryMap(String query, RowMapper<K> keyMapper, RowMapper<V> valueMapper)
      throws SQLException {
    var results = new HashMap<K, V>();
    queryRows(query, row -> Map.entry(keyMapper.mapRow(row), valueMapper.mapRow(row)))
        .forEach(entry -> results.put(entry.getKey(), entry.getValue()));
    return results;
  }

  List<String> queryStrings(String query) throws SQLException {
    return queryRows(query, row -> row.getString(1));
  }

  /**
   * Streams rows in the text format of COPY, without their line terminators.
   *
   * @param source a table name, or a query in parentheses
   */
  void streamLines(String source, LineConsumer consumer) throws SQLException, IOException {
    CopyOut copy =
        connection.unwrap(PGConnection.class).getCopyAPI().copyOut("COPY " + source + " TO STDOUT");
    for (byte[] line = copy.readFromCopy(); line != null; line = copy.readFromCopy()) {
      consumer.acceptLine(new String(line, 0, line.length - 1, StandardCharsets.UTF_8));
    }
  }
}
