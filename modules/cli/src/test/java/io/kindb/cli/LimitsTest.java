package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import com.fasterxml.jackson.databind.JsonNode;
import io.kindb.runtime.NodeAddress;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes of 512 MB refuse oversized and malformed input, and keep serving. */
@Timeout(300)
class LimitsTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws SQLException {
    cluster = new TestCluster(directory);
    cluster.start();
    cluster.execute("CREATE TABLE notes (id bigint PRIMARY KEY, title text UNIQUE, body text)");
  }

  @AfterAll
  static void stopCluster() {
    cluster.stop();
  }

  static Stream<Arguments> listOversizedQueries() {
    return Stream.of(
        argumentSet("message", "54000", "SELECT '" + "x".repeat(32 << 20) + "'"),
        argumentSet("row", "54000", "INSERT INTO notes VALUES (1, 'a', repeat('x', 30000000))"),
        argumentSet("key", "54000", "INSERT INTO notes VALUES (1, repeat('x', 9000))"),
        argumentSet("value", "54000", "SELECT repeat('x', 1000000000)"),
        argumentSet(
            "transaction",
            "54000",
            "INSERT INTO notes SELECT i FROM generate_series(1, 1000000) i"),
        argumentSet(
            "sort",
            "54000",
            "SELECT i, repeat('x', 10000) FROM generate_series(1, 30000000) i ORDER BY i % 7"),
        argumentSet(
            "window",
            "54000",
            "SELECT rank() OVER (ORDER BY i % 7) FROM generate_series(1, 30000000) i"),
        argumentSet("VALUES", "54000", "INSERT INTO notes VALUES (1)" + ",(1)".repeat(1_500_000)),
        argumentSet("statements", "54000", "SELECT 1;".repeat(500_000)),
        argumentSet("JSON tokens", "54000", "SELECT '[1" + ",1".repeat(3_000_000) + "]'::jsonb"),
        argumentSet("JSON nesting", "54000", "SELECT '" + "[".repeat(100_000) + "'::jsonb"),
        argumentSet("nesting", "54001", "SELECT " + "(".repeat(10_000) + "1" + ")".repeat(10_000)),
        argumentSet(
            "time",
            "57014",
            "SET statement_timeout = 100; SELECT count(*) FROM generate_series(1, 1e15::bigint)"),
        argumentSet(
            "rows of long values",
            "57014",
            "SET statement_timeout = 100; SELECT sum(length(reverse(repeat('x', 5000000 + i)))) FROM generate_series(1, 100000) i"),
        argumentSet(
            "work of one row",
            "54000",
            "SELECT " + "ascii(repeat('x', 10000000)) + ".repeat(50) + "0"));
  }

  @ParameterizedTest(name = "{argumentSetName}")
  @MethodSource("listOversizedQueries")
  void refusesQueryAndKeepsTheConnection(String sqlState, String sql) throws SQLException {
    try (Connection connection = connectInSimpleMode();
        Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      assertThatThrownBy(() -> statement.execute(sql))
          .hasFieldOrPropertyWithValue("SQLState", sqlState);

      assertThat(statement.executeQuery("TABLE notes").next()).isFalse();
    }
  }

  @Test
  void servesConcurrentStatementsOnRowsOfAllSizes() throws IOException {
    JsonNode counts = cluster.runBenchmark("stress --clients 16 --duration 6").get("counts");

    assertThat(counts.findValues("SUCCEEDED")).isNotEmpty();
    cluster.assertClean();
  }

  /** Each call would run for hours. The last query needs the worker that the call has used. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "regexp_replace(repeat('a', 1000000), '(a|b|c)*x|a', 'b', 'g')",
        "repeat('a', 2000000) LIKE '%' || repeat('_', 1000000) || 'b'",
        "('[' || repeat('1,', 400000) || '2]')::jsonb @> ('[' || repeat('2,', 400000) || '2]')::jsonb"
      })
  void timeoutStopsLongFunctionCall(String call) throws SQLException {
    try (Connection connection = connectInSimpleMode();
        Statement statement = connection.createStatement()) {
      statement.execute("SET statement_timeout = 300");
      assertThatThrownBy(() -> statement.execute("SELECT " + call))
          .hasFieldOrPropertyWithValue("SQLState", "57014");

      statement.execute("RESET statement_timeout");
      assertThat(statement.executeQuery("SELECT WHERE repeat('a', 1000000) ~ '[ab]$'").next())
          .isTrue();
    }
  }

  @Test
  void runsEveryStatementOfALongQuery() throws SQLException {
    cluster.execute("CREATE TABLE counters (n integer); INSERT INTO counters VALUES (0)");
    try (Connection connection = connectInSimpleMode();
        Statement statement = connection.createStatement()) {
      statement.execute("UPDATE counters SET n = n + 1;".repeat(320));
    }
    assertThat(cluster.queryNumbers(1, "TABLE counters")).containsExactly(320L);
  }

  @Test
  void closesConnectionsThatSendAnotherProtocol() throws Exception {
    NodeAddress address = cluster.getAddress(0);
    for (int port : List.of(address.port(), address.getPeerPort(), address.getAdminPort())) {
      try (var socket = new Socket(address.host(), port)) {
        socket
            .getOutputStream()
            .write("SSH-2.0-client\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
        assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThan(1_000);
      }
    }
    assertThat(cluster.queryNumbers(0, "SELECT count(*) FROM notes")).containsExactly(0L);
  }

  /** Otherwise pgjdbc would send the statements of a query one by one. */
  private static Connection connectInSimpleMode() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://" + cluster.getAddress(0) + "/kindb?preferQueryMode=simple&user=kindb");
  }
}
