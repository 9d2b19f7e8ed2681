package io.kindb.cli.client;

import io.kindb.catalog.SqlException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/** A connection to a node or to PostgreSQL. */
public record SqlSession(Connection connection) implements AutoCloseable {
  private static final Pattern TRANSIENT_STATE = Pattern.compile("08|40|53|57|55006|55P03");

  public interface RowMapper<T> {
    T mapRow(ResultSet row) throws SQLException;
  }

  /** Runs {@code setupSql}, and closes {@code connection} if that fails. */
  public static SqlSession open(Connection connection, String setupSql) throws SQLException {
    var session = new SqlSession(connection);
    try {
      session.execute(setupSql);
      return session;
    } catch (SQLException exception) {
      connection.close();
      throw exception;
    }
  }

  /** Returns whether work that has failed with {@code failure} can succeed without an operator. */
  public static boolean isTransient(Exception failure) {
    return TRANSIENT_STATE.matcher(getSqlState(failure)).lookingAt();
  }

  public static boolean isUndefinedTable(Exception failure) {
    return List.of("42P01", "3F000").contains(getSqlState(failure));
  }

  public static String getSqlState(Exception failure) {
    return switch (failure) {
      case SQLException exception -> Objects.requireNonNullElse(exception.getSQLState(), "");
      case SqlException exception -> exception.getSqlState().getCode();
      default -> "";
    };
  }

  public void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(sql);
    }
  }

  public void updateRows(String sql, @Nullable Object... parameters) throws SQLException {
    try (PreparedStatement statement = prepareStatement(sql, parameters)) {
      statement.execute();
    }
  }

  public <T> List<T> queryRows(String sql, RowMapper<T> mapper, @Nullable Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = prepareStatement(sql, parameters);
        ResultSet rows = statement.executeQuery()) {
      var results = new ArrayList<T>();
      while (rows.next()) {
        results.add(mapper.mapRow(rows));
      }
      return results;
    }
  }

  public List<String> queryStrings(String sql, @Nullable Object... parameters) throws SQLException {
    return queryRows(sql, row -> row.getString(1), parameters);
  }

  public long queryLong(String sql, @Nullable Object... parameters) throws SQLException {
    return queryRows(sql, row -> row.getLong(1), parameters).getFirst();
  }

  public PGConnection getDriverConnection() throws SQLException {
    return connection.unwrap(PGConnection.class);
  }

  private PreparedStatement prepareStatement(String sql, @Nullable Object[] parameters)
      throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    for (int index = 0; index < parameters.length; index++) {
      statement.setObject(index + 1, parameters[index]);
    }
    return statement;
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
