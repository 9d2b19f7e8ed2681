package io.kindb.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import java.util.List;
import org.junit.jupiter.api.Test;

class CheckViewTest {
  @Test
  void reportsReplicasThatWereNotCompared() {
    SimulatedCluster cluster = SimulatedCluster.start(1, 3, 4);
    SimulatedConnection connection = cluster.connect(0);
    assertThat(connection.query("SELECT * FROM kindb.check")).isEmpty();

    cluster.killNode(2);
    cluster.getSimulation().runFor(5_000);
    assertThat(connection.query("SELECT kind, detail FROM kindb.check"))
        .containsExactly(
            List.of(
                "unchecked_replicas",
                "4 replicas were not compared, because they are down, behind or moving."));
  }
}
