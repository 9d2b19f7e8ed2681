package io.kindb.transaction.constraint;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.Edge;
import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.RetryException;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.buffer.RowChange.Kind;
import io.kindb.transaction.buffer.RowDelta;
import io.kindb.transaction.constraint.AncestorGraph.Node;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Checks that new references have parents, and applies the ancestor check (I10) to: a new reference
 * on a blocking edge; both parents of a changed reference on a cascading edge; and a new key that
 * dangling references may already point to.
 */
final class ReferenceCheck {
  /** {@code isNew} is false for a reference that the change keeps. */
  private record Reference(RowChange child, Edge edge, Node parent, boolean isNew) {}

  private final WriteScope scope;
  private final CheckRequest request;
  private final CommitPlan plan;
  private final List<Reference> references = new ArrayList<>(0);
  private final List<Node> transientParents = new ArrayList<>(0);
  private @Nullable AncestorGraph graph;

  ReferenceCheck(WriteScope scope, CheckRequest request, CommitPlan plan) {
    this.scope = scope;
    this.request = request;
    this.plan = plan;
  }

  Promise<Unit> checkDeltas(List<RowDelta> deltas, BlockHistory history) {
    return scope
        .buffer()
        .runPass(
            deltas,
            delta -> {
              Kind kind = delta.change().kind();
              if ((kind == Kind.PUT || kind == Kind.REMOVE) && delta.changesKeyColumns()) {
                addDelta(delta);
              }
              if (kind == Kind.PUT && scope.buffer().hasPendingActions()) {
                addUnchangedReferences(delta);
              }
            })
        .then(_ -> checkReferences(history));
  }

  private Promise<Unit> checkReferences(BlockHistory history) {
    history.forEachTransientReference(
        (edge, parentKey) -> addTransientReference(edge, parentKey, history));
    AncestorGraph neededGraph = graph;
    return neededGraph == null
        ? Promise.done()
        : neededGraph
            .load()
            .then(_ -> findViolations())
            .then(
                violations -> {
                  if (!violations.isEmpty()) {
                    return refuseReference(violations.getFirst());
                  }
                  transientParents.forEach(ReferenceCheck::verifyTransientParent);
                  return AncestorCheck.lockNodes(neededGraph, scope, plan);
                });
  }

  /** A deferred reference needs no parent if the cascade of a later statement deletes its row. */
  private Promise<List<Reference>> findViolations() {
    List<Reference> violations =
        references.stream()
            .filter(
                reference ->
                    !hasParent(reference)
                        && !isKeptDanglingReference(reference)
                        && !awaitsAction(reference))
            .toList();
    if (violations.isEmpty() || scope.buffer().getTombstoneTableIds().isEmpty()) {
      return Promise.of(violations);
    }
    return new DeletedAncestorCheck(scope)
        .selectNotCascaded(
            violations, Reference::child, reference -> reference.edge.allowsTransientViolations())
        .map(
            remaining -> {
              if (remaining.isEmpty() && request.isCommit()) {
                PendingCascades.requireExpansion(scope.buffer());
              }
              return remaining;
            });
  }

  private void addDelta(RowDelta delta) {
    Row oldRow = delta.oldRow();
    Row newRow = delta.getNewRow();
    for (Edge edge : delta.table().getParentEdges()) {
      if (!edge.isEnforcedOnWrites() || request.defersCheck(edge)) {
        continue;
      }
      if (newRow != null && edge.getForeignKey().matchFull()) {
        checkMatchFull(edge, oldRow, newRow);
      }
      if (delta.changesEntry(edge.getReverseIndex())) {
        if (newRow != null) {
          addNewReference(delta, edge, newRow);
        }
        if (oldRow != null && edge.isCascadeForWriters()) {
          addOldReference(edge, oldRow);
        }
      }
    }
    if (newRow != null && request.isCommit()) {
      addDanglingKeyCheck(delta.table(), oldRow, newRow);
    }
  }

  /**
   * As in PostgreSQL, the update of a row that the transaction has written checks all its
   * references. Only {@link EarlyWrites} can have left one without its parent.
   */
  private void addUnchangedReferences(RowDelta delta) {
    if (delta.oldRow() == null || delta.oldRow().version() != 0) {
      return;
    }
    RowChange previous = delta.change().previous();
    boolean isUnchecked = previous != null && scope.buffer().hasPendingActions(previous);
    for (Edge edge : delta.table().getParentEdges()) {
      byte[] parentKey =
          (isUnchecked || scope.buffer().mayHaveChanges(edge.getParent().getId()))
                  && edge.isEnforcedOnWrites()
                  && !request.defersCheck(edge)
                  && !delta.changesEntry(edge.getReverseIndex())
              ? Edges.computeParentKey(edge, requireNonNull(delta.getNewRow()))
              : null;
      if (parentKey != null
          && !(scope.locks().isKnownLive(parentKey)
              && scope.buffer().findChange(parentKey) == null)) {
        Node parent = getGraph().addKey(edge, parentKey, /* walk= */ false);
        parent.referenced = true;
        references.add(new Reference(delta.change(), edge, parent, /* isNew= */ false));
      }
    }
  }

  /** A committed row may take a new primary key before the action of its parent reaches it. */
  private boolean awaitsAction(Reference reference) {
    RowChange removal = reference.parent.getOwnRemoval();
    if (removal == null
        || !scope.buffer().hasPendingActions(removal)
        || !isKeptReference(scope, reference.edge, reference.child, reference.parent.key)) {
      return false;
    }
    RowChange origin =
        requireNonNull(scope.buffer().findChange(requireNonNull(reference.child.originKey())));
    return origin.previous() == null
        && scope.buffer().getMovedRow(origin).equals(reference.child.row());
  }

  private void addNewReference(RowDelta delta, Edge edge, Row row) {
    byte[] parentKey = Edges.computeParentKey(edge, row);
    if (parentKey == null) {
      return;
    }
    if (request.isCommit() && !edge.getForeignKey().referencesPrimaryKey()) {
      plan.shareEntryPrefix(
          Keys.getEntryPrefix(requireNonNull(edge.getReverseIndex().computeEntryKey(row))));
    }
    boolean checksSubtree =
        delta.oldRow() != null
            || delta.change().rekeyed()
            || (request.isCommit() && isSetByUpdate(delta.change(), edge))
            || request.chains().isStrict(delta.table());
    boolean walk =
        (edge.isBlockingForWriters() || (checksSubtree && edge.isCascadeForWriters()))
            && (request.isCommit()
                || edge.getParent().getParentEdges().stream().anyMatch(Edge::isCascadeForWriters));
    boolean isKept = isKeptReference(scope, edge, delta.change(), parentKey);

    if ((request.isOptimistic() || (!request.isCommit() && scope.locks().isKnownLive(parentKey)))
        && !walk
        && edge.getForeignKey().referencesPrimaryKey()
        && scope.buffer().findChange(parentKey) == null) {
      plan.requireLive(parentKey, isKept ? RowLockMode.ANCESTOR : RowLockMode.KEY_SHARE);
    } else {
      Node parent = getGraph().addKey(edge, parentKey, walk);
      parent.referenced |= !isKept;
      references.add(new Reference(delta.change(), edge, parent, /* isNew= */ true));
    }
  }

  /**
   * Returns whether the row had {@code parentKey} before it got a new primary key. As in
   * PostgreSQL, that takes no key-share lock: a change of the parent's key waits for the old row.
   */
  static boolean isKeptReference(WriteScope scope, Edge edge, RowChange child, byte[] parentKey) {
    byte[] originKey = child.originKey();
    Row stored =
        originKey == null ? null : requireNonNull(scope.buffer().findChange(originKey)).base();
    return stored != null && Arrays.equals(Edges.computeParentKey(edge, stored), parentKey);
  }

  /** Returns whether a row that the transaction inserted got its reference only later. */
  private boolean isSetByUpdate(RowChange change, Edge edge) {
    RowChange insert = change;
    while (insert.previous() != null && insert.previous().row() != null) {
      insert = insert.previous();
    }
    return insert.position() < change.position()
        && BlockHistory.findReferenceStart(scope.buffer(), edge, change) > insert.statementNumber();
  }

  /** A released reference is in no written row, but its statement relied on a live parent. */
  private void addTransientReference(Edge edge, byte[] parentKey, BlockHistory history) {
    Node parent = getGraph().addKey(edge, parentKey, true);
    if (!history.hasHolder(edge, parentKey)) {
      transientParents.add(parent);
    }
  }

  private static void verifyTransientParent(Node parent) {
    if (!parent.assumedLive && parent.getRow() == null) {
      throw new RetryException(RetryException.Reason.WRITE_CONFLICT);
    }
  }

  private void addOldReference(Edge edge, Row row) {
    byte[] parentKey = Edges.computeParentKey(edge, row);
    if (parentKey != null && !isRemovedInCheck(parentKey)) {
      getGraph().addKey(edge, parentKey, true);
    }
  }

  /** The delta of such a stored row adds its ancestors itself, and its write locks it. */
  private boolean isRemovedInCheck(byte[] rowKey) {
    RowChange change = scope.buffer().findChange(rowKey);
    return change != null
        && change.kind() == Kind.REMOVE
        && change.cascaded()
        && change.previous() == null
        && change.position() >= request.startPosition();
  }

  /** A row that adopts dangling references extends the subtree of its ancestors by their rows. */
  private void addDanglingKeyCheck(TableSchema table, @Nullable Row oldRow, Row newRow) {
    for (Edge edge : table.getChildEdges()) {
      byte[] prefix =
          edge.allowsDanglingReferences() ? Edges.computeChangedPrefix(edge, newRow, oldRow) : null;
      if (prefix == null) {
        continue;
      }
      if (request.isOptimistic()) {
        plan.requireNoEntries(prefix, List.of());
      } else {
        getGraph().addAncestors(table, newRow);
      }
    }
  }

  private void checkMatchFull(Edge edge, @Nullable Row oldRow, Row newRow) {
    KeyCodec codec = edge.getReverseIndex().getKeyCodec();
    @Nullable Object[] values = codec.extractValues(newRow.values());
    long nullCount = Arrays.stream(values).filter(Objects::isNull).count();
    if (nullCount > 0
        && nullCount < values.length
        && (oldRow == null || !Arrays.deepEquals(values, codec.extractValues(oldRow.values())))) {
      throw scope.errors().createMixedNulls(edge);
    }
  }

  private static boolean hasParent(Reference reference) {
    Node parent = reference.parent;
    RowChange removal = parent.getOwnRemoval();
    // The probe of a later delete has already judged this reference.
    boolean deletedLater =
        removal != null
            && removal.kind().createsTombstone()
            && removal.position() > reference.child.position();
    return parent.assumedLive || parent.getRow() != null || deletedLater;
  }

  /**
   * A committed reference that dangles may stay with its row when the primary key changes. So may
   * one that the block wrote before it added the constraint as NOT VALID.
   */
  private boolean isKeptDanglingReference(Reference reference) {
    if (BlockHistory.findReferenceStart(scope.buffer(), reference.edge, reference.child)
        <= scope.buffer().countExemptStatements(reference.edge)) {
      return true;
    }
    return reference.edge.allowsDanglingReferences()
        && reference.parent.matches.isAbsent()
        && reference.parent.matches.getTombstoneKey() == null
        && BlockHistory.findReferenceStart(scope.buffer(), reference.edge, reference.child)
            == KeySpan.STORED;
  }

  /**
   * A row with a new primary key keeps its references. A running cascade may be about to null one,
   * or may have removed one parent already and be about to delete the row through another.
   */
  private Promise<Unit> refuseReference(Reference reference) {
    Row row = requireNonNull(reference.child.row());
    // SnapshotParentCheck has not yet seen a reference that an early write has added.
    boolean isInSnapshot =
        reference.isNew
            || BlockHistory.findReferenceStart(scope.buffer(), reference.edge, reference.child)
                == KeySpan.STORED;
    if (isInSnapshot
        && reference.parent.getOwnRemoval() == null
        && SnapshotParentCheck.appliesTo(scope, request, reference.child, reference.edge)) {
      return Promise.failed(new RetryException(RetryException.Reason.WRITE_CONFLICT));
    }
    SqlException violation = scope.errors().createMissingParent(reference.edge, row);
    if (!reference.child.rekeyed()) {
      return Promise.failed(violation);
    }
    byte[] tombstoneKey = reference.parent.matches.getTombstoneKey();
    return tombstoneKey != null
        ? Promise.failed(new RetryException(RetryException.Reason.CASCADE_RUNNING, tombstoneKey))
        : new DeletedAncestorCheck(scope)
            .failUnlessMovedRowIsPendingDelete(reference.edge.getChild(), row, violation);
  }

  private AncestorGraph getGraph() {
    if (graph == null) {
      graph = AncestorCheck.createGraph(scope, request);
    }
    return graph;
  }
}
