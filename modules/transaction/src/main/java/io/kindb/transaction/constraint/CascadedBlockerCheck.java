package io.kindb.transaction.constraint;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.Row;
import io.kindb.catalog.TableSchema;
import io.kindb.runtime.Bytes;
import io.kindb.runtime.Promise;
import io.kindb.runtime.Unit;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.buffer.RowReader;
import io.kindb.transaction.buffer.RowWrite;
import io.kindb.transaction.constraint.AncestorGraph.Node;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Checks the RESTRICT references of rows that a statement's cascade removes in the buffer. No probe
 * finds those rows, but such a reference refuses the statement if it also deletes the parent. So
 * the result is the same whether or not a delete is expanded. Likewise, an ON UPDATE action that
 * changes a shared column does not exempt an ON UPDATE RESTRICT reference.
 */
final class CascadedBlockerCheck {
  private record Reference(Edge edge, Row child, byte[] parentKey) {}

  /** An update that changes only the representation of a key, so that no other check sees it. */
  private record EqualKeyUpdate(Edge edge, Row oldRow) {}

  private final WriteScope scope;
  private final RowReader reader;
  private final List<Reference> references = new ArrayList<>(0);
  private final List<RowWrite.Delete> uncommittedDeletes = new ArrayList<>(0);
  private final List<EqualKeyUpdate> equalKeyUpdates = new ArrayList<>(0);
  private final Map<Integer, Set<byte[]>> updatedKeysByForeignKeyId = new HashMap<>();

  private final Map<byte[], Integer> depthsByDeletedKey = new TreeMap<>(Bytes.ORDER);

  CascadedBlockerCheck(WriteScope scope) {
    this.scope = scope;
    reader = scope.createRowReader();
  }

  void addRow(TableSchema table, Row row) {
    for (Edge edge : table.getParentEdges()) {
      byte[] parentKey =
          scope.timing().getDeleteBehavior(edge) == DeleteBehavior.RESTRICT
              ? Edges.computeParentKey(edge, row)
              : null;
      if (parentKey != null) {
        references.add(new Reference(edge, row, parentKey));
      }
    }
  }

  /**
   * Records that the cascade deletes {@code row} at {@code depth}, for {@link #checkSetNullOrder}.
   */
  void addDeletedParent(TableSchema table, Row row, int depth) {
    for (Edge edge : table.getChildEdges()) {
      byte[] key =
          edge.getDeleteBehavior() == DeleteBehavior.NOT_NULL_VIOLATION
              ? Edges.computeReferencedKey(edge, row)
              : null;
      if (key != null) {
        depthsByDeletedKey.put(key, depth);
      }
    }
  }

  /**
   * Throws if SET NULL reaches a NOT NULL column of {@code row} before {@code cascadeEdge} deletes
   * it.
   */
  void checkSetNullOrder(Row row, Edge cascadeEdge, int parentDepth) {
    for (Edge edge : cascadeEdge.getChild().getParentEdges()) {
      byte[] key =
          edge.getDeleteBehavior() == DeleteBehavior.NOT_NULL_VIOLATION
              ? Edges.computeParentKey(edge, row)
              : null;
      Integer depth = key == null ? null : depthsByDeletedKey.get(key);
      if (depth != null && SetNullOrder.precedesAction(edge, depth, cascadeEdge, parentDepth)) {
        scope
            .errors()
            .checkActionResult(edge.getChild().getTable(), edge.clearReference(row.values()));
      }
    }
  }

  /** Adds a deleted row whose keys are not the committed ones, so that no lookup finds it. */
  void addUncommittedRow(TableSchema table, Row row) {
    uncommittedDeletes.add(new RowWrite.Delete(table, row));
  }

  /** Remembers the old key of an updated parent, whose change {@code edge} restricts. */
  void addKeyUpdate(Edge edge, Row oldRow, Row newRow) {
    if (Edges.computeChangedPrefix(edge, oldRow, newRow) == null) {
      equalKeyUpdates.add(new EqualKeyUpdate(edge, oldRow));
    }
    updatedKeysByForeignKeyId
        .computeIfAbsent(edge.getForeignKey().id(), _ -> new TreeSet<>(Bytes.ORDER))
        .add(requireNonNull(Edges.computeReferencedKey(edge, oldRow)));
  }

  /** Throws if {@code row}, which an action is about to change, restricts a key update. */
  void checkUpdatedRow(TableSchema table, Row row) {
    for (Edge edge : table.getParentEdges()) {
      Set<byte[]> updatedKeys = updatedKeysByForeignKeyId.get(edge.getForeignKey().id());
      byte[] parentKey = updatedKeys == null ? null : Edges.computeParentKey(edge, row);
      if (updatedKeys != null && parentKey != null && updatedKeys.contains(parentKey)) {
        throw scope.errors().createStillReferencedBy(edge, row);
      }
    }
  }

  /** Runs after all of the statement's writes are in the buffer. */
  Promise<Unit> checkReferences() {
    return equalKeyUpdates.isEmpty()
        ? checkCascadedRows()
        : CheckGroup.checkItems(scope, equalKeyUpdates, this::checkEqualKey)
            .then(_ -> checkCascadedRows());
  }

  private Promise<Unit> checkEqualKey(EqualKeyUpdate update, CheckGroup.Member member) {
    Edge edge = update.edge;
    byte[] prefix = requireNonNull(edge.computeChildrenPrefix(update.oldRow.values()));
    return reader
        .matchPrefix(edge.getChild(), edge.getReverseIndex(), prefix)
        .then(
            children ->
                new DeletedAncestorCheck(scope, member)
                    .checkBlockers(
                        edge,
                        DeleteBehavior.RESTRICT,
                        new RowPath(update.oldRow, null),
                        children.getRows(),
                        scope.buffer().getStatementCount()));
  }

  private Promise<Unit> checkCascadedRows() {
    if (references.isEmpty()) {
      return Promise.done();
    }
    checkUncommittedParents();
    var graph =
        new AncestorGraph(scope, edge -> edge.getDeleteBehavior() == DeleteBehavior.CASCADE);
    List<Node> parents =
        references.stream()
            .map(reference -> graph.addKey(reference.edge, reference.parentKey, true))
            .toList();
    return graph
        .load()
        .map(
            unit -> {
              scope.keys().throwIfCancelled();
              for (int index = 0; index < references.size(); index++) {
                checkReference(references.get(index), parents.get(index));
              }
              return unit;
            });
  }

  private void checkUncommittedParents() {
    var deletedKeys = new TreeSet<byte[]>(Bytes.ORDER);
    for (RowWrite.Delete delete : uncommittedDeletes) {
      for (Edge edge : delete.table().getChildEdges()) {
        byte[] key = Edges.computeReferencedKey(edge, delete.row());
        if (key != null) {
          deletedKeys.add(key);
        }
      }
    }
    for (Reference reference : references) {
      if (deletedKeys.contains(reference.parentKey)) {
        throw scope.errors().createStillReferencedBy(reference.edge, reference.child);
      }
    }
  }

  private void checkReference(Reference reference, Node parent) {
    int statementNumber =
        requireNonNull(scope.buffer().findChange(reference.child.key())).statementNumber();
    for (Node node : AncestorGraph.listReachableNodes(List.of(parent))) {
      RowChange removal = node.getOwnRemoval();
      if (removal != null
          && !removal.rekeyed()
          && scope.buffer().getActionStatement(removal) == statementNumber) {
        throw scope.errors().createStillReferencedBy(reference.edge, reference.child);
      }
    }
  }
}
