package io.kindb.catalog;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;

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
    var components = new ArrayList<int[]>();
    int[] numbers = new int[dependencies.length];
    int[] lowLinks = new int[dependencies.length];
    int[] nextEdgeIndexes = new int[dependencies.length];
    var path = new IntArrayList();
    var unassigned = new IntArrayList();
    int visitedCount = 0;
    for (int start = 0; start < dependencies.length; start++) {
      if (numbers[start] == UNVISITED) {
        path.push(start);
      }
      while (!path.isEmpty()) {
        int node = path.topInt();
        if (numbers[node] == UNVISITED) {
          numbers[node] = ++visitedCount;
          lowLinks[node] = visitedCount;
          unassigned.push(node);
        }
        if (nextEdgeIndexes[node] < dependencies[node].length) {
          int dependency = dependencies[node][nextEdgeIndexes[node]];
          if (numbers[dependency] == UNVISITED) {
            path.push(dependency);
          } else {
            lowLinks[node] = Math.min(lowLinks[node], lowLinks[dependency]);
            nextEdgeIndexes[node]++;
          }
          continue;
        }
        path.popInt();
        if (lowLinks[node] == numbers[node]) {
          IntList members = unassigned.subList(unassigned.lastIndexOf(node), unassigned.size());
          components.add(members.toIntArray());
          members.forEach((int member) -> lowLinks[member] = ASSIGNED);
          members.clear();
        }
      }
    }
    return components;
  }
}
