package io.kindb.cli;

import io.kindb.cli.client.CommandException;
import io.kindb.control.ControlOptions;
import io.kindb.runtime.NodeAddress;
import io.kindb.server.process.Credentials;
import io.kindb.server.process.NodeTls;
import io.kindb.server.process.ResourceBudget;
import io.kindb.server.process.ServerOptions;
import io.kindb.server.process.ThreadPlacement;
import io.kindb.server.process.TlsFiles;
import io.kindb.server.process.UsageException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that {@code kindb node} and {@code kindb gateway} share. */
abstract class ServerCommand extends Subcommand {
  @Option(
      names = "--listen",
      paramLabel = "ADDR",
      description =
          "Address to listen on. Any but loopback needs a password and a cluster secret. Default: the advertised one, or all if this machine maps that name to loopback.")
  @Nullable String listenHost;

  @Option(
      names = "--port",
      paramLabel = "P",
      description =
          "SQL port. Peers connect to P + 1000; HTTP is on P + 2000. Default: ${DEFAULT-VALUE}.")
  int port = Arguments.DEFAULT_PORT;

  @Option(
      names = "--tls",
      paramLabel = "MODE",
      description =
          "'on' enables TLS on all three ports, 'mixed' also works with nodes that are 'off', and 'off' disables it. Default: on, unless the node advertises or listens on loopback.")
  @Nullable String tlsModeName;

  @Option(
      names = "--tls-cert-file",
      paramLabel = "FILE",
      description =
          "PEM certificate chain, with which SQL clients beyond loopback must use TLS. Default: a generated one.")
  @Nullable Path certificateFile;

  @Option(
      names = "--tls-key-file",
      paramLabel = "FILE",
      description = "PEM private key of that certificate.")
  @Nullable Path keyFile;

  @Mixin CredentialOptions credentialOptions = new CredentialOptions();

  final ServerOptions createServerOptions(
      Path directory,
      String advertisedHost,
      ControlOptions control,
      ResourceBudget budget,
      ThreadPlacement threadPlacement,
      Duration warmUpTimeout) {
    checkRange("--port", port, 1, Arguments.MAX_PORT);
    InetAddress advertisedAddress = resolveHost("--advertise", advertisedHost);
    if (advertisedAddress.isAnyLocalAddress()) {
      throw new UsageException(
          "--advertise needs an address that other nodes can reach, but is " + advertisedHost);
    }
    Credentials credentials = credentialOptions.readCredentials();
    InetAddress listenAddress =
        listenHost == null
            ? ListenAddresses.selectDefault(
                advertisedHost, advertisedAddress, credentials.isComplete())
            : resolveHost("--listen", listenHost);
    return new ServerOptions(
        directory,
        new NodeAddress(advertisedHost, port),
        listenAddress,
        control,
        budget,
        threadPlacement,
        credentials,
        new NodeTls(
            selectTlsMode(advertisedHost, advertisedAddress, listenAddress), findTlsFiles()),
        warmUpTimeout);
  }

  private NodeTls.Mode selectTlsMode(
      String advertisedHost, InetAddress advertisedAddress, InetAddress listenAddress) {
    return switch (tlsModeName) {
      case null ->
          ListenAddresses.selectDefaultTlsMode(
              advertisedHost, advertisedAddress, listenAddress, certificateFile != null);
      case "on" -> NodeTls.Mode.ON;
      case "mixed" -> NodeTls.Mode.MIXED;
      case "off" -> NodeTls.Mode.OFF;
      default -> throw new UsageException("--tls must be on, mixed or off, but is " + tlsModeName);
    };
  }

  private @Nullable TlsFiles findTlsFiles() {
    if (certificateFile == null && keyFile == null) {
      return null;
    }
    if (certificateFile == null || keyFile == null) {
      throw new UsageException("--tls-cert-file and --tls-key-file must be given together");
    }
    return new TlsFiles(certificateFile, keyFile);
  }

  @SuppressWarnings("AddressSelection")
  static InetAddress resolveHost(String optionName, String host) {
    try {
      return InetAddress.getByName(host);
    } catch (UnknownHostException _) {
      throw new CommandException(
          "%s needs a host name or an address without a port, but '%s' does not resolve",
          optionName, host);
    }
  }
}
