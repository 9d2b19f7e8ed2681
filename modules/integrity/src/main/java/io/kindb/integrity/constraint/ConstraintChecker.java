package io.kindb.integrity.constraint;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Edge;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.Row;
import io.kindb.integrity.buffer.RowChange;
import io.kindb.integrity.buffer.RowChange.Kind;
import io.kindb.integrity.buffer.RowDelta;
import io.kindb.partition.protocol.Condition;
import io.kindb.partition.protocol.Write;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.txn.CommitRequest;
import io.kindb.txn.IntentSet;
import io.kindb.txn.RetryException;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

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
  private final BlockHistory history;
  private final CommitPlan plan = new CommitPlan();
  private @Nullable PendingCascades ownCascades;

  public ConstraintChecker(WriteScope scope, CheckRequest request, IntentSet intents) {
    this.scope = scope;
    this.intents = intents;
    deltas = scope.buffer().collectDeltas(scope.schema(), request.startPosition());
    history =
        request.isCommit() && scope.buffer().hasSeveralStatements()
            ? new BlockHistory(deltas)
            : BlockHistory.EMPTY;
    // A probe is expensive enough to be run once, so nothing is assumed beside it.
    boolean verifies = request.isOptimistic() && hasProbeRoot();
    this.request = verifies ? request.withMode(CheckMode.VERIFIED_COMMIT) : request;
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
    history.checkOwnParents();
    return Promise.all(
            List.of(
                Promise.start(() -> new UniqueCheck(scope, request, plan).checkDeltas(deltas)),
                Promise.start(this::checkRemovals),
                Promise.start(
                    () -> new ReferenceCheck(scope, request, plan).checkDeltas(deltas, history))))
        .then(_ -> new TransientKeyCheck(scope, plan).checkHistory(history));
  }

  /**
   * Returns the transaction's commit, after {@link #checkConstraints} has succeeded.
   *
   * @param patches returns the patch that may replace the first update of a row key
   */
  public CommitRequest createCommitRequest(Function<byte[], Write.@Nullable PatchRow> patches) {
    var unpatchedDeltas = new ArrayList<RowDelta>(deltas.size());
    var patchedDeltas = new ArrayList<RowDelta>(0);
    for (RowDelta delta : deltas) {
      RowChange change = delta.change();
      boolean patched =
          change.base() != null
              && change.previous() == null
              && patches.apply(change.key()) != null
              && intents.getToken(change.key()) == Condition.ANY;
      (patched ? patchedDeltas : unpatchedDeltas).add(delta);
    }
    boolean needsKeys = !patchedDeltas.isEmpty() && mayDependOnKeys(unpatchedDeltas, patchedDeltas);
    for (RowDelta delta : patchedDeltas) {
      Row base = requireNonNull(delta.change().base());
      plan.addPatch(
          requireNonNull(patches.apply(base.key())), needsKeys ? base.keyStamp() : Condition.ANY);
    }
    return plan.createRequest(scope.schema(), unpatchedDeltas, intents);
  }

  /**
   * Returns whether a check may have used the references or UNIQUE keys of a patched row. A plain
   * insert into another table depends only on the row's existence.
   */
  private boolean mayDependOnKeys(List<RowDelta> unpatchedDeltas, List<RowDelta> patchedDeltas) {
    var patchedTableIds = new IntArraySet();
    patchedDeltas.forEach(delta -> patchedTableIds.add(delta.table().getId()));
    for (RowDelta delta : unpatchedDeltas) {
      if (KeySpan.mayRelease(delta.change())
          || delta.change().rekeyed()
          || patchedTableIds.contains(delta.table().getId())
          || !InsertPlan.supportsTable(scope.schema(), delta.table(), request.chains())) {
        return true;
      }
    }
    return false;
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

  private boolean hasProbeRoot() {
    for (RowDelta delta : deltas) {
      if (isProbeRoot(delta, true)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether a delete needs an intent and a probe. It does not if conditions on its own
   * reverse-index ranges decide it: all blocking edges are directly below the row, and no cascade
   * of this transaction can excuse a reference on them.
   */
  private boolean isProbeRoot(RowDelta delta, boolean optimistic) {
    Kind kind = delta.change().kind();
    if (!kind.createsTombstone() || !delta.table().reachesBlockingEdge()) {
      return false;
    }
    for (Edge edge : delta.table().getChildEdges()) {
      boolean needsRow =
          kind == Kind.BLIND_DELETE && !(optimistic && edge.getForeignKey().referencesPrimaryKey());
      if (DeleteProbe.leadsToBlockingEdge(edge)
          || (edge.getDeleteBehavior().isBlocking() && (needsRow || mayBeExcused(edge)))) {
        return true;
      }
    }
    return false;
  }

  private boolean mayBeExcused(Edge edge) {
    if (ownCascades == null) {
      ownCascades = new PendingCascades(scope.schema(), scope.buffer());
    }
    return ownCascades.affectsRead(edge.getChild());
  }

  private Promise<Unit> checkRemovals() {
    var probeRoots = new ArrayList<RowDelta>(0);
    var removedKeys = new RemovedKeyCheck(scope, request, plan, deltas, history);
    for (RowDelta delta : deltas) {
      if (isProbeRoot(delta, request.isOptimistic())) {
        probeRoots.add(delta);
      } else {
        removedKeys.addDelta(delta);
      }
    }
    if (probeRoots.isEmpty() && !removedKeys.hasEdge(this::mayBeExcused)) {
      return removedKeys.checkKeys();
    }
    Promise<Unit> locked = request.isCommit() ? acquireIntents() : Promise.done();
    return locked.then(_ -> runProbe(probeRoots)).then(_ -> removedKeys.checkKeys());
  }

  /** A root with no blocking edge needs an intent too, since its cascade may excuse a blocker. */
  private Promise<Unit> acquireIntents() {
    var subtreeIntents = new SubtreeIntents(scope, intents, plan);
    for (RowDelta delta : deltas) {
      if (isProbeRoot(delta, request.isOptimistic())
          || (delta.change().kind().createsTombstone() && Edges.hasCascadeSteps(delta.table()))) {
        subtreeIntents.addRoot(delta);
      } else {
        subtreeIntents.addWrite(delta);
      }
    }
    return subtreeIntents.acquireAll();
  }

  private Promise<Unit> runProbe(List<RowDelta> roots) {
    var probe = new DeleteProbe(scope, request, history);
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
