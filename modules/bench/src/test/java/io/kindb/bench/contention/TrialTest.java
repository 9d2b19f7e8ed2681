package io.kindb.bench.contention;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.bench.BenchPostgres;
import io.kindb.bench.jdbc.Database;
import io.kindb.bench.jdbc.Session;
import io.kindb.bench.model.ViolationLog;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(120)
class TrialTest {
  @RegisterExtension static final BenchPostgres POSTGRES = new BenchPostgres();

  @ParameterizedTest
  @EnumSource
  void postgresPassesBesideSchemaChanges(WorkloadType type) throws Exception {
    TrialReport report = runTrial(POSTGRES.getDatabase(), type, true);

    assertThat(report.hasPassed()).as(report.formatText()).isTrue();
    assertThat(report.schemaChangeCount()).isPositive();
  }

  @Test
  void conflictsCountAsFailures() throws Exception {
    var settings = List.of("SET default_transaction_isolation = 'repeatable read'");
    var database = new Database(List.of(POSTGRES.getHost()), "kindb", "kindb", "", settings);

    TrialReport report = runTrial(database, WorkloadType.TASK_COUNTER, false);

    assertThat(report.failureCounts()).containsKey("40001");
    assertThat(report.hasPassed()).isFalse();
  }

  @ParameterizedTest
  @EnumSource
  void lostWriteIsAViolation(WorkloadType type) throws Exception {
    var violations = new ViolationLog();
    Workload workload = type.createWorkload(1, violations);
    try (var session = new Session(POSTGRES.getDatabase(), 0)) {
      session.executeStatement(Tables.DROP);
      for (String sql : workload.formatSetup()) {
        session.executeStatement(sql);
      }
      String outcome;
      do {
        outcome = workload.runRequest(new Client(0, session));
      } while (!outcome.matches("(seat|task) added|task created|job executed"));
      workload.checkFinalRows(session);
      assertThat(violations.getDescriptions()).isEmpty();

      session.executeStatement("DELETE FROM " + Tables.PARENTS);
      workload.checkFinalRows(session);
    }

    assertThat(violations.getCount()).isPositive();
  }

  private static TrialReport runTrial(Database database, WorkloadType type, boolean changesSchema)
      throws Exception {
    return new Trial(database, new Trial.Settings(8, Duration.ofSeconds(1), changesSchema), type, 2)
        .runTrial();
  }
}
