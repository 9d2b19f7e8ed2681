package io.kindb.cli;

import io.kindb.cli.client.AdminClient;
import io.kindb.cli.client.CommandException;
import io.kindb.control.AdminRequest;
import io.kindb.control.AdminResponse;
import io.kindb.control.ClusterSettings;
import io.kindb.control.NodeStatus;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code kindb init}. */
@Command(name = "init", description = "Form a new cluster from started nodes, once.")
final class InitCommand extends HostCommand {
  /** Scripts run this command just after they launch the nodes, which a busy machine delays. */
  private static final Duration START_TIMEOUT = Duration.ofSeconds(45);

  private static final Duration SERVING_TIMEOUT = Duration.ofMinutes(5);
  private static final long POLL_INTERVAL_MILLIS = 200;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description =
          "Partition count, which is fixed for good. Default: "
              + AdminRequest.DEFAULT_PARTITION_COUNT
              + ".")
  @Nullable Integer partitionCount;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "Replicas of each partition. Default: 3, or as in the backup.")
  @Nullable Integer replicaCount;

  @Option(
      names = "--min-nodes",
      paramLabel = "N",
      description = "Wait until this many nodes are found. Default: the replica count.")
  @Nullable Integer minimumNodeCount;

  @ArgGroup(exclusive = false)
  @Nullable RestoreOptions restoreOptions;

  @Override
  protected void execute() throws InterruptedException {
    checkRange("--partitions", partitionCount, 1, AdminRequest.MAX_PARTITION_COUNT);
    checkRange("--replicas", replicaCount, 1, ClusterSettings.MAX_REPLICA_COUNT);
    checkRange("--min-nodes", minimumNodeCount, 1, Short.MAX_VALUE);
    int replicas = Objects.requireNonNullElse(replicaCount, ClusterSettings.DEFAULT.replicaCount());
    var request =
        new AdminRequest.Initialize(
            Objects.requireNonNullElse(partitionCount, AdminRequest.DEFAULT_PARTITION_COUNT),
            replicas,
            Objects.requireNonNullElse(minimumNodeCount, replicas));
    try (AdminClient client = openAdminClient(START_TIMEOUT)) {
      if (restoreOptions != null) {
        restoreCluster(
            client, restoreOptions.selectSource(partitionCount), request.minimumNodeCount());
      } else if (client.send(request) instanceof AdminResponse.Initialized(int nodeCount)) {
        printLine(
            "Initialized a cluster of %d nodes with %d partitions.",
            nodeCount, request.partitionCount());
      } else {
        throw new CommandException("the node at %s already belongs to a cluster", host);
      }
    }
  }

  private void restoreCluster(AdminClient client, RestoreOptions.Source source, int minimumCount)
      throws InterruptedException {
    printProgress("Restoring the state of " + source.time());
    int nodeCount = source.restoreCluster(client, replicaCount, minimumCount);
    long deadlineNanos = System.nanoTime() + SERVING_TIMEOUT.toNanos();
    while (!isServing(client.fetchStatus())) {
      if (System.nanoTime() > deadlineNanos) {
        throw new CommandException(
            "the cluster is restored, but not all of it serves yet; see 'kindb status'");
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
    printLine(
        "Restored a cluster of %d nodes with %d partitions.", nodeCount, source.partitionCount());
  }

  private static boolean isServing(AdminResponse.Status status) {
    return status.nodes().stream().allMatch(node -> node.state().equals("live"))
        && status.nodes().stream().mapToInt(NodeStatus::leaderCount).sum()
            >= status.partitionCount();
  }
}
