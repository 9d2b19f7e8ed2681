package io.kindb.bench.comparison;

import io.kindb.bench.jdbc.Database;
import java.sql.Connection;
import java.sql.JDBCType;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/** A connection to one of the two systems. Statements of a case are never retried. */
public final class TestConnection implements AutoCloseable {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(90);
  private static final String UNDEFINED_OBJECT = "42704";

  private final Connection connection;
  private final String description;

  /** Connects, and has KinDB finish each cascade before it acknowledges the delete. */
  public TestConnection(Database database, int hostIndex) throws SQLException {
    connection = database.connect(hostIndex, READ_TIMEOUT);
    description = database.toString();
    if (runStatement("SET cascade_wait = '60s'") instanceof Outcome.Failure failure
        && !failure.sqlState().equals(UNDEFINED_OBJECT)) {
      connection.close();
      throw new SQLException(failure.message(), failure.sqlState());
    }
  }

  /** Returns the status that the server last reported: idle, in a transaction, or failed. */
  public TransactionState getTransactionState() throws SQLException {
    return getOpenConnection().getTransactionState();
  }

  /** Runs a statement, and sorts any rows of its result. */
  public Outcome runStatement(String sql) {
    return runStatement(sql, false);
  }

  /**
   * @param ordered whether the order of the result's rows is significant
   */
  public Outcome runStatement(String sql, boolean ordered) {
    try (Statement statement = connection.createStatement()) {
      if (!statement.execute(sql)) {
        return new Outcome.RowCount(statement.getUpdateCount());
      }
      try (ResultSet result = statement.getResultSet()) {
        return readRows(result, ordered);
      }
    } catch (SQLException e) {
      return Outcome.Failure.createFrom(e);
    }
  }

  /** Runs a statement that must succeed. */
  public void executeSql(String sql) throws SQLException {
    if (runStatement(sql) instanceof Outcome.Failure failure) {
      throw new SQLException(sql + " failed: " + failure, failure.sqlState());
    }
  }

  /** Runs a query that must succeed, and returns its sorted rows. */
  public List<ResultRow> queryRows(String sql) throws SQLException {
    Outcome outcome = runStatement(sql);
    if (outcome instanceof Outcome.Rows(_, List<ResultRow> rows)) {
      return rows;
    }
    throw new SQLException(sql + " failed: " + outcome);
  }

  /** Rolls back the transaction, if there is one. */
  public void endTransaction() throws SQLException {
    if (getTransactionState() != TransactionState.IDLE
        && runStatement("ROLLBACK") instanceof Outcome.Failure failure
        && getTransactionState() != TransactionState.IDLE) {
      throw new SQLException("ROLLBACK failed: " + failure, failure.sqlState());
    }
  }

  /** Cancels the statement that another thread is running. */
  public void cancelStatement() throws SQLException {
    getOpenConnection().cancelQuery();
  }

  private BaseConnection getOpenConnection() throws SQLException {
    if (connection.isClosed()) {
      throw new SQLException(
          "a connection to " + description + " was lost, or had no response for " + READ_TIMEOUT);
    }
    return connection.unwrap(BaseConnection.class);
  }

  private static Outcome readRows(ResultSet result, boolean ordered) throws SQLException {
    ResultSetMetaData metadata = result.getMetaData();
    var columnTypes = new ArrayList<String>();
    for (int column = 1; column <= metadata.getColumnCount(); column++) {
      columnTypes.add(JDBCType.valueOf(metadata.getColumnType(column)).getName());
    }
    var rows = new ArrayList<ResultRow>();
    while (result.next()) {
      var values = new ArrayList<@Nullable String>();
      for (int column = 1; column <= columnTypes.size(); column++) {
        values.add(result.getString(column));
      }
      rows.add(new ResultRow(values));
    }
    if (!ordered) {
      Collections.sort(rows);
    }
    return new Outcome.Rows(columnTypes, rows);
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
