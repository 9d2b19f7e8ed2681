package io.kindb.catalog;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The tables in which the cascade from a row of a root table equals the removal of key ranges. Such
 * a table has these properties, where the <em>prefix</em> is the root's primary key:
 *
 * <ul>
 *   <li>Every row whose primary key starts with the prefix is a descendant of that root, through
 *       validated CASCADE references that cannot be NULL.
 *   <li>All its indexes start with the prefix, and lie in the root's partition.
 *   <li>Its rows have no cascade steps outside the ranges.
 * </ul>
 */
public final class KeySubtree {
  private final int prefixColumnCount;
  private final Set<TableSchema> tables = new LinkedHashSet<>();

  public KeySubtree(TableSchema root) {
    prefixColumnCount = root.getTable().primaryKeyColumnIds().size();
    var queue = new ArrayDeque<>(List.of(root));
    while (!queue.isEmpty()) {
      for (Edge edge : queue.remove().getChildEdges()) {
        if (preservesPrefix(edge) && isMandatoryCascade(edge) && tables.add(edge.getChild())) {
          queue.add(edge.getChild());
        }
      }
    }
    tables.remove(root);
    boolean changed = !tables.isEmpty();
    while (changed) {
      changed = tables.removeIf(table -> hasOtherIndex(table) || hasOtherSteps(table));
    }
  }

  public Set<TableSchema> getTables() {
    return tables;
  }

  /** Returns the prefix of the rows of each table, for the root with {@code rootKeyValues}. */
  public List<byte[]> listRowPrefixes(Object[] rootKeyValues) {
    return tables.stream()
        .map(table -> requireNonNull(table.getPrimaryKeyCodec().encodePrefix(rootKeyValues)))
        .toList();
  }

  /** Returns the prefixes of those rows' entries, all of which are in {@code partitionId}. */
  public List<byte[]> listEntryPrefixes(Object[] rootKeyValues, int partitionId) {
    var prefixes = new ArrayList<byte[]>();
    for (TableSchema table : tables) {
      for (IndexSchema index : table.getIndexes()) {
        byte[] prefix = requireNonNull(index.getKeyCodec().encodePrefix(rootKeyValues));
        prefixes.add(Keys.replacePartition(prefix, partitionId));
      }
    }
    return prefixes;
  }

  private static boolean isMandatoryCascade(Edge edge) {
    Table child = edge.getChild().getTable();
    return edge.getDeleteBehavior() == DeleteBehavior.CASCADE
        && !edge.allowsDanglingReferences()
        && edge.getForeignKey().childColumnIds().stream()
            .noneMatch(columnId -> child.columns().get(columnId).mayHoldNull());
  }

  private boolean hasOtherIndex(TableSchema table) {
    return table.getTable().indexes().stream()
        .anyMatch(
            index ->
                index.kind() == Index.Kind.ORDERED
                    || !startsWithPrefix(table, index.listEntryColumnIds()));
  }

  /**
   * A reference to a UNIQUE key counts too: the range would remove the entry by which a running
   * cascade's tombstone reserves that key.
   */
  private boolean hasOtherSteps(TableSchema table) {
    return table.getChildEdges().stream()
        .filter(edge -> edge.getDeleteBehavior().changesChildren())
        .anyMatch(
            edge ->
                !tables.contains(edge.getChild())
                    || !preservesPrefix(edge)
                    || !edge.getForeignKey().referencesPrimaryKey());
  }

  private boolean preservesPrefix(Edge edge) {
    return startsWithPrefix(edge.getChild(), edge.getForeignKey().childColumnIds())
        && startsWithPrefix(edge.getParent(), edge.getForeignKey().parentColumnIds());
  }

  private boolean startsWithPrefix(TableSchema table, List<Integer> columnIds) {
    List<Integer> keyColumnIds = table.getTable().primaryKeyColumnIds();
    return Math.min(columnIds.size(), keyColumnIds.size()) >= prefixColumnCount
        && columnIds
            .subList(0, prefixColumnCount)
            .equals(keyColumnIds.subList(0, prefixColumnCount));
  }
}
