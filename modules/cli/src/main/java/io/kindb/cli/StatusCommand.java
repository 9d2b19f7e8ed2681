package io.kindb.cli;

import io.kindb.backup.protocol.BackupRequest;
import io.kindb.backup.protocol.BackupResponse;
import io.kindb.cli.client.AdminClient;
import io.kindb.cli.client.CommandException;
import io.kindb.control.AdminRequest;
import io.kindb.control.AdminResponse;
import io.kindb.control.ClusterSettings;
import io.kindb.control.NodeStatus;
import io.kindb.runtime.ClusterFeature;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

/** {@code kindb status}. */
@Command(name = "status", description = "Show a cluster's settings, nodes and pending moves.")
final class StatusCommand extends HostCommand {
  private static final String ROW_FORMAT = "%-7s %-24s %-10s %-16s %8s %8s %8s %12s";

  @Override
  protected void execute() throws InterruptedException {
    try (AdminClient client = openAdminClient()) {
      var status = client.fetchStatus();
      ClusterSettings settings = status.settings();
      printLine(
          "%d partitions, %d replicas each, %s pending moves",
          status.partitionCount(),
          settings.replicaCount(),
          status.hasMetadataLeader() ? String.valueOf(status.pendingMoveCount()) : "unknown");
      printLine(
          "At most %d moves a minute; a node is replaced after %d s of silence",
          settings.movesPerMinute(), settings.deadNodeTimeoutSeconds());
      if (settings.getCascadeWaitMillis() == ClusterSettings.UNLIMITED_CASCADE_WAIT) {
        printLine("A DELETE waits until its cascade is complete");
      } else {
        printLine("A DELETE waits up to %d ms for its cascade", settings.getCascadeWaitMillis());
      }
      if (settings.hasReadLeases()) {
        printLine("Read leases are on: queries depend on the rates of clocks");
      }
      printLine("Cluster version %d", status.clusterVersion());
      printLine(
          ROW_FORMAT,
          "NODE",
          "ADDRESS",
          "ZONE",
          "STATE",
          "CATALOG",
          "REPLICAS",
          "LEADERS",
          "MAX VERSION");
      List<NodeStatus> nodes =
          Stream.concat(status.nodes().stream(), status.gateways().stream()).toList();
      for (NodeStatus node : nodes) {
        printLine(
            ROW_FORMAT,
            node.nodeId(),
            node.address(),
            node.zone(),
            node.state(),
            node.catalogVersion(),
            node.isGateway() ? "gateway" : node.replicaCount(),
            node.isGateway() ? "-" : node.leaderCount(),
            node.maxClusterVersion());
      }
      for (NodeStatus node : nodes) {
        node.problems()
            .forEach(problem -> printLine("Node %d is degraded: %s", node.nodeId(), problem));
      }
      status.placementWarnings().forEach(warning -> printLine("Warning: %s", warning));
      for (int nodeId : status.listAwaitedNodeIds()) {
        printLine(
            "A recovery waits for node %1$d. Start it on its current data directory. If that is lost, run: kindb recover --host %2$s --lost-node %1$d",
            nodeId, host);
      }
      if (!status.hasMetadataLeader()) {
        throw new CommandException(
            "the node at %s reaches no metadata leader, so its settings and node list may be stale",
            host);
      }
      if (ClusterFeature.RELATION_EXCESSES.isActiveIn(status.clusterVersion())) {
        var excesses = (AdminResponse.Excesses) client.send(new AdminRequest.ListExcesses());
        excesses.descriptions().forEach(description -> printLine("%s", description));
      }
      BackupResponse.Status backup =
          BackupCommand.sendCommand(client, new BackupRequest.GetStatus());
      if (backup.url() != null) {
        BackupCommand.printStatus(this, backup);
      }
    }
  }
}
