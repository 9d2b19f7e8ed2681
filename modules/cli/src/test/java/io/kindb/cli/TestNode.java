package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A process of {@code kindb node}, for options that a local cluster does not pass. */
record TestNode(Process process, NodeAddress address, Path logFile) implements AutoCloseable {
  static TestNode start(
      Path directory, int port, Map<String, String> environment, List<String> options)
      throws IOException {
    var command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                Main.class.getName(),
                "node",
                "--data-dir=" + directory.resolve("node" + port),
                "--port=" + port,
                "--memory=512M",
                "--loops=2"));
    command.addAll(options);
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().putAll(environment);
    Path logFile = directory.resolve("node" + port + ".log");
    return new TestNode(
        builder.redirectOutput(logFile.toFile()).start(),
        new NodeAddress("127.0.0.1", port),
        logFile);
  }

  void waitForLog(String text) throws Exception {
    TestCluster.waitUntil(() -> Files.readString(logFile).contains(text) || !process.isAlive());
    assertThat(logFile).content().contains(text);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
