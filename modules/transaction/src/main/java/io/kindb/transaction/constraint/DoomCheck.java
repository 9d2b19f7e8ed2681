package io.kindb.transaction.constraint;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.KeyCodec;
import io.kindb.catalog.Row;
import io.kindb.catalog.RowCodec;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.TableSchema;
import io.kindb.kvclient.RetryException;
import io.kindb.kvclient.RetryException.Reason;
import io.kindb.kvclient.lock.LockTarget;
import io.kindb.partition.protocol.RowLockMode;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.constraint.AncestorGraph.Node;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether rows that are about to refuse a write really do. A doomed row does not: the
 * statement waits for its cascade and is evaluated again (I10).
 */
public final class DoomCheck {
  private static final int NOT_DELETED = Integer.MAX_VALUE;

  /**
   * What the ancestors of a row imply.
   *
   * @param deletingStatement the first statement of this transaction whose cascade deletes the row
   * @param retry the wait that is needed before the row can be judged
   */
  private record Doom(int deletingStatement, @Nullable RetryException retry) {
    boolean hasTombstone() {
      return retry != null && retry.getReason() == Reason.CASCADE_RUNNING;
    }
  }

  private final WriteScope scope;

  public DoomCheck(WriteScope scope) {
    this.scope = scope;
  }

  /**
   * Returns whether every cascade that reaches {@code row} would reach a row of {@code values}.
   * That is unknown if the parent's key may be inserted again before the reference is checked.
   */
  public static boolean hasAllParentsOf(TableSchema table, Row row, @Nullable Object[] values) {
    for (Edge edge : table.getParentEdges()) {
      KeyCodec codec = edge.getReverseIndex().getKeyCodec();
      byte[] reference = mayCarryCascade(edge) ? Edges.computeUniqueKey(codec, row.values()) : null;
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
   * Fails with a {@link RetryException} if one of {@code rows} is doomed, or if a cascade that has
   * ended may have removed it since it was read.
   */
  public Promise<Unit> requireNotDoomed(TableSchema table, List<Row> rows) {
    AncestorGraph graph = createGraph();
    List<Node> parents =
        rows.stream().flatMap(row -> graph.addAncestors(table, row).stream()).toList();
    List<Row> storedRows =
        rows.stream().filter(row -> scope.buffer().findChange(row.key()) == null).toList();
    return graph
        .load()
        .then(_ -> requireSameKeys(storedRows, Reason.WRITE_CONFLICT))
        .then(
            _ -> {
              RetryException retry = findDoom(parents).retry;
              return retry == null ? Promise.done() : Promise.failed(retry);
            });
  }

  /**
   * Fails with {@code violation}, or with a {@link RetryException} if {@code row} is doomed. A
   * cascade that ends during the walk leaves no tombstone, so the row is read again afterwards.
   */
  Promise<Unit> failUnlessDoomed(TableSchema table, Row row, SqlException violation) {
    return awaitWriter(row, RowLockMode.DUPLICATE_CHECK)
        .then(_ -> failUnlessDoomed(table, row, violation, List.of(row)));
  }

  /** The same without waiting for the row's writer, in a scope that takes no locks. */
  public Promise<Unit> failUnlessStoredRowIsDoomed(
      TableSchema table, Row row, SqlException violation) {
    return failUnlessDoomed(table, row, violation, List.of(row));
  }

  /** The same for a row with a buffered new primary key, whose old row the caller reads again. */
  Promise<Unit> failUnlessMovedRowIsDoomed(TableSchema table, Row row, SqlException violation) {
    return failUnlessDoomed(table, row, violation, List.of());
  }

  private Promise<Unit> failUnlessDoomed(
      TableSchema table, Row row, SqlException violation, List<Row> storedRows) {
    AncestorGraph graph = createGraph();
    List<Node> parents = graph.addAncestors(table, row);
    if (parents.isEmpty()) {
      return Promise.failed(violation);
    }
    return graph
        .load()
        .then(
            _ -> {
              RetryException retry = findDoom(parents).retry;
              return retry == null
                  ? failUnlessChanged(storedRows, violation)
                  : Promise.failed(retry);
            });
  }

  /**
   * Fails unless this transaction's own cascades excuse all {@code children}. That of an earlier
   * statement excuses any reference, that of the same statement a NO ACTION reference, and that of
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
    int excusedBelow =
        Edges.mayDeferRemoval(edge, behavior)
            ? NOT_DELETED
            : statementNumber + (behavior == DeleteBehavior.NO_ACTION ? 1 : 0);
    return graph
        .load()
        .then(
            _ -> {
              for (int index = 0; index < children.size(); index++) {
                Doom doom = findDoom(parentsByChild.get(index));
                if (doom.deletingStatement >= excusedBelow) {
                  Row blocker = children.get(index);
                  return doom.retry != null
                      ? Promise.failed(doom.retry)
                      : refuseUnlessChanged(
                          edge, behavior, path, blocker, parentsByChild.get(index));
                }
              }
              return Promise.done();
            });
  }

  /** Reads at most about {@code maxAncestorCount} ancestors. */
  Promise<Boolean> isDoomed(TableSchema table, Row row, int maxAncestorCount) {
    AncestorGraph graph = createGraph();
    graph.addAncestors(table, row);
    return graph.searchTombstone(maxAncestorCount);
  }

  /** Returns those of {@code rows} that have no tombstone among their ancestors. */
  Promise<List<Row>> selectNotDoomed(TableSchema table, List<Row> rows) {
    AncestorGraph graph = createGraph();
    List<List<Node>> parentsByRow =
        rows.stream().map(row -> graph.addAncestors(table, row)).toList();
    return graph
        .load()
        .map(
            _ ->
                IntStream.range(0, rows.size())
                    .filter(index -> !findDoom(parentsByRow.get(index)).hasTombstone())
                    .mapToObj(rows::get)
                    .toList());
  }

  /**
   * Reads the stored {@code rows} again. If none has changed its keys, they all held those keys at
   * one instant, between the last first read and the first second read.
   */
  private Promise<Unit> failUnlessChanged(List<Row> rows, RuntimeException refusal) {
    return requireSameKeys(rows, Reason.CHECK_CONFLICT).then(_ -> Promise.failed(refusal));
  }

  private Promise<Unit> refuseUnlessChanged(
      Edge edge, DeleteBehavior behavior, RowPath path, Row blocker, List<Node> blockerParents) {
    // PostgreSQL locks a blocker FOR KEY SHARE, and updates a row whose reference it clears.
    RowLockMode mode =
        behavior == DeleteBehavior.NOT_NULL_VIOLATION ? RowLockMode.UPDATE : RowLockMode.KEY_SHARE;
    return awaitWriter(blocker, mode)
        .then(
            _ ->
                failUnlessChanged(
                    listEvidence(path.listRows(), blocker, blockerParents),
                    createRefusal(edge, behavior, path.getRow(), blocker)));
  }

  /**
   * Fails with a {@link RetryException} if another transaction, which may be removing {@code row},
   * blocks {@code mode}, or has changed the row's keys. The statement then waits without the locks
   * of its checks. It waits once, since a hot row always has a writer.
   */
  private Promise<Unit> awaitWriter(Row row, RowLockMode mode) {
    if (scope.buffer().findChange(row.key()) != null || scope.locks().hasAwaitedRow(row.key())) {
      return Promise.done();
    }
    return scope
        .locks()
        .lockOrRetry(List.of(new LockTarget(row, mode)))
        .then(
            results ->
                AttemptLocks.hasSameKeys(results.getFirst(), row)
                    ? Promise.done()
                    : Promise.failed(new RetryException(Reason.CHECK_CONFLICT)));
  }

  private Promise<Unit> requireSameKeys(List<Row> rows, Reason retryReason) {
    return scope
        .keys()
        .getRows(rows.stream().map(Row::key).toList())
        .then(
            storedRows -> {
              for (int index = 0; index < rows.size(); index++) {
                byte[] value = storedRows.get(index).value();
                if (value == null || RowCodec.getKeyStamp(value) != rows.get(index).keyStamp()) {
                  return Promise.failed(new RetryException(retryReason));
                }
              }
              return Promise.done();
            });
  }

  /** Returns the stored rows whose keys make {@code blocker} refuse the write. */
  private List<Row> listEvidence(List<Row> pathRows, Row blocker, List<Node> blockerParents) {
    var rows = new ArrayList<>(pathRows);
    rows.add(blocker);
    for (Node node : AncestorGraph.listReachableNodes(blockerParents)) {
      rows.addAll(node.matches.getRows());
    }
    // The base of a buffered change is confirmed by its version, but a blind delete has no base.
    rows.removeIf(
        row -> {
          RowChange change = scope.buffer().findChange(row.key());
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
    return new AncestorGraph(scope, DoomCheck::mayCarryCascade);
  }

  /**
   * The cascades of the previous catalog version still cross an edge that is being changed or
   * dropped.
   */
  private static boolean mayCarryCascade(Edge edge) {
    DeleteBehavior behavior = edge.getDeleteBehavior();
    return behavior == DeleteBehavior.CASCADE
        || edge.getForeignKey().previousBehavior() == DeleteBehavior.CASCADE
        || (behavior == DeleteBehavior.GUARD && edge.isCascadeForWriters());
  }

  /** If the parent of a stored row is absent, that row has changed since it was read. */
  private static Doom findDoom(List<Node> parents) {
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
    return new Doom(findDeletingStatement(parents), retry);
  }

  private static int findDeletingStatement(List<Node> parents) {
    int deletingStatement = NOT_DELETED;
    for (Node node : AncestorGraph.listReachableNodes(parents, DoomCheck::passesCascade)) {
      RowChange removal = node.getOwnRemoval();
      if (removal != null && removal.kind().createsTombstone()) {
        deletingStatement = Math.min(deletingStatement, removal.statementNumber());
      }
    }
    return deletingStatement;
  }

  /** No cascade passes a key that the transaction removes without a tombstone. */
  private static boolean passesCascade(Node node) {
    RowChange removal = node.getOwnRemoval();
    return removal == null || removal.kind().createsTombstone();
  }
}
