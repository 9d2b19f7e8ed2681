package io.kindb.transaction.constraint;

import static java.util.Objects.requireNonNull;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.Row;
import io.kindb.transaction.buffer.RowChange;
import io.kindb.transaction.constraint.AncestorGraph.Node;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;

/**
 * Decides whether a statement's cascade deletes a row before a SET NULL action, which would fail,
 * reaches it. Actions run level by level, and within a level in the order in which their foreign
 * keys were created.
 */
final class SetNullOrder {
  private static final int NOT_DELETED = Integer.MAX_VALUE;

  private final AncestorGraph graph;
  private final Edge setNullEdge;
  private final Node setNullParent;
  private final int statementNumber;
  private final Map<Node, Integer> depthsByNode = new HashMap<>();

  /** Adds the parent of {@code child} to {@code graph}, which the caller then loads. */
  SetNullOrder(AncestorGraph graph, Edge setNullEdge, Row child, int statementNumber) {
    this.graph = graph;
    this.setNullEdge = setNullEdge;
    this.statementNumber = statementNumber;
    setNullParent =
        graph.addKey(setNullEdge, requireNonNull(Edges.computeParentKey(setNullEdge, child)), true);
  }

  /**
   * Returns whether the action of {@code edge}, for a parent at {@code depth}, precedes the other.
   */
  static boolean precedesAction(Edge edge, int depth, Edge otherEdge, int otherDepth) {
    return depth != otherDepth
        ? depth < otherDepth
        : edge.getForeignKey().id() < otherEdge.getForeignKey().id();
  }

  /** The graph must hold the ancestors of {@code child}. */
  boolean isDeletedFirst(Row child) {
    for (Edge edge : setNullEdge.getChild().getParentEdges()) {
      byte[] parentKey =
          edge.getDeleteBehavior() == DeleteBehavior.CASCADE
              ? Edges.computeParentKey(edge, child)
              : null;
      int depth = parentKey == null ? NOT_DELETED : getDepth(graph.addKey(edge, parentKey, true));
      if (depth != NOT_DELETED
          && precedesAction(edge, depth, setNullEdge, getDepth(setNullParent))) {
        return true;
      }
    }
    return false;
  }

  private int getDepth(Node node) {
    return depthsByNode.computeIfAbsent(node, this::computeDepth);
  }

  /** Returns the distance from {@code start} to the nearest tombstone of the statement. */
  private int computeDepth(Node start) {
    List<Node> level = List.of(start);
    var visited = new HashSet<>(level);
    for (int depth = 0; !level.isEmpty(); depth++) {
      if (level.stream().anyMatch(this::isRoot)) {
        return depth;
      }
      level =
          level.stream()
              .filter(DeletedAncestorCheck::passesCascade)
              .flatMap(node -> node.parents.stream())
              .filter(visited::add)
              .toList();
    }
    return NOT_DELETED;
  }

  private boolean isRoot(Node node) {
    RowChange removal = node.getOwnRemoval();
    return removal != null
        && removal.kind().createsTombstone()
        && !removal.cascaded()
        && removal.statementNumber() == statementNumber;
  }
}
