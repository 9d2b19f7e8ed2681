package io.kindb.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.bench.jdbc.Database;
import io.kindb.bench.jdbc.SessionPool;
import io.kindb.bench.load.Loader;
import io.kindb.bench.schema.Dataset;
import io.kindb.bench.schema.Layout;
import io.kindb.bench.schema.Share;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** A single PostgreSQL server that lives as long as a test class. */
public final class PostgresServer implements BeforeAllCallback, AfterAllCallback {
  private Path directory;
  private int port;

  @Override
  public void beforeAll(ExtensionContext context) throws Exception {
    directory = Files.createTempDirectory("kindb-postgres");
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    runCommand(
        "../../scripts/postgres-peer",
        "start",
        "--dir",
        directory.toString(),
        "--port",
        Integer.toString(port),
        "--standbys",
        "0",
        "--shared-buffers",
        "64MB",
        "--set",
        "fsync=off");
  }

  @Override
  public void afterAll(ExtensionContext context) throws Exception {
    runCommand("../../scripts/postgres-peer", "stop", "--dir", directory.toString());
    runCommand("rm", "-r", directory.toString());
  }

  public int getPort() {
    return port;
  }

  public String getHost() {
    return "127.0.0.1:" + port;
  }

  public Database getDatabase() {
    return Database.createLocal(List.of(getHost()));
  }

  /** Returns a database whose connections fire no triggers, and so enforce no foreign keys. */
  public Database getUnenforcedDatabase(String name) {
    return new Database(
        List.of(getHost()), name, "kindb", "", List.of("SET session_replication_role = replica"));
  }

  /** Replaces the benchmark's tables with a small data set. */
  public void loadDataset(Layout layout, boolean probe) throws Exception {
    var dataset = new Dataset(layout, probe, 100, 1);
    Dataset.dropSchema(getDatabase());
    dataset.createSchema(getDatabase());
    new Loader(new SessionPool(getDatabase(), 2), dataset).loadShare(Share.ALL);
  }

  private static void runCommand(String... command) throws Exception {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
