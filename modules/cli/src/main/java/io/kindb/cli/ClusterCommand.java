package io.kindb.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.kindb.cli.client.CommandException;
import io.kindb.cli.cluster.ClusterDefinition;
import io.kindb.cli.cluster.LocalCluster;
import io.kindb.cli.cluster.LocalNode;
import io.kindb.control.AdminRequest;
import io.kindb.runtime.NodeAddress;
import io.kindb.server.process.ResourceBudget;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code kindb cluster} and its subcommands. */
@Command(
    name = "cluster",
    description = "Run a cluster on this machine, one process per node.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      ClusterCommand.Start.class,
      ClusterCommand.AddNode.class,
      ClusterCommand.StartNode.class,
      ClusterCommand.Status.class,
      ClusterCommand.Stop.class
    })
final class ClusterCommand {
  @SuppressWarnings("NullAway.Init")
  abstract static class DirectoryCommand extends Subcommand {
    @Option(
        names = "--dir",
        paramLabel = "D",
        required = true,
        description = "Directory for the cluster's data and logs.")
    Path directory;

    final void printStarted(LocalNode node) {
      printLine("Started %s.", node.formatName());
    }
  }

  @Command(
      name = "start",
      description = "Start a new cluster, or restart one with its data.",
      sortOptions = false)
  static final class Start extends DirectoryCommand {
    private static final int DEFAULT_NODE_COUNT = 3;

    @Option(
        names = "--nodes",
        paramLabel = "N",
        description = "Node count. Default: " + DEFAULT_NODE_COUNT + ".")
    @Nullable Integer nodeCount;

    @Option(
        names = "--gateways",
        paramLabel = "N",
        description =
            "Least number of gateways. Their ports follow those of the nodes. Default: 0.")
    int gatewayCount;

    @Option(
        names = "--partitions",
        paramLabel = "N",
        description = "Partition count. Default: " + AdminRequest.DEFAULT_PARTITION_COUNT + ".")
    @Nullable Integer partitionCount;

    @Option(
        names = "--port",
        paramLabel = "P",
        description =
            "SQL port of node 0. The cluster uses ports below P + 3000. Default: "
                + Arguments.DEFAULT_PORT
                + ".")
    @Nullable Integer basePort;

    @Option(
        names = "--memory",
        paramLabel = "SIZE",
        converter = Arguments.MemoryConverter.class,
        description = "Memory of each node. Default: a share of the machine's.")
    @Nullable Long memoryBytes;

    @Option(
        names = "--loops",
        paramLabel = "N",
        description = "Event loops of each node. Default: a share of the processors.")
    @Nullable Integer loopCount;

    @ArgGroup(exclusive = false)
    @Nullable RestoreOptions restoreOptions;

    @Override
    protected void execute() throws InterruptedException {
      checkRange("--nodes", nodeCount, 1, ClusterDefinition.MAX_NODE_COUNT);
      checkRange("--partitions", partitionCount, 1, AdminRequest.MAX_PARTITION_COUNT);
      checkRange("--port", basePort, 1, Arguments.MAX_PORT - ClusterDefinition.MAX_NODE_COUNT);
      checkRange("--loops", loopCount, 1, ResourceBudget.MAX_LOOP_COUNT);
      RestoreOptions.Source source = restoreOptions == null ? null : selectSource(restoreOptions);
      ClusterDefinition base =
          LocalCluster.exists(directory) ? readExistingDefinition() : createDefinition();
      checkRange(
          "--gateways",
          gatewayCount,
          0,
          ClusterDefinition.MAX_NODE_COUNT - base.countStorageNodes());
      ResourceBudget budget =
          new ResourceBudget(
              Objects.requireNonNullElse(memoryBytes, base.budget().memoryBytes()),
              Objects.requireNonNullElse(loopCount, base.budget().loopCount()));
      ClusterDefinition definition = base.withBudget(budget).withGateways(gatewayCount);
      LocalCluster cluster =
          source == null
              ? LocalCluster.start(directory, definition)
              : LocalCluster.start(
                  directory,
                  definition,
                  client ->
                      source.restoreCluster(
                          client, /* replicaCount= */ null, base.countStorageNodes()));
      printLine(
          "A cluster of %d nodes is running. Connect with:",
          cluster.getNodes().stream().filter(LocalNode::isRunning).count());
      NodeAddress address =
          cluster.getNodes().stream()
              .filter(LocalNode::isRunning)
              .findFirst()
              .orElseThrow()
              .getAddress();
      printLine("  psql -h %s -p %d -U kindb kindb", address.host(), address.port());
      cluster
          .getGateways()
          .forEach(
              gateway ->
                  printLine("A gateway serves SQL on port %d.", gateway.getAddress().port()));
    }

    private RestoreOptions.Source selectSource(RestoreOptions options) {
      if (LocalCluster.exists(directory)
          && LocalCluster.open(directory).getDefinition().initialized()) {
        throw new CommandException(
            "%s already has a cluster; restart it without --from, or restore into another directory",
            directory);
      }
      RestoreOptions.Source source = options.selectSource(partitionCount);
      partitionCount = source.partitionCount();
      printProgress("Restoring the state of " + source.time());
      return source;
    }

    private ClusterDefinition createDefinition() {
      return ClusterDefinition.create(
          Objects.requireNonNullElse(nodeCount, DEFAULT_NODE_COUNT),
          Objects.requireNonNullElse(partitionCount, AdminRequest.DEFAULT_PARTITION_COUNT),
          Objects.requireNonNullElse(basePort, Arguments.DEFAULT_PORT));
    }

    /** Repeating the command that created a cluster restarts it, even after it has grown. */
    private ClusterDefinition readExistingDefinition() {
      ClusterDefinition existing = LocalCluster.open(directory).getDefinition();
      checkUnchanged("--partitions", partitionCount, existing.partitionCount());
      checkUnchanged("--port", basePort, existing.basePort());
      if (nodeCount != null && nodeCount > existing.countStorageNodes()) {
        throw new CommandException(
            "the cluster in %s has %d nodes; add more with 'kindb cluster add-node'",
            directory, existing.countStorageNodes());
      }
      return existing;
    }

    private void checkUnchanged(String optionName, @Nullable Integer requested, int existing) {
      if (requested != null && requested != existing) {
        throw new CommandException(
            "the cluster in %s was created with %s %d, which cannot be changed",
            directory, optionName, existing);
      }
    }
  }

  @Command(name = "add-node", description = "Add nodes. Rebalancing follows by itself.")
  static final class AddNode extends DirectoryCommand {
    @Option(
        names = "--count",
        paramLabel = "N",
        description = "Number of nodes to add. Default: ${DEFAULT-VALUE}.")
    int count = 1;

    @Override
    protected void execute() throws InterruptedException {
      LocalCluster cluster = LocalCluster.open(directory);
      checkRange(
          "--count", count, 1, ClusterDefinition.MAX_NODE_COUNT - cluster.listProcesses().size());
      cluster.addNodes(count).forEach(this::printStarted);
    }
  }

  @Command(name = "start-node", description = "Start a stopped or killed node or gateway again.")
  static final class StartNode extends DirectoryCommand {
    @Option(
        names = "--node-id",
        paramLabel = "ID",
        description = "The node, as the status page and all other commands number it.")
    @Nullable Integer nodeId;

    @Option(
        names = "--node",
        paramLabel = "I",
        description = "Instead of its id, the node's index: its port minus the first port.")
    @Nullable Integer index;

    @Override
    protected void execute() throws InterruptedException {
      LocalCluster cluster = LocalCluster.open(directory);
      LocalNode node = selectNode(cluster.listProcesses());
      boolean wasRunning = node.isRunning();
      cluster.startNode(node.getIndex());
      if (wasRunning) {
        printLine("Nothing to start: %s is already running.", node.formatName());
      } else {
        printStarted(node);
      }
    }

    private LocalNode selectNode(List<LocalNode> nodes) {
      if ((nodeId == null) == (index == null)) {
        throw new CommandLine.ParameterException(
            getCommandLine(), "give either --node-id or --node");
      }
      checkRange("--node", index, 0, nodes.size() - 1);
      return index != null
          ? nodes.get(index)
          : nodes.stream()
              .filter(node -> node.findNodeId().equals(Optional.ofNullable(nodeId)))
              .findAny()
              .orElseThrow(
                  () -> new CommandException("no node in %s has id %d", directory, nodeId));
    }
  }

  @Command(name = "status", description = "List the node processes.")
  static final class Status extends DirectoryCommand {
    private static final String ROW_FORMAT = "%-8s %-6s %-8s %-9s %-8s %s";

    @Option(names = "--json", description = "Print one JSON object.")
    boolean json;

    @Override
    protected void execute() {
      List<LocalNode> nodes = LocalCluster.open(directory).listProcesses();
      if (json) {
        printLine("%s", formatJson(nodes));
        return;
      }
      printLine(ROW_FORMAT, "NODE ID", "INDEX", "PID", "SQL PORT", "STATE", "DATA DIRECTORY");
      for (LocalNode node : nodes) {
        Optional<String> pid = node.findProcess().map(process -> Long.toString(process.pid()));
        printLine(
            ROW_FORMAT,
            node.findNodeId().map(String::valueOf).orElse(node.isGateway() ? "gateway" : "-"),
            node.getIndex(),
            pid.orElse("-"),
            node.getAddress().port(),
            pid.isPresent() ? "running" : "stopped",
            node.isGateway() ? "-" : node.getDataDirectory());
      }
    }

    private static ObjectNode formatJson(List<LocalNode> nodes) {
      ObjectNode status = JsonNodeFactory.instance.objectNode();
      ArrayNode nodeEntries = status.putArray("nodes");
      ArrayNode gatewayEntries = status.putArray("gateways");
      for (LocalNode node : nodes) {
        Optional<Long> pid = node.findProcess().map(ProcessHandle::pid);
        (node.isGateway() ? gatewayEntries : nodeEntries)
            .addObject()
            .put("index", node.getIndex())
            .put("node_id", node.findNodeId().orElse(null))
            .put("pid", pid.orElse(null))
            .put("sql_port", node.getAddress().port())
            .put("data_directory", node.isGateway() ? null : node.getDataDirectory().toString())
            .put("running", pid.isPresent());
      }
      return status;
    }
  }

  @Command(name = "stop", description = "Stop all nodes. Their data stays.")
  static final class Stop extends DirectoryCommand {
    @Override
    protected void execute() throws InterruptedException {
      LocalCluster.open(directory).stop();
      printLine("Stopped the cluster.");
    }
  }
}
