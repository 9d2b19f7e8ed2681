package io.kindb.bench.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.bench.BenchPostgres;
import io.kindb.bench.comparison.ComparisonSettings;
import io.kindb.bench.comparison.TestConnection;
import io.kindb.bench.jdbc.Database;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class DifferentialTesterTest {
  @RegisterExtension static final BenchPostgres POSTGRES = new BenchPostgres();

  @Test
  void postgresAgreesWithItselfAndASeedRepeatsItsCase() throws Exception {
    var subject = new Database(List.of(POSTGRES.getHost()), "postgres", "kindb", "", List.of());

    DifferentialTester.Summary summary = runCases(subject, 4, 50);

    assertThat(summary.findings()).isEmpty();
    assertThat(summary.explainedCounts()).isEmpty();
    assertThat(summary.statementCount()).isEqualTo(800);
    assertThat(summary.schemaChangeCount()).isGreaterThan(20);
    assertThat(summary.refusedStatementCount()).isBetween(40L, 320L);
    assertThat(runCases(subject, 4, 50)).isEqualTo(summary);
  }

  @Test
  void missingEnforcementIsReportedAsAShortScript() throws Exception {
    DifferentialTester.Summary summary = runCases(POSTGRES.getUnenforcedDatabase("postgres"), 2, 0);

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

  @Test
  void differenceInTheSchemaAloneIsReported() throws Exception {
    var subject = new Database(List.of(POSTGRES.getHost()), "extra_column", "kindb", "", List.of());
    try (var connection = new TestConnection(POSTGRES.getDatabase(), 0)) {
      connection.executeSql("CREATE DATABASE extra_column");
    }
    try (var connection = new TestConnection(subject, 0)) {
      connection.executeSql(
          """
          CREATE FUNCTION add_check() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
            IF current_query() LIKE '%ADD COLUMN%' AND NOT EXISTS (SELECT FROM pg_constraint WHERE conname = 'extra') THEN
              EXECUTE format('ALTER TABLE %s ADD CONSTRAINT extra CHECK (true)', split_part(current_query(), ' ', 3));
            END IF;
          END $$""");
      connection.executeSql(
          "CREATE EVENT TRIGGER add_check ON ddl_command_end EXECUTE FUNCTION add_check()");
    }

    assertThat(runCases(subject, 1, 100).findings())
        .singleElement()
        .satisfies(
            finding ->
                assertThat(finding.script())
                    .containsPattern("only in the subject: .* constraint extra"));
  }

  private static DifferentialTester.Summary runCases(
      Database subject, int caseCount, int migrationPercent) throws Exception {
    var settings =
        new ComparisonSettings(subject, POSTGRES.getDatabase(), 1, caseCount, 200, 2, 100);
    return new DifferentialTester(settings, migrationPercent, _ -> {}).runCases();
  }
}
