package io.kindb.simulator.packets;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.BarrierRequest;
import io.kindb.partition.protocol.LoopScan;
import io.kindb.partition.protocol.ReadTime;
import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.Simulation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The global snapshots of all nodes share barriers, but none that began before them (I6). */
class SharedBarrierTest {
  private static final int NODE_COUNT = 6;
  private static final int ROW_COUNT = 12;

  private final SimulatedCluster cluster = SimulatedCluster.start(1, NODE_COUNT, 32);
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedConnection writer = cluster.connect(0);

  @BeforeEach
  void createRows() {
    writer.query("CREATE TABLE counters (id int PRIMARY KEY, value int)");
    writer.query("INSERT INTO counters SELECT generate_series(1, %d), 0".formatted(ROW_COUNT));
    simulation.runFor(5_000);
  }

  @Test
  void concurrentSnapshotsOfAllNodesShareBarriers() {
    simulation.await(startBlocks(10 * NODE_COUNT));
    var counter = new GlobalBarrierCounter(simulation);

    List<SqlResult> results = simulation.await(startBlocks(20 * NODE_COUNT));

    assertThat(results).allSatisfy(result -> assertThat(result.rows()).hasToString("[[0]]"));
    assertThat(counter.takeCount()).isBetween(1, 3);
  }

  @Test
  void snapshotDoesNotJoinABarrierThatIsClosing() {
    int leaderId = cluster.findClusterView(0).getReplicaNodeIds(2)[0];
    simulation.setCallDelayByServer(
        (server, request) ->
            request instanceof LoopScan merged
                    && merged.scan().time() instanceof ReadTime.CloseBarrier
                    && cluster.getNodeId(server.getIndex()) == leaderId
                ? 60
                : 0);
    int overlapCount = 0;
    for (int id = 1; id <= ROW_COUNT; id++) {
      simulation.runFor(2_000);
      simulation.await(startBlocks(10 * NODE_COUNT));
      simulation.runFor(500);
      Promise<SqlResult> earlierBlock = cluster.connect(1).execute(formatBlock(id));
      simulation.runFor(15);
      writer.query("UPDATE counters SET value = 1 WHERE id = " + id);
      overlapCount += earlierBlock.isDone() ? 0 : 1;

      assertThat(cluster.connect(2).query(formatBlock(id))).hasToString("[[1]]");
    }
    assertThat(overlapCount).isPositive();
  }

  @Test
  void snapshotsOutlastACoordinatorThatDoesNotAnswer() {
    simulation.await(startBlocks(10 * NODE_COUNT));
    simulation.setCallDelay(request -> request instanceof BarrierRequest ? 600_000 : 0);
    long startMillis = simulation.getNowMillis();

    simulation.await(startBlocks(NODE_COUNT)).forEach(SqlResult::requireSuccess);

    assertThat(simulation.getNowMillis() - startMillis).isBetween(1_000L, 1_500L);
  }

  private Promise<List<SqlResult>> startBlocks(int count) {
    return Promise.all(
        IntStream.range(0, count)
            .mapToObj(index -> cluster.connect(index % NODE_COUNT).execute(formatBlock(1)))
            .toList());
  }

  private static String formatBlock(int id) {
    return "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT value FROM counters WHERE id = %d; COMMIT"
        .formatted(id);
  }
}
