package io.kindb.simulator.packets;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.LoopScan;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.NetworkConditions;
import io.kindb.simulator.runtime.Simulation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which commits wait for the barrier of a statement's global snapshot, while its close is late. */
class TableScopeTest {
  private static final long CLOSE_DELAY_MILLIS = 20;

  /** A sequence call rules out an attempt without a global snapshot. */
  private static final String SCAN = "SELECT count(*), nextval('numbers') FROM %s";

  private final SimulatedCluster cluster = SimulatedCluster.startWithOneLoop(1, 3, 16);
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedConnection reader = cluster.connect(0);
  private final SimulatedConnection writer = cluster.connect(1);
  private int closeCount;

  @BeforeEach
  void createRows() {
    writer.query(
        """
        CREATE SEQUENCE numbers;
        CREATE TABLE counters (id int PRIMARY KEY, value int);
        CREATE TABLE projects (id int PRIMARY KEY, value int);
        CREATE TABLE tasks (id int PRIMARY KEY, project_id int REFERENCES projects ON DELETE CASCADE);
        CREATE FUNCTION count_counters() RETURNS bigint STABLE LANGUAGE sql AS 'SELECT count(*) FROM counters'
        """);
    writer.query(
        "INSERT INTO counters VALUES (1, 0); INSERT INTO projects VALUES (1, 0), (2, 0); INSERT INTO tasks VALUES (3, 1)");
    simulation.runFor(2_000);
    simulation.getNetwork().setConditions(new NetworkConditions(50, 100, 0, 0, 0, 0));
    simulation.setCallDelay(
        request -> {
          boolean isClose =
              request instanceof LoopScan merged
                  && merged.scan().time() instanceof ReadTime.CloseBarrier;
          closeCount += isClose ? 1 : 0;
          return isClose ? CLOSE_DELAY_MILLIS : 0;
        });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          tasks                       | UPDATE counters SET value = 1 WHERE id = 1 | false
          tasks                       | DELETE FROM counters WHERE id = 1          | false
          tasks                       | UPDATE projects SET value = 1 WHERE id = 1 | false
          tasks                       | INSERT INTO tasks VALUES (4, 2)            | true
          tasks                       | DELETE FROM projects WHERE id = 1          | true
          projects                    | INSERT INTO tasks VALUES (4, 2)            | false
          tasks, counters             | UPDATE counters SET value = 1 WHERE id = 1 | true
          tasks, count_counters() AS n | UPDATE counters SET value = 1 WHERE id = 1 | true
          """)
  void commitWaitsOnlyIfItCanChangeTheResult(String source, String write, boolean isDelayed) {
    Promise<SqlResult> result = reader.execute(SCAN.formatted(source));
    assertThat(isDelayedByNextBarrier(write)).isEqualTo(isDelayed);
    simulation.await(result).requireSuccess();
  }

  @Test
  void transactionDelaysEveryTable() {
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM tasks WHERE id = 3");
    assertThat(isDelayedByNextBarrier("UPDATE counters SET value = 1 WHERE id = 1")).isTrue();
  }

  @Test
  void sharedBarrierHasTheTablesOfAllItsReaders() {
    Promise<SqlResult> first = reader.execute(SCAN.formatted("tasks"));
    simulation.runUntil(() -> closeCount == cluster.getNodeCount());
    cluster.connect(0).execute(SCAN.formatted("projects"));
    simulation.runFor(1);
    cluster.connect(0).execute(SCAN.formatted("counters"));
    closeCount = 0;
    assertThat(isDelayedByNextBarrier("UPDATE counters SET value = 1 WHERE id = 1")).isTrue();
    simulation.await(first).requireSuccess();
  }

  private boolean isDelayedByNextBarrier(String write) {
    simulation.runUntil(() -> closeCount > 0);
    long startMillis = simulation.getNowMillis();
    writer.query(write);
    return simulation.getNowMillis() - startMillis > CLOSE_DELAY_MILLIS / 2;
  }
}
