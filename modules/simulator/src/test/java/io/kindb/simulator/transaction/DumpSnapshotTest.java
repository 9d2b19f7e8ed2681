package io.kindb.simulator.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.SqlState;
import io.kindb.control.AdminRequest;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The events that the snapshot of a dump must survive from its first statement on. */
class DumpSnapshotTest {
  private final SimulatedCluster cluster = SimulatedCluster.start(1, 4, 8);
  private final SimulatedConnection writer = cluster.connect(0);
  private final SimulatedConnection reader = cluster.connect(0);

  @BeforeEach
  void takeSnapshot() {
    writer.query("CREATE TABLE tasks (id int PRIMARY KEY)");
    writer.query("INSERT INTO tasks SELECT generate_series(1, 100)");
    cluster.getSimulation().runFor(30_000);
    reader.query("SET retain_catalog = on; BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
    reader.query("SELECT 1");
  }

  @Test
  void survivesImmediateDropTable() {
    writer.query("DROP TABLE tasks");
    cluster.getSimulation().runFor(5_000);
    assertSnapshotIsReadable();
  }

  @Test
  void survivesPauseThatExceedsTheRequestTimeout() {
    writer.query("DELETE FROM tasks");
    cluster.getSimulation().runFor(5_000);
    cluster.getMachine(1).pause();
    var count = reader.execute("SELECT count(*) FROM tasks");
    cluster.getSimulation().runFor(25_000);
    cluster.getMachine(1).resume();
    cluster.getSimulation().await(count);
    assertSnapshotIsReadable();
  }

  @Test
  void delaysTheEndOfADecommission() {
    startDecommission();
    assertSnapshotIsReadable();

    reader.query("COMMIT");
    cluster.getSimulation().runFor(10_000);
    assertThat(cluster.isRemoved(3)).isTrue();
  }

  @Test
  void delaysADecommissionByAtMostAnHour() {
    startDecommission();
    cluster.getSimulation().runFor(3_480_000);
    assertSnapshotIsReadable();
    cluster.getSimulation().runFor(130_000);
    assertThat(cluster.isRemoved(3)).isTrue();
  }

  @Test
  void delaysAShutdownUntilItEnds() {
    writer.query("DELETE FROM tasks");
    cluster.getSimulation().await(cluster.getNode(1).handOverLeaderships());
    var pinReleases = cluster.getNode(1).awaitPinReleases();
    cluster.getSimulation().runFor(8_000);
    assertSnapshotIsReadable();
    assertThat(pinReleases.isDone()).isFalse();
    reader.query("COMMIT");
    cluster.getSimulation().runFor(500);
    assertThat(pinReleases.isDone()).isTrue();
  }

  @Test
  void delaysAShutdownByAtMostTenSeconds() {
    var pinReleases = cluster.getNode(1).awaitPinReleases();
    cluster.getSimulation().runFor(10_500);
    assertThat(pinReleases.isDone()).isTrue();
  }

  @Test
  void survivesPauseOfALeavingNode() {
    startDecommission();
    cluster.getMachine(3).pause();
    cluster.getSimulation().runFor(15_000);
    cluster.getMachine(3).resume();
    cluster.getSimulation().runFor(5_000);
    assertSnapshotIsReadable();
  }

  @Test
  void delaysTheDecommissionOfItsReadersNode() {
    reader.query("COMMIT");
    int nodeIndex = cluster.addNode();
    while (!cluster.isReady(nodeIndex)) {
      cluster.getSimulation().runFor(1);
    }
    cluster
        .connect(nodeIndex)
        .query(
            "SET retain_catalog = on; BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT 1");

    cluster
        .getSimulation()
        .await(cluster.callAdmin(new AdminRequest.Decommission(cluster.getNodeId(nodeIndex))));
    cluster.getSimulation().runFor(90_000);

    assertThat(cluster.isRemoved(nodeIndex)).isFalse();
  }

  @Test
  void laterSnapshotsDoNotDelayTheDecommissionOfTheirNode() {
    startDecommission();
    SimulatedConnection laterReader = cluster.connect(3);
    laterReader.query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM tasks");
    cluster.getSimulation().runFor(2_000);
    assertSnapshotIsReadable();

    reader.query("COMMIT");
    cluster.getSimulation().runFor(10_000);

    assertThat(cluster.isRemoved(3)).isTrue();
  }

  @Test
  void delaysTheDecommissionOfAStoppedNodeByAMinute() {
    startDecommission();
    cluster.killNode(3);
    cluster.getSimulation().runFor(58_000);
    assertThat(writer.query("SELECT node_id FROM kindb.nodes")).hasSize(4);
    cluster.getSimulation().runFor(4_000);
    assertThat(writer.query("SELECT node_id FROM kindb.nodes")).hasSize(3);
  }

  @Test
  void stopsDelayingADecommissionAfterItsReadersNodeCrashes() {
    startDecommission();
    assertSnapshotIsReadable();
    cluster.killNode(0);
    cluster.startNode(0);

    cluster.getSimulation().runFor(55_000);

    assertThat(cluster.isRemoved(3)).isTrue();
  }

  @Test
  void failsAfterTheLossOfANode() {
    writer.query("DELETE FROM tasks");
    cluster.getSimulation().runFor(5_000);
    cluster.killNode(1);
    var count = reader.execute("SELECT count(*) FROM tasks");
    cluster.getSimulation().runFor(90_000);
    assertThat(count.getValue().getSqlState()).isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  @Test
  void survivesBriefShortageOfScanMemory() {
    writer.query("CREATE TABLE files (id int PRIMARY KEY, body text)");
    for (int id = 0; id < 4; id++) {
      writer.query("INSERT INTO files VALUES (%d, repeat('x', 3000000))".formatted(id));
    }
    reader.query("COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
    List<SimulatedConnection> others = Stream.generate(() -> cluster.connect(0)).limit(12).toList();
    others.forEach(other -> other.awaitResult("BEGIN; DECLARE c CURSOR FOR TABLE files; FETCH c"));

    var result = reader.execute("TABLE files");
    cluster.getSimulation().runFor(1_000);
    others.forEach(SimulatedConnection::close);

    assertThat(cluster.getSimulation().await(result).error()).isNull();
  }

  @Test
  void failsAtItsStartUnlessEveryPartitionPinsIt() {
    reader.query("COMMIT");
    cluster
        .getSimulation()
        .setCallDelay(
            request ->
                request instanceof PartitionRequest.Envelope(_, PartitionRequest.Pin _, _)
                    ? 8_000
                    : 0);
    var snapshot = reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT 1");
    cluster.getSimulation().runFor(200);

    writer.query("DELETE FROM tasks");

    assertThat(cluster.getSimulation().await(snapshot).getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }

  private void startDecommission() {
    writer.query("DELETE FROM tasks");
    cluster.getSimulation().runFor(5_000);
    cluster
        .getSimulation()
        .await(cluster.callAdmin(new AdminRequest.Decommission(cluster.getNodeId(3))));
    cluster.getSimulation().runFor(90_000);
  }

  private void assertSnapshotIsReadable() {
    assertThat(reader.query("SELECT count(*) FROM tasks")).containsExactly(List.of(100L));
  }
}
