package io.kindb.simulator;

import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.runtime.Simulation;

/** Three simulated nodes, and two sessions on different nodes. */
abstract class TwoClientTestBase {
  final SimulatedCluster cluster = SimulatedCluster.start(1, 3, 8);
  final Simulation simulation = cluster.getSimulation();
  final SimulatedConnection client = cluster.connect(0);
  final SimulatedConnection otherClient = cluster.connect(1);

  long countRows(String source) {
    return (Long) otherClient.query("SELECT count(*) FROM " + source).getFirst().getFirst();
  }
}
