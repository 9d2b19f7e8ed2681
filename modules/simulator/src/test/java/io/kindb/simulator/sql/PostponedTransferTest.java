package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.TwoClientTestBase;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Leadership transfers end although every partition keeps removing ranges beside snapshots. */
class PostponedTransferTest extends TwoClientTestBase {
  private static final int PARTITION_COUNT = 48;

  PostponedTransferTest() {
    super(SimulatedCluster.startWithOneLoop(1, 3, PARTITION_COUNT));
  }

  @BeforeEach
  void createTables() {
    cluster.waitUntilLatestVersionIsActive();
    client.query(
        """
        CREATE TABLE staging (id int PRIMARY KEY);
        CREATE TABLE tasks (id int PRIMARY KEY);
        INSERT INTO tasks SELECT generate_series(1, 100)""");
    truncateBesideSnapshots(10);
  }

  @Test
  void stoppingNodeHandsOverItsRowLocks() {
    otherClient.query("BEGIN; SELECT FROM tasks FOR UPDATE");

    Promise<Unit> handover = cluster.getNode(2).handOverLeaderships();
    while (!handover.isDone()) {
      truncateBesideSnapshots(1);
    }
    cluster.killNode(2);

    otherClient.awaitResult("COMMIT").requireSuccess();
  }

  @Test
  void restartedNodeGetsItsLeadershipsBack() {
    int nodeId = cluster.getNodeId(2);
    cluster.killNode(2);
    truncateBesideSnapshots(20);

    cluster.startNode(2);
    truncateBesideSnapshots(80);

    assertThat(countRows("kindb.partitions WHERE leader_node_id = " + nodeId))
        .isEqualTo(PARTITION_COUNT / 3);
  }

  /** A statement may fail while a leader changes. */
  private void truncateBesideSnapshots(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      client.awaitResult("INSERT INTO staging SELECT generate_series(1, 200)");
      client.awaitResult("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM tasks");
      client.query("ROLLBACK");
      client.awaitResult("TRUNCATE staging");
      simulation.runFor(300);
    }
  }
}
