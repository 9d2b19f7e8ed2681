package io.kindb.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.runtime.ClusterVersion;
import io.kindb.simulator.cluster.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A slot in a cluster whose upgrade is not finished. */
class SlotUpgradeTest extends SlotTestBase {
  private int pendingReadCount;
  private int maxPendingReadCount;

  SlotUpgradeTest() {
    super(SimulatedCluster.startInVersion(1, 3, 32, ClusterVersion.LATEST - 1));
  }

  @Test
  void fewPagesOfUnlimitedSizeAreReadAtOnce() {
    connection.query(
        "CREATE TABLE items (id int PRIMARY KEY); CREATE PUBLICATION feed FOR TABLE items");
    createSlot();
    connection.query("INSERT INTO items SELECT generate_series(1, 200)");
    simulation.addCallObserver(
        (_, _, request, response) -> {
          if (request instanceof PartitionRequest.Envelope envelope
              && envelope.request() instanceof PartitionRequest.ReadChanges) {
            maxPendingReadCount = Math.max(maxPendingReadCount, ++pendingReadCount);
            response.onComplete((_, _) -> pendingReadCount--);
          }
        });

    assertThat(readChanges(1, openSlot(1))).hasSize(200);
    assertThat(maxPendingReadCount).isBetween(1, 3);
  }

  /** A node of the previous release may end a table's copy after any of these transactions. */
  @Test
  void transactionsAreNotJoined() {
    connection.query(
        """
        CREATE TABLE users (id int PRIMARY KEY);
        CREATE TABLE projects (id int PRIMARY KEY, owner_id int REFERENCES users);
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE);
        CREATE TABLE comments (id int PRIMARY KEY, task_id int REFERENCES tasks ON DELETE CASCADE);
        CREATE PUBLICATION feed FOR ALL TABLES""");
    connection.query(
        "INSERT INTO users VALUES (1); INSERT INTO projects VALUES (1, 1); INSERT INTO tasks VALUES (2, 1)");
    createSlot();
    deleteWithStalledCascade("DELETE FROM projects");
    connection.query("UPDATE users SET id = 3");
    connection.query("INSERT INTO projects VALUES (4, 3)");
    finishCascade();

    assertThat(readTransactions(1, openSlot(1))).contains(List.of("INSERT projects 4"));
  }
}
