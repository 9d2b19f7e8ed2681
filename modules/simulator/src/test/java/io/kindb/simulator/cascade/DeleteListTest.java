package io.kindb.simulator.cascade;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.runtime.ClusterVersion;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import org.junit.jupiter.api.Test;

/** {@code kindb.deletes} with deletes whose roots exceed a response. */
class DeleteListTest {
  private static final String SUMS =
      """
      SELECT count(*), count(DISTINCT key), min(row_count), max(row_count), min(role_name), count(role_name)
      FROM kindb.deletes GROUP BY delete_id ORDER BY delete_id""";
  private static final String EXPECTED_SUMS =
      "[[3000, 3000, 3000, 3000, kindb, 3000], [1, 1, 1, 1, kindb, 1], [8999, 8999, 8999, 8999, kindb, 8999]]";

  private int maxRootCount;

  @Test
  void rootsArriveAPageAtATime() {
    var cluster = SimulatedCluster.start(1, 3, 8);
    SimulatedConnection client = deleteRows(cluster);
    cluster
        .getSimulation()
        .addCallObserver((_, _, _, response) -> response.onValue(this::countRoots));

    assertThat(client.query(SUMS)).hasToString(EXPECTED_SUMS);

    assertThat(maxRootCount).isBetween(1, 1_024);
  }

  @Test
  void clusterOfThePreviousVersionListsAllRoots() {
    var cluster = SimulatedCluster.startInVersion(1, 3, 8, ClusterVersion.LATEST - 1);

    assertThat(deleteRows(cluster).query(SUMS)).hasToString(EXPECTED_SUMS);
  }

  private static SimulatedConnection deleteRows(SimulatedCluster cluster) {
    SimulatedConnection client = cluster.connect(0);
    client.query(
        "CREATE TABLE files (workspace_id int, path text, PRIMARY KEY (workspace_id, path))");
    for (int id = 1; id <= 4; id++) {
      client.query(
          "INSERT INTO files SELECT %d, repeat('directory/', 20) || n FROM generate_series(1, 3000) n"
              .formatted(id));
    }
    cluster.getSimulation().runFor(2_000);
    client.query("DELETE FROM files WHERE workspace_id = 1");
    client.query("DELETE FROM files WHERE workspace_id = 2 AND path LIKE '%/1'");
    client.query("DELETE FROM files");
    return client;
  }

  private void countRoots(Object response) {
    int rootCount =
        switch (response) {
          case PartitionResponse.Deletes list ->
              list.deletes().stream().mapToInt(delete -> delete.roots().size()).sum();
          case PartitionResponse.DeletePages pages ->
              pages.pages().stream().mapToInt(page -> page.roots().size()).sum();
          default -> 0;
        };
    maxRootCount = Math.max(maxRootCount, rootCount);
  }
}
