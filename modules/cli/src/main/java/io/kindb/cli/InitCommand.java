package io.kindb.cli;

import io.kindb.cli.client.AdminClient;
import io.kindb.cli.client.CommandException;
import io.kindb.control.AdminRequest;
import io.kindb.control.AdminResponse;
import io.kindb.control.ClusterSettings;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code kindb init}. */
@Command(name = "init", description = "Form a new cluster from started nodes, once.")
final class InitCommand extends HostCommand {
  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "Partition count, which is fixed for good. Default: ${DEFAULT-VALUE}.")
  int partitionCount = AdminRequest.DEFAULT_PARTITION_COUNT;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "Replicas of each partition. Default: ${DEFAULT-VALUE}.")
  int replicaCount = ClusterSettings.DEFAULT.replicaCount();

  @Option(
      names = "--min-nodes",
      paramLabel = "N",
      description = "Wait until this many nodes are found. Default: the replica count.")
  @Nullable Integer minimumNodeCount;

  @Override
  protected void execute() throws InterruptedException {
    checkRange("--partitions", partitionCount, 1, AdminRequest.MAX_PARTITION_COUNT);
    checkRange("--replicas", replicaCount, 1, ClusterSettings.MAX_REPLICA_COUNT);
    checkRange("--min-nodes", minimumNodeCount, 1, Short.MAX_VALUE);
    var request =
        new AdminRequest.Initialize(
            partitionCount,
            replicaCount,
            Objects.requireNonNullElse(minimumNodeCount, replicaCount));
    try (AdminClient client = openAdminClient()) {
      if (!(client.send(request) instanceof AdminResponse.Initialized(int nodeCount))) {
        throw new CommandException("the node at %s already belongs to a cluster", host);
      }
      printLine("Initialized a cluster of %d nodes with %d partitions.", nodeCount, partitionCount);
    }
  }
}
