package io.kindb.transaction.constraint;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.Index;
import io.kindb.catalog.IndexSchema;
import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.LockTarget;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.RetryException.Reason;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.constraint.AncestorGraph.Node;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether rows that are about to refuse a write really do. A pending-delete row does not:
 * the statement waits for its cascade and is evaluated again (I10).
 */
public final class DeletedAncestorCheck {
  private static final int NOT_DELETED = Integer.MAX_VALUE;

  /**
   * What the ancestors of a row imply.
   *
   * @param deletingStatement the first statement of this transaction whose cascade deletes the row
   * @param retry the wait that is needed before the row can be judged
   */
  private record AncestorDeletion(int deletingStatement, @Nullable RetryException retry) {
    boolean hasTombstone() {
      return retry != null && retry.getReason() == Reason.CASCADE_RUNNING;
    }
  }

  /** A stored row on whose path columns, and on whose {@code columnIds}, a decision depends. */
  private record Evidence(Row row, List<Integer> columnIds) {
    Evidence(Row row) {
      this(row, List.of());
    }
  }

  private final WriteScope scope;
  private final CheckGroup.@Nullable Member member;

  public DeletedAncestorCheck(WriteScope scope) {
    this(scope, null);
  }

  /** {@code member} is null unless this is one of the concurrent checks of a group. */
  DeletedAncestorCheck(WriteScope scope, CheckGroup.@Nullable Member member) {
    this.scope = scope;
    this.member = member;
  }

  /**
   * Returns whether every cascade that reaches {@code row} would reach a row of {@code values}.
   * That is unknown if the parent's key may be inserted again before the reference is checked.
   */
  public static boolean hasAllParentsOf(TableSchema table, Row row, @Nullable Object[] values) {
    for (Edge edge : table.getParentEdges()) {
      KeyCodec codec = edge.getReverseIndex().getKeyCodec();
      byte[] reference =
          edge.mayCarryCascade() ? Edges.computeUniqueKey(codec, row.values()) : null;
      if (reference != null
          && (mayPrecedeParent(edge)
              || !Arrays.equals(reference, Edges.computeUniqueKey(codec, values)))) {
        return false;
      }
    }
    return true;
  }

  private static boolean mayPrecedeParent(Edge edge) {
    return edge.getForeignKey().isDeferrable()
        || edge.getParent().getId() == edge.getChild().getId();
  }

  /**
   * Fails with a {@link RetryException} if one of {@code rows} is pending deletion, or if a cascade
   * that has ended may have removed it since it was read, which gives {@code changeReason}.
   */
  public Promise<Unit> requireLiveAncestors(
      TableSchema table, List<Row> rows, Reason changeReason) {
    AncestorGraph graph = createGraph();
    List<Node> parents =
        rows.stream().flatMap(row -> graph.addAncestors(table, row).stream()).toList();
    List<Evidence> storedRows =
        rows.stream()
            .filter(row -> scope.buffer().findChange(row.key()) == null)
            .map(row -> describeDuplicate(table, row))
            .toList();
    return loadGraph(graph)
        .then(_ -> requireSameKeys(storedRows, changeReason))
        .then(
            _ -> {
              RetryException retry = findAncestorDeletion(parents).retry;
              return retry == null ? Promise.done() : Promise.failed(retry);
            });
  }

  /**
   * Fails with {@code violation}, or with a {@link RetryException} if {@code row} is pending
   * deletion. A cascade that ends during the walk leaves no tombstone, so the row is read again
   * afterwards.
   */
  Promise<Unit> failUnlessAncestorDeleted(TableSchema table, Row row, SqlException violation) {
    Evidence duplicate = describeDuplicate(table, row);
    return awaitWriter(duplicate, RowLockMode.DUPLICATE_CHECK)
        .then(_ -> failUnlessAncestorDeleted(table, row, violation, List.of(duplicate)));
  }

  private static Evidence describeDuplicate(TableSchema table, Row row) {
    return new Evidence(
        row,
        table.getIndexes().stream()
            .filter(IndexSchema::isUnique)
            .flatMap(index -> index.getIndex().columnIds().stream())
            .toList());
  }

  /** The same without waiting for the row's writer, in a scope that takes no locks. */
  public Promise<Unit> failUnlessStoredRowIsPendingDelete(
      TableSchema table, Row row, SqlException violation) {
    return failUnlessAncestorDeleted(
        table,
        row,
        violation,
        List.of(
            new Evidence(
                row,
                table.getIndexes().stream()
                    .filter(
                        index -> index.isUnique() || index.getIndex().kind() == Index.Kind.REVERSE)
                    .flatMap(index -> index.getIndex().columnIds().stream())
                    .toList())));
  }

  /** The same for a row with a buffered new primary key, whose old row the caller reads again. */
  Promise<Unit> failUnlessMovedRowIsPendingDelete(
      TableSchema table, Row row, SqlException violation) {
    return failUnlessAncestorDeleted(table, row, violation, List.of());
  }

  private Promise<Unit> failUnlessAncestorDeleted(
      TableSchema table, Row row, SqlException violation, List<Evidence> storedRows) {
    AncestorGraph graph = createGraph();
    List<Node> parents = graph.addAncestors(table, row);
    if (parents.isEmpty()) {
      return Promise.failed(violation);
    }
    return loadGraph(graph)
        .then(
            _ -> {
              RetryException retry = findAncestorDeletion(parents).retry;
              return retry == null
                  ? failUnlessChanged(storedRows, violation)
                  : Promise.failed(retry);
            });
  }

  /**
   * Fails unless this transaction's own cascades exempt all {@code children}. That of an earlier
   * statement exempts any reference, that of the same statement a NO ACTION reference, and that of
   * a later one a deferrable NO ACTION reference.
   *
   * @param path leads from the row that the statement writes to the parent of {@code children}
   * @param statementNumber the statement that deletes that parent or changes its key
   */
  Promise<Unit> checkBlockers(
      Edge edge, DeleteBehavior behavior, RowPath path, List<Row> children, int statementNumber) {
    if (children.isEmpty()) {
      return Promise.done();
    }
    AncestorGraph graph = createGraph();
    List<List<Node>> parentsByChild =
        children.stream().map(child -> graph.addAncestors(edge.getChild(), child)).toList();
    SetNullOrder order =
        behavior == DeleteBehavior.NOT_NULL_VIOLATION
            ? new SetNullOrder(graph, edge, children.getFirst(), statementNumber)
            : null;
    int removingStatementBound =
        Edges.mayDeferRemoval(edge, behavior)
            ? NOT_DELETED
            : statementNumber + (behavior == DeleteBehavior.NO_ACTION ? 1 : 0);
    return loadGraph(graph)
        .then(
            _ -> {
              for (int index = 0; index < children.size(); index++) {
                AncestorDeletion deletion = findAncestorDeletion(parentsByChild.get(index));
                Row blocker = children.get(index);
                if (deletion.deletingStatement >= removingStatementBound
                    && !(order != null && order.isDeletedFirst(blocker))) {
                  return deletion.retry != null
                      ? Promise.failed(deletion.retry)
                      : refuseUnlessChanged(
                          edge, behavior, path, blocker, parentsByChild.get(index));
                }
              }
              return Promise.done();
            });
  }

  /** Reads at most about {@code maxAncestorCount} ancestors. */
  Promise<Boolean> hasDeletedAncestor(TableSchema table, Row row, int maxAncestorCount) {
    AncestorGraph graph = createGraph();
    graph.addAncestors(table, row);
    return graph.searchTombstone(maxAncestorCount);
  }

  /** Returns those of {@code rows} that have no tombstone among their ancestors. */
  Promise<List<Row>> selectNotPendingDelete(TableSchema table, List<Row> rows) {
    AncestorGraph graph = createGraph();
    List<List<Node>> parentsByRow =
        rows.stream().map(row -> graph.addAncestors(table, row)).toList();
    return loadGraph(graph)
        .map(
            _ ->
                IntStream.range(0, rows.size())
                    .filter(index -> !findAncestorDeletion(parentsByRow.get(index)).hasTombstone())
                    .mapToObj(rows::get)
                    .toList());
  }

  /**
   * Omits those of {@code items} that satisfy {@code mayOmit}, and whose row this transaction's
   * cascades delete.
   */
  <T> Promise<List<T>> selectNotCascaded(
      List<T> items, Function<T, RowChange> changeFunction, Predicate<T> mayOmit) {
    AncestorGraph graph = createGraph();
    List<List<Node>> parentsByItem =
        items.stream()
            .map(changeFunction)
            .map(
                change ->
                    graph.addAncestors(
                        scope.schema().getTable(change.tableId()), requireNonNull(change.row())))
            .toList();
    return loadGraph(graph)
        .map(
            _ ->
                IntStream.range(0, items.size())
                    .filter(
                        index ->
                            !mayOmit.test(items.get(index))
                                || findDeletingStatement(parentsByItem.get(index)) == NOT_DELETED)
                    .mapToObj(items::get)
                    .toList());
  }

  /**
   * Reads the stored {@code rows} again. If none has changed its keys, they all held those keys at
   * one instant, between the last first read and the first second read.
   */
  private Promise<Unit> failUnlessChanged(List<Evidence> rows, RuntimeException refusal) {
    return requireSameKeys(rows, Reason.CHECK_CONFLICT).then(_ -> Promise.failed(refusal));
  }

  private Promise<Unit> refuseUnlessChanged(
      Edge edge, DeleteBehavior behavior, RowPath path, Row blocker, List<Node> blockerParents) {
    // PostgreSQL locks a blocker FOR KEY SHARE, and updates a row whose reference it clears.
    RowLockMode mode =
        behavior == DeleteBehavior.NOT_NULL_VIOLATION ? RowLockMode.UPDATE : RowLockMode.KEY_SHARE;
    var evidence = new Evidence(blocker, edge.getForeignKey().childColumnIds());
    return Promise.all(
            List.of(
                Promise.start(() -> awaitWriter(evidence, mode)),
                Promise.start(
                    () ->
                        requireSameKeys(
                            listEvidence(path.listRows(), evidence, blockerParents),
                            Reason.CHECK_CONFLICT))))
        .then(_ -> Promise.failed(createRefusal(edge, behavior, path.getRow(), blocker)));
  }

  /**
   * Fails with a {@link RetryException} if another transaction, which may be removing {@code row},
   * blocks {@code mode}, or has changed the row's keys. The statement then waits without the locks
   * of its checks. It waits once, since a hot row always has a writer.
   */
  private Promise<Unit> awaitWriter(Evidence evidence, RowLockMode mode) {
    Row row = evidence.row;
    if (scope.buffer().findChange(row.key()) != null || scope.locks().hasAwaitedRow(row.key())) {
      return Promise.done();
    }
    return scope
        .locks()
        .lockOrRetry(List.of(new LockTarget(row, mode)))
        .then(
            results ->
                AttemptLocks.hasSamePath(
                        scope.schema(), results.getFirst(), row, evidence.columnIds)
                    ? Promise.done()
                    : Promise.failed(new RetryException(Reason.CHECK_CONFLICT)));
  }

  private Promise<Unit> requireSameKeys(List<Evidence> rows, Reason retryReason) {
    return scope
        .keys()
        .getRows(rows.stream().map(evidence -> evidence.row.key()).toList())
        .then(
            storedRows -> {
              for (int index = 0; index < rows.size(); index++) {
                byte[] value = storedRows.get(index).value();
                if (value == null
                    || !Edges.hasSamePath(
                        scope.schema(), rows.get(index).row, value, rows.get(index).columnIds)) {
                  return Promise.failed(new RetryException(retryReason));
                }
              }
              return Promise.done();
            });
  }

  /** Returns the stored rows whose keys make {@code blocker} refuse the write. */
  private List<Evidence> listEvidence(
      List<Row> pathRows, Evidence blocker, List<Node> blockerParents) {
    var rows = new ArrayList<Evidence>();
    pathRows.forEach(row -> rows.add(new Evidence(row)));
    rows.add(blocker);
    for (Node node : AncestorGraph.listReachableNodes(blockerParents)) {
      node.matches.getRows().forEach(row -> rows.add(new Evidence(row)));
    }
    // The base of a buffered change is confirmed by its version, but a blind delete has no base.
    rows.removeIf(
        evidence -> {
          RowChange change = scope.buffer().findChange(evidence.row.key());
          return change != null && change.kind() != RowChange.Kind.BLIND_DELETE;
        });
    return rows;
  }

  private RuntimeException createRefusal(
      Edge edge, DeleteBehavior behavior, Row parent, Row child) {
    if (behavior == DeleteBehavior.GUARD) {
      return new RetryException(Reason.SCHEMA_CHANGING);
    }
    if (behavior == DeleteBehavior.NOT_NULL_VIOLATION) {
      scope
          .errors()
          .checkActionResult(edge.getChild().getTable(), edge.clearReference(child.values()));
    }
    return scope.errors().createStillReferenced(edge, parent);
  }

  private AncestorGraph createGraph() {
    return new AncestorGraph(scope, Edge::mayCarryCascade);
  }

  private Promise<Unit> loadGraph(AncestorGraph graph) {
    return member == null ? graph.load() : graph.load(member);
  }

  /** If the parent of a stored row is absent, that row has changed since it was read. */
  private static AncestorDeletion findAncestorDeletion(List<Node> parents) {
    RetryException retry = null;
    for (Node node : AncestorGraph.listReachableNodes(parents)) {
      if (node.getOwnRemoval() != null) {
        continue;
      }
      if (node.getRow() == null && node.matches.getTombstoneKey() != null) {
        retry = new RetryException(Reason.CASCADE_RUNNING, node.matches.getTombstoneKey());
      } else if (retry == null && node.hasStoredChild && node.matches.isAbsent()) {
        retry = new RetryException(Reason.CHECK_CONFLICT);
      }
    }
    return new AncestorDeletion(findDeletingStatement(parents), retry);
  }

  private static int findDeletingStatement(List<Node> parents) {
    int deletingStatement = NOT_DELETED;
    for (Node node :
        AncestorGraph.listReachableNodes(parents, DeletedAncestorCheck::passesCascade)) {
      RowChange removal = node.getOwnRemoval();
      if (removal != null && removal.kind().createsTombstone()) {
        deletingStatement = Math.min(deletingStatement, removal.statementNumber());
      }
    }
    return deletingStatement;
  }

  /** No cascade passes a key that the transaction removes without a tombstone. */
  static boolean passesCascade(Node node) {
    RowChange removal = node.getOwnRemoval();
    return removal == null || removal.kind().createsTombstone();
  }
}
