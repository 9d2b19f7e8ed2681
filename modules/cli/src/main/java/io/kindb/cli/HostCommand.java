package io.kindb.cli;

import io.kindb.cli.client.AdminClient;
import io.kindb.runtime.NodeAddress;
import java.time.Duration;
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

  final AdminClient openAdminClient() {
    return openAdminClient(AdminClient.DEFAULT_CONNECT_TIMEOUT);
  }

  final AdminClient openAdminClient(Duration connectTimeout) {
    return new AdminClient(
        host, credentialOptions.readCredentials().clusterSecret().getValue(), connectTimeout);
  }
}
