package io.kindb.transaction.constraint;

import io.kindb.catalog.Edge;
import io.kindb.catalog.Row;
import io.kindb.kvclient.LockTarget;
import io.kindb.kvclient.RetryException;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.LockResult;
import io.kindb.runtime.MemoryClass;
import io.kindb.runtime.MemoryReservation;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.constraint.AncestorGraph.Node;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns a loaded graph into key-share locks (I10). The lock on an ancestor requires the references
 * that were read, and an absent ancestor is locked as absent. So a delete's lock on any ancestor
 * excludes the write, and the write never commits under a tombstone.
 */
final class AncestorCheck {
  private AncestorCheck() {}

  static AncestorGraph createGraph(WriteScope scope, CheckRequest request) {
    return new AncestorGraph(scope, Edge::isCascadeForWriters, request.isOptimistic());
  }

  /**
   * Fails with {@link RetryException} if a node has a tombstone, or changes before it is locked.
   */
  static Promise<Unit> lockNodes(AncestorGraph graph, WriteScope scope, CommitPlan plan) {
    addConditions(graph, scope, plan);
    return scope.locks().isLocking() ? acquireRowLocks(graph, scope) : Promise.done();
  }

  private static Promise<Unit> acquireRowLocks(AncestorGraph graph, WriteScope scope) {
    var targets = new ArrayList<LockTarget>();
    var rows = new ArrayList<@Nullable Row>();
    for (Node node : graph.getNodes()) {
      Row row = node.getRow();
      if (node.assumedLive || (row != null && scope.buffer().findChange(row.key()) == null)) {
        targets.add(
            row == null
                ? new LockTarget(node.key, node.getLockMode())
                : new LockTarget(row, node.getLockMode()));
        rows.add(row);
      }
    }

    MemoryReservation reservation =
        scope.buffer().getLoop().getMemoryBudget().createReservation(MemoryClass.ANCESTOR_WAITS);
    Promise<List<LockResult>> locked =
        Promise.start(
                () ->
                    reservation.tryResize(graph.getAncestorBytes())
                        ? scope.locks().acquireLocks(targets)
                        : scope
                            .locks()
                            .lockOrRetry(
                                targets, busy -> RetryException.forRetainedLocks(busy, targets)))
            .andFinally(reservation::close);
    return locked.map(
        results -> {
          for (int index = 0; index < results.size(); index++) {
            Row row = rows.get(index);
            if (row != null
                && !AttemptLocks.hasSamePath(scope.schema(), results.get(index), row, List.of())) {
              throw new RetryException(RetryException.Reason.CHECK_CONFLICT);
            }
          }
          scope.buffer().reserveAncestorLocks(targets.size());
          return Unit.VALUE;
        });
  }

  private static void addConditions(AncestorGraph graph, WriteScope scope, CommitPlan plan) {
    for (Node node : graph.getNodes()) {
      Row row = node.getRow();
      boolean byPrimaryKey = node.edge.getForeignKey().referencesPrimaryKey();
      byte[] tombstoneKey = node.matches.getTombstoneKey();
      if (node.assumedLive) {
        plan.requireLive(node.key, node.getLockMode());
      } else if (row != null) {
        if (scope.buffer().findChange(row.key()) == null) {
          plan.requireLive(
              byPrimaryKey && !node.walked
                  ? RowConditions.createParentCondition(
                      row.key(), Condition.ANY, node.getLockMode())
                  : RowConditions.createPathCondition(scope, row, node.getLockMode()));
        }
      } else if (tombstoneKey != null) {
        throw new RetryException(RetryException.Reason.CASCADE_RUNNING, tombstoneKey);
      } else if (node.getOwnRemoval() == null && byPrimaryKey) {
        plan.requireAbsent(node.key);
      } else if (node.getOwnRemoval() == null) {
        plan.requireNoOtherEntries(node.key, node.matches);
      }
    }
  }
}
