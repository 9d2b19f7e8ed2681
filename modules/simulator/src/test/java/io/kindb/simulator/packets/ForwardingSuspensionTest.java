package io.kindb.simulator.packets;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.ReadBatch;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.runtime.Simulation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A forwarded read without an answer suspends a gateway's forwarding, unless it was only late. */
class ForwardingSuspensionTest {
  private static final int NODE_COUNT = 9;
  private static final int CHILD_COUNT = 40;

  private final SimulatedCluster cluster = SimulatedCluster.startWithOneLoop(1, NODE_COUNT, 90);
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedConnection connection = cluster.connect(0);
  private int indexLeaderIndex;
  private boolean isScanForwarded;

  @BeforeEach
  void createTables() {
    connection.query(
        """
        CREATE TABLE tasks (id int PRIMARY KEY);
        CREATE TABLE comments (id int PRIMARY KEY, task_id int REFERENCES tasks, body text);
        INSERT INTO tasks VALUES (1);
        INSERT INTO comments SELECT id, 1 FROM generate_series(1, %d) id
        """
            .formatted(CHILD_COUNT));
    simulation.runFor(20_000);
    simulation.setCallObserver(
        (server, _, request, _) -> {
          if (request instanceof ReadBatch batch) {
            for (ReadBatch.Item item : batch.items()) {
              if (item.request() instanceof PartitionRequest.ScanEntries scan) {
                indexLeaderIndex = server.getIndex();
                isScanForwarded = scan.rowRecipient() != null;
              }
            }
          }
        });
    isListForwarded();
    assertThat(isListForwarded()).isTrue();
  }

  @Test
  void lateAnswersEndTheSuspension() {
    var machine = cluster.getMachine(findRowNodeIndex());
    machine.pause();
    simulation.schedule(150, machine::resume);
    assertThat(isListForwarded()).isTrue();
    simulation.runFor(600);

    assertThat(isListForwarded()).isTrue();
  }

  @Test
  void lostAnswersSuspendTheForwardingForThreeSeconds() {
    int rowNodeIndex = findRowNodeIndex();
    cluster.getMachine(rowNodeIndex).pause();
    simulation.schedule(50, () -> cluster.killNode(rowNodeIndex));
    assertThat(isListForwarded()).isTrue();
    simulation.runFor(600);
    assertThat(isListForwarded()).isFalse();

    simulation.runFor(3_000);
    assertThat(isListForwarded()).isTrue();
  }

  /** Returns a node that is neither the gateway nor the leader of the index. */
  private int findRowNodeIndex() {
    return indexLeaderIndex == 1 ? 2 : 1;
  }

  private boolean isListForwarded() {
    isScanForwarded = false;
    assertThat(connection.query("SELECT * FROM comments WHERE task_id = 1")).hasSize(CHILD_COUNT);
    return isScanForwarded;
  }
}
