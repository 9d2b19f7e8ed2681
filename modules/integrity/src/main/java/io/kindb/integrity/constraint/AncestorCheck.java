package io.kindb.integrity.constraint;

import io.kindb.catalog.Edge;
import io.kindb.catalog.Row;
import io.kindb.integrity.buffer.WriteBuffer;
import io.kindb.integrity.constraint.AncestorGraph.Node;
import io.kindb.partition.protocol.Condition;
import io.kindb.runtime.Unit;
import io.kindb.txn.RetryException;

/**
 * Turns a loaded graph into key-share locks (I10). The lock on an ancestor requires the references
 * that were read, and an absent ancestor is locked as absent. So a delete's intent on any ancestor
 * excludes the write, and the write never commits under a tombstone.
 */
final class AncestorCheck {
  private AncestorCheck() {}

  static AncestorGraph createGraph(WriteScope scope, CheckRequest request) {
    return new AncestorGraph(scope, Edge::isCascadeForWriters, request.isOptimistic());
  }

  /** Throws {@link RetryException} if a node has a tombstone. */
  static Unit lockNodes(AncestorGraph graph, WriteBuffer buffer, CommitPlan plan) {
    for (Node node : graph.getNodes()) {
      Row row = node.getRow();
      boolean byPrimaryKey = node.edge.getForeignKey().referencesPrimaryKey();
      byte[] tombstoneKey = node.matches.getTombstoneKey();
      if (node.assumedLive) {
        plan.requireLive(node.key, Condition.ANY);
      } else if (row != null) {
        if (buffer.findChange(row.key()) == null) {
          plan.requireLive(
              row.key(), byPrimaryKey && !node.walked ? Condition.ANY : row.keyStamp());
        }
      } else if (tombstoneKey != null) {
        throw new RetryException(RetryException.Reason.CASCADE_RUNNING, tombstoneKey);
      } else if (node.getOwnRemoval() == null && byPrimaryKey) {
        plan.requireAbsent(node.key);
      } else if (node.getOwnRemoval() == null) {
        plan.requireNoOtherEntries(node.key, node.matches);
      }
    }
    return Unit.VALUE;
  }
}
