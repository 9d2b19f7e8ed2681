package io.kindb.simulator.failure;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.control.metadata.MetadataRequest;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.runtime.Simulation;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class WatchTimeoutTest {
  private static final int NODE_COUNT = 32;
  private static final long BUCKET_MILLIS = 50;

  @Test
  void watchesThatStartTogetherExpireAtDifferentTimes() {
    SimulatedCluster cluster = SimulatedCluster.startWithOneLoop(1, NODE_COUNT, NODE_COUNT);
    Simulation simulation = cluster.getSimulation();
    simulation.runFor(5_000);
    cluster.connect(0).query("CREATE TABLE workspaces (id int PRIMARY KEY)");
    simulation.runFor(500);

    var watchCountsByBucket = new TreeMap<Long, Integer>();
    simulation.addCallObserver(
        (_, _, request, _) -> {
          if (request instanceof MetadataRequest.Watch) {
            watchCountsByBucket.merge(simulation.getNowMillis() / BUCKET_MILLIS, 1, Integer::sum);
          }
        });
    simulation.runFor(5_000);

    assertThat(watchCountsByBucket.values())
        .isNotEmpty()
        .allSatisfy(watchCount -> assertThat(watchCount).isLessThan(NODE_COUNT / 3));
  }
}
