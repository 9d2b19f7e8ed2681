package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.postgresql.PGConnection;

/** Runs SQL on KinDB and on PostgreSQL alike. */
final class TestQueries {
  private TestQueries() {}

  static void execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Returns the rows of {@code query} in the text format of COPY, sorted. */
  static List<String> queryLines(Connection connection, String query)
      throws SQLException, IOException {
    var output = new ByteArrayOutputStream();
    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyOut("COPY (" + query + ") TO STDOUT", output);
    return output.toString(StandardCharsets.UTF_8).lines().sorted().toList();
  }

  static void assertEqualTables(Connection actual, Connection expected, List<String> tableNames)
      throws SQLException, IOException {
    for (String name : tableNames) {
      assertThat(queryLines(actual, "TABLE " + name))
          .as(name)
          .isEqualTo(queryLines(expected, "TABLE " + name));
    }
  }

  static void assertSqlState(Connection connection, String sql, String expectedState) {
    assertThatThrownBy(() -> execute(connection, sql), sql)
        .isInstanceOfSatisfying(
            SQLException.class,
            exception ->
                assertThat(exception.getSQLState())
                    .as(exception.getMessage())
                    .isEqualTo(expectedState));
  }
}
