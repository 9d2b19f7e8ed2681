package io.kindb.simulator.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;

/**
 * A long statement divides its work, measured in allocated bytes, among turns of its event loop.
 */
class StatementYieldTest extends MemoryTestBase {
  @Test
  void rowsWithManyCorrelatedSubqueriesYield() {
    checkYields(
        "SELECT sum(cardinality(ARRAY[%s])) FROM generate_series(1, 1000) g"
            .formatted(formatList("(SELECT g + %d)", 500)));
  }

  @Test
  void windowAggregateYieldsWithinOneGroupOfPeers() {
    checkYields(
        """
        SELECT sum(CASE g WHEN 1 THEN repeat('9', 20000)::numeric ELSE 1 END) OVER () > 0
        FROM generate_series(1, 20000) g LIMIT 1""");
  }

  @Test
  void subqueriesShareOneScanOfASystemRelation() {
    String sql = "SELECT sum((SELECT g FROM pg_attribute LIMIT 1)) FROM generate_series(1, %d) g";
    long singleRunBytes = measureTurnBytes(sql.formatted(1)).getSum();

    assertThat(measureTurnBytes(sql.formatted(50)).getSum()).isLessThan(5 * singleRunBytes);
  }

  @Test
  void loopsOverLargeValuesYield() {
    String body =
        "BEGIN FOR step IN 1..40 LOOP PERFORM length(repeat('x', 1000000 + step)); END LOOP; END";
    cluster.waitUntilLatestVersionIsActive();
    client.executeQuery(
        "CREATE FUNCTION run_loop() RETURNS void LANGUAGE plpgsql AS $$ %s $$".formatted(body));

    checkYields("DO $$ %s $$".formatted(body));
    checkYields("SELECT run_loop()");
  }

  private void checkYields(String sql) {
    LongSummaryStatistics iterationBytes = measureTurnBytes(sql);

    assertThat(iterationBytes.getMax()).isLessThan(iterationBytes.getSum() / 4);
  }

  /** The simulator runs all nodes on the calling thread. The first run loads classes and plans. */
  private LongSummaryStatistics measureTurnBytes(String sql) {
    client.executeQuery(sql);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    var iterationBytes = new LongSummaryStatistics();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    var result = client.session.executeQuery(sql);
    simulation.runUntil(
        () -> {
          iterationBytes.accept(
              threads.getCurrentThreadAllocatedBytes() - startBytes - iterationBytes.getSum());
          return result.isDone();
        });
    simulation.await(result);
    return iterationBytes;
  }
}
