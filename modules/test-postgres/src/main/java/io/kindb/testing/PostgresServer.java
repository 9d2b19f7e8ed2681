package io.kindb.testing;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * A PostgreSQL server on the loopback address that lives as long as a test class. It accepts user
 * and database {@code kindb} without a password.
 */
public class PostgresServer implements BeforeAllCallback, AfterAllCallback {
  private @Nullable Path directory;
  private int port;

  @Override
  public void beforeAll(ExtensionContext context) throws IOException, InterruptedException {
    directory = Files.createTempDirectory("kindb-postgres");
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    startServer();
  }

  public void startServer() throws IOException, InterruptedException {
    runPeerScript(
        "start --standbys 0 --shared-buffers 64MB --set fsync=off --set wal_level=logical --set wal_retrieve_retry_interval=200ms --port "
            + port);
  }

  @Override
  public void afterAll(ExtensionContext context) throws IOException, InterruptedException {
    runPeerScript("stop");
    runCommand(List.of("rm", "-r", requireNonNull(directory).toString()));
  }

  /** Stops the server, and copies its files for {@link #restoreFiles}. */
  public void saveFiles() throws IOException, InterruptedException {
    copyFiles("server0", "saved");
  }

  /** Stops the server, and replaces its files with the saved ones. */
  public void restoreFiles() throws IOException, InterruptedException {
    copyFiles("saved", "server0");
  }

  private void copyFiles(String sourceName, String targetName)
      throws IOException, InterruptedException {
    runPeerScript("stop");
    String targetPath = requireNonNull(directory).resolve(targetName).toString();
    runCommand(List.of("rm", "-rf", targetPath));
    runCommand(List.of("cp", "-a", directory.resolve(sourceName).toString(), targetPath));
  }

  public int getPort() {
    return port;
  }

  /** Returns the address as {@code host:port}. */
  public String getHost() {
    return "127.0.0.1:" + port;
  }

  public String getJdbcUrl() {
    return "jdbc:postgresql://" + getHost() + "/kindb?user=kindb";
  }

  private void runPeerScript(String arguments) throws IOException, InterruptedException {
    var command = new ArrayList<>(List.of(("../../scripts/postgres-peer " + arguments).split(" ")));
    command.addAll(List.of("--dir", requireNonNull(directory).toString()));
    runCommand(command);
  }

  private static void runCommand(List<String> command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertEquals(0, process.waitFor(), output);
  }
}
