package io.kindb.cli;

import io.kindb.control.AdminRequest;
import io.kindb.control.AdminResponse;
import io.kindb.control.NodeStatus;
import io.kindb.runtime.NodeAddress;
import java.util.Comparator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code kindb decommission}. The cluster continues the work if the command is interrupted. */
@Command(name = "decommission", description = "Move all replicas off a node, then remove it.")
final class DecommissionCommand extends HostCommand {
  private static final long POLL_INTERVAL_MILLIS = 500;

  @Option(
      names = "--node",
      paramLabel = "ID",
      required = true,
      description = "The node_id from kindb.nodes.")
  int nodeId;

  @Override
  void execute() throws InterruptedException {
    checkRange("--node", nodeId, 1, Integer.MAX_VALUE);
    try (var client =
        new AdminClient(
            findRemainingNode(), credentialOptions.readCredentials().clusterSecret().getValue())) {
      int reportedCount = -1;
      while (client.send(new AdminRequest.Decommission(nodeId))
          instanceof AdminResponse.Decommissioning(int remainingCount)) {
        if (remainingCount != reportedCount) {
          printLine("Node %d has %d replicas left.", nodeId, remainingCount);
          reportedCount = remainingCount;
        }
        Thread.sleep(POLL_INTERVAL_MILLIS);
      }
    }
    printLine("Removed node %d.", nodeId);
  }

  /** The removed node stops, so it cannot be the one that reports the end. */
  private NodeAddress findRemainingNode() throws InterruptedException {
    try (AdminClient client = openAdminClient()) {
      var status = (AdminResponse.Status) client.send(new AdminRequest.GetStatus());
      return status.nodes().stream()
          .filter(node -> node.nodeId() != nodeId && node.state().equals("live"))
          .map(NodeStatus::address)
          .min(Comparator.comparing(address -> !address.equals(host)))
          .orElse(host);
    }
  }
}
