package io.kindb.control.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Index;
import io.kindb.control.AdminRequest;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A row changes after the backfill has scanned it and before its entry is written. Each partition
 * has one replica, so blocking the link from the row's node to the entry's node delays that write.
 */
class BackfillRaceTest {
  private final TestCluster cluster = new TestCluster(1, 5);
  private final TestNode gateway = cluster.nodes.getFirst();
  private final TestNode rowNode = cluster.nodes.get(3);
  private final TestNode entryNode = cluster.nodes.get(4);
  private Promise<Unit> change;

  @BeforeEach
  void updateRowDuringBackfill() {
    cluster.administer(new AdminRequest.Initialize(5, 1, 5));
    cluster.waitUntilReady();
    cluster.changeSchema(editor -> editor.createTable("p", "id", "a"));
    long key = cluster.findKey(rowNode::isLeader);
    cluster.await(gateway.insertRow("p", key, cluster.findKey(entryNode::isLeader)));

    cluster.simulation.getNetwork().block(rowNode.machine, entryNode.machine);
    change = gateway.changeSchema(editor -> editor.addIndex("p", "i", Index.Kind.SECONDARY, "a"));
    cluster.simulation.runFor(500);
    cluster.await(gateway.updateRow("p", key, 1, key));
    assertThat(change.isDone()).isFalse();
    cluster.simulation.getNetwork().heal();
  }

  @Test
  void recheckRemovesTheStaleEntry() {
    cluster.await(change);
    cluster.assertConsistent();
  }

  @Test
  void finalPassRemovesTheStaleEntryOfACrashedTask() {
    int indexId = cluster.getSchema().findTable("p").getIndexes().getFirst().getIndex().id();
    cluster.simulation.runUntil(() -> !entryNode.listLedKeys(indexId).isEmpty());
    rowNode.machine.kill();
    cluster.restartNode(rowNode);
    cluster.await(change);
    cluster.assertConsistent();
  }
}
