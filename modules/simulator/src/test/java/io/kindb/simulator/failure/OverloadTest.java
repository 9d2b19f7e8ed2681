package io.kindb.simulator.failure;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SqlResult;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each of these transactions fits its gateway's write buffer, but not the replicas' budget. */
class OverloadTest {
  private static final int NODE_COUNT = 3;
  private static final int ROW_COUNT = 20_000;

  private final SimulatedCluster cluster = SimulatedCluster.start(1, NODE_COUNT, 8);

  @Test
  void largeTransactionsThroughAllGatewaysCommit() {
    cluster.connect(0).query("CREATE TABLE items (id integer PRIMARY KEY, text text)");
    var results = new ArrayList<Promise<SqlResult>>();
    for (int nodeIndex = 0; nodeIndex < NODE_COUNT; nodeIndex++) {
      results.add(
          cluster
              .connect(nodeIndex)
              .execute(
                  "INSERT INTO items SELECT id, repeat('x', 100) FROM generate_series(%d, %d) id"
                      .formatted(nodeIndex * ROW_COUNT + 1, (nodeIndex + 1) * ROW_COUNT)));
    }
    cluster.getSimulation().await(Promise.all(results)).forEach(SqlResult::requireSuccess);
    assertThat(cluster.connect(0).query("SELECT count(*) FROM items"))
        .containsExactly(List.of((long) NODE_COUNT * ROW_COUNT));
  }
}
