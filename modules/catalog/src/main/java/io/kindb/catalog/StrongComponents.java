package io.kindb.catalog;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Tarjan's algorithm, with its own stack, since a chain of rows can be long. */
public final class StrongComponents {
  private static final int UNVISITED = 0;
  private static final int ASSIGNED = Integer.MAX_VALUE;

  private StrongComponents() {}

  /**
   * Returns the strongly connected components of a graph, each after those that it depends on.
   *
   * @param dependencies the indexes of the nodes that each node depends on
   */
  public static List<int[]> sortComponents(int[][] dependencies) {
    var edgeOffsets = IntArrayList.of(0);
    var edges = new IntArrayList();
    for (int[] nodeDependencies : dependencies) {
      edges.addElements(edges.size(), nodeDependencies);
      edgeOffsets.add(edges.size());
    }
    var components = new ArrayList<int[]>();
    visitComponents(edgeOffsets, edges, IntArrayList::new, components::add);
    return components;
  }

  /**
   * Passes the components to {@code visitor} in the order of {@link #sortComponents}.
   *
   * @param edgeOffsets the start of each node's dependencies in {@code edges}, and the last end
   * @param listFactory creates the lists that hold all state but the current component
   */
  public static void visitComponents(
      IntList edgeOffsets, IntList edges, Supplier<IntList> listFactory, Consumer<int[]> visitor) {
    int nodeCount = edgeOffsets.size() - 1;
    IntList numbers = listFactory.get();
    IntList lowLinks = listFactory.get();
    IntList nextEdgeOffsets = listFactory.get();
    List.of(numbers, lowLinks, nextEdgeOffsets).forEach(list -> list.size(nodeCount));
    IntList path = listFactory.get();
    IntList unassigned = listFactory.get();
    int visitedCount = 0;
    for (int start = 0; start < nodeCount; start++) {
      if (numbers.getInt(start) == UNVISITED) {
        path.add(start);
      }
      while (!path.isEmpty()) {
        int node = path.getInt(path.size() - 1);
        if (numbers.getInt(node) == UNVISITED) {
          numbers.set(node, ++visitedCount);
          lowLinks.set(node, visitedCount);
          nextEdgeOffsets.set(node, edgeOffsets.getInt(node));
          unassigned.add(node);
        }
        int edgeOffset = nextEdgeOffsets.getInt(node);
        if (edgeOffset < edgeOffsets.getInt(node + 1)) {
          int dependency = edges.getInt(edgeOffset);
          if (numbers.getInt(dependency) == UNVISITED) {
            path.add(dependency);
          } else {
            lowLinks.set(node, Math.min(lowLinks.getInt(node), lowLinks.getInt(dependency)));
            nextEdgeOffsets.set(node, edgeOffset + 1);
          }
          continue;
        }
        path.size(path.size() - 1);
        if (lowLinks.getInt(node) == numbers.getInt(node)) {
          int firstIndex = unassigned.lastIndexOf(node);
          int[] members = new int[unassigned.size() - firstIndex];
          unassigned.getElements(firstIndex, members, 0, members.length);
          unassigned.size(firstIndex);
          for (int member : members) {
            lowLinks.set(member, ASSIGNED);
          }
          visitor.accept(members);
        }
      }
    }
  }
}
