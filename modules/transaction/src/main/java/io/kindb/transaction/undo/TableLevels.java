package io.kindb.transaction.undo;

import io.kindb.catalog.Edge;
import io.kindb.catalog.Schema;
import io.kindb.catalog.StrongComponents;
import io.kindb.catalog.TableSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** Orders the tables of a delete, so that parents are restored before their children. */
final class TableLevels {
  private TableLevels() {}

  /**
   * Returns sets of tables whose parents are in earlier sets, or in a cycle with them. A table that
   * {@code schema} lacks has no parents.
   */
  static List<SortedSet<Integer>> computeLevels(Schema schema, SortedSet<Integer> tableIds) {
    List<Integer> ids = List.copyOf(tableIds);
    int[][] parentIndexes = new int[ids.size()][];
    for (int index = 0; index < ids.size(); index++) {
      TableSchema table = schema.findTable(ids.get(index));
      parentIndexes[index] =
          (table == null ? List.<Edge>of() : table.getParentEdges())
              .stream()
                  .mapToInt(edge -> Collections.binarySearch(ids, edge.getParent().getId()))
                  .filter(parentIndex -> parentIndex >= 0)
                  .toArray();
    }
    var levels = new ArrayList<SortedSet<Integer>>();
    int[] levelNumbers = new int[ids.size()];
    for (int[] component : StrongComponents.sortComponents(parentIndexes)) {
      int parentLevelNumber =
          Arrays.stream(component)
              .flatMap(index -> Arrays.stream(parentIndexes[index]))
              .map(parentIndex -> levelNumbers[parentIndex])
              .max()
              .orElse(0);
      if (parentLevelNumber == levels.size()) {
        levels.add(new TreeSet<>());
      }
      for (int index : component) {
        levelNumbers[index] = parentLevelNumber + 1;
        levels.get(parentLevelNumber).add(ids.get(index));
      }
    }
    return levels;
  }
}
