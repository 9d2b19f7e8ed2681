package io.kindb.cli.client;

import io.kindb.catalog.DatabaseEntry;
import io.kindb.runtime.NodeAddress;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Properties;
import org.jspecify.annotations.Nullable;
import org.postgresql.jdbc.SslMode;

/** Opens JDBC connections to a node. */
public final class SqlConnections {
  private SqlConnections() {}

  /** Uses TLS if the node offers it, and does not verify the certificate. */
  public static Connection connect(NodeAddress address, String password) throws SQLException {
    return connect(address, DatabaseEntry.DEFAULT.name(), password, SslMode.PREFER, null);
  }

  /** Without {@code rootCertificateFile}, a verifying mode reads {@code ~/.postgresql/root.crt}. */
  public static Connection connect(
      NodeAddress address,
      String databaseName,
      String password,
      SslMode sslMode,
      @Nullable Path rootCertificateFile)
      throws SQLException {
    var properties = new Properties();
    properties.setProperty("sslmode", sslMode.value);
    if (rootCertificateFile != null) {
      properties.setProperty("sslrootcert", rootCertificateFile.toString());
    }
    return connect(address, databaseName, password, properties);
  }

  /**
   * For a node, which has no authority to verify its peers by. It never sends {@code password}
   * itself.
   */
  public static Connection connectToPeer(NodeAddress address, String databaseName, String password)
      throws SQLException {
    var properties = new Properties();
    properties.setProperty("requireAuth", password.isEmpty() ? "none" : "scram-sha-256");
    return connect(address, databaseName, password, properties);
  }

  private static Connection connect(
      NodeAddress address, String databaseName, String password, Properties properties)
      throws SQLException {
    properties.setProperty("user", "kindb");
    properties.setProperty("password", password);
    properties.setProperty("loginTimeout", "10");
    properties.setProperty("tcpKeepAlive", "true");
    properties.setProperty("socketFactory", KeepAliveSocketFactory.class.getName());
    String host = address.host().contains(":") ? "[" + address.host() + "]" : address.host();
    return DriverManager.getConnection(
        "jdbc:postgresql://%s:%d/%s"
            .formatted(
                host, address.port(), URLEncoder.encode(databaseName, StandardCharsets.UTF_8)),
        properties);
  }
}
