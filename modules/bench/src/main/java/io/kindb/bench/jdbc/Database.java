package io.kindb.bench.jdbc;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;

/**
 * The addresses and credentials of the system under test.
 *
 * @param hosts {@code HOST:PORT} addresses that all serve the same database
 * @param sessionStatements statements that run on every new connection
 */
public record Database(
    List<String> hosts, String name, String user, String password, List<String> sessionStatements) {
  private static final int CONNECT_TIMEOUT_SECONDS = 10;

  public Database {
    hosts = List.copyOf(hosts);
    sessionStatements = List.copyOf(sessionStatements);
  }

  /** Returns the default user and database of a loopback cluster. */
  public static Database createLocal(List<String> hosts) {
    return new Database(hosts, "kindb", "kindb", "", List.of());
  }

  /**
   * Returns this database with {@code cascade_wait} set to {@code duration}, unless a session
   * statement sets it or the server has no such setting.
   */
  public Database withDefaultCascadeWait(String duration) {
    var statements = new ArrayList<>(sessionStatements);
    statements.addFirst(
        """
        SELECT set_config('cascade_wait', '%s', false)
        WHERE current_setting('cascade_wait', true) IS NOT NULL"""
            .formatted(duration));
    return new Database(hosts, name, user, password, statements);
  }

  /**
   * Connects to the host at {@code hostIndex} modulo the host count.
   *
   * @param readTimeout how long the connection waits for a response; zero waits indefinitely
   */
  public Connection connect(int hostIndex, Duration readTimeout) throws SQLException {
    var properties = new Properties();
    properties.setProperty("user", user);
    properties.setProperty("password", password);
    properties.setProperty("ApplicationName", "kindb bench");
    properties.setProperty("connectTimeout", Integer.toString(CONNECT_TIMEOUT_SECONDS));
    properties.setProperty("socketTimeout", Long.toString(readTimeout.toSeconds()));
    String host = hosts.get(Math.floorMod(hostIndex, hosts.size()));
    Connection connection =
        DriverManager.getConnection("jdbc:postgresql://" + host + "/" + name, properties);
    try (Statement statement = connection.createStatement()) {
      for (String sql : sessionStatements) {
        statement.execute(sql);
      }
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
    return connection;
  }

  @Override
  public String toString() {
    return user + "@" + String.join(",", hosts) + "/" + name;
  }
}
