package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Migrations at cluster version 3, whose formats have no table epochs and no time zone of a job.
 */
class MigrationDuringUpgradeTest {
  private final SimulatedCluster cluster = SimulatedCluster.startInVersion(1, 3, 8, 3);
  private final SimulatedConnection migration = cluster.connect(0);
  private final SimulatedConnection writer = cluster.connect(1);

  @BeforeEach
  void createTables() {
    migration.query("CREATE TABLE prices (amount int); CREATE TABLE events (due_at timestamptz)");
  }

  @Test
  void sharedEpochFailsOnlyTheWritersOfAlteredTables() {
    SimulatedConnection unrelated = cluster.connect(2);
    writer.query("BEGIN; INSERT INTO prices VALUES (7)");
    unrelated.query("BEGIN; INSERT INTO events VALUES (now())");
    migration.query(
        "BEGIN; LOCK TABLE prices; UPDATE prices SET amount = amount * 100; ALTER TABLE prices RENAME amount TO cents; COMMIT");

    assertThat(writer.awaitResult("COMMIT").getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
    assertThat(unrelated.awaitResult("COMMIT").error()).isNull();
  }

  @Test
  void lockCoversABufferedInsertIntoAnUnalteredTable() {
    writer.query("BEGIN; INSERT INTO prices VALUES (7)");
    migration.query("BEGIN; LOCK TABLE prices; UPDATE prices SET amount = amount * 100; COMMIT");

    assertThat(writer.awaitResult("COMMIT").getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void checkIsValidatedInTheTimeZoneOfTheSession() {
    migration.query(
        "SET TimeZone = 'America/New_York'; INSERT INTO events VALUES ('2020-01-01 22:00')");

    assertThat(
            migration
                .awaitResult("ALTER TABLE events ADD CHECK (due_at::date = '2020-01-01')")
                .error())
        .isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE events ADD CHECK (due_at::date = '%s')",
        "SELECT 1; ALTER TABLE events ADD CHECK (due_at::date = '%s')",
        "ALTER TABLE events ADD CONSTRAINT due CHECK (due_at::date = '%s') NOT VALID; ALTER TABLE events VALIDATE CONSTRAINT due",
        "ALTER TABLE events ADD token uuid DEFAULT gen_random_uuid(), ADD CHECK (due_at::date = '%s')"
      })
  void checkThatHoldsOnlyInUtcIsRefused(String statement) {
    migration.query(
        "SET TimeZone = 'America/New_York'; INSERT INTO events VALUES ('2020-01-01 22:00')");

    assertThat(migration.awaitResult(statement.formatted("2020-01-02")).getSqlState())
        .isEqualTo(SqlState.CHECK_VIOLATION);
    migration.query(statement.formatted("2020-01-01"));
  }

  @Test
  void lockCoversABufferedInsertOnANodeThatMissedIt() {
    writer.query("BEGIN; INSERT INTO prices VALUES (7)");
    cluster.getMachine(1).pause();
    migration.query("BEGIN; LOCK TABLE prices; UPDATE prices SET amount = amount * 100; COMMIT");
    migration.query("CREATE INDEX ON events (due_at)");
    cluster.getMachine(1).resume();

    assertThat(writer.awaitResult("COMMIT").error()).hasMessageContaining("was altered");
  }
}
