package io.kindb.bench.contention;

import io.kindb.bench.jdbc.Session;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** A connection that runs each statement once. Not thread-safe. */
record Client(int index, Session session) {
  /** Returns the first column of a query's rows. */
  List<Long> queryNumbers(String sql, long... parameters) throws SQLException {
    try (ResultSet result = bindParameters(sql, parameters).executeQuery()) {
      var numbers = new ArrayList<Long>();
      while (result.next()) {
        numbers.add(result.getLong(1));
      }
      return numbers;
    }
  }

  int executeUpdate(String sql, long... parameters) throws SQLException {
    return bindParameters(sql, parameters).executeUpdate();
  }

  private PreparedStatement bindParameters(String sql, long... parameters) throws SQLException {
    PreparedStatement statement = session.prepareStatement(sql);
    for (int position = 0; position < parameters.length; position++) {
      statement.setLong(position + 1, parameters[position]);
    }
    return statement;
  }
}
