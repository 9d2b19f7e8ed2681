package io.kindb.control.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.ReferentialAction;
import io.kindb.catalog.SqlState;
import io.kindb.control.AdminRequest;
import io.kindb.control.AdminResponse;
import io.kindb.control.NodeStatus;
import io.kindb.replication.Replica;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterFormationTest {
  @Test
  void nodesWaitForAnInitThatHappensOnce() {
    var cluster = new TestCluster(1, 4);
    cluster.simulation.runFor(30_000);
    assertThat(cluster.listServingNodes()).isEmpty();

    var request = new AdminRequest.Initialize(16, 3, 1);
    assertThat(cluster.await(cluster.sendAdminRequest(cluster.nodes.getLast(), request)))
        .isEqualTo(new AdminResponse.Initialized(4));
    cluster.waitUntilBalanced(4);
    assertThat(cluster.await(cluster.sendAdminRequest(cluster.addNode(), request)))
        .isEqualTo(new AdminResponse.AlreadyInitialized());
  }

  @Test
  void invalidSettingsAreRefused() {
    var cluster = new TestCluster(1, 1);
    assertThat(cluster.administer(new AdminRequest.Initialize(0, 3, 1)))
        .isInstanceOf(AdminResponse.Refused.class);
    assertThat(cluster.administer(new AdminRequest.Initialize(16, 0, 1)))
        .isInstanceOf(AdminResponse.Refused.class);
    assertThat(cluster.administer(new AdminRequest.Configure(null, -1, null, null, null)))
        .isInstanceOf(AdminResponse.Refused.class);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void concurrentInitsFormOneCluster(long seed) {
    var cluster = new TestCluster(seed, 5);
    var request = new AdminRequest.Initialize(8, 3, 1);
    List<AdminResponse> responses =
        cluster.await(
            Promise.all(
                cluster.nodes.stream()
                    .map(node -> cluster.sendAdminRequest(node, request))
                    .toList()));
    assertThat(responses).filteredOn(AdminResponse.Initialized.class::isInstance).hasSize(1);
    cluster.waitUntilBalanced(5);
  }

  @Test
  void initSurvivesACrashOfAnyNodeAtAnyTime() {
    for (int delayMillis = 248; delayMillis < 288; delayMillis++) {
      var cluster = new TestCluster(delayMillis, 3);
      var request = new AdminRequest.Initialize(4, 3, 3);
      cluster.simulation.runFor(500);
      cluster.sendAdminRequest(cluster.nodes.getFirst(), request);
      cluster.simulation.runFor(delayMillis);
      TestNode crashed = cluster.nodes.get(delayMillis % 2);
      crashed.machine.crash();
      cluster.restartNode(crashed);
      assertThat(cluster.administer(request))
          .isInstanceOfAny(AdminResponse.Initialized.class, AdminResponse.AlreadyInitialized.class);
      assertThat(cluster.waitUntilBalanced(3).nodes())
          .extracting(NodeStatus::nodeId)
          .containsExactly(1, 2, 3);
    }
  }

  @Test
  void singleNodeGainsReplicasAsNodesJoin() {
    TestCluster cluster = TestCluster.createInitialized(1, 1, 8);
    cluster.createParentsAndChildren(10, 100);
    cluster.addNode();
    cluster.waitUntilBalanced(2);
    cluster.addNode();
    assertThat(cluster.waitUntilBalanced(3).nodes()).allMatch(NodeStatus::metadataVoter);

    cluster.nodes.getFirst().machine.crash();
    cluster.changeSchema(editor -> editor.addColumn("t", "c"));
    assertThat(cluster.readRows("t")).hasSize(100);
  }

  @Test
  void changeIsInForceOnThreeHundredNodesWithinASecond() {
    TestCluster cluster = TestCluster.createInitialized(1, 300, 256);
    Promise<Unit> change =
        cluster.nodes.getLast().changeSchema(editor -> editor.createTable("p", "id"));
    cluster.simulation.runFor(1_000);
    assertThat(change.getValue()).isEqualTo(Unit.VALUE);
    assertThat(cluster.nodes)
        .allMatch(node -> node.schemas.findLatestSchema().findTable("p") != null);
    assertThat(cluster.nodes)
        .filteredOn(node -> node.getReplicaStatus(Replica.METADATA_GROUP_ID) != null)
        .hasSize(5);
  }

  @Test
  void wholeClusterRestartsAfterPowerLoss() {
    TestCluster cluster = TestCluster.createInitialized(1, 4, 8);
    cluster.createParentsAndChildren(10, 100);
    cluster.changeSchema(editor -> editor.addColumn("t", "c"));
    cluster.nodes.forEach(node -> node.machine.crash());
    List.copyOf(cluster.nodes).forEach(cluster::restartNode);
    cluster.waitUntilReady();

    assertThat(cluster.readRows("t")).hasSize(100).allMatch(row -> row.values().length == 4);
    cluster.changeSchema(editor -> editor.dropTable("t"));
    cluster.waitUntilBalanced(4);
  }

  @Test
  void dataPathSurvivesARestartWhileTheMetadataGroupIsDown() {
    TestCluster cluster = TestCluster.createInitialized(1, 6, 2);
    cluster.changeSchema(
        editor ->
            editor
                .createTable("p", "id")
                .createTable("t", "id", "a")
                .addForeignKey("k", "t.a", "p.id", ReferentialAction.CASCADE));
    cluster.simulation.runFor(1_000);
    List<TestNode> dataNodes =
        cluster.nodes.stream()
            .filter(node -> node.getReplicaStatus(Replica.METADATA_GROUP_ID) == null)
            .toList();
    long key =
        cluster.findKey(
            id -> dataNodes.stream().allMatch(node -> node.getReplicaStatus(id) != null));
    cluster.nodes.forEach(node -> node.machine.crash());
    dataNodes.forEach(cluster::restartNode);
    cluster.waitUntilReady();

    TestNode node = cluster.selectServingNode();
    cluster.await(node.insertRow("p", key));
    cluster.await(node.insertRow("t", key, key));
    assertThat(cluster.await(node.deleteRow("p", key))).isTrue();
    assertThat(cluster.await(node.deleteRow("t", key))).isFalse();
    assertThat(cluster.awaitError(node.changeSchema(editor -> editor.dropTable("t"))).getSqlState())
        .isEqualTo(SqlState.SERIALIZATION_FAILURE);
  }
}
