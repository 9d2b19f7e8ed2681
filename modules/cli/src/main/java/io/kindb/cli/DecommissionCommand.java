package io.kindb.cli;

import io.kindb.cli.client.AdminClient;
import io.kindb.control.AdminRequest;
import io.kindb.control.AdminResponse;
import io.kindb.control.NodeStatus;
import io.kindb.runtime.NodeAddress;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code kindb decommission}. The cluster continues the work if the command is interrupted. */
@Command(name = "decommission", description = "Move all replicas off some nodes, then remove them.")
final class DecommissionCommand extends HostCommand {
  private static final long POLL_INTERVAL_MILLIS = 500;

  @Option(
      names = "--node",
      paramLabel = "ID",
      required = true,
      split = ",",
      description =
          "The node_id from kindb.nodes. Nodes that leave together pass no replica to each other.")
  List<Integer> nodeIds = List.of();

  @Override
  protected void execute() throws InterruptedException {
    nodeIds.forEach(nodeId -> checkRange("--node", nodeId, 1, Integer.MAX_VALUE));
    AdminResponse.Status status;
    try (AdminClient client = openAdminClient()) {
      status = client.fetchStatus();
      client.send(new AdminRequest.StartDecommission(nodeIds));
    }
    try (var client =
        new AdminClient(
            findRemainingNode(status),
            credentialOptions.readCredentials().clusterSecret().getValue())) {
      var replicaCountsByNodeId = new TreeMap<Integer, Integer>();
      nodeIds.forEach(nodeId -> replicaCountsByNodeId.put(nodeId, -1));
      while (!replicaCountsByNodeId.isEmpty()) {
        for (int nodeId : List.copyOf(replicaCountsByNodeId.keySet())) {
          pollNode(client, nodeId, replicaCountsByNodeId);
        }
        Thread.sleep(replicaCountsByNodeId.isEmpty() ? 0 : POLL_INTERVAL_MILLIS);
      }
    }
  }

  /** Reports what has changed, and drops the node from the map once it has been removed. */
  private void pollNode(AdminClient client, int nodeId, Map<Integer, Integer> replicaCountsByNodeId)
      throws InterruptedException {
    if (client.send(new AdminRequest.Decommission(nodeId))
        instanceof AdminResponse.Decommissioning(int remainingCount)) {
      if (!Objects.equals(replicaCountsByNodeId.put(nodeId, remainingCount), remainingCount)) {
        printLine("Node %d has %d replicas left.", nodeId, remainingCount);
        if (remainingCount == 0) {
          printLine(
              "Waiting for any dumps and transactions that read snapshots on node %d.", nodeId);
        }
      }
    } else {
      replicaCountsByNodeId.remove(nodeId);
      printLine("Removed node %d.", nodeId);
    }
  }

  /** A removed node stops, so it cannot be the one that reports the end. */
  private NodeAddress findRemainingNode(AdminResponse.Status status) {
    return status.nodes().stream()
        .filter(node -> !nodeIds.contains(node.nodeId()) && node.state().equals("live"))
        .map(NodeStatus::address)
        .min(Comparator.comparing(address -> !address.equals(host)))
        .orElse(host);
  }
}
