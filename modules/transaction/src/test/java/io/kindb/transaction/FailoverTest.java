package io.kindb.transaction;

import static io.kindb.transaction.Statements.insertRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Promise;
import io.kindb.simulator.runtime.SimulatedNode;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A statement that touches every partition succeeds within a second of a node's failure. */
class FailoverTest extends IntegrityTestBase {
  private static final long FAILOVER_MILLIS = 1_000;

  @Test
  void killedNode() {
    checkFailover(SimulatedNode::kill);
    cluster.startNode(1);
  }

  @Test
  void pausedNode() {
    checkFailover(SimulatedNode::pause);
    cluster.getNode(1).resume();
  }

  @Test
  void isolatedNode() {
    checkFailover(node -> cluster.simulation.getNetwork().isolate(node));
    cluster.simulation.getNetwork().heal();
  }

  private void checkFailover(Consumer<SimulatedNode> fault) {
    startTracker();
    fault.accept(cluster.getNode(1));
    Promise<Integer> insert =
        client.start(insertRows("users", 200, number -> new Integer[] {10 + number}));
    cluster.simulation.runFor(FAILOVER_MILLIS);
    assertThat(insert.getValue()).isEqualTo(200);
  }
}
