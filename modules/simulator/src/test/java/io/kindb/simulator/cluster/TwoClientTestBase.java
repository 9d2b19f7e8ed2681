package io.kindb.simulator.cluster;

import io.kindb.simulator.runtime.Simulation;

/** Three simulated nodes, and two sessions on different nodes. */
public abstract class TwoClientTestBase {
  public final SimulatedCluster cluster;
  public final Simulation simulation;
  public final SimulatedConnection client;
  public final SimulatedConnection otherClient;

  public TwoClientTestBase() {
    this(SimulatedCluster.start(1, 3, 8));
  }

  public TwoClientTestBase(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulation = cluster.getSimulation();
    client = cluster.connect(0);
    otherClient = cluster.connect(1);
  }

  public long countRows(String source) {
    return (Long) otherClient.query("SELECT count(*) FROM " + source).getFirst().getFirst();
  }
}
