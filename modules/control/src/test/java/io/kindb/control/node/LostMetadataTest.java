package io.kindb.control.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Table;
import io.kindb.control.AdminRequest;
import io.kindb.replication.Replica;
import io.kindb.simulator.runtime.SimulatedNode.DiskImage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The metadata voters lose the end of their log, whose revisions another node has in its image. */
class LostMetadataTest {
  private final TestCluster cluster = TestCluster.createInitialized(1, 4, 4);

  @Test
  void groupContinuesFromTheNewestCatalog() {
    cluster.restartNode(loseChanges(this::createOldTable));
    cluster.simulation.runFor(15_000);

    assertTablesAfterCreatingOne("old_table", "new_table");
  }

  @Test
  void catalogIsAdoptedAfterTheGroupHasReusedItsRevisions() {
    TestNode nonVoter = loseChanges(this::createOldTable);
    changeSettings();
    cluster.restartNode(nonVoter);
    cluster.simulation.runFor(15_000);

    assertTablesAfterCreatingOne("old_table", "new_table");
  }

  @Test
  void lostTopologyRevisionsHideNoLaterCatalog() {
    cluster.restartNode(loseChanges(this::changeSettings));
    cluster.simulation.runFor(15_000);

    assertTablesAfterCreatingOne("new_table");
  }

  @Test
  void catalogsAgreeAfterDdlWithoutTheNodeThatHasTheLostVersions() {
    TestNode nonVoter = loseChanges(this::createOldTable);
    for (TestNode node : cluster.listServingNodes()) {
      node.machine.kill();
      node.machine.getDisk().replaceFile("assume-complete", new byte[0]);
      cluster.restartNode(node);
    }
    cluster.waitUntilReady();
    cluster.changeSchema(editor -> editor.createTable("new_table", "id"));
    TestNode returned = cluster.restartNode(nonVoter);
    cluster.simulation.runFor(15_000);

    assertThat(listTableNames(returned)).containsExactly("new_table");
    assertThat(cluster.getSchema().findTable("new_table").getTable().id())
        .isGreaterThanOrEqualTo(nonVoter.schemas.findLatestSchema().getCatalog().nextId());
  }

  private void createOldTable() {
    cluster.changeSchema(editor -> editor.createTable("old_table", "id"));
  }

  private void changeSettings() {
    for (int seconds = 301; seconds <= 320; seconds++) {
      cluster.administer(new AdminRequest.Configure(null, null, seconds, null, null));
    }
  }

  /**
   * Returns the stopped node that is no voter. The voters run without the effect of {@code
   * changes}.
   */
  private TestNode loseChanges(Runnable changes) {
    cluster.simulation.runFor(3_000);
    List<TestNode> voters =
        cluster.nodes.stream()
            .filter(node -> node.getReplicaStatus(Replica.METADATA_GROUP_ID) != null)
            .toList();
    TestNode nonVoter =
        cluster.nodes.stream().filter(node -> !voters.contains(node)).findFirst().orElseThrow();
    List<DiskImage> copies = voters.stream().map(node -> node.machine.copyDisk()).toList();
    changes.run();
    cluster.simulation.runFor(3_000);
    cluster.nodes.forEach(node -> node.machine.kill());
    voters.forEach(node -> node.machine.restoreDisk(copies.get(voters.indexOf(node))));
    cluster.nodes.forEach(node -> node.machine.getDisk().deleteFile("replication/peers"));
    voters.forEach(cluster::restartNode);
    cluster.simulation.runFor(5_000);
    return nonVoter;
  }

  private void assertTablesAfterCreatingOne(String... expectedNames) {
    cluster.changeSchema(editor -> editor.createTable("new_table", "id"));
    cluster.await(cluster.selectServingNode().insertRow("new_table", 1L));
    cluster.simulation.runFor(3_000);
    for (TestNode node : cluster.nodes) {
      assertThat(listTableNames(node)).containsExactly(expectedNames);
      assertThat(cluster.await(node.readRows("new_table"))).hasSize(1);
    }
  }

  private static List<String> listTableNames(TestNode node) {
    return node.schemas.findLatestSchema().getCatalog().tables().stream().map(Table::name).toList();
  }
}
