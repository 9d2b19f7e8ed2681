package io.kindb.simulator.run;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Random rows of {@link OverlapWorkload}: a few vertices with diamonds, cycles and self-references,
 * and a chain below one of them, which keeps a cascade running. Each vertex has an alias with the
 * same id. A vertex's second reference leads both to a vertex and to its alias.
 */
final class RowGraph {
  static final int MAX_VERTEX_COUNT = 100;

  private record Vertex(
      int id, @Nullable Integer firstId, @Nullable Integer secondId, @Nullable Integer nulledId) {}

  final int graphId;

  private final Choices choices;
  private final int coreCount;
  private final List<Vertex> vertices = new ArrayList<>();

  /** The ids of the vertices start at {@code graphId}. */
  RowGraph(Choices choices, int graphId) {
    this.choices = choices;
    this.graphId = graphId;
    coreCount = choices.drawNumber(4, 6, 10);
    for (int index = 0; index < coreCount; index++) {
      vertices.add(
          new Vertex(graphId + index, drawParent(index), drawParent(index), drawParent(index)));
    }
    int parentId = graphId + coreCount - 1 - choices.drawIndex(2);
    for (int remaining = choices.drawNumber(10, 30, 80); remaining > 0; remaining--) {
      int id = graphId + vertices.size();
      vertices.add(new Vertex(id, parentId, null, null));
      parentId = id;
    }
  }

  String formatInserts() {
    String values =
        vertices.stream()
            .map(
                vertex ->
                    "(%d, %d, %d, %d, %d)"
                        .formatted(
                            graphId, vertex.id, vertex.firstId, vertex.secondId, vertex.nulledId))
            .collect(Collectors.joining(", "));
    return """
        INSERT INTO aliases SELECT %1$d, %1$d + n FROM generate_series(0, %2$d) n;
        INSERT INTO vertices VALUES %3$s"""
        .formatted(graphId, coreCount - 1, values);
  }

  /**
   * Returns a condition that selects one or two of the vertices above the chain, or their aliases.
   */
  String drawCondition() {
    return IntStream.range(0, choices.drawNumber(1, 1, 2))
        .mapToObj(_ -> Integer.toString(graphId + choices.drawIndex(coreCount)))
        .collect(Collectors.joining(", ", "graph_id = %d AND id IN (".formatted(graphId), ")"));
  }

  /** Returns the vertices whose second reference leads to one of {@code aliasIds}. */
  List<Integer> listAliasChildren(Collection<Integer> aliasIds) {
    return vertices.stream()
        .filter(vertex -> vertex.secondId != null && aliasIds.contains(vertex.secondId))
        .map(Vertex::id)
        .toList();
  }

  /** Returns {@code rootIds} and their descendants, as they were inserted. */
  SortedSet<Integer> computeSubtree(Collection<Integer> rootIds) {
    var ids = new TreeSet<>(rootIds);
    var queue = new ArrayDeque<>(ids);
    while (!queue.isEmpty()) {
      Integer parentId = queue.remove();
      for (Vertex vertex : vertices) {
        if ((parentId.equals(vertex.firstId) || parentId.equals(vertex.secondId))
            && ids.add(vertex.id)) {
          queue.add(vertex.id);
        }
      }
    }
    return ids;
  }

  /** Most references lead to a close predecessor, and the others can close a cycle. */
  private @Nullable Integer drawParent(int index) {
    if (choices.drawChance(10)) {
      return graphId + choices.drawIndex(coreCount);
    }
    return index < 2 || choices.drawChance(15)
        ? null
        : graphId + index - 1 - choices.drawIndex(Math.min(index, 4));
  }
}
