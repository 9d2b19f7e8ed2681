package io.kindb.simulator;

import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.runtime.Simulation;

/** Three simulated nodes, and two sessions on different nodes. */
abstract class TwoClientTestBase {
  final SimulatedCluster cluster;
  final Simulation simulation;
  final SimulatedConnection client;
  final SimulatedConnection otherClient;

  TwoClientTestBase() {
    this(SimulatedCluster.start(1, 3, 8));
  }

  TwoClientTestBase(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
    client = cluster.connect(0);
    otherClient = cluster.connect(1);
  }

  long countRows(String source) {
    return (Long) otherClient.query("SELECT count(*) FROM " + source).getFirst().getFirst();
  }
}
