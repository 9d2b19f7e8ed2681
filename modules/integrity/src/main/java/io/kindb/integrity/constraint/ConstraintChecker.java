package io.kindb.integrity.constraint;

import io.kindb.catalog.Edge;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.integrity.buffer.RowChange;
import io.kindb.integrity.buffer.RowChange.Kind;
import io.kindb.integrity.buffer.RowDelta;
import io.kindb.partition.protocol.LockMode;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.txn.CommitRequest;
import io.kindb.txn.IntentSet;
import io.kindb.txn.RetryException;
import java.util.ArrayList;
import java.util.List;

/**
 * One check of a range of buffered changes. The parts run in parallel. If several fail, the error
 * is the one that PostgreSQL would raise first: unique keys, then removed keys, then new
 * references.
 */
public final class ConstraintChecker {
  private final WriteScope scope;
  private final CheckRequest request;
  private final IntentSet intents;
  private final List<RowDelta> deltas;
  private final CommitPlan plan = new CommitPlan();

  public ConstraintChecker(WriteScope scope, CheckRequest request, IntentSet intents) {
    this.scope = scope;
    this.intents = intents;
    deltas = scope.buffer().collectDeltas(scope.schema(), request.startPosition());
    this.request =
        request.isOptimistic() && needsProbe()
            ? request.withMode(CheckMode.VERIFIED_COMMIT)
            : request;
  }

  public List<RowDelta> getDeltas() {
    return deltas;
  }

  /**
   * Returns whether reads were skipped. A violation that such a check finds may not be the first,
   * so the check has to be repeated before it is reported.
   */
  public boolean isOptimistic() {
    return request.isOptimistic();
  }

  /** Fails with a violation or a {@link RetryException}. A commit check may leave intents held. */
  public Promise<Unit> checkConstraints() {
    deltas.forEach(ConstraintChecker::checkTableState);
    var removedKeys = new RemovedKeyCheck(scope, request, plan, deltas);
    return Promise.all(
            List.of(
                Promise.start(() -> new UniqueCheck(scope, request, plan).checkDeltas(deltas)),
                Promise.start(() -> checkRemovals(removedKeys)),
                Promise.start(() -> new ReferenceCheck(scope, request, plan).checkDeltas(deltas))))
        .map(_ -> Unit.VALUE);
  }

  /** Returns the transaction's commit, after {@link #checkConstraints} has succeeded. */
  public CommitRequest createCommitRequest() {
    return plan.createRequest(scope.schema(), deltas, intents);
  }

  /** A delete never crosses an edge while two actions are in force on it (I16). */
  private static void checkTableState(RowDelta delta) {
    boolean readOnly =
        delta.table().getTable().state() != ElementState.PUBLIC
            && delta.change().kind() != Kind.LOCK;
    boolean deletes = delta.getNewRow() == null && !delta.change().rekeyed();
    if (readOnly || (deletes && delta.table().reachesChangingEdge())) {
      throw new RetryException(RetryException.Reason.SCHEMA_CHANGING);
    }
  }

  /**
   * Without a probe, the condition that a blocking edge has no entries decides a delete. That
   * requires all such edges to be directly below the root, and no buffered row that could use them.
   */
  private boolean needsProbe() {
    for (RowDelta delta : deltas) {
      if (isProbeRoot(delta)) {
        for (Edge edge : delta.table().getChildEdges()) {
          boolean keyUnknown =
              delta.oldRow() == null && !edge.getForeignKey().referencesPrimaryKey();
          if (scope.buffer().hasLiveRows()
              || DeleteProbe.leadsToBlockingEdge(edge)
              || (keyUnknown && edge.getDeleteBehavior().isBlocking())) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private static boolean isProbeRoot(RowDelta delta) {
    return delta.change().kind().createsTombstone() && delta.table().reachesBlockingEdge();
  }

  private Promise<Unit> checkRemovals(RemovedKeyCheck removedKeys) {
    var probeRoots = new ArrayList<RowDelta>(0);
    for (RowDelta delta : deltas) {
      if (isProbeRoot(delta) && request.isOptimistic()) {
        requireNoBlockers(delta);
      } else if (isProbeRoot(delta)) {
        probeRoots.add(delta);
      }
    }
    if (probeRoots.isEmpty() && !removedKeys.isNeeded()) {
      return Promise.done();
    }
    Promise<Unit> locked = request.isCommit() ? acquireIntents() : Promise.done();
    return locked.then(_ -> runProbe(probeRoots)).then(_ -> removedKeys.checkKeys());
  }

  private void requireNoBlockers(RowDelta root) {
    byte[] key = root.change().key();
    Row row = root.oldRow();
    for (Edge edge : root.table().getChildEdges()) {
      if (edge.getDeleteBehavior().isBlocking()) {
        byte[] prefix =
            row != null
                ? edge.computeChildrenPrefix(row.values())
                : Keys.replaceHeader(
                    key, Keys.getPartitionId(key), edge.getReverseIndex().getIndex().id());
        if (prefix != null) {
          plan.requireNoEntries(prefix);
        }
      }
    }
  }

  /** A root with no blocking edge needs an intent too, since its cascade may excuse a blocker. */
  private Promise<Unit> acquireIntents() {
    var targets = new ArrayList<IntentSet.Target>();
    for (RowDelta delta : deltas) {
      if (isProbeRoot(delta)
          || (delta.change().kind().createsTombstone() && Edges.hasCascadeSteps(delta.table()))) {
        targets.add(new IntentSet.Target(delta.change().key(), LockMode.EXCLUSIVE));
      }
    }
    return intents.acquireAll(targets);
  }

  private Promise<Unit> runProbe(List<RowDelta> roots) {
    var probe = new DeleteProbe(scope, request);
    for (RowDelta root : roots.reversed()) {
      RowChange change = root.change();
      Row row =
          change.base() != null
              ? change.base()
              : root.table()
                  .getRowCodec()
                  .decodeRow(change.key(), intents.getStoredValue(change.key()));
      probe.addRow(root.table(), row, change.statementNumber());
    }
    return probe.run();
  }
}
