package io.kindb.cli.cluster;

import io.kindb.cli.client.CommandException;
import io.kindb.cli.client.SqlConnections;
import io.kindb.runtime.NodeAddress;
import io.kindb.server.process.CpuAffinity;
import io.kindb.server.process.NodeProcess;
import io.kindb.server.process.ResourceBudget;
import io.kindb.server.process.ThreadPlacement;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One node of a {@link LocalCluster}, which is found again through its pid file. */
public final class LocalNode {
  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
  private static final long POLL_INTERVAL_MILLIS = 50;
  private static final int REPORTED_LOG_LINE_COUNT = 10;

  private final int index;
  private final boolean isGateway;
  private final NodeAddress address;
  private final Path dataDirectory;
  private final Path logFile;
  private final Path pidFile;
  private @Nullable Process launchedProcess;

  LocalNode(Path clusterDirectory, int index, int port, boolean isGateway) {
    this.isGateway = isGateway;
    String name = (isGateway ? "gateway" : "node") + index;
    this.index = index;
    this.address = new NodeAddress(LOOPBACK.getHostAddress(), port);
    this.dataDirectory = clusterDirectory.resolve(name);
    this.logFile = clusterDirectory.resolve(name + ".log");
    this.pidFile = clusterDirectory.resolve(name + ".pid");
  }

  public int getIndex() {
    return index;
  }

  public boolean isGateway() {
    return isGateway;
  }

  /** Returns the id by which the cluster knows a storage node, if it has joined. */
  public Optional<Integer> findNodeId() {
    return NodeProcess.findNodeId(dataDirectory);
  }

  /** Names the node in a message. A bare number always means the node id. */
  public String formatName() {
    return findNodeId().map(id -> "node " + id).orElse(isGateway ? "the gateway" : "the node")
        + " on "
        + address;
  }

  public NodeAddress getAddress() {
    return address;
  }

  /** That of a gateway has only nameless temporary files. */
  public Path getDataDirectory() {
    return dataDirectory;
  }

  /** Returns the node's process. A process that has merely reused its pid does not count. */
  public Optional<ProcessHandle> findProcess() {
    if (launchedProcess != null) {
      return Optional.of(launchedProcess.toHandle()).filter(ProcessHandle::isAlive);
    }
    try {
      return ProcessHandle.of(Long.parseLong(Files.readString(pidFile).strip()))
          .filter(
              process ->
                  process
                      .info()
                      .arguments()
                      .map(List::of)
                      .orElse(List.of())
                      .contains(dataDirectory.toString()));
    } catch (IOException | NumberFormatException _) {
      return Optional.empty();
    }
  }

  public boolean isRunning() {
    return findProcess().isPresent();
  }

  /** Sends SIGKILL, and waits until the process has ended. */
  public void kill() throws InterruptedException {
    findProcess().ifPresent(ProcessHandle::destroyForcibly);
    waitUntil(() -> !isRunning() && isPortFree(address.getPeerPort()), STOP_TIMEOUT);
  }

  boolean isRemoved() {
    return NodeProcess.isRemoved(dataDirectory);
  }

  /** Otherwise another program's answers could be taken for this node's. */
  void checkPortsAreFree() {
    for (int port : List.of(address.port(), address.getPeerPort(), address.getAdminPort())) {
      if (!isPortFree(port)) {
        throw new CommandException(
            "port %d, which %s needs, is in use; choose other ports with --port",
            port, formatName());
      }
    }
  }

  void launch(ResourceBudget budget, int nodeCount, List<NodeAddress> joinAddresses) {
    var arguments =
        new ArrayList<>(
            isGateway
                ? List.of("gateway", "--temp-dir", dataDirectory.toString())
                : listStorageArguments(budget, nodeCount));
    arguments.addAll(
        List.of(
            "--port",
            Integer.toString(address.port()),
            "--memory",
            (budget.memoryBytes() >> 20) + "M",
            "--loops",
            Integer.toString(budget.loopCount()),
            "--join",
            joinAddresses.stream().map(NodeAddress::toString).collect(Collectors.joining(","))));
    try {
      if (isGateway) {
        Files.createDirectories(dataDirectory);
      }
      launchedProcess = NodeLauncher.launch(budget, arguments, logFile);
      Files.writeString(pidFile, launchedProcess.pid() + "\n");
    } catch (IOException exception) {
      throw new CommandException("cannot start %s: %s", formatName(), exception);
    }
  }

  private List<String> listStorageArguments(ResourceBudget budget, int nodeCount) {
    List<Integer> cpus =
        ThreadPlacement.selectDefault(
                CpuAffinity.listAvailableCpus(), budget.loopCount(), index, nodeCount)
            .listCpus();
    // A warm-up would take the processors of the other nodes, and ports outside their range.
    return List.of(
        "node",
        "--data-dir",
        dataDirectory.toString(),
        "--warm-up",
        "0",
        "--cpus",
        cpus.isEmpty()
            ? "none"
            : cpus.stream().map(String::valueOf).collect(Collectors.joining(",")));
  }

  void waitUntilListening() throws InterruptedException {
    waitWhileRunning(this::isListening, "listen for peers");
  }

  void waitUntilServing() throws InterruptedException {
    waitWhileRunning(this::isServing, "accept SQL");
  }

  /** Waits for a shutdown in progress, and kills the node if that takes too long. */
  void waitUntilStopped() throws InterruptedException {
    if (!waitUntil(() -> !isRunning(), STOP_TIMEOUT)) {
      kill();
    }
  }

  private void waitWhileRunning(BooleanSupplier condition, String description)
      throws InterruptedException {
    if (!waitUntil(() -> !isRunning() || condition.getAsBoolean(), START_TIMEOUT)) {
      throw new CommandException(
          "%s did not %s within %d s. %s",
          formatName(), description, START_TIMEOUT.toSeconds(), formatLogTail());
    }
    checkRunning();
  }

  void checkRunning() {
    if (!isRunning() && !isRemoved()) {
      throw new CommandException("%s stopped while starting. %s", formatName(), formatLogTail());
    }
  }

  private boolean isListening() {
    try (var _ = new Socket(LOOPBACK, address.getPeerPort())) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private boolean isServing() {
    try (var _ = SqlConnections.connect(address, "")) {
      return true;
    } catch (SQLException _) {
      return false;
    }
  }

  private String formatLogTail() {
    try {
      List<String> lines = Files.readAllLines(logFile);
      return logFile
          + " ends with:\n"
          + String.join(
              "\n",
              lines.subList(Math.max(0, lines.size() - REPORTED_LOG_LINE_COUNT), lines.size()));
    } catch (IOException exception) {
      return "Its log cannot be read: " + exception;
    }
  }

  private static boolean isPortFree(int port) {
    try (var _ = new ServerSocket(port, 1, LOOPBACK)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns false on a timeout. */
  private static boolean waitUntil(BooleanSupplier condition, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL_MILLIS);
    }
    return true;
  }
}
