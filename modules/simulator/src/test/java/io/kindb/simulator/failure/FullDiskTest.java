package io.kindb.simulator.failure;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A nearly full disk sheds replicas, then refuses new data, and recovers when space returns. */
class FullDiskTest {
  private static final int PARTITION_COUNT = 32;
  private static final int PARENT_COUNT = 10;
  private static final int CHILDREN_PER_PARENT = 100;

  private SimulatedCluster cluster;
  private SimulatedConnection connection;

  @Test
  void fullDiskRefusesOnlyNewData() {
    startCluster(3);
    setCapacity(2, 0);

    for (String sql :
        List.of(
            "INSERT INTO parents VALUES (100)",
            "UPDATE children SET body = 'changed' WHERE id = 1",
            "UPDATE children SET body = body || 'x'",
            "DELETE FROM parents WHERE id = 0; INSERT INTO parents VALUES (100)",
            "CREATE INDEX ON children (body)",
            "ALTER TABLE children ALTER body TYPE int USING length(body)")) {
      assertThat(connection.awaitResult(sql).getSqlState()).as(sql).isEqualTo(SqlState.DISK_FULL);
    }
    for (String sql :
        List.of(
            "DELETE FROM parents WHERE id = 1",
            "BEGIN; DELETE FROM parents WHERE id = 3; SELECT count(*) FROM children; COMMIT",
            "UPDATE children SET body = NULL WHERE id = 1",
            "UPDATE children SET body = NULL WHERE id BETWEEN 2 AND 10",
            "SELECT pg_advisory_lock(1), pg_advisory_unlock(1)",
            "CREATE TABLE notes (id int PRIMARY KEY)",
            "TRUNCATE notes",
            "DROP TABLE notes")) {
      connection.query(sql);
    }
    assertThat(
            connection.query(
                "SELECT count(*), count(reviewer_id), sum(length(body)) FROM children"))
        .containsExactly(List.of(800L, 600L, 790_000L));
    assertThat(queryProblems(2)).contains("full disk");

    setCapacity(2, SimulatedNode.DEFAULT_DISK_CAPACITY_BYTES);

    insertTree(100).requireSuccess();
    connection.query("CREATE INDEX ON children (body)");
    assertThat(queryProblems(2)).doesNotContain("disk");
  }

  @Test
  void loadOnAFullDiskCanStoreOnlyItsOwnState() {
    startCluster(3);
    connection.query("DROP TABLE children, parents");
    connection.query("CREATE SCHEMA kindb_import");
    connection.query("ALTER DATABASE kindb SET kindb.lock = 'holder', hidden");
    connection.query("SET kindb.lock_token = 'holder'");
    connection.query("CREATE TABLE kindb_import.requests (id int PRIMARY KEY, reply text)");
    connection.query("CREATE TABLE items (id int PRIMARY KEY)");
    setCapacity(2, 0);

    connection.query("INSERT INTO kindb_import.requests VALUES (1)");
    connection.query("UPDATE kindb_import.requests SET reply = 'a' WHERE id = 1");
    assertThat(connection.awaitResult("INSERT INTO items VALUES (1)").getSqlState())
        .isEqualTo(SqlState.DISK_FULL);
    connection.query(
        "BEGIN; UPDATE kindb_import.requests SET reply = 'b' WHERE id = 1; ALTER DATABASE kindb RESET kindb.lock; COMMIT");

    connection.query("SET kindb.lock_token = ''");
    assertThat(connection.awaitResult("INSERT INTO kindb_import.requests VALUES (2)").getSqlState())
        .isEqualTo(SqlState.DISK_FULL);
  }

  @Test
  void growthStopsBeforeTheDiskIsFullAndResumesAfterDeletes() {
    startCluster(3);
    setCapacity(2, 5 << 20);

    int parentId = PARENT_COUNT;
    while (insertTree(parentId++).getSqlState() != SqlState.DISK_FULL) {
      cluster.getSimulation().runFor(300);
      assertThat(cluster.getMachine(2).getDisk().getFreeBytes()).isGreaterThan(1 << 20);
    }
    connection.query("DELETE FROM parents WHERE id < 10");
    cluster.getSimulation().runFor(2_000);

    assertThat(parentId).isGreaterThan(PARENT_COUNT + 5);
    insertTree(parentId).requireSuccess();
  }

  @Test
  void nodeShedsOnlyWhatDoesNotFitAndGetsItBack() {
    startCluster(5);
    cluster.getSimulation().runFor(10_000);
    int initialCount = queryReplicaCount(4);

    SimulatedNode machine = cluster.getMachine(4);
    long usedBytes = SimulatedNode.DEFAULT_DISK_CAPACITY_BYTES - machine.getDisk().getFreeBytes();
    setCapacity(
        4, usedBytes + machine.getProcess().getStorage().measureSize().dataBytes() + 400_000);
    assertThat(queryProblems(4)).doesNotContain("full disk");
    cluster.getSimulation().runFor(30_000);

    assertThat(queryReplicaCount(4)).isBetween(initialCount / 3, initialCount - 2);
    assertThat(queryProblems(4)).doesNotContain("disk");
    String placementQuery = "SELECT replica_node_ids::text FROM kindb.partitions";
    var placement = connection.query(placementQuery);
    int leaderIndex = cluster.listMetadataLeaders().getFirst();
    cluster.killNode(leaderIndex);
    cluster.startNode(leaderIndex);
    connection = cluster.connect(4);
    for (int second = 0; second < 40; second++) {
      cluster.getSimulation().runFor(1_000);
      assertThat(connection.query(placementQuery)).isEqualTo(placement);
    }

    setCapacity(4, SimulatedNode.DEFAULT_DISK_CAPACITY_BYTES);
    cluster.getSimulation().runFor(30_000);

    assertThat(queryReplicaCount(4)).isGreaterThanOrEqualTo(initialCount - 1);
  }

  @Test
  void newNodeWithoutSpaceReceivesNoReplica() {
    startCluster(3);

    int nodeIndex = cluster.addNode();
    setCapacity(nodeIndex, 0);
    cluster.getSimulation().runFor(30_000);

    assertThat(queryReplicaCount(nodeIndex)).isZero();
    insertTree(100).requireSuccess();
  }

  @Test
  void stoppedNodeWithAFullDiskRefusesNoWrite() {
    startCluster(3);
    setCapacity(2, 0);

    cluster.killNode(2);
    cluster.getSimulation().runFor(8_000);

    insertTree(100).requireSuccess();
  }

  private void startCluster(int nodeCount) {
    cluster = SimulatedCluster.start(1, nodeCount, PARTITION_COUNT);
    cluster.waitUntilLatestVersionIsActive();
    connection = cluster.connect(0);
    connection.query("CREATE TABLE parents (id int PRIMARY KEY)");
    connection.query(
        """
        CREATE TABLE children (
          id int PRIMARY KEY,
          parent_id int REFERENCES parents ON DELETE CASCADE,
          reviewer_id int REFERENCES parents ON DELETE SET NULL,
          body text)""");
    IntStream.range(0, PARENT_COUNT).forEach(parentId -> insertTree(parentId).requireSuccess());
    connection.query("UPDATE children SET reviewer_id = (parent_id + 1) % " + PARENT_COUNT);
  }

  /** Inserts about 100 kB. */
  private SqlResult insertTree(int parentId) {
    return connection.awaitResult(
        """
        INSERT INTO parents VALUES (%1$d);
        INSERT INTO children SELECT %1$d * %2$d + n, %1$d, NULL, repeat('x', 1000) FROM generate_series(1, %2$d) n"""
            .formatted(parentId, CHILDREN_PER_PARENT));
  }

  private void setCapacity(int nodeIndex, long capacityBytes) {
    cluster.getMachine(nodeIndex).setDiskCapacityBytes(capacityBytes);
    cluster.getSimulation().runFor(1_000);
  }

  private String queryProblems(int nodeIndex) {
    return String.valueOf(queryNodeColumn(nodeIndex, "problems::text"));
  }

  private int queryReplicaCount(int nodeIndex) {
    return ((Number) queryNodeColumn(nodeIndex, "replica_count")).intValue();
  }

  private Object queryNodeColumn(int nodeIndex, String column) {
    return connection
        .query(
            "SELECT %s FROM kindb.nodes WHERE node_id = %d"
                .formatted(column, cluster.getNodeId(nodeIndex)))
        .getFirst()
        .getFirst();
  }
}
