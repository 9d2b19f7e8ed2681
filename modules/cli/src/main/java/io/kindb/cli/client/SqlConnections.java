package io.kindb.cli.client;

import io.kindb.runtime.NodeAddress;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Properties;

/** Opens JDBC connections to a node. */
public final class SqlConnections {
  private SqlConnections() {}

  public static Connection connect(NodeAddress address, String password) throws SQLException {
    var properties = new Properties();
    properties.setProperty("user", "kindb");
    properties.setProperty("password", password);
    properties.setProperty("loginTimeout", "10");
    String host = address.host().contains(":") ? "[" + address.host() + "]" : address.host();
    return DriverManager.getConnection(
        "jdbc:postgresql://%s:%d/kindb".formatted(host, address.port()), properties);
  }
}
