package io.kindb.control.node;

import static io.kindb.catalog.ReferentialAction.NO_ACTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Index;
import io.kindb.control.AdminRequest;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import org.junit.jupiter.api.Test;

/**
 * A parent changes after a validation has read its UNIQUE entry and before it reads the row. Each
 * partition has one replica, so blocking the link from the entry's node to the row's node delays
 * that read.
 */
class ValidationRaceTest {
  private final TestCluster cluster = new TestCluster(1, 5);
  private final TestNode gateway = cluster.nodes.getFirst();
  private final TestNode rowNode = cluster.nodes.get(3);
  private final TestNode entryNode = cluster.nodes.get(4);

  @Test
  void validationFindsAParentWhosePrimaryKeyChanges() {
    cluster.administer(new AdminRequest.Initialize(5, 1, 5));
    cluster.waitUntilReady();
    cluster.changeSchema(
        editor ->
            editor
                .createTable("p", "id", "code")
                .createTable("t", "id", "code")
                .addIndex("p", "i", Index.Kind.UNIQUE, "code")
                .addForeignKey("tp", "t.code", "p.code", NO_ACTION)
                .setValidated("tp", false));
    long parentId = cluster.findKey(rowNode::isLeader);
    long code = cluster.findKey(entryNode::isLeader);
    cluster.await(gateway.insertRow("p", parentId, code));
    cluster.await(gateway.insertRow("t", code, code));

    cluster.simulation.getNetwork().block(entryNode.machine, rowNode.machine);
    Promise<Unit> validation = gateway.changeSchema(editor -> editor.setValidated("tp", true));
    cluster.simulation.runFor(500);
    cluster.await(gateway.updateRow("p", parentId, 0, code));
    assertThat(validation.isDone()).isFalse();
    cluster.simulation.getNetwork().heal();

    cluster.await(validation);
    cluster.assertConsistent();
  }
}
