package io.kindb.bench.differential;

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
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;

/** A connection to one of the two systems. Statements of a case are never retried. */
final class TestConnection implements AutoCloseable {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(90);
  private static final String UNDEFINED_OBJECT = "42704";

  private final Connection connection;

  /** Connects, and has KinDB finish each cascade before it acknowledges the delete. */
  TestConnection(Database database, int hostIndex) throws SQLException {
    connection = database.connect(hostIndex, READ_TIMEOUT);
    if (runStatement(new TestStatement.Control("SET cascade_wait = '60s'"))
            instanceof Outcome.Failure failure
        && !failure.sqlState().equals(UNDEFINED_OBJECT)) {
      connection.close();
      throw new SQLException(failure.message(), failure.sqlState());
    }
  }

  /** Returns the status that the server last reported: idle, in a transaction, or failed. */
  TransactionState getTransactionState() throws SQLException {
    return connection.unwrap(BaseConnection.class).getTransactionState();
  }

  Outcome runStatement(TestStatement test) {
    try (Statement statement = connection.createStatement()) {
      if (!statement.execute(test.sql())) {
        return new Outcome.RowCount(statement.getUpdateCount());
      }
      try (ResultSet result = statement.getResultSet()) {
        return readRows(result, test instanceof TestStatement.Query query && query.ordered());
      }
    } catch (SQLException e) {
      return Outcome.Failure.createFrom(e);
    }
  }

  /** Runs a statement that must succeed. */
  void executeSql(String sql) throws SQLException {
    if (runStatement(new TestStatement.Control(sql)) instanceof Outcome.Failure failure) {
      throw new SQLException(sql + " failed: " + failure, failure.sqlState());
    }
  }

  /** Runs a query that must succeed, and returns its sorted rows. */
  List<ResultRow> queryRows(String sql) throws SQLException {
    Outcome outcome = runStatement(new TestStatement.Query(sql, false));
    if (outcome instanceof Outcome.Rows(_, List<ResultRow> rows)) {
      return rows;
    }
    throw new SQLException(sql + " failed: " + outcome);
  }

  Contents readContents(SchemaSpec schema) throws SQLException {
    var rowsByTable = new TreeMap<String, List<ResultRow>>();
    for (TableSpec table : schema.tables()) {
      rowsByTable.put(table.name(), queryRows("SELECT * FROM " + table.name()));
    }
    return new Contents(rowsByTable);
  }

  /** Ends any transaction and drops the tables of {@code schema}. */
  void dropSchema(SchemaSpec schema) throws SQLException {
    if (getTransactionState() != TransactionState.IDLE) {
      executeSql("ROLLBACK");
    }
    executeSql(schema.formatDrop());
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
