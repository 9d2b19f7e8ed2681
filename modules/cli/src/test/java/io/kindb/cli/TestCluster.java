package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.kindb.bench.BenchCommand;
import io.kindb.cli.client.SqlConnections;
import io.kindb.cli.cluster.LocalCluster;
import io.kindb.cli.cluster.LocalNode;
import io.kindb.runtime.NodeAddress;
import io.kindb.testing.TestPorts;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;

/** A local cluster of real processes, which a test drives through the command line and JDBC. */
final class TestCluster {
  /** The exit status of a command, and what it wrote to both output streams. */
  record Result(int exitStatus, String output) {}

  private final Path directory;
  private final int basePort = TestPorts.findFreePorts();

  TestCluster(Path directory) {
    this.directory = directory;
  }

  static Result runCommand(Object... arguments) {
    var output = new StringWriter();
    var writer = new PrintWriter(output, true);
    int exitStatus =
        Main.createCommandLine(BenchCommand.class)
            .setOut(writer)
            .setErr(writer)
            .execute(Stream.of(arguments).map(String::valueOf).toArray(String[]::new));
    return new Result(exitStatus, output.toString());
  }

  /** Polls {@code condition}. The test's own timeout limits the wait. */
  static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(100);
    }
  }

  void start() {
    start("512M");
  }

  void start(String memory) {
    runClusterCommand(
        "start", "--port", basePort, "--partitions", 16, "--memory", memory, "--loops", 2);
  }

  /** Starts three nodes, followed by {@code count} gateways. */
  void startWithGateways(int count) {
    runClusterCommand(
        "start",
        "--port",
        basePort,
        "--partitions",
        16,
        "--memory",
        "512M",
        "--loops",
        2,
        "--gateways",
        count);
  }

  /** {@code options} name the backup. */
  void restore(int nodeCount, Object... options) {
    runClusterCommand(
        "start",
        Stream.concat(
                Stream.of(
                    "--port", basePort, "--nodes", nodeCount, "--memory", "512M", "--loops", 2),
                Stream.of(options))
            .toArray());
  }

  void stop() {
    runCommand("cluster", "stop", "--dir", directory);
  }

  /** Runs a subcommand of {@code kindb cluster}, which must succeed, and returns its output. */
  String runClusterCommand(String name, Object... options) {
    Result result =
        runCommand(
            Stream.concat(Stream.of("cluster", name, "--dir", directory), Stream.of(options))
                .toArray());
    assertThat(result.exitStatus()).as(result.output()).isZero();
    return result.output();
  }

  /**
   * Runs {@code kindb bench} on the first three nodes. It must pass, and its result is returned.
   */
  JsonNode runBenchmark(String arguments) throws IOException {
    String command =
        "bench %s --json --hosts %s,%s,%s"
            .formatted(arguments, getAddress(0), getAddress(1), getAddress(2));
    Result result = runCommand((Object[]) command.split(" "));
    assertThat(result.exitStatus()).as(result.output()).isZero();
    return new ObjectMapper().readTree(result.output().lines().toList().getLast());
  }

  JsonNode getNodeStatus(int index) throws IOException {
    return new ObjectMapper()
        .readTree(runClusterCommand("status", "--json"))
        .get("nodes")
        .get(index);
  }

  LocalNode getNode(int index) {
    return LocalCluster.open(directory).listProcesses().get(index);
  }

  NodeAddress getAddress(int index) {
    return new NodeAddress("127.0.0.1", basePort + index);
  }

  Connection connect(int index) throws SQLException {
    return SqlConnections.connect(getAddress(index), "");
  }

  void execute(String sql) throws SQLException {
    try (Connection connection = connect(0);
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Returns the first column of a query's result, retrying the query while it is refused. */
  List<Long> queryNumbers(int index, String sql) throws SQLException {
    while (true) {
      try (Connection connection = connect(index);
          Statement statement = connection.createStatement();
          ResultSet rows = statement.executeQuery(sql)) {
        var numbers = new ArrayList<Long>();
        while (rows.next()) {
          numbers.add(rows.getLong(1));
        }
        return numbers;
      } catch (SQLException exception) {
        if (!"40001".equals(exception.getSQLState())) {
          throw exception;
        }
      }
    }
  }

  void assertClean() {
    Result result = runCommand("check", "--host", getAddress(0));
    assertThat(result.exitStatus()).as(result.output()).isZero();
  }
}
