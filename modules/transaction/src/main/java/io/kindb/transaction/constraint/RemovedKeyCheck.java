package io.kindb.transaction.constraint;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.Keys;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.read.KeyRange;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.buffer.RowChange.Kind;
import io.kindb.transaction.buffer.RowDelta;
import io.kindb.transaction.buffer.RowReader;
import io.kindb.transaction.buffer.WriteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Checks the direct references to keys that a transaction removes, by an update or by a delete that
 * needs no probe. No reference may remain, unless a tombstone will delete or null it, or the action
 * is NO ACTION and another row has taken the key. The commit requires that no entry has been added.
 */
final class RemovedKeyCheck {
  private record RemovedKey(
      RowDelta delta, Row row, Edge edge, DeleteBehavior behavior, byte[] prefix) {}

  private final WriteScope scope;
  private final RowReader reader;
  private final CheckRequest request;
  private final CommitPlan plan;
  private final List<RowDelta> deltas;
  private final BlockHistory history;
  private final List<RemovedKey> removedKeys = new ArrayList<>(0);

  RemovedKeyCheck(
      WriteScope scope,
      CheckRequest request,
      CommitPlan plan,
      List<RowDelta> deltas,
      BlockHistory history) {
    this.history = history;
    this.scope = scope;
    reader = scope.createRowReader();
    this.request = request;
    this.plan = plan;
    this.deltas = deltas;
  }

  void addDelta(RowDelta delta) {
    Row oldRow = delta.oldRow();
    if (delta.change().kind() == Kind.BLIND_DELETE) {
      requireNoBlockers(delta.table(), delta.change().key());
    } else if (oldRow != null && delta.changesKeyColumns()) {
      addRemovedKeys(delta, oldRow);
    }
  }

  boolean hasEdge(Predicate<Edge> predicate) {
    return !removedKeys.isEmpty() && removedKeys.stream().map(RemovedKey::edge).anyMatch(predicate);
  }

  Promise<Unit> checkKeys() {
    if (removedKeys.isEmpty() || !request.isOptimistic()) {
      return CheckGroup.checkItems(scope, removedKeys, this::checkKey);
    }
    var replacedEntries = new TreeSet<byte[]>(Bytes.ORDER);
    return scope
        .buffer()
        .runPass(deltas, delta -> addReplacedEntries(delta, replacedEntries))
        .then(
            _ ->
                CheckGroup.checkItems(
                    scope,
                    removedKeys,
                    (key, member) -> assumeNoChildren(key, replacedEntries, member)));
  }

  /** The row was not read, but its key is the prefix of its children's entries. */
  private void requireNoBlockers(TableSchema table, byte[] key) {
    for (Edge edge : table.getChildEdges()) {
      if (edge.getDeleteBehavior().isBlocking()) {
        int indexId = edge.getReverseIndex().getIndex().id();
        plan.requireNoEntries(Keys.replaceRelation(key, indexId), List.of());
      }
    }
  }

  private void addRemovedKeys(RowDelta delta, Row oldRow) {
    Row newRow = delta.getNewRow();
    Row updatedRow = oldRow.isSameRow(newRow) ? newRow : null;
    boolean checksActions = request.isCommit() && !delta.change().kind().createsTombstone();
    for (Edge edge : delta.table().getChildEdges()) {
      DeleteBehavior behavior =
          isReleasedByDelete(edge, oldRow)
              ? scope.timing().getDeleteBehavior(edge)
              : scope.timing().getUpdateBehavior(edge);
      if (request.isBlocking(edge, behavior) || (checksActions && behavior.changesChildren())) {
        byte[] prefix = Edges.computeChangedPrefix(edge, oldRow, updatedRow);
        if (prefix != null
            && delta.change().statementNumber() > scope.buffer().countExemptStatements(edge)) {
          removedKeys.add(new RemovedKey(delta, oldRow, edge, behavior, prefix));
        }
      }
    }
  }

  /**
   * Returns whether {@code oldRow} kept its referenced key, under any primary key, until a delete.
   */
  private boolean isReleasedByDelete(Edge edge, Row oldRow) {
    RowChange removal = scope.buffer().findRemoval(oldRow);
    while (removal != null && removal.rekeyed()) {
      removal = scope.buffer().findRemoval(scope.buffer().getMovedRow(removal));
    }
    return removal != null
        && !Edges.changesReferencedValues(edge, oldRow, requireNonNull(removal.getOldRow()));
  }

  /** Adds the stored references of a row that the transaction has written. */
  private static void addReplacedEntries(RowDelta delta, NavigableSet<byte[]> entryKeys) {
    Row oldRow = delta.oldRow();
    for (Edge edge : delta.table().getParentEdges()) {
      byte[] entryKey = oldRow == null ? null : edge.getReverseIndex().computeEntryKey(oldRow);
      if (entryKey != null) {
        entryKeys.add(entryKey);
      }
    }
  }

  /** Unless the transaction's own rows reference the key, a condition replaces the read. */
  private Promise<Unit> assumeNoChildren(
      RemovedKey key, NavigableSet<byte[]> replacedEntries, CheckGroup.Member member) {
    KeyRange range = KeyRange.forPrefix(key.prefix, key.edge.getChild().getId());
    if (!scope.buffer().findChildren(key.edge, key.prefix).isEmpty()) {
      return checkKey(key, member);
    }
    plan.requireNoEntries(
        key.prefix, List.copyOf(replacedEntries.subSet(range.startKey(), range.endKey())));
    return Promise.done();
  }

  /**
   * The first page is judged alone, so that a refusal does not depend on the number of children.
   */
  private Promise<Unit> checkKey(RemovedKey key, CheckGroup.Member member) {

    TableSchema childTable = key.edge.getChild();
    IndexSchema index = key.edge.getReverseIndex();
    return reader
        .matchFirstPage(childTable, index, key.prefix)
        .then(
            firstPage ->
                firstPage.getRemainder() == null
                    ? Promise.of(reader.holdRows(firstPage))
                    : checkChildren(key, firstPage.getRows(), member)
                        .then(_ -> reader.matchPrefix(childTable, index, key.prefix)))
        .then(
            matches -> {
              // The entry of a deleted child is the only link from this row to that child's
              // cascade.
              if (request.isCommit()
                  && matches.getTombstoneKey() != null
                  && key.edge.getDeleteBehavior() == DeleteBehavior.CASCADE) {
                throw new RetryException(
                    RetryException.Reason.CASCADE_RUNNING, matches.getTombstoneKey());
              }
              plan.requireNoOtherEntries(key.prefix, matches);
              return checkChildren(key, matches.getRows(), member)
                  .andFinally(() -> reader.releaseRows(matches));
            });
  }

  private Promise<Unit> checkChildren(
      RemovedKey key, List<Row> children, CheckGroup.Member member) {
    if (children.isEmpty()) {
      return Promise.done();
    }
    Row successor = findSuccessor(scope.buffer(), key.edge, key.row);
    int removal = history.findRemoval(key.edge, key.row);
    List<Row> blockers =
        children.stream()
            .filter(
                child ->
                    successor == null
                        || wasOrphaned(key, child, removal)
                        || !mayChangeParent(key, child, successor))
            .toList();
    if (key.behavior.changesChildren()
        && !blockers.stream().allMatch(child -> isReferencedAfterRelease(key, child))) {
      // Another transaction has added these children since the action was applied.
      return Promise.failed(new RetryException(RetryException.Reason.WRITE_CONFLICT));
    }
    return new DeletedAncestorCheck(scope, member)
        .checkBlockers(
            key.edge,
            key.behavior,
            new RowPath(key.row, null),
            blockers,
            Math.min(removal, scope.buffer().getActionStatement(key.delta.change())))
        .then(
            unit -> {
              // A stream can delay the delete of a referenced key, but not its update or reuse.
              if (request.isCommit()
                  && !blockers.isEmpty()
                  && (key.delta.getNewRow() != null || !isReleasedByDelete(key.edge, key.row))) {
                PendingCascades.requireExpansion(scope.buffer());
              }
              return successor != null && request.isCommit()
                  ? lockAncestors(key, successor, member)
                  : Promise.of(unit);
            });
  }

  /**
   * Returns whether {@code child} referenced the key when statement {@code removal} left it without
   * any row. That may be later than the statement in which the stored row lost it.
   */
  private boolean wasOrphaned(RemovedKey key, Row child, int removal) {
    return removal != KeySpan.UNRELEASED
        && !Edges.mayDeferRemoval(key.edge, key.behavior)
        && findReferenceStart(key, child) < removal;
  }

  /**
   * An update of the primary key alone moves a row, but does not change its UNIQUE keys. Another
   * moved row that has taken the key is a different parent.
   */
  private boolean mayChangeParent(RemovedKey key, Row child, Row successor) {
    RowChange change = scope.buffer().findChange(child.key());
    boolean parentMoved =
        !key.edge.getForeignKey().referencesPrimaryKey()
            && Arrays.equals(
                requireNonNull(scope.buffer().findChange(successor.key())).originKey(),
                scope.buffer().findOriginKey(key.row));
    if (parentMoved || key.behavior == DeleteBehavior.NO_ACTION) {
      return true;
    }
    if (change == null || change.kind() != Kind.PUT) {
      return false;
    }
    return key.behavior.changesChildren()
        ? change.position() >= request.startPosition()
        : isReferencedAfterRelease(key, child);
  }

  /**
   * Returns whether {@code child} got its reference after the stored row had lost the key. Only a
   * check of the whole buffer, as by COMMIT or SET CONSTRAINTS, is about stored rows.
   */
  private boolean isReferencedAfterRelease(RemovedKey key, Row child) {
    return request.startPosition() == 0
        && findReferenceStart(key, child)
            > BlockHistory.findStoredKeyRelease(key.edge, key.delta.change());
  }

  private int findReferenceStart(RemovedKey key, Row child) {
    return BlockHistory.findReferenceStart(
        scope.buffer(), key.edge, scope.buffer().findChange(child.key()));
  }

  /** Returns the transaction's row that now has the referenced key of {@code oldRow}. */
  static @Nullable Row findSuccessor(WriteBuffer buffer, Edge edge, Row oldRow) {
    byte[] parentKey = Edges.computeReferencedKey(edge, oldRow);
    if (parentKey == null) {
      return null;
    }
    var rows =
        buffer.findRows(
            edge.getParent(), Edges.findParentIndex(edge), KeyRange.forPrefix(parentKey, 0));
    return rows.isEmpty() ? null : rows.firstEntry().getValue();
  }

  /** The children move from one parent row to another, so I10 applies to both. */
  private Promise<Unit> lockAncestors(RemovedKey key, Row successor, CheckGroup.Member member) {
    AncestorGraph graph = AncestorCheck.createGraph(scope, request);
    graph.addAncestors(key.delta.table(), key.row);
    graph.addAncestors(key.delta.table(), successor);
    return graph.load(member).then(_ -> AncestorCheck.lockNodes(graph, scope, plan));
  }
}
