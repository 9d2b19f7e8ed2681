package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.testing.PostgresServer;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A quick set of {@code kindb bench differential} seeds, on real nodes beside PostgreSQL. */
@Timeout(600)
class DifferentialTest {
  @RegisterExtension static final PostgresServer POSTGRES = new PostgresServer();
  @TempDir Path directory;

  private TestCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = new TestCluster(directory.resolve("kindb"));
    cluster.start();
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.stop();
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
            POSTGRES.getHost(),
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
}
