package io.kindb.cli;

import io.kindb.cli.client.AdminClient;
import io.kindb.cli.client.CommandException;
import io.kindb.cli.client.SqlConnections;
import io.kindb.runtime.NodeAddress;
import io.kindb.server.process.Secret;
import java.sql.Connection;
import java.sql.SQLException;
import org.postgresql.util.PSQLState;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that is addressed to any one node of a cluster. */
abstract class HostCommand extends Subcommand {
  @Option(
      names = "--host",
      paramLabel = "HOST:PORT",
      converter = Arguments.AddressConverter.class,
      description = "SQL address of any node. Default: ${DEFAULT-VALUE}.")
  NodeAddress host = new NodeAddress("127.0.0.1", Arguments.DEFAULT_PORT);

  @Mixin CredentialOptions credentialOptions = new CredentialOptions();

  final Connection openConnection() throws SQLException {
    Secret password = credentialOptions.readCredentials().password();
    try {
      return SqlConnections.connect(host, password.getValue());
    } catch (SQLException exception) {
      if (!password.isSet()
          && PSQLState.CONNECTION_REJECTED.getState().equals(exception.getSQLState())) {
        throw new CommandException(
            "%s needs a password: set KINDB_PASSWORD or pass --password-file", host);
      }
      throw exception;
    }
  }

  final AdminClient openAdminClient() {
    return new AdminClient(host, credentialOptions.readCredentials().clusterSecret().getValue());
  }
}
