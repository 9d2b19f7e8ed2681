package io.kindb.integrity.constraint;

import io.kindb.catalog.Edge;
import io.kindb.catalog.Row;
import io.kindb.integrity.buffer.RowChange;
import io.kindb.integrity.buffer.RowDelta;
import io.kindb.integrity.constraint.AncestorGraph.Node;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import java.util.ArrayList;
import java.util.List;

/**
 * Under REPEATABLE READ, a new reference needs a parent in the transaction's snapshot. If that
 * parent is gone from the newest state, the error is a serialization failure instead of a
 * violation.
 */
final class SnapshotParentCheck {
  private record Reference(Edge edge, Row child, Node parent) {}

  private SnapshotParentCheck() {}

  static Promise<Unit> checkDeltas(WriteScope scope, CheckRequest request, List<RowDelta> deltas) {
    RepeatableView view = scope.repeatableView();
    if (view == null) {
      return Promise.done();
    }
    var graph = new AncestorGraph(scope.withKeys(view.keys()), _ -> false);
    var references = new ArrayList<Reference>();
    for (RowDelta delta : deltas) {
      Row row = delta.getNewRow();
      for (Edge edge : delta.table().getParentEdges()) {
        byte[] parentKey =
            row != null
                    && request.checksNewReference(edge, delta)
                    && appliesTo(scope, request, delta.change(), edge)
                ? Edges.computeParentKey(edge, row)
                : null;
        if (row != null && parentKey != null) {
          references.add(new Reference(edge, row, graph.addKey(edge, parentKey, false)));
        }
      }
    }
    return graph
        .load()
        .map(
            _ -> {
              for (Reference reference : references) {
                if (reference.parent.getRow() == null && reference.parent.getOwnRemoval() == null) {
                  throw scope.errors().createMissingParent(reference.edge, reference.child);
                }
              }
              return Unit.VALUE;
            });
  }

  /**
   * A commit checks only what its statements have deferred. A row with a new primary key may keep a
   * dangling reference, and a constraint that is newer than the snapshot may have no index in it.
   */
  static boolean appliesTo(WriteScope scope, CheckRequest request, RowChange child, Edge edge) {
    RepeatableView view = scope.repeatableView();
    return view != null
        && (!request.isCommit() || request.timing().isDeferred(edge.getForeignKey()))
        && !(child.rekeyed() && edge.allowsDanglingReferences())
        && view.schema().getCatalog().foreignKeys().contains(edge.getForeignKey());
  }
}
