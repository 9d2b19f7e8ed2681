package io.kindb.simulator.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;

/**
 * A large commit is divided among many turns of its event loop. Work is counted in allocated bytes,
 * which cover every pass without a counter in it. One node is both gateway and leader.
 */
class LargeCommitTest {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private final SimulatedCluster cluster = SimulatedCluster.startWithOneLoop(1, 1, 64);

  @Test
  void noIterationDoesMuchOfTheWork() {
    cluster.killNode(0);
    cluster.getMachine(0).setMemoryBudgetBytes(256 << 20);
    cluster.startNode(0);
    cluster.waitUntilReady();
    SimulatedConnection client = cluster.connect(0);
    client.query("CREATE TABLE projects (id int PRIMARY KEY)");
    client.query(
        "CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects, code int UNIQUE)");
    client.query("INSERT INTO projects SELECT generate_series(0, 99)");

    for (String sql :
        List.of(
            "INSERT INTO tasks SELECT n, n % 100, n FROM generate_series(1, 50000) n",
            "UPDATE tasks SET code = -code, project_id = 99 - project_id")) {
      LongSummaryStatistics iterationBytes = measureIterations(client.execute(sql));
      assertThat(iterationBytes.getMax()).as(sql).isLessThan(iterationBytes.getSum() / 15);
    }
    assertThat(client.query("SELECT count(*) FROM tasks WHERE code < 0"))
        .containsExactly(List.of(50_000L));
  }

  /** Also covers the turns that apply the outcome after the client's response. */
  private LongSummaryStatistics measureIterations(Promise<SqlResult> result) {
    var iterationBytes = new LongSummaryStatistics();
    long[] previousBytes = {THREADS.getCurrentThreadAllocatedBytes()};
    Runnable recordIteration =
        () -> {
          long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes();
          iterationBytes.accept(allocatedBytes - previousBytes[0]);
          previousBytes[0] = allocatedBytes;
        };
    Promise<Boolean> applied = new Promise<>();
    result.onValue(_ -> cluster.getSimulation().schedule(500, () -> applied.complete(true)));
    cluster
        .getSimulation()
        .runUntil(
            () -> {
              recordIteration.run();
              return applied.isDone();
            });
    assertThat(result.getValue().error()).isNull();
    return iterationBytes;
  }
}
