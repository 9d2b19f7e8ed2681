package io.kindb.cli;

import io.kindb.cli.client.CommandException;
import io.kindb.cli.importer.ImportService;
import io.kindb.control.ControlOptions;
import io.kindb.runtime.NodeAddress;
import io.kindb.server.process.CpuAffinity;
import io.kindb.server.process.Credentials;
import io.kindb.server.process.NodeProcess;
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
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code kindb node}. */
@Command(name = "node", description = "Run one node in the foreground.", sortOptions = false)
@SuppressWarnings("NullAway.Init")
final class NodeCommand extends Subcommand {
  private static final int MAX_WARM_UP_SECONDS = 600;

  @Option(
      names = "--data-dir",
      paramLabel = "D",
      required = true,
      description = "Directory for everything that the node stores.")
  Path dataDirectory;

  @Option(
      names = "--advertise",
      paramLabel = "HOST",
      description =
          "Name or address at which other nodes reach this one. Default: ${DEFAULT-VALUE}.")
  String advertisedHost = "127.0.0.1";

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
      names = "--join",
      paramLabel = "HOST:PORT",
      split = ",",
      converter = Arguments.AddressConverter.class,
      description = "SQL addresses of other nodes.")
  List<NodeAddress> joinAddresses = List.of();

  @Option(
      names = "--zone",
      paramLabel = "Z",
      description = "Failure domain. Replicas are spread over zones.")
  String zone = "";

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = Arguments.MemoryConverter.class,
      description = "Memory of the whole process, such as 512M or 8G. Default: the machine's.")
  long memoryBytes = ResourceBudget.getMachineMemoryBytes();

  @Option(
      names = "--loops",
      paramLabel = "N",
      description =
          "Event loops; best equal on all nodes. Default on this machine: ${DEFAULT-VALUE}.")
  int loopCount =
      ResourceBudget.computeDefaultLoopCount(Runtime.getRuntime().availableProcessors());

  @Option(
      names = "--cpus",
      paramLabel = "LIST",
      description =
          "One CPU for each event loop, then the CPUs of all other threads, such as 0,1,2,3; or 'none'. Linux only. Default: all available, if the loops are three quarters of at least three, rounded down.")
  @Nullable String cpuList;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description =
          "Longest time for which the node compiles its code before it accepts clients, if other nodes are busy. 0 for none. Default: ${DEFAULT-VALUE}.")
  int warmUpSeconds = 20;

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

  @Override
  protected void execute() {
    checkRange("--port", port, 1, Arguments.MAX_PORT);
    checkRange("--loops", loopCount, 1, ResourceBudget.MAX_LOOP_COUNT);
    checkRange("--warm-up", warmUpSeconds, 0, MAX_WARM_UP_SECONDS);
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
    NodeProcess.run(
        new ServerOptions(
            dataDirectory,
            new NodeAddress(advertisedHost, port),
            listenAddress,
            new ControlOptions(joinAddresses, zone),
            new ResourceBudget(memoryBytes, loopCount),
            selectThreadPlacement(),
            credentials,
            new NodeTls(selectTlsMode(advertisedAddress, listenAddress), findTlsFiles()),
            Duration.ofSeconds(warmUpSeconds)),
        ImportService::start);
  }

  private ThreadPlacement selectThreadPlacement() {
    if (cpuList == null) {
      return ThreadPlacement.selectDefault(CpuAffinity.listAvailableCpus(), loopCount, 0, 1);
    } else if (cpuList.equals("none")) {
      return ThreadPlacement.NONE;
    } else if (!cpuList.matches("\\d{1,3}(,\\d{1,3})*")) {
      throw new UsageException("--cpus needs numbers with commas or 'none', but is " + cpuList);
    }
    return ThreadPlacement.divideCpus(
        Stream.of(cpuList.split(",")).map(Integer::valueOf).toList(), loopCount);
  }

  private NodeTls.Mode selectTlsMode(InetAddress advertisedAddress, InetAddress listenAddress) {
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
  private static InetAddress resolveHost(String optionName, String host) {
    try {
      return InetAddress.getByName(host);
    } catch (UnknownHostException _) {
      throw new CommandException(
          "%s needs a host name or an address without a port, but '%s' does not resolve",
          optionName, host);
    }
  }
}
