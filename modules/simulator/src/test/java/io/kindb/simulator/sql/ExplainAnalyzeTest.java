package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ExplainAnalyzeTest {
  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, 4);
  private final RecordingClient client =
      new RecordingClient(cluster.getSimulation(), cluster.getSessionFactory(0));

  @BeforeEach
  void createTable() {
    client.executeQuery(
        "CREATE TABLE t (id int PRIMARY KEY, n int);"
            + " INSERT INTO t SELECT i, i % 10 FROM generate_series(1, 1000) i");
  }

  @Test
  void countsTheRowsAndLoopsOfEachStep() {
    assertThat(
            explain(
                "(ANALYZE, COSTS OFF, TIMING OFF, SUMMARY OFF) SELECT n, (SELECT id FROM t u WHERE u.id = t.n)"
                    + " FROM t WHERE n IN (1, 2) GROUP BY n ORDER BY n"))
        .containsExactly(
            "Sort (actual rows=2 loops=1)",
            "  ->  HashAggregate (actual rows=2 loops=1)",
            "        ->  Filter (actual rows=200 loops=1)",
            "              ->  Seq Scan on t (actual rows=1000 loops=1)",
            "  ->  SubPlan",
            "        ->  Key Lookup using t_pkey on t (actual rows=1 loops=2)",
            "              Index Cond: id = ?");
  }

  @Test
  void reportsTheTimeOfAStepThatWaits() {
    assertThat(explain("(ANALYZE, COSTS OFF) SELECT pg_sleep(2)"))
        .satisfiesExactly(
            line -> assertThat(line).matches("Result \\(actual time=2\\d{3}\\.\\d+\\.\\.2\\d{3}.*"),
            line -> assertThat(line).matches("Execution Time: 2\\d{3}\\.\\d{3} ms"));
  }

  @Test
  void showsEstimatesAsTextAndJson() {
    client.executeQuery("ANALYZE");
    assertThat(explain("SELECT * FROM t WHERE n = 3").getFirst())
        .matches("Filter  \\(cost=0.00..1\\d{3}.\\d\\d rows=(9\\d|10\\d) width=0\\)");
    String json =
        explain("(ANALYZE, FORMAT JSON) SELECT * FROM t WHERE id > 900 AND n = 3").getFirst();
    assertThat(
            client.executeQuery(
                "SELECT p ->> 'Actual Rows', p #>> '{Plans,0,Index Cond}', p #>> '{Plans,0,Partitions}', p ? 'Plan Rows' FROM (SELECT '%s'::jsonb #> '{0,Plan}' AS p) s"
                    .formatted(json)))
        .containsExactly(List.of("10", "id > ?", "all", "t"));
  }

  @Test
  void executesAWriteOnce() {
    assertThat(explain("ANALYZE UPDATE t SET n = n + 100 WHERE n = 3").getFirst())
        .contains("Update on t", "rows=100 loops=1");
    explain("ANALYZE DELETE FROM t WHERE id = 3");
    explain("(ANALYZE false) DELETE FROM t");

    assertThat(client.executeQuery("SELECT count(*), max(n) FROM t"))
        .containsExactly(List.of("999", "103"));
  }

  private List<String> explain(String arguments) {
    return client.executeQuery("EXPLAIN " + arguments).stream().map(List::getFirst).toList();
  }
}
