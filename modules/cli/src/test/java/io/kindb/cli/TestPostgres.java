package io.kindb.cli;

import io.kindb.runtime.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;

/** A PostgreSQL server for one test, with user and database {@code kindb}. */
record TestPostgres(Path directory, NodeAddress address) {
  /** Creates the server in a subdirectory of {@code parentDirectory}. */
  static TestPostgres start(Path parentDirectory) throws IOException, InterruptedException {
    // Under root, PostgreSQL runs as another user.
    Files.setPosixFilePermissions(parentDirectory, PosixFilePermissions.fromString("rwxr-xr-x"));
    int port = TestCluster.findFreePorts();
    var server =
        new TestPostgres(parentDirectory.resolve("postgres"), new NodeAddress("127.0.0.1", port));
    server.runPeerScript(
        "start --port %d --standbys 0 --shared-buffers 64MB --set fsync=off".formatted(port));
    return server;
  }

  void stop() throws IOException, InterruptedException {
    runPeerScript("stop");
  }

  private void runPeerScript(String arguments) throws IOException, InterruptedException {
    var command = new ArrayList<>(List.of(("../../scripts/postgres-peer " + arguments).split(" ")));
    command.addAll(List.of("--dir", directory.toString()));
    Programs.runProgram(command);
  }
}
