package io.kindb.bench.mix;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.bench.BenchPostgres;
import io.kindb.bench.jdbc.Database;
import io.kindb.bench.jdbc.Session;
import io.kindb.bench.schema.Layout;
import io.kindb.bench.schema.Share;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class MixTest {
  @RegisterExtension static final BenchPostgres POSTGRES = new BenchPostgres();

  private static final MixSettings SETTINGS = new MixSettings(Share.ALL, 8, 1, List.of());

  @Test
  void finalCheckFindsAnOrphan() throws Exception {
    Verification verification =
        verifyAfter("DELETE FROM tasks WHERE id = (SELECT min(task_id) FROM comments)");

    assertThat(verification.violations()).anyMatch(text -> text.startsWith("orphan"));
  }

  @Test
  void finalCheckFindsALostRow() throws Exception {
    Verification verification =
        verifyAfter("DELETE FROM comments WHERE id = (SELECT min(id) FROM comments)");

    assertThat(verification.violations()).singleElement().asString().startsWith("lost row");
  }

  @Test
  void finalCheckFindsAWronglyNulledColumn() throws Exception {
    Verification verification =
        verifyAfter("UPDATE tasks SET assignee_id = NULL WHERE id = (SELECT min(id) FROM tasks)");

    assertThat(verification.violations()).singleElement().asString().startsWith("changed row");
  }

  @Test
  void finalCheckFindsCorruptText() throws Exception {
    Verification verification =
        verifyAfter("UPDATE users SET body = 'x' WHERE id = (SELECT min(id) FROM users)");

    assertThat(verification.violations()).anyMatch(text -> text.startsWith("malformed row"));
  }

  @Test
  void databaseWithoutEnforcementFails() throws Exception {
    POSTGRES.loadDataset(Layout.SCATTERED, false);
    try (var mix = new Mix(POSTGRES.getUnenforcedDatabase("kindb"), SETTINGS)) {
      runUntil(mix, () -> mix.getViolations().getCount() > 0);

      assertThat(mix.verifyContents().hasPassed()).isFalse();
    }
  }

  @ParameterizedTest
  @EnumSource(Layout.class)
  void lostResponsesAreResolvedAfterFailover(Layout layout) throws Exception {
    POSTGRES.loadDataset(layout, true);
    try (var first = new LossyProxy(POSTGRES.getPort());
        var second = new LossyProxy(POSTGRES.getPort());
        var mix =
            new Mix(Database.createLocal(List.of(first.getHost(), second.getHost())), SETTINGS)) {
      mix.measureRate(100, Duration.ZERO, Duration.ofMillis(1));
      first.setLossy(true);
      second.setLossy(true);
      runUntil(mix, () -> first.getLossCount() + second.getLossCount() >= 300);
      first.setLossy(false);
      second.setLossy(false);

      assertThat(mix.verifyContents().violations()).isEmpty();
    }
  }

  @Test
  void intervalThatSendsOnlyTheBacklogOfTheWarmupReportsItsRateAndItsQueueing() throws Exception {
    POSTGRES.loadDataset(Layout.SCATTERED, false);
    try (var mix = new Mix(POSTGRES.getDatabase(), SETTINGS)) {
      MixReport report = mix.measureRate(2_000_000, Duration.ofMillis(500), Duration.ofSeconds(1));

      assertThat(report.events().unsentRequests()).isEqualTo(report.allRequests().count());
      assertThat(report.allRequests().p50Ms()).isGreaterThan(1_000);
      assertThat(report.deletesPerSecond()).isPositive().isLessThan(report.requestsPerSecond());
      assertThat(report.rowsPerDelete()).isPositive();
    }
  }

  private static void runUntil(Mix mix, BooleanSupplier condition) throws Exception {
    try (Traffic _ = mix.startTraffic(3000)) {
      while (!condition.getAsBoolean()) {
        Thread.sleep(10);
      }
    }
  }

  /** Builds the model, runs {@code sql} without foreign keys, and compares. */
  private static Verification verifyAfter(String sql) throws Exception {
    POSTGRES.loadDataset(Layout.SCATTERED, false);
    try (var mix = new Mix(POSTGRES.getDatabase(), SETTINGS);
        var session = new Session(POSTGRES.getUnenforcedDatabase("kindb"), 0)) {
      assertThat(mix.verifyContents().violations()).isEmpty();
      session.executeStatement(sql);
      return mix.verifyContents();
    }
  }
}
