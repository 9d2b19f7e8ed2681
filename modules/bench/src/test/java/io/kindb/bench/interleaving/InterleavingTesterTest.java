package io.kindb.bench.interleaving;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.bench.BenchPostgres;
import io.kindb.bench.comparison.ComparisonSettings;
import io.kindb.bench.comparison.Finding;
import io.kindb.bench.jdbc.Database;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(300)
class InterleavingTesterTest {
  @RegisterExtension static final BenchPostgres POSTGRES = new BenchPostgres();

  @Test
  void postgresAgreesWithItselfThroughWaitsAndDeadlocks() throws Exception {
    InterleavingTester.Summary summary = runCases(List.of(), 150, 0);

    assertThat(summary.findings()).isEmpty();
    assertThat(summary.caseCount()).isEqualTo(150);
    assertThat(summary.waitCount()).isGreaterThan(150);
    assertThat(summary.errorCounts()).containsKeys("23503", "23505", "40001", "40P01", "55P03");
  }

  @Test
  void missingForeignKeyLocksAreReportedAsShortScripts() throws Exception {
    InterleavingTester.Summary summary =
        runCases(List.of("SET session_replication_role = replica"), 20, 100);

    assertThat(summary.findings())
        .filteredOn(finding -> finding.signature().endsWith("reference waits, subject ok"))
        .isNotEmpty()
        .allSatisfy(
            finding ->
                assertThat(finding.script().lines().filter(line -> line.startsWith("/*")))
                    .hasSizeBetween(3, 8));
  }

  @Test
  void failureInsteadOfReevaluationIsReported() throws Exception {
    InterleavingTester.Summary summary =
        runCases(List.of("SET default_transaction_isolation = 'repeatable read'"), 60, 0);

    assertThat(summary.findings())
        .extracting(Finding::signature)
        .contains("UPDATE after a wait: reference ok, subject 40001");
  }

  private static InterleavingTester.Summary runCases(
      List<String> subjectSettings, int caseCount, int maxReplayCount) throws Exception {
    var subject =
        new Database(List.of(POSTGRES.getHost()), "postgres", "kindb", "", subjectSettings);
    var settings =
        new ComparisonSettings(
            subject, POSTGRES.getDatabase(), 1, caseCount, 24, 3, maxReplayCount);
    return new InterleavingTester(settings, _ -> {}).runCases();
  }
}
