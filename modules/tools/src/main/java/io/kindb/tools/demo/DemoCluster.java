package io.kindb.tools.demo;

import io.kindb.cli.cluster.ClusterDefinition;
import io.kindb.cli.cluster.LocalCluster;
import io.kindb.server.process.ResourceBudget;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * A local cluster in a temporary directory. Closing it, or the end of this JVM, kills its nodes and
 * deletes the directory.
 */
final class DemoCluster implements AutoCloseable {
  private static final long MAX_NODE_MEMORY_BYTES = 2L << 30;

  private final Path directory;
  private final Thread shutdownHook = new Thread(() -> removeCluster(false), "demo-cleanup");
  private boolean logsRequested;

  DemoCluster() throws IOException {
    directory = Files.createTempDirectory("kindb-demo").toRealPath();
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  LocalCluster startNodes(int nodeCount, int gatewayCount, int partitionCount, int basePort)
      throws InterruptedException {
    ClusterDefinition definition = ClusterDefinition.create(nodeCount, partitionCount, basePort);
    ResourceBudget budget = definition.budget();
    long memoryBytes = Math.min(budget.memoryBytes(), MAX_NODE_MEMORY_BYTES);
    return LocalCluster.start(
        directory,
        definition
            .withBudget(new ResourceBudget(memoryBytes, budget.loopCount()))
            .withGateways(gatewayCount));
  }

  /** Excludes the nodes' logs from the cleanup, and returns their directory. */
  Path keepLogs() {
    logsRequested = true;
    return directory;
  }

  @Override
  public void close() {
    removeCluster(logsRequested);
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException _) {
      // The JVM is about to halt. Returning would report the nodes that the hook killed as a
      // failure.
      while (true) {
        LockSupport.park();
      }
    }
  }

  private synchronized void removeCluster(boolean keepsLogs) {
    if (!Files.exists(directory)) {
      return;
    }
    // A node that was launched a moment ago has no pid file yet, but it is a child of this JVM.
    List<ProcessHandle> nodes =
        ProcessHandle.current().children().filter(this::isNodeProcess).toList();
    nodes.forEach(ProcessHandle::destroyForcibly);
    nodes.forEach(node -> node.onExit().join());
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path :
          paths
              .sorted(Comparator.reverseOrder())
              .filter(path -> !(keepsLogs && isLogPath(path)))
              .toList()) {
        Files.deleteIfExists(path);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot delete " + directory, exception);
    }
  }

  private boolean isNodeProcess(ProcessHandle process) {
    return process.info().commandLine().orElse("").contains(directory.toString());
  }

  private boolean isLogPath(Path path) {
    boolean isNodeLog = directory.equals(path.getParent()) && path.toString().endsWith(".log");
    return isNodeLog || path.equals(directory);
  }
}
