package io.kindb.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Keys;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Replicas follow the bytes while a few tenants hold most of them. */
class LargeTenantTest {
  private static final int NODE_COUNT = 6;
  private static final int PARTITION_COUNT = 72;
  private static final int LARGE_TENANT_COUNT = 12;

  private final SimulatedCluster cluster = SimulatedCluster.start(1, NODE_COUNT, PARTITION_COUNT);
  private final SimulatedConnection connection = cluster.connect(1);

  @Test
  void nodeWithAllLargeTenantsExchangesSomeOfThem() {
    IntStream.range(0, NODE_COUNT)
        .forEach(index -> cluster.getMachine(index).setDiskCapacityBytes(100 << 20));
    connection.query(
        "CREATE TABLE notes (tenant int, id int, body text, PRIMARY KEY (tenant, id))");
    IntStream.iterate(0, tenant -> tenant + 1)
        .filter(this::isOnFirstNode)
        .limit(LARGE_TENANT_COUNT)
        .forEach(
            tenant ->
                connection.query(
                    "INSERT INTO notes SELECT %d, n, repeat('x', 1000) FROM generate_series(1, 200) n"
                        .formatted(tenant)));
    cluster.getSimulation().runFor(2_000);
    assertThat(computeMaxShare()).isGreaterThan(1.9);

    cluster.getSimulation().runFor(70_000);
    List<List<Object>> placement = listPlacement();
    cluster.crashNode(cluster.listMetadataLeaders().getFirst());
    IntStream.range(0, NODE_COUNT).forEach(cluster::startNode);
    cluster.getSimulation().runFor(50_000);

    assertThat(computeMaxShare()).isLessThan(1.2);
    assertThat(listPlacement()).isEqualTo(placement);
    assertThat(cluster.connect(1).query("SELECT count(*) FROM notes"))
        .containsExactly(List.of(200L * LARGE_TENANT_COUNT));
  }

  private boolean isOnFirstNode(int tenant) {
    byte[] key =
        cluster
            .getLatestSchema()
            .findTable("notes")
            .createRow(new Object[] {(long) tenant, 0L, null}, 1)
            .key();
    return Arrays.stream(cluster.findClusterView(1).getReplicaNodeIds(Keys.getPartitionId(key)))
        .anyMatch(nodeId -> nodeId == cluster.getNodeId(0));
  }

  private List<List<Object>> listPlacement() {
    return cluster
        .connect(1)
        .query("SELECT partition_id, replica_node_ids::text FROM kindb.partitions ORDER BY 1");
  }

  /** Returns the rows' bytes on the fullest node, in multiples of the mean. */
  private double computeMaxShare() {
    var statistics =
        IntStream.range(0, NODE_COUNT)
            .mapToObj(index -> cluster.getMachine(index).getProcess().getStorage())
            .mapToLong(
                storage ->
                    IntStream.rangeClosed(1, PARTITION_COUNT)
                        .mapToLong(storage::estimateGroupBytes)
                        .sum())
            .summaryStatistics();
    return statistics.getMax() / statistics.getAverage();
  }
}
