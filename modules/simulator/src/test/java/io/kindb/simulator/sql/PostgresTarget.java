package io.kindb.simulator.sql;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** A scratch database on a PostgreSQL server. It is dropped on closing. */
final class PostgresTarget implements ScriptTarget, AutoCloseable {
  private final String serverUrl;
  private final String databaseName =
      "kindb_script_" + Long.toHexString(UUID.randomUUID().getLeastSignificantBits());
  private final Map<String, Connection> connections = new TreeMap<>();
  private String lastErrorMessage = "";

  /** {@code serverUrl} is a JDBC URL whose user may create databases. */
  PostgresTarget(String serverUrl) throws SQLException {
    this(serverUrl, "C");
  }

  /** {@code characterLocale} decides which characters are letters. */
  PostgresTarget(String serverUrl, String characterLocale) throws SQLException {
    this.serverUrl = serverUrl;
    executeOnServer(
        "CREATE DATABASE %s TEMPLATE template0 ENCODING 'UTF8' LC_COLLATE 'C' LC_CTYPE '%s'"
            .formatted(databaseName, characterLocale));
  }

  @Override
  public Outcome execute(String connectionName, String sql, String copyData) {
    try {
      Connection connection = getConnection(connectionName);
      return sql.startsWith("COPY")
          ? executeCopy(connection, sql, copyData)
          : executeStatement(connection, sql);
    } catch (SQLException exception) {
      lastErrorMessage = String.valueOf(exception.getMessage());
      return new Outcome.Failure(exception.getSQLState());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  String getLastErrorMessage() {
    return lastErrorMessage;
  }

  private Connection getConnection(String name) throws SQLException {
    if (!connections.containsKey(name)) {
      var properties = new java.util.Properties();
      properties.setProperty("preferQueryMode", "simple");
      properties.setProperty("raiseExceptionOnSilentRollback", "false");
      Connection connection =
          DriverManager.getConnection(
              serverUrl.replaceFirst("(//[^/]+/)[^?]*", "$1" + databaseName), properties);
      connections.put(name, connection);
      executeStatement(connection, "SET TimeZone = 'UTC'; SET jit = off");
    }
    return connections.get(name);
  }

  private static Outcome executeCopy(Connection connection, String sql, String copyData)
      throws SQLException, IOException {
    CopyManager manager = connection.unwrap(PGConnection.class).getCopyAPI();
    if (sql.contains("FROM STDIN")) {
      return new Outcome.Completion(manager.copyIn(sql, new StringReader(copyData)));
    }
    var output = new StringWriter();
    manager.copyOut(sql, output);
    return Outcome.Rows.ofCopyData(output.toString());
  }

  private static Outcome executeStatement(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      return statement.execute(sql)
          ? readRows(statement.getResultSet())
          : new Outcome.Completion(statement.getUpdateCount());
    }
  }

  private static Outcome readRows(ResultSet results) throws SQLException {
    var typeOids = new ArrayList<Integer>();
    for (int number = 1; number <= results.getMetaData().getColumnCount(); number++) {
      typeOids.add(results.unwrap(org.postgresql.jdbc.PgResultSet.class).getColumnOID(number));
    }
    var rows = new ArrayList<List<String>>();
    while (results.next()) {
      rows.add(new ArrayList<>());
      for (int number = 1; number <= typeOids.size(); number++) {
        rows.getLast().add(results.getString(number));
      }
    }
    return new Outcome.Rows(typeOids, rows);
  }

  private void executeOnServer(String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(serverUrl)) {
      executeStatement(connection, sql);
    }
  }

  @Override
  public void close() throws SQLException {
    for (Connection connection : connections.values()) {
      connection.close();
    }
    executeOnServer("DROP DATABASE " + databaseName + " WITH (FORCE)");
  }
}
