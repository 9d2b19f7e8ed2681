package io.kindb.transaction;

import static io.kindb.transaction.Statements.deleteRow;
import static io.kindb.transaction.Statements.insertRow;
import static io.kindb.transaction.Statements.setColumn;
import static org.assertj.core.api.Assertions.assertThat;

import io.kindb.catalog.Index;
import io.kindb.catalog.Keys;
import io.kindb.partition.protocol.PartitionRequest;
import io.kindb.runtime.Promise;
import org.junit.jupiter.api.Test;

/** A blocker refuses a delete only if it was in the deleted subtree at one instant. */
class ProbePathTest extends IntegrityTestBase {
  @Test
  void blockerOfReinsertedKeyInAnotherSubtreeDoesNotRefuse() {
    startTracker();
    Promise<Integer> delete = startDeleteUntilHoldsAreScanned();
    otherClient.execute(deleteRow("tasks", 111));
    otherClient.execute(insertRow("tasks", 111, 21));
    otherClient.execute(insertRow("holds", 1, 111));
    client.gate.releaseRequests();
    assertThat(await(delete)).isEqualTo(1);
    assertThat(selectAll("tasks")).containsExactly("[111, 21, null]");
  }

  @Test
  void rowDoesNotLeaveSubtreeThatStatementInBlockProbes() {
    startTracker();
    client.begin();
    Promise<Integer> delete = startDeleteUntilHoldsAreScanned();
    Promise<Integer> move = otherClient.start(setColumn("projects", 11, "workspace_id", 2));
    cluster.simulation.runFor(1_000);
    client.gate.releaseRequests();
    assertThat(await(delete)).isEqualTo(1);
    client.commit();
    assertThat(await(move)).isZero();
    assertThat(selectAll("tasks")).isEmpty();
  }

  /** Deletes workspace 1, and holds its probe back after it has read task 111. */
  private Promise<Integer> startDeleteUntilHoldsAreScanned() {
    int indexId =
        Statements.getIndex(cluster.getSchema().findTable("holds"), "task_id", Index.Kind.REVERSE)
            .getIndex()
            .id();
    client.gate.holdRequests(
        request ->
            request instanceof PartitionRequest.ScanEntries scan
                && Keys.getRelationId(scan.startKey()) == indexId);
    Promise<Integer> delete = client.start(deleteRow("workspaces", 1));
    cluster.simulation.runUntil(client.gate::hasHeldRequests);
    return delete;
  }
}
