package io.kindb.cli;

import io.kindb.cli.client.CommandException;
import io.kindb.control.ControlOptions;
import io.kindb.runtime.NodeAddress;
import io.kindb.server.process.GatewayProcess;
import io.kindb.server.process.ResourceBudget;
import io.kindb.server.process.ThreadPlacement;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code kindb gateway}. */
@Command(
    name = "gateway",
    description = "Run a SQL node without data in the foreground, beside an application.",
    sortOptions = false)
@SuppressWarnings("NullAway.Init")
final class GatewayCommand extends ServerCommand {
  /** The application needs most of the machine. */
  private static final int PROCESSORS_PER_DEFAULT_LOOP = 2;

  private static final int MAX_DEFAULT_LOOP_COUNT = 4;

  @Option(
      names = "--join",
      paramLabel = "HOST:PORT",
      split = ",",
      required = true,
      converter = Arguments.AddressConverter.class,
      description = "SQL addresses of some storage nodes.")
  List<NodeAddress> joinAddresses;

  @Option(
      names = "--advertise",
      paramLabel = "HOST",
      description =
          "Name or address at which the nodes reach this gateway. Default: the address from which it reaches them.")
  @Nullable String advertisedHost;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = Arguments.MemoryConverter.class,
      description = "Memory of the whole process. Default: 512M.")
  long memoryBytes = ResourceBudget.MIN_MEMORY_BYTES;

  @Option(
      names = "--loops",
      paramLabel = "N",
      description = "Event loops. Default on this machine: ${DEFAULT-VALUE}.")
  int loopCount =
      Math.clamp(
          Runtime.getRuntime().availableProcessors() / PROCESSORS_PER_DEFAULT_LOOP,
          1,
          MAX_DEFAULT_LOOP_COUNT);

  @Option(
      names = "--temp-dir",
      paramLabel = "D",
      description =
          "Directory for the temporary files of large sorts and streams. Default: ${DEFAULT-VALUE}.")
  Path temporaryDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Override
  protected void execute() {
    checkRange("--loops", loopCount, 1, ResourceBudget.MAX_LOOP_COUNT);
    GatewayProcess.run(
        createServerOptions(
            temporaryDirectory,
            advertisedHost == null ? findSourceAddress() : advertisedHost,
            new ControlOptions(joinAddresses, /* zone= */ "", /* isGateway= */ true),
            new ResourceBudget(memoryBytes, loopCount),
            ThreadPlacement.NONE,
            /* warmUpTimeout= */ Duration.ZERO));
  }

  /** Connecting a datagram socket selects its route, and sends nothing. */
  private String findSourceAddress() {
    for (NodeAddress address : joinAddresses) {
      try (var socket = new DatagramSocket()) {
        socket.connect(new InetSocketAddress(address.host(), address.getPeerPort()));
        return NetUtil.toAddressString(socket.getLocalAddress());
      } catch (IOException _) {
        // Another address may resolve and have a route.
      }
    }
    throw new CommandException(
        "no address of --join resolves and has a route; correct them, or give --advertise");
  }
}
