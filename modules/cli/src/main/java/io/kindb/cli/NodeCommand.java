package io.kindb.cli;

import io.kindb.cli.importer.ImportService;
import io.kindb.control.ControlOptions;
import io.kindb.runtime.NodeAddress;
import io.kindb.server.process.CpuAffinity;
import io.kindb.server.process.NodeProcess;
import io.kindb.server.process.ResourceBudget;
import io.kindb.server.process.ThreadPlacement;
import io.kindb.server.process.UsageException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code kindb node}. */
@Command(name = "node", description = "Run one node in the foreground.", sortOptions = false)
@SuppressWarnings("NullAway.Init")
final class NodeCommand extends ServerCommand {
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

  @Override
  protected void execute() {
    checkRange("--loops", loopCount, 1, ResourceBudget.MAX_LOOP_COUNT);
    checkRange("--warm-up", warmUpSeconds, 0, MAX_WARM_UP_SECONDS);
    NodeProcess.run(
        createServerOptions(
            dataDirectory,
            advertisedHost,
            new ControlOptions(joinAddresses, zone),
            new ResourceBudget(memoryBytes, loopCount),
            selectThreadPlacement(),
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
}
