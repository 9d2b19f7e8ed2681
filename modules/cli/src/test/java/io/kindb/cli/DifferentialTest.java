package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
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
  private TestPostgres postgres;

  @BeforeEach
  void startSystems() throws Exception {
    cluster = new TestCluster(directory.resolve("kindb"));
    cluster.start();
    postgres = TestPostgres.start(directory);
  }

  @AfterEach
  void stopSystems() throws Exception {
    cluster.stop();
    postgres.stop();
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
            postgres.address(),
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
