package io.kindb.simulator.cascade;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import java.util.List;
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
  void lowerBoundOnRowCountSelectsTheSameRowsAsAnyOtherCondition() {
    SimulatedConnection client = deleteRows(SimulatedCluster.start(1, 3, 8));
    client.query("CREATE TABLE tasks (id int PRIMARY KEY)");
    for (int rowCount = 1; rowCount <= 600; rowCount += 3) {
      client.query("INSERT INTO tasks SELECT generate_series(1, %d)".formatted(rowCount));
      client.query("DELETE FROM tasks");
    }

    String query =
        "SELECT delete_id, count(*), min(key), max(row_count), max(role_name) FROM kindb.deletes WHERE %s GROUP BY 1 ORDER BY 1";
    for (String condition : List.of("> 64", ">= 301", "= 598", "> 2999", ">= 8999", "> 8999")) {
      assertThat(client.query(query.formatted("row_count " + condition)))
          .as(condition)
          .isEqualTo(client.query(query.formatted("row_count + 0 " + condition)));
    }
  }

  @Test
  void partitionsOmitSmallDeletesUnderALowerBound() {
    var cluster = SimulatedCluster.start(1, 3, 2);
    SimulatedConnection client = cluster.connect(0);
    client.query("CREATE TABLE tasks (id int PRIMARY KEY)");
    client.query("INSERT INTO tasks SELECT generate_series(1, 10000)");
    client.query("DELETE FROM tasks WHERE id > 9500");
    for (int id = 1; id <= 9_500; id++) {
      client.query("DELETE FROM tasks WHERE id = " + id);
    }
    int[] summaryCount = {0};
    cluster
        .getSimulation()
        .addCallObserver(
            (_, _, _, response) ->
                response.onValue(
                    value -> {
                      if (value instanceof PartitionResponse.Deletes list) {
                        summaryCount[0] += list.deletes().size();
                      }
                    }));

    assertThat(client.query("SELECT count(*) FROM kindb.deletes WHERE row_count > 400"))
        .containsExactly(List.of(500L));
    assertThat(summaryCount[0]).isLessThan(10);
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
