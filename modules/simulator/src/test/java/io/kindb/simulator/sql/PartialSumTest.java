package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Partitions add the integers that a statement only sums. */
class PartialSumTest {
  private static final List<String> QUERIES =
      List.of(
          "SELECT count(*), sum(id), sum(small), avg(small), count(small), sum(large), avg(large) FROM %s",
          "SELECT label, sum(small), count(large), sum(added) FROM %s GROUP BY 1 ORDER BY 1",
          "SELECT label, sum(id) FROM %s GROUP BY ROLLUP (label) ORDER BY 1, 2",
          "SELECT sum(small), max(small), sum(id), sum(DISTINCT added), sum(added) FROM %s",
          "SELECT sum(small), sum(id), sum(id * id::bigint) FROM %s WHERE small %% 3 = 1",
          "SELECT sum(id), sum(small) FROM %s WHERE id > 5000",
          "SELECT sum(id) FILTER (WHERE small > 100), sum(small), sum(large) FILTER (WHERE label = 'a') FROM %s",
          "SELECT small %% 5, sum(small), sum(id) FROM %s GROUP BY 1 ORDER BY 1",
          "SELECT sum(id), sum(small ORDER BY id), count(DISTINCT large), count(large) FROM %s",
          "SELECT sum(id) FROM %s GROUP BY label HAVING min(id) > 1 ORDER BY 1");

  @Test
  void resultsEqualThoseOfWholeRows() {
    SimulatedConnection client = loadRows(SimulatedCluster.start(1, 3, 4));

    for (String query : QUERIES) {
      assertThat(client.query(query.formatted("items")))
          .as(query)
          .isEqualTo(client.query(query.formatted("(SELECT * FROM items OFFSET 0) items")));
    }
    assertThat(client.query("SELECT small, sum(small) FROM items GROUP BY id ORDER BY id LIMIT 2"))
        .containsExactly(List.of(3L, 3L), List.of(6L, 6L));
  }

  @Test
  void responsesDoNotGrowWithTheRows() {
    var cluster = SimulatedCluster.start(1, 3, 4);
    SimulatedConnection client = loadRows(cluster);
    long[] byteCount = {0};
    cluster
        .getSimulation()
        .addCallObserver(
            (_, _, _, response) ->
                response.onValue(
                    value -> {
                      if (value instanceof PartitionResponse.Page page) {
                        page.values().forEach(encoded -> byteCount[0] += encoded.length);
                      }
                    }));

    assertThat(client.query("SELECT count(*), sum(id) FROM items WHERE label <> 'c'"))
        .containsExactly(List.of(10_000L, 50_005_000L));
    assertThat(byteCount[0]).isBetween(1L, 1_000L);
  }

  /** The sums of {@code large} overflow a bigint in both directions. */
  private static SimulatedConnection loadRows(SimulatedCluster cluster) {
    SimulatedConnection client = cluster.connect(0);
    client.query(
        "CREATE TABLE items (id int PRIMARY KEY, label text, small smallint, large bigint)");
    client.query(
        """
        INSERT INTO items SELECT n, CASE WHEN n % 4 = 0 THEN 'a' ELSE 'b' END,
          CASE WHEN n % 7 > 0 THEN 3 * n END,
          CASE WHEN n % 11 > 0 THEN (9223372036854775807 - n) / (1 + n % 13) * sign(6000 - n)::int END
        FROM generate_series(1, 10000) n""");
    client.query("ALTER TABLE items ADD added int DEFAULT 2147483647");
    client.query("UPDATE items SET added = nullif(id % 3, 0) WHERE id < 100");
    return client;
  }
}
