package io.kindb.cli.demo;

import io.kindb.cli.cluster.ClusterDefinition;
import io.kindb.cli.cluster.LocalCluster;
import io.kindb.server.process.ResourceBudget;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * A local cluster in a temporary directory. Closing it, or the end of this JVM, kills its nodes and
 * deletes the directory.
 */
final class DemoCluster implements AutoCloseable {
  private static final long MAX_NODE_MEMORY_BYTES = 2L << 30;

  private final Path directory;
  private final Thread shutdownHook = new Thread(this::removeCluster, "demo-cleanup");
  private volatile boolean keepsLogs;

  DemoCluster() throws IOException {
    directory = Files.createTempDirectory("kindb-demo").toRealPath();
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  LocalCluster startNodes(int nodeCount, int partitionCount, int basePort)
      throws InterruptedException {
    ClusterDefinition definition = ClusterDefinition.create(nodeCount, partitionCount, basePort);
    ResourceBudget budget = definition.budget();
    long memoryBytes = Math.min(budget.memoryBytes(), MAX_NODE_MEMORY_BYTES);
    return LocalCluster.start(
        directory, definition.withBudget(new ResourceBudget(memoryBytes, budget.loopCount())));
  }

  /** Excludes the nodes' logs from the cleanup, and returns their directory. */
  Path keepLogs() {
    keepsLogs = true;
    return directory;
  }

  @Override
  public void close() {
    removeCluster();
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException _) {
      // The JVM is shutting down, and the hook finds nothing left to remove.
    }
  }

  private synchronized void removeCluster() {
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
          paths.sorted(Comparator.reverseOrder()).filter(path -> !isKept(path)).toList()) {
        Files.deleteIfExists(path);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot delete " + directory, exception);
    }
  }

  private boolean isNodeProcess(ProcessHandle process) {
    return process.info().commandLine().orElse("").contains(directory.toString());
  }

  private boolean isKept(Path path) {
    boolean isNodeLog = directory.equals(path.getParent()) && path.toString().endsWith(".log");
    return keepsLogs && (isNodeLog || path.equals(directory));
  }
}
