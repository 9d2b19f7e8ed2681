package io.kindb.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Promise;
import io.kindb.simulator.runtime.Simulation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Leaderships follow the load while one tenant takes a fifth of the requests. */
class HotTenantTest {
  private static final int NODE_COUNT = 5;
  private static final int TENANT_COUNT = 2_000;
  private static final int CONNECTION_COUNT = 30;

  private final SimulatedCluster cluster = SimulatedCluster.start(1, NODE_COUNT, 60);
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedConnection observer = cluster.connect(0);
  private final List<SimulatedConnection> clients =
      IntStream.range(0, CONNECTION_COUNT)
          .mapToObj(index -> cluster.connect(index % NODE_COUNT))
          .toList();
  private long updateCount;

  @Test
  void overloadedNodeShedsLeadershipsAndRegainsThem() {
    observer.query("CREATE TABLE tenants (id int PRIMARY KEY, update_count int)");
    observer.query(
        "INSERT INTO tenants SELECT n, 0 FROM generate_series(0, %d) n".formatted(TENANT_COUNT));
    List<List<Object>> initialLeaders = listLeaders();

    runTraffic(12_000);
    assertThat(computeMaxLoadRatio()).isGreaterThan(1.6);
    runTraffic(50_000);
    assertThat(computeMaxLoadRatio()).isLessThan(1.25);
    List<List<Object>> balancedLeaders = listLeaders();
    runTraffic(32_000);
    assertThat(listLeaders()).isEqualTo(balancedLeaders);

    simulation.runFor(60_000);
    assertThat(listLeaders()).isEqualTo(initialLeaders);
    assertThat(observer.query("SELECT sum(update_count) FROM tenants"))
        .containsExactly(List.of(updateCount));
    assertThat(observer.query("SELECT bool_and(data_bytes > 0) FROM kindb.partitions"))
        .containsExactly(List.of(true));
  }

  private void runTraffic(long durationMillis) {
    long endMillis = simulation.getNowMillis() + durationMillis;
    while (simulation.getNowMillis() < endMillis) {
      List<Promise<SqlResult>> results =
          clients.stream().map(client -> client.execute(drawStatement())).toList();
      simulation.runFor(20);
      results.forEach(result -> simulation.await(result).requireSuccess());
    }
  }

  private String drawStatement() {
    int tenantId =
        simulation.getRandom().nextInt(5) == 0 ? 0 : simulation.getRandom().nextInt(TENANT_COUNT);
    if (simulation.getRandom().nextInt(20) > 0) {
      return "SELECT * FROM tenants WHERE id = " + tenantId;
    }
    updateCount++;
    return "UPDATE tenants SET update_count = update_count + 1 WHERE id = " + tenantId;
  }

  private double computeMaxLoadRatio() {
    var loads =
        observer
            .query(
                "SELECT sum(operations_per_second)::bigint FROM kindb.partitions GROUP BY leader_node_id")
            .stream()
            .mapToLong(row -> (Long) row.getFirst())
            .summaryStatistics();
    assertThat(observer.query("SELECT 1 FROM kindb.partitions WHERE operations_per_second IS NULL"))
        .isEmpty();
    return (double) NODE_COUNT * loads.getMax() / loads.getSum();
  }

  private List<List<Object>> listLeaders() {
    return observer.query("SELECT leader_node_id FROM kindb.partitions ORDER BY partition_id");
  }
}
