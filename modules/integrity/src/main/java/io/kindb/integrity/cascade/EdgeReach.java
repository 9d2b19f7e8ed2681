package io.kindb.integrity.cascade;

import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The tables in which the steps of one edge, and the cascades that they start, change rows. */
record EdgeReach(Set<Integer> deletedTableIds, Set<Integer> nulledTableIds) {
  static EdgeReach computeReach(Edge firstEdge) {
    var reach = new EdgeReach(new HashSet<>(), new HashSet<>());
    var edges = new ArrayDeque<>(List.of(firstEdge));
    while (!edges.isEmpty()) {
      Edge edge = edges.remove();
      if (edge.getDeleteBehavior() == DeleteBehavior.SET_NULL) {
        reach.nulledTableIds.add(edge.getChild().getId());
      } else if (edge.getDeleteBehavior() == DeleteBehavior.CASCADE
          && reach.deletedTableIds.add(edge.getChild().getId())) {
        edges.addAll(edge.getChild().getChildEdges());
      }
    }
    return reach;
  }

  boolean mayNullRowsDeletedBy(EdgeReach other) {
    return !Collections.disjoint(nulledTableIds, other.deletedTableIds);
  }
}
