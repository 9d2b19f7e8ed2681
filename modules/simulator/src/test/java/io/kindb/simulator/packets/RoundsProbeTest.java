package io.kindb.simulator.packets;

import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.runtime.NetworkConditions;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RoundsProbeTest {
  @Test
  void measure() {
    var cluster = SimulatedCluster.startWithOneLoop(1, 48, 4_096);
    var simulation = cluster.getSimulation();
    var traffic =
        new MixTraffic(cluster, new TrackerTables(cluster.connect(0), new SplittableRandom(1)));
    simulation.runFor(20_000);
    simulation.getNetwork().setConditions(new NetworkConditions(1_000, 1_000, 0, 0, 0, 0));
    traffic.run(10, 500);
    System.out.println("RESULT cheap 10k " + traffic.run(10, 1000));
    simulation.getNetwork().setConditions(new NetworkConditions(600, 1_600, 0, 0, 0, 0));
    simulation.getNetwork().setFrameCostMicros(65);
    traffic.run(50, 500);
    System.out.println("RESULT costly 50k " + traffic.run(50, 300));
  }
}
