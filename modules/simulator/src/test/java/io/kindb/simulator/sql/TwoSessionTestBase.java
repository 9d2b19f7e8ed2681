package io.kindb.simulator.sql;

import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.runtime.Simulation;

/** Three simulated nodes, and two recorded sessions on different nodes. */
abstract class TwoSessionTestBase {
  final SimulatedCluster cluster = SimulatedCluster.start(1, 3, 4);
  final Simulation simulation = cluster.getSimulation();
  final RecordingClient client = new RecordingClient(simulation, cluster.getSessionFactory(0));
  final RecordingClient other = new RecordingClient(simulation, cluster.getSessionFactory(1));
}
