package io.kindb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.kindb.testing.PostgresServer;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Short runs of the comparisons with PostgreSQL, on real nodes. */
@Timeout(600)
class DifferentialTest {
  @RegisterExtension static final PostgresServer POSTGRES = new PostgresServer();

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory);
    cluster.start();
  }

  @AfterAll
  static void stopCluster() {
    cluster.stop();
  }

  @Test
  void randomSchemasAndStatementsGivePostgresResults() throws IOException {
    JsonNode summary =
        runComparison("differential --cases 16 --statements 300 --migration-percent 0");

    assertThat(summary.get("statement_count").asInt()).isEqualTo(4800);
    assertThat(countExplainedDifferences(summary)).as(summary.toString()).isLessThan(48);
  }

  private static JsonNode runComparison(String arguments) throws IOException {
    return cluster
        .runBenchmark(
            arguments
                + " --max-replays 10 --report-dir target/differences --reference "
                + POSTGRES.getHost())
        .get("summary");
  }

  private static int countExplainedDifferences(JsonNode summary) {
    return summary.get("explained_counts").valueStream().mapToInt(JsonNode::asInt).sum();
  }
}
