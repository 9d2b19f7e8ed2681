package io.kindb.bench.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.bench.BenchPostgres;
import io.kindb.bench.comparison.ComparisonSettings;
import io.kindb.bench.jdbc.Database;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class DifferentialTesterTest {
  @RegisterExtension static final BenchPostgres POSTGRES = new BenchPostgres();

  @Test
  void postgresAgreesWithItselfAndASeedRepeatsItsCase() throws Exception {
    var subject = new Database(List.of(POSTGRES.getHost()), "postgres", "kindb", "", List.of());

    DifferentialTester.Summary summary = runCases(subject, 4);

    assertThat(summary.findings()).isEmpty();
    assertThat(summary.explainedCounts()).isEmpty();
    assertThat(summary.statementCount()).isEqualTo(800);
    assertThat(summary.refusedStatementCount()).isBetween(40L, 320L);
    assertThat(runCases(subject, 4)).isEqualTo(summary);
  }

  @Test
  void missingEnforcementIsReportedAsAShortScript() throws Exception {
    DifferentialTester.Summary summary = runCases(POSTGRES.getUnenforcedDatabase("postgres"), 2);

    assertThat(summary.findings())
        .hasSize(2)
        .allSatisfy(
            finding ->
                assertThat(
                        finding
                            .script()
                            .lines()
                            .filter(line -> line.matches("(INSERT|UPDATE|DELETE|SELECT).*")))
                    .hasSizeBetween(1, 4));
  }

  private static DifferentialTester.Summary runCases(Database subject, int caseCount)
      throws Exception {
    var settings =
        new ComparisonSettings(subject, POSTGRES.getDatabase(), 1, caseCount, 200, 2, 100);
    return new DifferentialTester(settings, _ -> {}).runCases();
  }
}
