package io.kindb.integrity.constraint;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.Row;
import io.kindb.catalog.SqlException;
import io.kindb.catalog.TableSchema;
import io.kindb.integrity.buffer.RowChange;
import io.kindb.integrity.constraint.AncestorGraph.Node;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.txn.RetryException;
import io.kindb.txn.RetryException.Reason;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether rows that are about to refuse a write really do. A doomed row does not: the
 * statement waits for its cascade and is evaluated again (I10).
 */
final class DoomCheck {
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

  DoomCheck(WriteScope scope) {
    this.scope = scope;
  }

  /**
   * Fails with {@code violation}, or with a {@link RetryException} if {@code row} is doomed. A
   * cascade that ends during the walk leaves no tombstone, so the row is read again afterwards.
   */
  Promise<Unit> failUnlessDoomed(TableSchema table, Row row, SqlException violation) {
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
                  ? failUnlessChanged(table, row, violation)
                  : Promise.failed(retry);
            });
  }

  /**
   * Fails unless this transaction's own cascades excuse all {@code children}. That of an earlier
   * statement excuses any reference, and that of the same statement a NO ACTION reference.
   *
   * @param statementNumber the statement that deletes {@code parent} or changes its key
   */
  Promise<Unit> checkBlockers(
      Edge edge, DeleteBehavior behavior, Row parent, List<Row> children, int statementNumber) {
    if (children.isEmpty()) {
      return Promise.done();
    }
    AncestorGraph graph = createGraph();
    List<List<Node>> parentsByChild =
        children.stream().map(child -> graph.addAncestors(edge.getChild(), child)).toList();
    int excusedBelow = behavior == DeleteBehavior.NO_ACTION ? NOT_DELETED : statementNumber;
    return graph
        .load()
        .map(
            unit -> {
              for (int index = 0; index < children.size(); index++) {
                Doom doom = findDoom(parentsByChild.get(index));
                if (doom.deletingStatement >= excusedBelow) {
                  throw doom.retry != null
                      ? doom.retry
                      : createRefusal(edge, behavior, parent, children.get(index));
                }
              }
              return unit;
            });
  }

  Promise<Boolean> isDoomed(TableSchema table, Row row) {
    return selectNotDoomed(table, List.of(row)).map(List::isEmpty);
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

  private Promise<Unit> failUnlessChanged(TableSchema table, Row row, SqlException violation) {
    return scope
        .keys()
        .getRows(List.of(row.key()))
        .then(
            storedRows -> {
              byte[] value = storedRows.getFirst().value();
              boolean isUnchanged =
                  value != null
                      && table.getRowCodec().decodeRow(row.key(), value).keyStamp()
                          == row.keyStamp();
              return Promise.failed(
                  isUnchanged ? violation : new RetryException(Reason.CHECK_CONFLICT));
            });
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
    int deletingStatement = NOT_DELETED;
    RetryException retry = null;
    var visited = new HashSet<>(parents);
    var queue = new ArrayDeque<>(parents);
    while (!queue.isEmpty()) {
      Node node = queue.remove();
      RowChange removal = node.getOwnRemoval();
      if (removal != null) {
        if (removal.kind().createsTombstone()) {
          deletingStatement = Math.min(deletingStatement, removal.statementNumber());
        }
      } else if (node.getRow() == null && node.matches.getTombstoneKey() != null) {
        retry = new RetryException(Reason.CASCADE_RUNNING, node.matches.getTombstoneKey());
      } else if (retry == null && node.hasStoredChild && node.matches.isAbsent()) {
        retry = new RetryException(Reason.CHECK_CONFLICT);
      }
      for (Node parent : node.parents) {
        if (visited.add(parent)) {
          queue.add(parent);
        }
      }
    }
    return new Doom(deletingStatement, retry);
  }
}
