package io.kindb.simulator.packets;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.TwoClientTestBase;
import io.kindb.simulator.runtime.NetworkConditions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Counts the serial round trips of a refused delete, through a node that holds few of its rows. */
class RefusalRoundCountTest extends TwoClientTestBase {
  private static final int ROUND_TRIP_MILLIS = 10;

  RefusalRoundCountTest() {
    super(SimulatedCluster.startWithOneLoop(1, 24, 256));
  }

  @BeforeEach
  void createTables() {
    client.query(
        """
        CREATE TABLE workspaces (id int PRIMARY KEY);
        CREATE TABLE invoices (id int PRIMARY KEY, workspace_id int REFERENCES workspaces ON DELETE RESTRICT);
        CREATE TABLE projects (id int PRIMARY KEY, workspace_id int REFERENCES workspaces ON DELETE CASCADE);
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE);
        CREATE TABLE payments (id int PRIMARY KEY, invoice_id int REFERENCES invoices);
        INSERT INTO workspaces VALUES (1);
        INSERT INTO invoices VALUES (77, 1);
        INSERT INTO projects VALUES (5, 1);
        INSERT INTO payments VALUES (44, 77)""");
    long delayMicros = ROUND_TRIP_MILLIS * 500L;
    simulation
        .getNetwork()
        .setConditions(new NetworkConditions(delayMicros, delayMicros, 0, 0, 0, 0));
    simulation.runFor(5_000);
  }

  @ParameterizedTest
  @CsvSource({"workspaces WHERE id = 1, 7", "invoices WHERE id = 77, 8"})
  void refusalStaysWithinItsBudget(String target, int maxRoundCount) {
    client.awaitResult("DELETE FROM " + target);
    long startMillis = simulation.getNowMillis();

    assertThat(client.awaitResult("DELETE FROM " + target).getSqlState())
        .isEqualTo(SqlState.FOREIGN_KEY_VIOLATION);
    assertThat(simulation.getNowMillis() - startMillis)
        .isLessThan((long) maxRoundCount * ROUND_TRIP_MILLIS);
  }

  @Test
  void deleteWaitsForTheLockOfItsRootBeforeItIsRefused() {
    otherClient.query("BEGIN; SELECT FROM workspaces WHERE id = 1 FOR UPDATE");
    var delete = client.execute("DELETE FROM workspaces WHERE id = 1");
    simulation.runFor(1_000);
    assertThat(delete.isDone()).isFalse();

    otherClient.query("DELETE FROM payments; DELETE FROM invoices; COMMIT");

    assertThat(simulation.await(delete).requireSuccess().getRowCount()).isOne();
    assertThat(countRows("projects")).isZero();
  }
}
