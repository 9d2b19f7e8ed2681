package io.kindb.simulator.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.TwoClientTestBase;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A migration that locks its table, while another node is paused or restarts. */
class TableLockFaultTest extends TwoClientTestBase {
  @BeforeEach
  void createTables() {
    client.query("CREATE TABLE prices (amount int); CREATE TABLE events (due_at timestamptz)");
    client.query("INSERT INTO prices SELECT generate_series(1, 100)");
  }

  @AfterEach
  void checkAudit() {
    simulation.runFor(2_000);
    assertThat(otherClient.query("SELECT * FROM kindb.check")).isEmpty();
  }

  @Test
  void lockCoversABufferedInsertOnANodeThatMissedIt() {
    otherClient.query("BEGIN; INSERT INTO prices VALUES (7)");
    cluster.getMachine(1).pause();
    client.query("BEGIN; LOCK TABLE prices; UPDATE prices SET amount = amount * 100; COMMIT");
    client.query("CREATE INDEX ON events (due_at)");
    cluster.getMachine(1).resume();

    assertThat(otherClient.awaitResult("COMMIT").error())
        .hasMessageContaining("another session locked table");
    assertThat(countRows("prices WHERE amount < 100")).isZero();
  }

  @Test
  void restartOfANodeDoesNotFailABlockWithTwoFills() {
    client.query(
        "BEGIN; ALTER TABLE prices ADD first int DEFAULT 0, ADD second int; UPDATE prices SET first = amount");
    client.query("UPDATE prices SET second = amount");
    simulation.runFor(2_000);
    cluster.crashNode(2);
    simulation.runFor(5_000);
    cluster.startNode(2);
    simulation.runFor(90_000);
    client.query("COMMIT");

    assertThat(countRows("prices WHERE first = amount AND second = amount")).isEqualTo(100);
  }
}
