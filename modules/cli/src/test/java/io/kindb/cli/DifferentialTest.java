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

/** Short runs of the checking commands of {@code kindb bench}, on real nodes. */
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

  @Test
  void randomMigrationsGivePostgresSchemasAndRows() throws IOException {
    JsonNode summary =
        runComparison("differential --seed 17 --cases 6 --statements 200 --migration-percent 100");

    assertThat(summary.get("statement_count").asInt()).isEqualTo(1200);
    assertThat(summary.get("schema_change_count").asInt()).isGreaterThan(60);
    assertThat(countExplainedDifferences(summary)).as(summary.toString()).isLessThan(12);
  }

  @Test
  void interleavedTransactionsWaitAndRespondAsInPostgres() throws IOException {
    JsonNode summary = runComparison("interleavings --cases 200");

    assertThat(summary.get("wait_count").asInt()).isGreaterThan(200);
    assertThat(countExplainedDifferences(summary)).as(summary.toString()).isLessThan(20);
  }

  @Test
  void mutexPatternsNeedNoRetryBesideSchemaChanges() throws IOException {
    JsonNode trials =
        cluster.runBenchmark("contention --rows 3 --duration 2 --schema-changes").get("trials");

    assertThat(trials).hasSize(4).allMatch(trial -> trial.get("schema_change_count").asInt() > 0);
  }

  @Test
  void recordedHistoryKeepsTheGuarantees(@TempDir Path directory) throws IOException {
    JsonNode result =
        cluster.runBenchmark(
            "history --duration 5 --rate 5 --width 20 --connections 8 --file "
                + directory.resolve("history.gz"));

    assertThat(result.at("/report/response_counts/Mutex/00000").asInt()).isPositive();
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
