package io.kindb.simulator.failure;

import io.kindb.control.AdminRequest;
import io.kindb.control.AdminResponse;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.SimulatedNode;
import java.util.List;

/** A simulated cluster with a table of tenants' rows, on disks whose overflow fails the test. */
final class FiniteDiskCluster {
  static final int PARTITION_COUNT = 16;
  static final int ROWS_PER_INSERT = 20;
  static final int ROW_BYTES = 1_000;

  final SimulatedCluster cluster;

  /** The node that serves the statements. */
  int gatewayIndex;

  private int nextRowId;

  FiniteDiskCluster(long seed, int nodeCount) {
    cluster = SimulatedCluster.start(seed, nodeCount, PARTITION_COUNT);
    cluster.waitUntilLatestVersionIsActive();
    query("CREATE TABLE notes (tenant int, id int, body text, PRIMARY KEY (tenant, id))");
  }

  void setCapacity(int nodeIndex, long capacityBytes) {
    SimulatedNode machine = cluster.getMachine(nodeIndex);
    machine.setDiskCapacityBytes(capacityBytes);
    machine.enforceDiskCapacity();
  }

  void setDeadNodeTimeout(int seconds) {
    callAdmin(new AdminRequest.Configure(null, null, seconds, null, null));
  }

  void disableUndo() {
    callAdmin(AdminRequest.Configure.setUndoRetention(0));
  }

  void startDecommission(int nodeIndex) {
    callAdmin(new AdminRequest.Decommission(cluster.getNodeId(nodeIndex)));
  }

  /**
   * Inserts about 20 kB. The pause keeps the time that a reserve lasts as long as on a real node.
   */
  SqlResult insertRows(int tenant) {
    int firstId = nextRowId;
    nextRowId += ROWS_PER_INSERT;
    SqlResult result =
        execute(
            "INSERT INTO notes SELECT %d, n, repeat('x', %d) FROM generate_series(%d, %d) n"
                .formatted(tenant, ROW_BYTES, firstId, nextRowId - 1));
    runFor(100);
    return result;
  }

  /** Inserts {@code byteCount} for the tenants below {@code tenantCount}, in turn. */
  void loadRows(int tenantCount, int byteCount) {
    for (int index = 0; index < byteCount / ROWS_PER_INSERT / ROW_BYTES; index++) {
      insertRows(index % tenantCount).requireSuccess();
    }
  }

  SqlResult execute(String sql) {
    var connection = cluster.connect(gatewayIndex);
    SqlResult result = connection.awaitResult(sql);
    connection.close();
    return result;
  }

  List<List<Object>> query(String sql) {
    return cluster.connect(gatewayIndex).query(sql);
  }

  long queryCount(String sql) {
    return ((Number) query(sql).getFirst().getFirst()).longValue();
  }

  long queryReplicaCount(int nodeIndex) {
    return queryCount(
        "SELECT replica_count FROM kindb.nodes WHERE node_id = " + cluster.getNodeId(nodeIndex));
  }

  long countMovingPartitions() {
    return queryCount("SELECT count(*) FROM kindb.partitions WHERE state <> 'ready'");
  }

  int countPendingMoves() {
    return ((AdminResponse.Status) callAdmin(new AdminRequest.GetStatus())).pendingMoveCount();
  }

  String queryProblems() {
    return query("SELECT problems::text FROM kindb.nodes").toString();
  }

  void runFor(long durationMillis) {
    cluster.getSimulation().runFor(durationMillis);
  }

  private AdminResponse callAdmin(AdminRequest request) {
    return cluster.getSimulation().await(cluster.callAdmin(request));
  }
}
