package io.kindb.transaction.constraint;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Edge;
import io.kindb.catalog.Row;
import io.kindb.kvclient.LockTarget;
import io.kindb.kvclient.RetryException;
import io.kindb.partition.protocol.LockResult;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.partition.state.KeyMap;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.RowToLock;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.buffer.RowDelta;
import io.kindb.transaction.constraint.AncestorGraph.Node;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Under REPEATABLE READ, a new reference needs a parent in the transaction's snapshot. If that
 * parent has been deleted since, or has a new key, the error is a serialization failure. That holds
 * even if another row has taken the referenced key, since the transaction has never read that row.
 */
final class SnapshotParentCheck {
  private record Reference(Edge edge, RowChange child, Node parent) {}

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
        if (parentKey != null) {
          references.add(new Reference(edge, delta.change(), graph.addKey(edge, parentKey, false)));
        }
      }
    }
    return graph
        .load()
        .then(
            _ -> {
              for (Reference reference : references) {
                if (reference.parent.getRow() == null && reference.parent.getOwnRemoval() == null) {
                  throw scope
                      .errors()
                      .createMissingParent(reference.edge, requireNonNull(reference.child.row()));
                }
              }
              return lockAndCompareParents(
                  scope,
                  request,
                  references.stream()
                      .filter(reference -> needsComparison(scope, reference))
                      .toList());
            });
  }

  /** A parent that the transaction has written is locked already, and is its newest version. */
  private static boolean needsComparison(WriteScope scope, Reference reference) {
    List<Row> parents = reference.parent.matches.getRows();
    return !parents.isEmpty()
        && parents.stream().allMatch(row -> scope.buffer().findChange(row.key()) == null);
  }

  /**
   * PostgreSQL does not check a reference that a child keeps under a new primary key. So that
   * parent may have changed in any way that keeps it the same row.
   */
  private static boolean isSameParent(
      WriteScope scope, Reference reference, @Nullable Row newest, LockResult lock) {
    Row parent = requireNonNull(reference.parent.getRow());
    if (newest == null) {
      return false;
    }
    if (isKeptReference(scope, reference)) {
      return newest.creationStamp() == parent.creationStamp()
          && Arrays.equals(newest.key(), parent.key());
    }
    return RowToLock.hasSameIdentity(reference.edge.getParent(), parent, newest)
        && (newest.version() == parent.version()
            || lock.rulesOutExclusiveWrite(
                parent, requireNonNull(scope.repeatableView()).timestamp()));
  }

  private static boolean isKeptReference(WriteScope scope, Reference reference) {
    return ReferenceCheck.isKeptReference(
        scope, reference.edge, reference.child, reference.parent.key);
  }

  /** The newest parents are read under their locks, so the result holds until the commit. */
  private static Promise<Unit> lockAndCompareParents(
      WriteScope scope, CheckRequest request, List<Reference> references) {
    if (references.isEmpty()) {
      return Promise.done();
    }
    var newestGraph = new AncestorGraph(scope, _ -> false);
    var newestParents = new ArrayList<Node>(references.size());
    var targets = new ArrayList<LockTarget>();
    Map<byte[], Integer> targetIndexesByKey = KeyMap.createLookupMap();
    for (Reference reference : references) {
      newestParents.add(newestGraph.addKey(reference.edge, reference.parent.key, false));
      byte[] rowKey = requireNonNull(reference.parent.getRow()).key();
      if (targetIndexesByKey.putIfAbsent(rowKey, targets.size()) == null) {
        targets.add(new LockTarget(rowKey, RowLockMode.ANCESTOR));
      }
      if (!isKeptReference(scope, reference)) {
        targets.set(
            requireNonNull(targetIndexesByKey.get(rowKey)),
            new LockTarget(rowKey, RowLockMode.KEY_SHARE));
      }
    }
    return scope
        .locks()
        .acquireLocks(targets)
        .then(locks -> newestGraph.load().map(_ -> locks))
        .map(
            locks -> {
              for (int index = 0; index < references.size(); index++) {
                Reference reference = references.get(index);
                byte[] rowKey = requireNonNull(reference.parent.getRow()).key();
                LockResult lock = locks.get(requireNonNull(targetIndexesByKey.get(rowKey)));
                if (!isSameParent(scope, reference, newestParents.get(index).getRow(), lock)) {
                  // An optimistic check may have skipped a violation that takes precedence.
                  throw new RetryException(
                      request.isOptimistic()
                          ? RetryException.Reason.CHECK_CONFLICT
                          : RetryException.Reason.WRITE_CONFLICT);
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
