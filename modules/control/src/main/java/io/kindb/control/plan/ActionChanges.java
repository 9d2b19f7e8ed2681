package io.kindb.control.plan;

import io.kindb.catalog.Catalog;
import io.kindb.catalog.DeleteBehavior;
import io.kindb.catalog.Edge;
import io.kindb.catalog.ForeignKey;
import io.kindb.catalog.Schema;
import io.kindb.catalog.Table;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Finds the edges on which deletes act differently in two adjacent catalogs. The cause may be a new
 * action, the removal of the acting twin, or NOT NULL on a SET NULL column; all are handled alike.
 */
final class ActionChanges {
  private ActionChanges() {}

  /**
   * Returns the versions that lead from {@code previous} to {@code next}. If an action changes,
   * {@code next} is preceded by a copy in which writers follow the rules of both actions and the
   * affected deletes wait (I16).
   */
  static List<Catalog> expandVersion(Catalog previous, Catalog next) {
    Set<Integer> childTableIds =
        findAffectedTableIds(CatalogDelta.compute(previous, next), previous);
    Map<EdgeIdentity, Edge> previousEdges = findActingEdges(previous, childTableIds);
    NavigableMap<Integer, ForeignKey> changedKeys = new TreeMap<>();
    findActingEdges(next, childTableIds)
        .forEach(
            (identity, edge) -> {
              Edge previousEdge = previousEdges.get(identity);
              if (previousEdge != null && !isSameAction(previousEdge, edge)) {
                ForeignKey key = edge.getForeignKey();
                changedKeys.put(
                    key.id(), key.withPreviousBehavior(previousEdge.getDeleteBehavior()));
              }
            });
    if (changedKeys.isEmpty()) {
      return List.of(next);
    }
    List<ForeignKey> keys =
        next.foreignKeys().stream().map(key -> changedKeys.getOrDefault(key.id(), key)).toList();
    return List.of(Elements.withContents(next, next.nextId(), next.tables(), keys), next);
  }

  private static boolean isSameAction(Edge first, Edge second) {
    return first.getDeleteBehavior() == second.getDeleteBehavior()
        && (first.getDeleteBehavior() != DeleteBehavior.SET_NULL
            || first
                .getForeignKey()
                .nulledColumnIds()
                .equals(second.getForeignKey().nulledColumnIds()));
  }

  private static Set<Integer> findAffectedTableIds(CatalogDelta delta, Catalog previous) {
    var tableIds = new TreeSet<Integer>();
    delta.tables().forEach(table -> tableIds.add(table.id()));
    delta.foreignKeys().forEach(key -> tableIds.add(key.childTableId()));
    previous.foreignKeys().stream()
        .filter(key -> delta.removedIds().contains(key.id()))
        .forEach(key -> tableIds.add(key.childTableId()));
    return tableIds;
  }

  /** Compiles only the affected part of the catalog, which may have thousands of tables. */
  private static Map<EdgeIdentity, Edge> findActingEdges(
      Catalog catalog, Set<Integer> childTableIds) {
    List<ForeignKey> keys =
        catalog.foreignKeys().stream()
            .filter(key -> childTableIds.contains(key.childTableId()))
            .toList();
    var tableIds = new TreeSet<>(childTableIds);
    keys.forEach(key -> tableIds.add(key.parentTableId()));
    List<Table> tables =
        catalog.tables().stream().filter(table -> tableIds.contains(table.id())).toList();
    var schema = new Schema(Elements.withContents(catalog, catalog.nextId(), tables, keys), 1);
    var edges = new LinkedHashMap<EdgeIdentity, Edge>();
    for (ForeignKey key : keys) {
      Edge edge = schema.getEdge(key.id());
      if (edge.getDeleteBehavior() != DeleteBehavior.IGNORE
          && edge.getDeleteBehavior() != DeleteBehavior.GUARD) {
        edges.put(EdgeIdentity.of(key), edge);
      }
    }
    return edges;
  }
}
