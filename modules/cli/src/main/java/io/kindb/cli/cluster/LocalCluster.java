package io.kindb.cli.cluster;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.kindb.cli.client.AdminClient;
import io.kindb.cli.client.CommandException;
import io.kindb.control.AdminRequest;
import io.kindb.control.ClusterSettings;
import io.kindb.runtime.NodeAddress;
import io.kindb.server.process.ResourceBudget;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes under one directory. Node {@code i} has the data directory {@code node<i>} and the log
 * {@code node<i>.log}. The nodes outlive the process that starts them. They listen on loopback
 * only, and have no password. A gateway has an index among them, and the log {@code
 * gateway<i>.log}.
 */
public final class LocalCluster {
  /** Makes a cluster of nodes that have just started for the first time. */
  public interface Initializer {
    void formCluster(AdminClient client) throws InterruptedException;
  }

  private static final String DEFINITION_FILE_NAME = "cluster.json";
  private static final int MAX_JOIN_ADDRESS_COUNT = 8;
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .addMixIn(ResourceBudget.class, StoredBudget.class);

  /** Release 0.1.0 stored a setting that no longer exists. */
  @JsonIgnoreProperties("max_packet_rate")
  private interface StoredBudget {}

  private final Path directory;
  private ClusterDefinition definition;
  private Initializer initializer = this::formEmptyCluster;

  private LocalCluster(Path directory, ClusterDefinition definition) {
    this.directory = directory;
    this.definition = definition;
  }

  public static boolean exists(Path directory) {
    return Files.exists(directory.resolve(DEFINITION_FILE_NAME));
  }

  public static LocalCluster open(Path directory) {
    if (!exists(directory)) {
      throw new CommandException(
          "there is no cluster in %s; create one with 'kindb cluster start'", directory);
    }
    Path file = directory.resolve(DEFINITION_FILE_NAME);
    try {
      ClusterDefinition definition = MAPPER.readValue(file.toFile(), ClusterDefinition.class);
      if (definition.formatVersion() != ClusterDefinition.FORMAT_VERSION) {
        throw new CommandException(
            "%s has the unknown format_version %d", file, definition.formatVersion());
      }
      return new LocalCluster(directory.toRealPath(), definition);
    } catch (IOException exception) {
      throw new CommandException("cannot read %s: %s", file, exception.getMessage());
    }
  }

  /** Starts every node that is not running, and returns when all accept SQL. */
  public static LocalCluster start(Path directory, ClusterDefinition definition)
      throws InterruptedException {
    return start(directory, definition, null);
  }

  /** As above. A new cluster is empty unless {@code initializer} forms it. */
  public static LocalCluster start(
      Path directory, ClusterDefinition definition, @Nullable Initializer initializer)
      throws InterruptedException {
    LocalCluster cluster;
    try {
      cluster = new LocalCluster(Files.createDirectories(directory).toRealPath(), definition);
    } catch (IOException exception) {
      throw new CommandException("cannot create the directory %s: %s", directory, exception);
    }

    cluster.initializer = Objects.requireNonNullElse(initializer, cluster.initializer);
    cluster.startNodes(cluster.listProcesses().stream().filter(node -> !node.isRemoved()).toList());
    return cluster;
  }

  public ClusterDefinition getDefinition() {
    return definition;
  }

  /** Returns the storage nodes. */
  public List<LocalNode> getNodes() {
    return listProcesses().stream().filter(node -> !node.isGateway()).toList();
  }

  public List<LocalNode> getGateways() {
    return listProcesses().stream().filter(LocalNode::isGateway).toList();
  }

  /** Returns the storage nodes and the gateways, by index. */
  public List<LocalNode> listProcesses() {
    return IntStream.range(0, definition.nodeCount())
        .mapToObj(
            index ->
                new LocalNode(
                    directory,
                    index,
                    definition.basePort() + index,
                    definition.gatewayIndexes().contains(index)))
        .toList();
  }

  /** Returns the new nodes, once they accept SQL. */
  public List<LocalNode> addNodes(int count) throws InterruptedException {
    if (getNodes().stream().noneMatch(LocalNode::isRunning)) {
      throw new CommandException(
          "the cluster in %s is not running; start it with 'kindb cluster start'", directory);
    }
    int firstIndex = definition.nodeCount();
    definition = definition.withNodeCount(firstIndex + count);
    List<LocalNode> addedNodes = listProcesses().subList(firstIndex, firstIndex + count);
    startNodes(addedNodes);
    return addedNodes;
  }

  /** Starts a node unless it is running, and returns when it accepts SQL. */
  public void startNode(int index) throws InterruptedException {
    LocalNode node = listProcesses().get(index);
    startNodes(List.of(node));
    if (node.isRemoved()) {
      throw new CommandException(
          "%s was removed from the cluster; use 'kindb cluster add-node'", node.formatName());
    }
  }

  public void stop() throws InterruptedException {
    // A gateway needs the nodes to finish its transactions and to leave.
    stopNodes(getGateways());
    stopNodes(getNodes());
  }

  /** On a failure, stops the nodes that this call has launched. */
  private void startNodes(List<LocalNode> nodes) throws InterruptedException {
    List<LocalNode> stoppedNodes = nodes.stream().filter(node -> !node.isRunning()).toList();
    stoppedNodes.forEach(LocalNode::checkPortsAreFree);
    saveDefinition();
    List<NodeAddress> joinAddresses = selectJoinAddresses();
    try {
      stoppedNodes.forEach(
          node -> node.launch(definition.budget(), definition.countStorageNodes(), joinAddresses));
      if (!definition.initialized()) {
        initialize(stoppedNodes);
      }
      for (LocalNode node : nodes) {
        node.waitUntilServing();
      }
    } catch (CommandException exception) {
      stopNodes(stoppedNodes);
      throw exception;
    }
  }

  private void initialize(List<LocalNode> launchedNodes) throws InterruptedException {
    var nodes = new ArrayList<>(listProcesses());
    // During its exec, a process has no arguments, so only its launcher can identify it.
    launchedNodes.forEach(node -> nodes.set(node.getIndex(), node));
    for (LocalNode node : nodes) {
      node.waitUntilListening();
    }
    try (var client = new AdminClient(getNodes().getFirst().getAddress(), "")) {
      initializer.formCluster(client);
    } catch (CommandException exception) {
      nodes.forEach(LocalNode::checkRunning);
      throw exception;
    }
    definition = definition.markInitialized();
    saveDefinition();
  }

  private void formEmptyCluster(AdminClient client) throws InterruptedException {
    client.send(
        new AdminRequest.Initialize(
            definition.partitionCount(),
            ClusterSettings.DEFAULT.replicaCount(),
            definition.countStorageNodes()));
  }

  private List<NodeAddress> selectJoinAddresses() {
    return getNodes().stream()
        .filter(node -> !node.isRemoved())
        .sorted(Comparator.comparing(node -> !node.isRunning()))
        .limit(MAX_JOIN_ADDRESS_COUNT)
        .map(LocalNode::getAddress)
        .toList();
  }

  private static void stopNodes(List<LocalNode> nodes) throws InterruptedException {
    nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroy));
    for (LocalNode node : nodes) {
      node.waitUntilStopped();
    }
  }

  private void saveDefinition() {
    Path temporary = directory.resolve(DEFINITION_FILE_NAME + ".tmp");
    try {
      MAPPER.writerWithDefaultPrettyPrinter().writeValue(temporary.toFile(), definition);
      Files.move(
          temporary, directory.resolve(DEFINITION_FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException exception) {
      throw new CommandException("cannot write %s: %s", temporary, exception);
    }
  }
}
