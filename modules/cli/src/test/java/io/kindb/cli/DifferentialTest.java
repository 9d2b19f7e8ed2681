package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A quick set of {@code kindb bench differential} seeds, on real nodes beside PostgreSQL. */
@Timeout(600)
class DifferentialTest {
  @TempDir Path directory;

  private TestCluster cluster;
  private int postgresPort;

  @BeforeEach
  void startSystems() throws Exception {
    cluster = new TestCluster(directory.resolve("kindb"));
    cluster.start();
    postgresPort = TestCluster.findFreePorts();
    // Under root, PostgreSQL runs as another user.
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
    runPeerScript(
        "start",
        "--port",
        Integer.toString(postgresPort),
        "--standbys",
        "0",
        "--shared-buffers",
        "64MB",
        "--set",
        "fsync=off");
  }

  @AfterEach
  void stopSystems() throws Exception {
    cluster.stop();
    runPeerScript("stop");
  }

  @Test
  void randomSchemasAndStatementsGivePostgresResults() {
    TestCluster.Result result =
        TestCluster.runCommand(
            "bench",
            "differential",
            "--hosts",
            cluster.getAddress(0) + "," + cluster.getAddress(1),
            "--reference",
            "127.0.0.1:" + postgresPort,
            "--cases",
            16,
            "--statements",
            300,
            "--max-replays",
            10,
            "--report-dir",
            "target/differences");

    assertThat(result.exitStatus()).as(result.output()).isZero();
  }

  private void runPeerScript(String action, String... options) throws Exception {
    var command =
        new ArrayList<>(
            List.of(
                "../../scripts/postgres-peer",
                action,
                "--dir",
                directory.resolve("postgres").toString()));
    command.addAll(List.of(options));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
