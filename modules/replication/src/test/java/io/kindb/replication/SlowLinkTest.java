package io.kindb.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.simulator.runtime.SimulatedProcess;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SlowLinkTest {
  @Test
  void snapshotOfWideValuesKeepsTheLinkUp() {
    TestCluster cluster = TestCluster.createWithGroups(1, 4, 1, ReplicationOptions.DEFAULT);
    byte[] value = cluster.createCommand(5_000_000);
    byte[] key = TestStateMachine.getKey(0, value);
    for (TestNode node : cluster.nodes.subList(0, 3)) {
      SimulatedProcess process = node.machine.getProcess();
      process.getStorage().getSession(process.getEventLoop(0)).put(key, value);
    }
    cluster.simulation.getNetwork().setBytesPerSecond(1_000_000);

    cluster.getNode(1).getHost(0).reconfigureGroup(0, 1, List.of(1, 2, 4), 1);
    cluster.simulation.runFor(10_000);

    assertThat(cluster.getNode(4).installedSnapshotCount).isEqualTo(1);
    assertThat(cluster.getNode(4).getStorage(0).get(key)).isEqualTo(value);
  }
}
