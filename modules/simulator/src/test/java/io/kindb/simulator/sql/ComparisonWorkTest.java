package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Comparisons count as work, so that a statement with few rows still yields its event loop. */
class ComparisonWorkTest extends TwoSessionTestBase {
  private static final String DOCUMENTS =
      """
      WITH documents AS MATERIALIZED (
        SELECT g, ('[' || g * 37 % 100 || repeat(', 1', 3000) || ']')::jsonb body FROM generate_series(1, 100) g)
      """;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM (SELECT g FROM documents ORDER BY body) s",
        "SELECT count(*) FROM (SELECT g FROM documents ORDER BY body LIMIT 50) s",
        "SELECT rank() OVER (ORDER BY body) FROM documents",
        "SELECT array_agg(g ORDER BY body) FROM documents",
        "SELECT body < body, body > body, body IN (body, body) FROM documents",
        "SELECT count(*) FROM generate_series(1, 2000) g WHERE -g < ALL (SELECT generate_series(1, 3000))",
      })
  void yieldsBetweenComparisons(String query) {
    simulation.runFor(10_000);
    String sql = DOCUMENTS + query;
    String sqlWithSmallValues = sql.replace("3000", "1");

    assertThat(countTasks(sql)).isGreaterThan(countTasks(sqlWithSmallValues) + 4);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT DISTINCT body FROM copies",
        "SELECT count(*) FROM copies GROUP BY body",
        "SELECT count(DISTINCT body) FROM copies",
        "SELECT '1' EXCEPT SELECT body FROM copies",
        "SELECT length(max(text)) FROM copies",
        "SELECT '1'::jsonb IN (SELECT body FROM copies)",
        "SELECT count(*) FROM (WITH RECURSIVE r AS (SELECT body FROM copies UNION SELECT body FROM r) SELECT FROM r) s",
      })
  void yieldsBetweenRowsThatShareALargeValue(String query) {
    simulation.runFor(10_000);
    String sql =
        """
        WITH copies AS NOT MATERIALIZED (
          SELECT body, text, generate_series(1, 1500)
          FROM (SELECT ('["' || repeat('x', 20000) || '"]')::jsonb body, repeat('0123456789', 20000) AS text OFFSET 0) s)
        """
            + query;

    assertThat(countTasks(sql)).isGreaterThan(countTasks(sql.replace("20000", "1")) + 30);
  }

  @Test
  void yieldsBetweenTheDdlStatementsOfABlock() {
    client.executeQuery("BEGIN; CREATE TABLE t0 (id int)");
    client.clearResults("");
    var result =
        client.session.executeQuery(
            "CREATE TABLE t1 (id int); CREATE TABLE t2 (id int); CREATE TABLE t3 (id int)");

    simulation.runUntil(() -> !client.commandTags.isEmpty());

    assertThat(client.commandTags).hasSize(1);
    simulation.await(result);
  }

  /** The smallest count of several runs excludes the cluster's periodic tasks. */
  private int countTasks(String query) {
    return IntStream.range(0, 3).map(_ -> countTasksOfOneRun(query)).min().orElseThrow();
  }

  private int countTasksOfOneRun(String query) {
    var result = client.session.executeQuery(query);
    int[] taskCount = {0};
    simulation.runUntil(() -> ++taskCount[0] > 0 && result.isDone());
    simulation.await(result);
    return taskCount[0];
  }
}
