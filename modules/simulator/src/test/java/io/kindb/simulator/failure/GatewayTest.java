package io.kindb.simulator.failure;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.control.metadata.MetadataRequest;
import io.kindb.kvclient.ClusterView;
import io.kindb.partition.PartitionHost;
import io.kindb.partition.leader.cascade.CascadeThresholds;
import io.kindb.runtime.ClusterVersion;
import io.kindb.runtime.HybridClock;
import io.kindb.runtime.Network;
import io.kindb.runtime.ProcessIds;
import io.kindb.runtime.Promise;
import io.kindb.server.Node;
import io.kindb.simulator.cluster.SimulatedCluster;
import io.kindb.simulator.cluster.SimulatedConnection;
import io.kindb.simulator.cluster.SimulatedGateway;
import io.kindb.simulator.cluster.SqlResult;
import io.kindb.simulator.runtime.SimulatedNode;
import io.kindb.simulator.runtime.Simulation;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The membership of gateways, on three nodes that all hold the metadata group. */
class GatewayTest {
  private static final long REMOVAL_DEADLINE_MILLIS = 10_000;

  private final SimulatedCluster cluster = SimulatedCluster.start(1, 3, 4);
  private final Simulation simulation = cluster.getSimulation();
  private final SimulatedGateway gateway = cluster.addGateway();
  private final SimulatedConnection nodeClient = cluster.connect(0);

  @BeforeEach
  void createTable() {
    cluster.waitUntilReady();
    nodeClient.query("CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"kill", "pause", "isolation"})
  void silentGatewayDelaysLocksAndSchemaChangesBriefly(String fault) {
    gateway.connect().query("BEGIN; SELECT pg_advisory_lock(1); SELECT * FROM t FOR UPDATE");
    gateway.connect().query("BEGIN; CREATE TABLE staged (id int)");
    switch (fault) {
      case "kill" -> gateway.kill();
      case "pause" -> gateway.getMachine().pause();
      default -> simulation.getNetwork().isolate(gateway.getMachine());
    }
    List<Promise<SqlResult>> results =
        Stream.of(
                "SELECT pg_advisory_lock(1)",
                "BEGIN; DELETE FROM t; COMMIT",
                "CREATE TABLE other (id int)")
            .map(sql -> cluster.connect(0).execute(sql))
            .toList();

    simulation.runFor(REMOVAL_DEADLINE_MILLIS);
    assertThat(results)
        .allMatch(Promise::isDone)
        .allMatch(result -> result.getValue().error() == null);
    assertThat(listKnownGatewayIds()).isEmpty();
  }

  @Test
  void removalEndsTheRowLocksOfALargeTransaction() {
    for (int start = 2; start < 60_000; start += 10_000) {
      nodeClient.query(
          "INSERT INTO t SELECT generate_series(%d, %d)".formatted(start, start + 9_999));
    }
    gateway.connect().query("BEGIN; SELECT count(*) FROM (SELECT FROM t FOR UPDATE) locked");
    simulation.runFor(3_000);
    gateway.getMachine().pause();
    Promise<SqlResult> delete = nodeClient.execute("DELETE FROM t WHERE id = 1");

    simulation.runFor(REMOVAL_DEADLINE_MILLIS);
    assertThat(delete.isDone()).isTrue();
    assertThat(delete.getValue().requireSuccess().getRowCount()).isOne();
  }

  @Test
  void removalRecoversAWideCommit() {
    SimulatedCluster wide = SimulatedCluster.startWithOneLoop(1, 3, 256);
    SimulatedGateway writer = wide.addGateway();
    wide.waitUntilReady();
    wide.connect(0).query("CREATE TABLE t (id int PRIMARY KEY, body text)");
    Promise<SqlResult> insert =
        writer
            .connect()
            .execute("INSERT INTO t SELECT generate_series(1, 4000), repeat('x', 1000)");
    IntSupplier preparedCounter =
        () -> wide.listBacklogs().stream().mapToInt(PartitionHost.Backlog::preparedCount).sum();
    wide.getSimulation().runUntil(() -> preparedCounter.getAsInt() > 0);
    writer.getMachine().pause();

    wide.getSimulation().runFor(REMOVAL_DEADLINE_MILLIS);
    assertThat(insert.isDone()).isFalse();
    assertThat(preparedCounter.getAsInt()).isZero();
  }

  @Test
  void advisoryLockOutlastsSilenceUntilTheRemovalIsCommitted() {
    gateway.connect().query("SELECT pg_advisory_lock(1)");
    gateway.kill();
    Promise<SqlResult> lock = nodeClient.execute("SELECT pg_advisory_lock(1)");
    simulation.runUntil(lock::isDone);
    assertThat(listKnownGatewayIds()).isEmpty();
  }

  @Test
  void resumedGatewayHoldsItsClientsUntilItHasRejoinedWithTheNewCatalog() {
    int oldId = gateway.getNodeId();
    Node oldNode = gateway.getNode();
    gateway.getMachine().pause();
    simulation.runFor(REMOVAL_DEADLINE_MILLIS);
    nodeClient.query("ALTER TABLE t RENAME TO renamed");

    gateway.getMachine().resume();
    simulation.runUntil(
        () -> {
          assertThat(oldNode.mayBeRemovedGateway()).isTrue();
          return gateway.getNodeId() > oldId && gateway.isReady();
        });
    assertThat(gateway.connect().query("SELECT id FROM renamed")).containsExactly(List.of(1L));
  }

  @Test
  void pauseWithoutRemovalKeepsTheSessions() {
    SimulatedConnection client = gateway.connect();
    client.query("SELECT pg_advisory_lock(1)");
    gateway.getMachine().pause();
    simulation.runFor(4_500);
    gateway.getMachine().resume();
    simulation.runFor(100);

    assertThat(gateway.getNode().mayBeRemovedGateway()).isFalse();
    assertThat(client.query("SELECT pg_advisory_unlock(1)")).containsExactly(List.of(true));
  }

  @ParameterizedTest
  @ValueSource(strings = {"all paused", "followers killed", "all killed"})
  void outageOfTheMetadataGroupRemovesNoGateway(String fault) {
    int nodeId = gateway.getNodeId();
    int leaderIndex = cluster.listMetadataLeaders().getFirst();
    gateway.getMachine().pause();
    simulation.runFor(500);
    for (int index = 0; index < 3; index++) {
      if (fault.equals("all paused")) {
        cluster.getMachine(index).pause();
      } else if (fault.equals("all killed") || index != leaderIndex) {
        cluster.killNode(index);
      }
    }
    simulation.runFor(60_000);
    for (int index = 0; index < 3; index++) {
      cluster.startNode(index);
      cluster.getMachine(index).resume();
    }
    simulation.runFor(1_000);
    gateway.getMachine().resume();
    simulation.runFor(2 * REMOVAL_DEADLINE_MILLIS);

    assertThat(listKnownGatewayIds()).containsExactly(nodeId);
  }

  @Test
  void silentMetadataVotersRemoveNoGateway() {
    SimulatedCluster large =
        SimulatedCluster.startWithReplicas(
            1, 5, 4, 5, CascadeThresholds.DEFAULT, ClusterVersion.LATEST);
    List<SimulatedGateway> gateways = Stream.generate(large::addGateway).limit(12).toList();
    large.waitUntilReady();
    List<Integer> nodeIds = gateways.stream().map(SimulatedGateway::getNodeId).toList();
    for (int round = 0; round < 10; round++) {
      int leaderIndex = large.listMetadataLeaders().getFirst();
      List<SimulatedNode> machines =
          List.of(large.getMachine(leaderIndex), large.getMachine((leaderIndex + 1) % 5));
      machines.forEach(SimulatedNode::pause);
      var heardIds = new HashSet<Integer>();
      large
          .getSimulation()
          .setCallObserver(
              (machine, sourceNodeId, request, _) -> {
                if (request instanceof MetadataRequest.Watch
                    && large.getNode(machine.getIndex()).isMetadataLeader()) {
                  heardIds.add(sourceNodeId);
                }
              });
      large.getSimulation().runFor(5_000);
      assertThat(heardIds).as("heard with a margin of 2 s").containsAll(nodeIds);
      large.getSimulation().runFor(REMOVAL_DEADLINE_MILLIS);
      machines.forEach(SimulatedNode::resume);
      large.getSimulation().runFor(REMOVAL_DEADLINE_MILLIS / 2);
    }
    assertThat(gateways).extracting(SimulatedGateway::getNodeId).isEqualTo(nodeIds);
  }

  @Test
  void silentGatewayOfTheOldReleaseDelaysAnUpgradeOnlyUntilItsRemoval() {
    int nextVersion = ClusterVersion.LATEST + 1;
    for (int index = 0; index < 3; index++) {
      cluster.stopNode(index);
      cluster.getMachine(index).setMaxClusterVersion(nextVersion);
      cluster.startNode(index);
      cluster.waitUntilReady();
    }
    simulation.runFor(REMOVAL_DEADLINE_MILLIS);
    ClusterVersion version = cluster.getMachine(0).getProcess().getClusterVersion();
    assertThat(version.getActive()).isEqualTo(ClusterVersion.LATEST);

    Node oldNode = gateway.getNode();
    gateway.getMachine().pause();
    simulation.runFor(REMOVAL_DEADLINE_MILLIS);
    assertThat(version.getActive()).isEqualTo(nextVersion);

    cluster.setMaxClusterVersionOfNewNodes(nextVersion);
    gateway.getMachine().resume();
    assertThat(simulation.await(oldNode.getExit())).isEqualTo(new Node.Exit.Removed());
  }

  @Test
  void gatewayWaitsForTheUpgradeThatAdmitsIt() {
    SimulatedCluster old = SimulatedCluster.startInVersion(1, 3, 4, ClusterVersion.LATEST - 1);
    SimulatedGateway applicant = old.addGateway();
    for (int index = 0; index < 3; index++) {
      old.getSimulation().runFor(5_000);
      assertThat(applicant.isReady()).isFalse();
      old.stopNode(index);
      old.getMachine(index).setMaxClusterVersion(ClusterVersion.LATEST);
      old.startNode(index);
    }
    old.waitUntilReady();
    assertThat(applicant.connect().query("SELECT count(*) FROM kindb.nodes"))
        .containsExactly(List.of(4L));
  }

  @ParameterizedTest
  @ValueSource(longs = {-10, 10})
  void wrongDateOfAGatewayMovesNoHybridClock(long dayCount) {
    long jumpMillis = TimeUnit.DAYS.toMillis(dayCount);
    gateway.getMachine().jumpClock(jumpMillis);
    gateway.connect().query("INSERT INTO t VALUES (2)");
    gateway.kill();
    gateway.start();
    cluster.waitUntilReady();
    gateway.connect().query("INSERT INTO t VALUES (3)");
    simulation.runFor(5_300);

    long nowMicros = cluster.getMachine(0).getProcess().getWallClockMicros();
    for (SimulatedNode machine : List.of(cluster.getMachine(0), gateway.getMachine())) {
      assertThat(machine.getProcess().getClock().nextTimestamp() >> HybridClock.LOGICAL_BITS)
          .isBetween(nowMicros - 10_000, nowMicros + 10_000);
    }
  }

  @Test
  void smallGatewayLowersNoLimitOfOtherNodes() {
    ClusterView view = requireNonNull(cluster.findClusterView(0));
    simulation.runFor(3_000);
    long budgetBytes = view.getMinMemoryBudgetBytes();
    gateway.kill();
    gateway.getMachine().setMemoryBudgetBytes(budgetBytes / 8);
    gateway.start();
    cluster.waitUntilReady();
    simulation.runFor(3_000);

    assertThat(view.getMinMemoryBudgetBytes()).isEqualTo(budgetBytes);
    assertThat(view.getMemberIds()).containsExactly(1, 2, 3);
  }

  @Test
  void sessionsOfGatewaysAreVisibleToEveryNode() {
    SimulatedGateway other = cluster.addGateway();
    cluster.waitUntilReady();
    simulation.runFor(100);
    SimulatedConnection holder = gateway.connect();
    Object holderId =
        holder.query("BEGIN; DELETE FROM t; SELECT pg_backend_pid()").getFirst().getFirst();
    Object waiterId = nodeClient.query("SELECT pg_backend_pid()").getFirst().getFirst();
    Promise<SqlResult> waiter = nodeClient.execute("DELETE FROM t");
    simulation.runFor(500);

    assertThat(
            other
                .connect()
                .query(
                    "SELECT pid, pg_terminate_backend(pid) FROM pg_stat_activity WHERE pid = ANY (pg_blocking_pids(%s))"
                        .formatted(waiterId)))
        .containsExactly(List.of(requireNonNull(holderId), true));
    assertThat(simulation.await(waiter).getRowCount()).isOne();
  }

  @Test
  void restartAtTheSameAddressRemovesThePredecessorAtOnce() {
    int firstId = gateway.getNodeId();
    for (int count = 0; count < 20; count++) {
      gateway.connect().query("UPDATE t SET id = id + 1");
      gateway.kill();
      gateway.start();
      cluster.waitUntilReady();
    }
    simulation.runFor(100);

    assertThat(listKnownGatewayIds()).containsExactly(firstId + 20);
    assertThat(
            nodeClient.query(
                "SELECT pg_cancel_backend(%d)".formatted(ProcessIds.createProcessId(firstId, 1))))
        .containsExactly(List.of(false));
  }

  private List<Integer> listKnownGatewayIds() {
    return requireNonNull(cluster.findClusterView(0)).listSqlNodeIds().stream()
        .filter(Network::isGatewayId)
        .toList();
  }
}
