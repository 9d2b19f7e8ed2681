package io.kindb.simulator.failure;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.runtime.Promise;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.TwoClientTestBase;
import io.kindb.simulator.runtime.SimulatedProcess;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The rate that decides whether a starting node warms up. */
class PeerStatementRateTest extends TwoClientTestBase {
  private static final int STARTING_INDEX = 2;

  @BeforeEach
  void serveStatements() {
    runStatements(client);
  }

  @Test
  void peersThatServedThroughoutCount() {
    cluster.killNode(STARTING_INDEX);

    assertThat(restartAndMeasureRate()).isGreaterThan(5);
  }

  @Test
  void peersThatRestartedTooDoNotCount() {
    for (int index = 0; index < cluster.getNodeCount(); index++) {
      cluster.crashNode(index);
    }

    assertThat(restartAndMeasureRate()).isZero();
  }

  /** The first node serves for 12 s, as while the starting one opens a large store. */
  private double restartAndMeasureRate() {
    for (int index = 0; index < cluster.getNodeCount(); index++) {
      cluster.startNode(index);
    }
    SimulatedProcess process = cluster.getMachine(STARTING_INDEX).getProcess();
    long startMicros = process.getWallClockMicros();
    cluster.waitUntilReady();
    runStatements(cluster.connect(0));
    var rate = new Promise<Double>();
    process
        .getEventLoop(0)
        .execute(
            () ->
                cluster
                    .getNode(STARTING_INDEX)
                    .measurePeerStatementRate(startMicros)
                    .forwardTo(rate));
    return simulation.await(rate);
  }

  private void runStatements(SimulatedConnection connection) {
    for (int count = 0; count < 120; count++) {
      connection.query("SELECT 1");
      simulation.runFor(100);
    }
  }
}
