package io.kindb.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.kindb.runtime.MemoryBudget;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.Socket;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Connects pgjdbc to a server on a loopback port. */
class PgServerTest {
  private static final String PASSWORD = "pässword";

  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final ScriptedSessions sessions = new ScriptedSessions(_ -> {});
  private PgServer server;
  private int port;

  @AfterEach
  void stopServer() {
    server.close();
    group.shutdownGracefully(0, 10, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @ParameterizedTest
  @ValueSource(strings = {"binaryTransfer=false", "prepareThreshold=-1"})
  void echoesParameters(String option) throws SQLException {
    startServer(null);
    List<Object> values =
        List.of(
            7,
            Long.MIN_VALUE,
            "é😀",
            true,
            1.5,
            new BigDecimal("-12.340"),
            new UUID(-1, 2),
            new byte[] {0, -1});
    try (Connection connection = connect("", option);
        PreparedStatement statement =
            connection.prepareStatement("select " + "? ".repeat(values.size()))) {
      for (int index = 0; index < values.size(); index++) {
        statement.setObject(index + 1, values.get(index));
      }
      ResultSet result = statement.executeQuery();
      assertThat(result.next()).isTrue();
      for (int index = 0; index < values.size(); index++) {
        assertThat(result.getObject(index + 1)).isEqualTo(values.get(index));
      }
    }
  }

  @Test
  void checksPassword() throws SQLException {
    startServer(PASSWORD);
    connect(PASSWORD, "").close();
    assertSqlState("28P01", () -> connect("incorrect", ""));
  }

  @Test
  void refusesWildcardAddressWithoutPassword() {
    startServer(null);
    assertThatThrownBy(() -> server.bind(InetAddress.ofLiteral("0.0.0.0"), 0))
        .hasMessageContaining("requires a client password");
  }

  @Test
  void cancelsRunningStatement() throws SQLException {
    startServer(null);
    try (Connection connection = connect("", "");
        Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(1);
      assertSqlState("57014", () -> statement.execute("wait"));
      assertThat(connection.isValid(0)).isTrue();
    }
  }

  @Test
  void answersAHalfClosedSocketAndDetectsItsClose() throws Exception {
    startServer(null);
    try (var socket = new Socket(InetAddress.ofLiteral("127.0.0.1"), port)) {
      socket.getOutputStream().write(ProtocolClient.STARTUP);
      socket.getOutputStream().write(ProtocolClient.encodeMessage('Q', "wait"));
      socket.shutdownOutput();
      int byteCountWithProbes = 150;
      assertThat(socket.getInputStream().readNBytes(byteCountWithProbes))
          .hasSize(byteCountWithProbes);
    }
    server.drain(60_000);
    assertThat(server.getConnectionCount()).isZero();
  }

  private void startServer(String password) {
    server =
        new PgServer(
            group,
            NioServerSocketChannel.class,
            ChannelLoops::createLoop,
            _ -> sessions,
            new PgServerOptions(
                password == null ? null : () -> List.of(password),
                10,
                new MemoryBudget(64 << 20),
                null,
                false));
    port = server.bind(InetAddress.ofLiteral("127.0.0.1"), 0).getPort();
  }

  private Connection connect(String password, String options) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + port + "/kindb?" + options, "kindb", password);
  }

  private static void assertSqlState(String expectedCode, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo(expectedCode));
  }
}
