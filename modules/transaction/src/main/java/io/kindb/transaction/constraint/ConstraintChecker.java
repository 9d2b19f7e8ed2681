package io.kindb.transaction.constraint;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Edge;
import io.kindb.catalog.ElementState;
import io.kindb.catalog.Row;
import io.kindb.catalog.Schema;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.CommitRequest;
import io.kindb.kvclient.RetryException;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.buffer.RowChange.Kind;
import io.kindb.transaction.buffer.RowDelta;
import io.kindb.transaction.buffer.RowWrite;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One check of a range of buffered changes. The parts run in parallel. If several fail, the error
 * is the one that PostgreSQL would raise first: unique keys, then removed keys, then new
 * references.
 */
public final class ConstraintChecker {
  private final WriteScope scope;
  private final CheckRequest request;

  private final List<RowDelta> deltas;
  private final BlockHistory history;
  private final CommitPlan plan = new CommitPlan();
  private @Nullable PendingCascades ownCascades;

  private ConstraintChecker(WriteScope scope, CheckRequest request, List<RowDelta> deltas) {
    this.scope = scope;
    this.deltas = deltas;
    history =
        new BlockHistory(
            scope.buffer(),
            request.isCommit() && scope.buffer().hasSeveralStatements() ? deltas : List.of());
    // A probe is expensive enough to be run once, so nothing is assumed beside it.
    boolean verifies = request.isOptimistic() && hasProbeRoot();
    this.request = verifies ? request.withMode(CheckMode.VERIFIED_COMMIT) : request;
  }

  public static Promise<ConstraintChecker> create(
      WriteScope scope, CheckRequest request, EarlyWrites early) {
    return scope
        .buffer()
        .collectDeltasInSlices(scope.schema(), request.startPosition())
        .map(
            deltas ->
                new ConstraintChecker(
                    scope,
                    request,
                    early.concatenateDeltas(scope.schema(), scope.buffer(), deltas)));
  }

  /** Checks the rows of buffered {@code puts}, as later writes have left them. */
  public static ConstraintChecker createForPuts(
      WriteScope scope, CheckRequest request, List<RowWrite.Put> puts) {
    var deltas = new ArrayList<RowDelta>(puts.size());
    for (RowWrite.Put put : puts) {
      RowChange latest = requireNonNull(scope.buffer().findChange(put.row().key()));
      if (put.row().isSameRow(latest.row())) {
        deltas.add(
            new RowDelta(
                scope.schema().getTable(latest.tableId()),
                put.changesPrimaryKey() ? null : put.oldRow(),
                latest));
      }
    }
    return new ConstraintChecker(scope, request, deltas);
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

  /**
   * Throws a {@link RetryException} while another session's LOCK TABLE excludes a new reference, or
   * the commit of a transaction that has row locks in one of {@code lockedRelationIds}.
   */
  public void checkTableLocks(Supplier<IntSet> lockedRelationIds) {
    List<Integer> tableIds = scope.schema().listExclusiveTableIds();
    if (!tableIds.isEmpty()
        && deltas.stream().anyMatch(delta -> addsReferenceTo(tableIds, delta))) {
      throw new RetryException(RetryException.Reason.SCHEMA_CHANGING);
    }
    if (request.isCommit()) {
      checkRowLocksCanCommit(scope.schema(), lockedRelationIds);
    }
  }

  /** Throws a {@link RetryException} while a LOCK TABLE covers one of {@code lockedRelationIds}. */
  public static void checkRowLocksCanCommit(Schema schema, Supplier<IntSet> lockedRelationIds) {
    List<Integer> tableIds = schema.listExclusiveTableIds();
    if (!tableIds.isEmpty() && lockedRelationIds.get().intStream().anyMatch(tableIds::contains)) {
      throw new RetryException(RetryException.Reason.SCHEMA_CHANGING);
    }
  }

  private boolean addsReferenceTo(List<Integer> parentTableIds, RowDelta delta) {
    Row row = delta.getNewRow();
    return row != null
        && delta.table().getParentEdges().stream()
            .anyMatch(
                edge ->
                    parentTableIds.contains(edge.getParent().getId())
                        && request.checksNewReference(edge, delta)
                        && Edges.computeParentKey(edge, row) != null);
  }

  /** Fails with a violation or a {@link RetryException}. Either way it may leave row locks held. */
  public Promise<Unit> checkConstraints() {
    deltas.forEach(ConstraintChecker::checkTableState);
    return history.checkOwnParents().then(_ -> lockAndCheck());
  }

  private Promise<Unit> lockAndCheck() {
    if (!scope.locks().isLocking()) {
      return checkInParallel();
    }
    var locks = new WriteLocks(scope, request);
    return scope
        .buffer()
        .runPass(deltas, locks::addDelta)
        .then(_ -> locks.tryLockAll())
        .then(locked -> locked ? checkInParallel() : checkSerially(locks));
  }

  private Promise<Unit> checkInParallel() {
    return Promise.all(
            List.of(
                Promise.start(this::checkUniqueKeys),
                Promise.start(this::checkRemovals),
                SnapshotParentCheck.checkDeltas(scope, request, deltas)
                    .then(_ -> checkReferences())))
        .map(_ -> Unit.VALUE);
  }

  /**
   * A violation that an earlier part finds is reported without waiting for the locks of a later
   * one.
   */
  private Promise<Unit> checkSerially(WriteLocks locks) {
    return locks
        .lockRowsAndArbiters()
        .then(_ -> new UniqueCheck(scope, request, new CommitPlan()).checkArbiters(deltas))
        .then(_ -> locks.lockOtherKeys())
        .then(_ -> checkUniqueKeys())
        .then(_ -> checkRemovals())
        .then(_ -> SnapshotParentCheck.checkDeltas(scope, request, deltas))
        .then(_ -> locks.lockParents())
        .then(_ -> checkReferences());
  }

  private Promise<Unit> checkUniqueKeys() {
    return new UniqueCheck(scope, request, plan).checkDeltas(deltas);
  }

  private Promise<Unit> checkReferences() {
    return new ReferenceCheck(scope, request, plan).checkDeltas(deltas, history);
  }

  /** Yields the transaction's commit, after {@link #checkConstraints} has succeeded. */
  public Promise<CommitRequest> createCommitRequest() {
    return plan.createRequest(scope, deltas);
  }

  /**
   * A delete never crosses an edge while two actions are in force on it (I16). A primary key does
   * not change while a block may be backfilling a column, since the block would take the row for
   * deleted.
   */
  private static void checkTableState(RowDelta delta) {
    boolean readOnly = delta.table().getTable().state() != ElementState.PUBLIC;
    boolean deletes = delta.getNewRow() == null && !delta.change().rekeyed();
    if (readOnly
        || (deletes && delta.table().reachesChangingEdge())
        || (delta.change().rekeyed() && delta.table().hasUnpublishedColumn())) {
      throw new RetryException(RetryException.Reason.SCHEMA_CHANGING);
    }
  }

  /** As {@link #checkTableState}, for a delete. */
  public static void checkDeletable(TableSchema table) {
    if (table.getTable().state() != ElementState.PUBLIC || table.reachesChangingEdge()) {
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
   * Returns whether a delete needs a lock and a probe. It does not if conditions on its own
   * reverse-index ranges decide it: all blocking edges are directly below the row, and no cascade
   * of this transaction can exempt a reference on them.
   */
  private boolean isProbeRoot(RowDelta delta, boolean optimistic) {
    Kind kind = delta.change().kind();
    if (!kind.createsTombstone() || !delta.table().reachesBlockingEdge() || hasSuccessor(delta)) {
      return false;
    }
    for (Edge edge : delta.table().getChildEdges()) {
      boolean needsRow =
          kind == Kind.BLIND_DELETE && !(optimistic && edge.getForeignKey().referencesPrimaryKey());
      if (DeleteProbe.leadsToBlockingEdge(edge)
          || edge.mayViolateCheck()
          || (edge.getDeleteBehavior().isBlocking()
              && (needsRow || mayBeRemovedByOwnCascade(edge)))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether another row has taken a UNIQUE key of a deleted row, and may keep its
   * references. That is for {@link RemovedKeyCheck} to judge. A delete that cascades has been
   * expanded by then.
   */
  private boolean hasSuccessor(RowDelta delete) {
    Row oldRow = delete.oldRow();
    return oldRow != null
        && scope.buffer().hasLiveRows()
        && !delete.table().hasCascadeSteps()
        && delete.table().getChildEdges().stream()
            .anyMatch(edge -> RemovedKeyCheck.findSuccessor(scope.buffer(), edge, oldRow) != null);
  }

  private boolean mayBeRemovedByOwnCascade(Edge edge) {
    if (ownCascades == null) {
      ownCascades = new PendingCascades(scope.schema(), scope.buffer());
    }
    return ownCascades.affectsRead(edge.getChild());
  }

  private Promise<Unit> checkRemovals() {
    var probeRoots = new ArrayList<RowDelta>(0);
    var removedKeys = new RemovedKeyCheck(scope, request, plan, deltas, history);
    return scope
        .buffer()
        .runPass(
            deltas,
            delta -> {
              if (isProbeRoot(delta, request.isOptimistic())) {
                probeRoots.add(delta);
              } else {
                removedKeys.addDelta(delta);
              }
            })
        .then(_ -> checkRemovals(probeRoots, removedKeys));
  }

  private Promise<Unit> checkRemovals(List<RowDelta> probeRoots, RemovedKeyCheck removedKeys) {
    if (probeRoots.isEmpty() && !removedKeys.hasEdge(this::mayBeRemovedByOwnCascade)) {
      return removedKeys.checkKeys();
    }
    var subtreeLocks = new SubtreeLocks(scope, plan);
    Promise<Unit> locked = request.isCommit() ? lockSubtrees(subtreeLocks) : Promise.done();
    return Promise.all(List.of(locked, refuseWhileLocking(probeRoots, subtreeLocks, locked)))
        .then(_ -> runProbe(probeRoots, subtreeLocks))
        .then(_ -> removedKeys.checkKeys());
  }

  /**
   * A delete by key with only direct blockers needs a probe after an entry has refused it. That
   * probe probably refuses it too, and only one that accepts it must follow the root's lock.
   */
  private Promise<Unit> refuseWhileLocking(
      List<RowDelta> roots, SubtreeLocks subtreeLocks, Promise<Unit> locked) {
    if (deltas.size() != 1 || roots.size() != 1 || !request.isCommit()) {
      return Promise.done();
    }
    RowDelta root = roots.getFirst();
    if (root.change().kind() != Kind.BLIND_DELETE || isProbeRoot(root, /* optimistic= */ true)) {
      return Promise.done();
    }
    var probe = new DeleteProbe(scope, request, history);
    probe.addPendingRow(
        root.table(),
        root.change().key(),
        locked.map(_ -> subtreeLocks.decodeRoot(root)),
        root.change().statementNumber());
    return Promise.start(probe::run);
  }

  /** A root with no blocking edge needs a lock too, since its cascade may exempt a blocker. */
  private Promise<Unit> lockSubtrees(SubtreeLocks subtreeLocks) {
    for (RowDelta delta : deltas) {
      if (isProbeRoot(delta, request.isOptimistic())
          || (delta.change().kind().createsTombstone() && delta.table().hasCascadeSteps())) {
        subtreeLocks.addRoot(delta);
      } else {
        subtreeLocks.addWrite(delta);
      }
    }
    return subtreeLocks.acquireAll();
  }

  private Promise<Unit> runProbe(List<RowDelta> roots, SubtreeLocks subtreeLocks) {
    var probe = new DeleteProbe(scope, request, history);
    for (RowDelta root : roots.reversed()) {
      RowChange change = root.change();
      Row row = change.base() != null ? change.base() : subtreeLocks.decodeRoot(root);
      probe.addRow(root.table(), row, change.statementNumber());
    }
    return probe.run();
  }
}
