package io.kindb.simulator.packets;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.partition.protocol.PartitionResponse;
import io.kindb.partition.protocol.TransactionId;
import io.kindb.runtime.Network;
import io.kindb.runtime.WorkClass;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SimulatedGateway;
import io.kindb.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The outcomes of inserts through a gateway, which have no responses of their own. */
class OutcomeBatchTest {
  private final SimulatedCluster cluster = SimulatedCluster.startWithOneLoop(1, 3, 16);
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedGateway gateway = cluster.addGateway();
  private final List<PartitionRequest<?>> gatewayRequests = new ArrayList<>();
  private SimulatedConnection client;
  private int recoveryCount;
  private int lastId;

  @BeforeEach
  void createTables() {
    cluster.waitUntilReady();
    client = gateway.connect();
    client.query("CREATE TABLE parents (id int PRIMARY KEY); INSERT INTO parents VALUES (0)");
    client.query("CREATE TABLE children (id int PRIMARY KEY, parent_id int REFERENCES parents)");
    simulation.runFor(20_000);
    simulation.setCallObserver(
        (_, sourceNodeId, request, _) -> {
          if (request instanceof PartitionRequest.Envelope envelope) {
            if (sourceNodeId == gateway.getNodeId()) {
              gatewayRequests.add(envelope.request());
            }
            // A cleanup query only asks whether an outcome can be forgotten.
            if (envelope.request() instanceof PartitionRequest.RecoverVote
                && envelope.workClass() != WorkClass.CLEANUP) {
              recoveryCount++;
            }
          }
        });
  }

  @Test
  void receiptsReplaceTheResponses() {
    long timestamp = insertChildren().timestamp();
    simulation.runFor(1_000);

    assertThat(isReportedResolved(timestamp)).isTrue();
    simulation.runFor(5_000);
    assertThat(gatewayRequests).noneMatch(PartitionRequest.Resolve.class::isInstance);
    assertThat(recoveryCount).isZero();
  }

  @Test
  void outcomeThatIsNotDurableGetsNoReceiptAndIsRepeated() {
    simulation.setCallOverride(
        request ->
            request instanceof PartitionRequest.Envelope(_, PartitionRequest.Resolve _, _)
                ? new PartitionResponse.NotLeader(Network.NO_NODE)
                : null);
    long timestamp = insertChildren().timestamp();
    simulation.runFor(800);
    simulation.setCallOverride(_ -> null);
    assertThat(isReportedResolved(timestamp)).isFalse();

    simulation.runFor(4_000);
    assertThat(isReportedResolved(timestamp)).isTrue();
  }

  @Test
  void outcomesTakeTheDetourAroundAFailedLink() {
    simulation.getNetwork().block(gateway.getMachine(), cluster.getMachine(0));
    insertChildren();
    simulation.runFor(10_000);
    recoveryCount = 0;

    insertChildren();
    simulation.runFor(3_000);
    assertThat(recoveryCount).isZero();
  }

  /** Returns the id of a commit in most partitions. */
  private TransactionId insertChildren() {
    client.query(
        "INSERT INTO children SELECT id, 0 FROM generate_series(%d, %d) id"
            .formatted(lastId + 1, lastId + 20));
    lastId += 20;
    return findLastPrepare().id();
  }

  private boolean isReportedResolved(long timestamp) {
    client.query("INSERT INTO parents VALUES (%d)".formatted(++lastId));
    PartitionRequest.ResolvedRange range = findLastPrepare().resolved();
    return range.start() <= timestamp && timestamp < range.end();
  }

  private PartitionRequest.Prepare findLastPrepare() {
    return (PartitionRequest.Prepare)
        gatewayRequests.reversed().stream()
            .filter(PartitionRequest.Prepare.class::isInstance)
            .findFirst()
            .orElseThrow();
  }
}
